package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// outages scatter a shard's ledger over its stand-ins, at random and under writes.
type outages struct {
	*scene
	chance       *rand.Rand
	down         ids
	backups      map[charter.ID]*disk.Memory
	sent         int
	acknowledged []string
}

func (o *outages) strike() {
	member := o.Epoch().Seats[o.chance.IntN(charter.Seats)].Server
	if o.seed%2 == 0 {
		member = o.Epoch().Seats[2].Server
	}
	switch kind := o.chance.IntN(10); {
	case len(o.down) == 3 || len(o.down) > 0 && kind < 3:
		i := o.chance.IntN(len(o.down))
		if keepsFirstDown := o.seed%4 == 0; keepsFirstDown {
			i = max(i, 1)
		}
		if i < len(o.down) {
			o.Start(o.down[i])
			o.down = slices.Delete(o.down, i, i+1)
		}
	case kind == 3:
		o.backups[member] = o.backUp(member)
	case kind == 4:
		starved := servers[o.chance.IntN(5)]
		o.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if _, isSupply := f.(*frame.Supply); isSupply && to == starved {
				return nil
			}
			return f
		})
	case kind == 5:
		o.Tamper(holdEntries(member, new([]frame.Frame)))
	case kind == 6:
		o.Heal()
		o.Isolate(member)
	case !slices.Contains(o.down, member):
		o.Kill(member)
		o.down = append(o.down, member)
	}
}

func (o *outages) writeFor(length time.Duration) {
	for range 4 {
		o.sent++
		key := fmt.Sprint("w", o.sent)
		o.Call(alice, put(key, "kept"), second, func(_ *session.Result, err error) {
			if err == nil {
				o.acknowledged = append(o.acknowledged, key)
			}
		})
		o.Wait(length / 4)
	}
}

// loseTwoDisks returns those of the two members that are gone for good. Otherwise they return on backups or empty disks.
func (o *outages) loseTwoDisks() (gone ids) {
	if before := o.Epoch().Number; o.chance.IntN(2) == 0 {
		o.Await(3*second, func() bool { return o.Epoch().Number > before })
		o.Wait(time.Duration(o.chance.IntN(30)) * time.Millisecond)
	}
	members, spared := new(o.Epoch().Seats).Servers(), o.chance.IntN(charter.Seats)
	lost := slices.Delete(members[:], spared, spared+1)
	o.Kill(lost...)
	if o.down = slices.DeleteFunc(o.down, func(id charter.ID) bool { return slices.Contains(lost, id) }); o.seed%3 == 0 {
		return lost
	}
	for _, id := range lost {
		if o.backups[id] != nil {
			o.StartOn(id, o.backups[id])
		} else {
			o.wipe(id)
		}
	}
	return nil
}

func (o *outages) signFirstAdvice(gone ids) {
	for range 200 {
		since := o.Session(alice).Poll()
		o.Wait(300 * time.Millisecond)
		status := o.Session(alice).Status(since)
		if advice := status.NeededAmendment(o.Charter(), gone...); advice != "" {
			o.amend(o.changesOf(advice)...)
			o.Wait(20 * second)
		} else if status.Shards[0].Serving {
			if _, err := o.try(bob, put("probe", ""), second); err == nil {
				return
			}
		}
	}
	o.Fatalf("no advice makes the shard serve: %+v", o.status().Shards)
}

func TestLongFirstAdviceLosesNothingAfterRandomOutages(t *testing.T) {
	labtest.Long(t)
	var seeds []uint64
	for seed := range uint64(100) {
		seeds = append(seeds, 20+seed)
	}
	play(t, sim.Setting{Retention: second, Absence: time.Minute}, func(s *scene) {
		o := outages{scene: s, chance: rand.New(rand.NewPCG(s.seed, 1)), backups: map[charter.ID]*disk.Memory{}}
		s.Wait(time.Duration(o.chance.IntN(2)) * 4 * second)
		for range 3 + o.chance.IntN(12) {
			o.strike()
			o.writeFor(time.Duration(float64(moment<<o.chance.IntN(8)) * (1 + o.chance.Float64())))
		}
		gone := o.loseTwoDisks()
		s.Tamper(nil)
		s.Heal()
		s.Wait(3*second + time.Duration(o.chance.IntN(3))*5*second)
		s.Start(o.down...)
		o.signFirstAdvice(gone)
		for _, key := range o.acknowledged {
			s.expect(bob, key, "kept")
		}
		s.expect(bob, "k", "old")
	}, seeds...)
}
