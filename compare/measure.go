package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"runtime"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
)

// settle is how long the servers are still charged after the last answer. Followers
// hear of receipts within a second, and etcd's writes to its tree take less.
const settle = time.Second

// A system is a running store.
type system struct {
	servers   int
	endpoints []string
	web       []string // the gateways' addresses for HTTP
	pids      []int    // of everything on the servers' side of the API
	gateways  []int    // those of them that are gateways
	auditLag  func(context.Context) time.Duration
	close     func() error
}

var starters = map[string]func(ctx context.Context, dir string, o options) (*system, error){
	"etcd": startEtcd, "ledgerwatch": startUnion, "running": useRunning,
}

// compare starts a system on an empty disk, measures it and removes it.
func compare(ctx context.Context, name string, o options) (err error) {
	start := starters[name]
	if start == nil || o.connections < 1 {
		return errors.New("name etcd, ledgerwatch or both, and ask for at least one connection")
	}
	dir, err := os.MkdirTemp("", "ledgerwatch-compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s, err := start(ctx, dir, o)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(s.close(), err) }()
	if len(s.pids) > 0 {
		// The load shares this machine with the system, and costs more on more processors (journal/cheaper-calls.md).
		// It is limited only now, as the servers' share is worked out from the whole.
		cores := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(min(cores, max(8, cores/3)))
		defer runtime.GOMAXPROCS(cores)
	}

	if o.http && len(s.web) == 0 {
		return errors.New("only gateways are called over HTTP: add -systems ledgerwatch")
	}
	var doors []bench.Door
	for i := range o.connections {
		if o.http {
			doors = append(doors, newWebDoor(s.web[i%len(s.web)], o.noReceipts))
			continue
		}
		d, err := dial(s.endpoints[i%len(s.endpoints)])
		if err != nil {
			return err
		}
		defer d.Close()
		doors = append(doors, d)
	}
	load, err := bench.NewLoad(o.load, doors, true)
	if err != nil {
		return err
	}
	if o.lone {
		d, err := dial(s.endpoints[0])
		if err != nil {
			return err
		}
		defer d.Close()
		load.AddLoneCaller(d)
	}
	if err := load.Preload(ctx); err != nil {
		return err
	}
	if !load.StartAt.IsZero() && time.Until(load.StartAt) < settle {
		load.Logger.Warn("storing the keys took until after the time to start")
	}
	if err := lab.Sleep(ctx, max(settle, time.Until(load.StartAt))); err != nil {
		return err
	}

	at := func(rate int) (*bench.Report, error) {
		load.Rate = rate
		r, err := s.measure(ctx, load)
		if err == nil && o.timeline != "" {
			err = r.WriteTimeline(o.timeline)
		}
		if err != nil {
			return nil, err
		}
		return r, show(name, r)
	}
	var r *bench.Report
	if !o.sweep {
		r, err = at(o.load.Rate)
	} else if r, err = bench.Sweep(o.load.Rate, at); err == nil {
		err = show(name, r)
	}
	for i := 0; i < len(o.then) && err == nil; i++ {
		r, err = at(o.then[i])
	}
	if err == nil && r.Wrong > 0 {
		return errors.New("some answers were wrong")
	}
	return err
}

func (s *system) measure(ctx context.Context, load *bench.Load) (*bench.Report, error) {
	var used, byGateways bench.Processes
	used.Sample(s.pids)
	byGateways.Sample(s.gateways)
	running, stop := context.WithCancel(ctx)
	lag := make(chan time.Duration)
	go func() { lag <- s.worstLag(running) }()
	endWatches := bench.Follow(ctx, load.Watchers, func(i int) bench.Watch { return watchAll(s.endpoints[i%len(s.endpoints)]) })
	r, err := load.Run(ctx, time.Now())
	stop()
	worst := <-lag
	if err != nil {
		return nil, err
	}
	time.Sleep(settle)
	used.Sample(s.pids)
	byGateways.Sample(s.gateways)
	if err := endWatches(r); err != nil {
		return nil, err
	}
	if used.CPU == 0 && len(s.pids) > 0 {
		r.Notes = append(r.Notes, "processor time is read from /proc, which only Linux has")
	}
	r.Charge(used.CPU, &used)
	r.GatewayCPU = r.MicrosEach(byGateways.CPU)
	r.Servers, r.AuditLag = s.servers, worst.Round(time.Millisecond).Seconds()
	load.Verify(r)
	return r, nil
}

func (s *system) worstLag(ctx context.Context) (worst time.Duration) {
	for s.auditLag != nil {
		select {
		case <-time.After(time.Second):
			worst = max(worst, s.auditLag(ctx))
		case <-ctx.Done():
			return worst
		}
	}
	return 0
}
