package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// A Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// Sum returns the SHA-256 digest of b.
func Sum(b []byte) Hash { return sha256.Sum256(b) }

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short returns the first 8 bytes in hexadecimal, for people to read.
func (h Hash) Short() string { return hex.EncodeToString(h[:8]) }

// AppendHashes appends a list of hashes.
func AppendHashes(b []byte, list []Hash) []byte {
	b = slices.Grow(AppendCount(b, len(list)), len(list)*len(Hash{}))
	for i := range list {
		b = append(b, list[i][:]...)
	}
	return b
}

// Hashes reads a list of at most limit hashes.
func (r *Reader) Hashes(limit int) []Hash {
	b := r.Fixed(r.Count(limit) * len(Hash{}))
	if len(b) == 0 {
		return nil
	}
	list := make([]Hash, len(b)/len(Hash{}))
	for i := range list {
		list[i] = Hash(b[i*len(Hash{}):])
	}
	return list
}
