package session

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// A receipt that came back from the shelf without them would be confirmed, however stale.
func TestShelvedReceiptKeepsItsSigners(t *testing.T) {
	signed := chain.Authenticator{Stream: chain.Stream{Server: 1, Number: 2}, Position: 3}
	want := signers{{1, charter.Place{Stream: 2, Position: 2}}, {4, charter.Place{Stream: 5, Position: 6}}}
	content := appendBundle(nil, []heldReceipt{{parcel: &heldParcel{seal: signed.Parcel()}, signers: want}})
	if list := parseBundle(content, &bundle{Label: Label{Receipts: 1}}); len(list) != 1 || list[0].signers != want {
		t.Fatalf("the bundle gives %v", list)
	}
}

// Without it, a conflict on a much-written key would be given up after a restart, or a turn on the shelf.
func TestConflictKeepsThePointBeforeItsCall(t *testing.T) {
	o, want := newOutage(t), replica.ShortPoint{Index: 300, Print: replica.Print{7}}
	held := o.accept().held
	held.after = want
	o.spool(held.parcel)
	o.restart()
	q := &o.sighted(held.parcel.seal.Stream(0)).queues[0]
	if len(q.held) != 1 || q.held[0].after != want {
		t.Fatalf("the spool gives %v", q.held)
	}
	list := parseBundle(appendBundle(nil, []heldReceipt{*held}), &bundle{Label: Label{Receipts: 1}})
	if len(list) != 1 || list[0].after != want {
		t.Fatalf("the bundle gives %v", list)
	}
}
