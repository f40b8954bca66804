package server

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// The inputs that start a backfill are unsigned, and are stepped in one go. A request for a checkpoint
// takes three bytes, and has the whole replica encoded, hashed and restored.
func TestStartOfABackfillCostsNoMoreThanASegment(t *testing.T) {
	u := newUnion(t, longRetention)
	u.writeMuch()
	u.lengthen(func() bool { return u.head(0).Position > 1<<15 })
	u.run(patience)
	u.cutOff(2)
	u.keepBusy()
	u.runFarAhead()
	u.intercept, u.everyMoment = nil, nil
	rogue := u.rogue(0).signer.Member
	var answer *frame.Backfill
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		b, ok := f.(*frame.Backfill)
		if ok && from == rogue {
			answer = b
		}
		return ok
	})
	u.await(promised, "the rogue is asked for the gap", func() bool { return answer != nil })
	checkpoint := (&replica.Input{Kind: replica.KindLocalEvent, Event: replica.Checkpoint}).Append(nil)
	answer.Before, answer.Start = chain.Head{}, append(answer.Start[:1], slices.Repeat([][]byte{checkpoint}, 1<<14-1)...)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	u.deliver(rogue, u.seats[2], answer)
	u.run(TickEvery)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; spent > 32<<20 {
		t.Fatalf("a frame of %d bytes has had %d MiB allocated", frame.Size(answer), spent>>20)
	}
}

// The rogue feeds each of its gaps one entry at a time, always just soon enough not to be challenged.
func TestSlowFeedsOfOneFirmHoldUpNoOtherShardsBackfill(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Shards = 12 })
	rogue, witness := u.rogue(0).signer.Member, u.seats[2]
	var shared, others []charter.Shard
	for _, s := range u.nodes[witness].shards {
		if slices.Contains(s.roster.Seats[:], rogue) {
			shared = append(shared, s.id)
		} else {
			others = append(others, s.id)
		}
	}
	if len(shared) < 3 || len(others) == 0 {
		t.Fatalf("the rogue shares the shards %v with the witness, and not %v", shared, others)
	}
	skipped, honest := others[0], charter.ID(0)
	for _, id := range u.charter.Seats(skipped) {
		if id != witness {
			honest = id
		}
	}
	runAhead := func(server charter.ID, shards ...charter.Shard) {
		u.intercept = nil
		u.cutOff(2)
		for range 20 {
			for _, id := range shards {
				for range frame.FarBehind / 10 {
					u.nodes[server].byShard[id].logEvent(replica.Install, 0)
				}
			}
			u.run(TickEvery)
		}
		u.run(patience)
		u.intercept = nil
	}
	trickles, fed := 0, false
	trickle := func() {
		u.observe(func(from, _ charter.ID, f frame.Frame) {
			if b, ok := f.(*frame.Backfill); ok && from == rogue {
				b.End = u.signAt(u.nodes[rogue].byShard[b.End.Stream.Shard], b.From)
				trickles++
			} else if ok && b.End.Stream.Shard == skipped {
				fed = true
			}
		})
		u.delay(2*time.Second, func(from, _ charter.ID, f frame.Frame) bool { return from == rogue && is[*frame.Backfill](f) })
	}
	runAhead(rogue, shared...)
	trickle()
	u.await(promised, "the rogue feeds its gaps", func() bool { return trickles > 10 })
	runAhead(honest, skipped)
	trickle()
	u.await(2*promised, "the gap of a shard with three honest replicas is asked for", func() bool { return fed })
}

// signAt returns a server's signature on a position of its stream.
func (u *union) signAt(s *shard, position uint64) chain.Authenticator {
	start, _, _ := s.log.SegmentAt(position)
	entries, _, err := storage.ReadSegment(s.n.Disk, s.id, start, position)
	u.must(err)
	head := chain.Head{Position: start.Position - 1, Hash: start.Prev}
	for _, entry := range entries[:len(entries)-1] {
		head = head.Next(wire.Sum(entry))
	}
	return s.n.signer.Authenticate(s.stream(), position, head.Hash, wire.Sum(entries[len(entries)-1]))
}

// The rogue feeds a gap one entry at a time, so the replay never gets to a signature that it has made up for a position in there.
func TestSlowFeedHidesNoLieInItsGap(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	skipped := u.head(0).Position + frame.FarBehind
	u.cutOff(2)
	u.pad(2 * frame.FarBehind)
	u.run(patience)
	u.intercept = nil
	trickles := 0
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if b, ok := f.(*frame.Backfill); ok && from == u.seats[0] {
			b.End = u.signAt(u.shard(0), b.From)
			trickles++
		}
	})
	u.delay(2*time.Second, func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Backfill](f) })
	u.await(promised, "the rogue feeds its gap", func() bool { return trickles > 3 })
	u.part(1, 2)
	u.deliver(u.client, u.seats[2], &frame.Tip{Authenticator: u.invent(0, skipped)})
	u.awaitProof(0, 2)
}
