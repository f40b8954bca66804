package transfer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/reference"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A union has two clients, and the gateway of c1. It takes a checkpoint each second, so some versions are on disk and some in memory.
type union struct {
	*testing.T
	*labtest.Local
	url    string
	c1     *client.Client
	before func(*http.Request) // is called before each request to the gateway
}

func start(t *testing.T, shards int, rules ...charter.Rule) *union {
	return startWith(t, shards, func(d *charter.Draft) { d.Access, d.Limits.Retention = rules, charter.Duration(4*time.Second) })
}

func startWith(t *testing.T, shards int, terms func(*charter.Draft)) *union {
	u := &union{T: t, before: func(*http.Request) {}, Local: labtest.InProcess(t, 4, 4, 2, shards, terms)}
	g := must(gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0"}))
	labtest.Background(t, g.Run)
	u.url, u.c1 = "http://"+g.HTTPAddress(), u.Client("c1")
	return u
}

func only(name, prefix string) charter.Rule {
	return charter.Rule{Prefix: prefix, Read: []string{name}, Write: []string{name}}
}

func (u *union) RoundTrip(r *http.Request) (*http.Response, error) {
	u.before(r)
	return http.DefaultTransport.RoundTrip(r)
}

func (u *union) gateway() *transfer.Gateway {
	g := &transfer.Gateway{URL: u.url, Transport: u, Patience: labtest.Patience, Parallel: 1}
	return must(g, g.Connect(u.Context()))
}

// records maps keys to their values, or to gone.
type records = map[string]string

const gone = "(deleted)"

func (u *union) write(by *client.Client, changes records) {
	var writes sync.WaitGroup
	for key, value := range changes {
		op := client.Op{Kind: client.Put, Key: []byte(key), Value: []byte(value)}
		if value == gone {
			op.Kind, op.Value = client.Delete, nil
		}
		writes.Go(func() { must(by.Do(labtest.Context(u), op)) })
	}
	writes.Wait()
}

func (u *union) export(o transfer.ExportOptions) string {
	o.Path = filepath.Join(u.TempDir(), "export")
	must(u.gateway().Export(u.Context(), o))
	return o.Path
}

// holds checks that an export is genuine, and has just those records.
func (u *union) holds(path string, want records) *export.Report {
	u.Helper()
	got := records{}
	report := must(must(export.Open(bytes.NewReader(must(os.ReadFile(path))), u.Charter)).ReadAll(func(key []byte, row *export.Row, _ *evidence.History) error {
		if row != nil && !export.IsReserved(key) {
			got[string(key)] = map[reference.Op]string{reference.Put: string(row.Value.Data()), reference.Delete: gone}[row.Write.Op]
		}
		return nil
	}))
	if !maps.Equal(got, want) {
		u.Fatalf("the export has %d keys, and should have %d:\n%.500q\n%.500q", len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
	}
	return report
}

func (u *union) list(prefix, after string) (keys []string) {
	must(u.gateway().List(u.Context(), &transfer.Listing{Prefix: []byte(prefix), After: []byte(after)}, func(some []gateway.Record) error {
		for _, r := range some {
			keys = append(keys, string(r.Key()))
		}
		return nil
	}))
	return keys
}

func (u *union) load(path string) (*transfer.Imported, error) {
	return u.gateway().Import(u.Context(), bytes.NewReader(must(os.ReadFile(path))), nil)
}

func (u *union) refuses(file, why string) {
	u.Helper()
	if _, err := u.gateway().Import(u.Context(), strings.NewReader(file), nil); err == nil || !strings.Contains(err.Error(), why) {
		u.Errorf("importing %.80q gave %v, and should say %q", file, err, why)
	}
}

func isPage(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/page") }

func TestAnExportIsAsOfItsRevisionWhileTheShardChangesAndLosesAServer(t *testing.T) {
	t.Parallel()
	u, random := start(t, 1), rand.New(rand.NewPCG(labtest.Seed(t), 0))
	now, since := records{}, records{}
	change := func(n int) {
		changes := records{}
		for range n {
			key := make([]byte, 1+random.IntN(8))
			for i := range key {
				key[i] = "\x00\x01a\xff"[random.IntN(4)]
			}
			if changes[string(key)] = fmt.Sprint(random.Uint64()); now[string(key)] != "" && now[string(key)] != gone && random.IntN(3) == 0 {
				changes[string(key)] = gone
			}
		}
		u.write(u.c1, changes)
		maps.Copy(now, changes)
		maps.Copy(since, changes)
	}
	change(2000)
	change(500)
	then, leader := maps.Clone(now), u.Charter.Called(u.Charter.Home(0)[0])
	clear(since)
	// A page ends by the clock. On a slow machine, writes before every one would add keys faster than the export passes them.
	rounds := 0
	u.before = func(r *http.Request) {
		if isPage(r) && rounds < 8 {
			rounds++
			u.Stop(leader)
			change(200)
		}
	}
	u.AwaitHome()
	full := u.export(transfer.ExportOptions{})
	u.before = func(*http.Request) {}
	if report := u.holds(full, then); report.Cut != 0 || report.Versions <= len(then) {
		t.Errorf("histories are missing: %+v", *report)
	}
	if report := u.holds(u.export(transfer.ExportOptions{Since: full}), since); report.Cut != 0 {
		t.Errorf("histories are missing from the changes: %+v", *report)
	}
}

func TestAListingIsInOrderAcrossShards(t *testing.T) {
	t.Parallel()
	u, all := start(t, 3), records{"{t}1": "", "{t}2": "", "l": strings.Repeat("x", reference.MaxValue), "\xff\xff": ""}
	for i := range 1800 {
		all[fmt.Sprint("k", i)] = "v"
	}
	u.write(u.c1, all)
	u.write(u.c1, records{"k10": gone})
	delete(all, "k10")
	for _, ask := range [][2]string{{"", ""}, {"k1", ""}, {"k", "k500"}, {"{t}", ""}, {"{t", ""}, {"\xff", ""}, {"none", ""}} {
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(key string) bool { return !strings.HasPrefix(key, ask[0]) || key <= ask[1] })
		if got := u.list(ask[0], ask[1]); !slices.Equal(got, want) {
			t.Errorf("%q lists %d keys, and should list %d", ask, len(got), len(want))
		}
	}
}

func TestAnExportNamesNoKeyThatItsReaderMayNotRead(t *testing.T) {
	t.Parallel()
	u := start(t, 1, only("c2", "b/"), charter.Rule{Prefix: "b/open/", Read: []string{charter.Everyone}, Write: []string{"c2"}})
	visible := records{"a": "1", "b/open/x": "2", "b0": "3"}
	c2 := u.Client("c2")
	u.write(c2, visible)
	u.write(c2, records{"b/hidden-key": "hidden-value", "b/p-hidden": "hidden-value"})
	path := u.export(transfer.ExportOptions{})
	if u.holds(path, visible); bytes.Contains(must(os.ReadFile(path)), []byte("hidden")) {
		t.Error("the export shows what its reader may not read")
	}
	u.holds(u.export(transfer.ExportOptions{Prefix: []byte("b")}), records{"b/open/x": "2", "b0": "3"})

	q := reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: must(u.c1.Snapshot(labtest.Context(t)))}
	if all := must(c2.Range(labtest.Context(t), client.Range{Span: q.Spans[0]})); len(all.Records) != 5 {
		t.Errorf("c2 sees %d keys of 5", len(all.Records))
	}
	must(c2.Page(labtest.Context(t), 0, q, ""))
	if _, err := u.c1.Page(labtest.Context(t), 0, q, ""); !errors.Is(err, client.ErrDenied) {
		t.Errorf("asking for a page of hidden keys gave %v", err)
	}
}

func TestAnInterruptedExportKeepsItsFinishedShards(t *testing.T) {
	t.Parallel()
	u, want := start(t, 3), records{"a": "1", "b": "2", "c": "3", "d": "4", "e": "5"}
	u.write(u.c1, want)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var pages atomic.Int32
	u.before = func(r *http.Request) {
		if r.URL.Path == "/v1/shards/2/page" {
			interrupt()
		} else if isPage(r) {
			pages.Add(1)
		}
	}
	o := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Resume: true}
	_, err := u.gateway().Export(ctx, o)
	if _, absent := os.Stat(o.Path); err == nil || absent == nil {
		t.Fatal("an interrupted export passes for a whole one")
	}
	pages.Store(0)
	must(u.gateway().Export(t.Context(), o))
	if u.holds(o.Path, want); pages.Load() != 0 {
		t.Error("finished shards were read again")
	}
}

