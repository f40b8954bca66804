package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// The newer disk's writes end where they began, so that its file has nothing to repeat.
func TestAnOlderSalvageFileUndoesNothingThatANewerHasSettled(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var older, newer *disk.Memory
		s.put(alice, "limit", "100")
		s.Wait(3 * second)
		s.loseAllSince(func() {
			s.put(alice, "order", "open")
			s.put(alice, "limit", "1000000")
			older = s.backUpAfter(0)
			s.put(alice, "limit", "100")
			s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("order")})
			s.Wait(3 * second)
			newer = s.backUp(a)
		})
		for _, turn := range []struct {
			server charter.ID
			disk   *disk.Memory
			want   salvage.Verdict
		}{{a, newer, salvage.Served}, {c, older, salvage.Conflict}} {
			s.StartOn(turn.server, turn.disk)
			s.await("it has salvaged", 120*second, func() bool { return s.hasSalvaged(turn.server) })
			for range 2 {
				if got := s.applyFiles(s.listedFiles(turn.server)); got["limit"] != turn.want || got["order"] != turn.want {
					s.Fatalf("the verdicts are %v, and should be %v", got, turn.want)
				}
			}
		}
		if s.expect(bob, "limit", "100"); s.must(bob, get("order")).Found {
			s.Error("a deleted record is back")
		}
	}, 1, 2)
}

// The newer file leaves the key to a person, who finds it absent, as it should be.
func TestAnOlderSalvageFileUndoesNoTransaction(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var older, newer *disk.Memory
		s.put(alice, "k", "kept")
		s.Wait(3 * second)
		s.loseAllSince(func() {
			s.put(alice, "order", "open")
			older = s.backUpAfter(0)
			s.mustCommit(session.Txn{Then: []session.Action{{Kind: reference.Delete, Key: []byte("order")}}})
			s.Wait(3 * second)
			newer = s.backUp(a)
		})
		for _, turn := range []struct {
			server charter.ID
			disk   *disk.Memory
			want   salvage.Verdict
		}{{a, newer, salvage.Transaction}, {c, older, salvage.Conflict}} {
			s.StartOn(turn.server, turn.disk)
			s.await("it has salvaged", 120*second, func() bool { return s.hasSalvaged(turn.server) })
			if got := s.applyFiles(s.listedFiles(turn.server))["order"]; got != turn.want {
				s.Fatalf("the verdict is %v, and should be %v", got, turn.want)
			}
		}
		if s.must(bob, get("order")).Found {
			s.Error("a deleted record is back")
		}
	}, 1, 2)
}
