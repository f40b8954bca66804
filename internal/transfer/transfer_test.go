package transfer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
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
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A union is real servers on loopback, one of them a liar. Only firm f1 may touch the keys that begin with "f1/".
type union struct {
	*testing.T
	*charter.Charter
	client *client.Client // of f1
	stop   map[charter.ID]func()
	logger *slog.Logger
}

// A liar never gives the page that was asked for: it skips records or versions, leaves out values, or has nothing.
type liar struct {
	*server.Node
	lies int
}

func (l *liar) Handle(from transport.Peer, f frame.Frame) {
	if f, ok := f.(*frame.PageAsk); ok {
		switch l.lies++; l.lies % 3 {
		case 0:
			f.Ask.From[0], f.Ask.Links = f.Ask.From[0]|0xf0, append(f.Ask.Links[len(f.Ask.Links)/2:], replica.Link{})
		case 1:
			f.Ask.Values = false
		case 2:
			f.Shard++
		}
	}
	l.Node.Handle(from, f)
}

func start(t *testing.T, shards int) *union { return startEmpty(t, newCharter(t, shards)) }

func newCharter(t *testing.T, shards int) *charter.Charter {
	c, _ := chartertest.New(4, 4, 2, shards, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "f1/", Read: []string{"f1"}, Write: []string{"f1"}}}
		for i := range d.Servers {
			d.Servers[i].Address = labtest.Address(t)
		}
	})
	return c
}

// startEmpty starts a charter's servers, with no records.
func startEmpty(t *testing.T, c *charter.Charter) *union {
	u := &union{T: t, Charter: c, stop: map[charter.ID]func(){}, logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))}
	for _, id := range c.Servers() {
		cfg := server.Config{Charter: c, Key: chartertest.KeyOf(c, id), Dir: labtest.FounderDir(t, c, id), Logger: u.logger}
		if id == c.Seats(0)[2] {
			cfg.NewCore = func(c server.NodeConfig) (server.Core, error) {
				node, err := server.NewNode(c)
				return &liar{Node: node}, err
			}
		}
		u.stop[id] = labtest.Background(t, func(ctx context.Context) error { return server.Run(ctx, cfg) })
	}
	u.client = must(client.Open(client.Config{Charter: c, Key: chartertest.Key("c1"), Logger: u.logger}))
	t.Cleanup(func() { u.client.Close() })
	return u
}

func (u *union) gateway(name string) *transfer.Gateway {
	g := must(gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key(name), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Logger: u.logger}))
	labtest.Background(u.T, g.Run)
	web := &http.Transport{MaxIdleConnsPerHost: 64}
	u.Cleanup(web.CloseIdleConnections)
	return &transfer.Gateway{URL: "http://" + g.HTTPAddress(), Transport: web, Patience: time.Minute}
}

// each calls do with every key at once.
func (u *union) each(values map[string]string, do func(ctx context.Context, key []byte, value string)) {
	ctx, cancel := context.WithTimeout(u.Context(), time.Minute)
	defer cancel()
	var wg sync.WaitGroup
	for key, value := range values {
		wg.Go(func() { do(ctx, []byte(key), value) })
	}
	wg.Wait()
}

func (u *union) put(values map[string]string) {
	u.each(values, func(ctx context.Context, key []byte, value string) { must(u.client.Put(ctx, key, []byte(value))) })
}

func (u *union) list(g *transfer.Gateway, l *transfer.Listing) (keys []string, err error) {
	err = g.List(u.Context(), l, new(transfer.Meter), func(found [][]byte) error {
		for _, key := range found {
			keys = append(keys, string(key))
		}
		return nil
	})
	return keys, err
}

