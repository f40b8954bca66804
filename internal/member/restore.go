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
// and for the leases of members that hear nothing. journal/leases.md has the argument.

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
	if (m.state == Joining || m.state == Open) && closing.FirstRestore(m.srv.Checker.Charter(), &m.epoch.Epoch) != nil {
		m.stop()
		s.sawStop, s.isAlone = true, true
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
// Until then it does, so that a better disk which comes back overtakes the `recover`.
func (s *standing) hasSignedBase() bool {
	_, isHeld := s.namedBase()
	return isHeld && slices.ContainsFunc(s.m.closer.signed, func(signed *epoch.Successor) bool { return signed.Next.Era == s.restores.Era })
}

// restore carries out a `recover` with a base, if that names this server. The first that it names must hold the base, with its records, and signs first.
func (s *standing) restore(r *charter.Recovery, now time.Duration) {
	m := s.m
	if !slices.Contains(r.Seats[:], m.srv.Self.Server) {
		return
	}
	s.noteSurvivors(r, now)
	hasWaited := s.wait(now) && s.awaited(now) == nil
	base, isHeld := s.namedBase()
	if isHeld {
		mayGetMore := now < m.filler.fillsUntil || m.copy.Final().Index > base.Index && !m.filler.hasAskedAll() && m.state != Frozen
		if seats, consented := s.ask(r.Seats, now); consented && hasWaited && !mayGetMore {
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

func (s *standing) hasRecordsBeyondBase() bool {
	return s.restores != nil && !s.m.filler.isUnproven() && s.m.copy.HeldIndex() > s.restores.BaseIndex
}

// noteSurvivors looks for servers that are heard, and say that they have more than the base.
// Each is waited for, also through its restart or this server's. What it has may be slow to come, or a rogue may withhold it: only the firms can decide which.
func (s *standing) noteSurvivors(r *charter.Recovery, now time.Duration) {
	m, isFirstLook := s.m, !s.noticed.isRunning
	if isFirstLook {
		s.keptAwaited = m.srv.Awaited(&m.epoch.Epoch)
	}
	for _, p := range s.places {
		switch {
		case p.peer == nil || !s.isHeeded(p) || p.report.Report != nil && !s.mayGiveMore(p, reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}):
			p.awaitedUntil = 0
		case !p.peer.IsSilent(now) && p.isFresh(now), isFirstLook && slices.Contains(s.keptAwaited, p.id):
			p.awaitedUntil = now + max(r.Lease, survivorReturnsIn)
		}
	}
	if awaited := s.awaited(now); !slices.Equal(awaited, s.keptAwaited) {
		s.keptAwaited = awaited
		m.srv.KeepAwaited(&m.epoch.Epoch, awaited)
	}
}

// mayGiveMore reports whether a server has records beyond a base, or is a member with its own disk, whose longer ledger may yet be joined to some records.
// A full member counts unless it ends at the base itself: a base with a higher index may lie on a branch that an earlier restore has given up.
func (s *standing) mayGiveMore(p *place, base reference.Point) bool {
	isLonger := p.report.End.Index > base.Index
	switch {
	case !p.is(closing.HasEnd):
		return isLonger
	case p.is(closing.Lost) || !s.m.epoch.Seats.Has(p.id):
		return false
	case p.is(closing.Full):
		return p.report.End != base
	}
	return isLonger && s.namesFirst(s.m.srv.Self.Server) && s.m.filler.mayGleanFrom(p.id)
}

func (s *standing) isHeeded(p *place) bool {
	return !p.peer.Exposed && s.m.srv.Checker.Charter().Member(p.id).Standing != charter.Evicted
}

// awaited returns the servers for which this one holds a `recover` up.
func (s *standing) awaited(now time.Duration) (servers []charter.ID) {
	for _, p := range s.places {
		if now < p.awaitedUntil && s.restores != nil && slices.Contains(s.restores.Seats[:], s.m.srv.Self.Server) {
			servers = append(servers, p.id)
		}
	}
	return servers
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
