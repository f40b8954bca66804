package disk

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A census waits for about collectEvery, and for censusShare times as long as the last
	// one took, which bounds its share of a core however large the index is. The wait
	// varies, or servers that started together would all copy at once.
	collectEvery = 10 * time.Second
	censusShare  = 50

	// A step visits this many pages or moves this many bytes. Then layers get their turn.
	// A sync of the log may have to wait for all those bytes.
	stepPages = 1024
	stepBytes = 1 << 20
	// roundFiles is how many files' worth of survivors may be copied before any
	// space is freed, if there is ample room.
	roundFiles = 16
	// In a file with less than one live byte in sparse, rows are read one by one.
	sparse = 32
	// A page with no more than densePage bytes for each live key is not worth rewriting.
	densePage = 9
	// Files that are more than half garbage may together hold one byte of it for so many live ones.
	tolerance = 8
	// mostMapped is how many of the emptiest files, and of the newest, a census maps.
	mostMapped = 256
)

var errStopped = errors.New("the disk is being closed")

// A collector frees the space of deleted bulk rows. It counts from the index what
// each file still holds, so a deletion costs no bookkeeping. It then copies the
// survivors out of files that are more than half garbage, and discards those.
// Most of the log dies young, and what survives once is kept apart from it.
type collector struct {
	d         *fileDisk
	due       bool // rows have been deleted since the last census
	eager     bool
	notBefore time.Time
	next      address  // where the next survivors go; 0 for a new file
	copies    []byte   // of survivors, which the step will write
	emptiest  []uint32 // at the last census
	scrubber  scrubber
	retired   []retirement
	pinned    []uint32 // retired files that only views can still reach
}

func (c *collector) run() error {
	if err := c.removeRetired(); err != nil {
		return err
	}
	if garbageDue := c.due && (c.eager || !time.Now().Before(c.notBefore)); garbageDue || c.scrubber.due() {
		return c.collect()
	}
	return nil
}

// collect takes a census, and frees the files that are worth it.
func (c *collector) collect() error {
	d, start := c.d, time.Now()
	// The log's files from here on, and their annexes, can still gain rows that the census misses.
	indexed := d.indexed
	c.due = false
	sizes := d.files.sizes()
	isScrubbing := c.scrubber.due()
	scrubbed := c.scrubber.pick(slices.Sorted(maps.Keys(sizes)))
	holdings, err := c.census(c.worthMapping(sizes, scrubbed))
	if err != nil {
		return err
	}
	c.notBefore = time.Now().Add(max(collectEvery/2+rand.N(collectEvery), censusShare*time.Since(start)))

	sizes = d.files.sizes()
	for number := range holdings {
		if sizes[number] == 0 {
			return Damage("%s is missing or empty", fileName(number))
		}
	}
	if isScrubbing {
		if err := c.scrub(scrubbed, holdings, sizes); err != nil {
			return err
		}
	}
	for _, r := range c.retired {
		for _, number := range r.files {
			delete(sizes, number)
		}
	}
	for _, number := range slices.Concat(c.pinned, d.files.annexesBeyond(indexed)) {
		delete(sizes, number)
	}
	maps.DeleteFunc(sizes, func(number uint32, _ int64) bool { return isLog(number) && number >= indexed.file() })
	maps.DeleteFunc(sizes, func(number uint32, _ int64) bool { // to copy these would take room, and free none
		isPutOff := holdings[number].live > 0 && 2*holdings[number].live <= sizes[number] && d.isPinned(number, collectEvery)
		c.due = c.due || isPutOff
		return isPutOff
	})
	victims, more := chooseVictims(holdings, sizes, roundFiles*d.files.full)
	c.emptiest = emptiest(holdings, sizes)
	chosen := len(victims)
	victims = slices.DeleteFunc(victims, func(number uint32) bool { return holdings[number].live > 0 && holdings[number].spans == nil })
	if more || len(victims) < chosen { // the next census maps those that this one did not
		c.due, c.notBefore = true, time.Time{}
	}
	return c.free(victims, holdings, sizes)
}

