package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
)

// In a running union the seats are refilled too soon for a test to be sure of seeing this.
func TestAnExposedServersShardsAreShortThoughItAnswers(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 8)
	s1 := c.Named("s1").ID
	counts, troubles := diagnose(c, []client.ServerStatus{{ID: s1, State: "exposed", Reachable: true}})
	if len(troubles) != 1 || troubles[0].Server != "s1" || !slices.Equal(troubles[0].Shards, c.ShardsOf(s1)) || counts[Short] != len(c.ShardsOf(s1)) {
		t.Errorf("counts %v, troubles %v", counts, troubles)
	}
}

func TestAShardThatWaitsForAnArbiterNamesIt(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 8)
	arbiter := c.Arbiter(3, c.Roster(3))
	counts, troubles := diagnose(c, []client.ServerStatus{{ID: c.Seats(3)[0], Reachable: true, Arbiters: []client.Wait{{Shard: 3, For: arbiter}}}})
	if len(troubles) != 1 || troubles[0].Server != c.Member(arbiter).Name || counts[Arbiter] != 1 {
		t.Errorf("counts %v, troubles %v", counts, troubles)
	}
}

func TestAServerCanSayOnlyOfItselfThatItHasLostData(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 8)
	seats := c.Seats(3)
	says := func(id charter.ID, shard charter.Shard) client.ServerStatus {
		return client.ServerStatus{ID: id, Reachable: true, Waits: []client.Wait{{Shard: shard, For: seats[2], Lost: true}}}
	}
	counts, troubles := diagnose(c, []client.ServerStatus{says(seats[0], 3), says(seats[1], 3)})
	if len(troubles) != 2 || counts[Lost] != 1 || counts[Waiting] != 0 || neededAmendment(troubles) != "waive-grant 3 --accept-possible-loss" {
		t.Errorf("counts %v, troubles %v, amendment %q", counts, troubles, neededAmendment(troubles))
	}
	if slices.ContainsFunc(troubles, func(t Trouble) bool { return t.Server == c.Member(seats[2]).Name }) {
		t.Errorf("a server is blamed on the word of others: %v", troubles)
	}
	if _, troubles = diagnose(c, []client.ServerStatus{says(c.Outside(3)[0], 3)}); neededAmendment(troubles) != "" {
		t.Errorf("a server is believed about a shard that it does not hold: %v", troubles)
	}
}

func TestAShardThatWentBackNeedsAWaiverAndDoesNotServe(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	seats := c.Seats(0)
	polled := client.Status{
		Servers:   []client.ServerStatus{{ID: seats[0], Reachable: true, Leads: 1}},
		Rollbacks: []client.Rollback{{Revision: 17, Signers: [2]charter.ID(seats[:2])}},
	}
	counts, troubles := diagnose(c, polled.Servers, polled.Rollbacks...)
	if counts[Lost] != 1 || serving(c, polled) != 0 || neededAmendment(troubles) != "waive-grant 0 --accept-possible-loss" {
		t.Errorf("%d serving, troubles %v, amendment %q", serving(c, polled), troubles, neededAmendment(troubles))
	}
}

func TestAServerServesNoMoreShardsThanItHasSeats(t *testing.T) {
	c, _ := chartertest.New(8, 8, 1, 16)
	s1 := c.Named("s1").ID
	if n := serving(c, client.Status{Servers: []client.ServerStatus{{ID: s1, Reachable: true, Leads: 1000}}}); n != len(c.ShardsOf(s1)) {
		t.Errorf("on one server's word %d shards serve, and it has %d seats", n, len(c.ShardsOf(s1)))
	}
	evicted := chartertest.Amended(c, charter.Change{Kind: charter.EvictServer, Name: "s1"})
	if n := serving(evicted, client.Status{Servers: []client.ServerStatus{{ID: s1, Reachable: true, Leads: 1}}}); n != 0 {
		t.Errorf("on an evicted server's word %d shards serve", n)
	}
}

