package session

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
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
