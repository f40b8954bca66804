package store

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/wire"
)

// The first bytes of keys. The package comment says what each row holds.
const (
	rowFormat     = 'x'
	rowLog        = 'a'
	rowState      = 's'
	rowEntry      = 'c'
	rowAside      = 'o'
	rowFinal      = 'h'
	rowRoot       = 't'
	rowNode       = 'b'
	rowValue      = 'v'
	rowVersion    = 'w'
	rowByRevision = 'r'
	rowByKey      = 'k'
	rowHeld       = 'p'
	rowFill       = 'f'
	rowGarbage    = 'g'
	rowRenewal    = 'u'
)

// rowsOfCopy are the kinds of row that belong to a shard.
var rowsOfCopy = [...]byte{rowState, rowEntry, rowAside, rowFinal, rowRoot, rowNode, rowValue, rowVersion, rowByRevision, rowByKey, rowHeld, rowFill, rowGarbage, rowRenewal}

func numbered(key []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(key, n) }

func logKey(number uint64) []byte { return numbered([]byte{rowLog}, number) }

// prefix returns the beginning of the copy's keys of one kind, and end a key above them all.
func (c *Copy) prefix(kind byte) []byte { return c.appendPrefix(make([]byte, 0, 24), kind) }

func (c *Copy) end(kind byte) []byte {
	return binary.BigEndian.AppendUint32([]byte{kind}, uint32(c.shard)+1)
}

func (c *Copy) appendPrefix(b []byte, kind byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, kind), uint32(c.shard))
}

// key returns the key of a numbered row. Like the keys of versions, it is valid only until the next is made.
func (c *Copy) key(kind byte, number uint64) []byte {
	s := c.store
	s.key = numbered(c.appendPrefix(s.key[:0], kind), number)
	return s.key
}

func (c *Copy) get(kind byte, number uint64) []byte { return c.store.get(c.key(kind, number)) }

func (c *Copy) set(kind byte, number uint64, row []byte) { c.store.disk.Set(c.key(kind, number), row) }

func (c *Copy) remove(kind byte, number uint64) { c.store.disk.Delete(c.key(kind, number)) }

// scanFrom visits the numbered rows of a kind from one number on, until each returns false.
func (c *Copy) scanFrom(kind byte, number uint64, each func(row []byte) bool) {
	c.store.scan(numbered(c.prefix(kind), number), c.end(kind), func(_, row []byte) bool { return each(row) })
}

func (s *Store) get(key []byte) []byte {
	if s.err != nil {
		return nil
	}
	row, err := s.disk.Get(key)
	s.fail(err)
	return row
}

func (s *Store) scan(lo, hi []byte, each func(key, row []byte) bool) {
	s.fail(s.disk.Scan(lo, hi, func(key, row []byte) bool { return s.err == nil && each(key, row) }))
}

// decode reads a row that must be there, and reports whether it was sound.
func (c *Copy) decode(what string, row []byte, read func(*wire.Reader)) bool {
	r := wire.NewReader(row)
	read(r)
	if r.Done() != nil {
		c.damaged(what)
	}
	return r.Err() == nil
}

func (c *Copy) damaged(what string) { c.store.fail(c.damage(what)) }

func (c *Copy) damage(what string) error {
	return disk.Damage("%s of shard %d is missing or wrong", what, c.shard)
}

// maxList bounds the lists and strings in rows, which the length of the row does already.
const maxList = 1 << 30

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = wire.AppendUint(b, n)
	}
	return b
}

func readNumbers(r *wire.Reader, numbers ...*uint64) {
	for _, n := range numbers {
		*n = r.Uint()
	}
}
