package dispute

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
)

// maxReplaying bounds one firm's segments that are with the workers. The rest wait here, where
// they are dropped if their challenge is settled meanwhile.
const maxReplaying = 2

var errStray = errors.New("the segment is from another part of the stream than the challenge asks for")

var errBackdated = errors.New("this member was given a result that no server with that entry can have signed, so only an admission of loss will do")

// An answerInbox holds the answers to one challenge that have yet to be found true or false.
// It has one from the accused and one from each firm at most, so that false ones crowd out no true one.
type answerInbox struct {
	unjudged []receivedAnswer
	rejected int
	// accusedLied says that one of those came from the accused itself.
	accusedLied bool
}

type receivedAnswer struct {
	from     transport.Peer
	answer   *evidence.Answer
	checking bool
}

// placeIsTaken reports whether a challenge has an unjudged answer in the place that a member's would take.
func (d *Tracker) placeIsTaken(p *pending, member charter.ID) bool {
	return slices.ContainsFunc(p.answers.unjudged, func(a receivedAnswer) bool {
		return d.shareOf(a.from.Member) == d.shareOf(member) && (a.from.Member == p.accused.id) == (member == p.accused.id)
	})
}

// checkingAnswerOf reports whether an answer that the accused has sent is being checked. After
// one false answer of its own that no longer counts, or the accused could put off suspicion for ever.
func (in *answerInbox) checkingAnswerOf(accused charter.ID) bool {
	return !in.accusedLied && slices.ContainsFunc(in.unjudged, func(a receivedAnswer) bool { return a.from.Member == accused })
}

func (in *answerInbox) add(from transport.Peer, answer *evidence.Answer) {
	in.unjudged = append(in.unjudged, receivedAnswer{from: from, answer: answer})
}

// takeNext marks and returns an answer whose turn to be checked has come. A segment that others
// pass on is nearly always a copy, so it waits until the answers before it have failed.
func (in *answerInbox) takeNext(accused charter.ID) (next receivedAnswer, found bool) {
	for i, a := range in.unjudged {
		inTurn := i == 0 || a.from.Member == accused || a.answer.Segment == nil
		if inTurn && !a.checking {
			in.unjudged[i].checking = true
			return a, true
		}
	}
	return receivedAnswer{}, false
}

// judged removes a sender's answer, and counts it if it was false.
func (in *answerInbox) judged(from transport.Peer, accused charter.ID, verdict error) {
	in.unjudged = slices.DeleteFunc(in.unjudged, func(a receivedAnswer) bool { return a.from == from })
	if verdict != nil {
		in.rejected++
		in.accusedLied = in.accusedLied || from.Member == accused
	}
}

// wasteAccounts holds the time at which each firm will have made up for its false answers.
type wasteAccounts map[charter.Firm]time.Duration

func (w wasteAccounts) overdrawn(sender charter.Firm, now time.Duration) bool {
	return w[sender] > now+maxWasteDebt
}

func (w wasteAccounts) charge(sender charter.Firm, began, took time.Duration) {
	w[sender] = max(w[sender], began) + wasteShare*took
}

// A replayQueue runs at most maxReplaying replays at once.
type replayQueue struct {
	running int
	waiting []func()
}

func (q *replayQueue) full() bool        { return q.running == maxReplaying }
func (q *replayQueue) wait(start func()) { q.waiting = append(q.waiting, start) }
func (q *replayQueue) started()          { q.running++ }

// finished gives the free place to the replays that wait. Some may no longer want it.
func (q *replayQueue) finished() {
	q.running--
	for len(q.waiting) > 0 && !q.full() {
		start := q.waiting[0]
		q.waiting = slices.Delete(q.waiting, 0, 1)
		start()
	}
}

func (d *Tracker) receiveAnswer(from transport.Peer, answer *evidence.Answer) {
	p := d.challenges[answer.Challenge]
	if p == nil || d.placeIsTaken(p, from.Member) {
		return
	}
	if answer.Segment != nil && d.waste.overdrawn(d.shareOf(from.Member), d.World.Now()) {
		return
	}
	p.answers.add(from, answer)
	d.checkAnswers(p)
}

