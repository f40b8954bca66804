package comparing_test

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/session/comparing"
	"quayside.example/ledgerwatch/reference"
)

// W3367. The shard was restored under rules 3, so its versions may repeat.
func TestARepeatThatComparesAVersionIsNotCalledInvalidAfterARestore(t *testing.T) {
	union, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Rules = charter.FourthRules - 1 })
	union = chartertest.Amended(union, charter.Change{Kind: charter.Recover, Epoch: 1, Seats: []string{"s1", "s2", "s3"}, Base: "empty", Term: "2027-01-01T00:00:00Z"})
	union = chartertest.Amended(union, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "5"})
	client := comparing.Client{
		Charter:  func() *charter.Charter { return union },
		Transact: func(session.Txn, time.Time, func(*session.TxnResult, error)) { t.Error("the comparison is sent") },
	}
	send := func(name string) (err error) {
		client.Start(session.Txn{
			If:   []session.Compare{{Key: []byte("bill"), Target: reference.FieldVersion, Number: 1}},
			Then: []session.Action{{Kind: reference.Put, Key: []byte("bill")}}, IdempotencyKey: name,
		}, time.Time{}, func(_ *session.TxnResult, failure error) { err = failure })
		return err
	}
	if err := send("once"); !errors.Is(err, session.ErrStaysUnknown) || errors.Is(err, session.ErrInvalid) || errors.Is(err, session.ErrRefused) {
		t.Error("the repeat gives", err)
	}
	if err := send(""); !errors.Is(err, session.ErrInvalid) {
		t.Error("without an idempotency key it gives", err)
	}
}
