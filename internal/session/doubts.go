package session

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// mostDoubts bounds those that a session has open. Any more are handed in at once.
const mostDoubts = 1 << 17

// doubts are answers to direct reads that nothing has confirmed, and that are too many to hand in. The other members are asked
// about each in turn, without its signature. It is handed in unless one of them bears it out.
//
// Attack: a member lags, so that writes overtake its answers, and hides a false one among the true. Defence: each is looked up.
type doubts struct {
	young   []*doubt                // oldest first: they wait until the others are likely to have the ledger
	unsent  map[charter.ID][]*doubt // by the member to ask
	asked   []*doubtsAsked          // oldest first
	count   int
	roundAt time.Duration
}

type doubt struct {
	stray
	judges []charter.ID // that have yet to be asked
	dueAt  time.Duration
}

type doubtsAsked struct {
	id      uint64
	of      charter.ID
	at      time.Duration
	movedAt time.Duration // then, or when that member last answered an earlier question
	doubts  []*doubt
}

// isOverdue waits for a member that is working through its questions. To hand these in would give it dearer work still.
func (a *doubtsAsked) isOverdue(now time.Duration) bool {
	return now-a.movedAt >= doubtsAnsweredIn || now-a.at >= doubtsQueuedFor
}

// noteOpen has fewer doubts made while a member has yet to answer a question, and none once that has waited long.
// Otherwise the queue could grow until its doubts were overdue.
func (r *reader) noteOpen(a *doubtsAsked, now time.Duration) {
	if now-a.at > doubtRound {
		r.behindUntil = now + doubtAfter
	}
	if now-a.at > longDoubtQueue {
		r.fullUntil = now + 2*doubtRound
	}
}

func (s *Session) openDoubt(v stray, judges []charter.ID, now time.Duration) {
	if k := &s.doubts; k.count+len(k.young) < mostDoubts {
		k.young = append(k.young, &doubt{v, judges, now + doubtAfter})
	} else {
		s.handInOne(s.peer(v.By.Seal.Server), v, now)
	}
}

// putToJudge has the next member asked about a doubt, or hands that in if none is left.
func (s *Session) putToJudge(d *doubt, now time.Duration) {
	k := &s.doubts
	if len(d.judges) == 0 {
		s.handInOne(s.peer(d.By.Seal.Server), d.stray, now)
		return
	}
	if k.unsent == nil {
		k.unsent = map[charter.ID][]*doubt{}
	}
	next := d.judges[0]
	k.unsent[next], d.judges, k.count = append(k.unsent[next], d), d.judges[1:], k.count+1
}

func (s *Session) tickDoubts(now time.Duration) {
	k := &s.doubts
	if now < k.roundAt {
		return
	}
	for i := 0; i < len(k.asked); {
		s.peer(k.asked[i].of).reader.noteOpen(k.asked[i], now)
		if k.asked[i].isOverdue(now) {
			s.closeDoubts(i, nil, now)
		} else {
			i++
		}
	}
	k.roundAt = now + doubtRound
	due := 0
	for ; due < len(k.young) && k.young[due].dueAt <= now; due++ {
		s.putToJudge(k.young[due], now)
	}
	k.young = slices.Delete(k.young, 0, due)
	for _, id := range slices.Sorted(maps.Keys(k.unsent)) {
		for some := range slices.Chunk(k.unsent[id], frame.MaxDoubts) {
			f := &frame.Doubts{ID: s.random()}
			for _, d := range some {
				f.Doubts = append(f.Doubts, frame.DoubtOf(&d.Vouch, d.read))
			}
			k.asked = append(k.asked, &doubtsAsked{f.ID, id, now, now, some})
			s.send(id, f)
		}
	}
	clear(k.unsent)
}

func (s *Session) takeBorneOut(from *peer, f *frame.BorneOut, now time.Duration) {
	if i := slices.IndexFunc(s.doubts.asked, func(a *doubtsAsked) bool { return a.id == f.ID && a.of == from.id }); i >= 0 {
		for _, later := range s.doubts.asked[i:] {
			if later.of == from.id {
				later.movedAt = now
			}
		}
		s.closeDoubts(i, f.Findings, now)
	}
}

// closeDoubts ends one of the questions that were asked, and takes further those of its doubts that are not borne out.
func (s *Session) closeDoubts(question int, findings []frame.Finding, now time.Duration) {
	k := &s.doubts
	list := k.asked[question].doubts
	k.asked, k.count = slices.Delete(k.asked, question, question+1), k.count-len(list)
	for i, d := range list {
		if i >= len(findings) || findings[i] != frame.Confirmed {
			s.putToJudge(d, now)
		}
	}
}
