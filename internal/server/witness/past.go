package witness

import (
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// A past is a copy as a task reads it: without values, and with a pause at each entry. It is a [proving.Pacer].
type past struct {
	store.Bare
	work *work
	read map[reference.Point]*reference.Entry // by [Witness.prepare]
}

func (w *Witness) pastOf(c *store.Copy) past { return past{Bare: store.Bare{Copy: c}, work: &w.work} }

func (p past) Pause() { p.work.pause() }

func (p past) Find(at reference.Point) *reference.Entry {
	if e := p.read[at]; e != nil {
		return e
	}
	p.Pause()
	return p.Bare.Find(at)
}

// prepare has a worker check the clients' signatures in the entries from an index to a point, and then calls replay.
// The checker remembers them, and they are most of a replay's cost.
func (w *Witness) prepare(payer loop.Payer, c *store.Copy, after uint64, to reference.Point, replay func(past)) {
	p := w.pastOf(c)
	entries, _ := proving.Stretch(p, after, to) // the replay meets the same error
	p.read = make(map[reference.Point]*reference.Entry, len(entries))
	var writes []reference.Request
	for _, e := range entries {
		p.read[e.Point()] = e
		for i := range e.Requests {
			if !e.Requests[i].IsRead() && e.Requests[i].Step == nil {
				writes = append(writes, e.Requests[i])
			}
		}
	}
	ended := w.work.charge(func() { replay(p) })
	w.cfg.Go(payer, func() func() {
		for i := range writes {
			writes[i].Signed(w.cfg.Checker)
		}
		return ended
	})
}

// submit has a proof judged, and calls failed, if that is not nil, unless it convicts.
func (w *Witness) submit(p evidence.Proof, failed func()) {
	var verdict error
	ended := w.work.charge(func() {
		if verdict != nil && failed != nil {
			failed()
		}
	})
	w.cfg.Docket.Submit(p, func(err error) {
		verdict = err
		ended()
	})
}
