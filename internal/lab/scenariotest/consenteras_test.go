package scenariotest

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestConsentsWorkAfterARecoverThatNeverTookEffect(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		earlier := s.withBobsConsent("earlier")
		s.leaveARecoverUnused()
		s.forget(bob)
		s.mustCommit(s.withBobsConsent("later"))
		s.mustCommit(earlier)
	})
}

func TestAConsentThatARestoreHasMadeItsShardForgetIsNotUsedAgain(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		old, spent := s.backUp(b), s.withBobsConsent("spent")
		s.mustCommit(spent)
		s.wipe(a, b, c)
		s.StartOn(b, old)
		s.recoverAsAdvised()
		var err error
		s.Transact(alice, spent, 10*second, func(_ *session.TxnResult, failure error) { err = failure })
		s.await("it is denied", 10*second, func() bool { return errors.Is(err, reference.ErrConsentLapsed) })
		s.mustCommit(s.withBobsConsent("afresh"))
	})
}

// withBobsConsent returns a transaction that puts a key.
func (s *scene) withBobsConsent(key string) session.Txn {
	s.Helper()
	return s.consentedByBob(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte(key), Value: []byte("agreed")}}})
}

func (s *scene) consentedByBob(txn session.Txn) session.Txn {
	s.Helper()
	s.Do(bob, func(c *session.Session) {
		c.Consent(txn, session.ConsentTerms{}, 10*second, func(given session.Consent, err error) {
			if err == nil {
				txn.Consents = []session.Consent{given}
			}
		})
	})
	s.await("Bob has consented", 10*second, func() bool { return txn.Consents != nil })
	return txn
}
