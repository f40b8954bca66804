package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bank"
	"quayside.example/ledgerwatch/reference"
)

// previousCommit has the last programs that lack rules 5.
const previousCommit = "63a61d31"

// One firm misses the upgrade. It has two servers, of which one lies under the old rules, and one under the new.
const absentFirm, earlyLiar, lateLiar = "f5", "s10", "s5"

// These servers fill their disks under the new program, and the previous one must then read them.
var refilled = []string{"s1", "s2"}

const (
	retention      = 20 * time.Second // so short that checkpoints come soon, and a refill fetches records and not only the ledger
	paymentsInTurn = 300              // are answered each time that the union serves
	servesWithin   = time.Minute      // after the switch, as the manual promises
)

type upgrade struct {
	rehearsal
	previous string        // the directory of its programs
	old      *lab.Released // while those run
	bank     bank.Bank
	oldFiles map[string]int // receipts and proofs from before the upgrade, with the verifier's exit statuses
}

// Upgrade takes a union that is killed amid payments from the previous program to this one, with one firm absent.
func Upgrade(ctx context.Context, o Options) (err error) {
	u := &upgrade{rehearsal: rehearsal{Options: o}, oldFiles: map[string]int{}}
	if u.previous, err = o.programsOf(ctx, previousCommit); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, u.close()) }()
	err = u.takeAll(ctx, []step{
		{fmt.Sprintf("The previous program runs %d servers of %d firms. One of them lies, and is proven guilty.", terms.Servers, terms.Firms), u.foundOld},
		{"Every process is killed amid payments.", u.killAmidPayments},
		{"The firms start the new program, which refuses every call.", u.tryNew},
		{"They think again, and all go back to the previous program.", u.goBack},
		{"Every process is killed amid payments once more.", u.killAmidPayments},
		{"All firms but " + absentFirm + " start the new program.", func(ctx context.Context) error { return u.startNew(ctx, absentFirm) }},
		{"They switch the rules.", u.switchRules},
		{"They repeat every payment that they have ever sent.", u.settle},
		{"They verify the old receipts and the old proof.", u.verifyOld},
		{"Firm " + absentFirm + " returns amid payments, and repeats its own.", u.bringBack},
		{"They switch to the newest rules amid payments, and repeat them all.", u.switchAmidPayments},
		{"Firm f1 tries to go back after the switch.", u.goBackLate},
		{"A server lies under the new rules.", u.lieLate},
	})
	if err != nil {
		return err
	}
	return u.judge(ctx)
}

func (u *upgrade) close() error {
	if u.old != nil {
		u.old.Stop()
	}
	if u.trial != nil {
		u.trial.Close()
	}
	if u.Union == nil {
		return nil
	}
	return u.Close()
}

func (u *upgrade) oldProgram(name string) string { return filepath.Join(u.previous, name) }

func (u *upgrade) foundOld(ctx context.Context) (err error) {
	flags := fmt.Sprintf("--firms %d --servers %d --shards %d --clients %d --retention %v --procs 2 --rogues %s",
		terms.Firms, terms.Servers, terms.Shards, terms.Clients, retention, earlyLiar)
	if u.old, err = lab.UpReleased(ctx, u.previous, u.Dir, strings.Fields(flags)...); err != nil {
		return err
	}
	g := u.old.Manifest.Gateways[0]
	if err := errors.Join(u.bank.Open(ctx, g), u.saveOldReceipts(ctx, g), u.old.Fault(ctx, "rogue", earlyLiar, "wrong-value")); err != nil {
		return err
	}
	proof, err := saveProof(ctx, u.old.Directory, g, earlyLiar)
	u.oldFiles[proof] = lab.Guilty
	return cmp.Or(err, lab.Sleep(ctx, retention/2))
}

func (u *upgrade) saveOldReceipts(ctx context.Context, g lab.Gateway) error {
	txn := `{"then": [{"put": "left", "value": "1"}, {"put": "middle", "value": "2"}, {"put": "right", "value": "3"}]}`
	if err := os.WriteFile(filepath.Join(u.Dir, "txn.json"), []byte(txn), 0o644); err != nil {
		return err
	}
	for _, call := range [][]string{{"put", "trade", "EUR 100"}, {"get", "trade"}, {"txn", "txn.json"}} {
		receipt := call[0] + ".receipt"
		u.oldFiles[receipt] = lab.NoGuilt
		if _, err := u.old.Expect(ctx, 0, u.oldProgram("ledgerwatch"), append(call, "--receipt", receipt, "--gateway", g.HTTP)...); err != nil {
			return err
		}
	}
	return nil
}