// free copies what is live in some files, emptiest first, and retires them. Freeing garbage must never fill the disk.
// So where room is short, each file is gone before the next is copied, and one that does not fit waits.
func (c *collector) free(victims []uint32, holdings map[uint32]holding, sizes map[uint32]int64) error {
	defer func() { c.copies = nil }()
	if slices.Contains(victims, c.next.file()) {
		c.next = 0
	}
	var emptied []uint32
	for i, number := range victims {
		h := holdings[number]
		if h.live > 0 && !c.d.files.hasAmpleRoom(h.live) {
			if err := c.retire(emptied); err != nil {
				return err
			}
			emptied = nil
			if isUnfreed := len(c.retired)+len(c.pinned) > 0; isUnfreed || !c.d.files.hasRoom(h.live) {
				if c.due = true; i > 0 { // those files will be gone in a moment
					c.notBefore = time.Time{}
				}
				return nil
			}
		}
		if err := c.evacuate(number, h, sizes[number]); err != nil {
			return err
		}
		emptied = append(emptied, number)
	}
	return c.retire(emptied)
}

// worthMapping returns the files whose spans a census notes: those to be scrubbed, and the likely victims, which are
// the emptiest at the last census, and the newest. For all files, spans would take some kilobytes each.
func (c *collector) worthMapping(sizes map[uint32]int64, scrubbed []uint32) map[uint32]bool {
	all := slices.Sorted(maps.Keys(sizes))
	worth := map[uint32]bool{}
	for _, number := range slices.Concat(scrubbed, c.emptiest, all[max(0, len(all)-mostMapped):]) {
		worth[number] = true
	}
	return worth
}

// emptiest returns up to mostMapped files that hold something.
func emptiest(holdings map[uint32]holding, sizes map[uint32]int64) []uint32 {
	files := slices.DeleteFunc(emptiestFirst(holdings, sizes), func(number uint32) bool { return holdings[number].live == 0 })
	return slices.Clone(files[:min(len(files), mostMapped)])
}

func emptiestFirst(holdings map[uint32]holding, sizes map[uint32]int64) []uint32 {
	return slices.SortedFunc(maps.Keys(sizes), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(holdings[a].live*max(sizes[b], 1), holdings[b].live*max(sizes[a], 1)), cmp.Compare(a, b))
	})
}

// chooseVictims returns which of some files to free, copying about maxCopied bytes at most, and whether
// that limit has left any out.
//
// Shards drop their history in turns, so an old file of the log empties over some minutes. To take it
// as soon as it is half empty would copy much that is about to die. So the emptiest go first, and only
// while there is more garbage than is tolerated.
func chooseVictims(holdings map[uint32]holding, sizes map[uint32]int64, maxCopied int64) (victims []uint32, more bool) {
	var live, garbage, copied int64
	for _, h := range holdings {
		live += h.live
	}
	var candidates []uint32
	for _, number := range emptiestFirst(holdings, sizes) {
		if held, size := holdings[number].live, sizes[number]; 2*held <= size {
			candidates, garbage = append(candidates, number), garbage+size-held
		}
	}
	for _, number := range candidates {
		held := holdings[number].live
		if held > 0 && garbage <= live/tolerance {
			break
		} else if held > 0 && copied >= maxCopied {
			return victims, true
		}
		victims, copied, garbage = append(victims, number), copied+held, garbage-(sizes[number]-held)
	}
	return victims, false
}

// A holding is what is live in a file.
type holding struct {
	live  int64  // bytes
	spans []span // that take in every page that names the file, ascending; nil if the file was not mapped
}

// A span is the pages from one name to another.
type span struct{ first, last BulkKey }

// census returns each file's holding. On the way it rewrites the pages that would be
// a fifth smaller as one chunk.
func (c *collector) census(isMapped map[uint32]bool) (map[uint32]holding, error) {
	var all []span
	for _, kind := range slices.Sorted(slices.Values(bulkKinds[:])) {
		all = append(all, span{BulkKey{uint64(kind) << 32, 0}, BulkKey{uint64(kind)<<32 | math.MaxUint32, math.MaxUint64}})
	}
	holdings := map[uint32]holding{}
	var whole []byte
	return holdings, c.walk(all, func(b *pebble.Batch, name []byte, list []extent, stored int) (bool, error) {
		page := parseBulk(name)
		for rest := list; len(rest) > 0; {
			number := rest[0].at.file()
			h := holdings[number]
			for ; len(rest) > 0 && rest[0].at.file() == number; rest = rest[1:] {
				h.live += int64(rest[0].size) + checksumSize
			}
			if n := len(h.spans); n > 0 && h.spans[n-1].last.series == page.series {
				h.spans[n-1].last = page
			} else if isMapped[number] {
				h.spans = append(h.spans, span{page, page})
			}
			holdings[number] = h
		}
		if len(list) == 0 {
			return true, b.Delete(name, nil)
		} else if stored <= densePage*len(list) {
			return true, nil
		} else if whole = appendExtents(whole[:0], list); 4*stored > 5*len(whole) {
			return true, b.Set(name, whole, nil)
		}
		return true, nil
	}, nothingToSync)
}

