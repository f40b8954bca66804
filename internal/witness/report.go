package witness

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
)

// Report compares what a client was shown with what this witness has audited (R9).
func (w *Witness) Report(report *frame.Report) *frame.Verdicts {
	verdicts := &frame.Verdicts{Salt: report.Salt, Verdicts: make([]frame.Verdict, len(report.Streams)), Version: uint64(w.Checker.Charter().Version())}
	for i := range report.Streams {
		s := &report.Streams[i]
		if verdicts.Verdicts[i] = w.judge(report.Salt, s); verdicts.Verdicts[i] != frame.Confirmed {
			continue
		}
		if through := w.byName[s.Stream].unvouched(s.Positions[0]); through > 0 {
			verdicts.Unvouched = append(append(verdicts.Unvouched, make([]uint64, i-len(verdicts.Unvouched))...), through)
		}
	}
	return verdicts
}

// judge compares one sighting with the prints of the audited chain.
func (w *Witness) judge(salt uint64, s *frame.Sighting) frame.Verdict {
	if w.Docket.State(s.Stream.Server) == dispute.Exposed {
		return frame.Exposed
	}
	t := w.byName[s.Stream]
	if t == nil || t.shard == nil && !w.standsIn(s.Stream) {
		return frame.Ahead
	}
	if t.servedAt == 0 && t.leadsInDoubt() {
		t.servedAt = w.World.Now()
	}
	if s.Positions[0] <= t.releasedTo() {
		return frame.TooLate
	}
	// A receipt that matches the replay is not safe to forget until the server has
	// signed that replay too, or has admitted that it never will.
	prints := make([]frame.Print, len(s.Positions))
	for i, position := range s.Positions {
		p, ok := t.excused[position]
		founded := t.confirmable(position)
		if !ok && founded && (position <= t.confirmed.position || t.lost && position > t.kept) {
			p, ok = t.printAt(position)
		}
		if !ok {
			return t.lacking(position, founded)
		}
		prints[i] = p
	}
	if frame.DigestOf(salt, prints) != s.Digest {
		return frame.Differs
	}
	return frame.Confirmed
}

// leadsInDoubt reports whether a stream that only agreement can found leads this server's
// replica, and has not brought it up to date. An honest one soon does, with the third there to
// back a snapshot. One with an invented log could refuse its clients for ever.
func (t *track) leadsInDoubt() bool {
	if t.parent == nil || t.shard == nil {
		return false
	}
	v := t.w.Own(t.stream.Shard).View()
	return v.Lead == t.seat && !v.CaughtUp && t.current() && t.w.Reachable(t.third()) && t.beyondComparison()
}

// lacking is the verdict when the track cannot speak for a position. Handing over
// receipts is dear, so a witness that is merely catching up does not ask for them.
func (t *track) lacking(position uint64, founded bool) frame.Verdict {
	ancestor, _ := t.lostAncestor(position)
	troubled := t.lost || ancestor != nil || len(t.disputed) > 0 || t.w.Docket.State(t.stream.Server) == dispute.Suspected
	if troubled || t.gap() || founded && position <= t.confirmed.position {
		return frame.Differs
	}
	return frame.Ahead
}

// Age says how much of a stream holds no fresh reply. A lie put there might soon be
// released and beyond proof, so clients accept none.
func (w *Witness) Age(stream chain.Stream) *frame.Age {
	age := &frame.Age{Stream: stream, Old: chain.MaxPosition, Roster: w.Checker.Charter().Roster(stream.Shard).Number}
	t := w.byName[stream]
	if t == nil || t.shard == nil && !w.standsIn(stream) {
		return age
	}
	// A fresh reply is from the incarnation that this server has vouched for, since it was founded.
	age.Released = t.releasedTo()
	if t.current() && w.Founded(stream) {
		age.Old = max(age.Released, t.lately[0].position, t.opened, t.agreedAt)
	}
	return age
}

// agesAfter is how long after its audit a position counts as old, at the least.
func (w *Witness) agesAfter() time.Duration {
	return min(w.Docket.Patience(), w.Checker.Charter().Limits().Retention/4)
}

func (t *track) age(now time.Duration) {
	if now-t.lately[1].at >= t.w.agesAfter() {
		t.lately = [2]auditedAt{t.lately[1], {t.confirmed.position, now}}
	}
}

// Receipts compares the authenticators that a client hands over.
func (w *Witness) Receipts(receipts []evidence.Receipt) {
	for i := range receipts {
		receipt := new(receipts[i])
		t := w.resident(receipt.Authenticator.Stream)
		if t == nil && w.standsIn(receipt.Authenticator.Stream) {
			t = w.track(receipt.Authenticator.Stream)
		}
		if t == nil {
			continue
		}
		if ancestor, handover := t.lostAncestor(receipt.Authenticator.Position); ancestor == nil {
			t.expect(claimOf(&receipt.Authenticator, receipt.Entry, w.World.Now()))
			if t.servedAt == 0 && !t.founded() && succeeded(receipt) {
				t.servedAt = w.World.Now()
			}
		} else if succeeded(receipt) {
			ancestor.owe(handover, receipt)
		} else {
			t.markExcused(receipt)
		}
	}
}
