package main

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
)

// openings adds the answers for an epoch's first entry.
func (s *suite) openings() {
	s.NextEpoch(s.line[3].Point)
	first := s.Run(s.line[3].Point, s.line[3].Clock+1)
	add := func(name, want string, o *reference.Outcome) {
		s.add("opening-"+name+"-challenge", "open", proving.NewChallenge(s.Members[1].Signer, s.vouch(o)))
		s.add("opening-"+name, want, &evidence.Opening{Epoch: *s.Epoch, Entry: *s.Find(o.Point)}, "opening-"+name+"-challenge")
	}
	add("first", "cleared: opens epoch", first)
	e := s.Find(first.Point)
	add("roll", "cleared: opens epoch", s.Add(&reference.Entry{Shard: e.Shard, Index: e.Index, Prev: e.Prev, Time: e.Time, Charter: e.Charter, CharterHash: e.CharterHash, Roll: s.Epoch.Roll()}))
	add("second", "invalid: does not answer", s.Run(first.Point, 0))
	add("with-requests", "invalid: does not answer", s.line[4])
	s.NextEpoch(s.line[3].Point)
	s.add("opening-other-epoch", "invalid: does not answer", &evidence.Opening{Epoch: *s.Epoch, Entry: *s.Find(first.Point)}, "opening-first-challenge")
}

// claimHeads adds what a claim's ledger and state root bind its process to.
func (s *suite) claimHeads() {
	const apart = "invalid: not shown to differ"
	head := func(by *evidencetest.Process, o *reference.Outcome, edits ...func(*reference.Outcome)) *epoch.SignedVouch {
		o = new(*o)
		for _, edit := range edits {
			edit(o)
		}
		return s.Claim(by, o, reference.Query{}).Head()
	}
	fork := func(name, want string, claim, v *epoch.SignedVouch, hasTrail bool) {
		p := &evidence.ClaimFork{Claim: *claim, Vouch: *v}
		if hasTrail {
			p.Trail = &must(proving.NewLedgerFork(claim, v, s)).Trail
		}
		s.add("claim-"+name, want, p)
	}
	accused, falseRoot := s.Members[0], func(o *reference.Outcome) { o.Checkpoint.Root[0]++ }
	ahead := func(by uint64) func(*reference.Outcome) { return func(o *reference.Outcome) { o.Point.Index += by } }
	earlier := s.vouch(s.line[4])
	fork("rival", "guilty: rival", head(accused, s.rival), s.vouch(s.line[4]), true)
	fork("prefix", apart, head(accused, s.line[2]), s.vouch(s.line[4]), true)
	fork("rival-after-giving-way", apart, head(accused, s.rival), earlier, true)
	fork("other-incarnation", "invalid: not of one", head(evidencetest.NewProcess(s.c, accused.Server, 2), s.rival), s.vouch(s.line[4]), true)
	fork("far-ahead", "guilty: far before", head(accused, s.line[4], ahead(1024)), s.vouch(s.line[4]), false)
	fork("ahead", apart, head(accused, s.line[4], ahead(1023)), s.vouch(s.line[4]), false)
	fork("root", "guilty: state root", head(accused, s.line[3], falseRoot), s.vouch(s.line[4]), false)
	fork("root-after-its-vouch", "guilty: state root", head(accused, s.line[4], falseRoot), earlier, false)
	fork("root-true", apart, head(accused, s.line[3]), s.vouch(s.line[4]), false)
	fork("root-before-a-checkpoint", apart, head(accused, s.line[3]), s.vouch(s.line[4], func(v *epoch.Vouch) { v.Checkpoint.Index = 4 }), false)
	fork("that-is-a-vouch", apart, s.vouch(s.rival), s.vouch(s.line[4]), true)

	claim := head(accused, s.line[3])
	s.add("claim-challenge", "open", proving.NewChallenge(s.Members[1].Signer, claim))
	s.add("claim-challenge-receipt", "cleared", &evidence.Answer{Final: s.Final(s.line[3])}, "claim-challenge").Replay = true
	s.add("claim-challenge-entry", "invalid: does not answer", &evidence.Answer{Entry: s.Find(claim.Point)}, "claim-challenge").Replay = true
	s.add("claim-loss", "genuine", proving.NewLoss(accused.Signer, chain.Incarnation{2}, claim))
	s.add("claim-as-late-vouch", "invalid: another type", func() evidence.Item {
		successor := s.Successor(claim.Point)
		by := accused.Say(&successor)
		return &evidence.LateVouch{Closing: evidence.Closing{Vouch: *head(accused, s.line[3]), Successor: successor, By: by}}
	}())
}
