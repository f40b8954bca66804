package store_test

import (
	"bytes"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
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

// expiredPuts has more versions whose values have expired than one step of a sweep takes.
func expiredPuts() *truth {
	u := newTruth()
	for range 3 {
		u.put(0, 200, 10)
		u.add(45 * time.Minute)
	}
	return u
}

// refilled returns a copy that has had a supplier's replies, changed by spoil, and a seconder's beside them.
func refilled(t *testing.T, u *truth, supplier, seconder *server, spoil func([]byte) []byte) *server {
	heir := u.newServer()
	heir.FillTo(supplier.Final())
	heir.fill(supplier)
	for want := heir.VersionsWant(); want != nil; want = heir.VersionsWant() {
		var second *store.SecondOpinion
		if salts := heir.SaltsWant(); salts != nil {
			second = heir.OpenSecondOpinion(seconder.Supply(salts))
		}
		if err := heir.VersionsTake(spoil(supplier.Supply(want)), second); err != nil {
			t.Fatal(err)
		}
	}
	return heir
}

// sweep goes once through the unknown salts. Two firms answer, the first of them twice, and with its replies changed by spoil.
func (s *server) sweep(supplier *server, spoil func([]byte) []byte) {
	for isOver := false; !isOver; {
		unknown := s.NextUnknownSalts()
		for _, firm := range []charter.Firm{1, 1, 2} {
			if want := unknown.Want(); want != nil && firm == 1 {
				unknown.Take(firm, spoil(supplier.Supply(want)))
			} else if want != nil {
				unknown.Take(firm, supplier.Supply(want))
			}
		}
		isOver = unknown.End()
	}
}

// lostSalts counts those that are unknown. None may be false.
func (s *server) lostSalts(t *testing.T, u *truth, honest *server) (count int) {
	for _, changes := range u.changes(u.last()) {
		for _, change := range changes {
			truth, _ := honest.Salt(change.Record.Link())
			if salt, ok := s.Salt(change.Record.Link()); ok && salt == [reference.SaltSize]byte{} {
				count++
			} else if ok && salt != truth {
				t.Fatal("it has stored a false salt")
			}
		}
	}
	return count
}

// The first refill hears a lie, and asks again. The second has an honest supplier, and the first copy's word beside it.
func TestOneLieAboutSaltsCostsNoLaterRefillAny(t *testing.T) {
	u := expiredPuts()
	honest := u.newServer().follow(u.last())
	misled := refilled(t, u, honest, honest, spoilSalts)
	lost := misled.lostSalts(t, u, honest)
	if misled.sweep(honest, spoilSalts); lost == 0 || misled.lostSalts(t, u, honest) != lost || !misled.MayLackSalts() {
		t.Fatalf("while the lies go on, %d salts should stay unknown and sought", lost)
	}
	if misled.sweep(honest, bytes.Clone); misled.MayLackSalts() {
		t.Error("it still seeks salts")
	}
	if lost := refilled(t, u, honest, misled, bytes.Clone).lostSalts(t, u, honest); lost > 0 {
		t.Errorf("the honest refill has lost %d salts", lost)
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
