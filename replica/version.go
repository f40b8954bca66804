package replica

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Every write that changes a key leaves a version, which names two earlier ones by their hashes:
//
//	link    = revision, and then hash[32] unless the revision is 0
//	version = 'V' revision (link of the key) (link of the shard) write
//
// The state holds only the newest links: a key's in its record, and the shard's in the table. The
// reference never reads a version. So a server can drop old ones by its own clock, and no root
// changes; and whoever has a link can take the versions behind it from anybody.
const versionTag = 'V'

// MaxVersion bounds a version's encoding.
const MaxVersion = MaxKey + maxSignature + 256

// A Version is a signed write that took effect.
type Version struct {
	Revision uint64
	// OfKey names the key's version before this one, and OfShard the one before of any key.
	OfKey, OfShard Link
	Write          Request
}

// A Link names a version. The zero Link says that there is none.
type Link struct {
	Revision uint64
	Hash     wire.Hash
}

// Newest returns the link to a record's newest version.
func Newest(c *trie.Record) Link { return Link{c.Revision, c.History} }

// Append appends the link's encoding.
func (l Link) Append(b []byte) []byte {
	if b = wire.AppendUint(b, l.Revision); l.Revision == 0 {
		return b
	}
	return append(b, l.Hash[:]...)
}

// Read decodes the link.
func (l *Link) Read(r *wire.Reader) {
	if *l = (Link{Revision: r.UintBelow(maxNumber)}); l.Revision != 0 {
		l.Hash = r.Hash()
	}
}

// Open decodes the version that the link names, which keeps b.
func (l Link) Open(b []byte) (*Version, error) {
	v, err := ParseVersion(b)
	if err == nil && (v.Revision != l.Revision || wire.Sum(b) != l.Hash) {
		return nil, errors.New("it is not the version that the link names")
	}
	return v, err
}

func (v *Version) appendLinks(b []byte) []byte {
	return v.OfShard.Append(v.OfKey.Append(wire.AppendUint(append(b, versionTag), v.Revision)))
}

// Append appends the version's encoding.
func (v *Version) Append(b []byte) []byte { return v.Write.Append(v.appendLinks(b)) }

// Link returns the link that names the version.
func (v *Version) Link() Link { return Link{v.Revision, wire.Sum(v.Append(nil))} }

// Read decodes the version. Its links lead to lower revisions, so every chain ends.
func (v *Version) Read(r *wire.Reader) {
	if r.Byte() != versionTag {
		r.Fail("not a version")
	}
	v.Revision = r.UintBelow(maxNumber)
	v.OfKey.Read(r)
	v.OfShard.Read(r)
	v.Write.Read(r)
	if v.Write.Op == Get || v.OfKey.Revision > v.OfShard.Revision || v.OfShard.Revision >= v.Revision {
		r.Fail("a version that is no write, or names a later one")
	}
}

// ParseVersion decodes a version, which keeps b. It checks no signature: see [Request.Signed].
func ParseVersion(b []byte) (*Version, error) {
	v, r := new(Version), wire.NewReader(b)
	if v.Read(r); r.Done() != nil {
		return nil, fmt.Errorf("version: %w", r.Err())
	}
	return v, nil
}

// Along says which of its two links to follow from each version.
type Along byte

// The two chains that pass through a version.
const (
	AlongKey Along = iota
	AlongShard
)

// Before returns the link to the version before this one on a chain.
func (v *Version) Before(along Along) Link {
	if along == AlongKey {
		return v.OfKey
	}
	return v.OfShard
}

// Heads answers a Get that asks for them. Two firms sign it like any result, and so
// sign for all the history behind it.
type Heads struct {
	OfKey, OfShard Link // the newest versions of the key, a delete included, and of the shard
	// Root is the last that the leader has taken, at RootIndex. The shard's records are
	// those under it, changed by the versions since.
	RootIndex uint64
	Root      wire.Hash
}

func (h *Heads) append(b []byte) []byte {
	return append(wire.AppendUint(h.OfShard.Append(h.OfKey.Append(b)), h.RootIndex), h.Root[:]...)
}

func (h *Heads) read(r *wire.Reader) {
	h.OfKey.Read(r)
	h.OfShard.Read(r)
	h.RootIndex, h.Root = r.UintBelow(maxNumber), r.Hash()
}