// holds checks that the union has those records, and no others.
func (u *union) holds(g *transfer.Gateway, values map[string]string) {
	u.Helper()
	if keys := must(u.list(g, &transfer.Listing{Parallel: 2})); !slices.Equal(slices.Sorted(slices.Values(keys)), slices.Sorted(maps.Keys(values))) {
		u.Fatalf("it lists %d keys, and not %d", len(keys), len(values))
	}
	u.each(values, func(ctx context.Context, key []byte, value string) {
		if got := must(u.client.Get(ctx, key)); string(got.Value) != value {
			u.Errorf("%q holds %.20q, and not %.20q", key, got.Value, value)
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// meddling returns a gateway whose answers of one method pass through a function, which is told how many came before.
func meddling(g *transfer.Gateway, method string, meddle func(n int64, answer *http.Response)) *transfer.Gateway {
	var count atomic.Int64
	return &transfer.Gateway{URL: g.URL, Patience: g.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		answer, err := g.Transport.RoundTrip(r)
		if err == nil && r.Method == method {
			meddle(count.Add(1)-1, answer)
		}
		return answer, err
	})}
}

// failing returns a gateway one of whose answers is an error that is not tried again.
func failing(g *transfer.Gateway, method string, at int64) *transfer.Gateway {
	return meddling(g, method, func(n int64, answer *http.Response) {
		if n == at {
			replace(answer, 400, []byte(`{"outcome": "invalid", "error": "interrupted"}`))
		}
	})
}

func replace(answer *http.Response, code int, body []byte) {
	answer.Body.Close()
	answer.StatusCode, answer.Body = code, io.NopCloser(bytes.NewReader(body))
}

func wantError(t *testing.T, says string) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), says) {
			t.Fatalf("want %q, got %v", says, err)
		}
	}
}

func records(n int) map[string]string {
	values := map[string]string{"f1/own": "a private value", "../a b?\n\xff": "", "large": strings.Repeat("x", 1<<20)}
	for i := range n {
		values[fmt.Sprint("trade/", i)] = strings.Repeat(fmt.Sprint(i), 3000)
	}
	return values
}

func TestRecordsMoveToAUnionWithOtherShards(t *testing.T) {
	t.Parallel()
	from, to, ctx, meter := start(t, 2), start(t, 3), t.Context(), new(transfer.Meter)
	source, target, values := from.gateway("c1"), to.gateway("c1"), records(600)
	from.put(map[string]string{"trade/1": "first", "gone": "x"})
	must(from.client.Delete(ctx, []byte("gone")))
	from.put(values)
	from.holds(source, values)

	// An export is interrupted, and its file torn. Then a replica leaves out values, and a root is gone.
	full := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "full"), Parallel: 2}
	wantError(t, "--resume")(failing(source, "POST", 5).Export(ctx, full, meter))
	wantError(t, "--resume")(source.Export(ctx, full, meter))
	partial := full.Path + transfer.PartialSuffix
	must(0, os.Truncate(partial, must(os.Stat(partial)).Size()-10))
	wantError(t, "cut short")(target.Import(ctx, transfer.ImportOptions{Path: partial}, meter))
	full.Resume = true
	var pages atomic.Int64
	report := must(meddling(source, "POST", func(_ int64, answer *http.Response) {
		if answer.StatusCode != http.StatusOK { // there is no page to take values from
			return
		}
		if n := pages.Add(1) - 1; n < 2 {
			page := new(export.Page)
			page.Read(wire.NewReader(must(io.ReadAll(answer.Body))))
			for i := range page.Entries {
				page.Entries[i].HasValue = false
			}
			replace(answer, 200, page.Append(nil))
		} else if n < 4 {
			replace(answer, 404, []byte(`{"outcome": "absent"}`))
		}
	}).Export(ctx, full, meter))
	if want := (export.Counts{Records: int64(len(values)), Deleted: 1, Versions: int64(len(values)) + 3}); report.Counts != want {
		t.Fatal(report)
	}

	// The liar is down for the changes since.
	from.stop[from.Seats(0)[2]]()
	later := map[string]string{"trade/1": "third", "new": "y"}
	from.put(later)
	must(from.client.Delete(ctx, []byte("trade/2")))
	since := transfer.ExportOptions{Path: full.Path + ".2", Since: full.Path}
	if report := must(source.Export(ctx, since, meter)); report.Counts != (export.Counts{Records: 2, Deleted: 1, Versions: 3}) {
		t.Fatal(report)
	}
	wantError(t, "is of union")(target.Export(ctx, transfer.ExportOptions{Path: full.Path + ".3", Since: full.Path}, meter))

	first, second := transfer.ImportOptions{Path: full.Path, Parallel: 64}, transfer.ImportOptions{Path: since.Path, Charter: from.Charter}
	damaged := must(os.ReadFile(full.Path))
	damaged[len(damaged)-200]++
	must(0, os.WriteFile(partial, damaged, 0o600))
	wantError(t, "damaged")(target.Import(ctx, transfer.ImportOptions{Path: partial}, meter))
	wantError(t, "import that first")(target.Import(ctx, second, meter))
	wantError(t, "is from union")(target.Import(ctx, transfer.ImportOptions{Path: full.Path, Charter: to.Charter}, meter))
	wantError(t, `"f1/own"`)(to.gateway("c2").Import(ctx, first, meter))
	if own := must(to.list(target, &transfer.Listing{Prefix: []byte(export.ReservedPrefix)})); len(own) > 0 {
		t.Fatalf("bad input wrote %q", own)
	}
	to.holds(target, nil)

	to.put(map[string]string{"trade/3": "the target's own"})
	wantError(t, "again")(failing(target, "PUT", 300).Import(ctx, first, meter))
	wantError(t, "finish that first")(target.Import(ctx, second, meter))
	inDoubt := meddling(target, "PUT", func(n int64, answer *http.Response) {
		if n%100 == 0 {
			replace(answer, 504, []byte(`{"outcome": "unknown"}`))
		}
	})
	if done := must(inDoubt.Import(ctx, first, meter)); done.Kept != 1 || done.Examples[0] != "trade/3" || done.Written+done.Same != int64(len(values)) {
		t.Fatalf("%+v", done)
	}
	if done := must(target.Import(ctx, first, meter)); !done.Already {
		t.Fatalf("%+v", done)
	}
	must(target.Import(ctx, second, meter))
	wantError(t, "may be an older one")(target.Import(ctx, first, meter))
	maps.Copy(values, later)
	delete(values, "trade/2")
	values["trade/3"] = "the target's own"
	to.holds(target, values)
	to.each(values, func(ctx context.Context, key []byte, _ string) {
		if got := must(to.client.Get(ctx, key)); got.Version != 1 && string(key) != "trade/1" {
			t.Errorf("%q was written %d times", key, got.Version)
		}
	})
	for key, versions := range map[string]int{"trade/1": 3, "gone": 2, "trade/2": 2, "large": 1} {
		history := must(export.ParseImported(must(to.client.Get(ctx, export.HistoryKey([]byte(key)))).Value))
		if past := must(history.Check(from.Charter)); len(past.Versions) != versions {
			t.Errorf("the history of %q is\n%v", key, past)
		}
	}
}

