package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestACommitThatIsHoursLateCostsNoVersionsUnderEarlierRules(t *testing.T) {
	knownbug.Open(t, "L2320", "and should have 5")
	playPayments(t, func(s *scene) {
		key, member := s.refillAfterHours("3")
		s.expectVersions(key, 5, member)
	})
}
