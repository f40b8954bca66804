package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// Seat 1 has no records, and cannot tell by itself where seat 0's came from.

// inventedSnapshot returns a disk for seat 0 with more records than a leader keeps in its log.
// A release names no hash, so those of the true stream would do as well as the ones that it has.
func inventedSnapshot(like *union) *storage.Memory {
	fake := inventedUnion(like, firstBoot)
	fake.writeAndDrop(3)
	return fake.backup(0)
}

// writeAndDrop writes much, and waits until seat 0 has dropped that history.
func (u *union) writeAndDrop(times int) {
	u.t.Helper()
	for range times {
		u.writeMuch()
	}
	u.run(20 * shortRetention)
	if n := len(u.shard(0).log.Checkpoints); n > 1 {
		u.t.Fatalf("%d segments are retained", n)
	}
}

func TestEmptyWitnessTakesNoInventedSnapshot(t *testing.T) {
	for name, meddle := range map[string]func(u *union, since time.Duration){
		"while the third objects": func(*union, time.Duration) {},
		"though the rogue answers for the third": func(u *union, _ time.Duration) {
			head := u.head(0)
			u.deliver(u.seats[0], u.seats[1], &frame.Opinion{Stream: head.Stream, Founded: &head})
			u.deliver(u.seats[0], u.seats[1], &frame.Opinion{Stream: head.Stream, Abstains: true})
		},
		"though the third is long in coming with its voucher": func(u *union, since time.Duration) {
			if u.intercept = nil; since < promised/2 {
				u.part(1, 2)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			invented := inventedSnapshot(u)
			u.writeAndDrop(4)
			u.start(u.seats[0], invented, 7)
			u.start(u.seats[1], storage.NewMemory(), 9)
			u.campaignEagerly()
			stream, doubted := u.head(0).Stream, false
			for start := u.now; u.now < start+2*promised; u.step() {
				meddle(u, u.now-start)
				w := u.node(1).witness
				if doubted = doubted || w.NeedsAgreement(stream); w.Founded(stream) || u.view(1).RootIndex > 0 {
					t.Fatalf("the invented stream is founded, or its snapshot installed\n%s", u)
				}
			}
			if !doubted {
				t.Fatalf("the stream never rested on released history\n%s", u)
			}
		})
	}
}

func TestEmptyWitnessCatchesUpWhateverTheThirdSays(t *testing.T) {
	for name, test := range map[string]struct {
		answer func(*frame.Opinion) (lost bool)
		within time.Duration
	}{
		"it has founded the stream": {func(*frame.Opinion) bool { return false }, patience},
		"it abstains":               {func(f *frame.Opinion) bool { f.Founded, f.Abstains = nil, true; return false }, patience},
		"it says nothing":           {func(*frame.Opinion) bool { return true }, 3 * patience},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.writeAndDrop(1)
			u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
				switch f := f.(type) {
				case *frame.Opinion:
					return test.answer(f)
				case *frame.Evidence: // so that the third cannot back the snapshot
					return from == u.seats[2]
				case *frame.Retrace, *frame.TestimonyPart: // and nothing else founds the stream
					return true
				}
				return false
			}
			u.start(u.seats[1], storage.NewMemory(), 9)
			u.await(test.within+patience, "seat 1 has the records", func() bool { return u.view(1).CaughtUp && u.view(1).Lead == replica.Seat(0) })
			u.intercept = nil
			u.expectHealth()
		})
	}
}

