package reference

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A Record is what the state holds for one key. The zero Record is that of a key that has never been
// written. A deleted key keeps a tombstone, which has only the first five fields.
type Record struct {
	Revision uint64     // of the last write
	Index    uint64     // the entry that wrote it
	Position uint32     // which of that entry's requests
	History  wire.Hash  // the hash of the version that it left
	Writer   charter.ID // the client that signed it

	Version uint64    // the number of writes since the key was created, that one included
	Created uint64    // the revision of the write that created it
	Value   wire.Hash // the digest of the value
	Size    uint32    // the length of the value's data
}

// Exists reports whether the key has a value: the record is neither zero nor a tombstone.
func (c *Record) Exists() bool { return c.Version != 0 }

// Deleted reports whether the record is a tombstone.
func (c *Record) Deleted() bool { return c.Revision != 0 && c.Version == 0 }

// Link returns the link to the key's newest version.
func (c *Record) Link() Link { return Link{c.Revision, c.Index, c.Position, c.History} }

// Holds reports whether v is the record's value.
func (c *Record) Holds(v Value) bool { return c.Exists() && v.matches(c.Value, c.Size) }

// Append appends the record's encoding.
func (c *Record) Append(b []byte) []byte {
	if b = c.Link().Append(b); c.Revision == 0 {
		return b
	}
	if b = wire.AppendUint(wire.AppendUint(b, c.Writer), c.Version); !c.Exists() {
		return b
	}
	return wire.AppendUint(append(wire.AppendUint(b, c.Created), c.Value[:]...), c.Size)
}

// Read decodes the record.
func (c *Record) Read(r *wire.Reader) {
	var l Link
	l.Read(r)
	*c = Record{Revision: l.Revision, Index: l.Index, Position: l.Position, History: l.Hash}
	if c.Revision != 0 {
		c.Writer, c.Version = charter.ID(r.Uint32()), r.Uint()
	}
	if c.Exists() {
		c.Created, c.Value, c.Size = r.UintBelow(EndOfTime), r.Hash(), uint32(r.UintBelow(MaxValue+1))
	}
}

// RecordKey returns the key in the trie of a key's record.
func RecordKey(key []byte) wire.Hash { return kindRecord.mark(wire.Sum(key)) }

// IsRecordKey reports whether a key in the trie is that of a record.
func IsRecordKey(key wire.Hash) bool { return kind(key[0]>>4) == kindRecord }

// ParseRecord decodes the value in the trie under a [RecordKey]. No value is the zero Record.
func ParseRecord(value []byte) (c Record, err error) {
	if len(value) == 0 {
		return Record{}, nil
	}
	r := wire.NewReader(value)
	if c.Read(r); r.Done() != nil {
		return Record{}, fmt.Errorf("record: %w", r.Err())
	}
	return c, nil
}
