package lease

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// The timer runs 0.5% fast, and batches come at any pace.
func TestNoLeaseIsDueBeforeItsTermOrSoonAfterAnOutage(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var c countdown
		now, term := time.Duration(random.Int64N(1e12)), MinTerm+random.Int64N(100)
		hear := func() { c.hear(0, now+now/200) }
		hear()
		c.see(1, 1, fmt.Append(nil, term))
		notBefore := now + time.Duration(term)*time.Second
		for steps := 0; !c.isDue(1); steps++ {
			gap := time.Duration(random.Int64N(2e9))
			if steps < 200 && random.IntN(30) == 0 {
				gap = time.Duration(4e9 + random.Int64N(1e12))
				notBefore = max(notBefore, now+gap+min(time.Duration(term)*time.Second, grace))
			}
			now += gap
			if hear(); steps > 1000 {
				t.Fatalf("seed %d: the lease never ends", seed)
			}
			c.see(1, 1, fmt.Append(nil, term)) // as a listing shows it again
		}
		if now < notBefore {
			t.Fatalf("seed %d: a lease of %d s is due %v early", seed, term, notBefore-now)
		}
	}
}

func TestAnUnmarkedLeaseIsKnownToBeStampedOnceItHasAStamp(t *testing.T) {
	var c countdown
	c.see(1, 5, []byte("10"))
	if c.restamp(1, 5, 5, 0); c.leases[1].isStamped {
		t.Error("its record's own revision counts as a renewal")
	}
	if c.restamp(1, 5, 6, 0); !c.leases[1].isStamped {
		t.Error("it would get another term at the quota, though its holder could renew it")
	}
}

func TestTheLongestTermDoesNotOverflow(t *testing.T) {
	var c countdown
	if c.see(1, 1, fmt.Append(nil, MaxTerm)); c.isDue(1) {
		t.Error("it is due at once")
	}
}

func TestALeaseRunsDownOnlyFromItsHoldersLastTry(t *testing.T) {
	const term = 10
	var c countdown
	now := time.Duration(0)
	untilDue := func(most time.Duration) (took time.Duration) {
		for ; took < most && !c.isDue(1); took += time.Second {
			now += time.Second
			c.hear(0, now)
		}
		return took
	}
	c.see(1, 1, fmt.Append(nil, term))
	c.beginRenewal(1, 0)
	if untilDue(time.Minute) < time.Minute {
		t.Error("it is due while a renewal is in hand")
	}
	c.endRenewal(1, true, now)
	if took := untilDue(time.Minute); took < term*time.Second || took > (term+2)*time.Second {
		t.Errorf("it is due %v after a renewal has failed", took)
	}
}

// Revisions leap, as they do with wall clocks, and batches come at any pace.
func TestAStampIsCountedFromWhenTheShardWasHeardToPassIt(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var c countdown
		var heard []hearing
		now, through := time.Duration(0), uint64(1)
		for range 100_000 {
			now, through = now+time.Duration(random.Int64N(1e9)), through+2+random.Uint64N(1<<random.IntN(40))
			c.hear(through, now)
			heard = append(heard, hearing{through, now})
		}
		for range 1000 {
			h := heard[random.IntN(len(heard))]
			if got, _ := c.hearings.passed(h.through - 1); got < h.counted || got > h.counted+(now-h.counted)/coarseness {
				t.Fatalf("seed %d: what was heard at %v of %v is dated %v", seed, h.counted, now, got)
			}
		}
		if _, isKnown := c.hearings.passed(through + 1); isKnown || len(c.hearings.list) > len(heard)/4 {
			t.Fatalf("seed %d: it knows the future, or keeps %d hearings", seed, len(c.hearings.list))
		}
	}
}

// The restore has lost a renewal at 33 s, and has left the lease's record as it was.
func TestALeaseIsCountedAfreshAfterARecovery(t *testing.T) {
	var c countdown
	c.see(1, 1, []byte("+50"))
	for second := range 100 {
		c.hear(0, time.Duration(second)*time.Second)
		if second >= 34 {
			c.enterEra(2)
		}
		if isDue := c.isDue(1); isDue != (second > 84) {
			t.Fatalf("after %d s, that it is due is %v", second, isDue)
		}
	}
}