// An empty replica is within any other. But the checkpoint that the audit skips to may hold an
// offer that nobody made, and the rules let the rogue install that once it has agreed.
func TestOfferInAnInventedCheckpointIsNotFoundedByAgreement(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	fake := inventedUnion(u, firstBoot)
	fake.writeAndDrop(3)
	fake.intercept = func(_, _ charter.ID, f frame.Frame) bool { // so that it installs nothing yet
		_, part := f.(*frame.SnapshotPart)
		return part
	}
	fake.start(u.seats[0], storage.NewMemory(), 7)
	fake.await(promised, "it has an offer", func() bool { return fake.view(0).Offer != nil })
	fake.shard(0).prompt(replica.Checkpoint, 0)
	offered := fake.head(0).Position
	fake.await(20*shortRetention, "it has dropped what came before", func() bool { return fake.shard(0).log.Checkpoints[0].Position >= offered })

	u.run(fake.now - u.now)
	u.nodes[u.seats[0]] = fake.node(0)
	u.everyMoment = func() { fake.now, fake.jobs, u.jobs = u.now, nil, append(u.jobs, fake.jobs...) }
	u.intercept = func(from, to charter.ID, f frame.Frame) bool { // it shows seat 1 its log, and does no more
		switch f := f.(type) {
		case *frame.Retrace: // the rogue could not have had those stamps,
			f.Segments = nil
		case *frame.TestimonyPart: // nor those testimonies
			return true
		}
		_, parcel := f.(*frame.Parcel)
		return to == u.seats[0] && parcel || from == u.seats[0] && to != u.seats[1]
	}
	u.start(u.seats[1], storage.NewMemory(), 9)
	w := u.node(1).witness
	show := func() {
		head := u.head(0)
		u.deliver(u.seats[0], u.seats[1], &frame.Tip{Authenticator: head})
		u.await(promised, "seat 1 has audited it", func() bool { return w.Passed(head.Stream, head.Position) })
		u.run(2 * time.Second)
	}
	show()
	u.await(patience, "the rogue has installed the invented records", func() bool {
		if f := &u.shard(0).snapshot; f.fetch != nil {
			u.node(0).fetched(f.from, &frame.SnapshotPart{Part: storage.Supply(fake.nodes[f.from].Disk, 0, f.fetch.Want())})
		}
		return u.view(0).RootIndex > 0
	})
	if show(); w.Founded(u.head(0).Stream) {
		t.Fatalf("the stream is founded, with invented records\n%s", u)
	}
}

// An agreement beyond the end of the stream would never be reached, and is kept on disk.
func TestThirdCannotPutOffAFoundingForEver(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.writeAndDrop(1)
	lied := false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if f, ok := f.(*frame.Opinion); ok && from == u.seats[2] && f.Founded != nil {
			f.AgreedAt, lied = chain.MaxPosition-1, true
			encoded, _ := frame.Encode(u.checkers[to], f)
			_, err := frame.Decode(u.checkers[to], from, to, encoded)
			return err != nil
		}
		return false
	}
	u.start(u.seats[1], storage.NewMemory(), 9)
	u.await(promised, "the third has lied, and seat 1 has the records", func() bool { return lied && u.view(1).CaughtUp })
	u.expectHealth()
	delete(u.nodes, u.seats[2])
	u.run(2 * patience)
	u.expectTruth()
}

// Seat 0 shows its log in two stages, and the third has an opinion by the second.
func TestThirdIsAskedAgainForEachSkip(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.writeAndDrop(1)
	u.readOften(5)
	first, genuine := u.head(0), u.node(0)
	u.start(u.seats[0], u.backup(0), 8)
	earlier := u.node(0)
	u.nodes[u.seats[0]] = genuine
	u.writeAndDrop(1)
	u.readOften(5)

	var heard, second bool
	u.everyMoment = func() { u.answerFrom(earlier) }
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.Opinion:
			f.Founded, f.Abstains = nil, !second
		case *frame.Parcel:
			return to == u.seats[1] && !heard
		case *frame.Retrace, *frame.TestimonyPart, *frame.SnapshotPart:
			return true
		case *frame.Evidence:
			if !heard && to == u.seats[0] {
				earlier.Handle(transport.Peer{Member: from}, f)
			}
			return !second
		}
		return false
	}
	u.start(u.seats[1], storage.NewMemory(), 9)
	w, stream := u.node(1).witness, first.Stream
	w.Compare(&first)
	u.await(promised, "the first stage is audited", func() bool { return w.Passed(stream, first.Position) })
	heard = true
	u.await(promised, "it is taken on trust", func() bool { return w.Founded(stream) })
	u.run(time.Second)
	second = true
	head := u.head(0)
	u.await(promised, "the second is audited", func() bool { return w.Passed(stream, head.Position) })
	if u.run(patience); w.Founded(stream) {
		t.Fatal("it is taken on trust too, though the third objects")
	}
}
