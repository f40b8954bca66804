package share_test

import (
	"math/rand/v2"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// The amounts are wrong on purpose: too large, negative, and given back twice.
func TestThePoolLacksExactlyWhatItsClaimsHold(t *testing.T) {
	for seed := range uint64(200) {
		random, p := rand.New(rand.NewPCG(seed, 0)), share.NewPool(1, 16*mib)
		c := p.Admit(new(socket))
		claims := []*share.Claim{new(c.Claim()), new(c.Claim())}
		for step := range 100 {
			i, bytes := random.IntN(2), random.IntN(12*mib)-2*mib
			switch claim, before := claims[i], claims[i].Bytes(); random.IntN(6) {
			case 0, 1:
				if !claim.Grow(bytes) && claim.Bytes() != before {
					t.Fatalf("seed %d, step %d: a refusal has changed the claim", seed, step)
				}
			case 2:
				claim.Resize(bytes)
			case 3:
				claim.Trim(bytes)
			case 4:
				claim.Absorb(claims[1-i])
			case 5:
				c.Close()
			}
			if held, free := claims[0].Bytes()+claims[1].Bytes(), p.Usage().FreeBytes; held < 0 || int64(held)+free != 16*mib {
				t.Fatalf("seed %d, step %d: %d bytes are held, and %d free", seed, step, held, free)
			}
		}
	}
}
