package pacing_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/pacing"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

func termKey(rest string) []byte {
	union, _ := chartertest.New(4, 4, 2, 1)
	return []byte(union.LeasesOf(heavy) + "term/" + rest)
}

func TestARenewalPassesItsFirmsHeldCallsEvenIfThoseAreShed(t *testing.T) {
	for name, q := range map[string]reference.Request{
		"a get":     {Op: reference.Get, Key: termKey("01")},
		"a stamp":   {Op: reference.Delete, Key: termKey("01" + reference.RenewSuffix), If: true, Expect: 7},
		"a version": {Op: reference.Put, Key: termKey("01"), If: true, Expect: 7},
		"a notice":  {Op: reference.Put, Key: termKey("late/1")},
	} {
		s := newServer()
		s.run(t, 2*time.Second, time.Second, byLoad)
		for n := 0; s.Take(heavy, transport.Peer{}, &frame.Call{}, s.now) != pacing.Shed; n++ {
			if n > 1<<20 {
				t.Fatal("the flood is not shed")
			}
		}
		if s.Take(heavy, transport.Peer{}, &frame.Call{Request: q}, s.now) != pacing.Pass {
			t.Errorf("%s does not pass", name)
		}
	}
}

func TestAFloodGainsNothingByPosingAsRenewals(t *testing.T) {
	for _, posing := range []int{2, 10, 20} {
		s := newServer()
		s.posing, s.renewal = posing, reference.Request{Op: reference.Put, Key: termKey("01")}
		s.run(t, 2*time.Second, time.Second, byLoad)
		if share := s.run(t, 5*time.Second, time.Second, byLoad); share < 0.11 || share > 0.3 {
			t.Errorf("with %d in 20 posing, %.2f is taken", posing, share)
		}
	}
}
