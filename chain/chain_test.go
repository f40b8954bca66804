package chain_test

import (
	"bytes"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/wire"
)

func sealerOf(name string) (*sealing.Sealer, *charter.Checker) {
	c, _ := chartertest.New(4, 4, 1, 1)
	return sealing.NewSealer(charter.Signer{Member: c.Named(name).ID, Key: chartertest.Key(name), Union: c.Union()}, chain.Incarnation{7}, 5), charter.NewChecker(c)
}

func statements(prefix string, n int) (list [][]byte) {
	for i := range n {
		list = append(list, fmt.Append(nil, prefix, i))
	}
	return list
}

func TestEachStatementOfABatchCanBeShownAlone(t *testing.T) {
	sealer, checker := sealerOf("s1")
	for _, sent := range sealer.Seal(chain.Nonce{1}, statements("a", 1), statements("b", 7), statements("c", 16)).Parcels {
		var p sealing.Parcel
		r := wire.NewReader(sent.Append(nil))
		if p.Read(r); r.Done() != nil || p.Check(checker) != nil {
			t.Fatalf("a parcel does not survive its encoding: %v, %v", r.Err(), p.Check(checker))
		}
		for i, s := range p.Statements {
			a := p.Authenticator(i)
			if err := a.Check(checker, s); err != nil {
				t.Errorf("statement %s: %v", s, err)
			}
			if a.Check(checker, append(s, '!')) == nil {
				t.Errorf("the authenticator of %s covers another statement", s)
			}
		}
	}
}

func TestNoBitOfAnAuthenticatorCanChange(t *testing.T) {
	flipEachBit(t, 0)
	flipEachBit(t, 1<<55)
}

func flipEachBit(t *testing.T, stamp uint64) {
	t.Helper()
	sealer, checker := sealerOf("s1")
	list := statements("a", 3)
	genuine := sealer.SealAt(sealing.Moment{Stamp: stamp}, chain.Nonce{1}, list).Revealed()[0].Authenticator(1)
	encoded := genuine.Append(nil, nil)
	var same chain.Authenticator
	if same.Read(wire.NewReader(encoded), nil); same.Seal.Stamp != stamp || same.Check(checker, list[1]) != nil {
		t.Fatalf("a seal with stamp %d does not survive its encoding", stamp)
	}
	for bit := range 8 * len(encoded) {
		changed := bytes.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		var a chain.Authenticator
		r := wire.NewReader(changed)
		if a.Read(r, nil); r.Done() == nil && a.Check(checker, list[1]) == nil {
			t.Errorf("bit %d does not count", bit)
		}
	}
}

func TestTheNonceIsSecretUntilItIsRevealed(t *testing.T) {
	sealer, checker := sealerOf("s1")
	nonce := chain.Nonce([]byte("sixteen secrets!"))
	b := sealer.Seal(nonce, statements("a", 1))
	revealed := b.Revealed()[0]
	if early := b.Parcels[0]; early.Seal.Synced() || bytes.Contains(early.Append(nil), nonce[:]) {
		t.Error("a parcel that leaves before the sync shows the nonce")
	}
	if !revealed.Seal.Synced() || revealed.Check(checker) != nil {
		t.Error("the revealed parcel is not a genuine, synced one")
	}
}

func TestSealsFormAChain(t *testing.T) {
	sealer, _ := sealerOf("s1")
	first := sealer.Seal(chain.Nonce{1}, statements("a", 1)).Parcels[0].Head()
	second := sealer.Seal(chain.Nonce{2}, statements("a", 1)).Parcels[0].Seal
	if first.Seal.Number != 5 || first.Seal.Previous != (wire.Hash{}) || second.Number != 6 || second.Previous != first.Hash() {
		t.Errorf("seals %d and %d are not the start of a chain", first.Seal.Number, second.Number)
	}
}

func TestOnlyAServerSeals(t *testing.T) {
	for _, name := range []string{"c1", "council-f1"} {
		sealer, checker := sealerOf(name)
		if sealer.Seal(chain.Nonce{}, statements("a", 1)).Parcels[0].Check(checker) == nil {
			t.Errorf("a seal of %s is accepted", name)
		}
	}
}

func TestATableWritesEachSealOnce(t *testing.T) {
	sealer, checker := sealerOf("s1")
	list := statements("a", 4)
	p := sealer.Seal(chain.Nonce{1}, list).Parcels[0]
	var encoded []byte
	var writing, reading chain.Table
	for i := range list {
		a := p.Authenticator(i)
		encoded = a.Append(encoded, &writing)
	}
	if n := bytes.Count(encoded, p.Seal.Signature[:]); n != 1 {
		t.Errorf("the signature is written %d times", n)
	}
	r := wire.NewReader(encoded)
	for _, s := range list {
		var a chain.Authenticator
		if a.Read(r, &reading); r.Err() != nil || a.Check(checker, s) != nil {
			t.Errorf("the authenticator of %s does not survive", s)
		}
	}
}
