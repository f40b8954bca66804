package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/server/policy"
)

// A wish is a successor that this member would sign. It stands for a time-out after the policy has last chosen it,
// so that two members whose views change a moment apart still meet.
type wish struct {
	seats epoch.Seats
	at    time.Duration
}

// choose asks the policy for a line-up, asks its servers for their consent, and wishes for it once they have given that.
// The member stops only when a peer has the same wish, and the council is known to be alive. Until then a fault that passes costs nothing.
func (s *standing) choose(v *policy.View, now time.Duration) {
	m := s.m
	next, choice := policy.Decide(v)
	s.needsFill.runWhile(choice == policy.Fill || (v.Full&v.Now.Seats).Len() < 2, now)
	s.wishes = slices.DeleteFunc(s.wishes, func(w wish) bool { return now-w.at > m.srv.Peers.Timeout() })

	// A block costs the council the same for one epoch as for hundreds. So shards that work move only on a beat, together.
	s.awaitsBeat = false
	if beat := Beat(m.srv.Wall()); choice != policy.Change {
		s.stayedOn = beat
	} else if !v.Broken() && beat == s.stayedOn && !s.consents {
		choice, s.awaitsBeat = policy.Stay, true
	}

	isWished := false
	s.changing.runWhile(v.Broken() && m.srv.CouncilIsAlive() && (s.changing.isRunning || choice == policy.Change), now)
	if choice == policy.Change && !m.srv.Leaving && !s.awaitsThird(v, now) {
		if s.isDeadlocked(now) && !v.Recovering {
			s.pursueInPairs(v, now)
		}
		isWished = next.Seats.Has(s.self) && s.pursue(next, now)
	}
	isProposed := false
	if p := m.closer.proposal; p != nil {
		proposed, _ := s.lineup(&p.Next.Seats)
		isProposed = proposed == next
	}
	for i, p := range s.places {
		p.owed.runWhile(isWished && !isProposed && (next.Seats&v.Closers).Has(i), now)
	}
	if v.Recovering && len(s.wishes) > 0 {
		s.stop()
		m.closer.closeAlone(s.recovery(), s.wishes[0].seats)
		return
	}
	s.meetWishes()
}

// pursue asks a line-up's servers for their consent, and reports whether this member now wishes for it.
func (s *standing) pursue(l policy.Lineup, now time.Duration) (isWished bool) {
	seats, consented := s.ask(s.serversOf(l), now)
	mayStop := s.sawStop || s.m.srv.CouncilIsAlive()
	if !s.compareLedgers(now) || !mayStop {
		return false
	}
	isWished = s.wishAsPeers(l, now)
	if consented {
		s.wish(seats, now)
	}
	return isWished || consented
}

// startsTogether reports whether this member has only just started, and so has each other that it has heard.
func (s *standing) startsTogether(now time.Duration) bool {
	return s.isAlone && now-s.began <= startsWithin && !slices.ContainsFunc(s.places, func(p *place) bool {
		return p.report.Report != nil && !p.is(closing.Alone) && s.m.epoch.Seats.Has(p.id)
	})
}

// awaitsThird reports whether the members are starting together, and have not all met. To seat a stand-in at once would cost another epoch.
func (s *standing) awaitsThird(v *policy.View, now time.Duration) (waits bool) {
	for i := range v.Now.Seats.All() {
		waits = waits || v.Failing[i]&v.Now.Seats != 0 || i != s.self && s.places[i].report.Report == nil
	}
	return waits && s.startsTogether(now)
}

// serversOf returns a line-up's servers: the leader, and then the others in the charter's order.
func (s *standing) serversOf(l policy.Lineup) (servers [charter.Seats]charter.ID) {
	list := append(servers[:0], s.places[l.Leader].id)
	for i := range (l.Seats &^ policy.Only(l.Leader)).All() {
		list = append(list, s.places[i].id)
	}
	return [charter.Seats]charter.ID(list)
}

// ask asks some servers for their consent, and returns the processes that have given it, if all have.
func (s *standing) ask(servers [charter.Seats]charter.ID, now time.Duration) (seats epoch.Seats, consented bool) {
	consented = true
	for seat, id := range servers {
		if id == s.m.srv.Self.Server {
			seats[seat] = s.m.srv.Self
			continue
		}
		p := s.places[s.placeOf(id)]
		if p.asked.runWhile(true, now); !p.hasConsented() {
			consented = false
		} else {
			seats[seat] = p.consent.Seal.Process
		}
	}
	return seats, consented
}

// compareLedgers reports whether this member has taken the ledger of each peer that it can reach, if it has restarted.
func (s *standing) compareLedgers(now time.Duration) bool {
	done := true
	for seat, member := range s.m.epoch.Seats {
		p := s.places[s.placeOf(member.Server)]
		if hasNothing := p.is(closing.Lost) && !p.is(closing.HasEnd); p.peer != nil && !p.peer.IsSilent(now) && !hasNothing {
			done = s.m.closer.compare(seat, p.report.Report) && done
		}
	}
	return done
}

// wishAsPeers wishes for whatever a peer does that has the chosen line-up. The peer may hold a consent that has not come here.
func (s *standing) wishAsPeers(chosen policy.Lineup, now time.Duration) (wished bool) {
	for _, p := range s.places {
		if p.report.Report == nil || len(p.report.Wishes) == 0 || !s.m.epoch.Seats.Has(p.id) || !p.isFresh(now) {
			continue
		}
		wishes := p.report.Wishes
		if !s.isDeadlocked(now) {
			wishes = wishes[:1]
		}
		for _, seats := range wishes {
			if l, ok := s.lineup(&seats); ok && l == chosen && slices.Contains(seats[:], s.m.srv.Self) {
				s.wish(seats, now)
				wished = true
				break
			}
		}
	}
	return wished
}

func (s *standing) wish(seats epoch.Seats, now time.Duration) {
	s.wishes = slices.DeleteFunc(s.wishes, func(w wish) bool { return w.seats == seats })
	s.wishes = slices.Insert(s.wishes[:min(len(s.wishes), closing.MaxWishes-1)], 0, wish{seats, now})
}

// meetWishes stops if a peer shares a wish, and signs that successor once the peer has stopped too.
func (s *standing) meetWishes() {
	for _, w := range slices.Backward(s.wishes) {
		for seat, member := range s.m.epoch.Seats {
			p := s.places[s.placeOf(member.Server)]
			if p.report.Report == nil || p.is(closing.Lost) || !slices.Contains(w.seats[:], p.report.By.Seal.Process) || !slices.Contains(p.report.Wishes, w.seats) {
				continue
			}
			if s.stop(); p.is(closing.Stopped) && p.is(closing.HasEnd) {
				s.m.closer.closeWith(seat, p.report.Report, w.seats)
			}
		}
	}
}

func (s *standing) stop() {
	if s.m.state == Open && s.m.epoch.Number > 0 {
		s.stopped.runWhile(true, s.m.srv.Now())
	}
	s.sawStop = true
	s.m.stop()
	s.m.closer.fix()
}

// noteEnd tells the policy what the change has cost.
func (s *standing) noteEnd() {
	if s.stopped.isRunning {
		s.m.srv.Peers.ChangeTook(s.m.srv.Now() - s.stopped.since)
	}
}
