package main

import (
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

func (s *suite) directReads() {
	read, record := s.client.Get(s.key).Request, &s.line[1].Changes[0].Record
	receipt := func(read reference.Request, record *reference.Record, views ...func(*epoch.Vouch)) *evidence.Receipt {
		answers := new(epoch.Vouches)
		for seat, p := range s.Members {
			v := s.Answer(s.line[1+seat%2], &read, record)
			if seat < len(views) {
				views[seat](&v)
			}
			answers[seat] = *p.Sign(v)
		}
		return evidence.NewDirectReceipt(s.Epoch, answers, &read, record, evidence.Salt{})
	}
	final := func(*epoch.Vouch) {}
	synced := func(v *epoch.Vouch) { v.Answer.Entry = s.line[1].Point.Hash }
	forked := func(v *epoch.Vouch) { v.Answer.Entry = wire.Hash{1} }
	standIn := func(v *epoch.Vouch) {
		v.Checkpoint, v.Answer = reference.Checkpoint{}, &epoch.Answer{Request: v.Answer.Request}
	}
	s.add("direct", "genuine: a value of 3 bytes", receipt(read, record, final, synced, synced))
	s.add("direct-absent", "genuine: absent", receipt(read, new(reference.Record)))
	s.add("direct-stand-in", "genuine", receipt(read, record, final, standIn))
	s.add("direct-stand-in-no-receipt", "invalid: is final", receipt(read, record, final, standIn, synced))
	s.add("direct-two-stand-ins", "invalid: is final", receipt(read, record, final, standIn, standIn))
	s.add("direct-forked", "invalid: is final", receipt(read, record, final, synced, forked))
	s.add("direct-other-record", "invalid: signature is wrong", receipt(read, record, func(v *epoch.Vouch) { v.Answer.Record[0]++ }))
	s.add("direct-other-request", "invalid: signature is wrong", receipt(read, record, func(v *epoch.Vouch) { v.Answer.Request[0]++ }))
	s.add("direct-other-epoch", "invalid: signature is wrong", receipt(read, record, func(v *epoch.Vouch) { v.Epoch++ }))
	s.add("direct-other-shard", "invalid: another shard", receipt(s.client.Get(referencetest.Key(s.c, 2, "elsewhere")).Request, record))
	s.add("direct-heads", "invalid: of a get", receipt(s.client.Heads(s.key).Request, record))
	twice := receipt(read, record)
	twice.Vouches[2] = twice.Vouches[1]
	s.add("direct-one-signer-twice", "invalid: not those of", twice)

	asked := proving.Asked{Entries: s, Read: &read}
	truth, stale := s.Members[0].Sign(s.Answer(s.line[2], &read, record)), s.Members[0].Sign(s.Answer(s.line[3], &read, record))
	s.add("answer-stale", "guilty: a direct read", must(proving.NewWrongResult(s.Checker, stale, nil, asked, s.Nodes))).Replay = true
	framing := must(proving.NewWrongResult(s.Checker, truth, nil, asked, s.Nodes))
	s.add("answer-true", "invalid: just what the rules", framing).Replay = true
	framing.Segment.Last.Requests[0].Key = []byte(s.key + "0")
	s.add("answer-other-read", "invalid: the read that was answered", framing).Replay = true
	s.add("answer-forked", "guilty", must(proving.NewLedgerFork(s.Members[0].Sign(s.Answer(s.rival, &read, record)), stale, s)))
	s.add("challenge-read", "open", proving.NewReadChallenge(s.Members[1].Signer, truth, &read))
	s.add("challenge-read-answer", "cleared", &evidence.Answer{Segment: must(proving.NewSegment(s.Checker, reference.Checkpoint{}, &truth.Vouch, asked, nil))}, "challenge-read").Replay = true
	s.add("challenge-read-entry", "invalid: does not answer", &evidence.Answer{Entry: s.Find(truth.Point)}, "challenge-read").Replay = true
	s.add("challenge-other-read", "invalid: has not answered", proving.NewReadChallenge(s.Members[1].Signer, truth, &framing.Segment.Last.Requests[0]))
}