func (u *upgrade) killAmidPayments(ctx context.Context) error {
	load := u.bank.Start(ctx, u.old.Manifest.Gateways)
	if err := errors.Join(load.Await(ctx, paymentsInTurn), u.old.Kill(), load.Stop()); err != nil {
		return err
	}
	if u.bank.Unanswered() == 0 {
		return errors.New("no payment was under way")
	}
	u.say("   Of %d payments so far, %d have no answer.", len(u.bank.Payments), u.bank.Unanswered())
	return nil
}

// startNew returns once the new program has formed every shard's epoch.
func (u *upgrade) startNew(ctx context.Context, absent ...string) error {
	if err := u.up(ctx, lab.Config{Absent: absent, Rogues: []string{lateLiar}}); err != nil {
		return err
	}
	advice, g := fmt.Sprint("set-term rules ", charter.FifthRules), u.Manifest().Gateways[0]
	if err := u.refused(ctx, advice, u.program, "put", "trade", "EUR 900", "--gateway", g.HTTP); err != nil {
		return err
	}
	for _, call := range []string{"GET /v1/kv/trade", "DELETE /v1/kv/trade", "GET /v1/history/trade", "GET /v1/range", "POST /v1/snapshot", "GET /healthz"} {
		method, path, _ := strings.Cut(call, " ")
		if _, err := g.Call(ctx, method, path, nil); err == nil || !strings.Contains(err.Error(), advice) {
			return errors.Join(fmt.Errorf("%s should be refused with %q", call, advice), err)
		}
	}
	if status, err := g.Call(ctx, http.MethodGet, "/v1/status", nil); err != nil || !strings.Contains(string(status), advice) {
		return errors.Join(errors.New("the gateway's status does not say what to do"), err)
	}
	return nil
}

func (u *upgrade) tryNew(ctx context.Context) error {
	if err := u.startNew(ctx); err != nil {
		return err
	}
	for _, server := range refilled {
		u.say("   %s loses its disk, and refills.", server)
		if err := errors.Join(u.Wipe(server), u.Start(server)); err != nil {
			return err
		}
		if err := u.Await(ctx, func() error { return u.hasRefilled(ctx, server) }); err != nil {
			return err
		}
	}
	return u.Close()
}

func (u *upgrade) hasRefilled(ctx context.Context, server string) error {
	for _, s := range u.Status(ctx).Servers {
		if s.Name == server && (!s.Reachable || s.Starting || s.Filling > 0 || s.Seats == 0) {
			return fmt.Errorf("%s has not refilled", server)
		}
	}
	return u.isHome(ctx, earlyLiar)
}

func (u *upgrade) goBack(ctx context.Context) (err error) {
	if u.old, err = lab.UpReleased(ctx, u.previous, u.Dir, "--procs", "2"); err != nil {
		return err
	}
	return u.audit(ctx, &u.bank, u.old.Manifest.Gateways[0])
}

func (u *upgrade) switchRules(ctx context.Context) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, servesWithin)
	defer cancel()
	if err := u.amend(ctx, "f1 f2 f3 f4", fmt.Sprint("set-term rules ", charter.FifthRules)); err != nil {
		return err
	}
	if err := u.AwaitUpgraded(ctx); err != nil {
		return err
	}
	if err := u.audit(ctx, &u.bank, u.Manifest().Gateways[0]); err != nil {
		return err
	}
	u.say("   Every record was read %v after the proposal.", time.Since(began).Round(100*time.Millisecond))
	return nil
}

// settle has every firm that is present repeat its payments.
func (u *upgrade) settle(ctx context.Context) error {
	gateways := u.Manifest().Gateways
	if err := u.bank.Repeat(ctx, gateways); err != nil {
		return err
	}
	return u.audit(ctx, &u.bank, gateways[len(gateways)-1])
}

func (u *upgrade) verifyOld(ctx context.Context) error {
	verifier, err := u.Program(ctx, "ledgerwatch-verify")
	if err != nil {
		return err
	}
	for _, file := range slices.Sorted(maps.Keys(u.oldFiles)) {
		if err := u.verify(ctx, verifier, file, u.oldFiles[file]); err != nil {
			return err
		}
	}
	return u.AwaitViews(ctx, func(v lab.View) error {
		if state := v.State(earlyLiar); state != "exposed" {
			return fmt.Errorf("%s is %s", earlyLiar, state)
		}
		return nil
	})
}

