package charter_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

func TestAHandoverNeedsEnoughOldCouncillorsToTellTheTime(t *testing.T) {
	for _, want := range []struct {
		rules, inPlace, absent int
		isRefused              bool
	}{
		{charter.FifthRules, 3, 0, false}, {charter.FifthRules, 4, 0, true},
		{charter.FifthRules, 1, 2, false}, {charter.FifthRules, 2, 2, true},
		{charter.FourthRules, 7, 0, false}, {charter.FourthRules, 7, 1, true},
	} {
		c, _ := chartertest.New(8, 8, 0, 1, func(d *charter.Draft) { d.Rules = uint16(want.rules) })
		var changes []charter.Change
		for i, id := range c.Councillors()[:want.inPlace] {
			changes = append(changes, charter.Change{Kind: charter.RotateKey, Name: c.Member(id).Name, Key: chartertest.Key(fmt.Sprint("new", i)).Public().String()})
		}
		err := chartertest.Amended(c, changes...).CheckHandover(c.Councillors()[8-want.absent:]...)
		if (err != nil) != want.isRefused {
			t.Errorf("%+v gives %v", want, err)
		}
	}
}
