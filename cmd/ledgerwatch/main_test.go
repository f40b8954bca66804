package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// A shell runs command lines, whose words are split at spaces, in a new directory.
type shell struct {
	*testing.T
	stdin string
}

func newShell(t *testing.T) shell {
	t.Chdir(t.TempDir())
	return shell{T: t}
}

func (sh shell) try(line string) (exit int, stdout, stderr string) {
	var out, errs strings.Builder
	exit = run(sh.Context(), strings.Fields(line), strings.NewReader(sh.stdin), &out, &errs)
	return exit, out.String(), errs.String()
}

// want returns the standard output of a command that must exit so and say that.
func (sh shell) want(exit int, line, says string) string {
	sh.Helper()
	got, stdout, stderr := sh.try(line)
	if got != exit || !strings.Contains(stdout+stderr, says) {
		sh.Fatalf("%.200s: exit %d, want %d and %q in:\n%s%s", line, got, exit, says, stdout, stderr)
	}
	return stdout
}

func (sh shell) ok(format string, args ...any) string {
	sh.Helper()
	return sh.want(0, fmt.Sprintf(format, args...), "")
}

// background runs a command until the test ends, or until stop is called.
func (sh shell) background(format string, args ...any) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	line := fmt.Sprintf(format, args...)
	var wg sync.WaitGroup
	wg.Go(func() {
		if exit := run(ctx, strings.Fields(line+" --log-level warn"), nil, sh.Output(), sh.Output()); exit != 0 {
			sh.Errorf("%s: exit %d", line, exit)
		}
	})
	stop = func() { cancel(); wg.Wait() }
	sh.Cleanup(stop)
	return stop
}

func (sh shell) until(line string, holds func(stdout string) bool) {
	sh.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		exit, stdout, stderr := sh.try(line)
		if exit == 0 && holds(stdout) {
			return
		} else if time.Now().After(deadline) {
			sh.Fatalf("%s: waited in vain, and last got exit %d:\n%s%s", line, exit, stdout, stderr)
		}
	}
}

func (sh shell) read(path string) []byte {
	b, err := os.ReadFile(path)
	if err != nil {
		sh.Fatal(err)
	}
	return b
}

func (sh shell) write(path string, content []byte) {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		sh.Fatal(err)
	}
}

func decode[T any](sh shell, text string) (v T) {
	sh.Helper()
	if err := json.Unmarshal([]byte(text), &v); err != nil {
		sh.Fatalf("%v in %s", err, text)
	}
	return v
}

// draft writes union.json, with four firms and one shard, and a key for everyone.
func (sh shell) draft() {
	sh.ok("charter draft union.json --name Quayside --shards 1 --patience 1s")
	for i := 1; i <= 4; i++ {
		sh.ok("charter add-firm union.json f%d %s", i, sh.ok("keygen f%d.key", i))
		sh.ok("charter add-server union.json s%d %s --firm f%d --address %s", i, sh.ok("keygen s%d.key", i), i, labtest.Address(sh))
		sh.ok("charter add-councillor union.json k%d %s --firm f%d --address %s", i, sh.ok("council init --data k%d", i), i, labtest.Address(sh))
		sh.ok("charter add-client union.json c%d %s --firm f%d", i, sh.ok("keygen c%d.key", i), i)
	}
}

// found puts union.json in force.
func (sh shell) found() *charter.Charter {
	sh.draft()
	for i := 1; i <= 3; i++ {
		sh.ok("charter sign union.json --key f%d.key", i)
	}
	c, err := charter.Parse(sh.read("union.json"))
	if err != nil {
		sh.Fatal(err)
	}
	return c
}