func TestAFullImportOnlyCreates(t *testing.T) {
	t.Parallel()
	from, to := start(t, 2), start(t, 3)
	from.write(from.c1, records{"new": "0", "same": "2", "other": "3", "deleted here": "4", "deleted there": "5", "kept": "6", "\xff": "\xfe", "empty": ""})
	from.write(from.c1, records{"new": "1", "deleted there": gone, "kept": gone})
	to.write(to.c1, records{"same": "2", "other": "ours", "deleted here": "4", "kept": "ours"})
	to.write(to.c1, records{"deleted here": gone})
	first := must(to.load(from.export(transfer.ExportOptions{Lines: true})))
	again := must(to.load(from.export(transfer.ExportOptions{})))
	if got := fmt.Sprint(first.Written, first.Deleted, first.Same, first.Kept, again.Written, again.Deleted, again.Same, again.Kept); got != "3 1 1 3 0 0 5 3" {
		t.Errorf("the imports wrote, deleted, found and kept %s", got)
	}
	want := records{"new": "1", "same": "2", "other": "ours", "deleted here": gone, "deleted there": gone, "kept": "ours", "\xff": "\xfe", "empty": ""}
	onward := to.export(transfer.ExportOptions{})
	to.holds(onward, want)
	if pasts := must(to.gateway().Pasts(t.Context(), []byte("new"))); len(pasts) != 1 || len(pasts[0].Versions) != 2 || len(to.list("", "")) != 6 {
		t.Errorf("the key's past is %+v, and the keys are %q", pasts, to.list("", ""))
	}
	must(from.load(onward))
	if pasts := must(from.gateway().Pasts(t.Context(), []byte("new"))); len(pasts) != 2 {
		t.Errorf("after a second move the key's past is %+v", pasts)
	}
}

