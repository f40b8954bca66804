package evidence

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
)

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

// Precheck is [Segment.Precheck], if Settle will replay the answer's segment. Any other
// server's may hold seconds of signatures, and is refused at a glance.
func (a *Answer) Precheck(c *chain.Checker, ch *Challenge) {
	if a.Segment != nil && ch.Audit != nil && a.Segment.End.Stream == ch.Audit.Target.Stream {
		a.Segment.Precheck(c)
	}
}

// Precheck checks a full form's signatures in batches, so that c remembers the good
// ones and a replay takes half as long. It changes no verdict.
func (s *Segment) Precheck(c *chain.Checker) {
	if s.Full == nil || (&Replay{Segment: s}).link(c) != nil {
		return
	}
	batch, senders := c.NewBatch(), s.Full.Senders
	gate, err := replica.NewGate(batch.Checker(), s.End.Stream.Shard, s.End.Stream.Server)
	if err != nil {
		return
	}
	for _, entry := range s.Entries {
		if kind := replica.KindOf(entry); kind != replica.KindRequests && kind != replica.KindReceive {
			continue
		}
		in, err := gate.Admit(entry)
		if err == nil && in.Kind == replica.KindReceive && len(senders) > 0 {
			_, err = gate.Sender(in, senders[0].Path, senders[0].Signature)
			senders = senders[1:]
		}
		if err != nil || batch.Len() >= 512 && !batch.Verify() {
			return
		}
	}
	batch.Verify()
}