// warm prepares to read a file's live rows in order of keys, which is not the file's.
// If it has left the system's cache, reading it through spares the device a read for each.
func (c *collector) warm(number uint32, h holding, size int64) {
	if h.live > size/sparse {
		c.d.files.warm(number, size)
	}
}

// evacuate copies what is live in a file, and points the index at the copies.
func (c *collector) evacuate(victim uint32, h holding, size int64) error {
	d := c.d
	c.warm(victim, h, size)
	r := reading{d: d} // this goroutine alone deletes files
	var leaving []extent
	return c.walk(h.spans, func(b *pebble.Batch, name []byte, list []extent, _ int) (bool, error) {
		var p page
		leaving = leaving[:0]
		for _, e := range list {
			if p.note(e); e.at.file() == victim {
				leaving = append(leaving, e)
			}
		}
		if len(leaving) == 0 {
			return true, nil
		}
		c.copies = slices.Grow(c.copies, max(0, min(stepBytes, int(h.live))-len(c.copies)))
		if len(c.copies) == 0 && (c.next == 0 || c.next.offset() >= d.files.full) {
			c.next = d.files.newSurvivors()
		}
		_, err := r.loadAll(parseBulk(name), leaving, func(k BulkKey, value []byte) bool {
			p[byte(k.Number)].at = c.next + address(len(c.copies))
			c.copies = appendChecked(c.copies, k, value)
			return len(c.copies) < stepBytes
		})
		return len(c.copies) < stepBytes, cmp.Or(err, b.Set(name, appendExtents(nil, p.live(leaving[:0])), nil))
	}, func() error {
		if len(c.copies) == 0 {
			return nil
		}
		if err := d.files.append(c.next, c.copies); err != nil {
			return CannotWrite("the survivors of old files", err)
		}
		c.next, c.copies = c.next+address(len(c.copies)), c.copies[:0]
		return nil
	})
}

// A pageVisit sees a page's live extents and how many bytes are stored for it,
// and may rewrite it. If it is not done, the next step starts with that page again.
type pageVisit func(b *pebble.Batch, name []byte, live []extent, stored int) (done bool, err error)

// walk visits the pages of the spans, which it uses up, in steps. No layer enters
// the index within a step, whose batch is committed after prepare.
func (c *collector) walk(spans []span, visit pageVisit, prepare func() error) (err error) {
	for len(spans) > 0 {
		b := c.d.index.NewBatch()
		if spans, err = c.step(b, spans, visit); err != nil {
			return err
		}
		if err := prepare(); err != nil {
			return err
		}
		if err := c.d.commitIndex(b); err != nil {
			return err
		}
		if err := c.yield(); err != nil {
			return err
		}
	}
	return nil
}

// yield gives layers their turn between two steps.
func (c *collector) yield() error {
	select {
	case <-c.d.stopped:
		return errStopped
	case <-c.d.failed:
		return errStopped
	default:
		return c.d.catchUp()
	}
}

// step returns what is left of the spans.
func (c *collector) step(b *pebble.Batch, spans []span, visit pageVisit) (_ []span, err error) {
	it, err := c.d.index.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, it.Close()) }()
	var list []extent
	for pages := 0; len(spans) > 0; spans = spans[1:] {
		it.SetBounds(spans[0].first.Append(nil), append(spans[0].last.Append(nil), 0))
		for it.First(); it.Valid(); it.Next() {
			if !isBulk(it.Key()) {
				continue
			}
			spans[0].first = parseBulk(it.Key())
			if pages++; pages > stepPages {
				return spans, nil
			}
			var p page
			stored, err := it.ValueAndErr()
			if err = cmp.Or(err, p.read(stored)); err != nil {
				return nil, err
			}
			list = p.live(list[:0])
			if done, err := visit(b, it.Key(), list, len(stored)); err != nil || !done {
				return spans, err
			}
		}
		if err := it.Error(); err != nil { // the next span would clear it
			return nil, err
		}
	}
	return nil, nil
}
