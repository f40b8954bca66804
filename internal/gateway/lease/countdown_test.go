package lease

import (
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
		hear := func() { c.hear(now + now/200) }
		hear()
		c.see(1, 1, term)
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
			c.see(1, 1, term) // as a listing shows it again
		}
		if now < notBefore {
			t.Fatalf("seed %d: a lease of %d s is due %v early", seed, term, notBefore-now)
		}
	}
}

func TestTheLongestTermDoesNotOverflow(t *testing.T) {
	var c countdown
	if c.see(1, 1, MaxTerm); c.isDue(1) {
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
			c.hear(now)
		}
		return took
	}
	c.see(1, 1, term)
	c.beginRenewal(1)
	if untilDue(time.Minute) < time.Minute {
		t.Error("it is due while a renewal is in hand")
	}
	c.endRenewal(1, true, now)
	if took := untilDue(time.Minute); took < term*time.Second || took > (term+2)*time.Second {
		t.Errorf("it is due %v after a renewal has failed", took)
	}
}
