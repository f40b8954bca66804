package pacing_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

func TestNobodyIsHeldBackForTheServersOwnSlowSyncs(t *testing.T) {
	s := newServer()
	s.syncTime = 100 * time.Millisecond
	if share := s.run(t, 30*time.Second, time.Second, always(200*time.Millisecond)); share != 1 {
		t.Errorf("%.2f is taken", share)
	}
}

func TestAFloodIsHeldBackForTheDelayThatNoSlowSyncExplains(t *testing.T) {
	for _, syncTime := range []time.Duration{0, 50 * time.Millisecond} {
		s := newServer()
		s.NoteSync(5*time.Second, s.now)
		s.syncTime = syncTime
		entryTime := func(taken int) time.Duration { return 2*syncTime + byLoad(taken) }
		s.run(t, 2*time.Second, time.Second, entryTime)
		if share := s.run(t, 5*time.Second, time.Second, entryTime); share > 0.3 {
			t.Errorf("with syncs of %v after a stall, %.2f is taken", syncTime, share)
		}
	}
}

// Entries take longer than the time between reviews, so every other review has none.
func TestALimitThatDoesNotHelpIsLiftedAndTriedEverMoreRarely(t *testing.T) {
	s, taken := newServer(), 0.0
	const rounds = 300
	for range rounds {
		s.isStalled = !s.isStalled
		taken += s.run(t, 100*time.Millisecond, time.Second, always(400*time.Millisecond))
		s.isStalled = !s.isStalled
		taken += s.run(t, 100*time.Millisecond, time.Second, always(400*time.Millisecond))
	}
	if share := taken / (2 * rounds); share < 0.8 {
		t.Errorf("%.2f is taken", share)
	}
}

// Each burst of the waiting firm raises the least limit, which then falls away from under the limit.
func TestALimitThatDoesNotHelpIsLiftedThoughTheWaitingFirmSendsBursts(t *testing.T) {
	s, taken := newServer(), 0.0
	s.offered, s.hasBursts = 6, true
	const bursts = 40
	for range bursts {
		for range 40 {
			s.Take(light, transport.Peer{}, &frame.Call{Left: time.Second}, s.now)
		}
		taken += s.run(t, 1300*time.Millisecond, time.Second, always(400*time.Millisecond))
	}
	if share := taken / bursts; share < 0.9 {
		t.Errorf("%.2f is taken", share)
	}
}
