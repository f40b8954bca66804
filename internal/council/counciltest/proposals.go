package counciltest

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/sealing"
)

// Proposals returns one for each epoch, under a charter of package chartertest. The first two members close, and the third consents.
// As a server does, each process signs many statements with one seal.
func Proposals(c *charter.Charter, epochs ...epoch.Epoch) (list []*closing.Proposal) {
	const perSeal = 64
	type part struct {
		statement []byte
		by        *chain.Authenticator
	}
	parts := map[chain.Process][]part{}
	for _, e := range epochs {
		p := &closing.Proposal{Next: e, Backers: [charter.Seats]closing.Backer{{Closes: true}, {Closes: true}}}
		for seat, process := range e.Seats {
			parts[process] = append(parts[process], part{p.Statement(seat).Append(nil), &p.Backers[seat].By})
		}
		list = append(list, p)
	}
	for process := range parts {
		sealer := sealing.NewSealer(charter.NewSigner(c, chartertest.KeyOf(c, process.Server)), process.Incarnation, 1)
		for batch := range slices.Chunk(parts[process], perSeal) {
			var statements [][]byte
			for _, p := range batch {
				statements = append(statements, p.statement)
			}
			parcel := sealer.Seal(chain.Nonce{1}, statements).Revealed()[0]
			for i, p := range batch {
				*p.by = parcel.Authenticator(i)
			}
		}
	}
	return list
}
