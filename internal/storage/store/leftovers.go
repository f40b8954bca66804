package store

import (
	"bytes"
	"iter"

	"quayside.example/ledgerwatch/reference"
)

// EntriesAbove yields, without their values, all entries above an index that may have been final: first those of the line, in order,
// and then those that were set aside where the copy knows of no other.
func (c *Copy) EntriesAbove(index uint64) iter.Seq[*reference.Entry] {
	return func(yield func(*reference.Entry) bool) {
		for _, s := range c.line {
			for i := max(s.after.Index, index) + 1; i <= s.last.Index; i++ {
				if row := c.entryRow(i); row == nil || !yield(row.Entry) {
					return
				}
			}
		}
		c.store.scan(numbered(c.prefix(rowAside), max(index, c.ran.Index)+1), c.end(rowAside), func(_, b []byte) bool {
			row := c.decodeEntry(bytes.Clone(b))
			return row != nil && (c.hasEntry(row.Index) || yield(row.Entry))
		})
	}
}

// Err is [Store.Err].
func (c *Copy) Err() error { return c.store.Err() }
