package evidence_test

import (
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func TestRegressionConvictsOnlyWhatNoCorrectRunDoes(t *testing.T) {
	h := newHistory(t, union, 0)
	signed := func(position uint64, m replica.Message) evidence.Ack {
		entry := m.Append(nil)
		return evidence.Ack{Authenticator: h.Signer(h.log.Member).Authenticate(h.stream(), position, wire.Hash{}, wire.Sum(entry)), Entry: entry}
	}
	ack := replica.Message{Type: replica.RoundAck, Term: 2, Results: wire.Hash{1}}
	waived := ack
	waived.Roster = 1 << 32
	vote, farewell := replica.Message{Type: replica.VoteAck, Term: 3}, replica.Message{Type: replica.FarewellNotice, Term: 2}
	for _, c := range []struct {
		name      string
		left, ack evidence.Ack
		guilty    bool
	}{
		{"after a vote", signed(5, vote), signed(6, ack), true},
		{"after a farewell", signed(5, farewell), signed(6, ack), true},
		{"before a vote", signed(6, vote), signed(5, ack), false},
		{"in the same term", signed(5, ack), signed(6, ack), false},
		{"after asking for a pre-vote", signed(5, replica.Message{Type: replica.PreVote, Term: 3}), signed(6, ack), false},
		{"after giving a pre-vote", signed(5, replica.Message{Type: replica.PreVoteAck, Term: 3}), signed(6, ack), false},
		{"after a farewell and a waiver", signed(5, farewell), signed(6, waived), false},
	} {
		verdict, err := judge(&evidence.Regression{Left: c.left, Ack: c.ack})
		if guilty := err == nil && verdict.Guilt != nil; guilty != c.guilty {
			t.Errorf("an acknowledgement %s: guilty is %t (%v)", c.name, guilty, err)
		}
	}
}
