package rogue

import (
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// The delete of a range sends steps that have no transaction.
func TestACrookPassesAFenceOn(t *testing.T) {
	union, _ := chartertest.New(4, 4, 1, 2)
	step := &reference.Step{Fence: new(reference.Fence)}
	sent := &frame.Requests{Calls: []frame.Call{{Request: reference.Request{Op: reference.Transact, Step: step}}}}
	for _, r := range ruses {
		if left := (&crook{charter: union}).spoil(sent, &r).Calls; len(left) != 1 || left[0].Request.Step != step {
			t.Errorf("%s sends %+v", r.Name, left)
		}
	}
}
