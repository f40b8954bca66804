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

// surveyWait is how long calls wait for the answers. A holder that is down, or a rogue, must not hold them up.
const surveyWait = 100 * time.Millisecond

// A survey is one such asking.
type survey struct {
	beganAt time.Duration
	until   time.Duration            // calls wait
	heads   [charter.Seats]landmarks // by the witness's seat
	awaited int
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
	if last == nil || now-last.beganAt >= retention*3/4 {
		h.survey.until = now + surveyWait
	}
}

func (h *shard) awaitsSurvey(now time.Duration) bool {
	return h.survey != nil && h.survey.awaited > 0 && now < h.survey.until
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
	if h.survey.awaited--; h.survey.awaited == 0 {
		s.sendable = true
	}
}
