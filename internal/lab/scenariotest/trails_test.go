package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// replaceAfterAWrite has a member crash, which is the leader with seeds 22 and 23. It returns that one, and the members some epochs later.
func (s *scene) replaceAfterAWrite() (replaced charter.ID, members ids) {
	replaced = ids{c, a}[s.seed/2%2]
	s.writeWithNoStoredReceipt()
	s.Kill(replaced)
	s.overwrite("later", 3)
	s.forget(b)
	s.overwrite("later", 3)
	return replaced, new(new(s.Epoch().Seats).Servers())[:]
}

// L641: the three disks of the last epoch are lost, and the other servers restart.
func TestARestoreKeepsTheTailOfAMemberThatWasReplaced(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		_, members := s.replaceAfterAWrite()
		s.Kill(servers...)
		s.wipe(members...)
		s.Start(servers...)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
		s.expectWhole()
	}, 22, 23)
}

// L641: one closer leaves a trail that begins at the base.
func TestARoguesShortTrailHidesNoWrite(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		var short []*frame.Trail
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if t, ok := f.(*frame.Trail); ok && from == b {
				short = append(short, &frame.Trail{Epoch: t.Epoch, From: t.Epoch.Base})
				return short[len(short)-1]
			}
			return f
		})
		replaced, members := s.replaceAfterAWrite()
		for _, id := range servers[charter.Seats:] {
			s.Send(b, id, short[0])
		}
		s.Wait(second)
		s.wipe(members...)
		s.Start(replaced)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	}, 22, 23)
}

// L641: a server that has stood in for a moment shows that the tail's epoch was not the last.
func TestASuccessorKeepsTheTailOfAMemberThatWasReplaced(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's write
		replaced, _ := s.replaceAfterAWrite()
		s.Kill(x)
		s.overwrite("later", 1)
		disks := map[charter.ID]*disk.Memory{replaced: s.Image(replaced), y: s.Image(y)}
		successor := s.successorAt(s.Charter(), s.successorsBase(disks[replaced], disks[y]))
		delete(disks, y)
		s.found(successor, disks)
		s.expect(bob, "k", "new")
	}, 22, 23)
}

// L3321: a later stand-in's disk is left too. It has a newer receipt, and no ledger that leads there.
func TestAStandInsReceiptCostsAReplacedMemberNoWrite(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		replaced, _ := s.replaceAfterAWrite()
		s.Kill(x)
		s.overwrite("later", 1)
		s.Kill(servers...)
		s.wipe(slices.DeleteFunc(ids{a, b, c, x}, func(id charter.ID) bool { return id == replaced })...)
		s.Start(servers...)
		s.Wait(20 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	}, 22, 23)
}

// L3321: a newer backup shows its receipt, and is lost before it has supplied anything else.
func TestAReceiptWithNoLedgerCostsABackupNoWrite(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.writeWithNoStoredReceipt()
		older, newer := s.backUp(b), s.backUpAfter(5)
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if w, ok := f.(*frame.Want); ok && w.Need != frame.NeedNewest {
				return nil
			}
			return f
		})
		s.wipe(a, b, c)
		s.StartOn(b, older)
		s.StartOn(c, newer)
		s.Wait(5 * second)
		s.wipe(c)
		s.Tamper(nil)
		s.Wait(10 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