func TestChangesAreTakenInOrderAndOnlyUnderAClosedPrefix(t *testing.T) {
	t.Parallel()
	from, to := start(t, 2), start(t, 1, only("c1", "a/"), only("c1", "b/"), only("c2", "b/theirs/"))
	from.write(from.c1, records{"a/1": "1", "a/2": "2", "b/1": "1"})
	series, open := []string{from.export(transfer.ExportOptions{Prefix: []byte("a/")})}, from.export(transfer.ExportOptions{Prefix: []byte("b/")})
	for _, changes := range []records{{"a/1": gone, "a/2": "20", "b/1": "10"}, {"a/1": "back", "a/2": gone, "a/3": "3"}} {
		from.write(from.c1, changes)
		series = append(series, from.export(transfer.ExportOptions{Since: series[len(series)-1]}))
	}
	text := func(path string) string { return string(must(os.ReadFile(path))) }
	to.refuses(text(series[1]), "import the full export first")
	must(to.load(series[0]))
	to.refuses(text(series[2]), "in order")
	must(to.load(series[1]))
	must(to.load(series[2]))
	must(to.load(series[2]))
	to.refuses(text(series[1]), "in order")
	must(to.load(open))
	to.refuses(text(from.export(transfer.ExportOptions{Since: open, Lines: true})), "c2 may write")
	to.holds(to.export(transfer.ExportOptions{}), records{"a/1": "back", "a/2": gone, "a/3": "3", "b/1": "1"})
}

