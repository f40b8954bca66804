package session

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// review hands in the answers to a read that was not accepted. Honest ones often differ, as a key may change between them.
// So it leaves out those whose record another member has given too, or the ordered path, unless their epoch has ended.
func (s *Session) review(r *directRead, ordered *Result, now time.Duration) {
	s.forget(r)
	for seat, p := range r.replies {
		if v := p.said(); v != nil && (r.epoch != r.shard.epoch() || r.isOdd() || !r.isSeconded(seat) && v.Answer.Record != hashFound(ordered)) {
			s.handInAnswer(r, seat, now)
		}
	}
}

// hashFound returns the hash of the record that a get has found, or zero if it has no result.
func hashFound(got *Result) wire.Hash {
	if got == nil {
		return wire.Hash{}
	}
	var result reference.Result
	result.Read(wire.NewReader(got.receipt.Result))
	return epoch.RecordHash(&result.Record)
}

// isSeconded reports whether the answer in a seat has the same record as another, or has none.
func (r *directRead) isSeconded(seat int) bool {
	own := r.replies[seat].said().Answer
	for other := range r.replies {
		if v := r.replies[other].said(); other != seat && v != nil && v.Answer.Record == own.Record {
			return true
		}
	}
	return !own.HasRecord()
}

// isOdd reports whether two answers name rival entries, or clocks that are far apart. The lowest clock counts, so a rogue could make a result seem old.
func (r *directRead) isOdd() bool {
	for seat := range r.replies {
		a, b := r.replies[seat].said(), r.replies[(seat+1)%charter.Seats].said()
		switch {
		case a == nil || b == nil:
		case a.Point.Index == b.Point.Index && a.Point != b.Point,
			max(a.Point.Index, b.Point.Index)-min(a.Point.Index, b.Point.Index) >= epoch.Window,
			a.Answer.HasRecord() && b.Answer.HasRecord() && a.Answer.Clock.Sub(b.Answer.Clock).Abs() > clocksApart:
			return true
		}
	}
	return false
}

func (s *Session) handInAnswer(r *directRead, seat int, now time.Duration) {
	p := r.replies[seat]
	s.handInOne(s.peer(r.epoch.Seats[seat].Server), new(p.frame.Signed(p.index)), &r.request, now)
}

// sampleRead now and then hands in an answer that was accepted, so that its ledger and its seal are compared too.
func (s *Session) sampleRead(r *directRead, now time.Duration) {
	if s.sample(nil, r, len(r.shown().Value)); now >= s.directs.sampleAt {
		s.directs.sampleAt = now + sampleEvery
		s.handInAnswer(r, int(s.random()%charter.Seats), now)
	}
}
