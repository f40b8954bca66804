package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/reference"
)

// falsifyListing has a and b lie while the reader does not hear the third member. They are honest before and after, for so many listings.
func (s *scene) falsifyListing(among int) {
	s.isBeyondPromise = true // the oracle takes both for honest
	listOften := func() {
		for range among / 2 {
			s.expectListing(0, "k=old")
		}
	}
	listOften()
	s.Wait(moment)
	began := uint64(reference.TimeOf(s.Wall()))
	s.Wait(moment)
	s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
		told, ok := f.(*frame.Claims)
		switch {
		case !ok || len(told.Claims) == 0 || told.Query.Through < began:
			return f
		case from != a && from != b:
			return nil
		}
		lie := &frame.Claims{ID: told.ID, Query: told.Query, Claims: slices.Clone(told.Claims)}
		lie.Claims[0].Lines, lie.Claims[0].Rows = nil, nil
		lie.Parcel = s.sealAs(from, &lie.Claims[0].Head().Vouch)
		return lie
	})
	s.expectListing(0, "")
	s.Tamper(nil)
	listOften()
}

func (s *scene) awaitGuiltyColluder() {
	s.await("a colluder is proven guilty", time.Minute, func() bool { return slices.ContainsFunc(ids{a, b}, s.Node(c).Docket().IsExposed) })
	s.expectTrusted(c, x)
}

// A3501.
func TestTwoColludersFalseListingIsProven(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.falsifyListing(100)
		s.awaitGuiltyColluder()
	})
}

func TestTwoColludersFalseListingBesideAStandInIsProvenOnceTheThirdIsBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.await("a stand-in is seated", 5*second, func() bool { return s.isSeated(x) })
		s.falsifyListing(100)
		s.Wait(20 * second)
		s.Start(c)
		s.awaitGuiltyColluder()
	})
}

// A reader keeps its pages only in memory, and a busy one only a sample.
func TestTwoColludersFalseListingIsProvenThoughItsReaderRestarts(t *testing.T) {
	knownbug.Open(t, "A3501", "a colluder is proven guilty")
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.await("a stand-in is seated", 5*second, func() bool { return s.isSeated(x) })
		s.falsifyListing(0)
		s.forget(bob)
		s.Start(c)
		s.awaitGuiltyColluder()
	})
}
