package evidence

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// An Answer meets a challenge. It holds no value, and may travel by any route.
type Answer struct {
	Challenge wire.Hash // the challenge's ID

	// To a send challenge: the entry that logs the input.
	Logged *chain.Authenticator

	// To an audit challenge, one of: a segment in self-contained form; two releases beyond
	// From; or an admission of loss. A segment that stops short comes with a loss.
	Segment  *Segment
	Releases []Certificate
	Loss     *Loss
}

// Kind returns KindAnswer.
func (*Answer) Kind() Kind { return KindAnswer }

// Append appends the answer's encoding.
func (a *Answer) Append(b []byte) []byte {
	b = appendOptional(append(b, a.Challenge[:]...), a.Logged, (*chain.Authenticator).Append)
	b = appendOptional(b, a.Segment, (*Segment).Append)
	b = wire.AppendList(b, a.Releases, (*Certificate).Append)
	return appendOptional(b, a.Loss, (*Loss).Append)
}

// Read decodes the answer.
func (a *Answer) Read(r *wire.Reader) {
	a.Challenge = r.Hash()
	a.Logged = readOptional(r, (*chain.Authenticator).Read)
	a.Segment = readOptional(r, (*Segment).Read)
	a.Releases = wire.ReadList(r, 2, (*Certificate).Read)
	a.Loss = readOptional(r, (*Loss).Read)
}

// An Outcome is what a genuine answer does to its challenge.
type Outcome struct {
	// Replay is that of the answer's segment, if it has one.
	Replay *Replay
	// Proof is set if the answer convicts the server that gave it.
	Proof Proof
}

// Settle is the one test of whether an answer meets a challenge that has passed
// its Check. An error means that it is no answer at all.
func (a *Answer) Settle(c *chain.Checker, ch *Challenge) (Outcome, error) {
	if a.Challenge != ch.ID() {
		return Outcome{}, errors.New("the answer is to another challenge")
	}
	others := len(a.Releases) > 0 || a.Segment != nil || a.Loss != nil
	switch {
	case ch.Send != nil && a.Logged != nil && !others:
		if s := a.Logged.Stream; s.Server != ch.Accused || s.Shard != ch.Shard || a.Logged.Digest != wire.Sum(ch.Send.Entry) {
			return Outcome{}, errors.New("the answer's entry is not the input that was sent")
		}
		return Outcome{}, a.Logged.Check(c)
	case ch.Audit == nil || a.Logged != nil:
	case len(a.Releases) == 2 && a.Segment == nil && a.Loss == nil:
		return Outcome{}, checkReleases(c, ch.Audit, a.Releases)
	case len(a.Releases) == 0 && a.Segment != nil:
		return a.settleBySegment(c, ch.Audit)
	case len(a.Releases) == 0 && a.Segment == nil && a.Loss != nil:
		return Outcome{}, a.Loss.covers(c, ch.Audit, ch.Audit.From)
	}
	return Outcome{}, errors.New("the answer is not of a form that meets this challenge")
}

// Strays reports whether the answer's positions alone show that its segment neither
// meets the challenge nor contradicts its target. Settle would replay it before saying
// so, in case it deviates.
func (a *Answer) Strays(ch *Challenge) bool {
	s, demand := a.Segment, ch.Audit
	if s == nil || demand == nil {
		return false
	}
	opens := func(entry []byte) bool { return replica.KindOf(entry) == replica.KindOpen }
	return s.End.Position <= demand.From || s.First() > demand.Target.Position ||
		s.First() > demand.From && s.End.Position < demand.Target.Position && !slices.ContainsFunc(s.Entries, opens)
}

// checkReleases accepts two firms' words that the server may drop what is asked for
// (R15).
func checkReleases(c *chain.Checker, demand *AuditDemand, releases []Certificate) error {
	for i := range releases {
		if err := releases[i].Check(c); err != nil {
			return err
		}
		if !releases[i].Releases(demand.Target.Stream, demand.From) {
			return errors.New("a release does not cover what the challenge asks for")
		}
	}
	if sameFirm(c, releases[0].Member, releases[1].Member) {
		return errors.New("both releases are from one firm")
	}
	return nil
}

// settleBySegment accepts the self-contained segment of the segment that follows From. One that
// deviates, or contradicts the target, is a proof instead.
func (a *Answer) settleBySegment(c *chain.Checker, demand *AuditDemand) (Outcome, error) {
	s := a.Segment
	if s.Full == nil || s.End.Stream != demand.Target.Stream {
		return Outcome{}, errors.New("the segment is not the self-contained segment of the challenged stream")
	}
	replay, err := s.Replay(c)
	if err != nil {
		return Outcome{}, err
	}
	if replay.Guilt != nil {
		return Outcome{Proof: s}, nil
	}
	if fork := replay.Contradicts(&demand.Target); fork != nil {
		return Outcome{Proof: fork}, nil
	}
	// A stream opens before any position that it signs, so a later opening is a way round them.
	startsLate := s.First() > demand.From && replay.Opened == 0
	if s.End.Position <= demand.From || startsLate || replay.Opened > demand.Target.Position {
		return Outcome{}, errors.New("the segment is not the one that the challenge asks for")
	}
	whole := s.End.Position >= demand.Target.Position || replica.KindOf(s.Entries[len(s.Entries)-1]) == replica.KindCheckpoint
	if a.Loss != nil {
		if err := a.Loss.covers(c, demand, s.End.Position); err != nil {
			return Outcome{}, err
		}
	} else if !whole {
		return Outcome{}, errors.New("the segment stops short of both a checkpoint and the challenged position")
	}
	return Outcome{Replay: replay}, nil
}
