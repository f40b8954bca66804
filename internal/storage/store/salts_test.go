package store_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

func TestAFillTakesNoSaltOnItsSuppliersWord(t *testing.T) {
	for seed := range uint64(4) {
		u := randomTruth(seed)
		supplier, heir := u.newServer().follow(u.last()), u.newServer()
		for heir.FillTo(supplier.Final()); heir.FillWant() != nil; {
			if err := heir.FillTake(spoilSalts(supplier.Supply(heir.FillWant()))); err != nil {
				t.Fatal(err)
			}
		}
		heir.checkHistories(t, forEver)
	}
}

func TestAFillTakesNoSaltOfAnExpiredValueOnItsSuppliersWord(t *testing.T) {
	knownbug.Open(t, "fill-keeps-false-salts", "it has stored a false salt")
	u := newTruth()
	for range 3 {
		u.put(0, 5, 10)
		u.add(45 * time.Minute)
	}
	supplier, heir := u.newServer().follow(u.last()), u.newServer()
	heir.FillTo(supplier.Final())
	heir.fill(supplier)
	for want := heir.VersionsWant(); want != nil; want = heir.VersionsWant() {
		if heir.VersionsTake(spoilSalts(supplier.Supply(want))) != nil {
			return
		}
	}
	for _, changes := range u.changes(u.last()) {
		for _, change := range changes {
			salt, ok := heir.Salt(change.Record.Link())
			if truth := u.entries[change.Record.Index].Values[change.Record.Position].Salt(); ok && salt != truth && salt != [reference.SaltSize]byte{} {
				t.Fatal("it has stored a false salt")
			}
		}
	}
}

// spoilSalts changes the salt of each version in a supplier's reply.
func spoilSalts(reply []byte) []byte {
	for r := wire.NewReader(reply[1:]); len(r.Rest()) > 0; {
		if isVersion, piece := r.Bool(), r.Bytes(len(reply)); isVersion {
			piece[0] ^= 1
		}
	}
	return reply
}
