package keytable

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

var union = wire.Sum([]byte("union"))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func seedOf(n int) wire.Hash { return wire.Sum(fmt.Append(nil, "key ", n)) }

func signed(key *keys.Private, n int) keys.Claim {
	digest := wire.Sum(fmt.Append(nil, n))
	return keys.Claim{Key: key.Public(), Purpose: keys.ForSeal, Digest: digest, Signature: key.Sign(keys.ForSeal, union, digest)}
}

// frequent returns so many keys, and Tables that have one for each.
func frequent(n int) (*Tables, []*keys.Private) {
	tables, signers := New(n), make([]*keys.Private, n)
	for i := range signers {
		signers[i] = keys.FromSeed(seedOf(i))
		for range frequentAfter {
			tables.note(signers[i].Public())
		}
	}
	return tables, signers
}

func reduce(b []byte) *edwards25519.Scalar {
	hash := sha512.Sum512(b)
	return must(new(edwards25519.Scalar).SetUniformBytes(hash[:]))
}

func TestSumsAreTheLibrarysMultiples(t *testing.T) {
	p := new(edwards25519.Point).ScalarBaseMult(reduce(nil))
	for _, bits := range []int{keyBits, baseBits} {
		table := newTable(p, bits)
		check := func(t rapid.TB, scalar *edwards25519.Scalar) {
			var sum [1]point
			sum[0].setSum(table.pick(nil, scalar))
			if normalize(sum[:]); sum[0].encoding() != [32]byte(new(edwards25519.Point).ScalarMult(scalar, p).Bytes()) {
				t.Fatalf("in digits of %d bits, the multiple %x is wrong", bits, scalar.Bytes())
			}
		}
		// Every entry with either sign, and their negatives, which carry all the way.
		one := must(new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...)))
		for row, unit := 0, one; row < rowsFor(bits); row++ {
			multiple := edwards25519.NewScalar()
			for range 1 << bits {
				check(t, multiple)
				check(t, new(edwards25519.Scalar).Negate(multiple))
				multiple.Add(multiple, unit)
			}
			unit = multiple
		}
		rapid.Check(t, func(t *rapid.T) { check(t, reduce(rapid.SliceOf(rapid.Byte()).Draw(t, "seed"))) })
	}
}

func TestExactlyTheSpoiltClaimsAreLeft(t *testing.T) {
	tables, signers := frequent(3)
	rapid.Check(t, func(t *rapid.T) {
		var claims, spoilt []keys.Claim
		for range rapid.IntRange(0, 3*together).Draw(t, "claims") {
			signer := rapid.IntRange(0, 2).Draw(t, "signer")
			good := signed(signers[signer], rapid.Int().Draw(t, "digest"))
			c := good
			switch rapid.IntRange(0, 7).Draw(t, "fault") {
			case 1:
				c.Signature[rapid.IntRange(0, 63).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			case 2:
				c.Digest[0]++
			case 3:
				c.Purpose = keys.ForRequests
			case 4:
				c.Key = signers[(signer+1)%3].Public()
			}
			if claims = append(claims, c); c != good {
				spoilt = append(spoilt, c)
			}
		}
		rest := tables.Sift(union, claims)
		if len(rest) != len(spoilt) || slices.ContainsFunc(spoilt, func(c keys.Claim) bool { return !slices.Contains(rest, c) }) {
			t.Fatalf("%d claims are left, and %d were spoilt", len(rest), len(spoilt))
		}
		if len(tables.Sift(wire.Hash{}, claims)) != len(claims) {
			t.Fatal("a signature passes in another union")
		}
	})
}

// craft signs as the holder of key 0 can: with any nonce, and any bytes for R.
func craft(c keys.Claim, nonce *edwards25519.Scalar, r []byte) keys.Claim {
	seed, public := seedOf(0), c.Key.Bytes()
	expanded := sha512.Sum512(seed[:])
	secret := must(new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]))
	k := reduce(keys.AppendMessage(slices.Concat(r, public[:]), c.Purpose, union, c.Digest))
	c.Signature = keys.Signature(slices.Concat(r, new(edwards25519.Scalar).MultiplyAdd(k, secret, nonce).Bytes()))
	return c
}

