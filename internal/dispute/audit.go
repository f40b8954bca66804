package dispute

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/loop"
)

// SpotEvery is how many bytes of data pay for one spot check, in which an outside
// witness audits one segment. Those that a resident witness asks for show that a server can
// still give self-contained segments. Those that a client asks for put a server at risk even
// if both of its resident witnesses look away. Such a segment is a megabyte or two, so the
// two kinds together stay within 1% of the data.
const SpotEvery = 512 << 20

// An Audit replays all that a server retains of a shard, up to an authenticator,
// with no state of its own: first that authenticator's stream, then the stream
// that it continues, and so on. Any member can run one.
type Audit struct {
	Segments, Entries int
	Released          bool // older history was released and dropped
	Lost              bool // the server admits losing some of it
	// TargetReplayed is set once the entry that the audit began from has been replayed.
	// Without that, the audit says nothing about that entry.
	TargetReplayed bool
	// Done is set when the audit has ended. What it replayed is clean unless the tracker
	// then holds a proof. Until then Waiting is the challenge that it waits on.
	Done    bool
	Waiting *evidence.Challenge
	// Inspect, if set, is shown each clean segment, on a worker and one at a time. It may
	// return a proof.
	Inspect func(*evidence.Replay) evidence.Proof

	tracker  *Tracker
	progress func()
	origin   chain.Authenticator  // the first target
	target   chain.Authenticator  // the end of the stream that is being audited
	reached  *chain.Authenticator // the end of the last segment
	parent   *chain.Authenticator // the end of the stream that this one continues, once known
	stopped  bool
}

// StartAudit audits up to a genuine authenticator, and calls progress after each
// answer.
func StartAudit(d *Tracker, target chain.Authenticator, progress func()) *Audit {
	a := &Audit{tracker: d, progress: progress, origin: target, target: target}
	// A log that replays cleanly may still be one that only this member is shown.
	d.compare(&target)
	a.ask(0)
	return a
}

// Stop makes the audit ask for nothing more.
func (a *Audit) Stop() { a.stopped = true }

func (a *Audit) ask(from uint64) {
	a.Waiting = &evidence.Challenge{
		Accused: a.target.Stream.Server, Shard: a.target.Stream.Shard,
		Audit: &evidence.AuditDemand{Target: a.target, From: from},
	}
	a.tracker.Ask(a.Waiting, func(answer *evidence.Answer, outcome evidence.Outcome) {
		carryOn := func() {
			if !a.stopped {
				a.answered(answer, outcome.Replay)
				a.progress()
			}
		}
		if a.Inspect == nil || outcome.Replay == nil {
			carryOn()
			return
		}
		a.tracker.World.Go(loop.ForFirm(a.tracker.firm(a.target.Stream.Server)), func() func() {
			if proof := a.Inspect(outcome.Replay); proof != nil {
				return func() { a.tracker.Accuse(proof) }
			}
			return carryOn
		})
	})
}

// answered counts an answer, and asks for the next segment, or else for the stream that
// this one continues.
func (a *Audit) answered(answer *evidence.Answer, replay *evidence.Replay) {
	var from uint64
	switch {
	case answer == nil:
		a.Done = true
		return
	case replay != nil:
		if a.reached != nil {
			if fork := replay.Contradicts(a.reached); fork != nil {
				// Asking again waits for the tracker to expose the server.
				a.tracker.Accuse(fork)
				a.ask(a.Waiting.Audit.From)
				return
			}
		}
		s := replay.Segment
		a.Segments++
		a.Entries += len(s.Entries)
		if s.End.Stream == a.origin.Stream && s.First() <= a.origin.Position && a.origin.Position <= s.End.Position {
			a.TargetReplayed = true
		}
		from = s.End.Position
		a.reached = new(s.End)
		if s.Full.Handover != nil {
			a.parent = s.Full.Handover
		}
	case answer.Loss != nil:
		a.Lost = true
		from = a.target.Position
	default:
		a.Released = true
		a.parent = nil
		from = a.target.Position
		for _, release := range answer.Releases {
			if release.Stream == a.target.Stream {
				from = min(from, release.Checkpoint.Position)
			}
		}
	}
	switch {
	case from < a.target.Position:
		a.ask(from)
	case a.parent != nil:
		a.target = *a.parent
		a.parent, a.reached = nil, nil
		a.ask(0)
	default:
		a.Done = true
	}
}
