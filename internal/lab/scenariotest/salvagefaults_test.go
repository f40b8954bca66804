package scenariotest

import (
	"errors"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// A frozen copy is deleted, and a tail with no stored receipt is set aside. Neither may happen before its file is safe.
func TestAFaultWhileAFileIsWrittenLosesNoWrite(t *testing.T) {
	labtest.Thorough(t)
	lateDisks := map[string]func(*scene) (late *disk.Memory, key, value string){
		"frozen": func(s *scene) (late *disk.Memory, key, value string) {
			s.loseAllSince(func() { late = s.backUpAfter(1) })
			return late, "another", "given up"
		},
		"tail": func(s *scene) (late *disk.Memory, key, value string) {
			s.loseAllSince(func() {
				s.Tamper(both(drop[*frame.Finals](a, c), both(drop[*frame.Supply](a, c), drop[*frame.Supply](b, c))))
				s.begin(alice, put("another", "unconfirmed"))
				s.Wait(5 * moment)
				late = s.Image(c)
				s.Kill(a, b, c)
				s.Tamper(nil)
				s.forget(alice)
			})
			return late, "another", "unconfirmed"
		},
	}
	for kind, lose := range lateDisks {
		for name, fault := range map[string]sim.SalvageFault{"full": sim.FolderIsFull, "unsynced": sim.SyncFails, "killed": sim.DiesAfterFile} {
			t.Run(kind+"-"+name, func(t *testing.T) {
				play(t, sim.Setting{}, func(s *scene) {
					late, key, value := lose(s)
					s.SetSalvageFault(c, fault)
					s.StartOn(c, late)
					for range 3 {
						s.Wait(25 * second)
						s.Kill(c)
						s.Start(c)
					}
					if fault == sim.FolderIsFull && len(s.Salvaged(c)) > 0 || s.must(bob, get(key)).Found {
						s.Fatal("the write is not in danger")
					}
					s.SetSalvageFault(c, sim.NoFault)
					s.Kill(c)
					s.Start(c)
					s.Wait(25 * second)
					s.applySalvage()
					if s.expect(bob, key, value); len(s.Salvaged(c)) != 1 {
						s.Errorf("there are %d files", len(s.Salvaged(c)))
					}
					s.expectWhole()
				})
			})
		}
	}
}

// The stand-in's ledger has the request, and not its result.
func TestApplyRepeatsNoRequestThatWasRefused(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "1"})
		older := s.backUp(b)
		s.standInWrites(c, func() {
			s.put(alice, "large", strings.Repeat("x", 1<<19))
			s.put(alice, "larger", strings.Repeat("x", 1<<19))
			s.Wait(5 * second)
			if _, err := s.try(alice, put("refused", "never"), 5*second); !errors.Is(err, session.ErrDenied) {
				s.Fatalf("a put beyond the quota gives %v", err)
			}
			s.amend(charter.Change{Kind: charter.SetTerm, Name: "quota-mib", Term: "0"})
		})
		s.wipe(a, b, c)
		s.StartOn(b, older)
		s.recoverAsAdvised(x)
		s.Start(x)
		s.expectFrozen(x)
		if got := s.applySalvage()["refused"]; got != salvage.Doubtful || s.must(bob, get("refused")).Found {
			s.Errorf("the verdict on a refused put is %q", got)
		}
		s.expect(bob, "last", "acked")
	})
}

// The firms take back the writes that a restore has given up. A disk of the restore's era has others, in a shorter ledger, or with seeds 22 and 23 in a longer one.
func TestWhatRevivedWritesDisplaceIsSalvaged(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		left := map[charter.ID]*disk.Memory{}
		s.loseAllSince(func() { left[c] = s.backUpAfter(20) })
		s.put(alice, "since", "acknowledged")
		s.Wait(3 * second)
		if s.seed%4 >= 2 {
			s.overwrite("padding", 100)
		}
		late := s.backUp(b)
		if !s.succeedWith(left) {
			s.Fatal("the command would not ask for --accept-revived")
		}
		s.expect(bob, "another", "given up")
		s.adopt(s.Charter(), late)
		s.StartOn(b, late)
		s.expectFrozen(b)
		if verdict := s.applySalvage()["since"]; verdict != salvage.Repeated {
			s.Fatalf("the verdict on a write of the restore's era is %q", verdict)
		}
		s.expect(bob, "since", "acknowledged")
		s.expect(bob, "another", "given up")
	}, 22, 23)
}

// A server makes no second file of one name. It may be started on a stand-in's disk, and later on one that has every write.
func TestCopiesWithOtherWritesGetOtherSalvageFiles(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		name := func(id charter.ID) string { return salvage.Name(s.openStore(s.Image(id)).Copy(0), salvage.Cut{}) }
		if full, partial := name(a), name(x); full != name(b) || partial == full || partial == "" {
			s.Fatalf("the files are %q and %q, and the stand-in's is %q", full, name(b), partial)
		}
	})
}
