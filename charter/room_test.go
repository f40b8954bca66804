package charter_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// C2251. Long lists of names use up the file's bytes, and short rules the elements that a reader allows.
func TestLongAmendmentsLeaveACharterThatCanBeRead(t *testing.T) {
	labtest.Long(t)
	for _, names := range []int{25, 0} {
		c, _ := chartertest.New(4, 4, 1, 1)
		change := charter.Change{Kind: charter.SetAccess}
		for i := range 4000 {
			change.Rules = append(change.Rules, charter.Rule{Prefix: fmt.Sprint(i), Read: slices.Repeat([]string{charter.Everyone}, names)})
		}
		fits := func(changes ...charter.Change) bool {
			return c.CheckRoom(&charter.Amendment{Number: c.Version() + 1, Changes: changes}) == nil
		}
		for c.Version() < 70 && fits(change) {
			c = chartertest.Amended(c, change)
		}
		file := c.File()
		if _, err := charter.Parse(file); err != nil || len(file) > charter.MaxFile || c.Version() == 0 {
			t.Errorf("after %d amendments, of %d bytes: %v", c.Version(), len(file), err)
		}
		recovery := charter.Change{Kind: charter.Recover, Base: strings.Repeat("0", 100)}
		if !fits(chartertest.RotateKey(c, "s1")) || !fits(slices.Repeat([]charter.Change{recovery}, 2000)...) {
			t.Error("no room is left for a new key, or for a recovery")
		}
	}
}
