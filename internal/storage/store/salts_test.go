package store_test

import (
	"testing"

	"quayside.example/ledgerwatch/wire"
)

func TestAFillTakesNoSaltOnItsSuppliersWord(t *testing.T) {
	for seed := range uint64(4) {
		u := randomTruth(seed)
		supplier, heir := u.newServer().follow(u.last()), u.newServer()
		for heir.FillTo(supplier.Final()); heir.FillWant() != nil; {
			reply := supplier.Supply(heir.FillWant())
			for r := wire.NewReader(reply[1:]); len(r.Rest()) > 0; {
				if isVersion, piece := r.Bool(), r.Bytes(len(reply)); isVersion {
					piece[0] ^= 1
				}
			}
			if err := heir.FillTake(reply); err != nil {
				t.Fatal(err)
			}
		}
		heir.checkHistories(t, forEver)
	}
}
