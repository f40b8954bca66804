package charter_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

func TestARememberedSignatureIsGoodForNothingElse(t *testing.T) {
	c, _ := chartertest.New(4, 4, 0, 1)
	checker, digest := charter.NewChecker(c), wire.Hash{1}
	good := charter.NewSigner(c, chartertest.KeyOf(c, 1)).Sign(keys.ForSeal, digest)
	bad := good
	bad[40]++
	for range 3 { // it is verified, then remembered, and then recent
		if !checker.Signed(1, keys.ForSeal, digest, good) {
			t.Fatal("a good signature is refused")
		}
		batch := checker.NewBatch()
		if batch.Checker().Signed(1, keys.ForSeal, digest, bad); batch.Verify() {
			t.Fatal("a batch takes a changed signature")
		}
		for name, isTaken := range map[string]bool{
			"member":    checker.Signed(2, keys.ForSeal, digest, good),
			"purpose":   checker.Signed(1, keys.ForLoss, digest, good),
			"digest":    checker.Signed(1, keys.ForSeal, wire.Hash{2}, good),
			"signature": checker.Signed(1, keys.ForSeal, digest, bad),
		} {
			if isTaken {
				t.Errorf("it is taken with another %s", name)
			}
		}
	}
}
