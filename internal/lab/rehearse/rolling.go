package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bank"
	"quayside.example/ledgerwatch/reference"
)

// lastRelease has the last programs that lack rules 6.
const lastRelease = "ead48d02"

type rolling struct {
	rehearsal
	previous string // that release's ledgerwatch
	bank     bank.Bank
}

// Rolling takes a union from the last release to this program, one firm at a time, while it serves calls and payments.
func Rolling(ctx context.Context, o Options) error {
	dir, err := o.programsOf(ctx, lastRelease)
	if err != nil {
		return err
	}
	r := &rolling{rehearsal: rehearsal{Options: o, hasOutage: true}, previous: filepath.Join(dir, "ledgerwatch")} // calls go on to a gateway that restarts
	upgrade := func(firms ...string) func(context.Context) error {
		return r.amidPayments(func(context.Context) error { return r.restartOn(r.program, firms...) })
	}
	return r.play(ctx, lab.Config{Terms: lab.Terms{Rules: charter.FifthRules}, Program: r.previous}, []step{
		{"The last release's programs open some accounts.", func(ctx context.Context) error { return r.bank.Open(ctx, r.Manifest().Gateways[0]) }},
		{"Firms f1 and f2 restart on the new program.", upgrade("f1", "f2")},
		{"A server of f1 loses its disk, and refills from both programs.", r.amidPayments(func(context.Context) error { return r.replaceDisk("s1") })},
		{"Firm f1 goes back.", r.amidPayments(func(context.Context) error { return r.restartOn(r.previous, "f1") })},
		{"Firms f3 and f4 upgrade.", upgrade("f3", "f4")},
		{"So do f5 and f1.", upgrade("f5", "f1")},
		{"They switch the rules.", r.amidPayments(r.switchRules)},
	})
}

// amidPayments makes a step of some work. Afterwards every payment that was ever sent is repeated, and the books are audited.
func (r *rolling) amidPayments(work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		gateways := r.Manifest().Gateways
		load := r.bank.Start(ctx, gateways)
		err := cmp.Or(load.Await(ctx, paymentsInTurn/3), work(ctx), load.Await(ctx, paymentsInTurn/3))
		if err := errors.Join(err, load.Stop()); err != nil {
			return err
		}
		if err := r.bank.Repeat(ctx, gateways); err != nil {
			return err
		}
		return r.audit(ctx, &r.bank, gateways[0])
	}
}

// restartOn restarts some firms' processes, one at a time.
func (r *rolling) restartOn(program string, firms ...string) error {
	for _, firm := range firms {
		for _, name := range append([]string{lab.GatewayOf(firm), lab.CouncillorOf(firm)}, r.serversOf(firm)...) {
			if err := r.RestartOn(name, program); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *rolling) replaceDisk(server string) error {
	r.trial.DisksLost = append(r.trial.DisksLost, server)
	return errors.Join(r.Wipe(server), r.Start(server))
}

func (r *rolling) switchRules(ctx context.Context) error {
	if err := r.amend(ctx, "f1 f2 f3 f4", fmt.Sprint("set-term rules ", reference.NewestRules)); err != nil {
		return err
	}
	return r.AwaitUpgraded(ctx)
}
