package transfer_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
)

// BenchmarkImport loads the same records in four ways, each into a new union of real processes.
func BenchmarkImport(b *testing.B) {
	const count = 50_000
	value, web := bytes.Repeat([]byte("v"), 200), &http.Transport{MaxIdleConnsPerHost: 256}
	var lines, signed []byte
	for i := range count {
		lines = fmt.Appendf(lines, `{"key": "k%d", "value": "%s"}`+"\n", i, value)
	}
	insert := func(atOnce int, one func(key string) error) error {
		var calls errgroup.Group
		calls.SetLimit(atOnce)
		for i := range count {
			calls.Go(func() error { return one(fmt.Sprint("k", i)) })
		}
		return calls.Wait()
	}
	timed := func(b *testing.B, unit string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(count/time.Since(began).Seconds(), unit)
	}
	run := func(name string, load func(*testing.B, *lab.Union, *transfer.Gateway)) {
		b.Run(name, func(b *testing.B) {
			u := labtest.Up(b, lab.Config{Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 16}})
			g := &transfer.Gateway{URL: "http://" + u.Manifest().Gateways[0].HTTP, Transport: web, Patience: labtest.Patience, Parallel: 4}
			must(g, g.Connect(b.Context()))
			timed(b, "records/s", func() { load(b, u, g) })
			if name == "http" {
				path := filepath.Join(b.TempDir(), "export")
				timed(b, "exported/s", func() { must(g.Export(b.Context(), transfer.ExportOptions{Path: path})) })
				timed(b, "listed/s", func() { must(g.List(b.Context(), new(transfer.Listing), func([]gateway.Record) error { return nil })) })
				signed = must(os.ReadFile(path))
			}
		})
	}
	run("client", func(b *testing.B, u *lab.Union, _ *transfer.Gateway) {
		c, ctx := labtest.Client(b, u, "c1"), labtest.Context(b)
		must(c, insert(2048, func(key string) error {
			_, err := c.Create(ctx, []byte(key), value)
			return err
		}))
	})
	run("http", func(b *testing.B, _ *lab.Union, g *transfer.Gateway) {
		must(g, insert(256, func(key string) error {
			response := must(web.RoundTrip(must(http.NewRequestWithContext(b.Context(), http.MethodPut, g.URL+"/v1/kv/"+key, bytes.NewReader(value))))) //nolint:bodyclose // just below
			if response.StatusCode != http.StatusOK {
				b.Error(response.Status)
			}
			return response.Body.Close()
		}))
	})
	run("lines", func(b *testing.B, _ *lab.Union, g *transfer.Gateway) {
		must(g.Import(b.Context(), bytes.NewReader(lines), nil))
	})
	run("signed", func(b *testing.B, _ *lab.Union, g *transfer.Gateway) {
		must(g.Import(b.Context(), bytes.NewReader(signed), nil))
	})
}
