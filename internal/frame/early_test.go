package frame_test

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// H3222.
func TestAStepOfLaterRulesIsOnlyEarly(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Rules = charter.FirstRules })
	txn := evidencetest.NewUnion(c).Sign("c1", reference.Txn{Tentative: true, Actions: []reference.Action{{Op: reference.Get, Key: []byte("k")}}})
	b, _ := frame.Encode(&frame.Requests{Calls: []frame.Call{{Request: txn.Ask(txn.Client, 0)}}})
	if _, err := frame.Decode(charter.NewChecker(c), txn.Client, b); !errors.Is(err, charter.ErrEarly) {
		t.Error("decoding it gives", err)
	}
}
