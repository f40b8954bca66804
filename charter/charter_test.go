package charter_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/drafting"
)

type draft = charter.Draft

func signed(t testing.TB, d *draft) *draft {
	t.Helper()
	if err := chartertest.Sign(d); err != nil {
		t.Fatal(err)
	}
	return d
}

func refused(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func TestLookups(t *testing.T) {
	c, private := chartertest.New(4, 6, 3, 10)
	if !slices.Equal(c.Servers(), []charter.ID{1, 2, 3, 4, 5, 6}) || !slices.Equal(c.Clients(), []charter.ID{7, 8, 9}) || !slices.Equal(c.Councillors(), []charter.ID{10, 11, 12, 13}) {
		t.Errorf("servers %v, clients %v, councillors %v", c.Servers(), c.Clients(), c.Councillors())
	}
	m := c.Named("c2")
	if m != c.Member(8) || m != c.WithKey(private[8].Public().Bytes()) || !c.Is(8, charter.Client) || c.Is(8, charter.Server) || c.Is(99, charter.Server) || c.FirmName(m.Firm) != "f2" {
		t.Errorf("c2 is %+v", m)
	}
	if want := (charter.Limits{Retention: time.Hour, Patience: 5 * time.Second, Absence: 10 * time.Minute, History: 720 * time.Hour, HistoryWindow: time.Hour, Lease: 10 * time.Minute}); c.Limits() != want {
		t.Errorf("limits %v", c.Limits())
	}
	if c.Member(0) != nil || c.Member(14) != nil || c.Named("f1") != nil || c.WithKey(chartertest.Key("f1").Public().Bytes()) != nil {
		t.Error("found a member that is none")
	}
	for _, s := range []charter.Shard{10, math.MaxUint32} {
		if c.Candidates(s) != nil || c.Home(s)[0] != 0 {
			t.Errorf("shard %d has servers", s)
		}
	}
	if c.FirmName(4) != "" {
		t.Error("an answer for what does not exist")
	}
}

func TestInvalidTerms(t *testing.T) {
	for _, test := range []struct {
		want string
		edit func(*draft)
	}{
		{"give the union a name", func(d *draft) { d.Name = "" }},
		{"give the union a name", func(d *draft) { d.Name = "a\x1b[2J" }},
		{"give the union a name", func(d *draft) { d.Name = "a\xff" }},
		{"at least 4", func(d *draft) { d.Firms = d.Firms[:3] }},
		{"too large", func(d *draft) { d.Servers = make([]charter.DraftMember, charter.MaxServers+1) }},
		{"has no server", func(d *draft) { d.Servers = d.Servers[:3] }},
		{"has 0 councillors", func(d *draft) { d.Councillors = d.Councillors[1:] }},
		{"has 2 councillors", func(d *draft) { d.Councillors[1].Firm = "f1" }},
		{"not an address", func(d *draft) { d.Councillors[0].Address = "" }},
		{"address is already", func(d *draft) { d.Councillors[0].Address = d.Servers[0].Address }},
		{"key is already", func(d *draft) { d.Councillors[0].Key = d.Servers[0].Key }},
		{"shards", func(d *draft) { d.Shards = 0 }},
		{"shards", func(d *draft) { d.Shards = charter.MaxShards + 1 }},
		{"scatter", func(d *draft) { d.Scatter = -1 }},
		{"negative", func(d *draft) { d.Limits.Patience = -1 }},
		{"choose a name", func(d *draft) { d.Servers[0].Name = "../s1" }},
		{"choose a name", func(d *draft) { d.Servers[0].Name = "s1\n" }},
		{"choose a name", func(d *draft) { d.Firms[0].Name = "F1" }},
		{"name is already", func(d *draft) { d.Clients[0].Name = "s1" }},
		{"name is already", func(d *draft) { d.Servers[0].Name = "f1" }},
		{"key is already", func(d *draft) { d.Clients[0].Key = d.Servers[1].Key }},
		{"key is already", func(d *draft) { d.Firms[1].Key = d.Firms[0].Key }},
		{"hexadecimal", func(d *draft) { d.Clients[0].Key = strings.ToUpper(d.Servers[1].Key) }},
		{"hexadecimal", func(d *draft) { d.Clients[0].Key += "00" }},
		{"weak", func(d *draft) { d.Servers[0].Key = "01" + strings.Repeat("0", 62) }},
		{"no firm", func(d *draft) { d.Clients[0].Firm = "f9" }},
		{"does not listen", func(d *draft) { d.Clients[0].Address = "a:1" }},
		{"not an address", func(d *draft) { d.Servers[0].Address = "" }},
		{"not an address", func(d *draft) { d.Servers[0].Address = "127.0.0.1:0" }},
		{"not an address", func(d *draft) { d.Servers[0].Address = "a.example:65536" }},
		{"address is already", func(d *draft) { d.Servers[0].Address = d.Servers[1].Address }},
		{"address is already", func(d *draft) { d.Servers[0].Address, d.Servers[1].Address = "[::1]:1", "[0::1]:1" }},
	} {
		d := chartertest.Draft(4, 5, 2, 8)
		test.edit(d)
		refused(t, d.Validate(), test.want)
	}
}

func TestQuorum(t *testing.T) {
	for firms, quorum := range map[int]int{4: 3, 5: 4, 6: 5, 8: 6, 9: 7} {
		d := chartertest.Draft(firms, firms, 0, 1)
		for i, f := range d.Firms {
			if _, err := charter.Parse(d.Encode()); (err == nil) != (i >= quorum) {
				t.Errorf("%d of %d firms: %v", i, firms, err)
			}
			if err := drafting.Sign(d, chartertest.Key(f.Name), chartertest.Key(f.Name)); err != nil {
				t.Fatal(err)
			}
		}
		refused(t, drafting.Sign(d, chartertest.Key("s1")), "no firm")
	}
}

func TestSignaturesBindEveryTerm(t *testing.T) {
	other := chartertest.Key("other").Public().String()
	for _, edit := range []func(*draft){
		func(d *draft) { d.Name += "x" },
		func(d *draft) { d.Shards++ },
		func(d *draft) { d.Scatter = 5 },
		func(d *draft) { d.Rules = 2 },
		func(d *draft) { d.Limits.Retention = 1 },
		func(d *draft) { d.Limits.Patience = 1 },
		func(d *draft) { d.Limits.Absence = 1 },
		func(d *draft) { d.Access = []charter.Rule{{Prefix: "a"}} },
		func(d *draft) { d.Councillors[3].Key = other },
		func(d *draft) { d.Councillors[3].Address = "x:1" },
		func(d *draft) { d.Firms[3].Key = other },
		func(d *draft) { d.Servers[4].Name = "x" },
		func(d *draft) { d.Servers[4].Firm = "f2" },
		func(d *draft) { d.Servers[4].Key = other },
		func(d *draft) { d.Servers[4].Address = "x:1" },
		func(d *draft) { d.Clients[1].Name = "x" },
		func(d *draft) { d.Clients[1].Firm = "f3" },
		func(d *draft) { d.Clients[1].Key = other },
		func(d *draft) { d.Clients = d.Clients[:1] },
		func(d *draft) { slices.Reverse(d.Servers) },
		func(d *draft) { d.Signatures["f1"] = d.Signatures["f2"] },
	} {
		d := signed(t, chartertest.Draft(4, 5, 2, 8))
		edit(d)
		_, err := charter.Parse(d.Encode())
		refused(t, err, "not on these terms")
	}
}

func TestUnionIgnoresSpelling(t *testing.T) {
	want, _ := chartertest.New(4, 5, 2, 8)
	d := signed(t, chartertest.Draft(4, 5, 2, 8))
	d.Rules, d.Scatter, d.Limits.Retention = charter.FirstRules, charter.DefaultScatter, charter.Duration(charter.DefaultRetention)
	delete(d.Signatures, "f2")
	var file bytes.Buffer
	if err := json.Compact(&file, d.Encode()); err != nil {
		t.Fatal(err)
	}
	if got, err := charter.Parse(file.Bytes()); err != nil || got.Union() != want.Union() {
		t.Errorf("another union, or %v", err)
	}
	// Every signature in a union depends on this.
	if got := want.Union().Short(); got != "bc9b3ecfc87f0257" {
		t.Errorf("the encoding of the terms changed: %s", got)
	}
}

func TestMisleadingFiles(t *testing.T) {
	file := string(signed(t, chartertest.Draft(4, 4, 0, 8)).Encode())
	for _, test := range []struct{ old, new, want string }{
		{`"shards"`, `"master": "f1", "shards"`, "unknown field"},
		{`"shards"`, `"shards": 1, "shards"`, "repeated"},
		{`"councillors"`, `"councilors"`, "unknown field"},
		{`"shards"`, `"Shards"`, "unknown field"},
		{`"shards"`, `"ſhards"`, "unknown field"},
		{`"firm": "f2"`, `"firm": "f1", "firm": "f2"`, "repeated"},
		{`"shards"`, `"limits": {"absence": "a day"}, "shards"`, "not a time"},
		{`"signatures": {`, `"signatures": {"s1": "",`, "not one of its firms"},
		{"\n}\n", "\n}{}", "after top-level value"},
	} {
		_, err := charter.Parse([]byte(strings.Replace(file, test.old, test.new, 1)))
		refused(t, err, test.want)
	}
}

func TestACharterOfTheSecondDesignIsCalledThat(t *testing.T) {
	for _, file := range []string{
		`{"name": "old", "firms": [], "servers": [], "shards": 8, "signatures": {"f1": "00"}}`,
		`{"name": "old", "firms": [], "servers": [], "shards": 8, "limits": {"grace": "48h"}, "signatures": {"f1": "00"}, "moves": ["00"]}`,
	} {
		if _, err := charter.Parse([]byte(file)); !errors.Is(err, charter.ErrSecondDesign) {
			t.Errorf("%s: %v", file, err)
		}
	}
	unfinished := chartertest.Draft(4, 4, 0, 8)
	unfinished.Councillors = nil
	if _, err := charter.ParseDraft(unfinished.Encode()); err != nil {
		t.Errorf("a draft that has no councillors yet: %v", err)
	}
}

func TestDurationsTakeDays(t *testing.T) {
	for text, want := range map[string]string{
		"30d": "30d", "720h": "30d", "1d": "24h0m0s", "1d12h": "36h0m0s", "90m": "1h30m0s",
		"1.5d": "", "d": "", "1h1d": "", "1d-1h": "", "-1d": "", "99999d2000000h": "",
	} {
		var d charter.Duration
		if err := d.Set(text); (err != nil) != (want == "") || err == nil && d.String() != want {
			t.Errorf("%s is read as %v: %v", text, d, err)
		}
	}
}

func TestTheHistoryTermIsSignedAndAmended(t *testing.T) {
	usual, _ := chartertest.New(4, 4, 1, 1)
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Limits.History = charter.Duration(time.Hour) })
	if c.Union() == usual.Union() {
		t.Fatal("the firms have not signed the term")
	}
	amended := chartertest.Amended(c, charter.Change{Kind: charter.SetTerm, Name: "history", Term: "2d"})
	if amended.Limits().History != 48*time.Hour || amended.At(0).Limits().History != time.Hour {
		t.Fatalf("the term is %v, and was %v", amended.Limits().History, amended.At(0).Limits().History)
	}
}
