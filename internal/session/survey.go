package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A client can tell a backdated result only by what it had seen before it asked (backdated.go). So before its first call to a shard,
// and again once that may have been released, it asks each holder how far it has verified the other two.

// Calls wait for surveyWait for all the answers. A holder that is down, or a rogue, must not hold them up.
// They wait for up to surveyLongest until two holders have answered, so that one witness has spoken of each.
const surveyWait, surveyLongest = 100 * time.Millisecond, time.Second

// A survey is one such asking.
type survey struct {
	beganAt time.Duration
	holdsUp bool                              // calls wait for it
	heads   [charter.Seats]landmarks          // by the witness's seat
	turns   [charter.Seats][charter.Seats]int // in which those came, from 1
	answers int
	awaited int
}

// A sighting is a survey as it stood when a call was first sent.
type sighting struct {
	*survey
	answered int
}

func (h *shard) sighting() sighting {
	if h.survey == nil {
		return sighting{}
	}
	return sighting{h.survey, h.survey.answers}
}

// landmarks returns the heads that any witness had shown by then. Each is its server's own signature, whoever has brought it.
func (v sighting) landmarks() (shown []landmark) {
	for by := 0; v.survey != nil && by < charter.Seats; by++ {
		for of, head := range v.heads[by] {
			if head.signed != nil && v.turns[by][of] <= v.answered {
				shown = append(shown, head)
			}
		}
	}
	return shown
}

// survey begins one if that is due. Calls need not wait for it while the last is recent enough: what was
// logged just after that one must not be released before a call has its answer, which a liar can hold back.
func (s *Session) survey(h *shard, now time.Duration) {
	last, retention := h.survey, s.charter().Limits().Retention
	if !chain.Accountable || last != nil && now-last.beganAt < retention/2 {
		return
	}
	h.survey = &survey{beganAt: now}
	for _, server := range h.seats {
		witnesses := s.charter().Residents(h.id, server)
		if slices.ContainsFunc(witnesses[:], s.shunned) {
			continue // but one that is silent is asked, or a rogue could call off the survey by letting a call time out
		}
		for _, witness := range witnesses {
			h.survey.awaited++
			s.send(witness, &frame.HeadAsk{Server: server, Shard: h.id})
		}
	}
	h.survey.holdsUp = last == nil || now-last.beganAt >= retention*3/4
}

func (h *shard) awaitsSurvey(now time.Duration) bool {
	v := h.survey
	if v == nil || !v.holdsUp || v.awaited <= 0 || now-v.beganAt >= surveyLongest {
		return false
	}
	heard := 0
	for _, heads := range v.heads {
		if heads != (landmarks{}) {
			heard++
		}
	}
	return heard < 2 || now-v.beganAt < surveyWait
}

// surveyed takes in a witness's answer. The earlier of the two is a landmark for later calls too.
func (s *Session) surveyed(witness *server, head *chain.Authenticator) {
	h := s.shards[head.Stream.Shard]
	if h == nil || h.survey == nil {
		return
	}
	by, of := slices.Index(h.seats[:], witness.id), slices.Index(h.seats[:], head.Stream.Server)
	if by < 0 || of < 0 || by == of || h.survey.heads[by][of] != (landmark{}) {
		return
	}
	h.survey.heads[by][of] = landmarkAt(new(*head))
	h.noteEarlier(h.survey.heads[by][of], h.survey.heads[charter.Seats-by-of][of])
	h.survey.answers, h.survey.awaited = h.survey.answers+1, h.survey.awaited-1
	h.survey.turns[by][of], s.sendable = h.survey.answers, s.sendable || h.survey.holdsUp
}
