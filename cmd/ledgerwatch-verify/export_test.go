package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
)

// exporter starts a union of two shards and its gateway, in a folder of its own.
func exporter(t *testing.T) (*labtest.Local, *transfer.Gateway) {
	t.Chdir(t.TempDir())
	u := labtest.InProcess(t, 4, 4, 1, 2)
	door := must(gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0"}))
	labtest.Background(t, door.Run)
	g := &transfer.Gateway{URL: "http://" + door.HTTPAddress(), Transport: http.DefaultTransport, Patience: labtest.Patience, Parallel: 2}
	return u, must(g, g.Connect(labtest.Context(t)))
}

func TestExportsInParts(t *testing.T) {
	u, g := exporter(t)
	c, ctx := u.Client("c1"), labtest.Context(t)
	must(0, os.WriteFile("charter", u.Charter.File(), 0o600))
	var keys [2]string
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		key := fmt.Sprint("n/", i)
		keys[u.Charter.ShardOf([]byte(key))] = key
	}
	hold := func(first, second string) {
		must(c.Put(ctx, []byte(keys[0]), []byte(first)))
		must(c.Put(ctx, []byte(keys[1]), []byte(second)))
	}
	take := func(o transfer.ExportOptions) { must(g.Export(ctx, o)) }
	hold("100", "0")
	take(transfer.ExportOptions{Path: "1", Part: export.Part{Number: 1, Of: 2}})
	hold("30", "70")
	take(transfer.ExportOptions{Path: "2", Part: export.Part{Number: 2, Of: 2}})
	end := must(c.Snapshot(ctx))
	take(transfer.ExportOptions{Path: "1b", Since: "1", Revision: end})
	take(transfer.ExportOptions{Path: "2b", Since: "2", Revision: end})
	take(transfer.ExportOptions{Path: "other", Prefix: []byte("x"), Part: export.Part{Number: 2, Of: 2}, Revision: end})
	take(transfer.ExportOptions{Path: "all", Revision: end})
	for _, c := range []struct {
		line string
		exit int
		says string
	}{
		{"1 2 1b 2b", exitGenuine, "\nWHOLE"},
		{"2 2b 1 1b --json", exitGenuine, `"whole":true`},
		{"1 2 1b 2b --sum", exitGenuine, "100\n"},
		{"1 2 --json", exitNoVerdict, `"whole":false`},
		{"1 2", exitNoVerdict, "may split a transaction"},
		{"1 2 --sum", exitNoVerdict, "different revisions"},
		{"1 1b --sum", exitNoVerdict, "part 2/2 is missing"},
		{"1 1b 2b --records", exitNoVerdict, "2b has only what changed"},
		{"1 1b other --sum", exitNoVerdict, "different keys"},
		{"1 1", exitInvalid, "does not continue"},
		{"all 1b", exitInvalid, "in another way"},
		{"1 --books", exitNoVerdict, "only part 1/2"},
		{"1 --key " + keys[1], exitNoVerdict, "none of these parts"},
		{"1 2 --key " + keys[1], exitGenuine, "put 2 bytes"},
		{"1 2b --key " + keys[1], exitGenuine, "had not changed"},
	} {
		var said strings.Builder
		if exit := run(strings.Fields("--charter charter "+c.line), &said, &said); exit != c.exit || !strings.Contains(said.String(), c.says) {
			t.Errorf("%s: exit %d, want %d and %q in:\n%s", c.line, exit, c.exit, c.says, &said)
		}
	}
}

func TestExports(t *testing.T) {
	u, g := exporter(t)
	ctx := labtest.Context(t)
	c, before := u.Client("c1"), ""
	for _, day := range []string{"monday", "tuesday", "wednesday"} {
		must(c.Put(ctx, []byte("a/1"), []byte(day+" morning")))
		must(c.Put(ctx, []byte("a/1"), []byte(day+" evening")))
		must(g.Export(ctx, transfer.ExportOptions{Path: day, Prefix: []byte("a/"), Since: before}))
		before = day
	}
	must(c.Put(ctx, []byte("a/2"), []byte{0xff}))
	must(g.Export(ctx, transfer.ExportOptions{Path: "thursday", Since: "wednesday"}))
	must(c.Delete(ctx, []byte("a/1")))
	must(g.Export(ctx, transfer.ExportOptions{Path: "friday", Since: "thursday"}))
	for key, balance := range map[string]string{"n/mint": "-1000000000000000000", "n/x": "999999999999999963", "n/y": "37"} {
		must(c.Put(ctx, []byte(key), []byte(balance)))
	}
	must(g.Export(ctx, transfer.ExportOptions{Path: "balanced", Prefix: []byte("n/")}))
	must(c.Delete(ctx, []byte("n/mint")))
	must(c.Put(ctx, []byte("n/y"), []byte("9223372036854775807")))
	must(g.Export(ctx, transfer.ExportOptions{Path: "huge", Since: "balanced"}))
	monday := must(os.ReadFile("monday"))
	for name, content := range map[string][]byte{"charter": u.Charter.File(), "cut": monday[:len(monday)-40], "ours": []byte("monday morning")} {
		must(name, os.WriteFile(name, content, 0o600))
	}
	for _, c := range []struct {
		line string
		exit int
		says string
	}{
		{"monday tuesday wednesday", exitGenuine, "1 records and 0 deleted keys, in 2 versions"},
		{"monday tuesday --key a/1 --value ours", exitGenuine, "is the one that was put"},
		{"tuesday --key a/1 --value ours", exitGenuine, "matches NONE"},
		{"tuesday --key a/1", exitGenuine, "INCOMPLETE"},
		{"monday --key a/2", exitGenuine, "never been written"},
		{"tuesday --key a/2", exitGenuine, "had not changed"},
		{"monday --key b/1", exitNoVerdict, "not of key"},
		{"monday absent", exitNoVerdict, "absent"},
		{"monday wednesday", exitInvalid, "does not continue"},
		{"cut", exitInvalid, "cut short"},
		{"tuesday --records", exitNoVerdict, "a full export"},
		{"huge --sum", exitNoVerdict, "a full export"},
		{"monday --sum", exitNoVerdict, `key "a/1"`},
		{"balanced --sum --records", exitNoVerdict, "Usage"},
	} {
		var said strings.Builder
		if exit := run(strings.Fields("--charter charter "+c.line), &said, &said); exit != c.exit || !strings.Contains(said.String(), c.says) {
			t.Errorf("%s: exit %d, want %d and %q in:\n%s", c.line, exit, c.exit, c.says, &said)
		}
	}
	for files, want := range map[string]string{"balanced": "0\n", "balanced huge": "10223372036854775770\n", "monday": "", "cut": ""} {
		var printed strings.Builder
		if run(strings.Fields("--charter charter --sum "+files), &printed, io.Discard); printed.String() != want {
			t.Errorf("the sum of %s is %q, want %q", files, &printed, want)
		}
	}
	for files, want := range map[string]string{
		"monday tuesday": `{"key":"a/1","revision":"\d+","value":"tuesday evening"}\n`, "monday wednesday": "", "cut": "",
		"monday tuesday wednesday thursday friday": `{"key":"a/2","revision":"\d+","value_base64":"/w=="}\n`,
	} {
		var printed strings.Builder
		if run(strings.Fields("--charter charter --records "+files), &printed, io.Discard); !regexp.MustCompile("^" + want + "$").MatchString(printed.String()) {
			t.Errorf("the records of %s are %q", files, &printed)
		}
	}
}
