package charter_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/drafting"
)

type change = charter.Change

func drain(name string) change { return change{Kind: charter.DrainServer, Name: name} }
func evict(name string) change { return change{Kind: charter.EvictServer, Name: name} }
func rules(list ...charter.Rule) change {
	return change{Kind: charter.SetAccess, Rules: list}
}

// everyKind is valid for chartertest.New(5, 6, 2, n).
func everyKind(c *charter.Charter) []change {
	return []change{
		chartertest.AddServer("s7", "f2"), drain("s1"), evict("s2"),
		chartertest.AddClient("c3", "f3"), {Kind: charter.RevokeClient, Name: "c1"}, chartertest.RotateKey(c, "s3"),
		rules(charter.Rule{Prefix: "a/", Read: []string{"*"}, Write: []string{"f3", "c2"}}),
		reseat(1, "s3 s4 s7", "empty"), survive(2, 9, "s2"),
		chartertest.AddFirm("f6"), chartertest.AddCouncillor("f6"),
	}
}

func TestAmendmentsLeaveThePastAlone(t *testing.T) {
	founded, _ := chartertest.New(5, 6, 2, 8)
	file := founded.File()
	c := chartertest.Amended(founded, everyKind(founded)...)
	c = chartertest.Amended(c, change{Kind: charter.EvictServer, Name: "s3", Key: founded.Named("s3").Key.String()}, chartertest.RotateKey(c, "c2"))
	reread, err := charter.Parse(c.File())
	if err != nil || reread.Hash() != c.Hash() || !bytes.Equal(reread.File(), c.File()) {
		t.Fatalf("the file does not give the charter back: %v", err)
	}
	for version, want := range []string{
		"s1 s2 s3 s4 s5 s6 c1 c2 council-f1 council-f2 council-f3 council-f4 council-f5",
		"s1:draining s2:evicted s3:draining s4 s5 s6 c1:revoked c2 council-f1 council-f2 council-f3 council-f4 council-f5 s7 c3 s3 council-f6",
		"s1:draining s2:evicted s3:evicted s4 s5 s6 c1:revoked c2:revoked council-f1 council-f2 council-f3 council-f4 council-f5 s7 c3 s3 council-f6 c2",
	} {
		var got []string
		then := reread.At(version)
		for id := charter.ID(1); then.Member(id) != nil; id++ {
			m := then.Member(id)
			got = append(got, strings.TrimSuffix(fmt.Sprint(m.Name, ":", m.Standing), ":active"))
			if then.WithKey(m.Key.Bytes()) != m || m.Key.Bytes() != chartertest.KeyOf(c, id).Public().Bytes() {
				t.Errorf("version %d: member %d has another key", version, id)
			}
		}
		if strings.Join(got, " ") != want || then.Version() != version {
			t.Errorf("version %d has %v", version, got)
		}
	}
	if !slices.Equal(c.Servers(), []charter.ID{1, 2, 3, 4, 5, 6, 14, 16}) || !slices.Equal(c.Clients(), []charter.ID{7, 8, 15, 18}) {
		t.Errorf("servers %v, clients %v", c.Servers(), c.Clients())
	}
	if m := c.Named("s3"); m.ID != 16 || m.Address != c.Member(3).Address || m.Firm != c.Member(3).Firm {
		t.Errorf("s3 became %+v", m)
	}
	if c.At(3) != nil || c.At(-1) != nil || c.At(0).Hash() != c.Union() || !bytes.Equal(founded.File(), file) {
		t.Error("an answer for what does not exist")
	}
	// Every amendment's signatures depend on this.
	if got := c.Hash().Short(); got != "2d30666c8dcd0a1e" {
		t.Errorf("the encoding of amendments changed: %s", got)
	}
}

