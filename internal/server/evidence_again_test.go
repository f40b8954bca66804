package server

import (
	"fmt"
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Further attacks on inheriting trails, and on dating a result.

// openTrail returns the trail over a process's open segment.
func (u *union) openTrail(s *shard) evidence.Trail {
	segment := u.segmentAt(s, s.log.Head.Position)
	t := evidence.Trail{From: chain.Head{Position: segment.First() - 1, Hash: segment.Prev}, To: segment.End}
	for _, entry := range segment.Entries {
		t.Digests = append(t.Digests, wire.Sum(entry))
	}
	return t
}

// Seat 1 answers each request with a long and genuine trail, which begins one entry before the last one did.
func TestOverlappingTrailsDoNotFillASuccessorsDisk(t *testing.T) {
	t.Parallel()
	const entries = 4000
	u := bootUnion(t, longRetention, firstSeeds, movesSoon)
	u.pad(entries)
	whole, spare, awaited, back := u.openTrail(u.shard(0)), u.outside(), u.seats, entries/2
	for range 2 {
		u.shard(0).logEvent(replica.Checkpoint, 0)
		u.put(theKey, truth)
	}
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.TrailAsk)
		if ok = ok && from == spare && to == u.seats[1] && ask.Stream.Server == u.seats[0]; ok {
			part := whole
			for back--; len(part.Digests) > len(whole.Digests)-back; part.Digests = part.Digests[1:] {
				part.From = part.From.Next(part.Digests[0])
			}
			u.answer(to, from, &frame.Trail{Ask: *ask, Awaited: awaited[:], Part: part})
		}
		return ok
	})
	u.switchOff(2)
	u.expectSeat(2, spare)
	u.run(15 * time.Second)
	stored := 0
	u.must(storage.Each(u.nodes[spare].Disk, storage.RowDigests, func(_, row []byte) error { stored += len(row); return nil }))
	if most := 4 * entries * len(wire.Hash{}); !u.nodes[spare].inherits() || stored > most {
		t.Fatalf("the successor stores %d bytes of digests for a log of %d entries", stored, entries)
	}
	u.expectTruth()
}

// The leader lets a call time out, and says nothing more to the client until that has been idle for longer than retention.
func TestBackdatedResultLeavesATraceThoughItsSignerWasSilent(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.lose(func(from, to charter.ID, f frame.Frame) bool { return from == u.seats[0] && to == u.client })
	u.session.Start(readOfTheKey, 3*time.Second, func(*session.Result, error) {})
	u.run(patience)
	u.pad(50)
	position := u.head(0).Position - 10
	u.awaitDropped(0)
	u.run(shortRetention)
	told := false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		requests, ok := f.(*frame.Requests)
		if ok = ok && to == u.seats[0] && !told; ok {
			told = true
			u.answer(to, from, u.forge(0, u.stream(0), position, falseResult(requests.Calls[0].Request)))
		}
		return ok
	}
	if u.get(); !told {
		t.Fatal("the rogue was never asked")
	}
	u.await(promised, "it is on the liar's record", u.accountedFor)
}

// The rogue has seat 1 log, again and again, true messages from all over a long log. Seat 2 meets their signatures in
// seat 1's feed, and compares each by reading a row from its disk. A client of seat 1's firm then asks it about an old position.
func TestLongOldMessagesDoNotUseUpTheirReceiversAllowance(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
	t.Parallel()
	u := newUnion(t, longRetention)
	old := u.head(1)
	u.readOften(3)
	var demands []*evidence.SendDemand
	for i := range 160 {
		u.shard(0).logEvent(replica.Checkpoint, 0)
		u.run(TickEvery)
		u.pad(4000)
		u.observe(func(from, to charter.ID, f frame.Frame) {
			if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] && to == u.seats[1] && len(demands) == i && len(p.Items) > 0 && p.Items[0].Message != nil {
				a := p.Seal.Authenticator(0)
				in := replica.Input{Kind: replica.KindReceive, From: from, Stream: a.Stream.ID(), Position: a.Position, Prev: a.Prev, Message: p.Items[0].Message}
				demands = append(demands, &evidence.SendDemand{Entry: in.Append(nil), Sender: evidence.SenderOf(a)})
			}
		})
		u.get()
		u.intercept = nil
		u.run(time.Second)
	}
	u.run(forgotten)
	before, turn := u.head(1).Position, 0
	u.every(moment, func() {
		for range 3 {
			turn++
			u.challenge(0, u.seats[1], &evidence.Challenge{Accused: u.seats[1], Send: demands[turn%len(demands)]})
			u.send(u.seats[1], u.drive(u.node(1)))
		}
	})
	if u.run(2 * patience); u.node(2).witness.Latest(u.seats[1], 0).Position < before+1000 {
		t.Fatal("seat 2 has not met those messages")
	}
	report := &frame.Report{Streams: []frame.Sighting{{Stream: old.Stream, Positions: []uint64{old.Position}, Digest: frame.DigestOf(0, []wire.Hash{old.Hash()})}}}
	u.await(patience, "the client's position is confirmed", func() bool {
		return u.node(2).witness.Report(u.clientOf(1), report).Verdicts[0] == frame.Confirmed
	})
}

