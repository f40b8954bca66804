package witness_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/transport"
)

func (r *rig) nextEpoch() {
	r.shard.NextEpoch(r.last.Point)
	r.Enter(r.shard.Epoch)
}

// A2330. It is challenged only when it no longer has that epoch in memory.
func TestAMemberCanDefendAnEpochsFirstEntryOnALongBase(t *testing.T) {
	r := newRig(t)
	r.grow(0)
	for range evidence.MaxEntries { // as a closer takes them from its peer
		r.run()
	}
	r.nextEpoch()
	v := r.shard.Members[1].Sign(r.shard.Vouch(r.run()))
	for range 5 {
		r.nextEpoch()
	}
	if a := r.defence(v); a == nil {
		t.Error("it cannot show its ledger")
	} else if shown, ok := a.(*evidence.Answer); ok && shown.Loss != nil {
		t.Error("it admits a loss")
	}
}

// A2330.
func TestAnOpeningClearsNoRootThatTheMemberKnowsToBeFalse(t *testing.T) {
	for change, want := range []docket.State{docket.Trusted, docket.Suspected} {
		t.Run(string(want), func(t *testing.T) {
			r := newRig(t)
			r.grow(1)
			r.nextEpoch()
			v := r.shard.Vouch(r.run())
			v.Checkpoint.Root[0] += byte(change)
			ch := proving.NewChallenge(r.honest.Signer, r.rogue.Sign(v))
			r.docket.Deliver(ch, func([]byte) {})
			answer := &evidence.Opening{Epoch: *r.shard.Epoch, Entry: *r.shard.Find(v.Point)}
			r.docket.Handle(transport.Peer{Member: r.rogue.Server}, &frame.Defence{ID: ch.ID(), File: evidence.File(r.shard.Checker.Charter(), answer)})
			if r.wait(time.Minute); r.docket.State(r.rogue.Server) != want {
				t.Errorf("it is %s", r.docket.State(r.rogue.Server))
			}
		})
	}
}
