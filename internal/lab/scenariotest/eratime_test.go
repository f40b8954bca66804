package scenariotest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// datedBy returns a `recover` as a machine would draft it whose clock is so far ahead.
func (s *scene) datedBy(skew time.Duration, change charter.Change) charter.Change {
	change.Term = s.Wall().Add(skew).Format(time.RFC3339)
	return change
}

// W2026: the `recover` is dated before the write that it loses.
func TestADraftersSlowClockHidesNoRecoveryFromReaders(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		old := s.backUp(b)
		cut := s.put(alice, "k", "lost")
		s.wipe(a, b, c)
		s.StartOn(b, old)
		s.amend(s.datedBy(-5*time.Minute, s.advice()[0]))
		s.awaitEra()
		s.put(alice, "later", "kept")
		since := s.expectListing(0, "k=old later=kept")
		for _, id := range union.Home(0) { // in the end no member has seen the era begin
			if l, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: cut}); !errors.Is(err, session.ErrCompacted) {
				s.Fatalf("a listing at the revision of the lost write gives %+v, %v", l, err)
			}
			s.expectListing(since, "k=old later=kept")
			s.expectWhole()
			s.wipe(id)
			s.expectWhole()
		}
	})
}

// W2026: a member's clock is as slow as the drafter's, in each seat of the new era in turn.
func TestTwoSlowClocksHideNoRecoveryFromReaders(t *testing.T) {
	t.Parallel()
	for seat := range charter.Seats {
		t.Run(fmt.Sprint("seat", seat), func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) { s.backdateARestore(seat) })
		})
	}
}

// backdateARestore loses a write by a `recover` that is dated before it. The clocks in some seats of the new era are as slow.
func (s *scene) backdateARestore(slowSeats ...int) (cut uint64) {
	const slow = -5 * time.Minute
	old := s.backUp(b)
	cut = s.put(alice, "k", "lost")
	s.wipe(a, b, c)
	s.StartOn(b, old)
	change := s.datedBy(slow, s.advice()[0])
	for _, seat := range slowSeats {
		s.SetClock(union.Named(change.Seats[seat]).ID, slow)
	}
	s.Wait(second)
	s.amend(change)
	s.awaitEra()
	for _, id := range servers {
		s.SetClock(id, 0)
	}
	s.Wait(5 * second)
	if l, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: cut}); !errors.Is(err, session.ErrCompacted) {
		s.Fatalf("a listing at the revision of the lost write gives %+v, %v", l, err)
	}
	s.expectListing(0, "k=old")
	return cut
}

// W2026 and H2030: a fast clock would stop the shard's transactions, and under older rules a slow one would mislead its readers.
func TestARecoverFromAWrongClockIsHeldBack(t *testing.T) {
	newer, _ := chartertest.New(7, 7, 2, 1, func(d *charter.Draft) { d.Rules = charter.FourthRules })
	older, _ := chartertest.New(7, 7, 2, 1, func(d *charter.Draft) { d.Rules = charter.FourthRules - 1 })
	play(t, sim.Setting{}, func(s *scene) {
		old := s.backUp(b)
		s.wipe(a, b, c)
		s.StartOn(b, old)
		advised, status := s.advice()[0], s.status()
		for _, draft := range []struct {
			under     *charter.Charter
			skew      time.Duration
			isRefused bool
		}{
			{newer, 0, false}, {newer, -time.Minute, false}, {newer, time.Minute, true}, {newer, -2 * time.Hour, true},
			{older, 0, false}, {older, -time.Minute, true},
		} {
			if err := status.CheckRecoveries(chartertest.Amended(draft.under, s.datedBy(draft.skew, advised))); (err != nil) != draft.isRefused {
				s.Errorf("under rules %d, a clock that is %v ahead gives: %v", draft.under.Rules(), draft.skew, err)
			}
		}
		s.recoverAsAdvised()
		s.expect(bob, "k", "old")
	})
}

// H3368.
func TestARestartAfterARestoreCompactsNothing(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.loseAllSince(func() { s.put(alice, "k", "lost") })
		s.put(alice, "k", "first")
		s.awaitHome()
		s.Wait(5 * second)
		revision := s.put(alice, "k", "new")
		s.expectListing(revision, "k=new")
		s.Wait(90 * second)
		s.Kill(servers...)
		s.Start(servers...)
		s.put(alice, "k", "newer")
		if _, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: revision}); err != nil {
			s.Fatal("after the restarts:", err)
		}
		s.expectListing(revision, "k=new")
	})
}
