package witness_test

import (
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
)

// A2070. These servers would sign no such receipt, so the test does, for an entry that they do not have.
func TestAnAuditFindsThatAReceiptHasAnotherWritesResult(t *testing.T) {
	s := newScene(t)
	must(s.client.Put(labtest.Context(t), []byte("trade"), []byte("UNPAID")))
	genuine := must(s.client.Put(labtest.Context(t), []byte("scratch"), []byte("x")))
	must(s.client.Put(labtest.Context(t), []byte("scratch"), []byte("y")))
	for key, want := range map[string]string{"scratch": "", "trade": "false"} {
		p := must(evidence.Decode(s.Charter.Union(), genuine.Receipt())).(*evidence.Receipt)
		result := must(reference.ParseResult(p.Result))
		p.Request.Key = []byte(key)
		result.Request, result.IsBound = p.Request.Digest(), false
		for seat := range p.Vouches {
			p.Vouches[seat].Point.Hash[0]++
		}
		p.Result, p.Path, p.Vouches = result.Append(nil), merkle.Path{}, s.vouchFor(result.Append(nil), *p.Vouches)
		if a := must(s.client.AuditReceipt(labtest.Context(t), evidence.File(s.Charter, p), nil)); a.Result != want || a.Verdict != "none" {
			t.Errorf("a put of %s: %+v", key, a)
		}
	}
}
