// Package keys is the one signature rule of a union.
//
// A signature is Ed25519 over the bytes
//
//	"ledgerwatch/1 " purpose 0x00 union digest
//
// where union is the hash of the founding charter and digest is the SHA-256 of
// whatever is signed, so that a signature means one thing in one union.
//
// Verification is cofactored, [8][S]B = [8]R + [8][k]A, and requires canonical
// encodings of A, R and S. That is the only equation on which single and batch
// verification agree; Go's standard library uses the other one, and must not be
// used to judge evidence. Keys outside the prime-order subgroup are refused.
package keys

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"quayside.example/ledgerwatch/wire"
)

// A Purpose says what a signature is for.
type Purpose string

// Every purpose for which a member or a firm signs.
const (
	ForCharter   Purpose = "charter"   // a firm agrees to a charter; the union is all zeros
	ForAmendment Purpose = "amendment" // a firm agrees to an amendment
	ForSeal      Purpose = "seal"      // a server commits to the statements of a batch
	ForRequests  Purpose = "requests"  // a client asks for a batch of operations
	ForChallenge Purpose = "challenge" // a member originates a challenge
	ForTried     Purpose = "tried"     // a member delivered a challenge and waited in vain
	ForLoss      Purpose = "loss"      // a server admits that it lost part of its log
	ForDecisions Purpose = "decisions" // a councillor has applied a block of the council's log
	ForTime      Purpose = "time"      // a councillor tells the time to a server that cannot reach it
	ForConsent   Purpose = "consent"   // a client lends its rights to one transaction
	ForArchive   Purpose = "archive"   // a server has written a file of its archive
	ForSalvage   Purpose = "salvage"   // a server has held writes that their shard may have given up

	ForAcknowledgement Purpose = "acknowledgement" // a challenge has reached its server
)

// SeedSize is the size of a private key's seed.
const SeedSize = ed25519.SeedSize

// A Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

var rule = &voi.Options{Verify: &voi.VerifyOptions{AllowSmallOrderR: true}}

// A Private key signs.
type Private struct {
	key    voi.PrivateKey
	public *Public
}

// FromSeed returns the private key with the given seed, which must be secret
// and uniformly random.
func FromSeed(seed [SeedSize]byte) *Private {
	key := voi.NewKeyFromSeed(seed[:])
	public, err := ParsePublic(key[SeedSize:])
	if err != nil {
		panic(err) // a multiple of the base point is always in the subgroup
	}
	return &Private{key: key, public: public}
}

// Public returns the key that verifies k's signatures.
func (k *Private) Public() *Public { return k.public }

// Standard returns the key in the standard library's form, for TLS and key files.
func (k *Private) Standard() ed25519.PrivateKey { return ed25519.PrivateKey(k.key) }

// Sign signs digest for one purpose in one union.
func (k *Private) Sign(purpose Purpose, union, digest wire.Hash) Signature {
	return Signature(voi.Sign(k.key, message(purpose, union, digest)))
}

// A Public key verifies.
type Public struct {
	bytes    [ed25519.PublicKeySize]byte
	expanded *voi.ExpandedPublicKey
}

// ErrWeak reports a key for which signatures would not bind their signer.
var ErrWeak = errors.New("weak public key: make a new one with `ledgerwatch keygen`")

// ParsePublic returns the key with the given encoding, unless it is weak.
func ParsePublic(b []byte) (*Public, error) {
	var compressed curve.CompressedEdwardsY
	if _, err := compressed.SetBytes(b); err != nil {
		return nil, fmt.Errorf("a public key has %d bytes, not %d", ed25519.PublicKeySize, len(b))
	}
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(&compressed); err != nil {
		return nil, ErrWeak
	}
	if !compressed.IsCanonicalVartime() || point.IsSmallOrder() || !point.IsTorsionFree() {
		return nil, ErrWeak
	}
	expanded, err := voi.NewExpandedPublicKey(b)
	if err != nil {
		return nil, ErrWeak
	}
	return &Public{bytes: [ed25519.PublicKeySize]byte(b), expanded: expanded}, nil
}

// Bytes returns the key's encoding.
func (p *Public) Bytes() [ed25519.PublicKeySize]byte { return p.bytes }

// String returns the key's encoding in hexadecimal.
func (p *Public) String() string { return hex.EncodeToString(p.bytes[:]) }

// Verify reports whether sig is p's signature on digest, for that purpose and union.
func (p *Public) Verify(purpose Purpose, union, digest wire.Hash, sig Signature) bool {
	return voi.VerifyExpandedWithOptions(p.expanded, message(purpose, union, digest), sig[:], rule)
}

// A Claim is that a key has signed a digest.
type Claim struct {
	Key       *Public
	Purpose   Purpose
	Digest    wire.Hash
	Signature Signature
}

// VerifyAll reports whether Verify holds for every claim. It errs once in 2^128 times,
// provided that the seed is a hash of all the claims, or secret.
func VerifyAll(union wire.Hash, claims []Claim, seed [32]byte) bool {
	if len(claims) < 3 { // too few to gain by it
		return !slices.ContainsFunc(claims, func(c Claim) bool { return !c.Key.Verify(c.Purpose, union, c.Digest, c.Signature) })
	}
	batch := voi.NewBatchVerifierWithCapacity(len(claims))
	for i := range claims {
		c := &claims[i]
		batch.AddExpandedWithOptions(c.Key.expanded, message(c.Purpose, union, c.Digest), c.Signature[:], rule)
	}
	return batch.VerifyBatchOnly(bytes.NewReader(seed[:]))
}

func message(purpose Purpose, union, digest wire.Hash) []byte {
	b := make([]byte, 0, 96)
	b = append(b, "ledgerwatch/1 "...)
	b = append(b, purpose...)
	b = append(b, 0)
	b = append(b, union[:]...)
	return append(b, digest[:]...)
}
