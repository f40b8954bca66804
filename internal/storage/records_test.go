package storage

import (
	"testing"

	"quayside.example/ledgerwatch/replica"
)

// Every record stays cached here, and each is asked for at old roots and new, in any
// order, while the shard moves on, takes snapshots and starts again.
func TestCachedRecordsAreThoseOfTheRootAskedFor(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		s, h := newScribbler(seed), newHistory(seed, 300, 8)
		r, sender := newHolder(t, h, seed%2 == 0), newHolder(t, h, false)
		r.State = got(got(NewStore(r.disk, 4<<20)).State(testShard))
		kept := []int{0}
		for range 60 {
			switch next := r.position() + 1; s.IntN(20) {
			case 0:
				orPanic(r.Reset())
			case 1, 2, 3:
				// The replica keeps a root while the snapshot comes, at higher places than that has.
				p := sender.applyTo(max(sender.position(), next+3)).h.at(next + 3)
				f := got(r.Fetch(p.index, p.root))
				for f.Want() != nil {
					orPanic(f.Receive(Supply(sender.disk, testShard, f.Want())))
				}
				kept = append(kept, r.applyTo(next).position())
				orPanic(r.Keep(p.index, p.root, replica.Link{}))
				f.Abandon()
			default:
				r.applyTo(next)
			}
			kept = append(kept, r.position())
			for range 200 {
				p, key := h.at(kept[len(kept)-1-s.IntN(2)*s.IntN(min(len(kept), 6))]), testKey(s.IntN(h.keys))
				if c, err := r.Get(p.root, key); err != nil || c != p.records[key] {
					t.Fatalf("at index %d: %+v, %v, want %+v", p.index, c, err, p.records[key])
				}
			}
		}
	})
}
