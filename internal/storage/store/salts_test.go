package store_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage/store"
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
	u := newTruth()
	for range 3 {
		u.put(0, 5, 10)
		u.add(45 * time.Minute)
	}
	supplier, heir := u.newServer().follow(u.last()), u.newServer()
	heir.FillTo(supplier.Final())
	heir.fill(supplier)
	for want := heir.VersionsWant(); want != nil; want = heir.VersionsWant() {
		var second *store.SecondOpinion
		if salts := heir.SaltsWant(); salts != nil {
			second = heir.OpenSecondOpinion(supplier.Supply(salts))
		}
		if err := heir.VersionsTake(spoilSalts(supplier.Supply(want)), second); err != nil {
			t.Fatal(err)
		}
	}
	disputed := 0
	for _, changes := range u.changes(u.last()) {
		for _, change := range changes {
			salt, ok := heir.Salt(change.Record.Link())
			if truth := u.entries[change.Record.Index].Values[change.Record.Position].Salt(); ok && salt == [reference.SaltSize]byte{} {
				disputed++
			} else if ok && salt != truth {
				t.Fatal("it has stored a false salt")
			}
		}
	}
	if disputed == 0 {
		t.Error("no salt is disputed")
	}
}

// The first refill hears a lie. The second has an honest supplier, and the first copy's word beside it.
func TestOneLieAboutSaltsCostsNoLaterRefillAny(t *testing.T) {
	knownbug.Open(t, "unknown-salts-spread-by-honest-refills", "has lost a salt")
	u := newTruth()
	for range 3 {
		u.put(0, 5, 10)
		u.add(45 * time.Minute)
	}
	honest, misled, later := u.newServer().follow(u.last()), u.newServer(), u.newServer()
	for _, heir := range []*server{misled, later} {
		heir.FillTo(honest.Final())
		heir.fill(honest)
		for want := heir.VersionsWant(); want != nil; want = heir.VersionsWant() {
			reply, seconder := honest.Supply(want), misled
			if heir == misled {
				reply, seconder = spoilSalts(reply), honest
			}
			var second *store.SecondOpinion
			if salts := heir.SaltsWant(); salts != nil {
				second = heir.OpenSecondOpinion(seconder.Supply(salts))
			}
			if err := heir.VersionsTake(reply, second); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, changes := range u.changes(u.last()) {
		for _, change := range changes {
			truth, _ := honest.Salt(change.Record.Link())
			if salt, ok := later.Salt(change.Record.Link()); ok && salt != truth {
				t.Fatal("the honest refill has lost a salt")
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
