package policy_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server/policy"
)

func lineup(leader, a, b int) policy.Lineup {
	return policy.Lineup{Seats: policy.Only(leader) | policy.Only(a) | policy.Only(b), Leader: leader}
}

func mark(v *policy.View, a, b int, epoch uint64) { v.Marks[a][b], v.Marks[b][a] = epoch, epoch }

func fail(v *policy.View, a, b int) {
	v.Failing[a] |= policy.Only(b)
	v.Failing[b] |= policy.Only(a)
	mark(v, a, b, 9)
}

func down(v *policy.View, a int) {
	for b := range (v.Now.Seats &^ policy.Only(a)).All() {
		fail(v, a, b)
	}
}

func TestDecide(t *testing.T) {
	for name, tc := range map[string]struct {
		edit   func(*policy.View)
		choice policy.Choice
		next   policy.Lineup
	}{
		"all is well":                   {edit: func(*policy.View) {}},
		"the followers are cut apart":   {edit: func(v *policy.View) { fail(v, 1, 2) }},
		"a follower is down":            {func(v *policy.View) { down(v, 2) }, policy.Change, lineup(0, 1, 3)},
		"the leader is down":            {func(v *policy.View) { down(v, 0) }, policy.Change, lineup(1, 2, 3)},
		"so is the first successor":     {func(v *policy.View) { down(v, 0); down(v, 3) }, policy.Change, lineup(1, 2, 4)},
		"one complaint ejects nobody":   {func(v *policy.View) { fail(v, 0, 1) }, policy.Change, lineup(2, 0, 1)},
		"all have restarted":            {func(v *policy.View) { v.Stopped = true }, policy.Change, lineup(0, 1, 2)},
		"a firm has one seat":           {func(v *policy.View) { down(v, 2); v.Firms[3] = v.Firms[1] }, policy.Change, lineup(0, 1, 4)},
		"an empty disk does not lead":   {func(v *policy.View) { v.Stopped, v.Closers, v.Full = true, 0b110, 0b110 }, policy.Change, lineup(1, 0, 2)},
		"two empty disks close nothing": {edit: func(v *policy.View) { v.Stopped, v.Closers = true, 0b100 }, choice: policy.Fill},
		"but a survivor does":           {func(v *policy.View) { v.Recovering, v.Closers, v.Full = true, 0b100, 0b100 }, policy.Change, lineup(2, 0, 1)},
		"one full member is left":       {edit: func(v *policy.View) { v.Now, v.Full = lineup(0, 1, 3), 0b011; down(v, 1) }, choice: policy.Fill},
		"home has caught up":            {func(v *policy.View) { v.Now = lineup(1, 2, 3) }, policy.Change, lineup(0, 1, 2)},
		"home is behind":                {edit: func(v *policy.View) { v.Now, v.Full = lineup(1, 2, 3), 0b110 }},
		"home is marked":                {edit: func(v *policy.View) { v.Now = lineup(1, 2, 3); mark(v, 0, 1, 1); mark(v, 0, 2, 1) }},
		"the oldest mark goes first": {func(v *policy.View) {
			down(v, 2)
			for a := range 2 {
				mark(v, a, 3, 5)
				mark(v, a, 4, 4-uint64(a))
			}
		}, policy.Change, lineup(1, 0, 4)},
	} {
		v := &policy.View{Firms: []charter.Firm{0, 1, 2, 3, 4}, Now: lineup(0, 1, 2), Closers: policy.Home, Full: policy.Home}
		tc.edit(v)
		if next, choice := policy.Decide(v); choice != tc.choice || next != tc.next {
			t.Errorf("%s: the choice is %d, with seats %05b and leader %d", name, choice, next.Seats, next.Leader)
		}
	}
}

func TestAMarkDoublesOnlyAfterItHasLapsed(t *testing.T) {
	var m policy.Mark
	now := time.Duration(0)
	for _, step := range []struct{ after, life time.Duration }{
		{0, 4 * time.Second}, {time.Second, 4 * time.Second}, {5 * time.Second, 8 * time.Second}, {time.Minute, 16 * time.Second}, {time.Hour, 4 * time.Second},
	} {
		now += step.after
		if m.Strike(now, 7, true); m.Epoch(now+step.life-1) != 7 || m.Epoch(now+step.life) != 0 {
			t.Errorf("the mark of %v does not last %v", now, step.life)
		}
	}
}

// run ticks for a while, and returns the time at its end.
func run(ps *policy.Peers, now, length time.Duration, each func(now time.Duration)) time.Duration {
	for end := now + length; now < end; {
		now += 50 * time.Millisecond
		ps.Tick(now)
		each(now)
	}
	return now
}

