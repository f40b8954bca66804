package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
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

// doubtAfterRestore restores a backup, and applies the stand-in's file, which must leave "order" in doubt.
func (s *scene) doubtAfterRestore(backup *disk.Memory) {
	s.Helper()
	s.wipe(a, b, c)
	s.StartOn(b, backup)
	s.recoverAsAdvised(x)
	s.Start(x)
	s.await("the stand-in has salvaged", 120*second, func() bool { return s.hasSalvaged(x) })
	if got := s.applyFiles(s.listedFiles(x))["order"]; got != salvage.Doubtful {
		s.Fatalf("the stand-in's file gives %v", got)
	}
}

// The stand-in has not run the put. A full member's file comes later, and shows that it applied.
func TestALaterSalvageFileSettlesADoubtfulWrite(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		var full *disk.Memory
		backup := s.backUp(b)
		s.standInWrites(c, func() {
			order := put("order", "open")
			order.IdempotencyKey = "order-1"
			s.must(alice, order)
			s.Wait(3 * second)
			full = s.backUp(a)
		})
		s.doubtAfterRestore(backup)
		s.StartOn(a, full)
		s.await("the member has salvaged", 120*second, func() bool { return s.hasSalvaged(a) })
		if got := s.applyFiles(s.listedFiles(x, a))["order"]; got != salvage.Repeated {
			s.Fatalf("both files together give %v", got)
		}
		s.expect(bob, "order", "open")
	})
}

// The doubtful put was refused, so a person rightly leaves the key absent. The older file is then applied alone.
func TestAnOlderSalvageFileUndoesNoDeleteBeforeADoubtfulWrite(t *testing.T) {
	knownbug.Open(t, "an older salvage file after a doubtful write", "a deleted record is back")
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		backup := s.backUp(b)
		opened := s.put(alice, "order", "open")
		older := s.backUpAfter(0)
		s.standInWrites(c, func() {
			s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("order")})
			if !s.must(alice, swap("order", opened, "refused")).Conflict {
				s.Fatal("a put on a stale revision applies")
			}
		})
		s.doubtAfterRestore(backup)
		s.StartOn(c, older)
		s.await("the member has salvaged", 120*second, func() bool { return s.hasSalvaged(c) })
		if s.applyFiles(s.listedFiles(x, c)); s.must(bob, get("order")).Found {
			s.Fatal("even both files together repeat the first put")
		}
		if s.applyFiles(s.listedFiles(c)); s.must(bob, get("order")).Found {
			s.Error("a deleted record is back")
		}
	})
}
