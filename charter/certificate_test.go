package charter_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// endorsed returns a certificate that some of c's members have signed in c's union.
func endorsed(c *charter.Charter, version int, signers ...charter.ID) *charter.Certificate {
	cert := &charter.Certificate{Version: version, Height: 7, Root: wire.Hash{1}}
	for _, id := range signers {
		signature := charter.NewSigner(c, chartertest.KeyOf(c, id)).Sign(keys.ForDecisions, cert.Digest())
		cert.Signatures = append(cert.Signatures, charter.Endorsement{Councillor: id, Signature: signature})
	}
	return cert
}

func TestACertificateNeedsAQuorumOfTheCouncillorsOfItsVersion(t *testing.T) {
	c, _ := chartertest.New(4, 4, 0, 1)                                // the councillors are 5 to 8
	c = chartertest.Amended(c, chartertest.RotateKey(c, "council-f1")) // and then 6 to 9
	for _, test := range []struct {
		version int
		signers []charter.ID
		want    error
	}{
		{0, []charter.ID{5, 6, 7}, nil},
		{0, []charter.ID{5, 6, 7, 8}, nil},
		{1, []charter.ID{6, 7, 9}, nil},
		{0, []charter.ID{5, 6}, charter.ErrUncertified},
		{0, []charter.ID{5, 6, 6}, charter.ErrUncertified},
		{0, []charter.ID{5, 6, 5}, charter.ErrUncertified},
		{0, []charter.ID{4, 5, 6}, charter.ErrUncertified},
		{0, []charter.ID{5, 6, 9}, charter.ErrUncertified},
		{1, []charter.ID{5, 6, 7}, charter.ErrUncertified},
		{2, []charter.ID{6, 7, 9}, charter.ErrEarly},
	} {
		if err := endorsed(c, test.version, test.signers...).Check(charter.NewChecker(c)); !errors.Is(err, test.want) {
			t.Errorf("version %d, signed by %v: %v", test.version, test.signers, err)
		}
	}
}

func TestADecisionIsForOneLeafInOneUnion(t *testing.T) {
	c, _ := chartertest.New(4, 4, 0, 1)
	elsewhere, _ := chartertest.New(4, 4, 0, 2)
	checker := charter.NewChecker(chartertest.Amended(c, setTerm("patience", "1s")))
	leaves := []wire.Hash{{1}, {2}, {3}}
	for i, d := range chartertest.Decide(c, 5, leaves...) {
		for j, leaf := range leaves {
			if err := d.Check(checker, leaf); (err == nil) != (i == j) || d.Check(charter.NewChecker(elsewhere), leaf) == nil {
				t.Errorf("decision %d, for leaf %d: %v", i, j, err)
			}
		}
		encoded := d.Append(nil)
		for at := range encoded {
			bent := slices.Clone(encoded)
			bent[at] ^= 1
			var read charter.Decision
			r := wire.NewReader(bent)
			if read.Read(r); r.Done() == nil && read.Check(checker, leaves[i]) == nil {
				t.Errorf("decision %d is accepted with byte %d changed", i, at)
			}
		}
	}
	if new(charter.Decision).Check(checker, wire.Hash{}) == nil {
		t.Error("a decision without a certificate is accepted")
	}
}

func TestReplacedCouncillorsCertifyNoAmendment(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 0, 1)
	c := chartertest.Amended(founded, chartertest.RotateKey(founded, "council-f1"), chartertest.RotateKey(founded, "council-f2"))
	signed := chartertest.Propose(c, setTerm("patience", "1s"))
	leaf, err := c.Approved(signed)
	if err != nil {
		t.Fatal(err)
	}
	for by, want := range map[*charter.Charter]error{founded: charter.ErrUncertified, c: nil} {
		if _, err := c.Amend(charter.Certify(signed, chartertest.Decide(by, 9, wire.Hash{1}, leaf)[1])); !errors.Is(err, want) {
			t.Errorf("certified by the council of version %d: %v", by.Version(), err)
		}
	}
	_, err = c.Amend(signed)
	refused(t, err, "has not certified")
	if _, err := founded.Approved(signed); !errors.Is(err, charter.ErrEarly) {
		t.Errorf("an amendment after the next: %v", err)
	}
	if _, err := chartertest.Amended(c, setTerm("patience", "1s")).Approved(signed); !errors.Is(err, charter.ErrLate) {
		t.Errorf("an amendment that is in force: %v", err)
	}
}

func TestTheLargestDecisionIsWithinItsBound(t *testing.T) {
	last := charter.Endorsement{Councillor: charter.MaxServers + charter.MaxClients + charter.MaxCouncillors}
	d := charter.Decision{
		Certificate: &charter.Certificate{Version: math.MaxInt32, Height: math.MaxUint64, Signatures: slices.Repeat([]charter.Endorsement{last}, charter.MaxFirms)},
		Path:        merkle.Path{Siblings: make([]wire.Hash, merkle.MaxPath), Lefts: math.MaxUint32},
	}
	if n := len(d.Append(nil)); n > charter.MaxDecision {
		t.Errorf("it has %d bytes", n)
	}
}

func TestABatchIsBelievedOnlyIfAllOfItIsGood(t *testing.T) {
	c, private := chartertest.New(4, 4, 0, 1)
	for _, forged := range []bool{false, true} {
		checker := charter.NewChecker(c)
		batch := checker.NewBatch()
		var last keys.Signature
		for _, id := range c.Servers() {
			last = charter.NewSigner(c, private[id]).Sign(keys.ForSeal, wire.Hash{1})
			batch.Checker().Signed(id, keys.ForSeal, wire.Hash{1}, last)
		}
		if forged {
			batch.Checker().Signed(4, keys.ForSeal, wire.Hash{2}, last)
		}
		if batch.Verify() == forged || !checker.Signed(4, keys.ForSeal, wire.Hash{1}, last) {
			t.Errorf("forged is %v, and the batch or a good signature is misjudged", forged)
		}
		if checker.Signed(4, keys.ForSeal, wire.Hash{2}, last) || checker.Signed(3, keys.ForSeal, wire.Hash{1}, last) || checker.Signed(4, keys.ForRequests, wire.Hash{1}, last) {
			t.Error("a signature counts for another digest, member or purpose")
		}
	}
}
