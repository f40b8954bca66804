package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Further attacks on the keeping of signatures: with full shares, admissions of loss, restarts and floods. Seat 0 is the rogue.

// signedMarks returns seat 0's signatures on some points of a stream.
func (u *union) signedMarks(stream chain.StreamID, n int, point func(i int) (position uint64, digest byte)) *frame.Parcel {
	seal := new(chain.Parcel)
	for i := range n {
		position, digest := point(i)
		seal.Points = append(seal.Points, chain.Point{Number: stream.Number, Position: position, Digest: wire.Hash{digest}})
	}
	u.rogue(0).signer.Seal(stream.Incarnation, []*chain.Parcel{seal})
	return &frame.Parcel{Seal: seal, Items: make([]frame.Item, n)}
}

// floodMarks hands seat 1 a full parcel of signatures from a position on.
func (u *union) floodMarks(stream chain.StreamID, from uint64) {
	u.deliver(u.seats[0], u.seats[1], u.signedMarks(stream, frame.MaxItems, func(i int) (uint64, byte) { return from + uint64(i), 0 }))
}

func TestForkInHandIsProvenHoweverItsHalvesCome(t *testing.T) {
	t.Parallel()
	const position = 1 << 20
	stream := madeUp(0)
	half := func(u *union, digest byte) *frame.Parcel {
		return u.signedMarks(stream, 1, func(int) (uint64, byte) { return position, digest })
	}
	both := func(u *union) *frame.Parcel {
		return u.signedMarks(stream, 2, func(i int) (uint64, byte) { return position, byte(i) })
	}
	for name, attack := range map[string]func(u *union){
		"in one parcel":             func(u *union) { u.deliver(u.seats[0], u.seats[1], both(u)) },
		"in one parcel to a client": func(u *union) { u.deliver(u.seats[0], u.client, both(u)) },
		"to a client, between others": func(u *union) {
			u.deliver(u.seats[0], u.client, u.signedMarks(stream, 1000, func(i int) (uint64, byte) { return position + uint64(i), 0 }))
			u.deliver(u.seats[0], u.client, u.signedMarks(stream, 1, func(int) (uint64, byte) { return position + 500, 1 }))
		},
		"one to a client and one to a witness": func(u *union) {
			u.deliver(u.seats[0], u.client, half(u, 1))
			u.deliver(u.seats[0], u.seats[1], half(u, 2))
		},
		"one to each witness": func(u *union) {
			u.deliver(u.seats[0], u.seats[1], half(u, 1))
			u.deliver(u.seats[0], u.seats[2], half(u, 2))
		},
		"before and after a loss of power": func(u *union) {
			u.deliver(u.seats[0], u.seats[1], half(u, 1))
			u.run(time.Second)
			u.losePower(1, 8)
			u.deliver(u.seats[0], u.seats[1], half(u, 2))
		},
		"after it has admitted losing that stream": func(u *union) {
			u.floodMarks(stream, 1)
			u.await(promised, "it admits the loss", func() bool { return u.admitsLoss(0, 1) })
			u.deliver(u.seats[0], u.seats[1], both(u))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			attack(u)
			u.expectProof()
		})
	}
}

// As TestForkIsProvenThoughItsServerAdmitsLosingOneBranch. While its witnesses are apart, the rogue adds thousands of
// signatures that the same admission answers for, to push the one that matters out of seat 1's store.
func TestForkIsNotBuriedUnderAnsweredSignatures(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]uint64{"that follow it": 0, "that come before it too": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.cutOff(1)
			u.readOften(5)
			stream, position := u.stream(0), u.head(0).Position-1
			u.start(u.seats[0], storage.NewMemory(), 2)
			u.intercept = nil
			u.part(1, 2)
			flood := func(from, parcels uint64) {
				for i := range parcels {
					u.floodMarks(stream, from+i*frame.MaxItems)
					u.run(2 * patience)
				}
			}
			flood(1<<20, first)
			u.deliver(u.seats[0], u.seats[1], u.falseMessage(stream, position))
			u.await(promised, "it admits the loss", func() bool { return u.admitsLoss(0, 1) })
			flood(1<<21, 3)
			if stored := u.straysAt(1); stored > 3*frame.MaxItems {
				t.Fatalf("seat 1 stores %d signatures", stored)
			}
			u.intercept = nil
			u.expectProof()
		})
	}
}

func (u *union) straysAt(seat replica.Seat) (stored int) {
	u.must(storage.Each(u.node(seat).Disk, storage.RowStray, func(_, _ []byte) error { stored++; return nil }))
	return stored
}

// As TestBugReceiptsKeepAWitnessFromFillingItsGap, but a rogue client hands the returning witness true
// signatures from all over the gap, as fast as its share is emptied.
func TestRogueClientCannotKeepAWitnessFromFillingItsGap(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	away := u.backup(2)
	u.switchOff(2)
	var signed []chain.Authenticator
	serve := func(segments int) {
		for range segments {
			for range 20 {
				signed = append(signed, u.receipt().Authenticator)
			}
			u.put(theKey, truth)
			u.shard(0).logEvent(replica.Checkpoint, 0)
		}
	}
	serve(2)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	serve(50)
	u.delay(200*time.Millisecond, func(_, _ charter.ID, f frame.Frame) bool { return segmentIn(f) != nil })
	u.start(u.seats[2], away, 3)
	turn := 0
	u.every(moment, func() {
		turn += 37
		u.deliver(u.clientOf(1), u.seats[2], &frame.Tip{Authenticator: signed[turn%len(signed)]})
	})
	u.confirm()
}

// As TestBugTrueReadOfADisplacedStreamIsGivenUp.
func TestTrueResultsOfADisplacedStreamOutlastMoreFaults(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(u *union){
		"they span many segments":        func(*union) {},
		"the witness loses power":        func(u *union) { u.run(2 * time.Second); u.losePower(2, 8) },
		"the stream is displaced again":  func(u *union) { u.run(2 * time.Second); u.start(u.seats[0], storage.NewMemory(), 3) },
		"the witnesses are apart awhile": func(u *union) { mended := u.intercept; u.part(1, 2); u.run(promised); u.intercept = mended },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.confirm()
			u.part(0, 2)
			for range 8 {
				u.put("other", "v")
				u.expectTruth()
				u.do(session.Op{Kind: replica.Delete, Key: []byte("absent")})
				u.shard(0).logEvent(replica.Checkpoint, 0)
			}
			u.step()
			u.displaceLeader()
			then(u)
			if u.awaitVerdicts(); u.missed() > 0 {
				t.Fatalf("true results were given up, though their server admits no loss and shows its log\n%s", u)
			}
			u.expectTruth()
		})
	}
}
