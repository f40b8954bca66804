package formattest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

func TestKilledUnionsUpgrade(t *testing.T) {
	if *releaseToStore != "" {
		programs := t.TempDir()
		must(0, lab.BuildCommit(t.Context(), *releaseToStore, "./cmd/...", programs))
		must(0, os.MkdirAll("testdata/killed", 0o755))
		for _, rules := range []int{3, 4} {
			storeKilled(t, programs, rules, fmt.Sprintf("testdata/killed/%s-rules-%d.zip", *releaseToStore, rules))
		}
	}
	paths := must(filepath.Glob("testdata/killed/*.zip"))
	if len(paths) == 0 {
		t.Fatal("no union is stored")
	}
	const year = 365 * 24 * time.Hour
	for _, path := range paths {
		// The councillors' clocks are set, so that the test is the same on whatever day it runs.
		for when, later := range map[string]time.Duration{"a year later": year, "with clocks a month behind": -year / 12} {
			t.Run(filepath.Base(path)+" "+when, func(t *testing.T) { upgradeKilled(unpack(t, path), later) })
		}
	}
}

func upgradeKilled(u *stored, later time.Duration) {
	var told story
	must(0, json.Unmarshal(u.read(storyFile), &told))
	u.checkIsEventful(&told)
	ahead := time.Until(told.Ended.Add(later))
	c := u.start(func() time.Time { return time.Now().Add(ahead) })
	u.upgrade(c)
	u.checkOldFiles(c.Charter())

	ctx, gateways := labtest.Context(u.t), u.startGateways()
	must(told.Bank.Audit(ctx, gateways[0]))
	must(0, told.Bank.Repeat(ctx, gateways))
	if made := must(told.Bank.Audit(ctx, gateways[1])); made != len(told.Bank.Payments) {
		u.t.Errorf("%d of %d payments were made", made, len(told.Bank.Payments))
	}
	for _, k := range told.Keyed {
		u.checkRepeat(ctx, gateways[0], k)
	}
	if r := must(c.Get(ctx, []byte("poor"))); string(r.Value) != "100" {
		u.t.Errorf("after the repeat of a payment that was short, its payer has %s", r.Value)
	}
	u.checkStandings(c)
}

// checkIsEventful demands that the archive has what it is kept for.
func (u *stored) checkIsEventful(told *story) {
	if r := u.charter.NewestRecovery(0); r == nil || r.Survivor != 0 {
		u.t.Fatal("shard 0 has not been restored")
	}
	if told.Bank.Unanswered() == 0 || !slices.ContainsFunc(u.charter.Servers(), u.hasLocks) {
		u.t.Fatal("no payment was under way")
	}
	if len(told.Keyed) != 2 || told.Keyed[0].Heard.Branch != "then" || told.Keyed[1].Heard.Status != http.StatusConflict {
		u.t.Fatalf("the transactions with idempotency keys are %+v", told.Keyed)
	}
}

// hasLocks runs a server's ledgers to their ends, on a copy of its disk.
func (u *stored) hasLocks(server charter.ID) bool {
	dir := u.t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(u.diskOf(u.charter.Called(server)))))
	d := must(disk.Open(dir, disk.Options{Logger: quiet}))
	defer d.Close()
	s := must(store.Open(d, charter.NewChecker(u.charter), 1<<20))
	for shard := range charter.Shard(u.charter.Shards()) {
		c := s.Copy(shard)
		for c.Ran().Index < c.Head().Index && c.Run() != nil {
			s.EndBatch()
		}
		if records := c.Records(); records != nil && records.HasLocks() {
			return true
		}
	}
	return false
}

func (u *stored) checkOldFiles(c *charter.Charter) {
	judge := func(file string) *evidence.Verdict { return must(evidence.Judge(c, u.read(file))) }
	for _, file := range []string{"put.receipt", "get.receipt", "txn.receipt"} {
		if v := judge(file); v.Kind != evidence.KindReceipt || v.Guilt != nil {
			u.t.Errorf("%s: %s", file, v.Text)
		}
	}
	if v := judge(proofFile); v.Guilt == nil || c.Called(v.Server) != liar {
		u.t.Errorf("%s: %s", proofFile, v.Text)
	}
	r := must(export.Open(bytes.NewReader(u.read(exportFile)), c))
	if found := must(r.ReadAll(func([]byte, *export.Row, *evidence.History) error { return nil })); found.Records == 0 {
		u.t.Errorf("the export has %s", found)
	}
}

// startGateways starts each firm's on its old folder, with the old charter.
func (u *stored) startGateways() (all []lab.Gateway) {
	for f := range charter.Firm(u.charter.Firms()) {
		firm := u.charter.FirmName(f)
		name := lab.GatewayOf(firm)
		g := must(gateway.Open(gateway.Config{
			Charter: u.charter, Key: u.keyOf(name), Dir: u.diskOf(name), Routes: u.routes(),
			Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Timeout: labtest.Patience, Logger: u.logOf(name),
		}))
		labtest.Background(u.t, g.Run)
		all = append(all, lab.Gateway{Firm: firm, HTTP: g.HTTPAddress()})
	}
	return all
}

// checkRepeat demands the first outcome. Before rules 4 a payment could be falsely short, so the repeat of one is refused, with advice.
func (u *stored) checkRepeat(ctx context.Context, g lab.Gateway, k keyedTxn) {
	again := k.send(ctx, g)
	if k.Heard.Status == http.StatusConflict && u.charter.Rules() < charter.FourthRules && strings.Contains(again.Error, "send it with a new idempotency key") {
		return
	}
	if again.Status != k.Heard.Status || again.Branch != k.Heard.Branch || again.Revision != k.Heard.Revision {
		u.t.Errorf("the repeat of %+v gives %+v", k, again)
	}
}

// checkStandings demands that the old proof still counts, and that the upgrade has framed nobody.
func (u *stored) checkStandings(c *client.Client) {
	u.await(func(ctx context.Context) error {
		for _, s := range c.Poll(ctx).Servers {
			if s.Name == liar && s.State != client.Exposed || s.Name != liar && s.State != client.Trusted {
				return fmt.Errorf("%s is %v", s.Name, s.State)
			}
		}
		return nil
	})
}