func TestAShardIsNamedAsLeaderlessByHalfOfItsHoldersThatAnswer(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 8)
	seats := c.Seats(3)
	says := func(id charter.ID, lasted time.Duration, cause frame.StallCause) client.ServerStatus {
		stall := client.Stall{Shard: 3, For: lasted, Cause: cause}
		return client.ServerStatus{ID: id, Reachable: true, Stalls: []client.Stall{stall, stall}}
	}
	denies := func(id charter.ID) client.ServerStatus { return client.ServerStatus{ID: id, Reachable: true} }
	first := says(seats[0], time.Minute, frame.NoMajority)
	first.Stalls[0].Damaged = true
	for name, each := range map[string]struct {
		servers           []client.ServerStatus
		reason, amendment string
	}{
		"one of three":           {servers: []client.ServerStatus{first, denies(seats[1]), denies(seats[2])}},
		"one, and an outsider":   {servers: []client.ServerStatus{first, denies(seats[1]), denies(seats[2]), says(c.Outside(3)[0], time.Minute, frame.NoMajority)}},
		"during an election":     {servers: []client.ServerStatus{says(seats[0], time.Second, frame.NoMajority), says(seats[1], time.Second, frame.NoMajority)}},
		"two, one just started":  {[]client.ServerStatus{first, says(seats[1], time.Second, frame.NotJoined), denies(seats[2])}, "joining", ""},
		"one of two that answer": {[]client.ServerStatus{says(seats[0], time.Minute, frame.PeerUnreachable), denies(seats[1]), {ID: seats[2]}}, "unreachable", ""},
		"after lost disks":       {[]client.ServerStatus{first, says(seats[1], time.Minute, frame.EntriesLost), denies(seats[2])}, "lost", "waive-grant 3 --accept-possible-loss"},
	} {
		counts, troubles := diagnose(c, each.servers)
		stalls := explainStalls(stalledShards(c, each.servers), ShardsIn(troubles, Down))
		if named := each.reason != ""; named != (counts[Leaderless] == 1) || named != (len(stalls) == 1) || neededAmendment(troubles) != each.amendment {
			t.Errorf("%s: troubles %v, stalls %v", name, troubles, stalls)
		} else if named && (stalls[0].Reason != each.reason || !strings.Contains(stalls[0].Remedy, "waive-grant 3 ")) {
			t.Errorf("%s: %+v", name, stalls[0])
		}
	}
}

// Two seats have moved, and then all three holders have lost their disks.
func TestStatusNamesAWaiverThatSeatsThoseWhoHaveKeptACopy(t *testing.T) {
	founded, _ := chartertest.New(6, 6, 1, 1)
	c := chartertest.Moved(chartertest.Moved(founded, 0, 0, 4), 0, 1, 5)
	for states, want := range map[string]string{ // of each server: it has kept a copy, is empty, is behind, is silent, or has nothing to say
		"-keee-": "s2,s4,s5",
		"kkeee-": "s2,s1,s4",
		"k-eee-": "s1,s4,s5",
		"skeee-": "s2,s4,s5",
		"kseee-": "", // the later copy may only be out of reach
		"kk-ee-": "", // a holder has a log
		"--eeek": "", // it has never held the shard
		"-kbee-": "s2,s4,s3",
		"kkbeb-": "s2,s5,s3", // no log is unseated
		"-kbbb-": "",
		"-kbe--": "", // a holder has all that the leaver had
	} {
		var servers []client.ServerStatus
		for i, id := range c.Servers() {
			s := client.ServerStatus{ID: id, Reachable: states[i] != 's'}
			switch states[i] {
			case 'k':
				s.Kept = []charter.Shard{0}
			case 'b':
				s.Behind = []charter.Shard{0}
			case 'e':
				s.Empty = []client.EmptyLog{{}}
			}
			servers = append(servers, s)
		}
		if want != "" {
			want = "waive-grant 0 --accept-possible-loss --seats=" + want
		}
		if got := waiverForKeptCopies(c, servers, []charter.Shard{0}); got != want {
			t.Errorf("%s: the status names %q, not %q", states, got, want)
		}
	}
}

