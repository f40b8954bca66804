package keys_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// These tests do their arithmetic with another library than the package's own.

var (
	seed   = wire.Sum([]byte("seed"))
	key    = keys.FromSeed(seed)
	union  = wire.Sum([]byte("union"))
	digest = wire.Sum([]byte("digest"))
	// message is what the package comment says that a seal signs.
	message = slices.Concat([]byte("ledgerwatch/1 seal\x00"), union[:], digest[:])

	purposes = []keys.Purpose{
		keys.ForCharter, keys.ForSeal, keys.ForRequests, keys.ForChallenge,
		keys.ForTried, keys.ForLoss, keys.ForAmendment, keys.ForDecisions, keys.ForAcknowledgement,
	}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// torsion returns the eight points of small order, the identity first.
func torsion() []*edwards25519.Point {
	generator := must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	points := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for i := range 7 {
		points = append(points, new(edwards25519.Point).Add(points[i], generator))
	}
	return points
}

// uncanonical returns every second spelling of a point that has one.
func uncanonical() (spellings [][]byte) {
	candidates := [][]byte{append([]byte{1}, make([]byte, 31)...)}
	for low := 0xec; low <= 0xff; low++ { // y from p-1 to 2^255-1
		candidates = append(candidates, slices.Concat([]byte{byte(low)}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, y := range candidates {
		for _, sign := range []byte{0, 0x80} {
			b := slices.Clone(y)
			b[31] |= sign
			if p, err := new(edwards25519.Point).SetBytes(b); err == nil && !bytes.Equal(p.Bytes(), b) {
				spellings = append(spellings, b)
			}
		}
	}
	return spellings
}

func reduce(parts ...[]byte) *edwards25519.Scalar {
	h := sha512.Sum512(slices.Concat(parts...))
	return must(new(edwards25519.Scalar).SetUniformBytes(h[:]))
}

// craft signs message as a key holder can: with any nonce, and any bytes for R.
func craft(nonce *edwards25519.Scalar, r []byte) keys.Signature {
	expanded, public := sha512.Sum512(seed[:]), key.Public().Bytes()
	secret := must(new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]))
	s := new(edwards25519.Scalar).MultiplyAdd(reduce(r, public[:], message), secret, nonce)
	return keys.Signature(slices.Concat(r, s.Bytes()))
}

// rule is the package comment's equation, written out.
func rule(sig keys.Signature) bool {
	public := key.Public().Bytes()
	r, errR := new(edwards25519.Point).SetBytes(sig[:32])
	s, errS := new(edwards25519.Scalar).SetCanonicalBytes(sig[32:])
	if errR != nil || errS != nil || !bytes.Equal(r.Bytes(), sig[:32]) {
		return false
	}
	right := new(edwards25519.Point).ScalarMult(reduce(sig[:32], public[:], message), must(new(edwards25519.Point).SetBytes(public[:])))
	left := new(edwards25519.Point).ScalarBaseMult(s)
	return left.MultByCofactor(left).Equal(right.MultByCofactor(right.Add(right, r))) == 1
}

// verify also demands the same answer from a batch.
func verify(sig keys.Signature) bool {
	honest := keys.Claim{Key: key.Public(), Purpose: keys.ForSeal, Digest: digest, Signature: key.Sign(keys.ForSeal, union, digest)}
	claims := slices.Repeat([]keys.Claim{honest}, 8)
	claims[sig[0]%8].Signature = sig
	good := key.Public().Verify(keys.ForSeal, union, digest, sig)
	if keys.VerifyAll(union, claims, seed) != good {
		panic("a batch disagrees about " + hex.EncodeToString(sig[:]))
	}
	return good
}

func TestHonestSignaturesArePlainEd25519(t *testing.T) {
	standard := ed25519.NewKeyFromSeed(seed[:])
	sig := key.Sign(keys.ForSeal, union, digest)
	if !standard.Equal(key.Standard()) || key.Public().String() != hex.EncodeToString(standard[32:]) {
		t.Error("the key is not the standard one for its seed")
	}
	if !bytes.Equal(sig[:], ed25519.Sign(standard, message)) || !verify(sig) {
		t.Error("the signature is not on the documented bytes")
	}
}

func TestASignatureMeansOneThing(t *testing.T) {
	public, stranger := key.Public(), keys.FromSeed(digest).Public()
	for i, purpose := range purposes {
		sig := key.Sign(purpose, union, digest)
		for j, other := range purposes {
			if got := public.Verify(other, union, digest, sig); got != (i == j) {
				t.Errorf("signed for %q, verified for %q: %v", purpose, other, got)
			}
		}
		if public.Verify(purpose, seed, digest, sig) || public.Verify(purpose, union, seed, sig) ||
			public.Verify(purpose, digest, union, sig) || stranger.Verify(purpose, union, digest, sig) {
			t.Errorf("a signature for %q passes with another union, digest or key", purpose)
		}
	}
}

func TestEveryBitOfASignatureCounts(t *testing.T) {
	for bit := range 8 * len(keys.Signature{}) {
		sig := key.Sign(keys.ForSeal, union, digest)
		if sig[bit/8] ^= 1 << (bit % 8); verify(sig) {
			t.Errorf("bit %d does not count", bit)
		}
	}
}

// If a receiver took these and a verifier did not, a server could sign lies that
// nobody can show.
func TestVerificationIsCofactored(t *testing.T) {
	public := key.Public().Bytes()
	for name, nonce := range map[string]*edwards25519.Scalar{"mixed": reduce([]byte("nonce")), "small": edwards25519.NewScalar()} {
		for i, point := range torsion() {
			r := new(edwards25519.Point).ScalarBaseMult(nonce)
			sig := craft(nonce, r.Add(r, point).Bytes())
			if !verify(sig) {
				t.Errorf("R of %s order with torsion %d is refused", name, i)
			}
			if standard := ed25519.Verify(public[:], message, sig[:]); standard != (i == 0) {
				t.Errorf("R of %s order with torsion %d: the standard library says %v, so this case tells nothing", name, i, standard)
			}
		}
	}
}

func TestSecondSpellingsOfASignatureAreRefused(t *testing.T) {
	// With a nonce of zero, those of small order satisfy the equation.
	for _, r := range uncanonical() {
		if verify(craft(edwards25519.NewScalar(), r)) {
			t.Errorf("R spelt %x is accepted", r)
		}
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	sig := key.Sign(keys.ForSeal, union, digest)
	for i := range 14 {
		s := sig[32:]
		slices.Reverse(s)
		new(big.Int).Add(new(big.Int).SetBytes(s), order).FillBytes(s)
		if slices.Reverse(s); verify(sig) {
			t.Errorf("S plus %d times the group's order is accepted", i+1)
		}
	}
}

func TestWeakKeysAreRefused(t *testing.T) {
	public := key.Public().Bytes()
	offCurve := append([]byte{2}, make([]byte, 31)...)
	weak := append(uncanonical(), offCurve)
	for i, point := range torsion() {
		if weak = append(weak, point.Bytes()); i > 0 {
			weak = append(weak, point.Add(point, must(new(edwards25519.Point).SetBytes(public[:]))).Bytes())
		}
	}
	for _, b := range weak {
		if _, err := keys.ParsePublic(b); !errors.Is(err, keys.ErrWeak) {
			t.Errorf("%x: %v", b, err)
		}
	}
	for _, b := range [][]byte{nil, public[:31], append(public[:], 0)} {
		if _, err := keys.ParsePublic(b); err == nil {
			t.Errorf("a key of %d bytes is accepted", len(b))
		}
	}
}

func FuzzVerify(f *testing.F) {
	honest := key.Sign(keys.ForSeal, union, digest)
	f.Add(honest[:])
	for _, point := range torsion() {
		sig := craft(edwards25519.NewScalar(), point.Bytes())
		f.Add(sig[:])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var given keys.Signature
		copy(given[:], b)
		nonce := reduce(b)
		r := new(edwards25519.Point).ScalarBaseMult(nonce)
		for _, sig := range []keys.Signature{given, craft(edwards25519.NewScalar(), given[:32]), craft(nonce, r.Add(r, torsion()[given[0]%8]).Bytes())} {
			if verify(sig) != rule(sig) {
				t.Fatalf("%x: the rule says %v", sig, rule(sig))
			}
		}
	})
}

func FuzzParsePublic(f *testing.F) {
	public := key.Public().Bytes()
	f.Add(public[:])
	f.Add(torsion()[1].Bytes())
	eighth := new(edwards25519.Scalar).Invert(must(new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{8}, make([]byte, 31)...))))
	f.Fuzz(func(t *testing.T, b []byte) {
		point, err := new(edwards25519.Point).SetBytes(b)
		strong := err == nil && bytes.Equal(point.Bytes(), b) && point.Equal(edwards25519.NewIdentityPoint()) == 0 &&
			new(edwards25519.Point).ScalarMult(eighth, new(edwards25519.Point).MultByCofactor(point)).Equal(point) == 1
		if _, err := keys.ParsePublic(b); (err == nil) != strong {
			t.Fatalf("%x: %v, but strong is %v", b, err, strong)
		}
	})
}
