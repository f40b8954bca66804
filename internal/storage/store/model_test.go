package store_test

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// A model is what a copy's ledger should be, in plain maps.
type model struct {
	points      map[uint64]reference.Point
	entries     map[uint64]*reference.Entry
	notes       map[uint64]store.Note
	aside       map[reference.Point]*reference.Entry
	settled     map[uint64]bool
	checkpoints map[uint64]reference.Checkpoint // that were reached, and are not truncated

	head, final uint64
	firm        uint64 // the line is known to be final through here
	reached     uint64 // by a skip or a fill
	stored      uint64 // the newest checkpoint that a restart keeps
	filling     uint64 // the index of the Final that is being filled to
}

func newModel() model {
	return model{
		points: map[uint64]reference.Point{0: {}}, entries: map[uint64]*reference.Entry{}, notes: map[uint64]store.Note{},
		aside: map[reference.Point]*reference.Entry{}, settled: map[uint64]bool{}, checkpoints: map[uint64]reference.Checkpoint{},
	}
}

func (m model) clone() model {
	m.points, m.entries, m.notes = maps.Clone(m.points), maps.Clone(m.entries), maps.Clone(m.notes)
	m.aside, m.settled, m.checkpoints = maps.Clone(m.aside), maps.Clone(m.settled), maps.Clone(m.checkpoints)
	return m
}

func (m *model) add(e *reference.Entry, note store.Note) {
	m.points[e.Index], m.entries[e.Index], m.notes[e.Index], m.head = e.Point(), e, note, max(m.head, e.Index)
}

func (m *model) drop(index uint64) {
	delete(m.points, index)
	delete(m.entries, index)
	delete(m.notes, index)
	delete(m.settled, index)
	delete(m.checkpoints, index)
}

func (m *model) setAside(after uint64) {
	for ; m.head > after; m.head-- {
		m.aside[m.points[m.head]] = m.entries[m.head]
		m.drop(m.head)
	}
}

// reach puts a final point on the line.
func (m *model) reach(p reference.Point) {
	if m.points[p.Index] != p && p.Index > m.firm {
		m.setAside(m.firm)
	}
	m.reached = max(m.reached, p.Index)
	m.points[p.Index], m.head, m.firm = p, max(m.head, p.Index), max(m.firm, p.Index)
}

func (m *model) settle(index uint64) {
	m.settled[index], m.final, m.firm = true, max(m.final, index), max(m.firm, index)
}

// A trial does random things to a copy and to its model.
type trial struct {
	*server
	now, durable model
	supplier     *server
	replies      [][]byte
}

func (r *trial) draw(t *rapid.T, from, to uint64) uint64 {
	if from > to {
		t.Skip()
	}
	return from + rapid.Uint64Range(0, to-from).Draw(t, "offset")
}

// trueHead returns the last index at which the line is the true one.
func (r *trial) trueHead() uint64 {
	index := r.now.head
	for !r.truth.has(r.now.points[index]) {
		index--
	}
	return index
}

func (r *trial) append(e *reference.Entry) {
	note := store.Note{Heard: e.Index * 3, Said: uint64(e.Time)}
	r.Append(e, note)
	r.now.add(e, note)
}

func (r *trial) appendTrue(through uint64) {
	r.SetAside(r.trueHead())
	r.now.setAside(r.trueHead())
	for r.now.head < min(through, r.truth.last()) {
		r.append(r.truth.entries[r.now.head+1])
	}
}

// appendFalse appends the requests of some true entry at another time, which may make a checkpoint.
func (r *trial) appendFalse(t *rapid.T) {
	like := r.truth.entries[r.draw(t, r.now.head+1, min(r.now.head+3, r.truth.last()))]
	r.append(&reference.Entry{
		Index: r.now.head + 1, Prev: r.Head().Hash, Time: r.truth.outcomes[like.Index].Clock + 7,
		CharterHash: r.truth.ledger.Charter.Hash(), Requests: like.Requests, Values: like.Values,
	})
}

func (r *trial) settle(index uint64) {
	if _, ok := r.now.points[index]; ok && index > 0 {
		r.Settle(r.truth.final(index))
		r.now.settle(index)
		r.noteStored()
	}
}

