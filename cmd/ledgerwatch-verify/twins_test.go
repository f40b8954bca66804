package main

import (
	"bytes"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// unproven is the verdict on the receipt of a write that was decided before rules 4.
const unproven = "genuine: NOT PROVEN"

// twins adds the receipts of A2070: that of a write which never applied, and what rules 4 give instead.
func (s *suite) twins() {
	old, _ := chartertest.New(4, 4, 4, 1)
	s.c, s.charter = chartertest.Amended(old, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "4"}), "charter-rules-4.json"
	s.files[s.charter] = s.c.File()
	scratch, paid := referencetest.Twins(old)

	s.Shard = evidencetest.NewShard(old, 0)
	s.add("receipt-twin", unproven, s.Receipt(s.Run(reference.Point{}, reference.Time(time.Hour), scratch, paid), 1))

	s.Shard = evidencetest.NewShard(s.c, 0)
	o := s.Run(reference.Point{}, reference.Time(time.Hour), scratch, paid)
	s.add("receipt-bound", "genuine: result:  applied at revision", s.Receipt(o, 0))
	retagged := bytes.Clone(s.files["receipt-bound.evidence"]) // W2543: an older verifier would take this for a receipt that it can read
	const title, tagAt, checkSize = 23, 23 + 32, 4
	retagged[tagAt] = 'R'
	check := wire.Sum(retagged[title : len(retagged)-checkSize])
	s.files["receipt-bound-old-tag.evidence"] = append(retagged[:len(retagged)-checkSize], check[:checkSize]...)
	s.expect(s.charter, "invalid: tag of another", "receipt-bound-old-tag")
	s.add("receipt-bound-twin", "genuine: result:  expired", s.Receipt(o, 1))
	s.oldClaim(s.c, "false-claim-old", "guilty: has no version")
	s.oldClaim(old, "false-claim-old-early-rules", "invalid: from others")
}

// oldClaim adds the proof that a claim leaves out a version which was replaced before its root (K11).
func (s *suite) oldClaim(under *charter.Charter, name, want string) {
	s.Shard = evidencetest.NewShard(under, 0)
	writer, key := referencetest.NewClient(under, under.Called(under.Clients()[0]), 1), referencetest.Key(under, 0, "trade")
	first := s.Run(reference.Point{}, reference.Time(time.Hour), writer.Put(key, "old"))
	second := s.Run(first.Point, reference.Time(2*time.Hour), writer.Put(key, "new"))
	put := first.Changes[0]
	claim := s.Claim(s.Members[0], second, reference.Query{Spans: reference.Spans{reference.Only(put.Key)}, Through: second.Changes[0].Record.Revision})
	p := must(proving.NewFalseClaim(s.Checker, claim, evidence.Line{Key: put.Key, Revision: put.Record.Revision}, nil, s))
	p.Claim = *s.Claim(s.Members[0], second, reference.Query{Spans: claim.Query.Spans, Through: put.Record.Revision})
	p.Versions = append(p.Versions, put.Version)
	s.add(name, want, p).Replay = true
}
