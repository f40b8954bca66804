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

// The seventh of a server's peers stands still for 120 ms in each 300, from some time on. Others must not excuse it.
func TestAServerThatKeepsStallingStuttersSoonBesideLoneStallsAndLies(t *testing.T) {
	const ms, slow, begins, apart = time.Millisecond, 6, 40 * time.Second, 3300 * time.Millisecond
	lone := func(ids ...charter.ID) func(charter.ID, time.Duration) bool {
		return func(id charter.ID, now time.Duration) bool {
			i := slices.Index(ids, id)
			return i >= 0 && (now+time.Duration(i)*apart)%(time.Duration(len(ids))*apart) < 400*ms
		}
	}
	for name, c := range map[string]struct {
		firms   charter.ID
		isStill func(id charter.ID, now time.Duration) bool
		claim   time.Duration // of firm 0, at each ping
	}{
		"lone stalls at three firms": {8, lone(0, 1, 2), 0},
		"lone stalls at all":         {8, lone(0, 1, 2, 3, 4, 5), 0},
		"lone stalls at one firm":    {4, lone(0, 4), 0},
		"three stood still once": {8, func(id charter.ID, now time.Duration) bool {
			return id < 3 && (begins-4*time.Second-now).Abs() < 350*ms
		}, 0},
		"one firm claims stalls":  {4, lone(), 500 * ms},
		"one firm keeps stalling": {4, func(id charter.ID, now time.Duration) bool { return id%4 == 0 && now%(500*ms) < 400*ms }, 0},
	} {
		ps := policy.Peers{FirmOf: func(id charter.ID) charter.Firm { return charter.Firm(id % c.firms) }}
		var pingAt, stood [slow + 1]time.Duration
		var excused time.Duration
		for now := 10 * ms; now < begins+time.Minute; now += 10 * ms {
			ps.Tick(now)
			for id := range charter.ID(slow + 1) {
				p := ps.Watch(id, now)
				if c.isStill(id, now) || id == slow && now >= begins && (now-begins)%(300*ms) < 120*ms {
					stood[id] += 10 * ms
				} else if now >= pingAt[id] {
					if id%c.firms == 0 {
						stood[id] = max(stood[id], c.claim)
					}
					p.Pinged(now, chain.Incarnation{}, false)
					p.Admits(now, stood[id])
					pingAt[id], stood[id] = now+policy.PingEvery, 0
				}
			}
			if !ps.Watch(slow, now).Stutters() {
				excused = now - begins
			}
			if ps.Watch(1, now).Stutters() {
				t.Fatalf("%s: a server with no more than lone stalls stutters at %v", name, now)
			}
		}
		if excused > 3*time.Second {
			t.Errorf("%s: it is still excused after %v", name, excused)
		}
	}
}

// All are starved alike, but three in four ping seldom, and so have fewer pings to be late with.
func TestAServerIsNotWorseForPingingMoreOften(t *testing.T) {
	const step, warmUp, length = 10 * time.Millisecond, 15 * time.Second, 5 * time.Minute
	ps, draw := policy.Peers{FirmOf: firmOf}, rand.New(rand.NewPCG(1, 0))
	var pingAt, stood, stuttered [32]time.Duration
	var turns [32]int
	for now := step; now < warmUp+length; now += step {
		ps.Tick(now)
		for id := range charter.ID(len(pingAt)) {
			p := ps.Watch(id, now)
			if now >= pingAt[id] {
				isRound := turns[id]%int(policy.SeldomEvery/policy.PingEvery) == 0
				if id < 8 || isRound {
					p.Pinged(now, chain.Incarnation{}, false)
				}
				if isRound {
					if p.Admits(now, stood[id]); id >= 8 {
						p.PingsSeldom()
					}
					stood[id] = 0
				}
				still := nowAndThen(id, draw)
				stood[id] += still
				turns[id]++
				pingAt[id] = (now + still).Truncate(policy.PingEvery) + policy.PingEvery + time.Duration(draw.ExpFloat64()*float64(30*time.Millisecond))
			}
			if now >= warmUp && p.Stutters() {
				stuttered[id] += step
			}
		}
	}
	if slices.Max(stuttered[:]) > length/50 {
		t.Errorf("they stutter for so long: %v", stuttered)
	}
}
