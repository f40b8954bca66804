package scenariotest

import (
	"cmp"
	"encoding/binary"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// These let a script coordinate Alice's transactions by hand, one shard at a time.

func credit(key string, by int64) reference.Action {
	return reference.Action{Op: reference.Add, Key: []byte(key), By: by, Floor: reference.NoFloor}
}

func (s *wideScene) openAccounts(amount string, keys ...string) {
	var t session.Txn
	for _, key := range keys {
		t.Then = append(t.Then, session.Action{Kind: reference.Put, Key: []byte(key), Value: []byte(amount)})
	}
	usual := s.passes
	s.passes = func(charter.ID, *reference.Step) bool { return true }
	s.mustCommit(t)
	s.awaitTelling()
	s.passes = usual
}

// signed makes a transaction Alice's, and gives it a second to live.
func (s *wideScene) signed(t reference.Txn) *reference.Txn {
	s.left++
	binary.BigEndian.PutUint64(t.Nonce[:], uint64(s.left))
	t.Client, t.Deadline = alice, cmp.Or(t.Deadline, reference.TimeOf(s.Wall().Add(second)))
	t.Birth = t.EarliestBirth()
	if err := t.Close(); err != nil {
		s.Fatal(err)
	}
	reference.SignTxns(charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), alice)), []*reference.Txn{&t})
	return &t
}

// carry has a shard prepare some transactions, each with the receipt of its number in each list. It returns the receipts of their votes.
func (s *wideScene) carry(shard charter.Shard, txns []*reference.Txn, lists ...[]reference.Receipt) []reference.Receipt {
	s.Helper()
	var calls []frame.Call
	for i, t := range txns {
		var receipts []reference.Receipt
		for _, list := range lists {
			receipts = append(receipts, list[min(i, len(list)):min(i+1, len(list))]...)
		}
		q, _ := t.Prepare(s.Charter(), shard, nil, receipts...)
		calls = append(calls, frame.Call{Request: q, Shard: shard})
	}
	s.votes = nil
	s.Send(alice, s.Charter().Home(shard)[0], &frame.Requests{Calls: calls})
	s.await("the shard has voted", second, func() bool { return len(s.votes) >= len(txns) })
	return s.votes
}

// decide has the one decider of some transactions prepare them, and brings it its own votes with the other shard's. It returns the outcomes.
func (s *wideScene) decide(txns []*reference.Txn, votes []reference.Receipt) []reference.Receipt {
	s.Helper()
	decider := txns[0].Decider(s.Charter())
	return s.carry(decider, txns, votes, s.carry(decider, txns))
}

// noteVotes keeps the receipts in a frame that goes to Alice.
func (s *wideScene) noteVotes(f *frame.Replies) {
	for _, r := range f.Replies {
		for _, a := range r.Answers {
			if a.Result.Vote != nil {
				s.votes = append(s.votes, epoch.Carry(s.EpochOf(r.Vouches[0].Shard), r.Vouches, a.Encoded, a.Path))
			}
		}
	}
}
