package dispute

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// What a tracker makes of the answers to its challenges.

// A false answer can take seconds to replay. So a sender gets one part in wasteShare of a
// worker's time for those, and may run up wasteOwed. Then its segments are ignored for a while.
const (
	wasteShare = 16
	wasteOwed  = 8 * time.Second
)

var errStray = errors.New("the segment is from another part of the stream than the challenge asks for")

// An arrival is an answer that has yet to be found true or false.
type arrival struct {
	from     transport.Peer
	answer   *evidence.Answer
	checking bool
}

// examining reports whether a segment that the accused has sent is being checked. That
// holds for one segment only, since a false one is the last to count.
func (p *pending) examining() bool {
	return !p.misanswered && slices.ContainsFunc(p.arrived, func(a arrival) bool {
		return a.from.Member == p.challenge.Accused && a.answer.Segment != nil
	})
}

// answered takes in one answer from each sender at a time, so that false ones crowd out no true one.
func (d *Tracker) answered(from transport.Peer, answer *evidence.Answer) {
	p := d.cases[answer.Challenge]
	if p == nil || slices.ContainsFunc(p.arrived, func(a arrival) bool { return a.from.Member == from.Member }) {
		return
	}
	if answer.Segment != nil && d.wastePaidAt[from.Member] > d.World.Now()+wasteOwed {
		return
	}
	p.arrived = append(p.arrived, arrival{from: from, answer: answer})
	d.checkNext(p)
}

// checkNext starts on the answers whose turn has come. A segment that others pass on is
// nearly always a copy, so it waits until those before it have failed.
func (d *Tracker) checkNext(p *pending) {
	for i := 0; i < len(p.arrived) && d.cases[p.id] == p; i++ {
		if a := &p.arrived[i]; !a.checking && (i == 0 || a.from.Member == p.challenge.Accused || a.answer.Segment == nil) {
			a.checking = true
			d.check(p, a.from, a.answer)
		}
	}
}

// maxReplaying bounds the segments that are with the workers. The rest wait here, so that
// this server's own answers to others do not wait behind them all.
const maxReplaying = 2

// check replays a segment, so it is done aside.
func (d *Tracker) check(p *pending, from transport.Peer, answer *evidence.Answer) {
	if answer.Segment != nil && d.replaying == maxReplaying {
		d.unreplayed = append(d.unreplayed, func() {
			if d.cases[p.id] == p {
				d.check(p, from, answer)
			}
		})
		return
	}
	ch := p.challenge
	if answer.Segment != nil {
		d.replaying++
	}
	d.World.Go(func() func() {
		began, outcome, err := d.World.Now(), evidence.Outcome{}, errStray
		if !answer.Strays(ch) {
			outcome, err = answer.Settle(d.Checker, ch)
		}
		took := d.World.Now() - began
		return func() {
			p.arrived = slices.DeleteFunc(p.arrived, func(a arrival) bool { return a.from == from })
			if err != nil {
				if !p.misanswered { // once, or anyone could fill the log
					d.Logger.Warn("an answer does not meet its challenge", "from", d.name(from.Member), "challenge", fileID(p.id), "error", err)
				}
				p.misanswered = true
				d.wastePaidAt[from.Member] = max(d.wastePaidAt[from.Member], began) + wasteShare*took
				d.Inquire(from) // it may rest on amendments or moves that this member lacks
			} else if d.cases[p.id] == p {
				d.settle(p, answer, outcome)
			}
			if answer.Segment != nil {
				d.replaying--
			}
			for len(d.unreplayed) > 0 && d.replaying < maxReplaying {
				next := d.unreplayed[0]
				d.unreplayed = slices.Delete(d.unreplayed, 0, 1)
				next()
			}
			d.checkNext(p)
		}
	})
}

// settle acts on a genuine answer. It ends the challenge, unless it is an admission of
// loss that still needs a witness's word.
func (d *Tracker) settle(p *pending, answer *evidence.Answer, outcome evidence.Outcome) {
	if outcome.Proof != nil {
		d.Accuse(outcome.Proof)
		return
	}
	if answer.Loss != nil {
		d.recordLoss(answer.Loss)
	}
	// The accused serves each challenger in order, so one that is being served
	// does not count the time that earlier answers took.
	if i := slices.Index(p.dossier.open, p); i >= 0 && !p.parked() {
		for _, later := range p.dossier.open[i+1:] {
			if !later.parked() {
				later.waitingSince = d.World.Now()
			}
		}
	}
	p.dossier.answeredAt = d.World.Now()
	for _, q := range p.dossier.open {
		q.stirredAt = cmp.Or(q.stirredAt, d.World.Now())
	}
	if !outcome.Settled {
		word := d.bearOut(p.challenge)
		if word == nil {
			d.plead(p, answer)
			return
		}
		answer = new(*answer)
		answer.BorneOut = word
	}
	if answer.Logged != nil {
		d.compare(answer.Logged)
	}
	d.close(p, answer, outcome)
}

// compare has an authenticator compared, by the stream's residents if this member
// is not one.
func (d *Tracker) compare(a *chain.Authenticator) {
	if _, resident := d.Checker.Charter().SeatOf(a.Stream.Shard, d.Signer.Member); resident {
		d.Compare(a)
	} else {
		d.ToResidents(a.Stream, &frame.Tip{Why: frame.ToCompare, Authenticator: *a})
	}
}

// close ends a challenge, with its answer or because its server is exposed.
func (d *Tracker) close(p *pending, answer *evidence.Answer, outcome evidence.Outcome) {
	s := p.dossier
	delete(d.cases, p.id)
	same := func(q *pending) bool { return q == p }
	s.open, s.queued = slices.DeleteFunc(s.open, same), slices.DeleteFunc(s.queued, same)
	if p.overdue {
		d.Store.Drop(fileID(p.id))
		if s.overdue--; answer != nil {
			d.cleared = append(d.cleared[max(0, len(d.cleared)+1-maxCleared):], clearance{p.file(), answer})
		}
		if d.State(s.server) == Trusted {
			d.Logger.Info("a suspected server has cleared itself", "server", d.name(s.server))
		}
	}
	if answer != nil {
		for _, peer := range p.interested {
			d.send(peer, answer)
		}
	}
	d.dequeue(s)
	for _, done := range p.done {
		done(answer, outcome)
	}
}
