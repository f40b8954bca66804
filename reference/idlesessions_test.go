package reference_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

const week = 7 * 24 * hour

func signedAt(at reference.Time) func(*referencetest.Call) {
	return func(c *referencetest.Call) { c.Time = at }
}

// idle lets some hours pass one by one, and then has the shard tick so many times.
func (r *rig) idle(d reference.Time, ticks int) {
	for ; d > 0; d -= hour {
		r.now += hour
		r.run()
	}
	for range ticks {
		r.now++
		r.run()
	}
}

// K18. All that stays is the queue's two numbers, and one time for the client.
func TestDeniedWritesLeaveNothingForEver(t *testing.T) {
	r := newRig(founded)
	r.amend(setRules(charter.FourthRules))
	r.idle(hour, 1)
	before := r.items()
	for session := range uint64(20) {
		process := referencetest.NewClient(founded, "c2", session)
		for range session {
			r.call(process.Put(keyOf("own/"), "v", signedAt(r.now)))
		}
	}
	if r.idle(week, 200); r.items() == before+2 {
		t.Error("sessions are forgotten at the first look, though they wrote after they were queued")
	}
	if r.idle(week, 200); r.items() != before+2 {
		t.Errorf("after two weeks, %d items are still kept", r.items()-before)
	}
}

// K18. A gateway has restarted often.
func TestIdleSessionsStopCountingAgainstTheQuota(t *testing.T) {
	r := newRig(founded)
	r.amend(setRules(charter.FourthRules))
	r.amend(quotaOfOneMiB)
	session := uint64(0)
	restartsUntilDenied := func() (n int) {
		for session++; r.call(referencetest.NewClient(founded, "c2", session).Put(keyOf("k"), "v", signedAt(r.now))).Status == reference.OK; session++ {
			n++
		}
		return n
	}
	first := restartsUntilDenied()
	if r.idle(2*week, 100); first < 20 || restartsUntilDenied() < first-2 {
		t.Errorf("%d idle sessions still count", first)
	}
}

// K18. Processes of one client write by any clocks, while a leader orders their old writes again, and weeks pass.
func TestNoWriteIsDecidedTwiceThoughSessionsAreForgotten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(founded)
		r.amend(setRules(charter.FourthRules))
		r.now += 10 * week
		processes := []*referencetest.Client{referencetest.NewClient(founded, "c2", 0), referencetest.NewClient(founded, "c2", 1)}
		var signed []referencetest.Call
		first := map[int]string{}
		order := func(i int) reference.Status {
			p := r.call(signed[i])
			if outcome := fmt.Sprint(p.Status, p.Revision); p.Status.Decides() && first[i] == "" {
				first[i] = outcome
			} else if p.Status.Decides() && first[i] != outcome {
				t.Fatalf("write %d was %s, and is now %s", i, first[i], outcome)
			}
			return p.Status
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				at := r.now + rapid.SampledFrom([]reference.Time{3 * week, 3 * week, 3*week - hour, 0, 6 * week}).Draw(t, "clock") - 3*week
				signed = append(signed, processes[rapid.IntRange(0, 1).Draw(t, "process")].Put(keyOf("k"), "v", signedAt(at)))
				if rapid.IntRange(0, 4).Draw(t, "is withheld") < 4 && order(len(signed)-1) != reference.OK && at > r.now-week {
					t.Fatal("a write by a fair clock is refused")
				}
			},
			"order again": func(*rapid.T) {
				for i := range signed {
					order(i)
				}
			},
			"wait": func(t *rapid.T) { r.idle(week, rapid.IntRange(0, 4).Draw(t, "ticks")) },
		})
	})
}

// H3303. The client's clock was an hour fast once. The servers' then leap, and its own is right.
func TestALeapOfTheClockMakesNoSessionIdle(t *testing.T) {
	r, process := newRig(founded), referencetest.NewClient(founded, "c2", 0)
	r.amend(setRules(charter.FourthRules))
	now := r.now
	r.call(process.Put(keyOf("k"), "v", signedAt(now+hour)))
	r.now += 3 * week
	r.idle(0, 10)
	if p := r.call(process.Put(keyOf("k"), "v", signedAt(now+second))); !p.Changed() {
		t.Error("its next write is", p.Status)
	}
}