func TestAmendmentsFormOneChain(t *testing.T) {
	c0, _ := chartertest.New(5, 6, 2, 8)
	c1, rival := chartertest.Amended(c0, drain("s1")), chartertest.Amended(c0, drain("s2"))
	c2 := chartertest.Amended(c1, evict("s1"))
	all := c2.Amendments(0)
	if len(all) != 2 || len(c2.Amendments(1)) != 1 || c2.Amendments(2) != nil || c2.Amendments(9) != nil {
		t.Fatalf("%d amendments", len(all))
	}
	if again, err := c2.Amend(all[0]); again != c2 || err != nil {
		t.Errorf("an amendment that is held: %v", err)
	}
	if _, err := c0.Amend(all[1]); !errors.Is(err, charter.ErrEarly) {
		t.Errorf("a gap: %v", err)
	}
	if _, err := c2.Amend(rival.Amendments(0)[0]); !errors.Is(err, charter.ErrConflict) {
		t.Errorf("a rival: %v", err)
	}
	_, err := rival.Amend(all[1])
	refused(t, err, "it is for something else")
	elsewhere, _ := chartertest.New(5, 6, 2, 9)
	_, err = elsewhere.Amend(all[0])
	refused(t, err, "it is for something else")

	// A rival without a certificate is anybody's work, and no news of a conflict.
	_, err = c2.Adopt(&charter.Amendment{Number: 1, Changes: []change{drain("s2")}})
	refused(t, err, "has not certified")
	d := c2.Draft()
	d.Amendments = append(d.Amendments, d.Amendments[1])
	_, err = d.Charter()
	refused(t, err, "not numbered")
}

func TestAmendmentNeedsAQuorumWithTheKeysOwnFirm(t *testing.T) {
	c, _ := chartertest.New(4, 4, 4, 8)
	for _, ch := range []change{chartertest.AddServer("s5", "f4"), chartertest.AddClient("c5", "f4"), chartertest.RotateKey(c, "s4"), chartertest.RotateKey(c, "c4"), chartertest.RotateKey(c, "council-f4")} {
		a := &charter.Amendment{Number: 1, Changes: []change{ch}}
		for i, want := range []string{"0 of the 3", "1 of the 3", "2 of the 3", "f4 must sign"} {
			_, err := c.Approved(a.Encode())
			refused(t, err, want)
			drafting.SignAmendment(c, a, chartertest.Key(fmt.Sprint("f", i+1)))
		}
		delete(a.Signatures, "f1")
		if _, err := c.Approved(a.Encode()); err != nil {
			t.Error(err)
		}
		refused(t, drafting.SignAmendment(c, a, chartertest.Key("s1")), "no firm")
		a.Signatures["s1"] = a.Signatures["f2"]
		_, err := c.Approved(a.Encode())
		refused(t, err, "not one of its firms")
	}
}

func TestEveryByteOfAnAmendmentCounts(t *testing.T) {
	c, _ := chartertest.New(5, 6, 2, 8)
	signed := chartertest.Amend(c, everyKind(c)...)
	for i := range signed {
		bent := slices.Clone(signed)
		bent[i] ^= 1 << (i % 8)
		for _, b := range [][]byte{bent, signed[:i]} {
			if _, err := c.Amend(b); err == nil {
				t.Fatalf("accepted with byte %d changed or missing", i)
			}
		}
	}
}

