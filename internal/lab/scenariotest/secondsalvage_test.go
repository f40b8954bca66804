package scenariotest

import (
	"slices"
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

// The doubtful puts were refused, so a person rightly leaves both keys as they are. The older file is then applied alone.
func TestAnOlderSalvageFileUndoesNoDeleteBeforeADoubtfulWrite(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.put(alice, "limit", "100")
		s.Wait(3 * second)
		backup := s.backUp(b)
		opened, raised := s.put(alice, "order", "open"), s.put(alice, "limit", "1000000")
		older := s.backUpAfter(0)
		s.standInWrites(c, func() {
			s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("order")})
			s.put(alice, "limit", "100")
			if !s.must(alice, swap("order", opened, "refused")).Conflict || !s.must(alice, swap("limit", raised, "refused")).Conflict {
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
		s.expect(bob, "limit", "100")
	})
}

// The older file's run leaves the first mark, and the newer file's must raise it.
func TestASalvageMarkRises(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		backup := s.backUp(b)
		s.standInWrites(c, func() {
			order := put("order", "open")
			order.IdempotencyKey = "order-1"
			s.must(alice, order)
		})
		s.doubtAfterRestore(backup)
		first := s.listedFiles(x)[0]
		last := first.Writes[slices.IndexFunc(first.Writes, func(w salvage.Lost) bool { return string(w.Request.Key) == "order" })]
		applied, later := *first, *first
		applied.Ran, applied.Writes = last.Index, []salvage.Lost{last}
		applied.Writes[0].Version = new(reference.Version)
		last.Index += 10
		later.Writes = []salvage.Lost{last}
		if got := s.applyFiles([]*salvage.File{&later})["order"]; got != salvage.Doubtful {
			s.Fatalf("the later file gives %v", got)
		}
		if got := s.applyFiles([]*salvage.File{&applied})["order"]; got != salvage.Conflict {
			s.Errorf("a file that ends sooner gives %v", got)
		}
	})
}

// Each of these finds nothing, as the restore has lost the order.
var cancellations = map[string]func(s *scene, lostAt uint64){
	"a delete": func(s *scene, _ uint64) { s.must(bob, session.Op{Kind: reference.Delete, Key: []byte("order/1")}) },
	"on the lost revision": func(s *scene, lostAt uint64) {
		s.must(bob, session.Op{Kind: reference.Delete, Key: []byte("order/1"), If: true, Expect: lostAt})
	},
	"in a transaction": func(s *scene, _ uint64) {
		s.mustCommit(session.Txn{Then: []session.Action{{Kind: reference.Delete, Key: []byte("order/1")}}})
	},
	"of a range": func(s *scene, _ uint64) {
		if _, err := outcomeOf(s, s.Session(bob).RaiseFence, []reference.Span{reference.Prefix([]byte("order/"))}); err != nil {
			s.Fatal(err)
		}
	},
}

// salvageAfter loses the puts of "order/1", which had a tombstone with odd seeds, and of "other". It returns the verdicts of a disk that comes late.
func (s *scene) salvageAfter(cancel func(s *scene, lostAt uint64)) map[string]salvage.Verdict {
	var late *disk.Memory
	var lostAt uint64
	if s.seed%2 == 1 {
		s.put(alice, "order/1", "earlier")
		s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("order/1")})
		s.Wait(3 * second)
	}
	s.loseAllSince(func() {
		lostAt = s.put(alice, "order/1", "open")
		s.put(alice, "other", "lost")
		late = s.backUpAfter(0)
	})
	s.expect(bob, "order/1", "")
	cancel(s, lostAt)
	s.StartOn(c, late)
	hasOther := func(f *salvage.File) bool {
		return slices.ContainsFunc(f.Writes, func(w salvage.Lost) bool { return string(w.Request.Key) == "other" })
	}
	s.await("it has salvaged the late disk", 120*second, func() bool { return s.hasSalvaged(c) && slices.ContainsFunc(s.listedFiles(c), hasOther) })
	return s.applyFiles(s.listedFiles(c))
}

