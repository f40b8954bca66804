package gateway

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
)

// The server's TestWaiverThatReplacesAnOldBranchEndsTheWait takes these steps. A waiver has given the rogue's seat to the spare.
func TestWaiverIsNamedForAnOldBranchOnlyBesideAProof(t *testing.T) {
	founding, _ := chartertest.New(4, 4, 1, 1)
	first, spare := founding.Seats(0), founding.Outside(0)[0]
	rogue, sound, old := first[0], first[1], first[2]
	c := chartertest.Amended(founding, founding.Waiver(0, [...]charter.ID{spare, sound, old}))
	name := func(id charter.ID) string { return c.Member(id).Name }
	replacesOld := fmt.Sprintf("waive-grant 0 --accept-possible-loss --seats=%s,%s,%s", name(spare), name(sound), name(rogue))
	for about, each := range map[string]struct {
		state     string
		oldWaits  bool
		reason    string
		amendment string
	}{
		"beside a proof":             {"exposed", true, "differ", replacesOld},
		"with no proof":              {"trusted", true, "joining", ""},
		"long after the last waiver": {"exposed", false, "joining", ""},
	} {
		says := func(id charter.ID, stall client.Stall) client.ServerStatus {
			stall.For = time.Minute
			return client.ServerStatus{ID: id, Reachable: true, Stalls: []client.Stall{stall}}
		}
		servers := []client.ServerStatus{
			{ID: rogue, Reachable: true, State: each.state},
			says(sound, client.Stall{Cause: frame.LogsDiffer, Waived: true, OldBranch: old}),
			says(old, client.Stall{Cause: frame.NotJoined, Waived: each.oldWaits}),
			says(spare, client.Stall{Cause: frame.NotJoined, Waived: each.oldWaits}),
		}
		stalls := explainStalls(stalledShards(c, servers), nil)
		if got := waiverForOldBranch(c, servers); got != each.amendment || stalls[0].Reason != each.reason {
			t.Errorf("%s: the reason is %q, and the amendment %q", about, stalls[0].Reason, got)
		}
	}
}

// The server's TestFirstWaiverServesBesideACopyOfALostBranch takes these steps.
func TestFirstWaiverReplacesAnOldBranchOnlyBesideAProofAndASoundDisk(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	seats, spare := c.Seats(0), c.Outside(0)[0]
	name := func(id charter.ID) string { return c.Member(id).Name }
	replacesOld := fmt.Sprintf("waive-grant 0 --accept-possible-loss --seats=%s,%s,%s", name(seats[0]), name(seats[1]), name(spare))
	for about, each := range map[string]struct {
		state                    string
		soundDamaged, oldDamaged bool
		amendment                string
	}{
		"beside a proof":            {"exposed", false, true, replacesOld},
		"with no proof":             {"trusted", false, true, ""},
		"if both have lost data":    {"exposed", true, true, ""},
		"if it says that it is not": {"exposed", false, false, ""},
	} {
		servers := []client.ServerStatus{
			{ID: seats[0], Reachable: true, State: each.state},
			{ID: seats[1], Reachable: true, Stalls: []client.Stall{{For: time.Minute, Cause: frame.NoMajority, Damaged: each.soundDamaged, OldBranch: seats[2]}}},
			{ID: seats[2], Reachable: true, Stalls: []client.Stall{{For: time.Minute, Cause: frame.EntriesLost, Damaged: each.oldDamaged}}},
			{ID: spare, Reachable: true},
		}
		reason := explainStalls(stalledShards(c, servers), nil)[0].Reason
		if got := waiverForOldBranch(c, servers); got != each.amendment || (reason == "differ") != (got != "") {
			t.Errorf("%s: the reason is %q, and the amendment %q", about, reason, got)
		}
	}
}
