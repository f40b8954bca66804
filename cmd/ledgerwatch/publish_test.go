package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/replica"
)

// expectPublished checks how many amendments the servers have, by a copy of the charter from before any.
func (sh shell) expectPublished(founded *charter.Charter, version int) {
	sh.Helper()
	sh.write("fetched.json", founded.File())
	if got := decode[tally](sh, sh.ok("charter fetch fetched.json --key c2.key --json")); got.Version != version {
		sh.Fatalf("the servers have amendment %d, not %d", got.Version, version)
	}
}

// A seat moves while a waiver is being signed.
func TestLateWaiverIsNeitherSignedNorPublished(t *testing.T) {
	sh := newShell(t)
	founded := sh.found()
	sh.serve()
	sh.ok("put k v")
	sh.ok("charter amend union.json add-server s5 %s --firm f1 --address %s", sh.ok("keygen s5.key"), labtest.Address(sh))
	sh.ok("charter amend union.json drain-server s1")
	sh.agree()
	sh.write("now.json", sh.read("union.json"))
	sh.ok("charter amend union.json waive-grant 0 --accept-possible-loss")
	sh.background("serve --charter now.json --key s5.key --data s5")
	sh.ok("charter publish now.json --key c2.key --timeout 1m")
	sh.until("charter fetch now.json --key c2.key", func(out string) bool { return strings.Contains(out, "Every seat is at home") })

	const late = "shard 0 has moved since amendment 2 was proposed"
	sh.want(exitError, "charter sign union.json --key f1.key --client-key c1.key", late)
	sh.write("refreshed.json", sh.read("union.json"))
	sh.ok("charter fetch refreshed.json --key c1.key")
	sh.want(exitError, "charter sign refreshed.json --key f1.key", late)

	sh.agree() // by firms that ask nobody
	sh.want(exitError, "charter publish union.json --key c2.key --accept-possible-loss", late)
	sh.want(0, "charter fetch union.json --key c2.key", "The servers lack amendment 2")
	sh.expectPublished(founded, 1)
	sh.want(0, "get k", "v")
}

func TestFetchDoesNotSpreadASwitchOfRulesThatIsRefused(t *testing.T) {
	sh := newShell(t)
	founded := sh.found()
	sh.serve()["s4"]()
	sh.ok("charter amend union.json set-term rules %d", replica.NewestRules)
	sh.agree()
	sh.want(exitError, "charter publish union.json --key c2.key", "s4 does not answer")
	sh.ok("charter fetch union.json --key c2.key")
	sh.want(0, "charter check union.json", "up to amendment 1")
	sh.expectPublished(founded, 0)
}

func TestEvictionWaitsUntilTheOtherHoldersAreWhole(t *testing.T) {
	sh := newShell(t)
	founded := sh.found()
	stop := sh.serve()
	sh.ok("put k v")
	stop["s2"]()
	stop["s3"]()
	sh.ok("charter amend union.json add-server s5 %s --firm f1 --address %s", sh.ok("keygen s5.key"), labtest.Address(sh))
	sh.ok("charter amend union.json evict-server s1")
	sh.agree()
	sh.want(exitError, "charter publish union.json --key c2.key --timeout 3s", "shard 0 cannot do without s1 yet")
	sh.expectPublished(founded, 0)

	for _, name := range []string{"s2", "s3"} {
		sh.background("serve --charter fetched.json --key %s.key --data %[1]s", name)
	}
	sh.want(0, "charter publish union.json --key c2.key --timeout 1m", "servers have amendment 1")
}

// The file in which an amendment is signed is often the one that members are started with.
func TestMemberDoesNotSpreadWhatPublishHasRefused(t *testing.T) {
	sh := newShell(t)
	founded := sh.found()
	stop := sh.serve()
	stop["s4"]()
	sh.ok("charter amend union.json set-term rules %d", replica.NewestRules)
	sh.agree()
	sh.want(exitError, "charter publish union.json --key c2.key --timeout 1s", "s4 does not answer")
	sh.write("copy.json", founded.File())
	sh.ok("charter merge copy.json union.json")
	sh.ok("charter fetch copy.json --key c2.key")

	stop["s1"]()
	sh.background("serve --charter union.json --key s1.key --data s1")
	address := labtest.Address(sh)
	sh.Setenv("LEDGERWATCH_GATEWAY", address)
	sh.background("gateway --charter copy.json --key c2.key --data g2 --etcd 127.0.0.1:0 --http %s", address)
	sh.until("put k v", func(string) bool { return true })
	sh.expectPublished(founded, 0)
	if cfg, err := client.ReadConfig("copy.json", "c2.key"); err != nil || cfg.Charter.Version() != 0 {
		t.Fatalf("a Go client would spread it, or cannot start: %v", err)
	}

	sh.background("serve --charter union.json --key s4.key --data s4")
	sh.until("charter publish union.json --key c2.key", func(string) bool { return true })
	sh.ok("charter fetch copy.json --key c2.key")
	for _, file := range []string{"union.json", "copy.json"} {
		if cfg, err := client.ReadConfig(file, "c2.key"); err != nil || cfg.Charter.Version() != 1 {
			t.Errorf("a member that is started on %s lacks an amendment that is published: %v", file, err)
		}
	}
}