func TestSalvageUndoesNoDeleteThatFoundNothing(t *testing.T) {
	for name, cancel := range cancellations {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				if got := s.salvageAfter(cancel); got["order/1"] != salvage.Conflict || got["other"] != salvage.Repeated {
					s.Errorf("the verdicts are %v", got)
				}
				s.expect(bob, "order/1", "")
				s.expect(bob, "other", "lost")
			})
		})
	}
}

func TestUnderRules5SalvageLeavesAnAbsentKeyToAPerson(t *testing.T) {
	play(t, sim.Setting{Rules: charter.FifthRules}, func(s *scene) {
		if got := s.salvageAfter(cancellations["a delete"]); got["order/1"] != salvage.Doubtful {
			s.Errorf("the verdicts are %v", got)
		}
		s.expect(bob, "order/1", "")
	})
}

// The shard's traces from before the lost write do not count against it.
func TestADeleteInVainBeforeALostPutDoesNotKeepItOut(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "kept")
		s.loseAllSince(func() {})
		s.expect(alice, "k", "kept")
		s.expect(bob, "k", "kept")
		cancellations["a delete"](s, 0)
		s.expectWhole()
		s.awaitHome()
		s.Wait(3 * second)
		if got := s.salvageAfter(func(*scene, uint64) {}); got["order/1"] != salvage.Repeated {
			s.Errorf("the verdicts are %v", got)
		}
	})
}

// The second restore loses a delete that found nothing, and so its trace.
func TestSalvageUndoesNoDeleteInVainThatWasLostItself(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.loseAllSince(func() {})
		s.expect(bob, "k", "old")
		era := s.Charter().Version()
		s.expectWhole()
		s.loseAllSince(func() {})
		s.expect(bob, "k", "old")
		lost := func(era int, op reference.Op, v *reference.Version) *salvage.File {
			return &salvage.File{Header: salvage.Header{Ran: 1000}, Writes: []salvage.Lost{{Index: 1000, Era: era, Request: reference.Request{Op: op, Key: []byte("order")}, Version: v}}}
		}
		opened, cancelled := lost(0, reference.Put, new(reference.Version)), lost(era, reference.Delete, nil)
		for _, files := range [][][]*salvage.File{{{opened, cancelled}, {opened}}, {{cancelled}, {opened}}}[s.seed%2] {
			if s.applyFiles(files); s.must(bob, get("order")).Found {
				s.Fatal("the cancelled order is back")
			}
		}
	})
}

// A revert raises a fence on its prefix, and writes no key that it finds right.
func TestSalvageRepeatsNoOverwriteThatARevertHasCovered(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var late *disk.Memory
		for _, key := range []string{"order/changed", "order/deleted", "other"} {
			s.put(alice, key, "good")
		}
		s.Wait(3 * second)
		s.loseAllSince(func() {
			s.put(alice, "order/changed", "bad")
			s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("order/deleted")})
			s.put(alice, "other", "lost")
			late = s.backUpAfter(0)
		})
		s.expect(bob, "other", "good")
		cancellations["of a range"](s, 0)
		s.StartOn(c, late)
		s.expectFrozen(c)
		for range 2 {
			if got := s.applySalvage(); got["order/changed"] != salvage.Conflict || got["order/deleted"] != salvage.Conflict || got["other"].NeedsPerson() {
				s.Errorf("the verdicts are %v", got)
			}
		}
		s.expect(bob, "order/changed", "good")
		s.expect(bob, "order/deleted", "good")
		s.expect(bob, "other", "lost")
	})
}

func TestUnderRules5SalvageLeavesAnOverwriteToAPerson(t *testing.T) {
	play(t, sim.Setting{Rules: charter.FifthRules}, func(s *scene) {
		s.put(alice, "other", "good")
		s.Wait(3 * second)
		if got := s.salvageAfter(func(*scene, uint64) {}); got["other"] != salvage.Doubtful {
			s.Errorf("the verdicts are %v", got)
		}
		s.expect(bob, "other", "good")
		files := s.listedFiles(c)
		for _, f := range files {
			f.IsUndeleted = true
		}
		s.applyFiles(files)
		s.expect(bob, "other", "lost")
	})
}