func TestListingsAndExportsObeyTheAccessRules(t *testing.T) {
	t.Parallel()
	u, ctx, meter := start(t, 2), t.Context(), new(transfer.Meter)
	outsider, values, path := u.gateway("c2"), records(2500), filepath.Join(t.TempDir(), "export")
	for key := range values {
		values[key] = values[key][:min(len(values[key]), 20)]
	}
	u.put(values)
	for _, prefix := range []string{"f1/", "f1/o"} {
		wantError(t, "access rules")(u.list(outsider, &transfer.Listing{Prefix: []byte(prefix)}))
		wantError(t, "access rules")(outsider.Export(ctx, transfer.ExportOptions{Path: path, Prefix: []byte(prefix)}, meter))
	}
	if _, err := os.Stat(path + transfer.PartialSuffix); !errors.Is(err, os.ErrNotExist) {
		t.Error("a refused export left a file")
	}
	// It asks the servers for all values, so it is they that keep this one back.
	report := must(outsider.Export(ctx, transfer.ExportOptions{Path: path}, meter))
	if report.Records != int64(len(values)-1) || !strings.Contains(report.Scope, `without those that begin with "f1/"`) || bytes.Contains(must(os.ReadFile(path)), []byte(values["f1/own"])) {
		t.Error(report)
	}
	if keys := must(u.list(outsider, &transfer.Listing{Prefix: []byte("trade/249")})); len(keys) != 11 {
		t.Errorf("with a prefix: %q", keys)
	}

	// A listing that is interrupted again and again gives each key once.
	listing := new(transfer.Listing)
	var keys []string
	for err, runs := errors.New("not begun"), 0; err != nil; runs++ {
		pages := 0
		err = outsider.List(ctx, listing, meter, func(found [][]byte) error {
			if pages++; pages > 1 {
				return errors.New("interrupted")
			}
			for _, key := range found {
				keys = append(keys, string(key))
			}
			return nil
		})
		place := must(listing.Place.MarshalText())
		if listing = (&transfer.Listing{Parallel: 2}); listing.Place.UnmarshalText(place) != nil || runs > 10 || err == nil && runs < 3 {
			t.Fatalf("at %s, after %d runs: %v", place, runs, err)
		}
	}
	delete(values, "f1/own")
	if slices.Sort(keys); !slices.Equal(keys, slices.Sorted(maps.Keys(values))) {
		t.Errorf("it lists %d keys, and not %d", len(keys), len(values))
	}
}
