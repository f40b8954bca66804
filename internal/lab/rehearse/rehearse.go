// Package rehearse plays the procedures of docs/operate on a union of real processes, with the commands
// that an operator would type, while a recorded load runs through its clients and gateways.
package rehearse

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bank"
	"quayside.example/ledgerwatch/internal/lab/chaos"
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

// programsOf returns the directory of the programs to upgrade from, which are a commit's unless the options name others.
func (o Options) programsOf(ctx context.Context, commit string) (string, error) {
	dir, err := filepath.Abs(cmp.Or(o.Previous, filepath.Join(o.Dir, "bin", "previous")))
	if err == nil && o.Previous == "" {
		err = lab.BuildCommit(ctx, commit, "./cmd/...", dir)
	}
	return dir, err
}

// A rehearsal is a union under load, and its operators.
type rehearsal struct {
	*lab.Union
	Options
	trial     *chaos.Trial
	front     front
	program   string            // the operators' ledgerwatch
	keys      map[string]string // the key file of each firm that signs amendments
	hasOutage bool              // so some calls are bound to fail
}

// A step is one numbered part of a procedure.
type step struct {
	title string
	do    func(context.Context) error
}

// play starts a union and its load, takes the steps, and checks the record against every promise.
func (r *rehearsal) play(ctx context.Context, cfg lab.Config, steps []step) (err error) {
	r.say("Starting %d servers of %d firms, and %d calls a second through their clients and gateways.", terms.Servers, terms.Firms, rate)
	if err := r.up(ctx, cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	if err := r.startLoad(); err != nil {
		return err
	}
	defer func() { r.trial.Close() }() // a step may start another
	if err := r.takeAll(ctx, steps); err != nil {
		return err
	}
	return r.judge(ctx)
}

// up starts the union, and gives each firm its key and its own copy of the charter.
func (r *rehearsal) up(ctx context.Context, cfg lab.Config) (err error) {
	rules := cfg.Rules
	cfg.Dir, cfg.Terms, cfg.Procs = r.Dir, terms, 2
	cfg.Rules = rules
	if r.Union, err = lab.Up(ctx, cfg); err != nil {
		return err
	}
	r.program, err = r.Program(ctx, "ledgerwatch")
	r.keys = map[string]string{}
	for f := range charter.Firm(r.Charter.Firms()) {
		firm := r.Charter.FirmName(f)
		r.keys[firm] = r.KeyFile(firm)
		err = errors.Join(err, os.WriteFile(r.fileOf(firm), r.Charter.File(), 0o644))
	}
	if err != nil {
		return errors.Join(err, r.Close())
	}
	return nil
}

func (r *rehearsal) takeAll(ctx context.Context, steps []step) error {
	for i, s := range steps {
		r.say("\n%d. %s", i+1, s.title)
		if err := r.take(ctx, s); err != nil {
			return fmt.Errorf("step %d: %w\nthe logs are in %s", i+1, err, filepath.Join(r.Dir, "logs"))
		}
	}
	return nil
}

func (r *rehearsal) startLoad() error {
	trial, err := chaos.Begin(r.Directory, chaos.Load{Seed: 1, Rate: rate, Front: r.front.before})
	r.trial = cmp.Or(trial, r.trial)
	return err
}

func (r *rehearsal) take(ctx context.Context, s step) error {
	ctx, cancel := context.WithTimeout(ctx, stepPatience)
	defer cancel()
	if r.trial != nil {
		r.trial.Note(s.title)
	}
	if err := s.do(ctx); err != nil || r.trial == nil {
		return err
	}
	return r.awaitWhole(ctx)
}

// awaitWhole waits until every server has caught up, and every shard has served some more.
func (r *rehearsal) awaitWhole(ctx context.Context) error {
	r.trial.Mark()
	return r.Await(ctx, func() error {
		return errors.Join(r.trial.Whole(ctx), r.trial.Served(2), r.isHome(ctx, r.trial.Excused...))
	})
}

// isHome returns nil if every shard is at home, but for those whose home has a server that is excused.
func (r *rehearsal) isHome(ctx context.Context, excused ...string) error {
	c, status := r.Current(ctx), r.Status(ctx)
	status.Shards = slices.DeleteFunc(status.Shards, func(h client.ShardStatus) bool {
		home := c.Home(h.Shard)
		return slices.ContainsFunc(home[:], func(id charter.ID) bool { return slices.Contains(excused, c.Member(id).Name) })
	})
	return lab.AtHome(status)
}

func (r *rehearsal) judge(ctx context.Context) error {
	report := r.trial.Judge(ctx)
	if err := report.Err(); err != nil {
		return err
	}
	calls := r.trial.History()
	if r.hasOutage {
		r.say("\nThe history of %d calls is linearizable, no write is lost, and every honest server is trusted.", len(calls.Operations))
		return nil
	}
	if err := calls.NoneFailed(); err != nil {
		return err
	}
	r.say("\nAll %d calls were answered, 99%% within %v. The history is linearizable, no write is lost, and every honest server is trusted.",
		len(calls.Operations), report.P99.Round(time.Millisecond))
	return nil
}

func (r *rehearsal) audit(ctx context.Context, b *bank.Bank, g lab.Gateway) error {
	made, err := b.Audit(ctx, g)
	if err == nil {
		r.say("   %d of %d payments were made. None is lost, torn or paid twice.", made, len(b.Payments))
	}
	return err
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

// fileOf returns a firm's own copy of the charter, which only its commands change.
func (r *rehearsal) fileOf(firm string) string {
	return filepath.Join(r.Path, "charter-of-"+firm+".json")
}

// as returns a `charter` command on a firm's file, with the key of its gateway.
func (r *rehearsal) as(firm, verb string, more ...string) []string {
	return append([]string{"charter", verb, r.fileOf(firm), "--key", r.KeyFile(lab.GatewayOf(firm))}, more...)
}

// tell runs ledgerwatch, which must succeed, and repeats its last line.
func (r *rehearsal) tell(ctx context.Context, args ...string) error {
	said, err := r.command(ctx, args...)
	if err == nil {
		r.say("   %s", said[strings.LastIndex(said, "\n")+1:])
	}
	return err
}

// prepare has a firm fetch the newest charter, and add changes to its pending amendment.
func (r *rehearsal) prepare(ctx context.Context, firm string, changes ...string) error {
	if _, err := r.command(ctx, r.as(firm, "fetch")...); err != nil {
		return err
	}
	for _, change := range changes {
		r.say("   ledgerwatch charter amend union.json %s", change)
		if _, err := r.command(ctx, append([]string{"charter", "amend", r.fileOf(firm)}, strings.Fields(change)...)...); err != nil {
			return err
		}
	}
	return nil
}

func (r *rehearsal) sign(ctx context.Context, file string, firms ...string) error {
	for _, firm := range firms {
		if _, err := r.command(ctx, "charter", "sign", file, "--key", r.keys[firm]); err != nil {
			return err
		}
	}
	return nil
}

// amend has the first of some firms propose changes, and the others approve them.
func (r *rehearsal) amend(ctx context.Context, signers string, changes ...string) error {
	firms := strings.Fields(signers)
	if err := r.prepare(ctx, firms[0], changes...); err != nil {
		return err
	}
	if _, err := r.command(ctx, r.as(firms[0], "propose", "--firm-key", r.keys[firms[0]])...); err != nil {
		return err
	}
	return r.approve(ctx, firms[1:]...)
}

// approve has each firm read and approve the one proposal. The approval that completes the quorum publishes it.
func (r *rehearsal) approve(ctx context.Context, firms ...string) error {
	var said string
	for _, firm := range firms {
		approval, err := r.approval(ctx, firm)
		if err == nil {
			said, err = r.command(ctx, append(approval, "--firm-key", r.keys[firm])...)
		}
		if err != nil {
			return err
		}
	}
	r.say("   Approved by %s.\n   %s", strings.Join(firms, " "), said[strings.LastIndex(said, "\n")+1:])
	return nil
}

// approval has a firm read the one proposal, and returns the command that approves it, less the firm's key.
func (r *rehearsal) approval(ctx context.Context, firm string) ([]string, error) {
	said, err := r.command(ctx, r.as(firm, "proposals", "--json")...)
	if err != nil {
		return nil, err
	}
	var proposals []struct{ Hash string }
	if json.Unmarshal([]byte(said), &proposals) != nil || len(proposals) != 1 {
		return nil, fmt.Errorf("%s should find one proposal: %s", firm, said)
	}
	return r.as(firm, "approve", "--amendment", proposals[0].Hash), nil
}

func (r *rehearsal) copyOf(server string) string { return filepath.Join(r.Path, "copies", server) }

func (r *rehearsal) backUp(ctx context.Context, server string, flags ...string) error {
	if err := os.MkdirAll(r.copyOf(""), 0o700); err != nil {
		return err
	}
	said, err := r.command(ctx, append([]string{"backup", "--data", r.DataDir(server), r.copyOf(server)}, flags...)...)
	if err == nil {
		r.say("   %s", strings.TrimPrefix(said, r.Path+"/"))
	}
	return err
}

// initCouncillor makes a councillor's folder, and returns its public key.
func (r *rehearsal) initCouncillor(ctx context.Context, name string) (string, error) {
	said, err := r.command(ctx, "council", "init", "--data", r.DataDir(name))
	return publicKey.FindString(said), err
}

var publicKey = regexp.MustCompile(`\b[0-9a-f]{64}\b`)

// serversOf returns the names of a firm's servers.
func (r *rehearsal) serversOf(firm string) (names []string) {
	for _, s := range r.Manifest().Servers {
		if s.Firm == firm {
			names = append(names, s.Name)
		}
	}
	return names
}
