package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// A salvaging is a restore that loses writes to a few keys, of which two firms' disks have more or less. Clients go on meanwhile.
type salvaging struct {
	*scene
	chance *rand.Rand
	writes int
	// states has each key's value at the base and after each lost write, with "" for none. reached is the earliest that it may still have.
	states  map[string][]string
	reached map[string]int
	since   map[string]string // the value that a client has given a key since the restore
}

var salvagedKeys = []string{"k0", "k1", "k2", "k3", "k4", "k5"}

// change makes a random write, and returns what it leaves.
func (v *salvaging) change(key string, mayBeTxn bool) string {
	v.writes++
	op := put(key, fmt.Sprint("v", v.writes))
	if v.chance.IntN(5) < 2 {
		op = session.Op{Kind: reference.Delete, Key: []byte(key)}
	}
	switch v.chance.IntN(6) {
	case 0:
		if mayBeTxn {
			v.mustCommit(session.Txn{Then: []session.Action{{Kind: op.Kind, Key: op.Key, Value: op.Value}}})
			return string(op.Value)
		}
	case 1:
		op.IdempotencyKey = fmt.Sprint(v.writes)
	case 2:
		v.must(alice, swap(key, 1, "refused"))
	}
	v.must(alice, op)
	return string(op.Value)
}

func (v *salvaging) someKey() string { return salvagedKeys[v.chance.IntN(len(salvagedKeys))] }

func (v *salvaging) lose(writes int) {
	for range writes {
		key := v.someKey()
		v.states[key] = append(v.states[key], v.change(key, true))
	}
}

// apply demands that no key goes back, or loses what a client has done since. With the newest file, each is as it was last written, or is named.
func (v *salvaging) apply(files []*salvage.File, hasNewest bool) {
	verdicts := v.applyFiles(files)
	for _, key := range salvagedKeys {
		now, states := string(v.must(bob, get(key)).Value), v.states[key]
		if want, isChanged := v.since[key]; isChanged {
			if now != want {
				v.Fatalf("a client has left %s at %q, and it is %q", key, want, now)
			}
			continue
		}
		ahead := slices.Index(states[v.reached[key]:], now)
		verdict, isListed := verdicts[key]
		switch {
		case ahead < 0:
			v.Fatalf("%s has had %q, and has gone back from number %d to %q", key, states, v.reached[key], now)
		case hasNewest && now != states[len(states)-1] && !(isListed && verdict.NeedsPerson()):
			v.Fatalf("%s has had %q, and is %q with the verdict %q", key, states, now, verdict)
		case hasNewest: // a person decides, and no older file may change that
			v.since[key] = now
		}
		v.reached[key] += ahead
	}
}

func TestSequencesOfSalvageFilesUndoNothing(t *testing.T) {
	var seeds []uint64
	for seed := range 4 + *sequences {
		seeds = append(seeds, 20+seed)
	}
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.isBeyondPromise = true // the oracle does not see these transactions
		v := &salvaging{scene: s, chance: rand.New(rand.NewPCG(s.seed, 69)), states: map[string][]string{}, reached: map[string]int{}, since: map[string]string{}}
		for _, id := range servers {
			s.SetSyncTime(id, time.Duration(v.chance.IntN(3)*12)*time.Millisecond)
		}
		for _, key := range salvagedKeys {
			v.states[key] = []string{v.change(key, false)}
		}
		s.Wait(3 * second)
		late := map[charter.ID]*disk.Memory{}
		s.loseAllSince(func() {
			for _, id := range (ids{c, a}) {
				v.lose(4 + v.chance.IntN(12))
				s.put(alice, "last", fmt.Sprint(id))
				s.Wait(3 * second)
				late[id] = s.backUp(id)
			}
		})
		s.forget(alice)
		s.forget(bob)
		var returned ids
		for _, id := range [][]charter.ID{{a, c}, {c, a}}[v.chance.IntN(2)] {
			s.expectWhole()
			for range v.chance.IntN(3) {
				key := v.someKey()
				v.since[key] = v.change(key, true)
			}
			s.StartOn(id, late[id])
			s.await("it has salvaged", 120*second, func() bool { return s.hasSalvaged(id) })
			returned = append(returned, id)
			given := []ids{{id}, returned}[v.chance.IntN(2)]
			v.apply(s.listedFiles(given...), slices.Contains(given, a))
		}
		older := s.listedFiles(c)
		s.expectWhole()
		s.amend(charter.Change{Kind: charter.EvictServer, Name: s.Charter().Member(c).Name, Key: s.Charter().Member(c).Key.String()})
		v.apply(older, false)
	}, seeds...)
}
