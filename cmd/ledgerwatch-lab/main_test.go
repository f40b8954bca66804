package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func eventually(t *testing.T, check func() error) {
	t.Helper()
	for ctx := labtest.Context(t); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

// TestCommands drives the program as a person would.
func TestCommands(t *testing.T) {
	d := &lab.Directory{Path: labtest.Dir(t)}
	program, err := d.Program(t.Context(), "ledgerwatch-lab")
	if err != nil {
		t.Fatal(err)
	}
	command := func(line string) *exec.Cmd {
		return exec.CommandContext(t.Context(), program, append(strings.Fields(line), "--dir", d.Path)...)
	}
	run := func(line string) string {
		t.Helper()
		out, err := command(line).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", line, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	refused := func(line, advice string) {
		t.Helper()
		if out, err := command(line).CombinedOutput(); err == nil || !strings.Contains(string(out), advice) {
			t.Errorf("%s should fail and say %q, but: %v\n%s", line, advice, err, out)
		}
	}
	manifest := func() (m lab.Manifest) {
		t.Helper()
		eventually(t, func() error {
			file, err := os.ReadFile(d.ManifestFile())
			return errors.Join(err, json.Unmarshal(file, &m))
		})
		return m
	}
	up := func(flags string) (*exec.Cmd, lab.Manifest) {
		t.Helper()
		cmd := command("up " + flags)
		cmd.Stderr = t.Output()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd, manifest()
	}
	// An orphan that nobody reaps keeps its number, but not its ports.
	gone := func(m lab.Manifest) error {
		var addresses []string
		for _, s := range slices.Concat(m.Servers, m.Councillors) {
			addresses = append(addresses, s.Address)
		}
		for _, g := range m.Gateways {
			addresses = append(addresses, g.HTTP)
		}
		for _, address := range addresses {
			if c, err := net.Dial("tcp", address); err == nil {
				_ = c.Close()
				return fmt.Errorf("something still listens on %s", address)
			}
		}
		return nil
	}

	refused("up --firms 3", "at least 4 firms")
	refused("fault heal", "no union")
	first, m := up("--firms 4 --servers 5 --shards 8 --rtt 2ms")
	if len(m.Servers) != 5 || len(m.Councillors) != 4 || len(m.Gateways) != 4 || m.Servers[4].Name != "s5" || m.Servers[4].Firm != "f1" {
		t.Fatalf("lab.json holds %+v", m)
	}
	refused("up", "another lab")
	refused("fault kill s9", "s1 to s5")
	refused("fault partition f1,nobody", `"nobody"`)
	refused("bench --shards 9", "leave out --dir")

	lines := strings.Split(run("bench --rate 300 --duration 1s"), "\n")
	var report map[string]float64
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &report); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"ops_s", "read_p99_ms", "write_p99_ms", "server_cpu_us_per_op", "commitment_ratio"} {
		if report[name] <= 0 {
			t.Errorf("%s was not measured: %v", name, report)
		}
	}
	if report["failed"] != 0 || report["wrong"] != 0 {
		t.Errorf("a healthy union gave %v", lines)
	}
	if out := run("bench --rate 100 --duration 1s --payments 4 --timeout 1m"); !strings.Contains(out, `"failed":0,"wrong":0`) {
		t.Errorf("payments on a healthy union gave %s", out)
	}
	if _, err := m.Gateways[0].Call(t.Context(), "PUT", "/v1/kv/kept", []byte("across runs")); err != nil {
		t.Fatal(err)
	}

	run("fault kill s2")
	if s := manifest().Servers[1]; s.State != "down" || syscall.Kill(s.PID, 0) == nil {
		t.Errorf("after a kill: %+v", s)
	}
	run("fault start s2")
	if s := manifest().Servers[1]; s.State != "running" || s.PID == m.Servers[1].PID {
		t.Errorf("after a start: %+v", s)
	}
	run("fault kill council-f3")
	if c := manifest().Councillors[2]; c.Name != "council-f3" || c.Firm != "f3" || c.State != "down" || syscall.Kill(c.PID, 0) == nil {
		t.Errorf("after a kill: %+v", c)
	}
	run("fault start council-f3")
	for _, name := range []string{"s4", "gateway-f1"} {
		run("fault stop " + name)
		if now := manifest(); (now.Servers[3].State == "down") == (now.Gateways[0].State == "down") {
			t.Errorf("after stopping %s: %+v", name, now)
		}
		run("fault start " + name)
	}
	run("fault partition --one-way f1,s2")
	run("fault pause s3")
	if err := errors.Join(first.Process.Signal(os.Interrupt), first.Wait(), gone(m)); err != nil {
		t.Fatal(err)
	}

	refused("up --shards 9", "has 8 for --shards")
	second, m := up("")
	if got, err := m.Gateways[3].Call(t.Context(), "GET", "/v1/kv/kept", nil); string(got) != "across runs" {
		t.Errorf("a second run has %q, %v", got, err)
	}
	run("fault pause s1")
	ending := syscall.SIGKILL
	if runtime.GOOS != "linux" {
		ending = syscall.SIGTERM
	}
	if err := second.Process.Signal(ending); err != nil {
		t.Fatal(err)
	}
	eventually(t, func() error {
		if _, err := d.ReadManifest(); err == nil {
			return errors.New("lab.json outlives the lab")
		}
		return gone(m)
	})
}

// lastLine runs the program, and returns the figures that it prints last.
func lastLine(t *testing.T, line string) (figures map[string]float64) {
	t.Helper()
	program, err := (&lab.Directory{Path: labtest.Dir(t)}).Program(t.Context(), "ledgerwatch-lab")
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(labtest.Context(t), program, strings.Fields(line)...)
	cmd.Stderr, cmd.Cancel = t.Output(), func() error { return cmd.Process.Signal(os.Interrupt) }
	out, err := cmd.Output()
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	if err = errors.Join(err, json.Unmarshal([]byte(lines[len(lines)-1]), &figures)); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
	return figures
}

func TestLongBenchTimesAFirmsDeathAndReturn(t *testing.T) {
	labtest.Long(t)
	r := lastLine(t, "bench --servers 4 --shards 8 --rate 500 --duration 8s --victim f1 --fault-at 1s --restart-after 3s")
	if r["failed"] != 0 || r["wrong"] != 0 || r["failover_s"] == 0 || r["restart_s"] == 0 || runtime.GOOS == "linux" && r["council_cpu_us_per_op"] == 0 {
		t.Errorf("got %v", r)
	}
}