// A restore is proposed, and withdrawn.
func TestNoCommandTakesTheMarkOffAnUnpublishedAmendment(t *testing.T) {
	sh := newShell(t)
	sh.found()
	for server := range sh.serve() {
		sh.until("backup --keep-disk --data "+server+" copy-"+server, func(string) bool { return true })
	}
	sh.ok("charter amend union.json set-term rules %d", replica.NewestRules)
	sh.agree()
	for _, change := range []string{"restore copy-s1 copy-s2 copy-s3 copy-s4 --accept-possible-loss", "withdraw"} {
		sh.ok("charter amend union.json %s", change)
		if cfg, err := client.ReadConfig("union.json", "c2.key"); err != nil || cfg.Charter.Version() != 0 {
			t.Fatalf("after %q a member would spread the switch of rules, or cannot start: %v", change, err)
		}
	}
}

// The status names a waiver that keeps every seat, but none may seat an evicted server.
func TestWaiverGivesAnEvictedServersSeatToTheNextInLine(t *testing.T) {
	sh := newShell(t)
	c, _ := chartertest.New(5, 5, 1, 1)
	sh.write("union.json", chartertest.Amended(c, charter.Change{Kind: charter.EvictServer, Name: "s2"}).File())
	sh.want(0, "charter amend union.json waive-grant 0 --accept-possible-loss", "go on without the copy at s2")
}

// Two amendments are unpublished, and the servers are out of reach when the command begins.
func TestFetchSpreadsNothingWhenServersAnswerLate(t *testing.T) {
	sh := newShell(t)
	founded := sh.found()
	sh.write("founded.json", founded.File())
	sh.ok("charter amend union.json set-term rules %d", replica.NewestRules)
	sh.agree()
	sh.ok("charter amend union.json waive-grant 0 --accept-possible-loss")
	sh.agree()
	var fetch sync.WaitGroup
	fetch.Go(func() { sh.try("charter fetch union.json --key c2.key") })
	time.Sleep(stragglers + time.Second) // it is this delay that the test is about
	for _, name := range []string{"s1", "s2", "s3"} {
		sh.ok("init --charter founded.json --key %s.key --data %[1]s", name)
		sh.background("serve --charter founded.json --key %s.key --data %[1]s", name)
	}
	fetch.Wait()
	sh.expectPublished(founded, 0)
}

// Each of four amendments needs a check or not, and the mark stands anywhere.
func TestNoVersionToAskWithHasAnUnpublishedAmendmentThatNeedsACheck(t *testing.T) {
	for checked := range 1 << 4 {
		c, _ := chartertest.New(4, 4, 1, 1)
		for i := range 4 {
			change := chartertest.AddClient(fmt.Sprint("new", i), "f1")
			if checked>>i&1 == 1 {
				change = c.Waiver(0, c.Seats(0))
			}
			c = chartertest.Amended(c, change)
		}
		for published := range 5 {
			d, key := publishedUpTo(c.Draft(), published), chartertest.Key("c1")
			for _, version := range versionsToAskWith(c, client.StartingCharter(d, c, key).Version(), key) {
				if slices.ContainsFunc(d.Amendments[published:max(published, version.Version())], client.NeedsCheck) {
					t.Errorf("with checks %04b and %d published, it asks with version %d", checked, published, version.Version())
				}
			}
		}
	}
}

// The firms sign a restore and start their servers without it. Later they carry it out after all, with the file's mark still on.
func TestServerTakesARestoreOnlyOnADiskThatWasJustDescribed(t *testing.T) {
	sh := newShell(t)
	founded := sh.found()
	sh.write("founded.json", founded.File())
	stop := sh.serve()
	restartAll := func(file string) {
		for _, stopServer := range stop {
			stopServer()
		}
		for name := range stop {
			stop[name] = sh.background("serve --charter %s --key %s.key --data %[2]s", file, name)
		}
	}
	sh.ok("put k v")
	sh.ok("backup --keep-disk --data s1 kept-s1")
	sh.ok("backup --keep-disk --data s2 kept-s2")
	sh.ok("charter amend union.json restore kept-s1 kept-s2 --accept-possible-loss")
	sh.agree()
	for _, file := range []string{"founded.json", "union.json"} {
		restartAll(file)
		sh.want(0, "get k", "v")
		sh.expectPublished(founded, 0)
	}
	sh.ok("backup --keep-disk --data s1 again-s1")
	restartAll("union.json")
	sh.want(0, "get k", "v")
	sh.expectPublished(founded, 1)
}
