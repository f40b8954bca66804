package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/keys"
)

func TestFirmsAmendThroughTheUnion(t *testing.T) {
	sh := newShell(t)
	sh.found()
	stop := sh.serve()
	as := func(firm int, verb string) string {
		return fmt.Sprintf("charter %s f%d.json --key c%[2]d.key", verb, firm)
	}
	for firm := 1; firm <= 4; firm++ {
		sh.write(fmt.Sprintf("f%d.json", firm), sh.read("union.json"))
	}
	sh.want(0, as(2, "proposals"), "Nothing is proposed")
	hash := decode[readiness](sh, sh.ok("charter amend f1.json set-term absence 20m --json")).Pending.Hash
	sh.want(exitError, as(1, "propose"), "has not signed")
	sh.want(0, as(1, "propose")+" --firm-key f1.key", "1 of the 3 signatures")
	sh.ok("charter amend f4.json revoke-client c1")
	sh.want(0, as(4, "propose")+" --firm-key f4.key", "1 of the 3 signatures")
	if list := decode[[]struct{ Hash string }](sh, sh.want(0, as(2, "proposals")+" --json", hash)); len(list) != 2 {
		t.Fatalf("a rival has displaced the proposal: %v", list)
	}
	sh.want(exitError, as(2, "approve")+" --amendment 00 --firm-key f2.key", "no proposal has that hash")
	sh.want(exitError, as(4, "approve")+" --firm-key f4.key --amendment "+hash, "another amendment is pending")

	stop["k1"]()
	sh.want(0, as(2, "approve")+" --amendment "+hash, "1 of the 3 signatures") // its key is offline
	sh.ok("charter sign f2.json --key f2.key")
	sh.want(0, as(2, "propose"), "2 of the 3 signatures")
	sh.want(0, as(3, "approve")+" --firm-key f3.key --amendment "+hash, "have amendment 1")
	sh.want(0, as(1, "propose"), "have amendment 1")
	sh.want(0, "charter check f1.json", hash[:16])
}

func TestDisasterCommandsRefuseMistakes(t *testing.T) {
	sh := newShell(t)
	sh.foundOffline()
	for _, args := range []string{"", "0/1", "x/1/s1", "0/-1/s1", "0/1/s1/a/b"} {
		sh.want(exitUsage, "charter amend union.json recover "+args, "SHARD/EPOCH/SURVIVOR")
	}
	for line, says := range map[string]string{
		"charter amend union.json recover 0/1/nobody":            "not a server",
		"charter amend union.json recover 0/1/s1 --evict nobody": "not a server",
		"charter amend union.json recover 0/1/s1,s2,s3/":         "not a base",
		"charter succeed union.json copy":                        "rotate-key",
		"charter found union.json":                               "no succession",
		"discard --data nowhere 0":                               "not a data directory",
		"adopt --charter union.json --data nowhere":              "not a data directory",
		"backup --keep-disk --data nowhere copy":                 "not a data directory",
	} {
		sh.want(exitError, line, says)
	}
	sh.want(0, "charter amend union.json recover 0/1/s1,s2,s3/empty", "ALL LATER WRITES ARE LOST")
}

func TestLongTheFoundingGuidesScript(t *testing.T) {
	labtest.Long(t)
	page, err := os.ReadFile("../../docs/operate/founding.md")
	if err != nil {
		t.Fatal(err)
	}
	dir := &lab.Directory{Path: labtest.Dir(t)}
	program, err := dir.Program(t.Context(), "ledgerwatch")
	if err != nil {
		t.Fatal(err)
	}
	// Only the addresses differ from the page's, which may be in use here.
	script := string(regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(page)[1])
	script = regexp.MustCompile(`(?m)--address .*$`).ReplaceAllLiteralString(script, "--address $1; shift")
	script = strings.Replace(script, "--data gateway", "--data gateway --etcd 127.0.0.1:0 --http $LEDGERWATCH_GATEWAY", 1)
	args := []string{"-ec", "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n" + script, "guide"}
	for range 9 {
		args = append(args, labtest.Address(t))
	}
	cmd := exec.CommandContext(labtest.Context(t), "bash", args...)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 10*time.Second
	cmd.Dir = dir.Path
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"), "LEDGERWATCH_GATEWAY="+labtest.Address(t))
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "acme pays brill EUR 100") {
		t.Fatalf("%v:\n%s", err, out)
	}
}

// L2391, H2062. With one member away the shard has too few whole copies to give up another.
func TestNobodySignsWhatPublishWouldRefuse(t *testing.T) {
	sh := newShell(t)
	c := sh.found()
	for _, k := range []string{"k1", "k2", "k3", "k4"} {
		sh.background("council --charter union.json --data %s", k)
	}
	founding := sh.read("union.json")
	for says, changes := range map[string][]string{
		"old versions": {
			fmt.Sprintf("add-server s5 %s --firm %s --address s5.invalid:7400", sh.ok("keygen s5.key"), c.FirmName(c.Member(c.Home(0)[0]).Firm)),
			"evict-server " + c.Called(c.Home(0)[0]),
		},
		"--accept-pause": {
			fmt.Sprintf("rotate-key k1 %s --address %s", sh.ok("keygen k5.key"), labtest.Address(sh)),
			fmt.Sprintf("rotate-key k2 %s --address %s", sh.ok("keygen k6.key"), labtest.Address(sh)),
		},
		"other addresses": {"rotate-key k1 " + sh.ok("keygen k7.key"), "rotate-key k2 " + sh.ok("keygen k8.key")},
	} {
		sh.write("f1.json", founding)
		for _, change := range changes {
			sh.ok("charter amend f1.json %s", change)
		}
		sh.want(exitError, "charter propose f1.json --key c1.key --firm-key f1.key", says)
		if _, err := os.Stat("f1.key.signed"); err == nil {
			t.Fatal("the firm has signed", changes)
		}
	}
}

