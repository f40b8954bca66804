package quick

import (
	"crypto/sha512"
	"encoding/hex"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func reduce(parts ...[]byte) *edwards25519.Scalar {
	h := sha512.Sum512(slices.Concat(parts...))
	return must(new(edwards25519.Scalar).SetUniformBytes(h[:]))
}

// FuzzAgreesWithKeys tries what a key's holder can craft. A member that accepted more
// than the verifier would act on lies that it cannot show.
func FuzzAgreesWithKeys(f *testing.F) {
	seed, union := wire.Sum([]byte("seed")), wire.Sum([]byte("union"))
	key, expanded := keys.FromSeed(seed), sha512.Sum512(seed[:])
	public, secret := key.Public().Bytes(), must(new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]))
	var v Verifier
	for range worthAfter {
		v.Verify(key.Public(), keys.ForSeal, union, union, keys.Signature{})
	}
	if v.tables.Load() != 1 {
		f.Fatal("the key has no table")
	}

	eighth := must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	torsion := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for i := range 8 {
		torsion = append(torsion, new(edwards25519.Point).Add(torsion[i], eighth))
		f.Add(torsion[i].Bytes())
	}
	for _, sign := range []byte{0, 0x80} { // the second spellings of points are among these
		f.Add(slices.Concat([]byte{1}, make([]byte, 30), []byte{sign}))
		for low := 0xec; low <= 0xff; low++ {
			f.Add(slices.Concat([]byte{byte(low)}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f | sign}))
		}
	}

	f.Fuzz(func(t *testing.T, b []byte) {
		digest := wire.Sum(b)
		craft := func(nonce *edwards25519.Scalar, r []byte) keys.Signature {
			k := reduce(r, public[:], keys.Message(keys.ForSeal, union, digest))
			return keys.Signature(slices.Concat(r, new(edwards25519.Scalar).MultiplyAdd(k, secret, nonce).Bytes()))
		}
		var given keys.Signature
		copy(given[:], b)
		honest, nonce := key.Sign(keys.ForSeal, union, digest), reduce(b)
		flipped, unreduced, carry := honest, honest, 0
		flipped[digest[0]%64] ^= 1 << (digest[1] % 8)
		for i, order := range must(hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")) {
			carry += int(unreduced[32+i]) + int(order)
			unreduced[32+i], carry = byte(carry), carry>>8
		}
		sigs := []keys.Signature{given, honest, flipped, unreduced, craft(edwards25519.NewScalar(), given[:32])}
		for _, point := range torsion {
			r := new(edwards25519.Point).ScalarBaseMult(nonce)
			sigs = append(sigs, craft(nonce, r.Add(r, point).Bytes()))
		}
		for _, sig := range sigs {
			if want := key.Public().Verify(keys.ForSeal, union, digest, sig); v.Verify(key.Public(), keys.ForSeal, union, digest, sig) != want {
				t.Fatalf("%x: package keys says %v", sig, want)
			}
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	key, union := keys.FromSeed(wire.Sum(nil)), wire.Sum([]byte("union"))
	var digests [2 * worthAfter]wire.Hash
	var sigs [len(digests)]keys.Signature
	var v Verifier
	for i := range digests {
		digests[i] = wire.Sum(wire.AppendCount(nil, i))
		sigs[i] = key.Sign(keys.ForSeal, union, digests[i])
		v.Verify(key.Public(), keys.ForSeal, union, digests[i], sigs[i])
	}
	for name, verify := range map[string]func(*keys.Public, keys.Purpose, wire.Hash, wire.Hash, keys.Signature) bool{
		"keys": (*keys.Public).Verify, "quick": v.Verify,
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(digests) {
				if !verify(key.Public(), keys.ForSeal, union, digests[i], sigs[i]) {
					b.Fatal("a good signature is refused")
				}
			}
		})
	}
}
