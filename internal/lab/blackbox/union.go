package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// An aborted trial could not be played. That is no verdict, and fails the run.
type aborted struct{ error }

func must(err error) {
	if err != nil {
		panic(aborted{err})
	}
}

func (t *trial) path(elem ...string) string { return filepath.Join(t.dir, filepath.Join(elem...)) }

// run runs one of the product's programs, and returns its standard output, and its status.
func (t *trial) run(program string, args ...string) (out []byte, exit int, err error) {
	cmd := t.command(program, args...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	if out, err = cmd.Output(); err != nil {
		err = fmt.Errorf("%s %.80s: %w: %.400s", program, strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, cmd.ProcessState.ExitCode(), err
}

// up starts the union. The lab's processes die with the lab, and the lab with this program.
func (t *trial) up() (down func()) {
	if t.elsewhere != "" {
		t.visit()
		return func() {}
	}
	args := append([]string{filepath.Join(t.bin, "ledgerwatch-lab"), "up", "--dir", t.dir, "--procs", "2", "--log-level", "debug",
		"--firms", fmt.Sprint(t.firms), "--servers", fmt.Sprint(t.servers), "--shards", fmt.Sprint(t.shards)}, strings.Fields(t.flags)...)
	if t.rogue != "" {
		args = append(args, "--rogues", strings.Join(t.rogues(), ","))
	}
	if t.cpus != nil {
		args = append([]string{"taskset", "-c", strings.Join(t.cpus, ",")}, args...)
	} else if t.cores > 0 {
		must(errors.New("a union can be held to a few cores only on Linux"))
	}
	log, err := os.Create(t.path("lab.log"))
	must(err)
	defer log.Close()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, tiedToChecker()
	must(cmd.Start())
	return func() {
		_ = cmd.Process.Signal(syscall.SIGINT) // it may have ended
		defer time.AfterFunc(20*time.Second, func() { _ = cmd.Process.Kill() }).Stop()
		_ = cmd.Wait() // its log is judged
	}
}

// connect waits for the union to serve, and opens both doors of every gateway.
func (t *trial) connect() (hangUp func()) {
	var lab struct{ Gateways []*gateway }
	if !t.within(2*time.Minute, func() bool {
		file, _ := os.ReadFile(t.path("lab.json"))
		return json.Unmarshal(file, &lab) == nil
	}) {
		must(fmt.Errorf("the union did not start: see %s", t.path("lab.log")))
	}
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	for _, g := range lab.Gateways {
		client, err := etcd.New(etcd.Config{Endpoints: []string{g.Etcd}, Logger: zap.NewNop()})
		must(err)
		g.client, g.web, g.kv = client, web, pb.NewKVClient(client.ActiveConnection())
		g.watches = pb.NewWatchClient(client.ActiveConnection())
	}
	t.gateways = lab.Gateways
	return func() {
		web.CloseIdleConnections()
		for _, g := range lab.Gateways {
			g.client.Close()
		}
	}
}

func (t *trial) note(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.events = append(t.events, fmt.Sprintf("%7.3fs %s %s", t.now().Seconds(), time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...)))
}

func (t *trial) pass(seconds float64) {
	if !sleep(t.ctx, time.Duration(seconds*float64(time.Second))) {
		must(t.ctx.Err())
	}
}

// within reports whether a condition comes to hold in time.
func (t *trial) within(limit time.Duration, holds func() bool) bool {
	end := t.now() + limit
	for ; !holds(); t.pass(0.25) {
		if t.now() > end {
			return false
		}
	}
	return t.now() <= end
}

// say runs a command of ledgerwatch that has to succeed, and returns what it printed.
func (t *trial) say(args ...string) string {
	out, _, err := t.run("ledgerwatch", args...)
	must(err)
	return strings.TrimSpace(string(out))
}

func (t *trial) lastGateway() *gateway { return t.gateways[len(t.gateways)-1] }

func numbered(stem string, n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprint(stem, i+1))
	}
	return all
}

func (t *trial) names() []string        { return numbered("s", t.servers) }
func (t *trial) councillors() []string  { return numbered("council-f", t.firms) }
func (t *trial) gatewayNames() []string { return numbered("gateway-f", t.firms) }

func (t *trial) rogues() []string {
	switch {
	case t.accomplice != "":
		return []string{theRogue, theAccomplice}
	case t.rogue != "":
		return []string{theRogue}
	}
	return nil
}

func (t *trial) honest(server string) bool { return !slices.Contains(t.rogues(), server) }

// reach waits for the state that a scenario is meant to test. Without it the scenario counts as not played.
func (t *trial) reach(state string, holds func() bool) {
	if !t.within(minute, holds) {
		must(fmt.Errorf("it did not come about that %s: %+v %v", state, t.lineUps(), t.view().Stopped))
	}
	t.note("reached: %s", state)
}

// spawn starts a member that the lab does not run. It ends with the trial, if it is not killed before.
func (t *trial) spawn(name string, args ...string) (kill func()) {
	log, err := os.OpenFile(t.path("logs", name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	cmd := t.command("ledgerwatch", append(args, "--data", t.path("data", name))...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), log
	must(cmd.Start())
	t.note("started %s", name)
	kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill() // it may have ended
		_ = cmd.Wait()         // and has failed if not
		t.note("killed %s", name)
	})
	t.cleanUps = append(t.cleanUps, kill)
	return kill
}

// newAddress reserves a port on loopback as a lab does: by holding the UDP port of the same number.
func (t *trial) newAddress() string {
	for range 1000 {
		address := fmt.Sprint("127.0.0.1:", 10000+rand.IntN(22000))
		token, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		t.cleanUps = append(t.cleanUps, func() { token.Close() })
		if probe, err := net.Listen("tcp", address); err == nil {
			must(probe.Close())
			return address
		}
	}
	panic(aborted{errors.New("no port is free")})
}

func (t *trial) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.ctx, filepath.Join(t.bin, program), args...)
	cmd.Dir, cmd.SysProcAttr = t.dir, tiedToChecker()
	return cmd
}

func (t *trial) shuffled() []string {
	names := t.names()
	t.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func firmOf(server string) string { return "f" + server[1:] }

func (t *trial) others(servers ...string) []string {
	return slices.DeleteFunc(t.names(), func(s string) bool { return slices.Contains(servers, s) })
}

// processesOf names all that a firm runs.
func (t *trial) processesOf(firm int) []string {
	nodes := []string{fmt.Sprint("council-f", firm), fmt.Sprint("gateway-f", firm)}
	for n := firm; n <= t.servers; n += t.firms {
		nodes = append(nodes, fmt.Sprint("s", n))
	}
	return nodes
}

func (t *trial) logged(name, text string) bool {
	log, _ := os.ReadFile(t.path("logs", name+".log")) // missing until it starts
	return bytes.Contains(log, []byte(text))
}
