package rogue

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"quayside.example/ledgerwatch/internal/server"
)

// Run serves honestly until the file orders holds the name of a behaviour. When
// that strikes, Run appends the time (RFC 3339), a space and the name as a line to
// orders+".struck", which is for the lab alone: no member reads it.
func Run(ctx context.Context, cfg server.Config, orders string) error {
	cfg.NewCore = func(setup server.Setup) (server.Core, error) {
		r, err := New(setup)
		if err != nil {
			return nil, err
		}
		o := &ordered{Rogue: r, orders: orders}
		// A lie that an earlier run told is not told again.
		past, _ := os.ReadFile(o.strikes()) // missing until the first strike
		if b := find(o.read()); b != nil && b.Ends == Proven && strings.Contains(string(past), " "+b.Name+"\n") {
			o.order = b.Name
		}
		return o, nil
	}
	return server.Run(ctx, cfg)
}

// ordered is a Rogue that takes its orders from a file.
type ordered struct {
	*Rogue
	orders, order string
	noted         bool
}

func (o *ordered) strikes() string { return o.orders + ".struck" }

func (o *ordered) read() string {
	file, _ := os.ReadFile(o.orders) // missing until the first order
	return strings.TrimSpace(string(file))
}

func (o *ordered) Tick() {
	if order := o.read(); order != "" && order != o.order {
		if err := o.Order(order); err != nil {
			o.setup.Logger.Error("ignoring an order", "error", err)
		} else {
			o.noted = false
		}
		o.order = order
	}
	o.Rogue.Tick()
}

func (o *ordered) Flush() error {
	err := o.Rogue.Flush()
	if err == nil && o.Struck() && !o.noted {
		o.noted, err = true, o.note()
	}
	return err
}

func (o *ordered) note() error {
	file, err := os.OpenFile(o.strikes(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, time.Now().Format(time.RFC3339Nano), o.order)
	return errors.Join(err, file.Close())
}
