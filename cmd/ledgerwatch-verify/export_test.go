package main

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
)

func TestExports(t *testing.T) {
	t.Chdir(t.TempDir())
	u, ctx := labtest.InProcess(t, 4, 4, 1, 2), labtest.Context(t)
	door := must(gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0"}))
	labtest.Background(t, door.Run)
	g := &transfer.Gateway{URL: "http://" + door.HTTPAddress(), Transport: http.DefaultTransport, Patience: labtest.Patience, Parallel: 2}
	must(g, g.Connect(ctx))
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