func TestFoundingAUnion(t *testing.T) {
	sh := newShell(t)
	sh.draft()
	unsigned, spare := sh.read("union.json"), sh.ok("keygen spare.key")
	sh.want(0, "keygen --show spare.key", spare)
	sh.write("starred.json", []byte(`[{"prefix": "f1/*", "write": ["f1"]}]`))
	sh.write("k1.conf", []byte("charter = union.json\ndata = k1\n"))
	sh.want(0, "charter show union.json", strings.TrimSpace(sh.ok("council init --config k1.conf")))
	for line, says := range map[string]string{
		"keygen spare.key":                                                               "never overwritten",
		"charter draft union.json --name again":                                          "never overwritten",
		"charter draft new.json --name x --shards 0":                                     "choose from 1",
		"charter add-firm union.json f5 abc":                                             "64 lower-case",
		"charter add-firm union.json f5 " + strings.Repeat("0", 64):                      "weak public key",
		"charter add-firm union.json F5 " + spare:                                        "choose a name",
		"charter add-client union.json c1 --firm f1 " + spare:                            "give each its own",
		"charter add-client union.json c5 --firm f5 " + spare:                            "there is no firm",
		"charter add-server union.json s5 --firm f1 --address no " + spare:               "write host:port",
		"charter add-councillor union.json k5 --firm f1 --address k5.example:1 " + spare: "councillor",
		"charter add-server union.json s5 --firm f1 --address 0.0.0.0:7400 " + spare:     "0.0.0.0",
		"charter set-access union.json starred.json":                                     "f1/*",
		"charter sign union.json --key s1.key":                                           "your firm's key",
		"charter sign union.json --key f1.key --union 00":                                "read them again",
		"charter check union.json":                                                       "0 of the 3 signatures",
		"charter show spare.key":                                                         "not a charter",
		"serve --charter union.json --key s1.key --data s1":                              "signatures that it needs",
		"serve --charter missing.json --key s1.key --data s1":                            "check the path",
	} {
		sh.want(exitError, line, says)
	}
	if string(sh.read("union.json")) != string(unsigned) {
		t.Fatal("a refused command changed the draft")
	}

	union := decode[readiness](sh, sh.want(0, "charter show union.json --json", "s4")).Union
	for i := 1; i <= 3; i++ {
		sh.write(fmt.Sprintf("f%d.json", i), unsigned)
		sh.want(0, fmt.Sprintf("charter sign f%d.json --key f%d.key --union %s", i, i, union), drafting.OpenKeys(nil)[0])
	}
	sh.write("forged.json", []byte(strings.Replace(string(sh.read("f3.json")), `"f3": "`, `"f4": "`, 1)))
	sh.want(exitError, "charter merge union.json forged.json", "signature of firm f4")
	sh.want(0, "charter merge union.json f1.json f2.json", "Not in force")
	sh.want(0, "charter merge union.json f3.json", "In force")
	sh.want(0, "charter check union.json", "f1, f2, f3")

	sh.want(exitError, "charter add-client f1.json c5 --firm f1 "+spare, "--drop-signatures")
	sh.ok("charter add-client f1.json c5 --firm f1 --drop-signatures %s", spare)
	sh.want(exitError, "charter merge union.json f1.json", "other terms")
}

func TestMistakesSayWhatToDo(t *testing.T) {
	sh := newShell(t)
	c := sh.found()
	for _, line := range []string{
		"nonsense", "charter nonsense", "evidence nonsense", "get", "get a b", "get a --nonsense", "serve", "put k v --if-absent --if-revision 1",
		"status --gateway https://127.0.0.1:1", "council", "council init", "council nonsense", "get k --idempotency-key a",
		"gateway --charter union.json --key c1.key --data g --tls-cert only",
	} {
		sh.want(exitUsage, line, "--help")
	}
	taken, err := net.Listen("tcp", c.Named("s1").Address)
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	for line, says := range map[string]string{
		"council --data nowhere":                     "council init",
		"evidence show union.json":                   "shows nothing",
		"serve --key c1.key --data s1":               "not that of a server",
		"serve --key none.key --data s1":             "ledgerwatch keygen",
		"serve --key s1.key --data s1":               "address already in use",
		"serve --key s2.key --data s2 --pprof :6060": "loopback",
		"gateway --key s1.key --data g":              "not that of a client",
		"gateway --key c1.key --data g --etcd :0":    "loopback",
	} {
		sh.want(exitError, line+" --charter union.json", says)
	}
	sh.want(exitRefused, "put k v --gateway "+labtest.Address(sh), "start one with `ledgerwatch gateway`")
	sh.want(0, "version --json", fmt.Sprint(`"rules":`, reference.NewestRules))
}

