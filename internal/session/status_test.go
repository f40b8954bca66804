package session_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
)

func (w *world) poll() session.Status {
	w.run(session.TickEvery)
	since := w.s.Poll()
	if w.settle(); !w.s.Polled(since) {
		w.tb.Error("the poll is not over")
	}
	return w.s.Status(since)
}

func TestStatusOfAServingShard(t *testing.T) {
	w := newWorld(t, 1)
	w.replaceLeader(0)
	m := w.members(0)
	w.dead[w.outsider(0)], w.dead[w.union.Charter().Councillors()[0]] = true, true
	w.statuses[m[0]] = &frame.Status{Serving: []charter.Shard{0, 99}, AuditLag: time.Second}
	w.statuses[m[2]] = &frame.Status{Serving: []charter.Shard{0}, Seats: []frame.SeatStatus{{Epoch: 2, State: "open"}, {Shard: 99}}}
	status := w.poll()
	h := status.Shards[0]
	if !h.Serving || h.AtHome || h.Epoch != 2 || h.Members != m || !slices.Equal(h.StandIns, m[2:]) || status.Voting != 3 || status.AuditLag != time.Second {
		t.Errorf("%+v", status)
	}
	for _, server := range status.Servers {
		if server.Reachable == w.dead[server.ID] || (server.Leads == 1) != (server.ID == m[0]) {
			t.Errorf("%+v", server)
		}
	}
}

func TestACouncillorThatGivesNoTimeIsNotCounted(t *testing.T) {
	w := newWorld(t, 1)
	stuck := w.union.Charter().Councillors()[0]
	w.poll()
	w.isTimeless = true
	w.tell(stuck, &frame.Time{Reply: clock.Reply{State: clock.Serving, Number: 7, Reserve: 7}}) // as while its disk hangs
	w.run(3 * clock.Span)
	if status := w.poll(); status.Voting != 3 || !status.Councillors[0].NoTime {
		t.Errorf("%+v", status.Councillors)
	}
	w.isTimeless = false
	w.run(time.Second)
	if status := w.poll(); status.Voting != 4 {
		t.Errorf("once it is back: %+v", status.Councillors)
	}
}

func TestStatusGivesTheTrueCause(t *testing.T) {
	type seats = [3]*frame.SeatStatus
	for want, arrange := range map[session.Cause]func(w *world, m [3]charter.ID, seat seats) (named []charter.ID){
		session.Slow: func(_ *world, m [3]charter.ID, _ seats) []charter.ID { return m[:] },
		session.Frozen: func(_ *world, m [3]charter.ID, seat seats) []charter.ID {
			seat[2].State = "frozen"
			return m[2:]
		},
		session.DisksLost: func(_ *world, m [3]charter.ID, seat seats) []charter.ID {
			seat[1].State, seat[2].State = "lost", "lost"
			return m[1:]
		},
		session.MembersAway: func(w *world, m [3]charter.ID, seat seats) []charter.ID {
			w.dead[m[0]], seat[1].State = true, "lost"
			return m[:1]
		},
		session.NoCouncil: func(w *world, m [3]charter.ID, _ seats) []charter.ID {
			gone := w.union.Charter().Councillors()[:2]
			w.dead[m[0]], w.dead[gone[0]], w.dead[gone[1]] = true, true, true
			return gone
		},
		session.NoThirdFirm: func(w *world, m [3]charter.ID, _ seats) []charter.ID {
			w.dead[m[0]], w.dead[w.outsider(0)] = true, true
			return []charter.ID{m[0], w.outsider(0)}
		},
		session.CutOff: func(w *world, m [3]charter.ID, _ seats) []charter.ID {
			w.dead[m[0]], w.statuses[m[1]].Silent = true, m[2:]
			return m[1:]
		},
		session.Filling: func(w *world, m [3]charter.ID, seat seats) []charter.ID {
			w.dead[m[0]], seat[2].Full, seat[2].Filling = true, false, true
			return m[2:]
		},
		session.Changing: func(w *world, m [3]charter.ID, _ seats) []charter.ID {
			w.dead[m[0]] = true
			return m[1:]
		},
	} {
		t.Run(string(want), func(t *testing.T) {
			w := newWorld(t, 1)
			var seat seats
			for i, id := range w.members(0) {
				w.statuses[id] = &frame.Status{Seats: []frame.SeatStatus{{Epoch: 1, State: "open", Full: true, Stalled: time.Minute}}}
				seat[i] = &w.statuses[id].Seats[0]
			}
			named, c := arrange(w, w.members(0), seat), w.union.Charter()
			h := w.poll().Shards[0]
			mayLoseWrites := want == session.DisksLost || want == session.MembersAway
			if h.Serving || h.Cause != want || strings.Contains(h.Reason, "`recover`") != mayLoseWrites {
				t.Fatalf("%+v", h)
			}
			for _, id := range slices.Concat(c.Servers(), c.Councillors()) {
				if strings.Contains(h.Reason, c.Member(id).Name) != slices.Contains(named, id) {
					t.Errorf("%q is wrong about %s", h.Reason, c.Member(id).Name)
				}
			}
		})
	}
}

func TestRefreshDoesNotWaitLongForASilentServer(t *testing.T) {
	w := newWorld(t, 1)
	w.poll()
	w.run(5 * time.Second)
	w.silent[1] = true
	w.s.Refresh()
	if w.settle(); w.s.Refreshed() {
		t.Error("an old status counts as fresh")
	}
	w.run(session.AnswerIn)
	if servers := w.s.Status(0).Servers; !w.s.Refreshed() || servers[0].Reachable || !servers[1].Reachable {
		t.Errorf("%+v", servers)
	}
}