func TestInvalidChanges(t *testing.T) {
	c, _ := chartertest.New(5, 6, 2, 8)
	c = chartertest.Amended(c, evict("s6"), change{Kind: charter.RevokeClient, Name: "c2"})
	key := chartertest.Key("new").Public().String()
	server := func(name, firm, key, address string) change {
		return change{Kind: charter.AddServer, Name: name, Firm: firm, Key: key, Address: address}
	}
	for _, test := range []struct {
		want    string
		changes []change
	}{
		{"from 1 to", nil},
		{"no such change", []change{{Kind: "add-shard"}}},
		{"does not take", []change{{Kind: charter.DrainServer, Name: "s1", Shard: 1}}},
		{"does not take", []change{{Kind: charter.AddClient, Name: "x", Firm: "f1", Key: key, Address: "x:1"}}},
		{"name is already", []change{server("s6", "f1", key, "x:1")}},
		{"name is already", []change{server("f1", "f1", key, "x:1")}},
		{"key is already", []change{server("x", "f1", c.Named("s6").Key.String(), "x:1")}},
		{"key is already", []change{server("x", "f1", key, "x:1"), server("y", "f1", key, "y:1")}},
		{"key is already", []change{{Kind: charter.RotateKey, Name: "s1", Key: chartertest.Key("f1").Public().String()}}},
		{"address is already", []change{server("x", "f1", key, c.Named("s2").Address)}},
		{"not an address", []change{server("x", "f1", key, "[fe80::1%\xff]:1"), drain("x")}},
		{"no firm", []change{server("x", "f9", key, "x:1")}},
		{"not a server", []change{drain("c1")}},
		{"not a client", []change{{Kind: charter.RevokeClient, Name: "s1"}}},
		{"not a server", []change{{Kind: charter.EvictServer, Name: "s1", Key: c.Named("s2").Key.String()}}},
		{"not a server", []change{{Kind: charter.EvictServer, Name: "s1", Key: "zz"}}},
		{"already evicted", []change{drain("s6")}},
		{"already draining", []change{drain("s1"), drain("s1")}},
		{"not an active member", []change{chartertest.RotateKey(c, "s6")}},
		{"not an active member", []change{chartertest.RotateKey(c, "c2")}},
		{"does not listen", []change{{Kind: charter.RotateKey, Name: "c1", Key: key, Address: "x:1"}}},
		{"leaves 3 firms", []change{drain("s1"), evict("s2")}},
		{"no client or firm", []change{rules(charter.Rule{Read: []string{"s1"}})}},
		{"prefix of its own", []change{rules(charter.Rule{}, charter.Rule{})}},
		{"prefix of its own", []change{rules(charter.Rule{Prefix: "\xff"})}},
		{"not a server", []change{evict("council-f1")}},
		{"not a client", []change{{Kind: charter.RevokeClient, Name: "council-f1"}}},
		{"no client or firm", []change{rules(charter.Rule{Credit: []string{"council-f1"}})}},
		{"has 0 councillors", []change{chartertest.AddFirm("f6")}},
		{"has 2 councillors", []change{{Kind: charter.AddCouncillor, Name: "x", Firm: "f1", Key: key, Address: "x:1"}}},
		{"address is already", []change{server("x", "f1", key, c.Named("council-f2").Address)}},
		{"no shard 8", []change{survive(8, 1, "s1")}},
		{"not a server", []change{survive(0, 1, "c1")}},
		{"name one survivor", []change{survive(0, 1, "")}},
		{"name one survivor", []change{{Kind: charter.Recover, Term: noon, Name: "s1", Base: "empty"}}},
		{"not a time", []change{{Kind: charter.Recover, Name: "s1"}}},
		{"a second time", []change{survive(0, 1, "s1"), survive(0, 2, "s2")}},
		{"name 3", []change{reseat(0, "s1 s2", "empty")}},
		{"name 3", []change{reseat(0, "s1 s2 s3 s4", "empty")}},
		{"three firms", []change{reseat(0, "s1 s2 s6", "empty")}},
		{"three firms", []change{reseat(0, "s1 s2 s2", "empty")}},
		{"not a base", []change{reseat(0, "s1 s2 s3", "")}},
		{"not a base", []change{reseat(0, "s1 s2 s3", "7:ab")}},
		{"not a base", []change{reseat(0, "s1 s2 s3", "0:"+key)}},
		{"which is evicted", []change{reseat(0, "s1 s2 s3", "empty"), evict("s3")}},
		{"no such change", []change{{Kind: "close-challenge", Name: "s1"}}},
	} {
		_, err := c.Amend(chartertest.Amend(c, test.changes...))
		refused(t, err, test.want)
	}
}

