package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
)

// bypassLeader has the leader of two shards ignore the client, until a few calls have gone through the followers.
func bypassLeader(t *testing.T) (w *world, keys []string) {
	t.Helper()
	w = newWorld(t, 2)
	keys = w.keysOnOneLineup()
	w.onCalls(func(to charter.ID, _ []frame.Call) bool { return to == w.members(0)[0] })
	for range 10 {
		w.do(put(keys[0], "v"))
	}
	return w, keys
}

func TestALeaderIsBypassedInAllItsShardsAndSentFewCopies(t *testing.T) {
	w, keys := bypassLeader(t)
	clear(w.calls)
	for range time.Second / session.TickEvery {
		if o := w.do(put(keys[1], "v")); o.took > 0 {
			t.Fatalf("a call took %v", o.took)
		}
		w.run(session.TickEvery)
	}
	if copies := w.calls[w.members(0)[0]]; copies == 0 || copies > 5 {
		t.Errorf("in a second the leader was sent %d copies", copies)
	}
}

func TestFollowersCannotKeepCallsFromABypassedLeader(t *testing.T) {
	for name, most := range map[string]time.Duration{"say busy": 0, "ignore": 320 * time.Millisecond} {
		w, keys := bypassLeader(t)
		w.onCalls(func(to charter.ID, calls []frame.Call) bool {
			isFollower := to != w.members(0)[0]
			if isFollower && name == "say busy" {
				w.busy(to, calls)
			}
			return isFollower
		})
		if first, second := w.do(put(keys[0], "v")), w.do(put(keys[0], "v")); first.took > most || second.took > 0 {
			t.Errorf("with followers that %s, calls took %v and then %v", name, first.took, second.took)
		}
	}
}

// One shard is offered twice what it answers, in order. The others answer at once, and so earn an overdraft.
func TestAShardThatAloneIsLateGetsNoOverdraft(t *testing.T) {
	const capacity, others = 2, 40
	w := newWorld(t, 2)
	keys, m := w.keysOnOneLineup(), w.members(0)
	w.succeed(1, [3]charter.ID{m[1], m[2], m[0]})
	var queue []frame.Call
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		for _, c := range calls {
			if c.Shard == 0 && to == m[0] {
				queue = append(queue, c)
			} else if c.Shard == 1 {
				w.serveCalls(to, []frame.Call{c})
			}
		}
		return true
	})
	w.do(put(keys[1], "v"))
	for tick := range 150 {
		for range 2 * capacity {
			w.start(get(keys[0]))
		}
		for range others {
			w.start(get(keys[1]))
		}
		if w.run(session.TickEvery); tick > 50 && len(queue) > 45*capacity {
			t.Fatalf("at tick %d the leader has %d calls", tick, len(queue))
		}
		n := min(len(queue), capacity)
		w.serveCalls(m[0], queue[:n])
		queue = queue[n:]
	}
}