// A server that logged a signature which the verifier refuses could be convicted. So all that is accepted
// here must pass the rule. The standard library's equation is this package's, and must agree both ways.
func FuzzSift(f *testing.F) {
	identity := edwards25519.NewIdentityPoint().Bytes()
	f.Add(identity)
	f.Add(append(identity[:31:31], 0x80))                                            // with x as -0
	f.Add(slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})) // with y as p+1
	f.Add(make([]byte, 64))
	generator := must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	tables, signers := frequent(1)
	honest := signed(signers[0], 0)
	f.Add(honest.Signature[:])

	f.Fuzz(func(t *testing.T, b []byte) {
		given, beyondOrder := honest, craft(honest, reduce(b), new(edwards25519.Point).ScalarBaseMult(reduce(b)).Bytes())
		copy(given.Signature[:], b)
		s := beyondOrder.Signature[32:]
		slices.Reverse(s)
		new(big.Int).Add(new(big.Int).SetBytes(s), order).FillBytes(s)
		slices.Reverse(s)
		claims := []keys.Claim{given, beyondOrder, craft(honest, edwards25519.NewScalar(), given.Signature[:32])}
		for _, nonce := range []*edwards25519.Scalar{reduce(b), edwards25519.NewScalar()} {
			r := new(edwards25519.Point).ScalarBaseMult(nonce)
			for range 8 { // with each point of small order added
				claims = append(claims, craft(honest, nonce, r.Add(r, generator).Bytes()))
			}
		}
		rest, public := tables.Sift(union, claims), honest.Key.Bytes()
		for _, c := range claims {
			accepted := !slices.Contains(rest, c)
			if accepted && !c.Key.Verify(c.Purpose, union, c.Digest, c.Signature) {
				t.Fatalf("%x is accepted against the rule", c.Signature)
			}
			if accepted != ed25519.Verify(public[:], keys.AppendMessage(nil, c.Purpose, union, c.Digest), c.Signature[:]) {
				t.Fatalf("%x: accepted is %v, and the standard library disagrees", c.Signature, accepted)
			}
		}
	})
}

func TestTablesAreBoundedAndGoToThoseWhoSignNow(t *testing.T) {
	tables, signers := frequent(1)
	first, second := signed(signers[0], 0), signed(keys.FromSeed(seedOf(1)), 0)
	sign := func(times int) {
		for range times {
			tables.note(second.Key)
		}
	}
	sign(period)
	if rest := tables.Sift(union, []keys.Claim{first, second}); !slices.Equal(rest, []keys.Claim{second}) {
		t.Error("the one table is not the first key's")
	}
	sign(period + frequentAfter)
	if rest := tables.Sift(union, []keys.Claim{first, second}); !slices.Equal(rest, []keys.Claim{first}) {
		t.Error("the table has not passed to the key that goes on signing")
	}
}

func TestGoroutinesShareATableWhileItIsMade(t *testing.T) {
	tables, claims := New(1), []keys.Claim{signed(keys.FromSeed(seedOf(0)), 0)}
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for range frequentAfter {
				tables.Sift(union, claims)
			}
			if len(tables.Sift(union, claims)) != 0 {
				t.Error("a frequent signer's claim is left")
			}
		})
	}
	all.Wait()
}

// BenchmarkCheck times one signature in a batch. A gateway's 240 tables do not fit the processor's cache.
func BenchmarkCheck(b *testing.B) {
	tables, signers := frequent(240)
	claims := make([]keys.Claim, 24000)
	for i := range claims {
		claims[i] = signed(signers[i%len(signers)], i)
	}
	tables.Sift(union, claims[:len(signers)])
	for _, size := range []int{1, 8, 100} {
		run := func(name string, check func([]keys.Claim) bool) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				for i := 0; i < b.N; i += size {
					if !check(claims[i%len(claims):][:size]) {
						b.Fatal("refused")
					}
				}
			})
		}
		run("keys", func(some []keys.Claim) bool { return keys.VerifyAll(union, some, union) })
		run("tables", func(some []keys.Claim) bool { return len(tables.Sift(union, some)) == 0 })
	}
}
