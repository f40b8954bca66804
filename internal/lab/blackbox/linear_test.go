package main

import (
	"fmt"
	"go/build"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func TestSharesNoCodeWithTheStore(t *testing.T) {
	for _, path := range must(build.ImportDir(".", 0)).Imports {
		if strings.Contains(path, "ledgerwatch") {
			t.Errorf("the checker imports %s: use a command or a gateway's API instead", path)
		}
	}
}

// The search takes short cuts. Porcupine takes none, and must agree with it.
func TestSearchAgreesWithPorcupine(t *testing.T) {
	legal := map[bool]int{}
	for seed := range uint64(20_000) {
		history := inventHistory(rand.New(rand.NewPCG(seed, 0)))
		var operations []porcupine.Operation
		for _, c := range history {
			op := porcupine.Operation{Input: c, Call: int64(c.Began), Return: int64(c.Ended)}
			if c.doubtful() {
				op.Return = int64(never)
			}
			operations = append(operations, op)
		}
		want := porcupine.CheckOperations(register, operations)
		if legal[want]++; want != (linearize(history) == nil) {
			t.Fatalf("seed %d: Porcupine says %v of %v", seed, want, history)
		}
	}
	if legal[true] < 2000 || legal[false] < 2000 {
		t.Errorf("too few histories of one sort: %v", legal)
	}
}

// inventHistory runs calls on a true register, and then may falsify one. Revisions are
// far apart, as on a busy shard: the search does not ask if there is room between two.
func inventHistory(r *rand.Rand) (history []*call) {
	var v version
	versions := []version{v}
	for n := range 4 + r.IntN(9) {
		at := time.Duration(10 * n)
		c := &call{Kind: []string{"get", "put", "put", "delete"}[r.IntN(4)], Began: at - time.Duration(r.IntN(25)), Ended: at + time.Duration(r.IntN(25)), Outcome: "ok"}
		if c.Expect = versions[max(0, len(versions)-1-r.IntN(2))].revision; c.Kind == "put" {
			c.Value = fmt.Sprint(n)
		}
		c.If = c.Kind != "get" && r.IntN(3) == 0 && (c.Kind == "put" || c.Expect > 0)
		switch {
		case c.If && c.Expect != v.revision:
			c.Outcome, c.Revision = "conflict", v.revision
		case c.Kind != "put" && v == version{}:
			c.Outcome = "absent"
		case c.Kind == "get":
			c.Value, c.Revision = v.value, v.revision
		default:
			c.Revision = int64(100 * (n + 1))
			if v = (version{}); c.Kind == "put" {
				v = version{c.Value, c.Revision}
			}
			versions = append(versions, v)
		}
		if c.Kind != "get" && !c.If && r.IntN(3) == 0 || c.If && r.IntN(5) == 0 {
			c.Outcome, c.Revision = "unknown", 0
		}
		history = append(history, c)
	}
	switch i, old := r.IntN(len(history)), versions[r.IntN(len(versions))]; r.IntN(4) {
	case 0:
		history = append(history[:i], history[i+1:]...)
	case 1:
		history[i].Began = time.Duration(r.IntN(120))
		history[i].Ended = history[i].Began + 5
	case 2:
		stale := &call{Kind: "get", Began: history[i].Began, Ended: history[i].Ended, Outcome: "ok", Value: old.value, Revision: old.revision}
		if old == (version{}) {
			stale.Outcome = "absent"
		}
		history = append(history, stale)
	}
	// A caller can expect only a revision that some answer has named.
	named := map[int64]bool{0: true}
	for _, c := range history {
		named[c.Revision] = true
	}
	for _, c := range history {
		if c.If && !named[c.Expect] {
			return inventHistory(r)
		}
	}
	return history
}

// A key's state, for Porcupine. After a write in doubt, revision is only a lower bound.
type state struct {
	exists, vague bool
	value         string
	revision      int64
}

func (s state) at(revision int64) (state, bool) {
	if !s.exists {
		return s, revision == 0
	}
	if s.vague && revision >= s.revision {
		s.revision, s.vague = revision, false
	}
	return s, revision == s.revision
}

var register = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, input, _ any) (bool, any) {
		s, c := before.(state), input.(*call)
		switch {
		case c.Outcome == "conflict":
			s, ok := s.at(c.Revision)
			return ok && c.If && c.Revision != c.Expect, s
		case c.Outcome == "absent":
			return !s.exists && c.Kind != "put" && !c.If, s
		case c.Kind == "get":
			s, ok := s.at(c.Revision)
			return ok && s.exists && s.value == c.Value, s
		}
		pinned, holds := s, c.Kind == "put" || s.exists
		if c.If && holds {
			pinned, holds = s.at(c.Expect)
		}
		if c.Outcome == "ok" {
			return holds && c.Revision > pinned.revision, state{exists: c.Kind == "put", value: c.Value, revision: c.Revision}
		}
		if !holds {
			return true, s
		}
		return true, state{exists: c.Kind == "put", vague: true, value: c.Value, revision: pinned.revision + 1}
	},
}
