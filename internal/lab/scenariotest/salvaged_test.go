package scenariotest

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// listedFiles reads the salvage files that `status` lists for some servers, or for all.
func (s *scene) listedFiles(only ...charter.ID) (files []*salvage.File) {
	s.Helper()
	for _, server := range s.status().Servers {
		for _, name := range server.Salvaged {
			f, err := salvage.Read(charter.NewChecker(s.Charter()), s.Salvaged(server.ID)[name])
			if err != nil {
				s.Fatal(name, err)
			}
			if only == nil || slices.Contains(only, server.ID) {
				files = append(files, f)
			}
		}
	}
	return files
}

func (s *scene) hasSalvaged(id charter.ID) bool {
	return slices.ContainsFunc(s.listedFiles(id), func(f *salvage.File) bool { return len(f.Writes) > 0 })
}

func (s *scene) listsValue(id charter.ID, value string) bool {
	return s.lists(id, func(w salvage.Lost) bool { return string(w.Value) == value })
}

func (s *scene) lists(id charter.ID, isWanted func(salvage.Lost) bool) bool {
	return slices.ContainsFunc(s.listedFiles(id), func(f *salvage.File) bool { return slices.ContainsFunc(f.Writes, isWanted) })
}

// isReported says whether `status` shows that a server has writes which the shard lacks: in a frozen copy, or already in a file.
func (s *scene) isReported(id charter.ID) bool {
	return slices.Contains(s.status().Shards[0].Frozen, id) || s.hasSalvaged(id)
}

func (s *scene) awaitNoneFrozen() {
	s.Helper()
	for waited := 0; len(s.status().Shards[0].Frozen) > 0; waited++ {
		if waited == 60 {
			s.Fatalf("a copy stays frozen: %+v", s.status().Shards[0])
		}
	}
}

// applySalvage does as `salvage apply` with every file that is listed.
func (s *scene) applySalvage() map[string]salvage.Verdict {
	s.Helper()
	s.awaitNoneFrozen()
	return s.applyFiles(s.listedFiles())
}

func (s *scene) applyFiles(files []*salvage.File) map[string]salvage.Verdict {
	s.Helper()
	outcomes, err := salvage.Apply(s.Charter(), files, func(op session.Op) (*session.Result, error) { return s.try(bob, op, 20*second) })
	if err != nil {
		s.Fatal(err)
	}
	verdicts := map[string]salvage.Verdict{}
	for _, o := range outcomes {
		verdicts[string(o.Request.Key)] = o.Verdict
	}
	s.Log("salvage apply gives", verdicts)
	return verdicts
}

// With seeds 22 and 23 the ledger has expired, so the file has only records.
func TestApplyRepeatsOnlyWhatIsSafe(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var late *disk.Memory
		s.put(alice, "deleted", "old")
		s.put(alice, "sum", "0")
		s.Wait(3 * second)
		s.loseAllSince(func() {
			for _, key := range []string{"k", "changed", "made and deleted"} {
				s.put(alice, key, "first")
				s.put(alice, key, "lost")
			}
			if _, err := s.beginTxn(session.Txn{Then: []session.Action{addOne("sum"), {Kind: reference.Put, Key: []byte("part"), Value: []byte("lost")}}})(); err != nil {
				s.Fatal(err)
			}
			s.must(alice, swap("k", 1, "refused"))
			s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("deleted")})
			if late = s.backUpAfter(1); s.seed%4 >= 2 {
				late = s.backUpLongAfter(1)
			}
		})
		s.expect(bob, "k", "old")
		s.put(bob, "changed", "since")
		s.put(bob, "made and deleted", "since")
		s.must(bob, session.Op{Kind: reference.Delete, Key: []byte("made and deleted")})
		s.StartOn(c, late)
		s.expectFrozen(c)
		want := map[string]salvage.Verdict{"changed": salvage.Conflict, "made and deleted": salvage.Conflict, "sum": salvage.Add, "part": salvage.Transaction}
		for _, verdict := range []salvage.Verdict{salvage.Repeated, salvage.Served} {
			want["k"], want["deleted"], want["another"] = verdict, verdict, verdict
			if got := s.applySalvage(); !maps.Equal(got, want) {
				s.Fatalf("the verdicts are %v, and should be %v", got, want)
			}
		}
		s.expect(bob, "k", "lost")
		s.expect(bob, "changed", "since")
		s.put(bob, "k", "old")
		if s.must(bob, get("deleted")).Found || s.applySalvage()["k"] != salvage.Conflict {
			s.Error("a delete is not repeated, or a write is repeated twice")
		}
		s.expectWhole()
	}, 20, 21, 22, 23)
}

func TestDamagedAndForgedSalvageFilesAreRefused(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var late *disk.Memory
		s.loseAllSince(func() { late = s.backUpAfter(1) })
		s.StartOn(c, late)
		s.expectFrozen(c)
		s.awaitNoneFrozen()
		file, checker := slices.Collect(maps.Values(s.Salvaged(c)))[0], charter.NewChecker(s.Charter())
		if f, err := salvage.Read(checker, file); err != nil || len(f.Writes) != 1 || !f.Writes[0].IsConfirmed {
			s.Fatalf("the file reads as %+v, %v", f, err)
		}
		for i := range file {
			flipped := bytes.Clone(file)
			flipped[i] ^= 1
			for _, damaged := range [][]byte{flipped, file[:i]} {
				if _, err := salvage.Read(checker, damaged); err == nil || errors.Is(err, salvage.ErrForged) {
					s.Fatalf("damage at byte %d gives %v", i, err)
				}
			}
		}
		forged := bytes.ReplaceAll(file[:len(file)-len(keys.Signature{})], []byte("given up"), []byte("invented"))
		signature := charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), c)).Sign(keys.ForSalvage, wire.Sum(forged))
		if _, err := salvage.Read(checker, append(forged, signature[:]...)); !errors.Is(err, salvage.ErrForged) {
			s.Fatalf("an invented value gives %v", err)
		}
	})
}

// keepsWrite reports whether a server has the entry of a write in its copy, or in a file that it lists.
func (s *scene) keepsWrite(id charter.ID, written reference.Point) bool {
	return s.storedCopy(id).Find(written) != nil || s.lists(id, func(w salvage.Lost) bool { return w.Index == written.Index })
}

// keepCopiesFrozen loses every answer by which a frozen copy would learn that others hold the shard.
func (s *scene) keepCopiesFrozen() {
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if status, ok := f.(*frame.Status); ok && status.Asked == 0 && status.Holds != nil {
			return nil
		}
		return f
	})
}
