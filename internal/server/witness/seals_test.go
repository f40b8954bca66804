package witness_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
)

// K12. Of a process's seals, only every second one arrives, and by turns at two receivers. In one run those are on one chain.
// In the other each receiver has a chain of its own. All that differs is the hash of a seal which nobody has seen, and which has a secret nonce.
func TestAForkOfSealsCanLookLikeSealsThatWereLost(t *testing.T) {
	union, _ := chartertest.New(4, 4, 1, 1)
	checker := charter.NewChecker(union)
	chainOf := func(secret byte) (heads []chain.Head) {
		p := evidencetest.NewProcess(union, union.Servers()[0], 1)
		for i := range byte(40) {
			nonce := chain.Nonce{i, i % 2 * secret} // the secret is only in those that are lost
			heads = append(heads, p.Sealer.Seal(nonce, [][]byte{new(epoch.Vouch).Append(nil)}).Parcels[0].Head())
		}
		return heads
	}
	convicts := func(a, b chain.Head) bool {
		_, err := proving.NewSealFork(a, b).Convict(checker)
		return err == nil
	}
	honest, branches := chainOf(1), [2][]chain.Head{chainOf(2), chainOf(3)}
	if !convicts(branches[0][2], branches[1][2]) {
		t.Fatal("the rogue has not forked")
	}
	var arrived []chain.Head
	for i := 0; i < len(honest); i += 2 {
		h := branches[i/2%2][i]
		if slices.ContainsFunc(arrived, func(earlier chain.Head) bool { return convicts(earlier, h) }) {
			t.Errorf("a witness that is shown every seal could convict by seal %d", h.Seal.Number)
		}
		arrived = append(arrived, h)
		alike := *h.Seal
		if alike.Previous = honest[i].Seal.Previous; alike.Hash(h.Root) != honest[i].Hash() {
			t.Errorf("seal %d differs from the honest one in more than the hash of a lost seal", h.Seal.Number)
		}
	}
}
