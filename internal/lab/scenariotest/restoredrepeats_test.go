package scenariotest

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// W3367. Each first copy has applied and has outlasted the restore, after which its comparison no longer holds, or is doubted.
func TestARepeatAfterARestoreIsNeverToldThatItHadNoEffect(t *testing.T) {
	key := []byte("bill")
	for name, guard := range map[string]session.Compare{
		"version":       {Key: key, Target: reference.FieldVersion, Number: 1},
		"version below": {Key: key, Target: reference.FieldVersion, Relation: reference.Less, Number: 9},
		"value":         {Key: key, Target: session.FieldValue, Value: []byte("due")},
		"existence":     {Key: key, Target: reference.FieldCreated, Relation: reference.Greater},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				due := s.must(alice, session.Op{Kind: reference.Put, Key: key, Value: []byte("due")}).Revision
				before := &session.Effect{Found: true, Value: []byte("due"), Revision: due, Created: due, Version: 1}
				payment := session.Txn{If: []session.Compare{guard}, Then: []session.Action{{Kind: reference.Put, Key: key, Value: []byte("paid")}}, IdempotencyKey: "once"}
				first, err := s.compare(payment, 9, before)
				if err != nil || first.Branch != session.Then {
					s.Fatalf("the first copy gives %+v, %v", first, err)
				}
				s.loseAllSince(func() { s.put(alice, "other", "lost") })
				again, err := s.compare(payment, 9, before)
				if err == nil && (!again.Repeated || again.Branch != session.Then || again.Revision != first.Revision) || err != nil && !errors.Is(err, session.ErrUnknown) {
					s.Errorf("the repeat gives %+v, %v", again, err)
				}
				if r, err := s.compare(session.Txn{Then: []session.Action{{Kind: reference.Get, Key: key}}}, 1, nil); err != nil || r.Effects[0].Revision != first.Revision {
					s.Errorf("the bill should be paid once: %+v, %v", r, err)
				}
			})
		})
	}
}

// The shard of the lowest key loses everything. The payer's and the payee's have kept the payment.
func TestARepeatPaysOnceThoughItsLowestKeyIsLost(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"plain", "a value stays", "a value is changed", "a value is lost", "a version recurs"} {
		t.Run(name, func(t *testing.T) {
			playCarried(t, 16, func(s *wideScene) {
				s.isBeyondPromise = true
				spared := s.sparedWithShardZero()
				payer, payee, lowest := s.key(spared[0], 0), s.key(spared[1], 0), "!"
				for s.Charter().ShardOf([]byte(lowest)) != 0 {
					lowest += "!"
				}
				s.openAccounts("0", payer, payee, lowest)
				payment := session.Txn{IdempotencyKey: "once", Then: []session.Action{
					{Kind: reference.Put, Key: []byte(lowest), Value: []byte("paid")},
					{Kind: reference.Add, Key: []byte(payer), By: -1, Floor: -9}, {Kind: reference.Add, Key: []byte(payee), By: 1},
				}}
				payment.If = map[string][]session.Compare{
					"a value stays":      {{Key: []byte(payee), Target: session.FieldValue, Relation: reference.NotEqual, Value: []byte("closed")}},
					"a value is changed": {{Key: []byte(payee), Target: session.FieldValue, Value: []byte("0")}},
					"a value is lost":    {{Key: []byte(lowest), Target: session.FieldValue, Value: []byte("0")}},
					"a version recurs":   {{Key: []byte(lowest), Target: reference.FieldVersion, Number: 1}, {Key: []byte(lowest), Target: session.FieldValue, Value: []byte("0")}},
				}[name]
				first, err := s.compare(payment, 9, nil)
				if err != nil || first.Branch != session.Then {
					s.Fatalf("the first copy gives %+v, %v", first, err)
				}
				s.awaitTelling()
				before := s.Charter()
				s.emptyShardZero()
				s.onAccount(get(lowest), 60)
				s.Wait(5 * second)
				if name == "a version recurs" {
					s.openAccounts("0", lowest)
				}
				again, err := s.compareKnowing(before, payment, 9, &session.Effect{Found: true, Value: []byte("0")})
				if err != nil || !again.Repeated || again.Branch != session.Then || again.Revision != first.Revision {
					s.Errorf("the repeat gives %+v, %v", again, err)
				}
				if owes, has := s.onAccount(get(payer), 10), s.onAccount(get(payee), 10); owes != "-1" || has != "1" {
					s.Errorf("the payer has %s, and the payee %s", owes, has)
				}
			})
		})
	}
}
