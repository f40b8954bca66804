package scenariotest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

var twentyServers = sim.Setting{Firms: 8, Servers: 20, Shards: 20}

// A stretch is what callers saw in some time.
type stretch struct {
	p99, slowest time.Duration
	epochs       uint64 // that began meanwhile, in all shards
}

func (s *scene) epochsSoFar() (sum uint64) {
	for _, shard := range s.everyShard() {
		sum += s.EpochOf(shard).Number
	}
	return sum
}

// load has a client put and get on each shard in turn. At each tenth of a second it first calls disturb. No call may fail.
func (s *scene) load(length time.Duration, disturb func(tenth int)) stretch {
	const apart = 10 * time.Millisecond
	var waits []time.Duration
	calls, before := int(length/apart), s.epochsSoFar()
	for i := range calls {
		if i%10 == 0 {
			disturb(i / 10)
		}
		began, key := s.Wall(), s.keyOn(charter.Shard(i/2%s.Charter().Shards()))
		s.Call(s.Charter().Clients()[0], []session.Op{put(key, "new"), get(key)}[i%2], 3*second, func(_ *session.Result, err error) {
			if waits = append(waits, s.Wall().Sub(began)); err != nil {
				s.Errorf("call %d: %v", i, err)
			}
		})
		s.Wait(apart)
	}
	s.await("all calls have ended", 4*second, func() bool { return len(waits) == calls })
	slices.Sort(waits)
	return stretch{waits[calls*99/100], waits[calls-1], s.epochsSoFar() - before}
}

func TestATenthOfTheServersAreSlow(t *testing.T) {
	labtest.Thorough(t)
	for name, slow := range map[string]func(s *scene, id charter.ID, tenth int){
		"they stand still for a fifth of each second": func(s *scene, id charter.ID, tenth int) {
			if tenth%10 == 5 {
				s.Pause(id, second/5)
			}
		},
		"they stand still for half of each tenth": func(s *scene, id charter.ID, _ int) { s.Pause(id, second/20) },
		"their syncs take 100 ms":                 func(s *scene, id charter.ID, _ int) { s.SetSyncTime(id, second/10) },
	} {
		for where, two := range map[string]ids{"apart": {3, 9}, "in one shard": {3, 4}} {
			t.Run(name+", "+where, func(t *testing.T) {
				playAtLarge(t, twentyServers, func(s *scene) {
					disturb := func(tenth int) { slow(s, two[0], tenth); slow(s, two[1], tenth) }
					calm, first, then := s.load(2*second, func(int) {}), s.load(5*second, disturb), s.load(15*second, disturb)
					if s.Logf("calm %v, at first %v, then %v", calm, first, then); then.p99 > 2*calm.p99 || then.epochs > 0 {
						s.Error("after 5 s calls are still slow, or seats still move")
					}
				})
			})
		}
	}
}

func TestEverDifferentServersStandStill(t *testing.T) {
	labtest.Thorough(t)
	const stall = 400 * time.Millisecond
	playAtLarge(t, twentyServers, func(s *scene) {
		lots := rand.New(rand.NewPCG(1, 0))
		order := lots.Perm(20)
		saw := s.load(28*second, func(tenth int) {
			if tenth%7 == 0 {
				s.Wait(time.Duration(lots.IntN(100)) * time.Millisecond)
				s.Pause(charter.ID(1+order[tenth/7%20]), stall)
			}
		})
		if s.Log(saw); saw.slowest > stall+second/10 || saw.epochs > 0 {
			s.Errorf("a call waited for %v, and %d epochs began", saw.slowest, saw.epochs)
		}
	})
}
