package drafting_test

import (
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestLongAmendmentsLeaveACharterThatCanBeRead(t *testing.T) {
	knownbug.Open(t, "C2251", "amendments: not a charter")
	labtest.Long(t)
	c, _ := chartertest.New(4, 4, 1, 1)
	change := charter.Change{Kind: charter.SetAccess}
	for i := range 4000 {
		change.Rules = append(change.Rules, charter.Rule{Prefix: fmt.Sprint(i), Read: slices.Repeat([]string{charter.Everyone}, 25)})
	}
	for range 56 {
		if drafting.CheckAmendment(c, &charter.Amendment{Number: c.Version() + 1, Changes: []charter.Change{change}}) == nil {
			c = chartertest.Amended(c, change)
		}
	}
	if _, err := charter.Parse(c.File()); err != nil || c.Version() == 0 {
		t.Errorf("after %d amendments: %v", c.Version(), err)
	}
}
