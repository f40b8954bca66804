package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

func TestIdleServersSendOnlyPings(t *testing.T) {
	t.Parallel()
	for _, retention := range []time.Duration{shortRetention, longRetention} {
		u := newUnion(t, retention)
		u.losePower(1, 7)
		u.expectHealth()
		u.run(5 * shortRetention)
		u.observe(func(from, to charter.ID, f frame.Frame) {
			if from != u.client && to != u.client && !is[*frame.Ping](f) && !is[*frame.Summary](f) {
				t.Fatalf("with a retention of %v, an idle server sends a %T", retention, f)
			}
		})
		u.run(promised)
	}
}

func TestOneFirmCanNeitherKeepALogNorHaveItDropped(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	s := u.shard(0)
	u.closeSegments(1)
	last := s.log.Checkpoints[len(s.log.Checkpoints)-1]
	release := evidence.NewCertificate(u.node(2).signer, s.stream(), chain.Head{Position: last.Position, Hash: last.Hash()}, true)
	u.deliver(u.seats[2], u.seats[0], &frame.Certificates{Certificates: []evidence.Certificate{release, release}})
	u.keep(shortRetention/4, "the segment is kept", func() bool { return s.log.Checkpoints[0].Position < last.Position })
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && is[*frame.Certificates](f) })
	u.readOften(5)
	u.awaitDropped(0)
	u.expectHealth()
}

// Were the leader to keep and show these, a witness that catches up could go nowhere.
func TestReleasesOfTheFutureDoNotDeafenAWitness(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var releases []evidence.Certificate
	for _, id := range []charter.ID{u.seats[2], u.outside()} {
		releases = append(releases, evidence.NewCertificate(u.nodes[id].signer, u.head(0).Stream, chain.Head{Position: chain.MaxPosition - 1}, true))
	}
	u.deliver(u.seats[2], u.seats[0], &frame.Certificates{Certificates: releases})
	u.writeMuch()
	if u.run(2 * time.Second); u.shard(0).log.Checkpoints[0].Position != 1 {
		t.Fatal("it has dropped history for them")
	}

	// The rogues also answer the witness's first challenge with them.
	answered := false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ch := challengeIn(f); ch != nil && ch.Audit != nil && to == u.seats[0] && !answered {
			answered = true
			u.answer(u.seats[2], from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Releases: releases}})
			return true
		}
		return !answered && to == u.seats[0] && is[*frame.SegmentAsk](f)
	})
	u.start(u.seats[1], storage.NewMemory(), 3)
	u.await(promised, "the rogues have answered", func() bool { return answered })
	u.expectHealth()
}

func TestCertificatesAndRecordsStayBounded(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	size := func() (bytes int) {
		for _, kind := range []byte{storage.RowCertificates, storage.RowAudit, storage.RowDigests, storage.RowNewDigests, storage.RowVerified} {
			u.must(storage.Each(u.node(1).Disk, kind, func(_, row []byte) error { bytes += len(row); return nil }))
		}
		return bytes
	}
	work := func(seed uint64) int {
		for range 10 {
			u.shard(1).logEvent(replica.Checkpoint, 0)
			u.closeSegments(1)
		}
		u.loseDisk(0, u.backup(0), seed)
		u.run(5 * shortRetention)
		return size()
	}
	if first, _, third := work(7), work(8), work(9); third > first*5/4 {
		t.Errorf("a witness's rows have grown from %d to %d bytes", first, third)
	}
}

// After a power cut seat 2 stays down for longer than grace, and the shard waits for it. Meanwhile outside witnesses
// release the other two's logs. Neither has joined, so neither has certified a checkpoint that seat 2 could skip to.
func TestBugShardHangsAlthoughTheServerThatItWaitedForIsBack(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, shortRetention, firstSeeds)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	u.confirm()
	disk := u.backup(2)
	u.switchOff(2)
	u.losePower(0, 7)
	u.losePower(1, 7)
	for grace := u.charter.Limits().Grace; u.now < 5*grace; {
		u.expectNoRead()
	}
	u.start(u.seats[2], disk, 7)
	if !u.servesWithin(10*promised, readOfTheKey) {
		t.Fatalf("all three have been up on their own disks for ten minutes, and the shard does not serve\n%s", u)
	}
}

// The same, but the leader stays up while both followers are down. No call comes, so it never learns that it leads nobody.
func TestLeaderWithoutFollowersKeepsTheLogThatTheyWillNeed(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, shortRetention, firstSeeds)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	u.run(shortRetention)
	for !u.shard(0).log.Refers() { // so that it will close the segment by itself
		u.get()
	}
	first, second := u.backup(1), u.backup(2)
	u.switchOff(1)
	u.switchOff(2)
	u.keep(5*u.charter.Limits().Grace, "it believes that it leads", func() bool { return u.view(0).Lead == 0 })
	u.start(u.seats[1], first, 7)
	u.start(u.seats[2], second, 7)
	if !u.servesWithin(5*promised, readOfTheKey) {
		t.Fatalf("all three have been up on their own disks for five minutes, and the shard does not serve\n%s", u)
	}
	u.expectHealth()
}

// The server has no seat when it loses its disk, so it opens a stream below the one that it has lost. Anybody can
// lengthen that by challenges, and its witnesses follow only the lost one.
func TestLogOfALeaverThatHasLostItsDiskIsReleased(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, shortRetention, firstSeeds)
	leaver := u.seats[2]
	for _, id := range u.charter.Outside(0)[1:] {
		u.start(id, storage.NewMemory(), firstBoot)
	}
	u.start(leaver, u.stop(2), 2)
	u.run(patience)
	for _, id := range u.charter.Outside(0) { // so that it takes the residents' releases
		u.lose(func(from, to charter.ID, f frame.Frame) bool { return from == leaver && to == id && is[*frame.Tip](f) })
	}
	u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(leaver).Name})
	u.await(promised, "its seat has moved", func() bool { return u.shard(0).roster.Seats[2] != leaver })
	u.run(patience)
	u.start(leaver, storage.NewMemory(), 3)
	u.expectLeaversLogDropped(leaver)
}

// The disk is from before the server was refilled, so it has no copy to give up. Its new stream has the highest number, and starts behind what is verified.
func TestLogOfALeaverThatHasGoneBackToAnOldDiskIsReleased(t *testing.T) {
	t.Parallel()
	u := bootUnionOf(t, 5, shortRetention, firstSeeds)
	leaver := u.seats[2]
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.start(leaver, storage.NewMemory(), 2)
	u.await(promised, "it has opened blank above its lost stream", func() bool { return u.stream(2).Number > 1 })
	u.step()
	old := u.backup(2)
	u.await(promised, "it is refilled", func() bool { return u.view(2).CaughtUp })
	u.lose(func(from, to charter.ID, f frame.Frame) bool { // so that it takes the residents' releases
		return from == leaver && slices.Contains(u.charter.Outside(0), to) && is[*frame.Tip](f)
	})
	u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(leaver).Name})
	u.await(promised, "its seat has moved", func() bool { return u.shard(0).roster.Seats[2] != leaver })
	u.start(leaver, old, 3)
	u.expectLeaversLogDropped(leaver)
}

func (u *union) expectLeaversLogDropped(leaver charter.ID) {
	u.t.Helper()
	u.run(patience)
	s := u.nodes[leaver].byShard[0]
	for range 3 {
		s.logEvent(replica.Forget, 0)
		s.logEvent(replica.Checkpoint, 0)
	}
	end := s.log.Head.Position
	u.await(20*shortRetention, "its log is dropped", func() bool { return s.log.Checkpoints[0].Position >= end-1 })
}
