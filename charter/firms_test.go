package charter_test

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/keys"
)

func removeFirm(name string) change    { return change{Kind: charter.RemoveFirm, Name: name} }
func setTerm(name, term string) change { return change{Kind: charter.SetTerm, Name: name, Term: term} }

// certified has the council take an amendment, whatever signatures it has.
func certified(c *charter.Charter, a *charter.Amendment) []byte {
	return charter.Certify(a.Encode(), chartertest.Decide(c, 1, c.Leaf(a))[0])
}

// adoptedWith has the holders of some keys sign the next amendment, each under the name of its firm.
func adoptedWith(c *charter.Charter, signers string, changes ...change) error {
	a := &charter.Amendment{Number: c.Version() + 1, Changes: changes}
	for name := range strings.FieldsSeq(signers) {
		if err := drafting.SignAmendment(c, a, chartertest.Key(name)); err != nil {
			return err
		}
	}
	_, err := c.Amend(certified(c, a))
	return err
}

func TestQuorumFollowsTheFirms(t *testing.T) {
	five, _ := chartertest.New(5, 5, 5, 10)
	six := chartertest.Amended(five, chartertest.AddFirm("f6"), chartertest.AddCouncillor("f6"))
	four := chartertest.Amended(five, removeFirm("f1"))
	rotated := chartertest.Amended(five, chartertest.RotateFirmKey("f1", 1))
	some := setTerm("patience", "3s")
	for _, c := range []struct {
		charter *charter.Charter
		signers string
		changes []change
		refusal string
	}{
		{five, "f1 f2 f3 f4", []change{chartertest.AddFirm("f6"), chartertest.AddCouncillor("f6")}, ""},
		{five, "f1 f2 f3 f4 f5", []change{chartertest.AddFirm("f6"), chartertest.AddCouncillor("f6"), chartertest.AddServer("s6", "f6")}, "by the next amendment"},
		{five, "f1 f2 f3 f4 f5", []change{chartertest.AddFirm("s1")}, "already"},
		{six, "f1 f2 f3 f4", []change{some}, "4 of the 5"},
		{six, "f1 f2 f3 f4 f6", []change{chartertest.AddServer("s6", "f6")}, ""},
		{six, "f1 f2 f3 f4 f5", []change{chartertest.AddServer("s6", "f6")}, "f6 must sign"},
		{five, "f2 f3 f4 f5", []change{removeFirm("f1")}, ""},
		{four, "f2 f3 f4", []change{some}, ""},
		{four, "f1 f2 f3", []change{some}, "has left"},
		{four, "f2 f3 f4 f5", []change{chartertest.AddServer("s6", "f1")}, "has left"},
		{four, "f2 f3 f4 f5", []change{removeFirm("f2")}, "at least 4"},
		{five, "f2 f3 f4 f5", []change{chartertest.RotateFirmKey("f1", 1)}, "with the old one"},
		{rotated, "f1' f2 f3 f4", []change{some}, ""},
		{rotated, "f1 f2 f3 f4", []change{some}, "former key"},
	} {
		if err := adoptedWith(c.charter, c.signers, c.changes...); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%v, signed by %s: %v", c.changes, c.signers, err)
		}
	}
}

// What a firm signed under a key or a membership that has ended must count for nothing.
func TestFormerKeysOfFirmsSignNothing(t *testing.T) {
	five, _ := chartertest.New(5, 5, 5, 10)
	for _, end := range []change{removeFirm("f1"), chartertest.RotateFirmKey("f1", 1)} {
		c := chartertest.Amended(five, end)
		a := &charter.Amendment{Number: 2, Changes: []change{setTerm("patience", "3s")}}
		if err := drafting.SignAmendment(c, a, chartertest.Key("f2"), chartertest.Key("f3"), chartertest.Key("f4"), chartertest.Key("f5")); err != nil {
			t.Fatal(err)
		}
		next, err := c.Amend(certified(c, a))
		if err != nil {
			t.Fatal(err)
		}
		forged := &charter.Amendment{Number: 2, Changes: a.Changes, Signatures: maps.Clone(a.Signatures)}
		signature := chartertest.Key("f1").Sign(keys.ForAmendment, c.Union(), next.Hash())
		forged.Signatures["f1"] = hex.EncodeToString(signature[:])
		if _, err := c.Amend(certified(c, forged)); err == nil {
			t.Errorf("after %s the old key still signs", end.Kind)
		}
	}
}

func TestSeatsFollowTheFirms(t *testing.T) {
	c, _ := chartertest.New(4, 8, 4, 60)
	c = chartertest.Amended(c, chartertest.AddFirm("f5"), chartertest.AddCouncillor("f5"))
	c = chartertest.Amended(c, chartertest.AddServer("s9", "f5"), chartertest.AddServer("s10", "f5"))
	c = chartertest.Amended(c, removeFirm("f1"))
	c, err := charter.Parse(c.File())
	if err != nil {
		t.Fatal(err)
	}
	seats := map[string]int{}
	for shard := range charter.Shard(c.Shards()) {
		var firms []string
		for _, id := range c.Home(shard) {
			firms = append(firms, c.FirmName(c.Member(id).Firm))
			seats[firms[len(firms)-1]]++
		}
		if slices.Sort(firms); len(slices.Compact(firms)) != charter.Seats {
			t.Fatalf("shard %d is to be held by %v", shard, firms)
		}
	}
	if seats["f1"] != 0 || seats["f5"] < 40 || c.May(c.Named("c1").ID, charter.Read, []byte("k")) {
		t.Errorf("the seats are dealt as %v, and c1 is %v", seats, c.Named("c1").Standing)
	}
}

func TestTermsCanBeAmended(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 4)
	c := chartertest.Amended(founded, setTerm("retention", "48h"), setTerm("patience", "2s"), setTerm("absence", "1h"), setTerm("rules", "11"))
	if l := c.Limits(); l.Retention != 48*time.Hour || l.Patience != 2*time.Second || l.Absence != time.Hour || c.Rules() != 11 {
		t.Errorf("the limits are %+v and the rules %d", l, c.Rules())
	}
	if c.At(0).Limits() != founded.Limits() || c.At(0).Rules() != charter.FirstRules {
		t.Error("the past has changed")
	}
	for _, ch := range []change{setTerm("retention", "-1h"), setTerm("patience", "0s"), setTerm("absence", "soon"), setTerm("rules", "11"), setTerm("rules", "10"), setTerm("shards", "8")} {
		if _, err := c.Amend(chartertest.Amend(c, ch)); err == nil {
			t.Errorf("%s may be %s", ch.Name, ch.Term)
		}
	}
}
