package witness

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
)

// A feedQueue holds the runs of a feed that are not replayed yet, by their first position. Runs
// overlap when a part is fed again, and any of them will do for a position.
type feedQueue struct {
	runs  []queuedRun
	bytes int
	quota *quota
}

type queuedRun struct {
	items  []fed // that are left
	parsed []fed // all of them
	bytes  int
}

// spareItems are the slices of runs that have been replayed. Nearly all runs are short and are replayed
// at once, so parsing into the memory that was freed last saves allocating it, and fetching it into the cache.
type spareItems [][]fed

const maxSpares, spareLength = 256, 4

func (s *spareItems) take() []fed {
	if len(*s) == 0 {
		return make([]fed, 0, spareLength)
	}
	items := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	clear(items)
	return items[:0]
}

// put leaves the items as they are until the next put, as the last of them has yet to be replayed.
func (s *spareItems) put(items []fed) {
	if n := len(*s); n > 0 {
		clear((*s)[n-1]) // what they point to can be large
		(*s)[n-1] = (*s)[n-1][:0]
	}
	if cap(items) == spareLength && len(*s) < maxSpares {
		*s = append(*s, items)
	}
}

// Bounds on what one stream's feed can make a witness hold. Beyond them the oldest runs go.
const (
	maxQueuedRuns  = 1 << 12
	maxQueuedBytes = 32 << 20
	// maxOverlap is how many runs are tried for one position.
	maxOverlap = 8
	// parseCost is that of one item, in hashes.
	parseCost = 8
)

func (q *feedQueue) empty() bool { return len(q.runs) == 0 }

func (q *feedQueue) full() bool {
	return len(q.runs) >= maxQueuedRuns || q.bytes > maxQueuedBytes || q.quota.bytes > q.quota.maxBytes
}

// reaches reports whether the first run begins at or before a position.
func (q *feedQueue) reaches(position uint64) bool {
	return !q.empty() && q.runs[0].items[0].position <= position
}

// add parses a run and queues it, as far as there is room.
func (q *feedQueue) add(run []byte, witness replica.Seat, salt uint32, now time.Duration) []fed {
	for !q.empty() && q.full() {
		if !q.quota.allowance.has(0, now) {
			return nil
		}
		q.quota.allowance.spend(parseCost*len(q.runs[0].items), now) // for nothing, as it turns out
		q.remove(0)
	}
	items, bytes := parseRun(q.quota.spare.take(), run, witness, salt, min(maxQueuedBytes, q.quota.maxBytes+q.quota.maxBytes/3-q.quota.bytes))
	if len(items) == 0 {
		return nil
	}
	bytes += spareLength * itemBytes
	i := len(q.runs)
	if i > 0 && q.runs[i-1].items[0].position >= items[0].position { // it is fed again, and is the better one to try
		i = sort.Search(i, func(i int) bool { return q.runs[i].items[0].position >= items[0].position })
	}
	if !q.quota.allowance.payToMove(len(q.runs)-i, now) {
		return nil
	}
	q.runs = slices.Insert(q.runs, i, queuedRun{items, items, bytes})
	q.bytes, q.quota.bytes = q.bytes+bytes, q.quota.bytes+bytes
	return items
}

func (q *feedQueue) remove(i int) {
	q.bytes, q.quota.bytes = q.bytes-q.runs[i].bytes, q.quota.bytes-q.runs[i].bytes
	q.quota.spare.put(q.runs[i].parsed)
	copy(q.runs[1:], q.runs[:i])
	q.runs = dropFirst(q.runs, 1)
}

func (q *feedQueue) clear() {
	q.quota.bytes -= q.bytes
	q.runs, q.bytes = nil, 0
}

// next drops all that is before a position, and takes an item for it that resolve accepts. The item
// is valid until any queue is next used.
func (q *feedQueue) next(position uint64, resolve func(*fed) bool) *fed {
	for i := 0; i < min(len(q.runs), maxOverlap) && q.runs[i].items[0].position <= position; i++ {
		r := &q.runs[i]
		for len(r.items) > 0 && r.items[0].position < position {
			r.items = r.items[1:]
		}
		if len(r.items) == 0 || r.items[0].position != position {
			q.remove(i) // it is spent, or its inputs are not where the replay has any
			i--
		} else if item := &r.items[0]; resolve(item) {
			if len(r.items) == 1 {
				q.remove(i)
			}
			return item
		}
	}
	return nil
}

// Signatures are checked together if a run has so many inputs left, up to so many at once.
const minTogether, maxTogether = 16, 128

// checkTogether has the signatures of many inlined inputs remembered, at half the price of
// checking each as it is replayed. It decides nothing.
func (q *feedQueue) checkTogether(checker *chain.Checker, gate replica.Gate) {
	items := q.runs[0].items
	if len(items) < minTogether || items[0].batched {
		return
	}
	batch := checker.NewBatch()
	gate.Checker = batch.Checker()
	for i := 0; i < min(len(items), 4*maxTogether) && batch.Len() < maxTogether; i++ {
		item := &items[i]
		if item.batched = true; item.sender != nil {
			_, _ = gate.Sender(&item.input, item.sender.Path, item.sender.Signature)
		}
		if item.sender != nil || item.form == formRequests && len(item.writes)+len(item.reads) == 0 {
			_ = gate.Input(&item.input)
		}
	}
	batch.Verify()
}
