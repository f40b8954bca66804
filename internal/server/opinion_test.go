package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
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
