package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// A union is one union under check, as seen through its gateways.
type union struct {
	name, dir string // the lab's directory
	charter   string // a copy that is kept up to date, while servers keep the founding file
	shards    int
	began     time.Time
	events    *os.File
	failed    atomic.Bool

	doors     []*door
	patiences []time.Duration // of callers by etcd's API
	load      *load
	loaded    int             // how many calls the record had when the load ended
	gone      map[string]bool // servers that are not expected back
	rogues    []string        // servers that were told to misbehave
	sprees    []*spree
	lastViews map[int]view // by door

	lab     *exec.Cmd
	Servers []struct { // from lab.json
		Name, Firm, Data string
		Pid              int
	}
	Gateways []struct{ Firm, Etcd, HTTP string }
	own      map[string]*exec.Cmd // members that the lab does not run
}

func newUnion(name, dir string) *union {
	return &union{
		name: name, dir: dir, charter: filepath.Join(dir, "charter.json"), began: time.Now(),
		events:    must(os.OpenFile(filepath.Join(*out, name+".events"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)),
		patiences: []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second},
		gone:      map[string]bool{}, own: map[string]*exec.Cmd{}, lastViews: map[int]view{},
	}
}

// copyCharter takes the founding file, which the servers keep, for the checker to amend.
func (u *union) copyCharter() {
	content := must(os.ReadFile(u.charter))
	var terms struct{ Shards int }
	check(json.Unmarshal(content, &terms))
	u.charter, u.shards = u.write("charter.json", content), terms.Shards
}

func (u *union) addDoor(client, httpAddress, etcdAddress string, secure *tls.Config) {
	scheme := "http://"
	if secure != nil {
		scheme = "https://"
	}
	u.doors = append(u.doors, &door{
		client: client, url: scheme + httpAddress,
		web:  &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: secure.Clone(), MaxIdleConnsPerHost: callsPerDoor}},
		etcd: must(etcd.New(etcd.Config{Endpoints: []string{scheme + etcdAddress}, TLS: secure.Clone(), Logger: zap.NewNop()})),
	})
}

func (u *union) now() time.Duration { return time.Since(u.began) }

func (u *union) note(format string, a ...any) {
	fmt.Fprintf(u.events, "%s %7.2f %s\n", time.Now().Format("15:04:05.000"), u.now().Seconds(), fmt.Sprintf(format, a...))
}

func (u *union) verdict(ok bool, promise, format string, a ...any) {
	word := "ok  "
	if verdicts.Add(1); !ok {
		word = "FAIL"
		u.failed.Store(true)
		failures.Add(1)
	}
	fmt.Printf("%s %-18s %s: %s\n", word, u.name, promise, fmt.Sprintf(format, a...))
}

// expect gives a verdict on whether a condition comes to hold within a minute.
func (u *union) expect(promise string, holds func() bool) {
	if took, ok := await(time.Minute, holds); ok {
		u.verdict(true, promise, "in %v", took)
	} else {
		u.verdict(false, promise, "not in %v: %+v", took, u.view(1))
	}
}

// write puts a file beside the record, and returns its path.
func (u *union) write(name string, content []byte) string {
	path := filepath.Join(*out, u.name+".files", name)
	check(os.MkdirAll(filepath.Dir(path), 0o755))
	check(os.WriteFile(path, content, 0o644))
	return path
}

func (u *union) key(name string) string { return filepath.Join(u.dir, "keys", name+".key") }

func program(name string, args ...string) *exec.Cmd {
	return exec.Command(filepath.Join(filepath.Dir(must(os.Executable())), name), args...)
}

// run returns what one of Ledgerwatch's programs printed, and its exit status.
func run(name string, args ...string) (string, int) {
	cmd := program(name, args...)
	said, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		panic(fmt.Sprint(err, ": build ./cmd/... into the checker's directory"))
	}
	return strings.TrimSpace(string(said)), cmd.ProcessState.ExitCode()
}

// command runs a program that has to succeed.
func (u *union) command(name string, args ...string) string {
	said, exit := run(name, args...)
	if u.note("%s %v: exit %d", name, args, exit); exit != 0 {
		u.verdict(false, "a command works", "%s %v: %s", name, args, said)
	}
	return said
}

