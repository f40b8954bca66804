package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/reference"
)

// This file is for a `recover` with a base, which gives writes up. The firms may be wrong that they must.
//
// A member that hears of one stops. If two can still close the epoch they do, which voids it. The servers that it names wait for that,
// and for the leases of members that hear nothing. journal/leases.md has the argument. They also wait for any disk that has more than the base (census.go).

// restoration returns the `recover` with a base that is in force, or nil.
func (s *standing) restoration() *charter.Recovery {
	if r := s.recovery(); r != nil && r.Survivor == 0 && !closing.SilencesMembers(s.m.srv.Checker.Charter(), r, s.m.epoch.Seats.Servers()) {
		return r
	}
	return nil
}

// heedRestore stops a member whose epoch the firms have given up. It does not ask whether that has lapsed or been replaced, as the era may have begun unseen.
func (s *standing) heedRestore() {
	m := s.m
	if !m.isSeated() || closing.FirstRestore(m.srv.Checker.Charter(), &m.epoch.Epoch) == nil {
		return
	}
	if m.state != Stopped {
		m.stop()
		s.sawStop, s.isAlone = true, true
	}
	if s.isHeldBack() {
		m.state = Lost
	}
}

// namedBase returns the base at which a `recover` has this server begin, and whether it can.
func (s *standing) namedBase() (base reference.Point, isHeld bool) {
	r := s.restores
	if r == nil {
		return base, false
	}
	base = reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}
	return base, s.namesFirst(s.m.srv.Self.Server) && s.m.copy.MayBeginAt(base)
}

func (s *standing) namesFirst(id charter.ID) bool {
	return s.restores != nil && s.restores.Seats[0] == id
}

// hasSignedBase reports whether it has signed that it begins there. It then fetches no more: a later receipt would freeze the only copy of the new era's records.
// Until then it does, and again while it holds the `recover` up, so that a better disk which comes back overtakes that.
func (s *standing) hasSignedBase() bool {
	_, isHeld := s.namedBase()
	return isHeld && s.awaited() == nil && slices.ContainsFunc(s.m.closer.signed, func(signed *epoch.Successor) bool { return signed.Next.Era == s.restores.Era })
}

// restore carries out a `recover` with a base, if that names this server. The first that it names must hold the base, with its records, and signs first.
func (s *standing) restore(r *charter.Recovery, now time.Duration) {
	m := s.m
	if !slices.Contains(r.Seats[:], m.srv.Self.Server) {
		return
	}
	if s.census == nil {
		s.census = newCensus(m)
	}
	hasWaited := s.census.step(r, s.wait(now))
	base, isHeld := s.namedBase()
	if isHeld {
		if seats, consented := s.ask(r.Seats, now); consented && hasWaited {
			m.filler.fetch.Cancel()
			m.closer.sign(r.Era, base, seats)
		}
		return
	}
	next := m.closer.newestBy(r.Seats[0], r.Era)
	if hasWaited && r.Lease > 0 && next != nil && next.Base == base && next.Seats.Servers() == r.Seats && slices.Contains(next.Seats[1:], m.srv.Self) {
		m.closer.sign(r.Era, base, next.Seats)
	}
}

// examined returns the `recover` for which it would take a census, or nil.
func (s *standing) examined() *charter.Recovery {
	if s.isHeldBack() && s.m.isSeated() {
		return s.toOpen
	}
	return s.restores
}

// awaited returns the servers for which this one holds a `recover` up.
func (s *standing) awaited() []charter.ID {
	if s.census == nil || s.census.restores != s.examined() {
		return nil
	}
	return s.census.awaited
}

// wait reports whether the old members can neither serve nor close the epoch, as far as anyone can tell.
//
// Attack: a rogue member says that it has lost its disk, so that the era begins before the other two have closed. Defence: only two such words count.
func (s *standing) wait(now time.Duration) (isOver bool) {
	m, union := s.m, s.m.srv.Checker.Charter()
	first := closing.FirstRestore(union, &m.epoch.Epoch)
	hasLeases := s.restores.Lease > 0 && m.epoch.Number > 0
	s.noticed.runWhile(true, now)
	s.unrenewed.runWhile(s.unrenewed.isRunning || m.srv.CouncilHas(first.Era), now)

	lost, stopped, hasRecords := 0, 0, false
	for _, member := range m.epoch.Seats {
		flags := s.flagsOf(member.Server)
		if flags&closing.Lost != 0 {
			lost++
		} else if flags&closing.Full != 0 {
			hasRecords = true
		}
		if flags&closing.Stopped != 0 {
			stopped++
		}
	}
	isUnknown := slices.ContainsFunc(s.places, func(p *place) bool {
		return m.epoch.Seats.Has(p.id) && p.peer != nil && p.report.Report == nil && !p.peer.IsSilent(now)
	})
	switch {
	case lost >= 2 && !hasRecords && !isUnknown:
		return true
	case now-s.noticed.since < closesOnNotice:
		return false
	case !hasLeases || lost >= 2 || stopped >= 2 && !hasRecords:
		return true
	}
	return s.unrenewed.isRunning && now-s.unrenewed.since > union.At(first.Era-1).LeasesLast(m.srv.OldestLease(m.epoch.Seats.Servers()))
}

// flagsOf returns those that a member has last signed in this epoch, or else a later key that speaks for it.
func (s *standing) flagsOf(member charter.ID) (heirs closing.Flags) {
	for i, p := range s.places {
		var flags closing.Flags
		if i == s.self {
			flags = s.flags()
		} else if p.report.Report != nil {
			flags = p.report.Flags
		} else {
			continue
		}
		if p.id == member {
			return flags
		} else if flags&closing.Lost != 0 && s.m.srv.Checker.Charter().Replaces(p.id, member) {
			heirs = flags
		}
	}
	return heirs
}

// speaksForEarlierKey reports whether a `recover` waits for a member whose key is lost, and whose disk or backup this server has.
// Its firm has then said that the old process has ended, just as if it had started the backup under the old key.
func (s *standing) speaksForEarlierKey() bool {
	members := s.m.epoch.Seats.Servers()
	return s.restores != nil && s.m.seat() < 0 && slices.ContainsFunc(members[:], s.m.srv.HasTakenOver)
}
