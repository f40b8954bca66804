package charter_test

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

// Whoever knows of a later move can tell that a waiver is late. All adopt it alike, whatever moves they know.
func TestLateWaiverIsKnownButStillAdopted(t *testing.T) {
	founded, _ := chartertest.New(5, 5, 1, 1)
	once := chartertest.Moved(founded, 0, 0, 4)
	twice := chartertest.Moved(once, 0, 1, 5)
	for name, c := range map[string]struct {
		change        charter.Change
		timely, moved *charter.Charter
	}{
		"of the founding roster": {founded.Waiver(0, founded.Seats(0)), founded, once},
		"of a later one":         {once.Waiver(0, once.Seats(0)), once, twice},
		"in a restore":           {charter.Change{Kind: charter.Restore, Term: "2030-01-01T00:00:00Z"}, founded, once},
	} {
		a := &charter.Amendment{Number: 1, Changes: []charter.Change{c.change}}
		if before, after := c.timely.CheckTimely(a), c.moved.CheckTimely(a); before != nil || !errors.Is(after, charter.ErrLate) {
			t.Errorf("%s: before the move it gives %v, and after it %v", name, before, after)
		}
		if chartertest.Amended(c.timely, c.change).Roster(0) != chartertest.Amended(c.moved, c.change).Roster(0) {
			t.Errorf("%s: members disagree on the roster", name)
		}
	}
}
