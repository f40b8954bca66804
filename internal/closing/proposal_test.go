package closing_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/reference"
)

// L197, L1244: a rogue that is named first has the others' consents, which say nothing of an era or a wait.
func TestABaseNeedsTwoOfTheNamedServers(t *testing.T) {
	noon := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)
	for _, test := range []struct {
		rules   uint16
		signs   [charter.Seats]bool
		after   time.Duration
		isTaken bool
	}{
		{3, [...]bool{true, false, false}, 0, true},
		{4, [...]bool{true, false, false}, 0, false},
		{4, [...]bool{false, true, true}, 0, false},
		{4, [...]bool{true, true, false}, 0, true},
		{4, [...]bool{true, false, true}, closing.RecoveryLapse + charter.DefaultLease, true},
		{4, [...]bool{true, true, true}, closing.RecoveryLapse + 2*charter.DefaultLease, false},
	} {
		c, _ := chartertest.New(5, 5, 0, 1, func(d *charter.Draft) { d.Rules = test.rules })
		present, p := epochtest.AtHome(c, 0, 1), closing.Proposal{Next: epochtest.AtHome(c, 0, 2)}
		p.Next.Era, p.Next.Base = 1, reference.Point{}
		change := charter.Change{Kind: charter.Recover, Epoch: 1, Term: noon.Format(time.RFC3339), Base: "empty"}
		for seat, process := range p.Next.Seats {
			change.Seats, p.Backers[seat].Closes = append(change.Seats, c.Called(process.Server)), test.signs[seat]
			p.Backers[seat].By = epochtest.Sign(c, process, p.Statement(seat), true)
		}
		if err := p.Check(charter.NewChecker(chartertest.Amended(c, change)), &present, noon.Add(test.after)); (err == nil) != test.isTaken {
			t.Errorf("%+v gives: %v", test, err)
		}
	}
}
