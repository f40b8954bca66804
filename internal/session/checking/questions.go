package checking

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A question is one [frame.Doubts] that a server has yet to answer. It is about doubts, or about results.
type question struct {
	id        uint64
	of        charter.ID
	at        time.Duration
	doubts    []*doubt
	results   []*result
	isOverdue bool // its doubts have gone on without it
}

func (q *Queue) ask(a *question, about []frame.Doubt, now time.Duration) {
	a.id, a.at = q.client.Random(), now
	q.questions = append(q.questions, a)
	q.client.Send(a.of, &frame.Doubts{ID: a.id, Doubts: about})
}

// tickQuestions gives up on the questions that seem lost. It waits for a server that is only busy, as to hand its doubts in would give
// it dearer work still. Meanwhile it has fewer doubts made, and then none, so that the wait cannot grow.
//
// Attack: a rogue goes on sending, and never answers. Defence: that helps for longestWait.
func (q *Queue) tickQuestions(now time.Duration) {
	q.questions = slices.DeleteFunc(q.questions, func(a *question) bool { return a.isOverdue && now-a.at >= forgottenAfter })
	for _, a := range q.questions {
		if a.isOverdue {
			continue
		}
		s, waited := q.server(a.of), now-a.at
		if a.doubts != nil && waited > doubtRound {
			s.behindUntil = now + doubtAfter
		}
		if a.doubts != nil && waited > longQueue {
			s.fullUntil = now + 2*doubtRound
		}
		isSilent := now-max(a.at, q.client.HeardAt(a.of)) >= silentFor
		if isSilent || s.hasClosedSince(a.at) || waited >= longestWait {
			a.isOverdue = true
			q.passOn(a, now)
		}
	}
}

// BorneOut takes a server's answer to a question.
func (q *Queue) BorneOut(from charter.ID, f *frame.BorneOut) {
	i := slices.IndexFunc(q.questions, func(a *question) bool { return a.id == f.ID && a.of == from })
	if i < 0 {
		return
	}
	a, now := q.questions[i], q.client.Now()
	q.questions = slices.Delete(q.questions, i, i+1)
	if len(f.Findings) == len(a.doubts)+len(a.results) {
		for i, d := range a.doubts {
			d.take(from, f.Findings[i])
		}
		for i, r := range a.results {
			q.takeFinding(r, from, f.Findings[i], now)
		}
	}
	if !a.isOverdue {
		q.passOn(a, now)
	}
}
