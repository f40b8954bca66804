// Package chaos puts a union of real processes through seeded random faults under
// load, records what clients send and get back, and checks the record against the
// promises P1 to P4.
//
// A seed fixes the schedule and the clients' choices. It does not fix how processes
// interleave, so a failure may need several runs to show again; package sim repeats exactly.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"quayside.example/ledgerwatch/next/internal/lab"
)

// Run starts a union, puts it through the faults of a seed for a time, judges it and
// stops it. It leaves the schedule in the union's directory, as it was drawn and as
// it happened. An error means that there was no trial.
func Run(ctx context.Context, union lab.Config, load Load, duration time.Duration) (*Report, error) {
	u, err := lab.Up(ctx, union)
	if err != nil {
		return nil, err
	}
	defer u.Close()
	trial, err := Begin(u.Directory, load)
	if err != nil {
		return nil, err
	}
	defer trial.Close()
	schedule := Schedule(u.Charter, load.Seed, duration)
	began := time.Now()
	made, err := inflict(ctx, u, schedule, trial)
	_ = lab.Sleep(ctx, duration-time.Since(began))
	report := trial.Judge(ctx)
	report.Faults = made
	report.fail("the faults", err)
	report.fail("a crash", u.Close())

	var drawn, happened []byte
	for _, f := range schedule {
		drawn = fmt.Appendf(drawn, "%9v  %v\n", f.At, f)
	}
	for _, n := range trial.History().Notes {
		happened = fmt.Appendf(happened, "%s %9v  %s\n", began.Add(n.At).Format("15:04:05.000"), n.At.Round(time.Millisecond), n.Text)
	}
	return report, errors.Join(ctx.Err(),
		os.WriteFile(filepath.Join(u.Path, "schedule.txt"), drawn, 0o644), os.WriteFile(filepath.Join(u.Path, "faults.txt"), happened, 0o644))
}

// Watch records and judges a union that is already running, on this host or on
// others, while faults come from elsewhere. They should end within the duration.
func Watch(ctx context.Context, dir *lab.Directory, load Load, duration time.Duration) (*Report, error) {
	trial, err := Begin(dir, load)
	if err != nil {
		return nil, err
	}
	defer trial.Close()
	for _, id := range dir.Charter.Servers() { // for all that it can know
		trial.DisksLost = append(trial.DisksLost, dir.Charter.Member(id).Name)
	}
	_ = lab.Sleep(ctx, duration)
	return trial.Judge(ctx), ctx.Err()
}
