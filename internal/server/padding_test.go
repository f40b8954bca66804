package server

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A witness's journal stores its senders' seals, whose shape they choose. However large the rogue makes them, the witness
// must start again after a loss of power, and hold the rogue's signature on every message that it had acted on.
func TestWitnessRestartsFromSealsOfAnyShape(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue := u.rogue(0).signer
	for seed, shape := range []struct{ points, parcels int }{{255, 1}, {256, 1 << 16}, {257, 3}, {frame.MaxItems, 1 << 16}} {
		var padded uint64
		u.intercept = func(from, to charter.ID, f frame.Frame) bool {
			p, ok := f.(*frame.Parcel)
			if !ok || from != u.seats[0] || to != u.seats[1] || padded != 0 || !carries(f, replica.Append) {
				return from == u.seats[0] && (padded != 0 || to == u.seats[2])
			}
			last, seals := p.Seal.Points[len(p.Items)-1], []*chain.Parcel{{Points: slices.Clone(p.Seal.Points)}}
			big := &frame.Parcel{Feeds: p.Feeds, Salt: p.Salt, Seal: seals[0], Items: slices.Clone(p.Items)}
			for len(big.Items) < shape.points {
				big.Items, seals[0].Points = append(big.Items, frame.Item{}), append(seals[0].Points, last)
			}
			for len(seals) < shape.parcels {
				seals = append(seals, &chain.Parcel{Points: []chain.Point{last}})
			}
			rogue.Seal(p.Seal.Incarnation, seals)
			u.deliver(from, to, big)
			padded = p.Seal.Points[slices.IndexFunc(p.Items, func(item frame.Item) bool { return item.Message != nil && item.Message.Type == replica.Append })].Position
			return true
		}
		before, put := u.view(1).Last, readOfTheKey
		put.Kind, put.Value = replica.Put, []byte(truth)
		u.session.Start(put, promised, func(_ *session.Result, err error) { u.must(err) })
		u.await(patience, "it has acted on the message", func() bool { return u.view(1).Last > before })
		u.step()
		u.losePower(1, uint64(10+seed))
		signed := u.node(1).witness.Latest(u.seats[0], 0)
		if u.must(signed.Check(u.checkers[u.seats[1]])); u.view(1).Last == before || signed.Position < padded {
			t.Fatalf("with %+v it has verified up to %d, and has acted on %d\n%s", shape, signed.Position, padded, u)
		}
		u.intercept = nil
		u.expectHealth()
	}
}

// The rogue answers each ask for versions many times, with any of the true ones, damaged or not, under any name.
func TestShuffledAndDamagedVersionsLeaveATrueHistory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	m := &mutator{Rand: rand.New(rand.NewPCG(1, 0)), u: u}
	for range 40 {
		u.put(string(m.key()), "v")
	}
	u.writeMuch()
	u.rogue(0)
	answers := 0
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		answer, ok := f.(*frame.Versions)
		for i := 0; ok && from == u.seats[0] && i < 50; i++ {
			var some [][]byte
			for _, v := range answer.Versions {
				some = append(some, pick(m, v, v, v, v, v, v, v, m.damage(v), pick(m, answer.Versions...)))
			}
			m.id, answers = from, answers+1
			m.send(to, m.encode(&frame.Versions{ID: answer.ID + m.Uint64N(2), Versions: some}))
		}
		return ok
	})
	u.loseDisk(2, storage.NewMemory(), 2)
	u.await(promised, "nothing is missing", func() bool { from, _ := u.shard(2).state.Missing(); return answers > 0 && from.Revision == 0 })
	for revision := range u.view(2).RootIndex {
		want, _ := storage.Version(u.node(1).Disk, 0, revision)
		if got, _ := storage.Version(u.node(2).Disk, 0, revision); !slices.Equal(got, want) {
			t.Fatalf("revision %d differs", revision)
		}
	}
}
