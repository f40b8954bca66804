package witness

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
)

func TestNoChallengeIsForAHandoverThatIsVerified(t *testing.T) {
	handover := &chain.Authenticator{Stream: chain.Stream{Number: 1}, Position: 178}
	stray := &chain.Authenticator{Stream: chain.Stream{Number: 2}, Position: 200}
	for verified, want := range map[uint64]*chain.Authenticator{177: handover, 178: stray} {
		r := &run{rest: pursuit{handover: handover}}
		r.last.stream, r.last.Position = handover.Stream, verified
		if got := r.nextOnTheWayTo(stray); got != want {
			t.Errorf("with the log verified to %d, the challenge is for position %d", verified, got.Position)
		}
	}
}
