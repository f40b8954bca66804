package rehearse

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/wire"
)

// uncopied is a server whose copy is lost too.
const uncopied = "s3"

type restore struct {
	rehearsal
	began  time.Time // the first load, at the latest
	before history.History
	keptTo time.Time // as the amendment says
}

// Restore copies every server under load, destroys all their disks, and brings the union back from the copies.
func Restore(ctx context.Context, o Options) error {
	r := &restore{rehearsal: rehearsal{Options: o}}
	return r.play(ctx, lab.Config{GatewayFlags: []string{"--keep-receipts", "1d"}}, []step{
		{"Each firm copies its running servers, at its own time.", r.copyAll},
		{"Every server loses its disk, and one copy is lost too. The firms restore the union.", r.destroyAndRestore},
		{"The gateways say which acknowledged writes are missing.", r.findMissing},
	})
}

func (r *restore) copyOf(server string) string { return filepath.Join(r.Path, "copies", server) }

func (r *restore) copyAll(ctx context.Context) error {
	r.began = time.Now()
	if err := errors.Join(os.Mkdir(r.copyOf(""), 0o700), r.awaitWhole(ctx)); err != nil {
		return err
	}
	for _, s := range r.Manifest().Servers {
		said, err := r.command(ctx, "backup", "--data", r.DataDir(s.Name), r.copyOf(s.Name))
		if err != nil {
			return err
		}
		r.say("   %s", strings.TrimPrefix(said, r.Path+"/"))
	}
	return nil
}

func (r *restore) destroyAndRestore(ctx context.Context) error {
	if err := r.trial.History().NoneFailed(); err != nil {
		return err
	}
	var servers, copies []string
	for _, s := range r.Manifest().Servers {
		if servers = append(servers, s.Name); s.Name != uncopied {
			copies = append(copies, r.copyOf(s.Name))
		}
	}
	if err := r.KillAll(servers); err != nil {
		return err
	}
	r.before = r.trial.Stop()
	r.trial.Close()
	if err := r.signRestore(ctx, copies); err != nil {
		return err
	}
	for _, server := range servers {
		err := os.RemoveAll(r.DataDir(server))
		if server != uncopied {
			err = errors.Join(err, os.Rename(r.copyOf(server), r.DataDir(server)))
		}
		if err != nil {
			return err
		}
	}
	r.say("   Every server starts from its copy, or from nothing, with that charter.")
	if err := errors.Join(os.Rename(r.draft(), r.CharterFile()), r.StartAll(servers), r.AwaitServing(ctx), r.AwaitTrusted(ctx)); err != nil {
		return err
	}
	err := r.startLoad()
	if err == nil {
		r.trial.DisksLost, r.sift = servers, r.withoutReadAgain
	}
	return err
}

// withoutReadAgain takes out the writes that a gateway has rightly refused with [client.ErrReadAgain]. The condition of each names
// a revision that its shard had reached before the restore, and at which that gateway had not shown the key's value since.
func (r *restore) withoutReadAgain(after history.History) history.History {
	shardOf := func(o history.Operation) charter.Shard { return r.Charter.ShardOf(wire.Sum([]byte(o.Key))) }
	reached := map[charter.Shard]uint64{}
	for _, o := range r.before.Operations {
		reached[shardOf(o)] = max(reached[shardOf(o)], o.Index)
	}
	all := after.Operations
	after.Operations = slices.DeleteFunc(slices.Clone(all), func(w history.Operation) bool {
		refused := w.Outcome == history.Refused && strings.Contains(w.Error, client.ErrReadAgain.Error())
		return refused && w.Client >= terms.Clients && 0 < w.Expect && w.Expect <= reached[shardOf(w)] && !slices.ContainsFunc(all, func(o history.Operation) bool {
			return o.Kind == client.Get && o.Client == w.Client && o.Key == w.Key && o.Revision == w.Expect && o.Return < w.Call
		})
	})
	r.say("\nThe gateways refused %d conditions on revisions that the restore has given out again, as their keys had not been read since.", len(all)-len(after.Operations))
	return after
}

func (r *restore) signRestore(ctx context.Context, copies []string) error {
	file, err := os.ReadFile(filepath.Join(copies[0], backup.CharterFile))
	if err == nil {
		err = os.WriteFile(r.draft(), file, 0o644)
	}
	if err != nil {
		return err
	}
	r.say("   ledgerwatch charter amend union.json restore copies/* --accept-possible-loss")
	said, err := r.command(ctx, append([]string{"charter", "amend", r.draft(), "restore", "--accept-possible-loss"}, copies...)...)
	if err != nil {
		return err
	}
	r.say(" %s", strings.Split(said, "\n")[1])
	if err := r.sign(ctx, "f1", "f2", "f3", "f4"); err != nil {
		return err
	}
	if file, err = os.ReadFile(r.draft()); err != nil {
		return err
	}
	c, err := charter.Parse(file)
	if err == nil {
		r.keptTo = c.RestoredTo()
	}
	return err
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
				return fmt.Errorf("%+v is reported, although the amendment keeps all until %v", w, r.keptTo)
			}
		}
	}
	reader, err := r.OpenClient(lab.Observer)
	if err != nil {
		return err
	}
	defer reader.Close()
	var kept, lost int
	for _, o := range r.before.Operations {
		if !o.IsOnlyWrite() || o.Outcome != history.Answered {
			continue
		}
		got, err := reader.Do(ctx, client.Op{Kind: client.Get, Key: []byte(o.Key)})
		switch throughGateway := o.Client >= terms.Clients; {
		case err != nil:
			return err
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
	r.say("   Reading agrees: of the keys that were written once, %d are kept and %d lost, none of them from before that time.", kept, lost)
	return nil
}
