package proving_test

import (
	"errors"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
)

// A heavyLedger is endless, and each of its entries is full of steps. It counts those that are read.
type heavyLedger struct{ read int }

func (l *heavyLedger) Find(p reference.Point) *reference.Entry {
	l.read++
	step := &reference.Step{Receipts: make([]reference.Receipt, reference.MaxTxnKeys)}
	return &reference.Entry{Index: p.Index, Requests: slices.Repeat([]reference.Request{{Op: reference.Transact, Step: step}}, reference.MaxSteps/step.Size())}
}

// H2074, A2072.
func TestNoMoreOfALedgerIsReadThanEvidenceCanHold(t *testing.T) {
	l := new(heavyLedger)
	if _, err := proving.Stretch(l, 0, reference.Point{Index: 2000}); !errors.Is(err, evidence.ErrTooLarge) || l.read > evidence.MaxSegment/reference.MaxSteps+1 {
		t.Errorf("%d entries were read, and the error is %v", l.read, err)
	}
}
