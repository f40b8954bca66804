package session

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
)

// newShelved returns a session whose read of "k" at revision 1 has been on the shelf for half of grace,
// and a function that lets the bundle expire.
func newShelved(t *testing.T) (f *forgetful, expire func()) {
	f = newForgetful(t)
	grace := f.terms.Limits().Grace
	f.Shelf = &memoryDisk{bundles: map[Label][]byte{}}
	f.restUntil = f.now + 2*grace // so that nothing is read back
	f.now += shelveAfter
	witness := f.server(f.terms.Seats(0)[2])
	f.shelve(witness, witness.overdue(f.now))
	f.now += grace / 2
	return f, func() {
		f.now += grace / 2
		if f.pass(3 * reportEvery); f.Missed() != 1 || f.shelved != 0 {
			t.Fatalf("%d receipts are given up, and %d are on the shelf", f.Missed(), f.shelved)
		}
	}
}

func TestExpiredBundleCastsNoDoubtOnLaterRevisions(t *testing.T) {
	f, expire := newShelved(t)
	f.write("later")
	get, swap := getK, swapK
	get.Key, swap.Key, swap.Expect = []byte("later"), []byte("later"), 2
	f.want(t, get, nil)
	expire()
	f.want(t, swap, nil)
	f.want(t, swapK, ErrReadAgain) // which the bundle has shown
}

func TestFreshReadOfAnOldRevisionOutlastsAnExpiredBundle(t *testing.T) {
	knownbug.Open(t, "H284", "decide anew")
	f, expire := newShelved(t)
	f.want(t, getK, nil)
	expire()
	f.want(t, swapK, nil)
}

// A slow disk can hold a result back until its receipt is on the shelf.
func TestReadThatIsShownLateGoesWithItsBundle(t *testing.T) {
	f, get := newForgetful(t), getK
	f.waive(t)
	get.Unseen = true
	read, witness := f.want(t, get, nil), f.server(f.terms.Seats(0)[2])
	f.Shelf = emptyShelf{}
	f.shelve(witness, []*heldReceipt{read.held})
	f.Shown(read)
	f.giveUpBundle(witness, witness.bundles[0], "")
	f.want(t, swapK, ErrReadAgain)
}
