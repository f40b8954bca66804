package server

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Attempts to frame or hinder honest servers.

// This test counts what the whole process allocates, so it must run alone.
func TestHugeParcelDoesNotMakeAnAnswerDear(t *testing.T) {
	const repeats, tree = 1000, 2 * frame.MaxItems * len(wire.Hash{})
	plain, padded := costOfAnswer(t, repeats, repeats), costOfAnswer(t, repeats, frame.MaxItems)
	if padded-plain > repeats/20*tree || padded > repeats/4*tree {
		t.Fatalf("the answer allocated %d MiB, and %d without the padding: is the parcel's tree built once for each entry?", padded>>20, plain>>20)
	}
}

// costOfAnswer returns the bytes that are allocated to show a segment, which has so many messages from one parcel of a size.
func costOfAnswer(t *testing.T, repeats, size int) int {
	u := newUnion(t, longRetention)
	var acks []frame.Item
	var points []chain.Point
	var feeds []frame.Feed
	answered := false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[1] && to == u.seats[0] && len(acks) < repeats {
			acks, points, feeds = append(acks, p.Items...), append(points, p.Seal.Points...), append(feeds, p.Feeds...)
			return true
		}
		if s := segmentIn(f); s != nil && from == u.seats[0] {
			answered = answered || len(s.Entries) > 1000
		}
		return false
	}
	for range repeats {
		u.shard(1).logEvent(replica.Rejoin, 0)
	}
	u.step()
	u.shard(0).logEvent(replica.Checkpoint, 0)
	from := u.head(0).Position

	// Seat 1 sends many genuine messages in one parcel, which it pads with marks.
	p := &frame.Parcel{Feeds: feeds, Seal: &chain.Parcel{Points: points}, Items: acks}
	for len(p.Items) < size {
		p.Items, p.Seal.Points = append(p.Items, frame.Item{}), append(p.Seal.Points, points[0])
	}
	u.node(1).signer.Seal(u.node(1).incarnation, []*chain.Parcel{p.Seal})
	u.deliver(u.seats[1], u.seats[0], p)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	u.challenge(1, u.seats[0], &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{From: from, Target: u.head(0)}})
	u.await(patience, "the challenge is answered", func() bool { return answered })
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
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

// It is not parallel, as it counts the bytes that the process allocates.
func TestRepeatedFeedsCostTheirWitnessLittle(t *testing.T) {
	u := newUnion(t, longRetention)
	parcel := func(first uint64, inputs int) *frame.Parcel {
		var feed witness.Feed
		for i := range uint64(inputs) {
			feed.Add(1, first+i, &replica.Input{Kind: replica.KindLocalEvent, Event: replica.Tick}, witness.Source{}, nil)
		}
		return &frame.Parcel{Feeds: []frame.Feed{{Number: 1, Run: feed.Take()}}, Seal: &chain.Parcel{Server: u.seats[0], Incarnation: u.node(0).incarnation}}
	}
	gap := u.head(0).Position + 10
	u.deliver(u.seats[0], u.seats[1], parcel(gap, 16000))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 1000 { // one parcel can hold as many in a large union
		u.deliver(u.seats[0], u.seats[1], parcel(gap+8000, 1))
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 256<<20 {
		t.Errorf("a few kilobytes of feed had the witness copy %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

// Feeding again reads the whole open segment, and a witness can lengthen the log by itself.
func TestWitnessCannotHaveASegmentReadForEachEntry(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	fed := 0
	for end := u.now + time.Second; u.now < end; u.step() {
		for range 10 {
			u.shard(0).logEvent(replica.Forget, 0)
			before := len(u.node(0).afterCommit)
			u.deliver(u.seats[1], u.seats[0], &frame.FeedAsk{Stream: u.shard(0).stream(), From: u.shard(0).log.Head.Position})
			fed += len(u.node(0).afterCommit) - before
		}
	}
	if fed == 0 || fed > 15 {
		t.Fatalf("the segment was read %d times in a second", fed)
	}
}

// It is not parallel, as it goes by the processor time of the whole process.
func TestOneReportCannotFreezeAServerAfterManyRestarts(t *testing.T) {
	u := newUnion(t, longRetention)
	var heads []chain.Authenticator
	for seed := range uint64(1000) {
		u.start(u.seats[2], u.node(2).Disk, 100+seed)
		u.drive(u.node(2))
		heads = append(heads, u.head(2))
	}
	u.await(promised, "it has joined", func() bool { return !u.view(2).Waiting })
	for name, positions := range map[string]int{"many sightings": frame.MaxReported / frame.MaxSightings, "long ones": frame.MaxPositions} {
		report := new(frame.Report)
		for i := range frame.MaxReported / positions {
			head := heads[i*7%len(heads)]
			report.Streams = append(report.Streams, frame.Sighting{Stream: head.Stream, Positions: slices.Repeat([]uint64{head.Position}, positions)})
			report.Streams[i].Positions[0]--
		}
		before := tuning.ProcessorTime()
		if u.deliver(u.seats[2], u.seats[1], report); tuning.ProcessorTime()-before > deadAfter {
			t.Errorf("a report with %s took %v", name, tuning.ProcessorTime()-before)
		}
	}
	u.expectHealth()
}

func TestOldReceiptCannotKeepAnHonestServerSuspected(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"released before its disk was lost": 10 * shortRetention, "not released": time.Second} {
		t.Run(name, func(t *testing.T) {
			u, spare := movingUnion(t)
			receipt, drained := u.receipt(), u.seats[1]
			u.run(age)
			u.loseDisk(0, storage.NewMemory(), 7)
			u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(drained).Firm)))
			u.retire(charter.DrainServer, 1)
			u.expectSeat(1, spare)
			delete(u.nodes, drained)

			// Seat 2 is the only one left that saw the reply, and it helps nobody.
			answered := false
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				answered = answered || from == u.seats[0] && is[*frame.Evidence](f)
				return to == u.seats[2] && is[*frame.Evidence](f)
			})
			u.challenge(2, spare, &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: receipt.Authenticator}})
			u.run(promised)
			if !answered || !u.node(1).trusts(u.seats[0]) || !u.admitsLoss(0, 1) {
				t.Fatalf("the challenge must be taken up (%t), and settled by an admission\n%s", answered, u)
			}
		})
	}
}

// Seat 2's feed to seat 1 tells of other messages than it sent the leader, whose own feed points to them.
func TestFalseFeedOfTheThirdReplicaFramesNobody(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.rogue(2)
	random := rand.New(rand.NewPCG(1, 1))
	u.observe(func(from, to charter.ID, f frame.Frame) {
		for i := 0; from == u.seats[2] && is[*frame.Parcel](f) && to == u.seats[1] && i < len(f.(*frame.Parcel).Feeds); i++ {
			run := f.(*frame.Parcel).Feeds[i].Run
			run[random.IntN(len(run))] ^= 1 << random.IntN(8)
		}
	})
	for i := range 200 {
		u.put(theKey, fmt.Sprint(i))
		u.expectValue(fmt.Sprint(i))
	}
	if u.run(2 * patience); u.distrusted(0) || u.distrusted(1) {
		t.Fatalf("an honest server is distrusted\n%s", u)
	}
	u.switchOff(2)
	u.expectValue("199")
}