func (r *trial) run(t *rapid.T, entries uint64) {
	for range entries {
		next := r.now.entries[r.Ran().Index+1]
		o := r.Run()
		if o == nil {
			if next != nil && r.now.filling == 0 {
				t.Fatalf("entry %d does not run: %v", next.Index, r.store.Err())
			}
			return
		}
		if o.Point != next.Point() || r.truth.has(o.Point) && o.Root != r.truth.outcomes[next.Index].Root {
			t.Fatalf("entry %d has another outcome than the reference gives", next.Index)
		}
		for _, result := range o.Results {
			r.checkValue(t, result.Record)
		}
		r.now.filling = 0
		if o.IsCheckpoint() {
			r.now.checkpoints[next.Index] = o.Checkpoint
		}
		r.noteStored()
	}
}

func (r *trial) skip(t *rapid.T) {
	p := r.truth.point(r.draw(t, r.now.head+1, min(r.now.head+40, r.truth.last())))
	r.Skip(p)
	r.now.reach(p)
}

func (r *trial) insert(t *rapid.T) {
	for range r.draw(t, 1, 40) {
		if after, _, ok := r.Gap(); ok {
			r.Insert(r.truth.entries[after.Index+1])
			r.now.add(r.truth.entries[after.Index+1], store.Note{})
		}
	}
}

func (r *trial) fillTo(index uint64) {
	r.FillTo(r.truth.final(index))
	at := r.truth.final(index).Checkpoint.Index
	if r.FillWant() != nil && at > r.truth.final(r.now.filling).Checkpoint.Index {
		r.now.filling = index
	}
}

// reply returns the supplier's reply, or an earlier one, or one that has been tampered with.
func (r *trial) reply(t *rapid.T, want []byte) (reply []byte, honest bool) {
	reply = r.supplier.Supply(want)
	r.replies = append(r.replies, bytes.Clone(reply))
	at := rapid.IntRange(0, len(reply)-1)
	switch rapid.SampledFrom([]string{"honest", "honest", "honest", "flip", "cut", "old"}).Draw(t, "reply") {
	case "flip":
		reply[len(reply)-1-at.Draw(t, "at")] ^= 1
	case "cut":
		reply = reply[:at.Draw(t, "at")]
	case "old":
		reply = bytes.Clone(r.replies[r.draw(t, 0, uint64(len(r.replies)-1))])
	default:
		honest = true
	}
	return reply, honest
}

func (r *trial) fetchOnce(t *rapid.T, want []byte, take func([]byte) error) {
	if want == nil {
		return
	}
	reply, honest := r.reply(t, want)
	if err := take(reply); honest && err != nil {
		t.Fatalf("an honest reply: %v", err)
	}
	clear(reply)
	if f := r.truth.final(r.now.filling); r.now.filling != 0 && r.FillWant() == nil {
		if r.Ran() != r.truth.point(f.Checkpoint.Index) {
			t.Fatalf("a fill to %d has ended at %d", f.Checkpoint.Index, r.Ran().Index)
		}
		r.now.reach(r.Ran())
		r.now.filling, r.now.checkpoints[f.Checkpoint.Index] = 0, f.Checkpoint
		if r.now.points[f.Index] == f.Point {
			r.now.settle(f.Index)
		}
		r.forgetUnstored()
		r.noteStored()
	}
}

// forgetUnstored follows an event that loses the checkpoints which were only in memory.
func (r *trial) forgetUnstored() {
	maps.DeleteFunc(r.now.checkpoints, func(index uint64, _ reference.Checkpoint) bool {
		return index > r.now.stored && index != r.Ran().Index
	})
}

// forgetIdleFinals follows a restart, which may lose a Final that covers no more writes or checkpoints than an earlier one.
func (r *trial) forgetIdleFinals(t *rapid.T) {
	m := &r.now
	for ; m.final > r.Final().Index; m.final-- {
		e := m.entries[m.final]
		if e == nil || r.truth.outcomes[e.Index].IsCheckpoint() || slices.ContainsFunc(e.Requests, func(q reference.Request) bool { return !q.IsRead() }) {
			t.Fatalf("entry %d is no longer settled", m.final)
		}
		delete(m.settled, m.final)
	}
	m.firm = max(m.final, m.reached)
}

