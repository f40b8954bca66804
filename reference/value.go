package reference

import (
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// SaltSize is the number of random bytes with which a value begins.
const SaltSize = 16

// A Value is a salt and then the data. Without the salt, its digest lets nobody test a guess at the data.
// The nil Value is no value at all.
type Value []byte

// NewValue returns a value with a copy of the data.
func NewValue(salt [SaltSize]byte, data []byte) Value { return slices.Concat(salt[:], data) }

// Digest returns the hash by which requests and records name the value.
func (v Value) Digest() wire.Hash { return wire.Sum(v) }

// Salt returns the value's salt.
func (v Value) Salt() (salt [SaltSize]byte) {
	copy(salt[:], v)
	return salt
}

// Data returns what the caller stored, in the value's own memory.
func (v Value) Data() []byte { return v[min(SaltSize, len(v)):] }

func (v Value) matches(digest wire.Hash, size uint32) bool {
	return len(v) == SaltSize+int(size) && v.Digest() == digest
}
