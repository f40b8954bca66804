package reference

import (
	"bytes"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

const versionTag = 'V'

// A Version is a signed write that changed a key. It names two earlier versions by their hashes.
//
// The state holds only the newest links: a key's in its record, and the shard's in the header. The
// reference never reads a version. So a server can drop old ones by its own clock, and no root
// changes; and whoever has a link can take the versions behind it from anybody.
type Version struct {
	Revision uint64
	Index    uint64 // the entry that applied it
	Position uint32 // its place in that entry, which no other version has
	// Created and Count are the Created and Version of the record that it left. A delete has neither.
	Created, Count uint64
	// OfKey names the key's version before this one, and OfShard the one before of any key.
	OfKey, OfShard Link
	// Write is the request that left it. For a transaction it only shows the effect, and an add as a Put of its sum.
	Write Request
	Part  *Part // nil unless a transaction left it
}

// Transaction returns the id of the transaction that left the version. A write by itself is a transaction.
func (v *Version) Transaction() wire.Hash {
	if v.Part != nil {
		return v.Part.Path.Root(v.actionLeaf())
	}
	return v.Write.Digest()
}

// Signed reports whether its writer has signed for it, in this union or in one that this succeeds.
func (v *Version) Signed(c *charter.Checker) bool {
	return hasEverSigned(c, v.Write.Client, v.Transaction(), v.Write.Signature)
}

// Link returns the link that names the version.
func (v *Version) Link() Link {
	return Link{v.Revision, v.Index, v.Position, VersionHash(v.Append(nil))}
}

// Record returns the record that the version left.
func (v *Version) Record() Record { return v.record(v.Link().Hash) }

func (v *Version) record(hash wire.Hash) Record {
	c := Record{Revision: v.Revision, Index: v.Index, Position: v.Position, History: hash, Writer: v.Write.Client}
	if v.Write.Op == Put {
		c.Version, c.Created, c.Value, c.Size = v.Count, v.Created, v.Write.Value, v.Write.Size
	}
	return c
}

// VersionHash returns the hash of an encoded version, which is also its leaf under its entry's [Outcome.Root].
func VersionHash(encoded []byte) wire.Hash { return merkle.Leaf(encoded) }

// Append appends the version's encoding.
func (v *Version) Append(b []byte) []byte {
	b = wire.AppendUint(append(b, versionTag), v.Revision)
	b = wire.AppendUint(wire.AppendUint(b, v.Index), v.Position)
	b = wire.AppendUint(wire.AppendUint(b, v.Created), v.Count)
	if b = v.OfShard.Append(v.OfKey.Append(b)); v.Part != nil {
		return v.appendPart(b)
	}
	return v.Write.Append(b)
}

// Read decodes the version. Revisions fall along a key's chain. The shard's chain is in the ledger's
// order, which the revisions of transactions across shards need not follow.
func (v *Version) Read(r *wire.Reader) {
	if r.Byte() != versionTag {
		r.Fail("not a version")
	}
	v.Revision, v.Index, v.Position = r.UintBelow(EndOfTime), r.UintBelow(maxNumber), r.Uint32()
	v.Created, v.Count = r.UintBelow(EndOfTime), r.Uint()
	v.OfKey.Read(r)
	v.OfShard.Read(r)
	if v.Part = nil; bytes.HasPrefix(r.Rest(), []byte{actionTag}) {
		v.readPart(r)
	} else {
		v.Write.Read(r)
	}
	if v.Write.Op != Put && v.Write.Op != Delete || v.OfKey.Revision >= v.Revision || v.OfShard.Index > v.Index {
		r.Fail("a version that is no write, or names a later one")
	}
}

// ParseVersion decodes a version, which keeps b. It checks no signature: see [Version.Signed].
func ParseVersion(b []byte) (*Version, error) {
	v, r := new(Version), wire.NewReader(b)
	if v.Read(r); r.Done() != nil {
		return nil, fmt.Errorf("version: %w", r.Err())
	}
	return v, nil
}

// A Link names a version, and says where to find it. The zero Link says that there is none.
type Link struct {
	Revision uint64
	Index    uint64
	Position uint32
	Hash     wire.Hash
}

// Append appends the link's encoding.
func (l Link) Append(b []byte) []byte {
	if b = wire.AppendUint(b, l.Revision); l.Revision == 0 {
		return b
	}
	return append(wire.AppendUint(wire.AppendUint(b, l.Index), l.Position), l.Hash[:]...)
}

// Read decodes the link.
func (l *Link) Read(r *wire.Reader) {
	if *l = (Link{Revision: r.UintBelow(EndOfTime)}); l.Revision != 0 {
		l.Index, l.Position, l.Hash = r.UintBelow(maxNumber), r.Uint32(), r.Hash()
	}
}

// Open decodes the version that the link names, which keeps b.
func (l Link) Open(b []byte) (*Version, error) {
	v, err := ParseVersion(b)
	if err == nil && l != (Link{v.Revision, v.Index, v.Position, VersionHash(b)}) {
		return nil, errors.New("it is not the version that the link names")
	}
	return v, err
}

// Heads are the newest versions of a key, a delete included, and of its shard. Whoever signs
// them signs for all the history behind them.
type Heads struct{ OfKey, OfShard Link }