// noteStored follows a call that stores the checkpoints which are final.
func (r *trial) noteStored() {
	for index := range r.now.checkpoints {
		if r.now.filling == 0 && index <= r.now.firm {
			r.now.stored = max(r.now.stored, index)
		}
	}
}

func (r *trial) truncate(t *rapid.T) {
	before, floor := r.truth.outcomes[r.now.final-r.draw(t, 0, r.now.final)].Clock+1, uint64(0)
	for settled := range r.now.settled {
		index := r.truth.final(settled).Checkpoint.Index
		isBypassed := slices.ContainsFunc(slices.Collect(maps.Values(r.now.aside)), func(e *reference.Entry) bool {
			return e.Index == index+1 && e.Before() != r.now.points[index]
		})
		if _, isKept := r.now.checkpoints[index]; isKept && !isBypassed && index <= r.now.stored && r.truth.outcomes[index].Clock < before {
			floor = max(floor, index)
		}
	}
	r.Truncate(before)
	for index := range floor {
		r.now.drop(index)
	}
	delete(r.now.entries, floor)
	delete(r.now.notes, floor)
	maps.DeleteFunc(r.now.aside, func(p reference.Point, _ *reference.Entry) bool { return p.Index <= floor })
}

func sameEntry(a, b *reference.Entry) bool {
	return a == b || a != nil && b != nil && bytes.Equal(a.AppendWhole(nil), b.AppendWhole(nil))
}

func (r *trial) checkEnds(t *rapid.T) {
	m := &r.now
	if err := r.store.Err(); err != nil || r.Diverged() {
		t.Fatalf("it has failed or diverged: %v", err)
	}
	floor, after := m.head, r.Ran().Index
	for m.entries[floor] != nil {
		floor--
	}
	for m.entries[after+1] != nil {
		after++
	}
	if r.Head() != m.points[m.head] || r.Floor() != m.points[floor] || r.Ran() != m.points[r.Ran().Index] || r.Ran().Index < m.stored {
		t.Fatalf("head %d, floor %d, ran %d; want %d, %d, at least %d", r.Head().Index, r.Floor().Index, r.Ran().Index, m.head, floor, m.stored)
	}
	if from, to, ok := r.Gap(); ok != (after < m.head) || ok && (from != m.points[after] || to != m.points[to.Index]) {
		t.Fatalf("the gap is (%d, %d], %v; want one after %d", from.Index, to.Index, ok, after)
	}
	if !reflect.DeepEqual(r.Final(), r.truth.final(m.final)) || (r.FillWant() != nil) != (m.filling != 0) {
		t.Fatalf("it is final at %d; want %d, and a fill to %d", r.Final().Index, m.final, m.filling)
	}
}

func (r *trial) checkLedger(t *rapid.T) {
	m := &r.now
	for index := range m.head + 2 {
		p, has := m.points[index]
		if !sameEntry(r.Entry(index), m.entries[index]) || r.Note(index) != m.notes[index] || has && !r.Has(p) {
			t.Fatalf("entry %d is wrong", index)
		}
		if index <= r.truth.last() && r.Has(r.truth.point(index)) != (has && r.truth.has(p)) {
			t.Fatalf("it is wrong about having the true point %d", index)
		}
	}
	for p, e := range m.aside {
		if !sameEntry(r.Find(p), e) {
			t.Fatalf("the entry that was set aside at %d is lost", p.Index)
		}
	}
	// Each Final that is kept was settled, and the lowest for each checkpoint is kept.
	var kept []uint64
	for f, ok := r.FinalAfter(0); ok; f, ok = r.FinalAfter(f.Index) {
		if kept = append(kept, f.Index); !m.settled[f.Index] || !reflect.DeepEqual(f, r.truth.final(f.Index)) {
			t.Fatalf("it keeps a wrong Final at %d", f.Index)
		}
	}
	lowest := slices.CompactFunc(slices.Sorted(maps.Keys(m.settled)), func(a, b uint64) bool {
		return r.truth.final(a).Checkpoint == r.truth.final(b).Checkpoint
	})
	for _, index := range lowest {
		if !slices.Contains(kept, index) {
			t.Fatalf("it keeps the Finals %v, and not %d", kept, index)
		}
	}
}