func TestOwnPauseIsNoEvidence(t *testing.T) {
	ps := policy.Peers{FirmOf: firmOf}
	p := ps.Watch(1, 0)
	now := run(&ps, 0, time.Second, func(now time.Duration) { p.Pinged(now, chain.Incarnation{}, false) }) + time.Minute
	if p.IsSilent(now) || p.IsSilent(run(&ps, now, 400*time.Millisecond, func(time.Duration) {})) {
		t.Error("a peer is silent for the time that this server was paused")
	}
	if !p.IsSilent(run(&ps, now+400*time.Millisecond, 300*time.Millisecond, func(time.Duration) {})) {
		t.Error("a peer is not silent a time-out after the pause")
	}
}

func TestOnlyAPeerThatIsSlowerThanTheRestLags(t *testing.T) {
	for others, lags := range map[time.Duration]bool{5 * time.Millisecond: true, 300 * time.Millisecond: false} {
		ps := policy.Peers{FirmOf: firmOf}
		run(&ps, 0, 11*time.Second, func(now time.Duration) {
			ps.Watch(1, now).Vouched(now, 300*time.Millisecond)
			ps.Watch(2, now).Vouched(now, others)
			ps.Watch(3, now).Vouched(now, others)
		})
		if ps.Watch(1, 0).LagsAsFollower() != lags || ps.Watch(2, 0).LagsAsFollower() || ps.Timeout() != max(4*others, 500*time.Millisecond) {
			t.Errorf("beside peers that take %v, lag is not %v, or the time-out is wrong: %v", others, lags, ps.Timeout())
		}
	}
}

func TestOnlyAFreshMeasureSecondsAComplaint(t *testing.T) {
	ps := policy.Peers{FirmOf: firmOf}
	now := run(&ps, 0, 2*time.Second, func(now time.Duration) {
		ps.Watch(1, now).Vouched(now, 80*time.Millisecond)
		ps.Watch(2, now).Vouched(now, 5*time.Millisecond)
	})
	if p := ps.Watch(1, 0); !p.BeginsToLag(now) || p.LagsAsFollower() {
		t.Error("two slow seconds are no half ground, or are a whole one")
	}
	if now = run(&ps, now, 5*time.Second, func(time.Duration) {}); ps.Watch(1, 0).BeginsToLag(now) {
		t.Error("a peer that is no longer measured still begins to lag")
	}
}

// A receipt waits for the third member's vouch, which its leader may find bearable.
func TestALeaderIsAllowedTwiceTheDelayOfAFollower(t *testing.T) {
	for delay, lags := range map[time.Duration]bool{90 * time.Millisecond: false, 110 * time.Millisecond: true} {
		ps := policy.Peers{FirmOf: firmOf}
		run(&ps, 0, time.Minute, func(now time.Duration) {
			ps.Watch(1, now).Settled(now, delay)
			ps.Watch(2, now).Vouched(now, 5*time.Millisecond)
			ps.Watch(3, now).Vouched(now, 5*time.Millisecond)
		})
		if ps.Watch(1, 0).LagsAsLeader() != lags {
			t.Errorf("with receipts after %v, lag is not %v", delay, lags)
		}
	}
}

// Starved peers are mostly prompt, and now and then stall for longer than the least time-out.
func TestStallsOfAllPeersSoonStopBeingGrounds(t *testing.T) {
	ps := policy.Peers{FirmOf: firmOf}
	lastGround := time.Duration(0)
	now := run(&ps, 0, time.Minute, func(now time.Duration) {
		for id := range charter.ID(5) {
			if p := ps.Watch(id, now); (now+time.Duration(id)*time.Second)%(5*time.Second) > 800*time.Millisecond {
				p.Pinged(now, chain.Incarnation{}, false)
			} else if p.IsSilent(now) {
				lastGround = now
			}
		}
	})
	run(&ps, now, 30*time.Second, func(now time.Duration) {
		for _, p := range ps.All() {
			p.Pinged(now, chain.Incarnation{}, false)
		}
	})
	if lastGround > 5*time.Second || ps.Timeout() != 500*time.Millisecond {
		t.Errorf("a stall was a ground after %v, and 30 s after the last the time-out is %v", lastGround, ps.Timeout())
	}
}

func firmOf(id charter.ID) charter.Firm { return charter.Firm(id % 8) }

func TestOnlyTwoFirmsCanLengthenTheTimeout(t *testing.T) {
	for other, want := range map[charter.ID]bool{9: false, 2: true} {
		ps := policy.Peers{FirmOf: firmOf}
		run(&ps, 0, time.Second, func(now time.Duration) {
			for id := range charter.ID(16) {
				if p := ps.Watch(id, now); id == 1 || id == other {
					p.Overdue()
				}
			}
		})
		if got := ps.Timeout() > 500*time.Millisecond; got != want {
			t.Errorf("with servers 1 and %d overdue, the time-out is %v", other, ps.Timeout())
		}
	}
}

