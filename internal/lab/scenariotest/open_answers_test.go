package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// The shard sleeps, so its clock is seconds old when the councillors fall silent.
func TestAGetsHeaderHasEveryAnsweredPutWhileTheCouncillorsAreAway(t *testing.T) {
	knownbug.Open(t, "header-stands-still-without-councillors", "below an answered put")
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		s.Wait(20 * second)
		revision := s.put(alice, s.keyOn(1), "new")
		s.Kill(s.Charter().Councillors()...)
		s.Wait(3 * second)
		s.expectHeaderFrom(revision, alice, s.keyOn(0))
		s.Start(s.Charter().Councillors()...)
	})
}

// As the gets of a gateway are that has lost the councillors.
func TestNoLeaderLandsAPutBelowARevisionAfterAnUndatedGetHasMissedIt(t *testing.T) {
	knownbug.Open(t, "a put below an answered revision", "the put has landed below")
	play(t, sim.Setting{Shards: 2}, func(s *scene) { s.holdAPutBackPast(get(s.keyOn(1))) })
}

func TestASecondRestoreFromAMuchNewerBackupRevivesNothing(t *testing.T) {
	knownbug.Open(t, "second-restore-revives-given-up-writes", "a write that was given up is back")
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle knows of no write that returns
		var newer *disk.Memory
		s.loseAllSince(func() { newer = s.backUpLongAfter(5) })
		s.wipe(servers...)
		s.StartOn(c, newer)
		s.Wait(10 * second)
		if s.recoverAsAdvised(); s.must(bob, get("another")).Found {
			s.Error("a write that was given up is back")
		}
	})
}
