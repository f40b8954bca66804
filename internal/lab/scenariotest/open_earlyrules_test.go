package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// These bugs are left by what a union did under rules 1 to 3. It serves only once it has switched.

var atThirdRules = sim.Setting{Rules: charter.FourthRules - 1}

func (s *scene) switchToFifthRules() {
	s.amend(setTerm("rules", "5"))
	s.Wait(5 * second)
}

// succeedAndSwitch founds a successor on all disks of the home, which lack nothing.
func (s *scene) succeedAndSwitch() {
	disks := map[charter.ID]*disk.Memory{a: s.Image(a), b: s.Image(b), c: s.Image(c)}
	s.found(s.successorAt(s.Charter(), s.successorsBase(disks[a], disks[b], disks[c])), disks)
	s.Wait(5 * second)
	s.awaitHome()
	s.switchToFifthRules()
}

func TestAStandInOfAnEarlyUnionsSuccessorShowsNoOutsiderTheLedger(t *testing.T) {
	knownbug.Open(t, "L564", "is given the ledger")
	s := newScene(t, 0, atThirdRules)
	s.succeedAndSwitch()
	s.askACutOffStandInForTheLedger()
}

func TestVersionsAreComparedInAnEarlyUnionsWholeSuccessor(t *testing.T) {
	knownbug.Open(t, "H3542", "was restored before rules 4")
	s := newScene(t, 0, atThirdRules)
	s.succeedAndSwitch()
	s.put(alice, "new", "first")
	s.expectBranch(putIfVersion("new", 1, "second", ""), session.Then)
}

func TestVersionsAreComparedAfterAnEarlyRestoreThatWasVoided(t *testing.T) {
	knownbug.Open(t, "H3602", "was restored before rules 4")
	s := newScene(t, 0, atThirdRules)
	s.amend(s.emptying())
	s.Wait(5 * second)
	s.switchToFifthRules()
	if s.put(alice, "new", "first"); s.Epoch().Era != 0 {
		s.Fatal("the members have not voided it")
	}
	s.expectBranch(putIfVersion("new", 1, "second", ""), session.Then)
}