func TestAServerStuttersOnlyBesideFirmsThatDoNot(t *testing.T) {
	for _, c := range []struct {
		slow []charter.ID
		want bool
	}{{[]charter.ID{1, 9}, true}, {[]charter.ID{1, 9, 2, 10}, true}, {[]charter.ID{1, 9, 2, 10, 3, 11}, false}} {
		ps := policy.Peers{FirmOf: firmOf}
		run(&ps, 0, 10*time.Second, func(now time.Duration) {
			for id := range charter.ID(16) {
				if !slices.Contains(c.slow, id) || now%(300*time.Millisecond) == 0 {
					ps.Watch(id, now).Pinged(now, chain.Incarnation{}, false)
				}
			}
		})
		if got := ps.Watch(1, 0).Stutters(); got != c.want || ps.Watch(4, 0).Stutters() {
			t.Errorf("with servers %v slow, the first stutters: %v; or a prompt one does", c.slow, got)
		}
	}
}

func TestAFailedDialMakesNoPeer(t *testing.T) {
	var ps policy.Peers
	peer := ps.Watch(1, 0)
	ps.Closed(1)
	if ps.Closed(2); len(ps.All()) != 1 || !peer.IsSilent(0) {
		t.Errorf("%d servers are watched, and that the first is silent is %v", len(ps.All()), peer.IsSilent(0))
	}
}

func TestAServerStuttersForAsLongAsItIsTheLatest(t *testing.T) {
	ps := policy.Peers{FirmOf: func(id charter.ID) charter.Firm { return charter.Firm(id) }}
	var now time.Duration
	for _, step := range []struct {
		own, others time.Duration
		stutters    bool
	}{{time.Second / 5, 0, true}, {time.Second / 5, time.Second / 10, true}, {time.Second / 5, time.Second / 5, false}} {
		for end := now + 15*time.Second; now < end; now += policy.PingEvery {
			ps.Watch(1, now).Synced(now, 1, step.own)
			ps.Watch(2, now).Synced(now, 1, step.others)
			ps.Tick(now)
		}
		if ps.Watch(1, now).Stutters() != step.stutters {
			t.Errorf("with syncs of %v beside %v, it should be %v that it stutters", step.own, step.others, step.stutters)
		}
	}
}

func TestStallsAreBorneWhileAChangeOfEpochTakesFarLonger(t *testing.T) {
	for _, c := range []struct {
		change, stall time.Duration
		stutters      bool
	}{{time.Second / 20, time.Second / 10, true}, {time.Second / 2, time.Second / 10, false}, {time.Second / 2, 2 * time.Second / 5, true}, {time.Hour, time.Second, true}} {
		ps := policy.Peers{FirmOf: func(id charter.ID) charter.Firm { return charter.Firm(id) }}
		for now := time.Duration(0); now < 10*time.Second; now += policy.PingEvery {
			if ps.ChangeTook(c.change); now > time.Second {
				ps.Watch(1, now).Synced(now, 1, c.stall)
			}
			ps.Watch(2, now).Synced(now, 1, 0)
			ps.Tick(now)
		}
		if got := ps.Watch(1, 0).Stutters(); got != c.stutters {
			t.Errorf("%+v: it is %v", c, got)
		}
	}
}

func TestASlowServerStaysOutForLongerInALargerUnion(t *testing.T) {
	for servers, lasts := range map[int]time.Duration{4: 4 * time.Second, 24: 4 * time.Second, 240: 32 * time.Second, 100_000: 512 * time.Second} {
		var m policy.Mark
		m.Strike(time.Hour, 7, true)
		m.ForSlowness(time.Hour, servers)
		if m.Epoch(time.Hour+lasts-1) != 7 || m.Epoch(time.Hour+lasts) != 0 {
			t.Errorf("among %d servers the mark does not last %v", servers, lasts)
		}
	}
}

func TestOnlyAPeersFirstReturnRestartsAWait(t *testing.T) {
	const s = time.Second
	ps := policy.Peers{FirmOf: firmOf}
	p := ps.Watch(1, 0)
	reconnect := func(now time.Duration) {
		ps.Closed(1)
		p.Pinged(now, chain.Incarnation{1}, false)
	}
	reconnect(1 * s)
	if reconnect(3 * s); p.WaitsFrom(2*s) != 3*s {
		t.Errorf("after one return the wait counts from %v", p.WaitsFrom(2*s))
	}
	if reconnect(5 * s); p.WaitsFrom(2*s) != 2*s || p.WaitsFrom(4*s) != 5*s || p.WaitsFrom(6*s) != 6*s {
		t.Errorf("after two, waits that began at 2, 4 and 6 s count from %v, %v and %v", p.WaitsFrom(2*s), p.WaitsFrom(4*s), p.WaitsFrom(6*s))
	}
}

func TestAServerThatHasOftenCrashedIsTriedAgainWithinAMinute(t *testing.T) {
	var m policy.Mark
	m.Strike(0, 7, true)
	m.ForSlowness(0, 1000)
	for crash := range 12 {
		now := 3*time.Minute + time.Duration(crash)*time.Minute
		if m.Strike(now, 7, true); m.Epoch(now+32*time.Second) != 0 {
			t.Fatalf("the mark of crash %d lasts over 32 s", crash+1)
		}
	}
}