func TestAWriteWithNoAnswerIsInDoubt(t *testing.T) {
	for _, handler := range []http.HandlerFunc{
		func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "some other web server") },
	} {
		stranger := httptest.NewServer(handler)
		shell{T: t}.want(exitUnknown, "put k v --json --gateway "+stranger.URL, `"outcome":"unknown"`)
		shell{T: t}.want(exitRefused, "get k --gateway "+stranger.URL, "--gateway")
		stranger.Close()
	}
}

// serve runs the councillors and servers of union.json and a gateway, until the shard serves at home.
func (sh shell) serve() (stop map[string]func()) {
	stop = map[string]func(){}
	for _, name := range []string{"k1", "k2", "k3", "k4"} {
		stop[name] = sh.background("council --charter union.json --data %s", name)
	}
	for _, name := range []string{"s1", "s2", "s3", "s4"} {
		stop[name] = sh.background("serve --charter union.json --key %s.key --data %[1]s", name)
	}
	address := labtest.Address(sh)
	sh.Setenv("LEDGERWATCH_GATEWAY", address)
	sh.background("gateway --charter union.json --key c1.key --data g1 --etcd 127.0.0.1:0 --http %s --timeout 50s --keep-receipts 1h", address)
	sh.until("status --json", func(out string) bool {
		status := decode[gateway.Status](sh, out)
		return status.Serving == 1 && status.AtHome == 1 && status.Council.Voting == 4
	})
	// One by one, each of the last servers would wait in vain to hand over.
	sh.Cleanup(func() {
		var stopping sync.WaitGroup
		for _, stop := range stop {
			stopping.Go(stop)
		}
		stopping.Wait()
	})
	return stop
}

// The parts share one union, which takes some seconds to start and to stop.
func TestARunningUnion(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.want(exitError, "charter fetch union.json --key c2.key --timeout 1ms", "no server answered")
	stop := sh.serve()
	t.Run("records", func(t *testing.T) { useRecords(shell{T: t}) })
	t.Run("repeats", func(t *testing.T) { repeatWrites(shell{T: t}) })
	t.Run("payments", func(t *testing.T) { makePayments(shell{T: t}) })
	t.Run("amendments", func(t *testing.T) { amendWhileServing(shell{T: t}, sh, stop) })
	t.Run("outages", func(t *testing.T) { loseTheCouncil(shell{T: t}, stop) })
}

func repeatWrites(sh shell) {
	first := decode[record](sh, sh.ok("put trade one --if-absent --idempotency-key a --json"))
	sh.ok("put trade two")
	again := decode[record](sh, sh.ok("put trade one --if-absent --idempotency-key a --json"))
	if first.Repeated || !again.Repeated || again.Revision != first.Revision {
		sh.Errorf("first %+v, and then %+v", first, again)
	}
	if exit, _, stderr := sh.try("put trade three --idempotency-key a"); exit == 0 || !strings.Contains(stderr, "idempotency key") {
		sh.Errorf("another write with that key exits with %d: %s", exit, stderr)
	}
	sh.want(0, "get trade", "two")
	deleted := sh.ok("delete trade --idempotency-key b")
	sh.ok("put trade --allow-empty")
	sh.want(0, "delete trade --idempotency-key b", deleted)
	sh.write("saved", []byte(sh.want(0, "get trade --json", `"value":""`)))
	sh.want(0, "evidence show --charter union.json saved --json", `"verdict":"genuine"`)
}

func loseTheCouncil(sh shell, stop map[string]func()) {
	stop["k4"]()
	sh.until("status", says("one failure from losing its quorum"))
	stop["k3"]()
	sh.until("status", says("lost its quorum"))

	sh.ok("charter amend union.json revoke-client c3")
	sh.agree()
	sh.want(exitUnknown, "charter publish union.json --key c2.key --timeout 1s", "publish it again")
	sh.want(exitError, "charter check union.json", "Pending")
	sh.background("council --charter union.json --data k3")
	sh.want(0, "charter publish union.json --key c2.key --timeout 1m", "have amendment 2")
}

