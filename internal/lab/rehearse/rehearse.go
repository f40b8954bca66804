// Package rehearse plays the procedures of docs/operate/changing.md on a union of real processes, with the commands
// that an operator would type, while a recorded load runs through its clients and gateways.
package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/chaos"
	"quayside.example/ledgerwatch/internal/lab/history"
)

const (
	// stepPatience bounds each step. It is twice the time that the union promises for a proof.
	stepPatience = 2 * time.Minute
	rate         = 400
)

var terms = lab.Terms{Firms: 5, Servers: 10, Shards: 10, Clients: 2}

// Options say where a rehearsal leaves its files, and tells its story.
type Options struct {
	Dir string
	Out io.Writer
	// Previous is a directory with the programs to upgrade from. If it is empty they are built from the source.
	Previous string
}

// A rehearsal is a union under load, and its operators.
type rehearsal struct {
	*lab.Union
	Options
	trial   *chaos.Trial
	front   front
	program string            // the operators' ledgerwatch
	keys    map[string]string // the key file of each firm that signs amendments
	// sift, if set, takes out the calls that are bound to be refused.
	sift func(history.History) history.History
}

// A step is one numbered part of a procedure.
type step struct {
	title string
	do    func(context.Context) error
}

// play starts a union and its load, takes the steps, and checks the record against every promise.
func (r *rehearsal) play(ctx context.Context, cfg lab.Config, steps []step) (err error) {
	cfg.Dir, cfg.Terms, cfg.Procs = r.Dir, terms, 2
	r.say("Starting %d servers of %d firms, and %d calls a second through their clients and gateways.", terms.Servers, terms.Firms, rate)
	if r.Union, err = lab.Up(ctx, cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	if r.program, err = r.Program(ctx, "ledgerwatch"); err != nil {
		return err
	}
	r.keys = map[string]string{}
	for f := range charter.Firm(r.Charter.Firms()) {
		r.keys[r.Charter.FirmName(f)] = r.KeyFile(r.Charter.FirmName(f))
	}
	if err := r.startLoad(); err != nil {
		return err
	}
	defer func() { r.trial.Close() }() // a step may start another
	for i, s := range steps {
		r.say("\n%d. %s", i+1, s.title)
		r.trial.Note(s.title)
		if err := r.take(ctx, s); err != nil {
			return fmt.Errorf("step %d: %w\nthe logs are in %s", i+1, err, filepath.Dir(r.LogFile("s1")))
		}
	}
	return r.judge(ctx)
}

func (r *rehearsal) startLoad() error {
	trial, err := chaos.Begin(r.Directory, chaos.Load{Seed: 1, Rate: rate, Front: r.front.before})
	r.trial = cmp.Or(trial, r.trial)
	return err
}

func (r *rehearsal) take(ctx context.Context, s step) error {
	ctx, cancel := context.WithTimeout(ctx, stepPatience)
	defer cancel()
	if err := s.do(ctx); err != nil {
		return err
	}
	return r.awaitWhole(ctx)
}

// awaitWhole waits until every replica has caught up, and every shard has served some more.
func (r *rehearsal) awaitWhole(ctx context.Context) error {
	r.trial.Mark()
	return r.Await(ctx, func() error { return errors.Join(r.trial.Whole(ctx), r.trial.Served(2)) })
}

func (r *rehearsal) judge(ctx context.Context) error {
	report := r.trial.Judge(ctx)
	if err := report.Err(); err != nil {
		return err
	}
	calls := r.trial.History()
	if r.sift != nil {
		calls = r.sift(calls)
	}
	if err := calls.NoneFailed(); err != nil {
		return err
	}
	r.say("\nAll %d calls were answered, 99%% within %v. The history is linearizable, no write is lost, and every honest server is trusted.",
		len(calls.Operations), report.P99.Round(time.Millisecond))
	return nil
}

func (r *rehearsal) say(format string, args ...any) { fmt.Fprintf(r.Out, format+"\n", args...) }

// command runs ledgerwatch, which must succeed.
func (r *rehearsal) command(ctx context.Context, args ...string) (string, error) {
	return r.Expect(ctx, 0, r.program, args...)
}

// refused runs a program, which must fail with some words.
func (r *rehearsal) refused(ctx context.Context, words, program string, args ...string) error {
	said, status, err := r.Exec(ctx, program, args...)
	if err == nil && (status == 0 || !strings.Contains(said, words)) {
		return fmt.Errorf("%s %s should fail with %q, but exits with %d: %s", filepath.Base(program), strings.Join(args, " "), words, status, said)
	}
	r.say("   Refused: %s", said[strings.LastIndex(said, "\n")+1:])
	return err
}

// draft is the operators' copy of the charter. Members read theirs only when they start.
func (r *rehearsal) draft() string { return filepath.Join(r.Path, "amended.json") }

func (r *rehearsal) asObserver(verb string) []string {
	return []string{"charter", verb, r.draft(), "--key", r.KeyFile(lab.Observer), "--routes", r.RoutesFile(lab.Observer)}
}

// propose fetches the newest charter, and adds changes to its pending amendment.
func (r *rehearsal) propose(ctx context.Context, changes ...string) error {
	if err := os.WriteFile(r.draft(), r.Charter.File(), 0o644); err != nil {
		return err
	}
	if _, err := r.command(ctx, r.asObserver("fetch")...); err != nil {
		return err
	}
	for _, change := range changes {
		r.say("   ledgerwatch charter amend union.json %s", change)
		if _, err := r.command(ctx, append([]string{"charter", "amend", r.draft()}, strings.Fields(change)...)...); err != nil {
			return err
		}
	}
	return nil
}

func (r *rehearsal) sign(ctx context.Context, firms ...string) error {
	for _, firm := range firms {
		if _, err := r.command(ctx, "charter", "sign", r.draft(), "--key", r.keys[firm]); err != nil {
			return err
		}
	}
	return nil
}

func (r *rehearsal) publish(ctx context.Context) error {
	said, err := r.command(ctx, r.asObserver("publish")...)
	if err == nil {
		r.say("   %s", said[strings.LastIndex(said, "\n")+1:])
	}
	return err
}

// amend proposes changes, has some firms sign them, and publishes them.
func (r *rehearsal) amend(ctx context.Context, signers string, changes ...string) error {
	if err := r.propose(ctx, changes...); err != nil {
		return err
	}
	if err := r.sign(ctx, strings.Fields(signers)...); err != nil {
		return err
	}
	r.say("   Signed by %s.", signers)
	return r.publish(ctx)
}

// serversOf returns the names of a firm's servers.
func (r *rehearsal) serversOf(firm string) (names []string) {
	for _, s := range r.Manifest().Servers {
		if s.Firm == firm {
			names = append(names, s.Name)
		}
	}
	return names
}
