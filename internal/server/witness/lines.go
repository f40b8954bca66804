package witness

import (
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A line has the challenges that wait to be put to one server. The docket takes only a few at a time, and drops any others.
// A client that keeps such a vouch would send it again, and it would be examined again, only to be dropped again.
//
// Attack: a rogue's client fills the line with the rogue's true vouches. Defence: the firms that bring them take turns.
type line struct {
	waiting map[charter.Firm][]waitingChallenge // oldest first
	turn    charter.Firm                        // that has had the last
	open    int
}

type waitingChallenge struct {
	*inquiry
	id      wire.Hash // of the vouch
	doubted *reference.Request
}

// wantsOnlyEntry reports whether the entry that the vouch names is all that the challenge demands.
func (c waitingChallenge) wantsOnlyEntry() bool { return c.doubted == nil && !c.vouch.HasResults() }

// isSettledWith reports whether the answer to another challenge is the answer to this one too.
// A leader that is cut off answers many reads from one ledger.
func (c waitingChallenge) isSettledWith(other waitingChallenge) bool {
	a, b := &c.vouch, &other.vouch
	return c.wantsOnlyEntry() && other.wantsOnlyEntry() && a.Shard == b.Shard && a.Epoch == b.Epoch && a.Point == b.Point
}

// challenge demands the ledger behind a vouch, and the record for the read that it answers, unless that is nil.
func (w *Witness) challenge(q *inquiry, read *reference.Request) {
	w.deliver(q, read, func(isJudged bool) {
		if isJudged {
			q.conclude()
		}
	})
}

// deliver calls ended once: when the challenge has ended, or at once if the docket has it already, or does not take it.
func (w *Witness) deliver(q *inquiry, read *reference.Request, ended func(isJudged bool)) {
	ch := proving.NewReadChallenge(w.cfg.Signer, &q.vouch, read)
	if w.cfg.Docket.IsDelivering(ch) {
		ended(false)
		return
	}
	canJudge := w.cfg.Store.Copy(q.vouch.Shard).Ran().Index > 0
	w.cfg.Docket.Deliver(ch, func(answer []byte) { ended(answer != nil && canJudge) })
}

// challengeInTurn is challenge for a vouch that this server can neither confirm nor contradict. One that a client keeps waits in its signer's line.
func (w *Witness) challengeInTurn(q *inquiry, read *reference.Request) {
	if q.judged == nil {
		w.challenge(q, read)
		return
	}
	accused := q.vouch.By.Seal.Server
	if w.lines[accused] == nil {
		w.lines[accused] = &line{waiting: map[charter.Firm][]waitingChallenge{}}
	}
	l, firm := w.lines[accused], w.work.firmOf(q.bringer)
	c, waiting := waitingChallenge{q, wire.Sum(q.vouch.Append(nil)), read}, l.waiting[firm]
	if i := slices.IndexFunc(waiting, func(other waitingChallenge) bool { return other.id == c.id }); i >= 0 {
		waiting[i].inquiry = q // the client may have another connection by now
	} else if len(waiting) < mostInLine {
		l.waiting[firm] = append(waiting, c)
	}
}

// moveLines delivers the challenges whose turn has come.
func (w *Witness) moveLines() {
	for _, accused := range slices.Sorted(maps.Keys(w.lines)) {
		l := w.lines[accused]
		for range mostOfLine - l.open {
			if c, ok := l.next(); ok {
				l.open++
				w.deliver(c.inquiry, c.doubted, func(isJudged bool) { l.end(c, isJudged) })
			}
		}
		if l.open == 0 && len(l.waiting) == 0 || w.ignores(accused) {
			delete(w.lines, accused)
		}
	}
}

func (l *line) next() (c waitingChallenge, ok bool) {
	firms := slices.Sorted(maps.Keys(l.waiting))
	if len(firms) == 0 {
		return c, false
	}
	i, _ := slices.BinarySearch(firms, l.turn+1)
	l.turn = firms[i%len(firms)]
	c = l.waiting[l.turn][0]
	l.setWaiting(l.turn, l.waiting[l.turn][1:])
	return c, true
}

func (l *line) end(ended waitingChallenge, isJudged bool) {
	if l.open--; !isJudged {
		return
	}
	ended.conclude()
	for _, firm := range slices.Sorted(maps.Keys(l.waiting)) {
		var left []waitingChallenge
		for _, c := range l.waiting[firm] {
			if c.isSettledWith(ended) {
				c.conclude()
			} else {
				left = append(left, c)
			}
		}
		l.setWaiting(firm, left)
	}
}

func (l *line) setWaiting(firm charter.Firm, waiting []waitingChallenge) {
	if l.waiting[firm] = waiting; len(waiting) == 0 {
		delete(l.waiting, firm)
	}
}
