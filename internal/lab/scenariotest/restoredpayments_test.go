package scenariotest

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// The record's shard loses everything. The payer's and the payee's have kept the payment.
func TestARepeatPaysOnceThoughItsRecordIsLost(t *testing.T) {
	playCarried(t, 16, func(s *wideScene) {
		s.isBeyondPromise = true
		spared := s.sparedWithShardZero()
		payer, payee, record := s.key(spared[0], 0), s.key(spared[1], 0), []byte(s.key(0, 0))
		s.openAccounts("0", payer, payee)
		payment := session.Txn{If: []session.Compare{{Key: record, Target: reference.FieldCreated}}, Then: []session.Action{
			{Kind: reference.Add, Key: []byte(payer), By: -1, Floor: -9}, {Kind: reference.Add, Key: []byte(payee), By: 1}, {Kind: reference.Put, Key: record},
		}}
		if first, err := s.compare(payment, 9, nil); err != nil || first.Branch != session.Then {
			s.Fatalf("the first copy gives %+v, %v", first, err)
		}
		s.awaitTelling()
		s.emptyShardZero()
		s.onAccount(get(string(record)), 60)
		s.Wait(5 * second)
		if again, err := s.compare(payment, 9, nil); !errors.Is(err, session.ErrRecordLost) {
			s.Errorf("the repeat gives %+v, %v", again, err)
		}
		if owes, has := s.onAccount(get(payer), 10), s.onAccount(get(payee), 10); owes != "-1" || has != "1" {
			s.Errorf("the payer has %s, and the payee %s", owes, has)
		}
	})
}

func TestAConsentAppliesOnceThoughItComparesAVersionOnARestoredShard(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "terms", "agreed")
		s.put(alice, "cash", "500")
		s.loseAllSince(func() { s.put(alice, "other", "lost") })
		s.put(alice, "new", "may have had another life")
		s.Wait(5 * second)
		consented := func(key string) session.Txn {
			txn := session.Txn{
				If:   []session.Compare{{Key: []byte(key), Target: reference.FieldVersion, Number: 1}},
				Then: []session.Action{{Kind: reference.Add, Key: []byte("cash"), By: -100}},
			}
			s.Do(bob, func(c *session.Session) {
				c.Consent(txn, session.ConsentTerms{}, 10*second, func(given session.Consent, err error) {
					if txn.Consents = []session.Consent{given}; err != nil {
						s.Error(err)
					}
				})
			})
			s.await("the consent is given", 11*second, func() bool { return txn.Consents != nil })
			return txn
		}
		payment := consented("terms")
		if first, err := s.compare(payment, 9, nil); err != nil || first.Branch != session.Then {
			s.Fatalf("the first copy gives %+v, %v", first, err)
		}
		if again, err := s.compare(payment, 9, nil); !errors.Is(err, session.ErrDenied) {
			s.Errorf("the repeat gives %+v, %v", again, err)
		}
		if doubted, err := s.compare(consented("new"), 9, nil); !errors.Is(err, session.ErrInvalid) {
			s.Errorf("a version that may be of a lost life gives %+v, %v", doubted, err)
		}
		if r, err := s.compare(session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte("cash")}}}, 1, nil); err != nil || string(r.Effects[0].Value) != "400" {
			s.Errorf("the account has %+v, %v", r, err)
		}
	})
}
