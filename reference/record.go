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
	Position uint32     // which of that entry's requests, or at least MaxRequests if it was a transaction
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
func ParseRecord(value []byte) (Record, error) {
	k, err := ParseKeyState(value)
	return k.Record, err
}

// A KeyState is a key's record and its lock. They share an item of the trie, so a call on one key looks up nothing more for the lock.
type KeyState struct {
	Record
	Mode    Mode
	Settled Time // while it is pending, the revision through which its versions are complete
	holders uint32

	awaitedUntil Time // or 0 (awaited.go)
}

// IsPending reports whether a transaction may yet write the key at a revision that has already passed.
func (k *KeyState) IsPending() bool { return k.Mode >= Adding }

// append appends nothing for a key that has neither a record nor a lock.
func (k *KeyState) append(b []byte) []byte {
	if k.Revision != 0 || k.holders > 0 {
		b = k.Append(b)
	}
	if k.holders > 0 {
		b = wire.AppendUint(wire.AppendUint(append(b, byte(k.Mode)), k.holders), k.Settled)
	}
	if k.holders > 0 && k.awaitedUntil != 0 {
		b = wire.AppendUint(b, k.awaitedUntil)
	}
	return b
}

// ParseKeyState is ParseRecord with the lock.
func ParseKeyState(value []byte) (k KeyState, err error) {
	if len(value) == 0 {
		return k, nil
	}
	r := wire.NewReader(value)
	if k.Read(r); len(r.Rest()) > 0 {
		k.Mode, k.holders, k.Settled = Mode(r.UintBelow(uint64(Exclusive)+1)), r.Uint32(), Time(r.UintBelow(EndOfTime))
	}
	if len(r.Rest()) > 0 {
		k.awaitedUntil = Time(r.Uint())
	}
	if r.Done() != nil {
		return KeyState{}, fmt.Errorf("record: %w", r.Err())
	}
	return k, nil
}
