package scenariotest

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// K13. In one run the leader withholds all results. In the other it is honest, and the network loses them.
// Every member hears the same bytes at the same times, so whatever could be held against the first could be held against the second.
func TestALeaderThatIgnoresClientsLooksLikeOneWhoseRepliesAreLost(t *testing.T) {
	run := func(seed uint64, isRogue bool) (heard string) {
		s, all := newScene(t, seed, sim.Setting{Rogue: a}), sha256.New()
		s.Order(map[bool]string{true: rogue.Withhold, false: rogue.Honest}[isRogue])
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if !isRogue && from == a && rogue.IsResult(f) {
				return nil
			}
			encoded, _ := frame.Encode(f)
			fmt.Fprintf(all, "%v %d %d %x\n", s.Wall(), from, to, encoded)
			return f
		})
		s.put(alice, "k", "new")
		s.expect(bob, "k", "new")
		if e := s.Epoch(); e.Leader() == a {
			t.Error("it still leads")
		}
		s.Wait(60 * second)
		s.expectTrusted(a, b, c)
		if breach := s.End(); breach != nil {
			t.Error(breach)
		}
		return string(all.Sum(nil))
	}
	for seed := range labtest.Seeds(uint64(2)) {
		if run(seed, true) != run(seed, false) {
			t.Errorf("with seed %d the two runs differ", seed)
		}
	}
}