// checkAnswers starts to check the answers whose turn has come.
func (d *Tracker) checkAnswers(p *pending) {
	for !p.isClosed() {
		next, found := p.answers.takeNext(p.accused.id)
		if !found {
			return
		}
		d.check(p, next.from, next.answer)
	}
}

// check judges an answer on a worker, since that may mean replaying a segment.
func (d *Tracker) check(p *pending, from transport.Peer, answer *evidence.Answer) {
	needsReplay, replays, payer := answer.Segment != nil, d.replays.Of(d.shareOf(from.Member)), loop.Own
	if needsReplay && replays.full() {
		replays.wait(func() {
			if !p.isClosed() {
				d.check(p, from, answer)
			}
		})
		return
	}
	if needsReplay {
		replays.started()
		payer = loop.ForFirm(d.shareOf(from.Member))
	}
	ch := p.challenge
	d.World.Go(payer, func() func() {
		began := d.World.Now()
		outcome, err := d.judge(ch, answer)
		took := d.World.Now() - began
		return func() {
			p.answers.judged(from, p.accused.id, err)
			if err != nil {
				d.waste.charge(d.shareOf(p.blameFor(err, from)), began, took)
				d.reject(p, from, err)
			} else if !p.isClosed() {
				d.accept(p, answer, outcome)
			}
			if needsReplay {
				replays.finished()
			}
			d.checkAnswers(p)
		}
	})
}

// blameFor returns who has wasted the time of judging an answer. To all but its origin a backdated
// challenge is like any other, so an honest member passes on whatever answer the accused has chosen.
func (p *pending) blameFor(verdict error, sender transport.Peer) charter.ID {
	if errors.Is(verdict, errBackdated) {
		return p.accused.id
	}
	return sender.Member
}

// judge runs on a worker.
func (d *Tracker) judge(ch *evidence.Challenge, answer *evidence.Answer) (evidence.Outcome, error) {
	if answer.Strays(ch) {
		return evidence.Outcome{}, errStray
	}
	outcome, err := answer.Settle(d.Checker, ch)
	knownLie := ch.Origin == d.Signer.Member && ch.Audit != nil && ch.Audit.Backdated
	if err == nil && knownLie && outcome.Proof == nil && answer.Loss == nil {
		err = errBackdated
	}
	return outcome, err
}

// reject acts on an answer that does not meet its challenge.
func (d *Tracker) reject(p *pending, from transport.Peer, err error) {
	if p.answers.rejected == 1 { // once, or anyone could fill the log
		d.Logger.Warn("an answer does not meet its challenge", "from", d.name(from.Member), "challenge", fileID(p.id), "error", err)
	}
	d.Inquire(from) // it may rest on amendments or moves that this member lacks
}

// accept acts on a genuine answer.
func (d *Tracker) accept(p *pending, answer *evidence.Answer, outcome evidence.Outcome) {
	if outcome.Proof != nil {
		d.Accuse(outcome.Proof)
		return
	}
	if answer.Loss != nil {
		d.recordLoss(answer.Loss)
	}
	d.creditAnswer(p)
	if answer.Logged != nil {
		d.compare(answer.Logged)
	}
	d.close(p, answer, outcome)
}

// creditAnswer notes on a server's other challenges that it has answered p. A server answers
// each challenger in order, so the wait for the later ones starts again.
func (d *Tracker) creditAnswer(p *pending) {
	now, open := d.World.Now(), p.accused.open
	if i := slices.Index(open, p); i >= 0 {
		for _, later := range open[i+1:] {
			later.waitingSince = now
		}
	}
	for _, other := range open {
		other.answeredOtherAt = cmp.Or(other.answeredOtherAt, now)
	}
}

// compare has an authenticator compared, by the stream's resident witnesses if this member
// is not one.
func (d *Tracker) compare(a *chain.Authenticator) {
	if _, seated := d.charter().SeatOf(a.Stream.Shard, d.Signer.Member); seated {
		d.Compare(a)
	} else {
		d.sendToResidents(a.Stream, &frame.Tip{Why: frame.ToCompare, Authenticator: *a})
	}
}

func (d *Tracker) sendToResidents(stream chain.Stream, f frame.Frame) {
	for _, id := range d.charter().Residents(stream.Shard, stream.Server) {
		if id != d.Signer.Member {
			d.World.Send(transport.Peer{Member: id}, f)
		}
	}
}
