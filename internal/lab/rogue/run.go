package rogue

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/keys"
)

// Run serves honestly until it is given [orders] in a file.
func Run(ctx context.Context, cfg server.Config, file string) error {
	given := follow(ctx, file, cfg.Logger)
	cfg.NewCore = func(setup server.Setup) (server.Core, error) {
		setup.Host = skewed{setup.Host, given}
		r, err := New(setup)
		if err != nil {
			return nil, err
		}
		o := &ordered{Rogue: r, orders: given}
		// A lie that an earlier run told is not told again.
		if b := find(given.behaviour()); b != nil && b.Ends == Proven && strings.Contains(given.read(".struck")+"\n", " "+b.Name+"\n") {
			o.order = b.Name
		}
		return o, nil
	}
	return server.Run(ctx, cfg)
}

// Corrupt has the gateway that this process is about to open obey the [orders] in a file.
func Corrupt(ctx context.Context, c *charter.Charter, key *keys.Private, file string, logger *slog.Logger) {
	given := follow(ctx, file, logger)
	loop.ForClient = func(h loop.Host) loop.Host {
		return &crook{skewed{h, given}, given, c, charter.NewSigner(c, key), map[charter.Shard]*sample{}}
	}
}

// WallClock returns a clock that obeys the [orders] in a file.
func WallClock(ctx context.Context, file string, logger *slog.Logger) func() time.Time {
	given := follow(ctx, file, logger)
	return func() time.Time { return time.Now().Add(time.Duration(given.ahead.Load())) }
}

// orders are a file with the name of a behaviour, and beside it one that ends in ".clock" and says how far ahead the clock is.
// One that ends in ".timer" gives the rate of the process's timers.
// When a behaviour strikes, the time (RFC 3339), a space and its name are appended as a line to one that ends in ".struck".
// That is for the lab alone: no member reads it.
type orders struct {
	file   string
	logger *slog.Logger
	name   atomic.Pointer[string]
	ahead  atomic.Int64 // a time.Duration
	timer  wrongTimer
	noted  string // the behaviour that has last struck
}

func follow(ctx context.Context, file string, logger *slog.Logger) *orders {
	o := &orders{file: file, logger: logger}
	o.poll()
	tuning.BendTimer = o.timer.bend
	go func() {
		for ticks := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-ticks {
			o.poll()
		}
	}()
	return o
}

func (o *orders) poll() {
	ahead, _ := time.ParseDuration(o.read(".clock")) // 0 until there is an order
	o.ahead.Store(int64(ahead))
	rate, err := strconv.ParseFloat(o.read(".timer"), 64)
	if err != nil { // there is no order
		rate = 1
	}
	o.timer.rate.Store(&rate)
	o.name.Store(new(o.read("")))
}

func (o *orders) read(suffix string) string {
	file, _ := os.ReadFile(o.file + suffix) // missing at first
	return strings.TrimSpace(string(file))
}

func (o *orders) behaviour() string { return *o.name.Load() }

func (o *orders) noteStrike(behaviour string) {
	if o.noted == behaviour {
		return
	}
	o.noted = behaviour
	file, err := os.OpenFile(o.file+".struck", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err == nil {
		_, err = fmt.Fprintln(file, time.Now().Format(time.RFC3339Nano), behaviour)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		o.logger.Error("cannot tell the lab of a strike", "error", err)
	}
}

// A skewed host has the time of day that it is ordered to have.
type skewed struct {
	loop.Host
	orders *orders
}

func (h skewed) Wall() time.Time { return h.Host.Wall().Add(time.Duration(h.orders.ahead.Load())) }

// ordered is a Rogue that obeys orders.
type ordered struct {
	*Rogue
	orders *orders
	order  string
}

func (o *ordered) Tick() {
	if order := o.orders.read(""); order != "" && order != o.order { // at once, as two rogues that were paused must begin together
		if err := o.Order(order); err != nil {
			o.setup.Logger.Error("ignoring an order", "error", err)
		} else {
			o.orders.noted = ""
		}
		o.order = order
	}
	o.Rogue.Tick()
}

func (o *ordered) Flush() error {
	err := o.Rogue.Flush()
	if err == nil && o.Struck() {
		o.orders.noteStrike(o.order)
	}
	return err
}