func says(text string) func(string) bool {
	return func(stdout string) bool { return strings.Contains(stdout, text) }
}

func TestStatusNamesWhatIsStoppedAndWhatToDo(t *testing.T) {
	status := gateway.Status{
		Stopped:  []gateway.Stoppage{{Cause: client.MembersAway, Reason: "Start s1 or s2.", Shards: []charter.Shard{3, 7}}},
		StandIns: []gateway.Duty{{Server: "s4", Shards: []charter.Shard{5}}},
		Servers:  []gateway.ServerStatus{{Name: "s1", State: "trusted", Standing: "draining"}},
	}
	stand := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(status) }))
	defer stand.Close()
	for _, text := range []string{"STOPPED: shards 3,7", "Start s1 or s2.", "s4 stands in", "trusted, draining", "unreachable"} {
		shell{T: t}.want(0, "status --gateway "+stand.URL, text)
	}
}

func useRecords(sh shell) {
	t := sh.T
	sh.want(0, "status", "trusted")
	sh.want(0, "evidence", "no evidence")
	sh.want(0, "evidence list --json", "[]")
	sh.want(exitAbsent, "evidence get none", "no evidence has that id")

	const key = "../a//b?c#d%2F"
	sh.want(exitAbsent, "get "+key, "absent")
	made := decode[record](sh, sh.ok("put %s one --if-absent --json", key))
	sh.want(exitConflict, "put "+key+" two --if-absent", fmt.Sprint("at revision ", made.Revision))
	if got := decode[record](sh, sh.ok("get %s --json", key)); *got.Value != "one" || got.Revision != made.Revision || got.Writer != "c1" {
		t.Errorf("written as %+v, read as %+v", made, got)
	}
	shell{t, "\x00\xff\n"}.ok("put %s --if-revision %d", key, made.Revision)
	shell{t, strings.Repeat("v", reference.MaxValue+1)}.want(exitError, "put "+key, "the limit is 1048576 bytes (1 MiB), so split it")
	sh.want(exitError, "get "+strings.Repeat("k", reference.MaxKey+1), "the limit is 1024 bytes")
	if got := sh.ok("get %s", key); got != "\x00\xff\n" {
		t.Errorf("the value became %q", got)
	}
	sh.want(exitConflict, fmt.Sprintf("delete %s --json --if-revision %d", key, made.Revision), `"outcome":"conflict"`)
	sh.want(0, "delete "+key, "deleted")
	sh.want(exitAbsent, "delete "+key, "absent")

	sh.want(0, "history "+key+" --out page --limit 2 --pages 0", "COMPLETE: these are all the versions that")
	sh.want(0, "evidence show --charter union.json page", "c1 of firm f1 deleted it")
	sh.want(exitError, "evidence show --charter union.json page.2", "a later page")
	shown := decode[evidence.Timeline](sh, sh.ok("history %s --json", key))
	if len(shown.Writes) != 3 || shown.Writes[0].Revision != made.Revision || time.Since(shown.Writes[0].Time).Abs() > time.Hour {
		t.Errorf("the history is %+v", shown)
	}
	if evidence.KindOf([]byte(sh.ok("history %s", key))) != evidence.KindHistory {
		t.Error("a pipe does not get the file")
	}
	sh.want(exitUsage, "history "+key+" --pages 2", "--out")
	sh.want(exitError, "history "+key+" --limit 0", "1 to 4096")

	sh.want(0, "receipts "+key, "delete")
	sh.want(exitAbsent, "receipts ..", "no such receipt")
	if sh.ok("receipts %s --revision %d --out kept", key, made.Revision); string(sh.read("kept")) != string(made.Receipt) {
		t.Error("the receipt that was kept is not the one that was given")
	}
}
