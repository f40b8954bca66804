package main

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
)

func TestAnAuditorChecksTheBooks(t *testing.T) {
	t.Chdir(t.TempDir())
	everyone := []string{charter.Everyone}
	eur := charter.Rule{Prefix: "eur/", Balanced: true, Issuers: []string{"f1"}, Read: everyone, Write: everyone}
	u, ctx := labtest.InProcess(t, 4, 4, 1, 2, func(d *charter.Draft) {
		d.Access = []charter.Rule{
			eur,
			{Prefix: "usd/", Balanced: true, Opening: "5", Read: everyone, Write: everyone},
		}
	}), labtest.Context(t)
	must(0, os.WriteFile("outdated", u.Charter.File(), 0o600))
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "absence", Term: "20m"})
	door := must(gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0"}))
	labtest.Background(t, door.Run)
	g := &transfer.Gateway{URL: "http://" + door.HTTPAddress(), Transport: http.DefaultTransport, Patience: labtest.Patience, Parallel: 2}
	must(g, g.Connect(ctx))
	c := u.Client("c1")
	var revision uint64
	for key, amount := range map[string]int64{"eur/a": 999_999_999_999_999_963, "eur/b": 38} {
		must(c.Put(ctx, []byte(key), []byte("0")))
		revision = must(c.Txn(ctx, client.Txn{Then: []client.Action{{Kind: client.Add, Key: []byte(key), By: amount}}})).Revision
	}
	for path, prefix := range map[string]string{"eur": "eur/", "part": "eur/a", "issued": charter.IssuedPrefix, "all": ""} {
		must(g.Export(ctx, transfer.ExportOptions{Path: path, Prefix: []byte(prefix), Revision: revision}))
	}
	must(g.Export(ctx, transfer.ExportOptions{Path: "later", Prefix: []byte(charter.IssuedPrefix)}))
	export := func(path string, usd charter.Rule) {
		u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{eur, usd}})
		u.Await(func(client.Status) error {
			answer, err := http.Get(g.URL + "/v1/charter")
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			if must(charter.Parse(must(io.ReadAll(answer.Body)))).Version() < u.Charter.Version() {
				return errors.New("the gateway lacks the amendment")
			}
			return nil
		})
		must(g, g.Connect(ctx))
		must(g.Export(ctx, transfer.ExportOptions{Path: path}))
	}
	export("mended", charter.Rule{Prefix: "usd/", Balanced: true, Read: everyone, Write: everyone})
	export("hidden", charter.Rule{Prefix: "usd/", Balanced: true, Opening: "5", Read: []string{"f2"}, Write: []string{"f2"}})
	must(0, os.WriteFile("charter", u.Charter.File(), 0o600))
	for _, c := range []struct {
		charter, files string
		exit           int
		says           string
	}{
		{"charter", "eur issued", exitNoVerdict, `NOT CHECKED: the book "usd/"`},
		{"charter", "eur issued", exitNoVerdict, "hold 1000000000000000001. They opened with 0, and 1000000000000000001 has been issued"},
		{"charter", "mended", exitGenuine, `BALANCED: the accounts under "usd/"`},
		{"charter", "hidden", exitNoVerdict, `NOT CHECKED: the book "usd/"`},
		{"charter", "all eur", exitInvalid, `NOT BALANCED, by -5: the accounts under "usd/"`},
		{"charter", "eur", exitNoVerdict, "sums the issues"},
		{"charter", "part issued", exitNoVerdict, "all the accounts"},
		{"charter", "eur later", exitNoVerdict, "one revision"},
		{"outdated", "all", exitNoVerdict, "fetch the newest"},
	} {
		var said strings.Builder
		if exit := run(strings.Fields("--charter "+c.charter+" --books "+c.files), &said, &said); exit != c.exit || !strings.Contains(said.String(), c.says) {
			t.Errorf("%s: exit %d, want %d and %q in:\n%s", c.files, exit, c.exit, c.says, &said)
		}
	}
	var sum, said strings.Builder
	if exit := run(strings.Fields("--charter charter --sum hidden"), &sum, &said); exit != exitNoVerdict || sum.Len() > 0 || !strings.Contains(said.String(), "hid some keys") {
		t.Errorf("an export with hidden keys has the sum %q, with exit %d:\n%s", &sum, exit, &said)
	}
}
