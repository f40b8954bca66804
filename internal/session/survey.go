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

// passed reports whether a head that one witness had shown by then lies beyond a position, and whether that is sure to date it.
// The head is its server's own signature, so within one stream it is. But a server that loses its disk can go on in
// a lower stream than one that only a rogue has seen. So otherwise the other witness must follow that stream too, however late it says so.
func (v sighting) passed(at landmark) (passed, sure bool) {
	for by := 0; v.survey != nil && by < charter.Seats; by++ {
		for of, head := range v.heads[by] {
			if by != of && v.turns[by][of] <= v.answered && head.passed(at) {
				passed, sure = true, sure || head.stream == at.stream || head.stream == v.heads[charter.Seats-by-of][of].stream
			}
		}
	}
	return passed, sure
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

// surveyed takes in a witness's answer. The earlier of the two is a landmark.
func (s *Session) surveyed(witness *server, head *chain.Authenticator) {
	h := s.shards[head.Stream.Shard]
	if h == nil || h.survey == nil {
		return
	}
	by, of := slices.Index(h.seats[:], witness.id), slices.Index(h.seats[:], head.Stream.Server)
	if by < 0 || of < 0 || by == of || h.survey.heads[by][of] != (landmark{}) {
		return
	}
	one, other := landmark{head.Stream, head.Position}, h.survey.heads[charter.Seats-by-of][of]
	if h.survey.heads[by][of] = one; one.passed(other) {
		h.noteLandmark(other)
	} else if other.passed(one) {
		h.noteLandmark(one)
	}
	h.survey.answers, h.survey.awaited = h.survey.answers+1, h.survey.awaited-1
	h.survey.turns[by][of], s.sendable = h.survey.answers, s.sendable || h.survey.holdsUp
	s.reconsider(s.server(head.Stream.Server), h.id)
}