func (r *trial) checkAll(t *rapid.T) {
	r.checkLedger(t)
	for _, at := range r.now.checkpoints {
		r.checkCheckpoint(t, at)
	}
	if r.truth.has(r.Ran()) {
		since := max(r.truth.outcomes[r.Ran().Index].Clock, founding) - reference.Time(history)
		if r.VersionsWant() != nil {
			since = forEver
		}
		r.checkHistories(t, since)
	}
}

func (r *trial) actions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"append": func(t *rapid.T) { r.appendTrue(r.trueHead() + r.draw(t, 1, 8)) },
		"serve": func(t *rapid.T) {
			r.appendTrue(r.trueHead() + r.draw(t, 1, 12))
			r.run(t, r.now.head)
			r.settle(r.now.head)
		},
		"fork": func(t *rapid.T) {
			r.appendFalse(t)
			r.run(t, r.draw(t, 0, 20))
		},
		"set aside": func(t *rapid.T) {
			after := r.draw(t, r.now.final, r.now.head)
			r.SetAside(after)
			r.now.setAside(max(after, r.now.firm))
		},
		"settle":  func(t *rapid.T) { r.settle(r.trueHead() - r.draw(t, 0, r.trueHead())) },
		"run":     func(t *rapid.T) { r.run(t, r.draw(t, 1, 30)) },
		"skip":    r.skip,
		"insert":  r.insert,
		"fill to": func(t *rapid.T) { r.fillTo(min(r.draw(t, r.now.firm, r.now.firm+30), r.truth.last())) },
		"fill": func(t *rapid.T) {
			for range r.draw(t, 2, 8) {
				r.fetchOnce(t, r.FillWant(), r.FillTake)
			}
		},
		"versions": func(t *rapid.T) {
			r.fetchOnce(t, r.VersionsWant(), func(reply []byte) error { return r.VersionsTake(reply, store.NoSecondOpinion) })
		},
		"truncate": r.truncate,
		"maintain": func(*rapid.T) { r.store.Maintain(forEver) },
		"commit": func(*rapid.T) {
			r.commit()
			r.durable = r.now.clone()
		},
		"crash": func(t *rapid.T) {
			if rapid.Bool().Draw(t, "just after a commit") {
				r.commit()
				r.durable = r.now.clone()
			}
			r.crash()
			r.now = r.durable.clone()
			r.forgetIdleFinals(t)
			r.forgetUnstored()
		},
		"delete": func(t *rapid.T) {
			if r.draw(t, 0, 5) == 3 {
				r.checkDelete(t)
				r.now = newModel()
			}
		},
		"check": r.checkAll,
		"":      r.checkEnds,
	}
}

// finish brings the copy to the end of the ledger, from whatever state it is in.
func (r *trial) finish(t *rapid.T) {
	r.appendTrue(r.truth.last())
	r.Settle(r.truth.final(r.truth.last()))
	r.runAll()
	r.FillTo(r.Final())
	r.fetch(r.supplier)
	r.tidy()
	since := r.truth.now - reference.Time(history)
	r.checkHistories(t, since)

	// It has all that another copy will insist on, old values included.
	heir := r.truth.newServer()
	heir.FillTo(r.Final())
	heir.fetch(r.server)
	heir.checkHistories(t, since)
	r.checkNothingLeaks(t)
}

func TestCopyAgainstModel(t *testing.T) {
	t.Parallel()
	var suppliers [4]*server
	for seed := range suppliers {
		u := randomTruth(uint64(seed))
		suppliers[seed] = u.newServer().follow(u.last())
	}
	rapid.Check(t, func(t *rapid.T) {
		supplier := suppliers[rapid.IntRange(0, len(suppliers)-1).Draw(t, "ledger")]
		cacheBytes := rapid.SampledFrom([]int{0, 32 << 10, 1 << 20}).Draw(t, "cache")
		r := &trial{server: supplier.truth.serverOn(disk.NewMemory(), cacheBytes), now: newModel(), durable: newModel(), supplier: supplier}
		for range 2 {
			t.Repeat(r.actions())
		}
		r.checkAll(t)
		r.finish(t)
	})
}
