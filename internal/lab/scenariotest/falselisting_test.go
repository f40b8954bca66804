package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// A3501. The two lie while the reader does not hear the third, and are honest before and after.
func TestTwoColludersFalseListingIsProven(t *testing.T) {
	knownbug.Open(t, "A3501", "a colluder is proven guilty")
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle takes both for honest
		listOften := func() {
			for range 50 {
				s.expectListing(0, "k=old")
			}
		}
		listOften()
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			told, ok := f.(*frame.Claims)
			switch {
			case !ok || len(told.Claims) == 0:
				return f
			case from == c:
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
		s.await("a colluder is proven guilty", time.Minute, func() bool { return slices.ContainsFunc(ids{a, b}, s.Node(c).Docket().IsExposed) })
	})
}
