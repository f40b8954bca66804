package store

import (
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// mostCaughtUp bounds each half of a [caughtUp], to about 4 MB.
const mostCaughtUp = 50_000

// caughtUp has the results of the last entries that a server has run without vouching for them. Their clients soon ask whether they were told the same.
type caughtUp struct {
	newer, older map[wire.Hash]wire.Hash // by the ledger's hash
}

func (k *caughtUp) note(o *reference.Outcome) {
	if k.newer == nil || len(k.newer) >= mostCaughtUp {
		k.newer, k.older = map[wire.Hash]wire.Hash{}, k.newer
	}
	k.newer[o.Point.Hash] = o.Root
}

// ResultsAt returns the root of the results of an entry that the copy has lately run to catch up.
func (c *Copy) ResultsAt(p reference.Point) (root wire.Hash, isKnown bool) {
	if root, isKnown = c.store.caughtUp.newer[p.Hash]; !isKnown {
		root, isKnown = c.store.caughtUp.older[p.Hash]
	}
	return root, isKnown
}
