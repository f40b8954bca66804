package main

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/backup"
)

// L2023: anyone can publish what the firms have signed, so each way to sign or publish must ask the servers first.
func TestNoCommandSignsOrPublishesAMistypedRecover(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.serve()
	sh.ok("put k kept")
	sh.write("f1.json", sh.read("union.json"))
	sh.write("f2.json", sh.read("union.json"))
	// A `recover` of the present epoch would be void, and so harmless, if a crowded machine made the shard change its members.
	hash := decode[readiness](sh, sh.ok("charter amend f1.json recover 0/1000/s1,s2,s3/empty --json")).Pending.Hash
	const refusal = "ends epoch 1000 of shard 0"
	expectNoSignature := func(firm, line string) {
		sh.want(exitError, line, refusal)
		if _, err := os.Stat(firm + ".key.signed"); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s: it has signed (%v)", line, err)
		}
	}
	expectNoSignature("f1", "charter propose f1.json --key c1.key --firm-key f1.key")

	sh.ok("charter sign f1.json --key f1.key")
	sh.want(exitError, "charter propose f1.json --key c1.key", refusal)
	sh.proposeUnchecked("f1.json", "c1.key")
	expectNoSignature("f2", "charter approve f2.json --key c2.key --firm-key f2.key --amendment "+hash)
	expectNoSignature("f2", "charter approve f2.json --key c2.key --amendment "+hash)

	sh.ok("charter sign f1.json --key f2.key")
	sh.ok("charter sign f1.json --key f3.key")
	gateway := remote{address: os.Getenv("LEDGERWATCH_GATEWAY"), timeout: time.Minute}
	posted, err := gateway.call(t.Context(), http.MethodPost, "/v1/charter", nil, sh.read("f1.json"))
	if err != nil || posted.problem == nil || !strings.Contains(posted.problem.Reason, refusal) {
		t.Fatalf("a gateway answers %+v, %v", posted, err)
	}
	sh.want(0, "get k", "kept")
}

// proposeUnchecked leaves a file's pending amendment with the councillors, as a firm's own program might.
func (sh shell) proposeUnchecked(path, clientKey string) {
	cmd := visiting(new(cobra.Command), func(v *visit, ctx context.Context) error {
		_, err := v.client.Propose(ctx, v.draft.Pending.Encode())
		return err
	})
	cmd.SetArgs([]string{path, "--key", clientKey})
	if err := cmd.ExecuteContext(sh.Context()); err != nil {
		sh.Fatal(err)
	}
}

// A2028: each succession has an identity of its own, under which a rival was never looked for.
func TestAFirmSignsNoRivalSuccessionUnknowingly(t *testing.T) {
	sh := newShell(t)
	c := sh.found()
	for i := 1; i <= 4; i++ {
		sh.ok("charter amend union.json rotate-key k%d %s", i, sh.ok("council init --data new-k%d", i))
	}
	d := decode[charter.Draft](sh, string(sh.read("union.json")))
	for file, at := range map[string]string{"first.json": "2027-01-01T09:00:00Z", "rival.json": "2027-01-01T10:00:00Z"} {
		d.Pending.Succession = &charter.Succession{Predecessor: c.Union().String(), Time: at, Bases: []string{"empty"}}
		sh.write(file, d.Encode())
	}
	first := decode[readiness](sh, sh.ok("charter sign first.json --key f1.key --json")).Pending.Hash
	sh.want(exitError, "charter sign rival.json --key f1.key", "you have signed another")
	sh.ok("charter sign rival.json --key f1.key --instead-of %s", first)
}

// L3444.
func TestAFirmSignsNoSuccessionThatDropsItsAmendmentUnknowingly(t *testing.T) {
	sh := newShell(t)
	c := sh.found()
	sh.write("amended.json", sh.read("union.json"))
	sh.ok("charter amend amended.json set-term retention 2h")
	dropped := decode[readiness](sh, sh.ok("charter sign amended.json --key f1.key --json")).Pending.Hash
	for i := 1; i <= 4; i++ {
		sh.ok("charter amend union.json rotate-key k%d %s", i, sh.ok("council init --data new-k%d", i))
	}
	d := decode[charter.Draft](sh, string(sh.read("union.json")))
	d.Pending.Succession = &charter.Succession{Predecessor: c.Union().String(), Time: "2027-01-01T09:00:00Z", Bases: []string{"empty"}}
	sh.write("union.json", d.Encode())
	sh.want(exitError, "charter sign union.json --key f1.key", "propose again from a charter that has it")
	sh.ok("charter sign union.json --key f1.key --instead-of %s", dropped)
}

// L2254: to open a copy changes its files.
func TestARefusedDiscardLeavesABackupUsable(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.serve()
	sh.ok("backup --data s1 copy")
	sh.want(exitError, "discard --data copy 0", "is a backup")
	if err := backup.BeginUse("copy"); err != nil {
		t.Fatal(err)
	}
}