// H2762, W2065. The fourth councillor is down.
func TestCouncillorsAreNotRotatedPastOneThatIsAway(t *testing.T) {
	sh := newShell(t)
	sh.found()
	for _, k := range []string{"k1", "k2", "k3"} {
		sh.background("council --charter union.json --data %s", k)
	}
	sh.write("f1.json", sh.read("union.json"))
	sh.ok("charter amend f1.json rotate-key k1 %s --address %s", sh.ok("keygen k5.key"), labtest.Address(sh)) // so that three can hand over the time
	const propose = "charter propose f1.json --key c1.key --firm-key f1.key"
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		// The three count as away too, until they vote.
		if _, _, stderr := sh.try(propose); !strings.Contains(stderr, "start the others") {
			break
		}
	}
	sh.want(exitError, propose, "--accept-pause")
	sh.ok("charter amend f1.json rotate-key k2 %s", sh.ok("keygen k6.key"))
	sh.ok("charter amend f1.json rotate-key k3 %s", sh.ok("keygen k7.key"))
	sh.want(exitError, "charter propose f1.json --key c1.key --firm-key f1.key --accept-pause", "start the others")
}

// W2392. The councillors run, and have not heard that they are retired.
func TestAClientLearnsFromTheServersWhatRetiredCouncillorsLack(t *testing.T) {
	sh := newShell(t)
	d := chartertest.Draft(4, 4, 1, 1)
	for i := range d.Servers {
		d.Servers[i].Address = labtest.Address(sh)
		d.Councillors[i].Key, d.Councillors[i].Address = strings.TrimSpace(sh.ok("council init --data k%d", i)), labtest.Address(sh)
	}
	if err := chartertest.Sign(d); err != nil {
		t.Fatal(err)
	}
	sh.write("old.json", d.Encode())
	old, _ := d.Charter()
	a := &charter.Amendment{Number: 1}
	for _, m := range d.Councillors {
		ch := chartertest.RotateKey(old, m.Name)
		ch.Address = labtest.Address(sh)
		a.Changes = append(a.Changes, ch)
	}
	certificate := &charter.Certificate{Height: 1, Root: old.Leaf(a)}
	for i, id := range old.Councillors() {
		key, err := keyfile.Read(fmt.Sprintf("k%d/councillor.key", i))
		if err != nil {
			t.Fatal(err)
		}
		signature := charter.NewSigner(old, key).Sign(keys.ForDecisions, certificate.Digest())
		certificate.Signatures = append(certificate.Signatures, charter.Endorsement{Councillor: id, Signature: signature})
		sh.background("council --charter old.json --data k%d", i)
	}
	amended, err := old.Amend(charter.Certify(chartertest.Propose(old, a.Changes...), charter.Decision{Certificate: certificate}))
	if err := errors.Join(err, keyfile.Write("s1.key", chartertest.Key("s1"))); err != nil {
		t.Fatal(err)
	}
	sh.write("new.json", amended.File())
	cl, err := client.Open(client.Config{Charter: old, Key: chartertest.Key("c1"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer cl.Close()
	await := func(what string, holds func() bool) {
		for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("waited in vain until", what)
			}
		}
	}
	await("the councillors vote", func() bool { return cl.Poll(t.Context()).Voting == len(d.Councillors) })
	sh.background("serve --charter new.json --key s1.key --data s1")
	await("the client has the amendment", func() bool {
		cl.CatchUp(t.Context())
		return cl.Charter().Version() == 1
	})
}

// H2062, H2064.
func TestLongAllCouncillorsAreReplacedAtOnce(t *testing.T) {
	labtest.Long(t)
	sh := newShell(t)
	sh.found()
	stop := sh.serve()
	sh.ok("put k old")
	signByAll := func() {
		for i := 1; i <= 4; i++ {
			sh.ok("charter sign union.json --key f%d.key", i)
		}
	}
	for i := 1; i <= 4; i++ {
		sh.ok("charter amend union.json rotate-key k%d %s --address %s", i, sh.ok("council init --data new-k%d", i), labtest.Address(sh))
	}
	signByAll()
	sh.want(exitError, "charter publish union.json --key c2.key", "--accept-pause")
	sh.ok("charter publish union.json --key c2.key --accept-pause")
	for i := 1; i <= 4; i++ {
		sh.background("council --charter union.json --data new-k%d", i)
	}
	sh.until("status --json", func(out string) bool {
		status := decode[gateway.Status](sh, out)
		return status.Council.Voting == 4 && status.Version == 1
	})
	for i := 1; i <= 4; i++ {
		stop[fmt.Sprint("k", i)]()
	}
	sh.ok("charter amend union.json set-term absence 20m")
	signByAll()
	sh.want(0, "charter publish union.json --key c2.key", "have amendment 2")
	sh.want(0, "get k", "old")
}
