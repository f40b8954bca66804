package charter

import (
	"slices"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Batch puts off the checking of signatures, to check many at half the price. It is
// for one goroutine.
type Batch struct {
	of      *Checker
	hopeful Checker
	names   []wire.Hash
	claims  []keys.Claim
}

// maxTogether is where a larger batch stops being cheaper.
const maxTogether = 1024

// NewBatch returns an empty batch.
func (c *Checker) NewBatch() *Batch {
	b := &Batch{of: c}
	b.hopeful.memory, b.hopeful.batch = c.memory, b
	return b
}

// Checker returns one that takes every signature for good, and adds it to the batch.
// Nothing that it was used for may be believed unless Verify then succeeds.
func (b *Batch) Checker() *Checker {
	b.hopeful.Learn(b.of.Charter())
	return &b.hopeful
}

func (b *Batch) add(name wire.Hash, claim keys.Claim) {
	// One that comes again was nearly always added lately, and twice does no harm.
	if !slices.Contains(b.names[max(0, len(b.names)-64):], name) {
		b.names, b.claims = append(b.names, name), append(b.claims, claim)
	}
}

// Len returns the number of signatures in the batch.
func (b *Batch) Len() int { return len(b.names) }

// Truncate forgets all but the first n.
func (b *Batch) Truncate(n int) { b.names, b.claims = b.names[:n], b.claims[:n] }

// Verify empties the batch, and reports whether all its signatures were good.
func (b *Batch) Verify() bool {
	seed := wire.Sum(wire.AppendHashes(nil, b.names)) // so no signature can be fitted to it
	defer b.Truncate(0)
	for claims := range slices.Chunk(b.claims, maxTogether) {
		if !keys.VerifyAll(b.of.Charter().Union(), claims, seed) {
			return false
		}
	}
	b.of.remember(b.names...)
	return true
}
