package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// truncatedAt returns the index before which a server has dropped the ledger.
func (s *scene) truncatedAt(id charter.ID) uint64 {
	stored, err := store.Open(s.Image(id), charter.NewChecker(s.Charter()), 0)
	if err != nil {
		s.Fatal(err)
	}
	return stored.Copy(0).Truncated()
}

// Afterwards the union's time stays two hours ahead of every wall clock.
func TestALedgerIsKeptForItsRetentionWhateverTheClocksDo(t *testing.T) {
	const retention = 2 * time.Minute
	play(t, sim.Setting{Retention: retention}, func(s *scene) {
		s.amend(setTerm("history", "10s"))
		vouch := s.vouchForAWrite(1)
		s.Wait(20 * second)
		for _, ahead := range []time.Duration{2 * time.Hour, 0} {
			for _, id := range append(union.Servers(), union.Councillors()...) {
				s.SetClock(id, ahead)
			}
			s.Wait(15 * second)
		}
		if index := s.truncatedAt(b); index >= vouch.Point.Index {
			s.Errorf("within the retention, the ledger is dropped up to entry %d", index)
		}
		s.expectNoLoss(vouch)

		s.put(alice, "k", "replaced")
		vouch = s.vouchForAWrite(1)
		s.await("the ledger after the jump is dropped", 2*retention, func() bool { s.Wait(second); return s.truncatedAt(b) > vouch.Point.Index })
		s.await("the old versions are freed", retention, func() bool { s.Wait(second); return s.versionsAt(b, "k") == 1 })
		s.expectNoLoss(vouch)
		s.expectTrusted(a, b, c)
	})
}

// A program of the previous release takes no word that a ledger was dropped until its own wall clock agrees.
func TestUnderRulesFiveALedgerOutlastsALeadOfTheTime(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second, Rules: charter.FifthRules}, func(s *scene) {
		s.amend(setTerm("start", s.Wall().Add(time.Hour).UTC().Format(time.RFC3339)))
		s.Wait(5 * second)
		vouch := s.vouchForAWrite(1)
		s.Wait(time.Minute)
		if index := s.truncatedAt(b); index >= vouch.Point.Index {
			t.Errorf("the ledger is dropped up to entry %d", index)
		}
	})
}
