package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A witness that goes back to an old disk forgets that it founded a stream, and may
// never be able to again: the handover is released by then, and agreement takes records
// which it would have to get from that very stream. So a server that has restarted keeps
// each fellow's testimony that its stream is founded, and hands that back like any other.

// founding returns the testimony that the stream is founded, or nil if it is too soon.
// It names a hash, so that it says nothing of a fork.
func (t *track) founding() *frame.Testimony {
	if t == nil || t.confirmed.position < max(t.agreedAt, 1) || !t.founded() {
		return nil
	}
	return &frame.Testimony{
		Stream: t.stream, Witness: t.w.Signer.Member, Founds: true, After: t.agreedAt,
		Positions: []uint64{t.confirmed.position}, Prints: []frame.Print{frame.PrintOf(t.confirmed.hash)},
	}
}

// foundingOf returns a witness's testimony that a stream is founded, or nil.
func (w *Witness) foundingOf(stream chain.Stream, witness charter.ID) *filed {
	list := w.testimonies.byShard[stream.Shard]
	if i := slices.IndexFunc(list, func(d filed) bool { return d.founds && d.stream == stream && d.witness == witness }); i >= 0 {
		return &list[i]
	}
	return nil
}

// FoundedBy reports whether this server keeps a fellow's testimony that its stream is founded.
func (w *Witness) FoundedBy(fellow charter.ID, id charter.Shard) bool {
	return w.foundingOf(chain.Stream{Server: w.Signer.Member, Incarnation: w.Incarnation, Shard: id}, fellow) != nil
}

// foundByTestimony founds a stream once the audit is back at a hash at which this
// witness has testified that it was.
func (t *track) foundByTestimony() {
	d := t.w.foundingOf(t.stream, t.w.Signer.Member)
	if d == nil || d.through > t.confirmed.position || !t.beyondComparison() {
		return
	}
	if said := t.w.readTestimony(d); said != nil {
		t.foundAt(d.through, said.Prints[0], d.after)
	}
}

// foundAt founds a stream in doubt from agreedAt on, if its audited chain has a print at which it is known to be.
func (t *track) foundAt(position uint64, known frame.Print, agreedAt uint64) {
	var skip uint64 // that says nothing across one, in either direction
	if t.parent.Stream == t.stream {
		skip = t.parent.Position
	}
	if p, ok := t.printAt(position); ok && p == known && position >= skip {
		t.agree(max(agreedAt, skip))
	}
}
