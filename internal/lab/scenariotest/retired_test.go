package scenariotest

import (
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// L3144: the server has been retired with its key, and with seeds 22 and 23 evicted. Its firm's new one starts on its backup.
func TestARetiredServersBackupPassesToAnotherOfItsFirm(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		backup := s.backUp(a)
		s.amend(chartertest.AddServer("new", union.FirmName(union.Member(a).Firm)), charter.Change{Kind: charter.DrainServer, Name: union.Called(a)})
		s.await("it has left", 30*second, func() bool { return !s.isSeated(a) })
		if s.Wait(10 * second); s.seed%4 >= 2 {
			s.amend(evict(a))
		}
		s.Kill(a)
		s.wipe(servers[1:]...)
		s.StartOn(s.Charter().Named("new").ID, backup)
		if err := s.Failure(); err != nil {
			s.Fatal(err)
		}
		s.Wait(10 * second)
		s.recoverAsAdvised(a)
		s.expect(bob, "k", "old")
	}, 22, 23)
}

// H3145: the empty members have filled from the only backup, and keep being shown its receipt, between many sources that have none.
func TestADiskThatGetsNoFurtherStaysShown(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		backup := s.backUp(a)
		s.drain(a)
		s.awaitWhole(new(s.Charter().Home(0))[:]...)
		s.drain(servers[5:]...)
		s.Wait(10 * second)
		s.wipe(servers...)
		s.Kill(servers[5:]...)
		s.StartOn(a, backup)
		s.Wait(30 * second)
		s.status()
		for range 120 {
			if disks := s.status().Shards[0].Disks; slices.ContainsFunc(disks, func(d session.Disk) bool { return d.Unshown }) {
				s.Fatalf("a disk is no longer shown: %+v", disks)
			}
		}
	})
}

// L3320: it runs on the last backup, and nobody hears it.
func TestNoLossIsAdvisedBeforeEvictedServersAreAccountedFor(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		backup := s.backUp(a)
		s.Kill(a)
		s.amend(evict(a))
		s.Wait(10 * second)
		s.wipe(servers[1:]...)
		s.StartOn(a, backup)
		s.Wait(10 * second)
		if advice := s.advise(); advice.Amendment != "" || !slices.Equal(advice.Awaited, ids{a}) {
			s.Errorf("the advice is %+v", advice)
		}
		if s.advise(a).Amendment == "" {
			s.Error("nothing is advised, though it is named as gone")
		}
	})
}

// L3322.
func TestASuccessorBeginsFromAnEvictedServersBackup(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's entries
		last := s.backUp(a)
		s.Kill(a)
		s.amend(chartertest.AddServer("new", union.FirmName(union.Member(a).Firm)), evict(a))
		successor := (&sequence{scene: s}).propose(s.Charter(), []*backup.Manifest{s.manifest(last)})
		s.found(successor, map[charter.ID]*disk.Memory{successor.Named("new").ID: last})
		s.expect(bob, "k", "old")
	})
}

// L3441: the server has died with its key, and is drained, or with seeds 22 and 23 evicted. Only its own disk is left.
func TestARetiredServersOwnDiskPassesToAnotherOfItsFirm(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle knows of no disk that changes hands
		s.Kill(a)
		own := s.Image(a)
		retirement := []charter.Change{{Kind: charter.DrainServer, Name: union.Called(a)}, evict(a)}[s.seed%4/2]
		s.amend(chartertest.AddServer("new", union.FirmName(union.Member(a).Firm)), retirement)
		s.Wait(15 * second)
		s.wipe(servers[1:]...)
		s.adopt(s.Charter(), own)
		s.adopt(s.Charter(), own)
		s.StartOn(s.Charter().Named("new").ID, own)
		if err := s.Failure(); err != nil {
			s.Fatal(err)
		}
		s.Wait(10 * second)
		s.recoverAsAdvised(a)
		s.expect(bob, "k", "old")
	}, 22, 23)
}

// H3471.
func TestASuccessionNamesTheServerOfADescribedDisk(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		m := s.manifest(s.Image(b))
		if s.baseFrom(s.Charter(), m); m.Server != union.Called(b) {
			s.Errorf("it is called %q", m.Server)
		}
	})
}

// H3472, L3441.
func TestASiblingSaysWhatItNeedsToStartOnADisk(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		expectRefusal := func(d *disk.Memory, remedy string) {
			key := chartertest.KeyOf(s.Charter(), s.Charter().Named("new").ID)
			if _, err := server.NewNode(server.Setup{Checker: charter.NewChecker(s.Charter()), Key: key, Disk: d}); err == nil || !strings.Contains(err.Error(), remedy) {
				s.Errorf("a start gives %v, and should advise %q", err, remedy)
			}
		}
		s.amend(chartertest.AddServer("new", union.FirmName(union.Member(a).Firm)))
		expectRefusal(s.backUp(a), "ledgerwatch charter fetch")
		s.drain(a, b)
		expectRefusal(s.Image(a), "ledgerwatch adopt")
		ofAnotherFirm := s.Image(b)
		s.adopt(s.Charter(), ofAnotherFirm)
		expectRefusal(ofAnotherFirm, "check --data, --key and --charter")
	})
}

// L3444.
func TestADiskWithALaterAmendmentHasTheSuccessorProposedAgain(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's entries
		hasty := s.successorAt(s.Charter(), s.successorsBase(s.backUp(a)))
		s.amend(setTerm("retention", "2h"))
		s.put(alice, "k", "new")
		s.Wait(2 * second)
		newest := s.Image(b)
		err := server.WithOfflineDisk(newest.Crash(), func(o *server.Offline) error { _, err := o.Adopt(hasty); return err })
		if err == nil || !strings.Contains(err.Error(), "propose the successor again") {
			s.Fatal("adopt gives", err)
		}
		s.succeedWith(map[charter.ID]*disk.Memory{b: newest})
		s.expect(bob, "k", "new")
	})
}
