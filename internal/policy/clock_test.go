package policy_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/policy"
	"quayside.example/ledgerwatch/reference"
)

// L2009.
func TestAPingThatHasWaitedThroughAPauseIsNoSlowClock(t *testing.T) {
	const started, pause = reference.Time(time.Hour), 20 * time.Second
	p := (&policy.Peers{FirmOf: firmOf}).Watch(1, 0)
	lagAfterPing := func(sent, heard time.Duration) time.Duration {
		p.StartedAt(started)
		p.Pinged(heard, chain.Incarnation{1}, started+reference.Time(sent), false)
		return (started + reference.Time(heard)).Sub(p.Clock(heard))
	}
	lagAfterPing(0, 0)
	if lag := lagAfterPing(policy.PingEvery, pause); lag > time.Second/10 {
		t.Errorf("after one old ping its clock is taken to be %v behind", lag)
	}
	var lag time.Duration
	for sent := policy.PingEvery; sent < time.Second; sent += policy.PingEvery {
		lag = lagAfterPing(sent, pause+sent)
	}
	if lag < pause-time.Second {
		t.Errorf("its clocks have stood still for %v, and a second later it is taken to be %v behind", pause, lag)
	}
}
