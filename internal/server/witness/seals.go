package witness

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/wire"
)

// recentSeals are the last of one peer's seals that this server has seen, each in the slot of its number.
type recentSeals struct {
	slots     [keptSeals]seenSeal
	hasForked bool
}

type seenSeal struct {
	chain.Head
	hash wire.Hash
}

// Sealed takes a genuine seal, and holds it against those of the same number, the one before and the one after.
func (w *Witness) Sealed(h chain.Head) {
	server, number := h.Seal.Server, h.Seal.Number
	if w.chains[server] == nil {
		w.chains[server] = new(recentSeals)
	}
	recent, s := w.chains[server], seenSeal{h, h.Hash()}
	for _, near := range [...]uint64{number - 1, number, number + 1} {
		o := &recent.slots[near%keptSeals]
		if o.Seal == nil || o.Seal.Number != near || o.Seal.Process != h.Seal.Process || recent.hasForked || w.ignores(server) {
			continue
		}
		if o.hash != s.hash && o.hash != s.Seal.Previous && s.hash != o.Seal.Previous {
			recent.hasForked = true
			w.submit(proving.NewSealFork(o.Head, h), func() { recent.hasForked = false })
		}
	}
	recent.slots[number%keptSeals] = s
}
