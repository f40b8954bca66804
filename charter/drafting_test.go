package charter_test

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

func TestSlipsAreNotSigned(t *testing.T) {
	star, f1 := charter.Rule{Prefix: "f1/*", Write: []string{"f1"}}, chartertest.Key("f1")
	d := chartertest.Draft(4, 4, 1, 1)
	d.Access = []charter.Rule{star}
	refused(t, drafting.Sign(d, f1), "no wildcards")
	d.Access, d.Servers[2].Address = nil, "0.0.0.0:7000"
	refused(t, drafting.Sign(d, f1), "s3, 0.0.0.0:7000")

	c, _ := chartertest.New(4, 4, 1, 1)
	moved := chartertest.RotateKey(c, "s1")
	moved.Address = "[::]:7000"
	refused(t, drafting.SignAmendment(c, &charter.Amendment{Number: 1, Changes: []change{rules(star)}}, f1), "no wildcards")
	refused(t, drafting.SignAmendment(c, &charter.Amendment{Number: 1, Changes: []change{moved}}, f1), "to listen on")
}

func TestARightOnlyToCreateThatLimitsNobodyIsNotSigned(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	d, f1 := chartertest.Draft(4, 4, 1, 1), chartertest.Key("f1")
	for _, writer := range []string{"*", "f1", "c1"} {
		d.Access = []charter.Rule{{Prefix: "settled/", Create: []string{"c1"}, Write: []string{writer}}}
		refused(t, drafting.Sign(d, f1), "can change and delete too")
		refused(t, drafting.SignAmendment(c, &charter.Amendment{Number: 1, Changes: []change{rules(d.Access...)}}, f1), "can change and delete too")
	}
	d.Access = []charter.Rule{{Prefix: "settled/", Create: []string{"*", "f1"}, Write: []string{"c1"}}}
	if err := drafting.Sign(d, f1); err != nil {
		t.Errorf("one client may correct what all create: %v", err)
	}
}

func TestASlipThatWasSignedStillOpensAndMayStay(t *testing.T) {
	d := chartertest.Draft(4, 4, 1, 1)
	d.Access, d.Servers[0].Address, d.Signatures = []charter.Rule{{Prefix: "f1/*"}}, "0.0.0.0:7000", map[string]string{}
	union, _ := d.Union()
	for _, f := range d.Firms {
		signature := chartertest.Key(f.Name).Sign(keys.ForCharter, wire.Hash{}, union)
		d.Signatures[f.Name] = hex.EncodeToString(signature[:])
	}
	c, err := charter.Parse(d.Encode())
	if err != nil {
		t.Fatal(err)
	}
	c = chartertest.Amended(c, rules(d.Access[0], charter.Rule{Prefix: "f2/"}), chartertest.AddServer("s5", "f1"))
	if said := drafting.OpenKeys(c.Access()); !strings.HasPrefix(said[len(said)-1], `Warning: access rule "f1/*"`) {
		t.Errorf("signers are told %q", said)
	}
}

func TestSignersAreToldWhichKeysStayOpen(t *testing.T) {
	got := drafting.OpenKeys([]charter.Rule{{Prefix: "f1/", Read: []string{"*"}, Write: []string{"f1"}}, {Prefix: "f1/own/", Read: []string{"f1"}}, {Prefix: "in/", Write: []string{"f1", "*"}}})
	if want := []string{
		`Every client of every firm may read and write every key, unless the rule for "f1/" or "in/" applies.`,
		`Every client of every firm may read every key that starts with "f1/", unless the rule for "f1/own/" applies.`,
		`Every client of every firm may write every key that starts with "in/".`,
	}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	want, _ := chartertest.New(4, 4, 1, 1, func(d *draft) { d.Name = "Société" })
	saved := func(text string) []string {
		text = strings.ReplaceAll(text, "\n", "\r\n")
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		return []string{text, "\ufeff" + text, wide}
	}
	for i, file := range saved(string(want.File())) {
		if c, err := charter.Parse([]byte(file)); err != nil || c.Union() != want.Union() {
			t.Errorf("charter %d is of another union, or %v", i, err)
		}
	}
	for i, file := range saved("[\n{\"prefix\": \"é/\", \"write\": [\"f1\"]}]\n") {
		if got, err := charter.ParseRules([]byte(file)); err != nil || got[0].Prefix != "é/" || got[0].Write[0] != "f1" {
			t.Errorf("rules %d are %v: %v", i, got, err)
		}
	}
}

func TestNoRulesFileOpensKeysByAccident(t *testing.T) {
	for file, want := range map[string]string{
		``:                                   "unexpected end",
		`null`:                               "must be a list",
		`[null]`:                             "must be an object",
		`[{"write": ["*"]}]`:                 `column 2: field "prefix" is missing`,
		`[{"prefix": null, "write": ["*"]}]`: `column 13: "prefix" must be text`,
		`[], "name": "x"`:                    "column 3",
	} {
		_, err := charter.ParseRules([]byte(file))
		refused(t, err, want)
	}
}
