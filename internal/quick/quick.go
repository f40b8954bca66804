// Package quick verifies signatures by the rule of package keys, faster, for the
// few keys that a member hears from all day.
//
// It keeps multiples of such a key, and of the base point, so that [S]B - [k]A takes
// only additions. Everything here is public, so nothing needs constant time.
// ledgerwatch-verify does not link it.
package quick

import (
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

const (
	// A key gets a table after so many signatures, which have cost more than it will.
	worthAfter = 512
	// maxTables bounds a Verifier's memory. A table takes 161 KiB.
	maxTables = 64
)

// A Verifier is safe for concurrent use, and its zero value is ready.
type Verifier struct {
	signers sync.Map // a key's bytes to its *signer
	tables  atomic.Int32
}

type signer struct {
	signatures atomic.Int64
	table      atomic.Pointer[table]
}

// Verify gives the same answer as key.Verify. It remembers every key, so they must
// come from the charter.
func (v *Verifier) Verify(key *keys.Public, purpose keys.Purpose, union, digest wire.Hash, sig keys.Signature) bool {
	public := key.Bytes()
	known, ok := v.signers.Load(public)
	if !ok {
		known, _ = v.signers.LoadOrStore(public, new(signer))
	}
	s := known.(*signer)
	if t := s.table.Load(); t != nil {
		return t.verify(public, keys.Message(purpose, union, digest), sig)
	}
	if s.signatures.Add(1) == worthAfter && v.tables.Add(1) <= maxTables {
		if a, err := new(edwards25519.Point).SetBytes(public[:]); err == nil {
			s.table.Store(newTable(a.Negate(a)))
		}
	}
	return key.Verify(purpose, union, digest, sig)
}

var baseTable = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint()) })

// verify checks that [8]([S]B - [k]A - R) is the identity, given the table of -A.
func (t *table) verify(public [32]byte, message []byte, sig keys.Signature) bool {
	var r, difference edwards25519.Point
	var s, k edwards25519.Scalar
	if _, err := s.SetCanonicalBytes(sig[32:]); err != nil {
		return false
	}
	if _, err := r.SetBytes(sig[:32]); err != nil || !spelt(&r, [32]byte(sig[:32])) {
		return false
	}
	var buf [192]byte
	hash := sha512.Sum512(append(append(append(buf[:0], sig[:32]...), public[:]...), message...))
	_, _ = k.SetUniformBytes(hash[:]) // the length is right

	var total sum
	total.y.One()
	total.z.One()
	baseTable().addMultiple(&total, &s)
	t.addMultiple(&total, &k)
	if _, err := difference.SetExtendedCoordinates(&total.x, &total.y, &total.z, &total.t); err != nil {
		return false
	}
	difference.Subtract(&difference, &r)
	return difference.MultByCofactor(&difference).Equal(edwards25519.NewIdentityPoint()) == 1
}

// spelt reports whether b, from which p was just decoded, is its canonical
// encoding. Decoding leaves Z at 1, which spares the inversion that p.Bytes makes.
func spelt(p *edwards25519.Point, b [32]byte) bool {
	x, y, z, _ := p.ExtendedCoordinates()
	canonical := [32]byte(y.Bytes())
	canonical[31] |= byte(x.IsNegative() << 7)
	return canonical == b && z.Equal(new(field.Element).One()) == 1
}
