package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// The Index of a get is the revision in its header.
func TestAGetsHeaderHasEveryAnsweredPut(t *testing.T) {
	knownbug.Open(t, "header-revision-misses-a-put", "below an answered put")
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		read, written := s.keyOn(0), s.keyOn(1)
		s.put(alice, read, "old")
		for range 10 {
			s.Wait(moment)
			revision := s.put(alice, written, "new")
			if header := s.must(alice, get(read)).Index; header < revision {
				s.Fatalf("a header is %v below an answered put", reference.Time(revision).Sub(reference.Time(header)))
			}
		}
	})
}

func TestAGetsHeaderKeepsUpWithoutTheCouncillors(t *testing.T) {
	knownbug.Open(t, "header-stands-still-without-councillors", "below that of an earlier get")
	play(t, sim.Setting{}, func(s *scene) {
		s.expect(bob, "k", "old")
		s.dropTimeFor(ids{bob})
		for range 30 {
			s.put(alice, "other", "new")
			s.Wait(second)
		}
		earlier := s.must(alice, get("k")).Index
		got, err := s.try(bob, get("k"), 10*second)
		if err != nil { // a refusal would be right
			return
		}
		if lag := reference.Time(earlier).Sub(reference.Time(got.Index)); lag > 3*second {
			s.Errorf("a header is %v below that of an earlier get", lag)
		}
	})
}

// The leader dates its entries early, and keeps a put back meanwhile.
func TestNoLeaderLandsAPutBelowARevisionAfterAGetHasMissedIt(t *testing.T) {
	knownbug.Open(t, "a put below an answered revision", "the put has landed below")
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		late, other := s.keyOn(1), s.keyOn(0)
		s.Mislead(s.Charter().Home(1)[0], 15*moment)
		s.Wait(3 * second)
		s.put(alice, late, "old")
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if _, isCall := f.(*frame.Requests); isCall && from == alice {
				return nil
			}
			return f
		})
		s.begin(alice, session.Op{Kind: reference.Put, Key: []byte(late), Value: []byte("new")})
		answered := s.put(bob, other, "answered")
		s.expect(bob, late, "old")
		s.Tamper(nil)
		s.Wait(5 * second)
		if landed := s.expect(bob, late, "new"); landed < answered {
			s.Error("the put has landed below a revision that was answered before a get missed it")
		}
	})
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
