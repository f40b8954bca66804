package rehearse

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/recovery/backup"
)

// uncopied is a server whose copy is lost too.
const uncopied = "s3"

// passedWithin is how long after a write every member has a receipt for it, in a shard that is not held up.
const passedWithin = 2 * time.Second

// readsAtOnce keeps a slow disk from using up a step's time: there are thousands of keys, and each get waits for a sync.
const readsAtOnce = 32

type restore struct {
	rehearsal
	began  time.Time // the first load, at the latest
	before history.History
	keptTo time.Time // every write until then is in the copies
}

// Restore copies every server under load, destroys all disks but the gateways', and founds a successor union on the copies.
func Restore(ctx context.Context, o Options) error {
	r := &restore{rehearsal: rehearsal{Options: o}}
	return r.play(ctx, lab.Config{GatewayFlags: []string{"--keep-receipts", "1d"}}, []step{
		{"Each firm copies its running servers, at its own time.", r.copyAll},
		{"Every server and councillor loses its disk, and one copy is lost too. The firms found a successor.", r.destroyAndRestore},
		{"The gateways say which acknowledged writes are missing.", r.findMissing},
	})
}

func (r *restore) copyAll(ctx context.Context) error {
	r.began = time.Now()
	err := r.awaitWhole(ctx)
	r.keptTo = time.Now()
	err = errors.Join(err, lab.Sleep(ctx, passedWithin))
	for _, s := range r.Manifest().Servers {
		err = errors.Join(err, r.backUp(ctx, s.Name))
	}
	return err
}

func (r *restore) destroyAndRestore(ctx context.Context) error {
	if err := r.trial.History().NoneFailed(); err != nil {
		return err
	}
	var all, councillors, copied []string
	for _, s := range r.Manifest().Servers {
		if all = append(all, s.Name); s.Name != uncopied {
			copied = append(copied, s.Name)
		}
	}
	for _, m := range r.Manifest().Councillors {
		all, councillors = append(all, m.Name, lab.GatewayOf(m.Firm)), append(councillors, m.Name)
	}
	err := r.KillAll(all)
	for _, name := range slices.Concat(councillors, copied, []string{uncopied}) {
		err = errors.Join(err, os.RemoveAll(r.DataDir(name)))
	}
	if err != nil {
		return err
	}
	r.before = r.trial.Stop()
	r.trial.Close()
	if err := r.signSuccession(ctx, councillors, copied); err != nil {
		return err
	}
	if err := r.adopt(ctx, copied); err != nil {
		return err
	}
	r.say("   Every server starts from its adopted copy, or from nothing, with that charter.")
	if err := errors.Join(r.StartAll(all), r.AwaitServing(ctx), r.AwaitTrusted(ctx)); err != nil {
		return err
	}
	return r.startLoad()
}

// draft is the file that the firms pass round, since they have no council.
func (r *restore) draft() string { return filepath.Join(r.Path, "amended.json") }

func (r *restore) signSuccession(ctx context.Context, councillors, copied []string) error {
	file, err := os.ReadFile(filepath.Join(r.copyOf(copied[0]), backup.CharterFile))
	if err := errors.Join(err, os.WriteFile(r.draft(), file, 0o644)); err != nil {
		return err
	}
	for _, name := range councillors {
		public, err := r.initCouncillor(ctx, name)
		if err == nil {
			_, err = r.command(ctx, "charter", "amend", r.draft(), "rotate-key", name, public)
		}
		if err != nil {
			return err
		}
	}
	r.say("   ledgerwatch charter succeed union.json copies/*")
	args := []string{"charter", "succeed", r.draft()}
	for _, server := range copied {
		args = append(args, r.copyOf(server))
	}
	if _, err := r.command(ctx, args...); err != nil {
		return err
	}
	return r.sign(ctx, r.draft(), "f1", "f2", "f3", "f4", "f5")
}

func (r *restore) adopt(ctx context.Context, copied []string) error {
	if _, err := r.command(ctx, "charter", "found", r.draft()); err != nil {
		return err
	}
	for _, server := range copied {
		if err := os.Rename(r.copyOf(server), r.DataDir(server)); err != nil {
			return err
		}
		if _, err := r.command(ctx, "adopt", "--charter", r.draft(), "--data", r.DataDir(server)); err != nil {
			return err
		}
	}
	file, err := os.ReadFile(r.draft())
	if err != nil {
		return err
	}
	successor, err := charter.Parse(file)
	if err != nil {
		return err
	}
	return r.Succeed(successor)
}

// findMissing compares the gateways' reports with what can be read. It goes by the keys that are written only once.
func (r *restore) findMissing(ctx context.Context) error {
	reported := map[string]bool{}
	for _, g := range r.Manifest().Gateways {
		said, _, err := r.Exec(ctx, r.program, "missing", "--gateway", g.HTTP, "--json")
		var report gateway.Missing
		if err := errors.Join(err, json.Unmarshal([]byte(said), &report)); err != nil {
			return fmt.Errorf("%w: %s", err, said)
		}
		r.say("   The gateway of %s misses %d of its %d writes.", g.Firm, len(report.Writes), report.Checked)
		for _, w := range report.Writes {
			if reported[string(w.Key)] = true; w.Unsure || w.Time.Before(r.keptTo) {
				return fmt.Errorf("%+v is reported, although the copies keep all until %v", w, r.keptTo)
			}
		}
	}
	reader, err := r.OpenClient(lab.Observer)
	if err != nil {
		return err
	}
	defer reader.Close()
	written := slices.DeleteFunc(slices.Clone(r.before.Operations), func(o history.Operation) bool { return !o.IsOnlyWrite() || o.Outcome != history.Answered })
	results := make([]*client.Result, len(written))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readsAtOnce)
	for i, o := range written {
		reading.Go(func() (err error) {
			results[i], err = reader.Get(ctx, []byte(o.Key))
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	var kept, lost int
	for i, o := range written {
		switch got, throughGateway := results[i], o.Client >= terms.Clients; {
		case got.Found && string(got.Value) != o.Value, !got.Found && r.began.Add(o.Return).Before(r.keptTo):
			return fmt.Errorf("%v is not kept as it should be", &o)
		case throughGateway && got.Found == reported[o.Key]:
			return fmt.Errorf("%v: found %t, and reported missing %t", &o, got.Found, reported[o.Key])
		case got.Found:
			kept++
		default:
			lost++
		}
	}
	if kept == 0 || lost == 0 {
		return fmt.Errorf("%d writes are kept and %d lost, which tests too little", kept, lost)
	}
	r.say("   Reading agrees: of the keys that were written once, %d are kept and %d lost, none of them from before the copies.", kept, lost)
	return nil
}
