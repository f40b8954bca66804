package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// A union is one union under check, as seen through its gateways.
type union struct {
	name, dir string // the lab's directory
	charter   string // a copy that is kept up to date, while servers keep the founding file
	shards    int
	began     time.Time
	events    *os.File
	failed    atomic.Bool

	doors      []*door
	patiences  []time.Duration // of callers by etcd's API
	load       *load
	loaded     int             // how many calls the record had when the load ended
	gone       map[string]bool // servers that are not expected back
	diskLost   map[string]bool // servers whose disks were wiped or rolled back
	rogues     []string        // servers that were told to misbehave
	spells     []spell         // in which replies were lost with their logs
	troubledAt atomic.Int64    // the time of the first fault since the union last recovered, or 0
	outlasted  bool            // a cut outlasts grace
	unexcused  string          // an evicted server whose receipts must all be confirmed nonetheless
	lastViews  map[int]view    // by door

	unrecorded  []string // keys that a scene wrote by itself
	keeperFlags []string // of the gateway that keeps receipts, if there is one

	lab     *exec.Cmd
	Servers []struct { // from lab.json
		Name, Firm string
		Pid        int
	}
	Gateways []struct{ Firm, Etcd, HTTP string }
	own      map[string]*exec.Cmd // members that the lab does not run
}

func newUnion(name, dir string) *union {
	return &union{
		name: name, dir: dir, charter: filepath.Join(dir, "charter.json"), began: time.Now(),
		events:    must(os.OpenFile(filepath.Join(*out, name+".events"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)),
		patiences: []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second},
		gone:      map[string]bool{}, diskLost: map[string]bool{}, own: map[string]*exec.Cmd{}, lastViews: map[int]view{},
	}
}

func (u *union) addDoor(client, httpAddress, etcdAddress string, secure *tls.Config) {
	scheme := "http://"
	if secure != nil {
		scheme = "https://"
	}
	u.doors = append(u.doors, &door{
		client: client, url: scheme + httpAddress,
		web: &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: secure.Clone(), MaxIdleConnsPerHost: callsPerDoor}},
		etcd: must(etcd.New(etcd.Config{Endpoints: []string{scheme + etcdAddress}, TLS: secure.Clone(), Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(keepTrailer)}})),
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