// A waiver lets a rogue go on from any disk, so it must not be able to have the status ask for one.
func TestNoWaiverIsNamedOnOneHoldersWord(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	seats := c.Seats(0)
	stalls := func(cause frame.StallCause) client.ServerStatus {
		return client.ServerStatus{Reachable: true, Stalls: []client.Stall{{For: time.Minute, Cause: cause}}}
	}
	serves, waits, damaged := client.ServerStatus{Reachable: true}, stalls(frame.NotJoined), stalls(frame.NotJoined)
	damaged.Stalls[0].Damaged = true
	cannotJoin := client.ServerStatus{Reachable: true, Waits: []client.Wait{{For: seats[1], Lost: true}, {For: seats[2], Lost: true}}}
	for name, each := range map[string]struct {
		holders [charter.Seats]client.ServerStatus
		reason  string
		waiver  bool
	}{
		"of a shard that serves":       {holders: [...]client.ServerStatus{cannotJoin, serves, serves}},
		"withholding its grant":        {holders: [...]client.ServerStatus{stalls(frame.EntriesLost), waits, waits}, reason: "joining"},
		"that the logs differ":         {holders: [...]client.ServerStatus{stalls(frame.LogsDiffer), waits, waits}, reason: "joining"},
		"while another is down":        {holders: [...]client.ServerStatus{stalls(frame.EntriesLost), stalls(frame.PeerUnreachable), {}}, reason: "unreachable"},
		"and another has lost data":    {[...]client.ServerStatus{cannotJoin, damaged, waits}, "joining", true},
		"and another is exposed":       {[...]client.ServerStatus{stalls(frame.EntriesLost), waits, {State: "exposed"}}, "lost", true},
		"and another differs as well":  {holders: [...]client.ServerStatus{stalls(frame.LogsDiffer), stalls(frame.LogsDiffer), waits}, reason: "differ"},
		"while one is still comparing": {holders: [...]client.ServerStatus{stalls(frame.LogsDiffer), stalls(frame.Comparing), stalls(frame.LogsDiffer)}, reason: "comparing"},
	} {
		for seat, id := range seats {
			each.holders[seat].ID = id
		}
		_, troubles := diagnose(c, each.holders[:])
		var reason string
		for _, s := range explainStalls(stalledShards(c, each.holders[:]), nil) {
			reason += s.Reason
		}
		if reason != each.reason || (neededAmendment(troubles) != "") != each.waiver {
			t.Errorf("%s: the reason is %q, and the amendment %q", name, reason, neededAmendment(troubles))
		}
	}
}

func TestWaiverIsNamedForAStrandedMove(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	seats := c.Seats(0)
	says := func(seat int, cause frame.StallCause) client.ServerStatus {
		return client.ServerStatus{ID: seats[seat], Reachable: true, Stalls: []client.Stall{{For: time.Minute, Cause: cause}}}
	}
	stayer, leaver := says(0, frame.Stranded), client.ServerStatus{ID: seats[2], Reachable: true}
	stalls := explainStalls(stalledShards(c, []client.ServerStatus{stayer, {ID: seats[1], Reachable: true, State: "exposed"}, leaver}), nil)
	if want := Waiver([]charter.Shard{0}); len(stalls) != 1 || stalls[0].Reason != "stranded" || waiverForStranded(stalls) != want {
		t.Errorf("beside an exposed stayer the status has %+v", stalls)
	}
	stalls = explainStalls(stalledShards(c, []client.ServerStatus{stayer, says(1, frame.NotJoined), says(2, frame.NotJoined)}), nil)
	if waiverForStranded(stalls) != "" {
		t.Errorf("on one holder's word the status has %+v", stalls)
	}
}

// The server's TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites takes these steps.
func TestRemedyForLogsThatDifferReplacesNoLeaderAfterARestore(t *testing.T) {
	remedy := explainStalls(map[charter.Shard]stalledShard{3: {cause: frame.LogsDiffer}}, nil)[0].Remedy
	afterRestore, otherwise, _ := strings.Cut(remedy, "If there was no restore")
	if !strings.Contains(afterRestore, "the older copy") || strings.Contains(afterRestore, "leader") || !strings.Contains(otherwise, "waive-grant 3 ") {
		t.Errorf("the remedy is %q", remedy)
	}
}

func TestTwoEmptyLogsBesideAnExposedServerMakeAShardEmpty(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	seats := c.Seats(0)
	empty := func(seat int) client.ServerStatus {
		stall := client.Stall{For: time.Minute, Cause: frame.EntriesLost, Damaged: true}
		return client.ServerStatus{ID: seats[seat], Reachable: true, Empty: []client.EmptyLog{{}}, Stalls: []client.Stall{stall}}
	}
	exposed := client.ServerStatus{ID: seats[0], Reachable: true, State: "exposed"}
	counts, troubles := diagnose(c, []client.ServerStatus{exposed, empty(1), empty(2)})
	saidOfIt := slices.ContainsFunc(troubles, func(t Trouble) bool { return t.Condition == Empty && t.Server == c.Member(seats[0]).Name })
	if counts[Empty] != 1 || counts[Leaderless] != 0 || saidOfIt || neededAmendment(troubles) != "" {
		t.Errorf("counts %v, troubles %v", counts, troubles)
	}
	for name, servers := range map[string][]client.ServerStatus{
		"one has a log":   {exposed, empty(1), {ID: seats[2], Reachable: true}},
		"one is down":     {{ID: seats[0]}, empty(1), empty(2)},
		"two are exposed": {exposed, empty(1), {ID: seats[2], State: "exposed"}},
	} {
		if counts, _ := diagnose(c, servers); counts[Empty] != 0 {
			t.Errorf("%s, and the shard is called empty", name)
		}
	}
}
