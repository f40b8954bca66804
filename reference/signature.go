package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

const (
	writePath    = 8 // siblings in a write's signature
	maxSignature = 1 + writePath*len(wire.Hash{}) + 2 + len(keys.Signature{})
)

// Signed reports whether a write has its client's signature.
func (q *Request) Signed(c *charter.Checker) bool {
	return hasSigned(c, q.Client, q.Digest(), q.Signature)
}

func hasSigned(c *charter.Checker, client charter.ID, digest wire.Hash, signed []byte) bool {
	var signature keys.Signature
	r := wire.NewReader(signed)
	root := merkle.ReadRoot(r, digest)
	r.Fill(signature[:])
	return r.Done() == nil && c.Signed(client, keys.ForRequests, root, signature)
}

// hasEverSigned allows for what a successor union has taken over.
func hasEverSigned(c *charter.Checker, client charter.ID, digest wire.Hash, signed []byte) bool {
	if hasSigned(c, client, digest, signed) {
		return true
	}
	before := c.Charter().Predecessor()
	return before != nil && hasEverSigned(c.Beside(before), client, digest, signed)
}

// SignWrites gives each write its signature, at one Ed25519 operation for every few hundred.
func SignWrites(s charter.Signer, writes []*Request) {
	signAll(s, writes, (*Request).Digest, func(q *Request, signature []byte) { q.Signature = signature })
}

func signAll[T any](s charter.Signer, all []T, digest func(T) wire.Hash, set func(T, []byte)) {
	for batch := range slices.Chunk(all, 1<<writePath) {
		leaves := make([]wire.Hash, len(batch))
		for i, q := range batch {
			leaves[i] = digest(q)
		}
		tree := merkle.NewTree(leaves)
		signature := s.Sign(keys.ForRequests, tree.Root())
		for i, q := range batch {
			var buf [maxSignature]byte
			path := tree.Path(i)
			set(q, slices.Concat(path.Append(buf[:0]), signature[:]))
		}
	}
}
