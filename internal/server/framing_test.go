package server

import (
	"runtime"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Attempts to frame or hinder honest servers.

// This test counts what the whole process allocates, so it must run alone.
func TestHugeParcelDoesNotMakeAnAnswerDear(t *testing.T) {
	u := newUnion(t, longRetention)
	var ack frame.Item
	var point chain.Point
	answered := false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[1] && to == u.seats[0] && len(p.Items) > 0 && p.Items[0].Message != nil {
			ack, point = p.Items[0], p.Seal.Points[0]
		}
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[0] {
			answer, ok := e.Item.(*evidence.Answer)
			answered = answered || ok && answer.Segment != nil && len(answer.Segment.Entries) > 1000
		}
		return false
	}
	u.get()
	u.shard(0).prompt(replica.Checkpoint, 0)
	from := u.head(0).Position

	// Seat 1 repeats a genuine message, in a parcel that it pads with marks.
	const repeats = 1000
	p := &frame.Parcel{Seal: new(chain.Parcel), Items: make([]frame.Item, chain.MaxPoints)}
	for i := range p.Items {
		if p.Seal.Points = append(p.Seal.Points, point); i < repeats {
			p.Items[i] = ack
		}
	}
	u.node(1).signer.Seal(u.node(1).incarnation, []*chain.Parcel{p.Seal})
	u.deliver(u.seats[1], u.seats[0], p)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	u.challenge(1, u.seats[0], &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{From: from, Target: u.head(0)}})
	u.await(patience, "the challenge is answered", func() bool { return answered })
	runtime.ReadMemStats(&after)
	const tree = 2 * chain.MaxPoints * uint64(len(wire.Hash{}))
	if used := after.TotalAlloc - before.TotalAlloc; used > repeats/10*tree {
		t.Fatalf("the answer allocated %d MiB: is the parcel's tree built once for each entry?", used>>20)
	}
}

func TestFloodOfOldAuthenticatorsDoesNotPartTheHonestReplicas(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	// Seat 2 collects more of the leader's authenticators than a witness lets wait.
	var tips []*frame.Tip
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] && to == u.seats[2] {
			for i := range p.Items {
				tips = append(tips, &frame.Tip{Authenticator: p.Seal.Authenticator(i)})
			}
		}
		return false
	}
	u.lengthen(func() bool { return len(tips) >= 36000 })
	u.run(forgotten)

	// It stops acknowledging, so that a write needs seat 1, which it floods.
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[0] && to == u.seats[1] {
			if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Send != nil && ch.Accused == to {
				t.Fatal("the leader needed a challenge to be heard by its honest follower")
			}
		}
		_, parcel := f.(*frame.Parcel)
		return parcel && from == u.seats[2]
	}
	u.everyMoment = func() {
		for _, tip := range tips {
			u.node(1).Handle(transport.Peer{Member: u.seats[2]}, tip)
		}
	}
	u.put(theKey, truth)
}

func TestRogueFollowersDoubtDoesNotOutlastAFarWitnessesWord(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.startClient(5)
	// Seat 2 calls every position old, and seat 1 is further off than the client waits.
	const distance = 300 * time.Millisecond
	underWay := map[time.Duration][]frame.Frame{}
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if age, ok := f.(*frame.Age); ok && from == u.seats[2] {
			age.Old = chain.MaxPosition
		}
		far := from == u.seats[1] && to == u.client
		if far {
			underWay[u.now+distance] = append(underWay[u.now+distance], f)
		}
		return far
	}
	u.everyMoment = func() {
		for _, f := range underWay[u.now] {
			u.deliver(u.seats[1], u.client, f)
		}
	}
	u.expectTruth()
}

func TestReleasedReceiptCannotKeepAServerSuspected(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"before its disk was lost": 4 * shortRetention, "afterwards": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			receipt := u.receipt()
			u.run(age)
			for _, id := range u.seats[:2] { // both honest seats replace their disks, one at a time
				u.start(id, storage.NewMemory(), 7)
				u.expectHealth()
				u.run(2 * shortRetention)
			}

			// Seat 2, the only resident that remembers the reply, challenges for it and will not bear it out.
			pleaded := false
			u.intercept = func(_, to charter.ID, f frame.Frame) bool {
				_, plea := f.(*frame.Plea)
				_, file := f.(*frame.Evidence)
				pleaded = pleaded || plea
				return (plea || file) && to == u.seats[2]
			}
			u.challenge(2, u.seats[1], &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: receipt.Authenticator, Owed: receipt}})
			if u.run(promised); !pleaded || u.distrusted(0) {
				t.Fatalf("the challenge must be taken up (%v), and then settled\n%s", pleaded, u)
			}
		})
	}
}
