package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A lane holds the tasks that one member has caused in one way. Lanes take turns, so a flood delays only its own.
type lane struct {
	member charter.ID
	cause  cause
	signer charter.ID // of a sighting, since an honest client brings what rogues have sent it
}

type cause uint8

const (
	contradiction cause = iota // by that member
	closing                    // by that member
	sighting                   // that it has brought
	challenge                  // that it has delivered
	dispute                    // that it has brought
	excerpt                    // that it has asked for
)

type task struct {
	id  wire.Hash // a lane holds no two tasks with one
	due time.Duration
	do  func()
}

// work is all that a witness has put off. The store belongs to the server's goroutine, so whatever reads it runs there,
// for a bounded share of the time. Signatures and verdicts go to workers.
type work struct {
	host  docket.Host
	turns []lane
	tasks map[lane][]task
	share loop.TimeShare
	jobs  int
}

func (k *work) add(l lane, t task) {
	queued := k.tasks[l]
	if len(queued) >= mostQueued || slices.ContainsFunc(queued, func(o task) bool { return o.id == t.id }) {
		return
	}
	if k.tasks == nil {
		k.tasks = map[lane][]task{}
	}
	if k.tasks[l] = append(queued, t); len(queued) == 0 {
		k.turns = append(k.turns, l)
	}
}

func (k *work) run() {
	now := k.host.Now()
	for done, idle := 0, 0; done < mostPerTick && idle < len(k.turns) && k.jobs < mostJobs && k.share.Allows(now); {
		l := k.turns[0]
		k.turns = append(k.turns[1:], l)
		i := slices.IndexFunc(k.tasks[l], func(t task) bool { return t.due <= now })
		if idle++; i < 0 {
			continue
		}
		t := k.tasks[l][i]
		if k.tasks[l] = slices.Delete(k.tasks[l], i, i+1); len(k.tasks[l]) == 0 {
			delete(k.tasks, l)
			k.turns = k.turns[:len(k.turns)-1]
		}
		k.timed(t.do)
		done, idle = done+1, 0
	}
}

func (k *work) timed(do func()) {
	began := k.host.Now()
	do()
	k.share.Charge(began, k.host.Now())
}

// submit has a proof judged, and calls failed, if that is not nil, unless it convicts.
func (w *Witness) submit(p evidence.Proof, failed func()) {
	w.work.jobs++
	w.cfg.Docket.Submit(p, func(err error) {
		if w.work.jobs--; err != nil && failed != nil {
			failed()
		}
	})
}

// prepare has a worker check the clients' signatures in the entries from an index to a point, and then calls replay.
// The checker remembers them, and they are most of a replay's cost.
func (w *Witness) prepare(payer loop.Payer, c *store.Copy, after uint64, to reference.Point, replay func()) {
	var writes []reference.Request
	for n := 0; to.Index > after && n < evidence.MaxEntries; n++ {
		e := store.Bare{Copy: c}.Find(to)
		if e == nil {
			break
		}
		for i := range e.Requests {
			if !e.Requests[i].IsRead() && e.Requests[i].Step == nil {
				writes = append(writes, e.Requests[i])
			}
		}
		to = e.Before()
	}
	w.work.jobs++
	w.cfg.Go(payer, func() func() {
		for i := range writes {
			writes[i].Signed(w.cfg.Checker)
		}
		return func() {
			w.work.jobs--
			w.work.timed(replay)
		}
	})
}