func (u *union) fetchCharter() string {
	return u.command("ledgerwatch", "charter", "fetch", u.charter, "--key", u.key("c3"))
}

// A view is a gateway's status. It is empty if the gateway does not answer.
type view struct {
	Union           string
	Shards, Serving int
	Version         int `json:"charter_version"`
	Ailing          struct{ Down, Waiting, Short, Moving int }
	Troubles        []struct {
		Condition, Server string
		Shards            []int
	}
	Lag         float64 `json:"audit_lag_s"`
	Unconfirmed int     `json:"unconfirmed_receipts"`
	Servers     []serverView
}

type serverView struct {
	Name, Firm, State                 string
	Reachable                         bool
	Leads, Seats, Waiting, Recovering int
	Detains                           int
	Log                               int     `json:"log_bytes"`
	CPU                               float64 `json:"cpu_s"`
}

func (u *union) view(door int) (v view) {
	_ = json.Unmarshal(u.doors[door].get("/v1/status"), &v) // empty if there is none
	return v
}

func (v view) server(name string) (s serverView) {
	if i := slices.IndexFunc(v.Servers, func(s serverView) bool { return s.Name == name }); i >= 0 {
		s = v.Servers[i]
	}
	return s
}

func (v view) logBytes() (sum int) {
	for _, s := range v.Servers {
		sum += s.Log
	}
	return sum
}

// whole reports whether every shard serves with three replicas that have caught up.
func (u *union) whole() bool {
	v := u.view(1)
	return v.Shards > 0 && v.Serving == v.Shards && v.Ailing == view{}.Ailing && !slices.ContainsFunc(v.Servers, func(s serverView) bool {
		return !u.gone[s.Name] && (!s.Reachable || s.Waiting+s.Recovering > 0)
	})
}

// mistrusted lists the honest servers that some gateway does not trust.
func (u *union) mistrusted() (list []string) {
	for i, d := range u.doors {
		v := u.view(i)
		if len(v.Servers) == 0 {
			list = append(list, d.client+" has no status")
		}
		for _, s := range v.Servers {
			if s.State != "trusted" && !slices.Contains(u.rogues, s.Name) {
				list = append(list, fmt.Sprint(d.client, ":", s.Name, "=", s.State))
			}
		}
	}
	return list
}

func (u *union) allTrusted() bool { return len(u.mistrusted()) == 0 }

// holdThat counts the gateways at which a server is in one of some states.
func (u *union) holdThat(server string, states ...string) (n int) {
	for i := range u.doors {
		if slices.Contains(states, u.view(i).server(server).State) {
			n++
		}
	}
	return n
}

// settle ends the load once the faults are over, and judges all that it left. It returns
// the number of answers that were lies.
func (u *union) settle() int {
	u.load.halt()
	u.loaded = len(u.load.calls())
	took, ok := await(time.Minute, func() bool { return u.whole() && u.allTrusted() })
	if u.verdict(ok, "P4 every honest server is trusted again, and every shard serves", "after %v %v", took, few(u.mistrusted())); !ok {
		u.note("%+v", u.view(1))
	}
	unread := u.load.readBack()
	u.verdict(unread == 0, "every key can be read", "%d could not", unread)
	u.saveRecord()
	u.fetchCharter()
	record, lies := u.judgeRecord(1000)
	u.plantStaleRead(record)
	u.judgeReceipts(u.load.calls())
	u.judgeConfirmations()
	return lies
}

func (u *union) judgeConfirmations() {
	var behind string
	took, ok := await(40*time.Second, func() bool {
		behind = ""
		for i, d := range u.doors {
			if v := u.view(i); v.Shards == 0 || v.Unconfirmed > 0 || v.Lag > 5 {
				behind += fmt.Sprintf("; %s has %d unconfirmed, and a lag of %.0f s", d.client, v.Unconfirmed, v.Lag)
			}
		}
		return behind == ""
	})
	u.verdict(ok, "R9 every receipt is confirmed, and the audit catches up", "after %v%s", took, behind)
}
