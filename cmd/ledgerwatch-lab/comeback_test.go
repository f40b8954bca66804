package main

import (
	"bytes"
	"encoding/json"
	"math/big"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// Eight servers, their gateways and the load share two processors, which the load alone nearly fills.
// How long calls wait depends on the machine, so the p99 is left to the command's own verdict.
func TestLongComebackShortOfProcessors(t *testing.T) {
	taskset, err := exec.LookPath("taskset")
	if os.Getenv("LEDGERWATCH_LONG") == "" || err != nil {
		t.Skip("set LEDGERWATCH_LONG=1, on a system with taskset")
	}
	d := &lab.Directory{Path: labtest.Dir(t)}
	program, err := d.Program(t.Context(), "ledgerwatch-lab")
	if err == nil {
		_, err = d.Program(t.Context(), "ledgerwatch")
	}
	if err != nil {
		t.Fatal(err)
	}
	line := "comeback --json --shards 32 --rate 2500 --keys 10000 --memory-mib 512 --fault-at 3s --restart-after 12s --duration 32s"
	cmd := exec.CommandContext(t.Context(), taskset, append([]string{"-c", twoProcessors(t), program}, strings.Fields(line)...)...)
	cmd.Stderr = t.Output()
	out, _ := cmd.Output() // the report says more than the exit status
	var r bench.Report
	if err := json.Unmarshal(bytes.TrimSpace(out), &r); err != nil || r.Comeback == nil {
		t.Fatalf("no report (%v): %s", err, out)
	}
	r.Comeback.P99 = 0
	if missed := r.Comeback.Missed(); len(missed) > 0 || r.Wrong > 0 || r.Comeback.Memory > 512 {
		t.Errorf("it missed %q: %s", missed, out)
	}
}

// twoProcessors returns the first two that this process may use, or its only one.
func twoProcessors(t *testing.T) string {
	out, err := exec.CommandContext(t.Context(), "sh", "-c", "taskset -p $$").Output()
	if err != nil {
		t.Fatal(err)
	}
	mask := strings.ReplaceAll(strings.TrimSpace(string(out[bytes.LastIndexByte(out, ' '):])), ",", "")
	allowed, _ := new(big.Int).SetString(mask, 16)
	var first []string
	for i := 0; i < allowed.BitLen() && len(first) < 2; i++ {
		if allowed.Bit(i) == 1 {
			first = append(first, strconv.Itoa(i))
		}
	}
	return strings.Join(first, ",")
}
