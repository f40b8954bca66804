// Package keytable accepts the signatures of frequent signers at under half the usual cost.
//
// A member hears from few keys, again and again. With a table of a key's multiples, the point
// [S]B - [k]A of an Ed25519 signature is a short sum. If its canonical encoding is the signature's
// R, then the rule of package keys holds. That is so for every signature that an honest signer makes.
//
// It is only a shortcut. It refuses nothing: whatever it does not accept is left to package keys.
// The standalone verifier does not link it.
package keytable

import (
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

const (
	// A key's table takes 161 KiB. The base point's, which all keys share, takes 480.
	keyBits, baseBits = 6, 8
	maxTerms          = (scalarBits+keyBits-1)/keyBits + (scalarBits+baseBits-1)/baseBits
	// A key gets a table at its frequentAfter-th signature in a period, which is counted in everybody's
	// signatures, and loses it after a period with fewer. A table costs about as much as 20 checks to make.
	frequentAfter, period = 128, 1 << 18
	// together is how many signatures share an inversion.
	together = 32
)

var baseTable = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), baseBits) })

// Tables holds the tables of the keys that sign most. It is safe for concurrent use.
type Tables struct {
	mu      sync.Mutex
	signers map[[32]byte]*signer
	spare   int // how many more tables there may be
	seen    int // signatures in this period
}

type signer struct {
	seen  int           // signatures in this period
	table func() *table // of the key's negative, made on first use; nil unless the key is frequent
}

// New returns Tables for at most so many keys.
func New(limit int) *Tables { return &Tables{signers: map[[32]byte]*signer{}, spare: limit} }

// Sift returns the claims that it has not found to be true. It is a [chain.Shortcut].
func (t *Tables) Sift(union wire.Hash, claims []keys.Claim) (rest []keys.Claim) {
	var pointsBuf [together]point
	var triedBuf [together]*keys.Claim
	for some := range slices.Chunk(claims, together) {
		points, tried := pointsBuf[:0], triedBuf[:0]
		for i := range some {
			c := &some[i]
			if table := t.note(c.Key); table != nil && pointsBuf[len(points)].setExpectedR(table(), union, c) {
				points, tried = points[:len(points)+1], append(tried, c)
			} else {
				rest = append(rest, *c)
			}
		}
		if len(points) > 0 {
			normalize(points)
		}
		for i, c := range tried {
			if points[i].encoding() != [32]byte(c.Signature[:32]) {
				rest = append(rest, *c)
			}
		}
	}
	return rest
}

// setExpectedR sets p to [S]B - [k]A, given the table of -A. It fails if S is not canonical.
func (p *point) setExpectedR(negatedKey *table, union wire.Hash, c *keys.Claim) (ok bool) {
	var s, k edwards25519.Scalar
	if _, err := s.SetCanonicalBytes(c.Signature[32:]); err != nil {
		return false
	}
	var buf [192]byte
	key := c.Key.Bytes()
	hash := sha512.Sum512(keys.AppendMessage(append(append(buf[:0], c.Signature[:32]...), key[:]...), c.Purpose, union, c.Digest))
	_, _ = k.SetUniformBytes(hash[:]) // it fails only for another length
	var terms [maxTerms]term
	p.setSum(negatedKey.pick(baseTable().pick(terms[:0], &s), &k))
	return true
}

// note counts a signature, and returns its key's table, or nil if it has none.
func (t *Tables) note(key *keys.Public) func() *table {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seen++; t.seen == period {
		t.endPeriod()
	}
	s := t.signers[key.Bytes()]
	if s == nil {
		s = new(signer)
		t.signers[key.Bytes()] = s
	}
	if s.seen++; s.table == nil && s.seen >= frequentAfter && t.spare > 0 {
		t.spare--
		s.table = sync.OnceValue(func() *table { return tableOf(key) })
	}
	return s.table
}

func (t *Tables) endPeriod() {
	t.seen = 0
	for key, s := range t.signers {
		if s.seen >= frequentAfter {
			s.seen = 0
			continue
		}
		if delete(t.signers, key); s.table != nil {
			t.spare++
		}
	}
}

func tableOf(key *keys.Public) *table {
	encoded := key.Bytes()
	a, err := new(edwards25519.Point).SetBytes(encoded[:])
	if err != nil {
		panic(err) // keys.ParsePublic has decoded it
	}
	return newTable(a.Negate(a), keyBits)
}