func TestAccess(t *testing.T) {
	c, _ := chartertest.New(4, 4, 5, 1, func(d *draft) {
		d.Access = []charter.Rule{
			{Prefix: "a/", Read: []string{"*"}, Write: []string{"f1"}},
			{Prefix: "a/secret/", Read: []string{"c2"}, Write: []string{"c3"}},
			{Prefix: "b"},
		}
	})
	c = chartertest.Amended(c, chartertest.RotateKey(c, "c2"), chartertest.AddClient("c6", "f1"), change{Kind: charter.RevokeClient, Name: "c1"})
	c = chartertest.Amended(c, rules(charter.Rule{Read: []string{"c4"}}))
	for _, test := range []struct {
		version          int
		key              string
		readers, writers string
	}{
		{0, "a", "[5 6 7 8 9]", "[5 6 7 8 9]"},
		{0, "a/secret", "[5 6 7 8 9]", "[5 9]"},
		{0, "a/secret/", "[6]", "[7]"},
		{0, "b\xff", "[]", "[]"},
		{1, "", "[7 8 9 14 15]", "[7 8 9 14 15]"},
		{1, "a/1", "[7 8 9 14 15]", "[9 15]"},
		{1, "a/secret/1", "[14]", "[7]"},
		{2, "a/1", "[8]", "[]"},
	} {
		who := func(right charter.Right) string {
			var ids []charter.ID
			for id := range charter.ID(20) {
				if c.At(test.version).May(id, right, []byte(test.key)) {
					ids = append(ids, id)
				}
			}
			return fmt.Sprint(ids)
		}
		if who(charter.Read) != test.readers || who(charter.Write) != test.writers {
			t.Errorf("%+v: %s read and %s write", test, who(charter.Read), who(charter.Write))
		}
	}
	key := []byte("a/secret/" + strings.Repeat("k", 99))
	if n := testing.AllocsPerRun(10, func() { c.At(1).May(7, charter.Write, key) }); n != 0 {
		t.Errorf("May allocates %v times", n)
	}
}

func TestWriteImpliesTheLesserRightsAndNoneImpliesMore(t *testing.T) {
	c, _ := chartertest.New(4, 4, 4, 1, func(d *draft) {
		d.Access = []charter.Rule{{Read: []string{"c1"}, Write: []string{"f2"}, Create: []string{"c3"}, Credit: []string{"f4"}}}
	})
	for name, want := range map[string]string{"c1": "[read]", "c2": "[write create credit]", "c3": "[create]", "c4": "[credit]", "s2": "[]", "council-f2": "[]"} {
		has := slices.DeleteFunc([]charter.Right{charter.Read, charter.Write, charter.Create, charter.Credit}, func(r charter.Right) bool {
			return !c.May(c.Named(name).ID, r, []byte("k"))
		})
		if fmt.Sprint(has) != want {
			t.Errorf("%s may %v, not %s", name, has, want)
		}
	}
}

func TestReadingAllOfAPrefixTakesEveryRuleUnderIt(t *testing.T) {
	c, _ := chartertest.New(4, 4, 2, 1, func(d *draft) {
		d.Access = []charter.Rule{{Prefix: "a/", Read: []string{"*"}}, {Prefix: "a/secret/", Read: []string{"c2"}}, {Prefix: "b/", Read: []string{"f1"}}}
	})
	for prefix, want := range map[string][2]bool{"": {}, "a": {false, true}, "a/secret/x": {false, true}, "a/t": {true, true}, "b/": {true, false}, "c": {true, true}} {
		if got := [2]bool{c.MayReadAll(5, []byte(prefix)), c.MayReadAll(6, []byte(prefix))}; got != want || c.MayReadAll(1, []byte(prefix)) {
			t.Errorf("of %q, c1 and c2 may read all: %v", prefix, got)
		}
	}
}

// FuzzChanges signs whatever it is given, to reach what lies behind the signatures.
func FuzzChanges(f *testing.F) {
	c, _ := chartertest.New(5, 6, 2, 8)
	f.Add((&draft{Pending: &charter.Amendment{Number: 1, Changes: everyKind(c)}}).Encode())
	f.Fuzz(func(t *testing.T, file []byte) {
		d, err := charter.ParseDraft(file)
		if err != nil || d.Pending == nil {
			return
		}
		if next, err := c.Amend(chartertest.Amend(c, d.Pending.Changes...)); err == nil {
			wellPlaced(t, next)
			if again, err := charter.Parse(next.File()); err != nil || again.Hash() != next.Hash() {
				t.Errorf("the file does not give the charter back: %v", err)
			}
		}
	})
}
