package witness

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A witness that has lost its disk, or is new to its seat, begins its audit where released
// history ends, at a checkpoint that is only the server's word. It has no records to agree
// with, and may have to get them from that very stream. So it asks the third replica, and founds
// the stream once its own audit meets a hash at which the third has. Invented records then
// take two firms. Only if the third has no opinion does it go by trust (see lostPast).

// The third is asked so often, and done without after so many questions in vain.
const (
	askOpinionEvery = 250 * time.Millisecond
	asksOfTheAbsent = 4
	asksOfTheMute   = 40
)

// consulting is a track's wish for the third replica's opinion.
type consulting struct {
	consultAt  time.Duration
	unanswered int
	opinion    *frame.Opinion // that the stream is founded, at a position yet to be audited
	alone      bool           // the third is shunned, is silent or abstains
}

func (t *track) third() charter.ID {
	return t.w.Checker.Charter().Seats(t.stream.Shard)[t.shard.seat.Third(t.seat)]
}

// wantsOpinion reports whether the stream is in doubt for want of history that this witness has cause to lack.
func (t *track) wantsOpinion() bool {
	if t.parent == nil || t.shard == nil || !t.predates || !t.beyondComparison() {
		return false
	}
	parent, handover := t.doubtAt(chain.MaxPosition)
	return t.shard.blank || handover.Position <= parent.forgotten
}

// consult asks the third replica until the doubt ends. It counts questions and not
// time, so that a pause of this server is not taken for the other's silence.
func (t *track) consult(now time.Duration) {
	if t.parent == nil { // the next doubt is a new question
		t.consulting = consulting{}
	}
	if t.parent == nil || t.shard == nil || !t.predates || now < t.consultAt {
		return
	}
	if t.consultAt = now + askOpinionEvery; t.shard.level { // nothing waits for it any more
		t.consultAt = now + t.w.Docket.Patience()
	}
	if !t.wantsOpinion() { // which walks all the ancestors, so it is not for every tick
		return
	}
	third := t.third()
	shunned := t.w.Docket.Shunned(third)
	if t.w.Own(t.stream.Shard).View().Waiting { // for the third's voucher, perhaps, and then it will be there
		t.unanswered = 0
	}
	if shunned || t.unanswered >= asksOfTheMute || t.unanswered >= asksOfTheAbsent && !t.w.Reachable(third) {
		t.goAlone()
	}
	if !shunned {
		t.unanswered++
		t.w.World.Send(transport.Peer{Member: third}, &frame.OpinionAsk{Stream: t.stream})
	}
}

func (t *track) goAlone() {
	t.alone = true
	t.founded()
	t.w.wake(t)
}

// Opine answers a fellow replica that asks about the third's stream.
func (w *Witness) Opine(to charter.ID, ask *frame.OpinionAsk) {
	s := w.shards[ask.Stream.Shard]
	if _, seated := w.Checker.Charter().SeatOf(ask.Stream.Shard, to); s == nil || !seated {
		return
	}
	// A replica that has yet to catch up may itself be waiting for the one that asks.
	f := &frame.Opinion{Stream: ask.Stream, Abstains: !s.level}
	if t := w.known(ask.Stream); t.founding() != nil && len(t.disputed) == 0 {
		f = &frame.Opinion{Stream: ask.Stream, Founded: new(t.confirmed.authenticator()), AgreedAt: t.agreedAt}
	}
	w.World.Send(transport.Peer{Member: to}, f)
}

// Opined takes in the third replica's answer.
func (w *Witness) Opined(from charter.ID, f *frame.Opinion) {
	t := w.byName[f.Stream]
	if t == nil || t.shard == nil || from != t.third() || w.Docket.Shunned(from) {
		return
	}
	// It counts as an answer in any case, or the stream's server could make the third
	// seem mute by lifting the doubt for a moment after each question.
	t.unanswered, t.alone = 0, false
	switch {
	case !t.wantsOpinion():
	case f.Abstains:
		t.goAlone()
	case f.Founded != nil && t.opinion == nil: // the first is kept, or an audit that is behind would never meet one
		if t.expect(claimOf(f.Founded, nil, w.World.Now())) || f.Founded.Position == t.confirmed.position {
			t.opinion = f
			t.foundByOpinion()
		}
	}
}

// foundByOpinion founds the stream as the third has, once the audit has come as far.
func (t *track) foundByOpinion() {
	f := t.opinion
	if f == nil || f.Founded.Position > t.confirmed.position {
		return
	}
	if t.opinion = nil; t.wantsOpinion() {
		t.foundAt(f.Founded.Position, frame.PrintOf(f.Founded.Hash()), f.AgreedAt)
	}
}
