package outbox_test

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/server/outbox"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
)

// logged seals a direct answer and a vouch for each pair of followers, and counts how often each statement is in the log.
func logged(pairs ...[2]charter.ID) (times map[string]int) {
	var out outbox.Outbox
	out.Direct(transport.Peer{Member: 9}, epoch.Vouch{Answer: new(epoch.Answer)}, nil)
	for i, followers := range pairs {
		out.Lead(followers, new(reference.Entry), epoch.Vouch{Shard: charter.Shard(i)})
	}
	signer := charter.Signer{Member: 8, Key: keys.FromSeed([keys.SeedSize]byte{1})}
	times = map[string]int{}
	for parcel := range out.Seal(sealing.NewSealer(signer, chain.Incarnation{}, 1), sealing.Moment{}, chain.Nonce{}).Logged {
		for _, statement := range parcel.Statements {
			times[string(statement)]++
		}
	}
	return times
}

func TestTheLogHasEveryVouchOfALeaderAndNoAnswerBeside(t *testing.T) {
	all := [][2]charter.ID{{1, 2}, {2, 1}, {1, 3}, {3, 1}, {2, 3}, {3, 2}, {3, 4}}
	for n := range len(all) * len(all) * len(all) {
		pairs := [][2]charter.ID{all[n%len(all)], all[n/len(all)%len(all)], all[n/len(all)/len(all)]}
		times := logged(pairs...)
		for i := range pairs {
			if vouch := (epoch.Vouch{Shard: charter.Shard(i)}); times[string(vouch.Append(nil))] == 0 {
				t.Fatalf("with the followers %v, the log lacks vouch %d", pairs, i)
			}
		}
		if len(times) != len(pairs) {
			t.Fatalf("with the followers %v, the log has %d statements", pairs, len(times))
		}
	}
}

func TestTheLogHasOnlyOneOfTwoFollowersParcels(t *testing.T) {
	for statement, n := range logged([2]charter.ID{1, 2}, [2]charter.ID{2, 1}) {
		if n != 1 {
			t.Errorf("the log has %x %d times", statement, n)
		}
	}
}

func TestTheLogHasTheSealOfABatchOfAnswers(t *testing.T) {
	if len(logged()) == 0 {
		t.Error("the log has no parcel")
	}
}
