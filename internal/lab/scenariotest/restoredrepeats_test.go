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
