package policy_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server/policy"
)

// A habit says how long a server stands still at this moment, and is asked at each ping that it sends.
type habit func(id charter.ID, draw *rand.Rand) time.Duration

// nowAndThen stands still about every 3 s, for 150 ms on average.
func nowAndThen(_ charter.ID, draw *rand.Rand) time.Duration {
	if draw.IntN(30) > 0 {
		return 0
	}
	return min(time.Duration(draw.ExpFloat64()*float64(150*time.Millisecond)), 400*time.Millisecond)
}

// starved is always a little late, and sometimes very.
func starved(id charter.ID, draw *rand.Rand) time.Duration {
	return time.Duration(draw.ExpFloat64()*float64(15*time.Millisecond)) + nowAndThen(id, draw)
}

// stutteringShares watches 16 servers for five minutes. It returns for what share of the time each stuttered, after the first 15 s.
func stutteringShares(seed uint64, stalls habit) (shares [16]float64) {
	const step, warmUp, length = 10 * time.Millisecond, 15 * time.Second, 5 * time.Minute
	ps, draw := policy.Peers{FirmOf: firmOf}, rand.New(rand.NewPCG(seed, 0))
	var pingAt, stood [16]time.Duration
	for now := step; now < warmUp+length; now += step {
		ps.Tick(now)
		for id := range charter.ID(16) {
			p := ps.Watch(id, now)
			if now >= pingAt[id] {
				p.Pinged(now, chain.Incarnation{}, false)
				p.Admits(now, stood[id])
				stood[id] = stalls(id, draw)
				pingAt[id] = now + policy.PingEvery + stood[id]
			}
			if now >= warmUp && p.Stutters() {
				shares[id] += float64(step) / float64(length)
			}
		}
	}
	return shares
}

func TestServersThatStallAlikeKeepTheirSeats(t *testing.T) {
	for name, stalls := range map[string]habit{"now and then": nowAndThen, "starved": starved} {
		for seed := range uint64(4) {
			if shares := stutteringShares(seed, stalls); slices.Max(shares[:]) > 0.02 {
				t.Errorf("%s, seed %d: they stutter for these shares of the time: %.2f", name, seed, shares)
			}
		}
	}
}

func TestAServerThatIsFarSlowerStuttersThoughAllStall(t *testing.T) {
	shares := stutteringShares(1, func(id charter.ID, draw *rand.Rand) time.Duration {
		if id == 3 {
			return 400 * time.Millisecond
		}
		return nowAndThen(id, draw)
	})
	if shares[3] < 0.9 {
		t.Errorf("it stutters for only %.2f of the time", shares[3])
	}
}

// The firm has two servers of three, and says that they stall.
func TestOneFirmCannotMakeSlownessSeemCommon(t *testing.T) {
	ps := policy.Peers{FirmOf: func(id charter.ID) charter.Firm { return charter.Firm(min(id, 4)) }}
	run(&ps, 0, time.Minute, func(now time.Duration) {
		for id := range charter.ID(12) {
			p := ps.Watch(id, now)
			if p.Pinged(now, chain.Incarnation{}, false); id >= 4 {
				p.Admits(now, time.Second/2)
			}
		}
	})
	if !ps.Watch(4, 0).Stutters() || ps.Watch(0, 0).Stutters() {
		t.Error("its servers do not stutter, or another does")
	}
}