// As TestLieInARunFromAnInventedCheckpointGoesOnTheRecord, but the rogue has made up hundreds of short segments before its lie.
func TestLieAtTheEndOfALongInventedRunGoesOnTheRecordInTime(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	fake := inventedUnion(u, 3)
	fake.inventedDisk()
	for range 300 {
		fake.shard(0).logEvent(replica.Checkpoint, 0)
	}
	u.showInventedRun(fake)
	u.deliver(u.seats[0], u.seats[1], fake.trueMark())
	inTime := u.happens(promised, u.accountedFor)
	if u.await(promised, "it is on the liar's record", u.accountedFor); !inTime {
		t.Fatal("the lie went on the record only after more than a minute")
	}
}

// An honest server's second process has gone on unheard for as long. It shows all of that.
func TestAnExtendedTrueRunThatNobodyFollowedEndsInTrust(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	unheard := u.clone(u.node(0), 100)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	for range 120 {
		unheard.shard().logEvent(replica.Checkpoint, 0)
	}
	u.diverge(unheard, 0, 3)
	u.answerFrom(unheard.shard())
	u.deliver(u.client, u.seats[1], &frame.Tip{Authenticator: unheard.shard().authenticate(unheard.shard().log.Last)})
	u.await(promised, "it is suspected", u.accountedFor)
	u.await(promised/2, "it has cleared itself", func() bool { return !u.accountedFor() })
	u.keep(patience, "nothing is on its record", func() bool { return !u.accountedFor() })
	u.expectTruth()
}

// An honest server's second process has gone on unheard for a few segments, and only a rogue has its signatures. It brings one after another.
func TestSignaturesOfATrueRunThatComeOneByOneFrameNobody(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	unheard := u.clone(u.node(0), 100)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	for range 16 {
		unheard.shard().logEvent(replica.Checkpoint, 0)
	}
	u.answerFrom(unheard.shard())
	u.every(time.Second, func() {
		u.diverge(unheard, 0, 1)
		u.deliver(u.clientOf(2), u.seats[1], &frame.Tip{Authenticator: unheard.shard().authenticate(unheard.shard().log.Last)})
	})
	u.keep(promised, "nothing is on its record", func() bool { return !u.accountedFor() })
	u.expectTruth()
}

// The same, of a run that takes 15 s to trace. The rogue has a signature from each segment, and brings the oldest first, at various paces.
func TestSignaturesOfATrueRunThatComeOldestFirstFrameNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ stride, quarters int }{{1, 1}, {1, 2}, {2, 2}, {2, 3}, {3, 3}, {3, 4}, {5, 5}, {5, 6}} {
		t.Run(fmt.Sprintf("%d segments in %d quarters of a second", c.stride, c.quarters), func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			unheard := u.clone(u.node(0), 100)
			u.start(u.seats[0], u.stop(0), 2)
			u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
			var signatures []chain.Authenticator
			for range 60 / c.stride {
				for range c.stride {
					unheard.shard().logEvent(replica.Checkpoint, 0)
				}
				u.diverge(unheard, 0, 1)
				signatures = append(signatures, unheard.shard().authenticate(unheard.shard().log.Last))
			}
			u.answerFrom(unheard.shard())
			u.every(time.Duration(c.quarters)*time.Second/4, func() {
				if len(signatures) > 0 {
					u.deliver(u.clientOf(2), u.seats[1], &frame.Tip{Authenticator: signatures[0]})
					signatures = signatures[1:]
				}
			})
			u.keep(promised, "nothing is on its record", func() bool { return !u.accountedFor() })
			u.expectTruth()
		})
	}
}

// The witness remembers a true run that it has traced. The rogue then shows one from an invented checkpoint, and brings its signatures oldest first.
func TestTracedRunExcusesNoInventedOne(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	unheard, fake := u.clone(u.node(0), 100), inventedUnion(u, 3)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	fake.inventedDisk()
	var marks []*frame.Parcel
	for range 4 {
		unheard.shard().logEvent(replica.Checkpoint, 0)
		fake.shard(0).logEvent(replica.Checkpoint, 0)
		marks = append(marks, fake.trueMark())
	}
	u.answerFrom(unheard.shard())
	u.deliver(u.client, u.seats[1], &frame.Tip{Authenticator: unheard.shard().authenticate(unheard.shard().log.Last)})
	u.keep(3*patience, "nothing is on its record", func() bool { return !u.accountedFor() })
	u.intercept = nil
	u.showInventedRun(fake)
	for _, mark := range marks {
		u.deliver(u.seats[0], u.seats[1], mark)
		u.run(time.Second / 4)
	}
	u.await(promised, "it admits a loss", func() bool { return u.admitsLoss(0, 1) })
}
