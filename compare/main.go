// Command compare gives the same load, through the same etcd-API client, to a
// three-member etcd and to a Ledgerwatch union with its gateways, in turn, or to endpoints
// that are already running. It is a module of its own, so that nothing else depends on etcd's server.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"quayside.example/ledgerwatch/internal/lab/bench"
	"quayside.example/ledgerwatch/internal/tuning"
)

// gRPC's client leaves 10 KB of garbage for each call. With less room than loadGarbage, the p99 would be that of this program's own collector.
const loadGarbage = 2 << 30

type options struct {
	load                    bench.Config
	then                    []int
	sweep, leaderOnly, lone bool
	http, noReceipts        bool
	endpoints, timeline     string
	rtt                     time.Duration
	connections, procs      int
	servers, shards         int
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == memberCommand {
		etcdmain.Main(os.Args[1:])
		return
	}
	o := options{load: bench.Config{Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}}
	names := flag.String("systems", "etcd,ledgerwatch", "what to measure, in this order")
	flag.IntVar(&o.load.Rate, "rate", 30_000, "operations a second, in the peak mix")
	flag.Func("then", "further rates, like 50000,100000, each run on the same store", func(list string) error {
		return json.Unmarshal([]byte("["+list+"]"), &o.then)
	})
	flag.DurationVar(&o.load.Duration, "duration", 30*time.Second, "how long to keep that up")
	flag.DurationVar(&o.load.Timeout, "timeout", bench.DefaultTimeout, "when a call is given up")
	flag.Func("mix", "the percentages of gets, inserts, puts and swaps (default the peak's)", func(text string) (err error) {
		o.load.Mix, err = bench.ParseMix(text)
		return err
	})
	flag.IntVar(&o.load.ValueSize, "value-size", bench.DefaultValueSize, "the mean bytes of a value")
	// These time the gateways' other door. Off by default, as etcd has no such door. They gain no speed (journal/cheaper-doors.md).
	flag.BoolVar(&o.http, "http", false, "call Ledgerwatch's gateways over HTTP, and not by etcd's API")
	flag.BoolVar(&o.noReceipts, "no-receipts", false, "with -http, decline the receipts, which etcd's API gives only if asked")
	flag.IntVar(&o.load.Watchers, "watchers", 0, "watches of every key, dealt to the gateways in turn")
	flag.IntVar(&o.load.Keys, "keys", bench.DefaultKeys, "fresh keys stored beforehand")
	// A sweep finds each system's peak. Off by default, as it takes many runs. Turn it on to compare throughput. It gains no speed
	// (journal/comparisons.md).
	flag.BoolVar(&o.sweep, "sweep", false, "start at the rate, find the highest with 99% of waits under 50 ms, and print its run again last")
	flag.IntVar(&o.connections, "connections", 8, "gRPC connections, dealt to etcd's members or to the gateways in turn")
	// This spares etcd the forwarding from followers. Off by default, as its callers connect to any member. Turn it on for etcd's best
	// case (journal/comparisons.md, which has no figure for the gain alone).
	flag.BoolVar(&o.leaderOnly, "leader-only", false, "connect only to etcd's leader, which spares it the forwarding")
	flag.IntVar(&o.procs, "procs", 0, "each server's GOMAXPROCS (default twice its share of this machine)")
	flag.IntVar(&o.servers, "servers", 8, "Ledgerwatch's servers")
	flag.IntVar(&o.shards, "shards", 64, "Ledgerwatch's shards")
	// A delay shows what distance costs. Off by default, as etcd gets none. Set it to count Ledgerwatch's round trips, as in
	// journal/superseded/two-hops.md. It gains no speed.
	flag.DurationVar(&o.rtt, "rtt", 0, "time added to each round trip between Ledgerwatch's firms, such as 2ms")
	// As for `ledgerwatch-lab bench`: off so that runs compare with earlier ones, and on to check that no figure rests on warm caches. It
	// gains no speed (journal/superseded/two-hops.md).
	flag.BoolVar(&o.load.Shifting, "shifting", false, bench.ShiftingUsage)
	// This shows the wait of a caller who shares no batch. Off by default, as it adds calls to the load. Turn it on to compare latency, as
	// in journal/superseded/two-hops.md. It gains no speed.
	flag.BoolVar(&o.lone, "lone", false, "also time a caller who makes one call after another, on a connection of its own")
	flag.StringVar(&o.endpoints, "endpoints", "", "start nothing, and load these gateways or members of etcd: HOST:PORT,…")
	flag.StringVar(&o.timeline, "timeline", "", "write a line of JSON for each second to this file")
	startAt := flag.Int64("start-at", 0, "the Unix time at which to start, after storing the keys, so that several machines' runs coincide")
	flag.Parse()
	if *startAt != 0 {
		o.load.StartAt = time.Unix(*startAt, 0)
	}
	if o.endpoints != "" {
		*names = "running"
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	tuning.SpareAClientsCollector(loadGarbage)
	for name := range strings.SplitSeq(*names, ",") {
		if err := compare(ctx, name, o); err != nil {
			fmt.Fprintf(os.Stderr, "compare: %s: %v\n", name, err)
			os.Exit(1)
		}
	}
}

// show prints a run: a line for people on standard error, and one of JSON with the
// fields of `ledgerwatch-lab bench` that can be known of both systems.
func show(name string, r *bench.Report) error {
	for _, note := range r.Notes {
		fmt.Fprintln(os.Stderr, "note:", note)
	}
	for _, w := range r.Endpoints {
		fmt.Fprintf(os.Stderr, "  %-21s %v\n", w.Endpoint, w)
	}
	if r.Changes > 0 {
		fmt.Fprintf(os.Stderr, "  %-21s %d changes, %.0f / %.0f ms\n", "the watchers", r.Changes, r.WatchP50, r.WatchP99)
	}
	if r.Overloaded > 0 {
		fmt.Fprintf(os.Stderr, "  %-21s %d, 99%% within %.0f ms\n", "refused for overload", r.Overloaded, r.RefusalP99)
	}
	if r.Lone != nil {
		fmt.Fprintf(os.Stderr, "  %-21s %v\n", "the lone caller", r.Lone)
	}
	fmt.Fprintf(os.Stderr, "%-11s %.0f of %d operations/s, %d failed, %d wrong; reads %.1f / %.1f ms, writes %.1f / %.1f ms; %.0f µs of server-side CPU each, %.0f of it in gateways\n",
		name, r.OpsPerSecond, r.Rate, r.Failed, r.Wrong, r.ReadP50, r.ReadP99, r.WriteP50, r.WriteP99, r.ServerCPU, r.GatewayCPU)
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"system": name, "servers": r.Servers, "rate": r.Rate, "duration_s": r.Seconds, "ops_s": r.OpsPerSecond, "failed": r.Failed, "wrong": r.Wrong,
		"read_p50_ms": r.ReadP50, "read_p99_ms": r.ReadP99, "write_p50_ms": r.WriteP50, "write_p99_ms": r.WriteP99, "worst_ms": r.Worst,
		"server_cpu_us_per_op": r.ServerCPU, "gateway_cpu_us_per_op": r.GatewayCPU, "client_cpu_us_per_op": r.ClientCPU,
		"disk_bytes_per_op": r.DiskWritten, "audit_lag_s": r.AuditLag, "lost_swaps": r.Conflicts, "endpoints": r.Endpoints, "lone": r.Lone, "timeline": r.Timeline,
		"changes": r.Changes, "watch_p50_ms": r.WatchP50, "watch_p99_ms": r.WatchP99,
	})
}
