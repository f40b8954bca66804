package store

import (
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// mostCaughtUp bounds each half of a [caughtUp], to about 7 MB.
const mostCaughtUp = 50_000

// caughtUp has the results of the last entries that a server has run late, and so has not vouched for at once. Clients and peers soon ask whether they were told the same.
type caughtUp struct {
	newer, older map[wire.Hash]results // by the ledger's hash
}

type results struct {
	root       wire.Hash
	checkpoint reference.Checkpoint
}

func (k *caughtUp) note(o *reference.Outcome) {
	if k.newer == nil || len(k.newer) >= mostCaughtUp {
		k.newer, k.older = map[wire.Hash]results{}, k.newer
	}
	k.newer[o.Point.Hash] = results{o.Root, o.Checkpoint}
}

// ResultsAt returns the root of the results of an entry that the copy has lately run to catch up, and the checkpoint after it.
func (c *Copy) ResultsAt(p reference.Point) (root wire.Hash, checkpoint reference.Checkpoint, isKnown bool) {
	r, isKnown := c.store.caughtUp.newer[p.Hash]
	if !isKnown {
		r, isKnown = c.store.caughtUp.older[p.Hash]
	}
	return r.root, r.checkpoint, isKnown
}
