package frame_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

func TestAFrameOfTinyActionsCannotTakeAGigabyte(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	u := evidencetest.NewUnion(c)
	txn := u.Sign("c1", reference.Txn{Actions: slices.Repeat([]reference.Action{{Op: reference.Get, Key: []byte("k")}}, 512)})
	call := frame.Call{Request: txn.Ask(txn.Client, 0)}
	for calls, isTaken := range map[int]bool{reference.MaxValues/call.Size() + 1: true, frame.MaxCalls: false} {
		b, _ := frame.Encode(&frame.Requests{Calls: slices.Repeat([]frame.Call{call}, calls)})
		if _, err := frame.Decode(u.Shards[0].Checker, txn.Client, b); isTaken != (err == nil) {
			t.Errorf("a frame of %d such steps gives %v", calls, err)
		}
	}
}
