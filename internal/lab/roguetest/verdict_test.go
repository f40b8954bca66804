package roguetest

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// A verdict is what ledgerwatch-verify or `ledgerwatch audit` prints with --json.
type verdict struct {
	Verdict, Kind, Server, File, Text string
	Entries                           int
	Released                          bool
	exit                              int
}

// program returns a program's path. The first call may have to build it.
func (tr *trial) program(name string) string {
	tr.Helper()
	path := filepath.Join(tr.Path, "bin", name)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	path, err := tr.Program(tr.Context(), name)
	tr.Must(err)
	return path
}

func (tr *trial) run(program string, args ...string) (v verdict) {
	tr.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(labtest.Context(tr), tr.program(program), args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if json.Unmarshal(out, &v) != nil {
		tr.Fatalf("%s %v gave no verdict (%v): %s%s", program, args, err, out, &complaints)
	}
	v.exit = cmd.ProcessState.ExitCode()
	return v
}

func (tr *trial) verify(paths ...string) verdict {
	tr.Helper()
	return tr.run("ledgerwatch-verify", append([]string{"--charter", tr.CharterFile(), "--json"}, paths...)...)
}

func (tr *trial) save(content []byte) string {
	tr.Helper()
	file, err := os.CreateTemp(tr.Path, "*.evidence")
	tr.Must(err)
	_, err = file.Write(content)
	tr.Must(errors.Join(err, file.Close()))
	return file.Name()
}

// fetch returns the first file of one of some kinds that a gateway lists against
// the villain, and its ID.
func (tr *trial) fetch(g lab.Gateway, kinds ...string) (file []byte, id string, err error) {
	if id, err = g.FindEvidence(tr.Context(), villain, kinds...); err == nil {
		file, err = g.EvidenceFile(tr.Context(), id)
	}
	return file, id, err
}

// convict demands that the real verifier finds the villain guilty.
func (tr *trial) convict(proof []byte) verdict {
	tr.Helper()
	v := tr.verify(tr.save(proof))
	if v.exit != 0 || v.Verdict != "guilty" || v.Server != villain {
		tr.Fatalf("the verifier does not convict %s, and exits with %d: %s", villain, v.exit, v.Text)
	}
	if len(proof) >= maxProof {
		tr.Errorf("the proof has %d bytes", len(proof))
	}
	return v
}

// awaitProof demands a proof at one gateway, and then at every honest server and
// gateway, within the promised time of since.
func (tr *trial) awaitProof(what string, since time.Time) verdict {
	tr.Helper()
	var proof []byte
	deadline := since.Add(provenWithin)
	tr.By(deadline, "a proof", func() (err error) {
		proof, _, err = tr.fetch(tr.gateways()[0], "fork", "deviation")
		return err
	})
	v := tr.convict(proof)
	verified := time.Since(since)
	tr.By(deadline, "the proof to spread", tr.villainIs("exposed"))
	everywhere := time.Since(since)
	if verified > provenWithin {
		tr.Errorf("the proof was verified only after %v", verified)
	}
	size := len(proof)
	for _, g := range tr.gateways()[1:] { // witnesses race, so there may be several proofs
		other, _, err := tr.fetch(g, "fork", "deviation")
		tr.Must(err)
		tr.convict(other)
		size = max(size, len(other))
	}
	tr.Logf("figures: %s: %s of %d bytes, verified after %.1f s, everywhere after %.1f s", what, v.Kind, size, verified.Seconds(), everywhere.Seconds())
	tr.Log(v.Text)
	return v
}