// bringBack starts the absent firm with the charter that it had.
func (u *upgrade) bringBack(ctx context.Context) error {
	load := u.bank.Start(ctx, u.Manifest().Gateways)
	err := cmp.Or(load.Await(ctx, paymentsInTurn), u.StartAll([]string{lab.CouncillorOf(absentFirm), earlyLiar, lateLiar, lab.GatewayOf(absentFirm)}))
	if err == nil {
		err = errors.Join(u.AwaitUpgraded(ctx), load.Await(ctx, paymentsInTurn))
	}
	if err := errors.Join(err, load.Stop()); err != nil {
		return err
	}
	return u.settle(ctx)
}

// switchAmidPayments needs no pause. It also starts the load by which the rest is judged.
func (u *upgrade) switchAmidPayments(ctx context.Context) error {
	load := u.bank.Start(ctx, u.Manifest().Gateways)
	err := cmp.Or(load.Await(ctx, paymentsInTurn), u.amend(ctx, "f1 f2 f3 f4", fmt.Sprint("set-term rules ", reference.NewestRules)))
	if err == nil {
		err = errors.Join(u.AwaitUpgraded(ctx), load.Await(ctx, paymentsInTurn))
	}
	if err := errors.Join(err, load.Stop()); err != nil {
		return err
	}
	if err := u.settle(ctx); err != nil {
		return err
	}
	if err := u.startLoad(); err != nil {
		return err
	}
	u.trial.Excused, u.trial.DisksLost = []string{earlyLiar}, refilled
	return nil
}

func (u *upgrade) goBackLate(ctx context.Context) error {
	const server = "s1"
	if err := u.Stop(server); err != nil {
		return err
	}
	before, err := describeFiles(u.DataDir(server))
	if err != nil {
		return err
	}
	serve := []string{"serve", "--charter", u.CharterFile(), "--key", u.KeyFile(server), "--data", u.DataDir(server)}
	if err := u.refused(ctx, "keep it", u.oldProgram("ledgerwatch"), serve...); err != nil {
		return err
	}
	if after, err := describeFiles(u.DataDir(server)); err != nil || after != before {
		return errors.Join(errors.New("the previous program has changed the data directory"), err)
	}
	u.say("   The directory is untouched, and the new program starts from it.")
	return u.Start(server)
}

func describeFiles(dir string) (all string, err error) {
	err = filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err == nil {
			all += fmt.Sprintln(path, info.Size(), info.ModTime())
		}
		return err
	})
	return all, err
}

func (u *upgrade) lieLate(ctx context.Context) error {
	u.trial.Excused = append(u.trial.Excused, lateLiar)
	if err := u.Rogue(lateLiar, "wrong-value"); err != nil {
		return err
	}
	proof, err := saveProof(ctx, u.Directory, u.Manifest().Gateways[0], lateLiar)
	if err != nil {
		return err
	}
	verifier, err := u.Program(ctx, "ledgerwatch-verify")
	if err != nil {
		return err
	}
	return errors.Join(u.verify(ctx, verifier, proof, lab.Guilty), u.verify(ctx, u.oldProgram("ledgerwatch-verify"), proof, lab.UnknownRules),
		u.AwaitVacated(ctx, u.Charter.Named(lateLiar).ID))
}

// saveProof reads from a server that has been told to lie, until there is a proof against it. It returns the name of that file in the directory.
func saveProof(ctx context.Context, d *lab.Directory, g lab.Gateway, liar string) (name string, err error) {
	file, err := bank.Provoke(ctx, g, liar)
	if err != nil {
		return "", err
	}
	name = liar + ".proof"
	return name, os.WriteFile(filepath.Join(d.Path, name), file, 0o644)
}

// verify runs a verifier on a file, with the newest charter.
func (u *upgrade) verify(ctx context.Context, verifier, file string, want int) error {
	newest := filepath.Join(u.Path, "newest.json")
	if err := os.WriteFile(newest, u.Current(ctx).File(), 0o644); err != nil {
		return err
	}
	said, err := u.Expect(ctx, want, verifier, "--charter", newest, file)
	first, _, _ := strings.Cut(said, "\n")
	u.say("   %s on %s: %s", filepath.Base(verifier), file, first)
	return err
}
