package pacing_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/server/pacing"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

const (
	step                      = 10 * time.Millisecond
	heavy, light charter.Firm = 1, 2
)

// A server is sent a flood by one firm, and a step of a transaction by another in each tenth of a second.
type server struct {
	pacing.Pacer
	quickest pacing.Quickest
	now      time.Duration
	offered  int // of the flood's calls in a step

	posing    int // of those, which are copies of renewal
	renewal   reference.Request
	isStalled bool // no entry ends
	hasBursts bool // of the light firm, behind which its step may wait
	syncTime  time.Duration
}

// run returns the share of the flood that is taken. An entry's time follows from how many of its calls were just taken.
func (s *server) run(t *testing.T, length, seniority time.Duration, entryTime func(taken int) time.Duration) float64 {
	all := 0
	for range length / step {
		s.now += step
		taken := 0
		for i := range s.offered {
			call := &frame.Call{Left: time.Second}
			if i < s.posing {
				call.Request = s.renewal
			}
			if s.Take(heavy, transport.Peer{}, call, s.now) == pacing.Pass {
				taken++
			}
		}
		txn := &reference.Txn{Birth: reference.Time(s.now), Seniority: seniority}
		if s.now%(10*step) == 0 && s.Take(light, transport.Peer{}, &frame.Call{Request: reference.Request{Step: &reference.Step{Txn: txn, Prepare: true}}}, s.now) != pacing.Pass && !s.hasBursts {
			t.Fatal("the light firm is held back")
		}
		if s.Take(heavy, transport.Peer{}, &frame.Call{Request: reference.Request{Step: &reference.Step{Txn: txn}}}, s.now) != pacing.Pass {
			t.Fatal("a step that ends a transaction is held back")
		}
		s.Release(s.now, func(pacing.Held) { taken++ })
		if !s.isStalled {
			s.NoteSync(s.syncTime, s.now)
			s.NoteEntry(&s.quickest, entryTime(taken), s.now)
		}
		all += taken
	}
	return float64(all) / float64(s.offered*int(length/step))
}

func newServer() *server {
	s := &server{now: time.Hour, offered: 20}
	s.NoteEntry(&s.quickest, 10*time.Millisecond, s.now)
	return s
}

func byLoad(taken int) time.Duration { return time.Duration(10+4*taken) * time.Millisecond }

func TestAFloodIsHeldBackOnlyWhileItStarvesAnotherFirm(t *testing.T) {
	s := newServer()
	if share := s.run(t, 3*time.Second, 0, byLoad); share != 1 {
		t.Errorf("while nobody waits for a lock, %.2f is taken", share)
	}
	s.run(t, 2*time.Second, time.Second, byLoad)
	if share := s.run(t, 5*time.Second, time.Second, byLoad); share < 0.11 || share > 0.3 {
		t.Errorf("while another firm starves, %.2f is taken", share)
	}
	s.run(t, 5*time.Second, 0, byLoad)
	if share := s.run(t, 3*time.Second, 0, byLoad); share != 1 {
		t.Errorf("afterwards %.2f is taken", share)
	}
}

func TestNobodyIsHeldBackForLongOrInQuickRoundsForWaitsOfAnotherCause(t *testing.T) {
	for took, least := range map[time.Duration]float64{12 * time.Millisecond: 1, 200 * time.Millisecond: 0.8} {
		if share := newServer().run(t, 24*time.Second, time.Second, func(int) time.Duration { return took }); share < least {
			t.Errorf("with entries of %v, %.2f is taken", took, share)
		}
	}
}

func always(took time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return took }
}

func TestOneSlowSyncHoldsNobodyBack(t *testing.T) {
	s := newServer()
	s.run(t, time.Second, time.Second, always(2*time.Millisecond))
	s.run(t, 100*time.Millisecond, time.Second, always(15*time.Millisecond))
	if share := s.run(t, time.Second, time.Second, always(2*time.Millisecond)); share != 1 {
		t.Errorf("%.2f is taken", share)
	}
}

// The light firm waits only while the disks stall.
func TestNobodyIsHeldBackAfterAStallOfTheDisks(t *testing.T) {
	knownbug.Open(t, "pacing-outlasts-a-stall", "is taken")
	s, busy := newServer(), func(taken int) time.Duration { return time.Duration(10+taken) * time.Millisecond }
	s.run(t, time.Second, time.Second, always(200*time.Millisecond))
	s.run(t, 2*time.Second, 0, busy)
	if share := s.run(t, time.Second, 0, busy); share < 0.9 {
		t.Errorf("2 s after the stall, %.2f is taken", share)
	}
}

// senior returns the first step of an attempt at a transaction that has been trying for a second.
func senior(client charter.ID, now time.Duration) reference.Request {
	txn := &reference.Txn{Birth: reference.Time(now), Seniority: time.Second}
	return reference.Request{Client: client, Step: &reference.Step{Txn: txn, Prepare: true}}
}

func TestAFloodGainsNoPassByHavingBeenHeld(t *testing.T) {
	s := newServer()
	s.run(t, 2*time.Second, time.Second, byLoad)
	if s.Take(heavy, transport.Peer{}, &frame.Call{Request: senior(0, s.now)}, s.now) != pacing.Keep {
		t.Error("a retry passes the limit")
	}
}

func TestAServerHearsOfWaitsFromTheEntriesThatItFollows(t *testing.T) {
	union, _ := chartertest.New(4, 4, 2, 1)
	s, client := newServer(), union.Named("c1")
	if client.Firm == heavy {
		t.Fatal("the flooder is the one that waits")
	}
	s.run(t, time.Second, 0, byLoad)
	s.NoteFollowed(union, &reference.Entry{Requests: []reference.Request{senior(client.ID, s.now), senior(0, s.now)}}, s.now)
	if share := s.run(t, 2*time.Second, 0, byLoad); share > 0.8 {
		t.Errorf("%.2f is taken", share)
	}
}

// The flood has 12 calls under way, which are too few to be blamed for one slow sync.
func TestASmallFloodIsHeldBackOnceEntriesStayLate(t *testing.T) {
	s, late := newServer(), always(60*time.Millisecond)
	s.offered = 2
	if share := s.run(t, 300*time.Millisecond, time.Second, late); share != 1 {
		t.Errorf("at first %.2f is taken", share)
	}
	if share := s.run(t, time.Second, time.Second, late); share > 0.9 {
		t.Errorf("later %.2f is taken", share)
	}
}