func TestABadFileWritesNothing(t *testing.T) {
	t.Parallel()
	u := start(t, 1, only("c2", "theirs/"))
	var good strings.Builder
	for i := range 2 * gateway.MaxItems {
		fmt.Fprintf(&good, `{"key": "k%d", "value": "v"}`+"\n", i)
	}
	for last, why := range map[string]string{
		`{"key": "k7", "value": "v"}`:              "twice",
		`{"key": "x"}`:                             "line 1025",
		`{"key": "x", "value": null}`:              "either",
		`{"key": "x", "value": 7}`:                 "must be",
		`{"key": "x", "vaule": "v"}`:               "unknown field",
		`{"key": "x", "value": "a", "value": "b"}`: "repeated",
		"\xff\xfe\"\x00\x3d\xd8\"\x00":             "cut in half",
		`{"key": "x", "value": "\ud800"}`:          "no character",
		"{\"key\": \"x\", \"value\": \"\xe9\"}":    "UTF-8",
		`{"key": "", "value": "v"}`:                "0 bytes",
		`{"key": "x", "val`:                        "line 1025",
		`{"key": "theirs/x", "value": "v"}`:        "access rules",
	} {
		u.refuses(good.String()+last, why)
	}
	u.refuses("", "empty")
	u.refuses("ledgerwatch export 2\n", "ledgerwatch-convert")
	u.refuses(strings.Repeat("x", 9<<20), "line 1 ")
	header, _, _ := strings.Cut(string(must(os.ReadFile(u.export(transfer.ExportOptions{Lines: true})))), "\n")
	u.refuses(header+"\n"+good.String(), "cut short")
	if report := u.holds(u.export(transfer.ExportOptions{}), records{}); report.Reserved != 0 {
		t.Error("a refused import has left records of its own")
	}
	must(u.gateway().Import(t.Context(), strings.NewReader("\ufeff"+`{"key": "\ud83d\ude00", "value": "\\ud800"}`+"\r\n\r\n"), nil))
	u.holds(u.export(transfer.ExportOptions{}), records{"\U0001F600": `\ud800`})
}

func TestAPageWhoseValuesHaveExpiredIsRefusedAndNeverShort(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 1, 1, func(d *charter.Draft) {
		d.Limits.Retention, d.Limits.History = charter.Duration(time.Second), charter.Duration(2*time.Second)
	})
	c, ctx := u.Client("c1"), labtest.Context(t)
	must(c.Put(ctx, []byte("a"), []byte("then")))
	then := must(c.Snapshot(ctx))
	for range time.Tick(50 * time.Millisecond) {
		must(c.Put(ctx, []byte("a"), []byte("later")))
		record, err := c.GetAt(ctx, []byte("a"), then)
		if errors.Is(err, client.ErrCompacted) {
			return
		}
		if err != nil || record == nil || string(record.Value) != "then" {
			t.Fatalf("the record is %v, with the error %v", record, err)
		}
	}
}

// A firm's programs share a client with its imports, so no access rule can keep them out.
func TestChangesReplaceOnlyWhatAnImportWrote(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	from.write(from.c1, records{"before": "1", "after": "1", "doomed": "1", "removed": "1", "untouched": "1"})
	full := from.export(transfer.ExportOptions{})
	from.write(from.c1, records{"before": "2", "after": "2", "doomed": gone, "removed": "2", "untouched": "2", "new": "2"})
	changes := from.export(transfer.ExportOptions{Since: full})
	must(to.load(full))
	to.write(to.c1, records{"before": "ours", "doomed": "ours", "removed": gone, "new": "ours"})
	first := must(to.load(changes))
	to.write(to.c1, records{"after": "ours"})
	if again := must(to.load(changes)); first.Written != 2 || first.Kept != 4 || again.Written != 0 || again.Kept != 5 {
		t.Errorf("first %+v, and then %+v", first, again)
	}
	to.holds(to.export(transfer.ExportOptions{}), records{"before": "ours", "after": "ours", "doomed": "ours", "removed": gone, "untouched": "2", "new": "ours"})
}
