package store

import (
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// Downgrade has a store write what the programs of rules 4 did.
func (s *Store) Downgrade() {
	s.hasEarlierFormat = true
	s.disk.Set([]byte{rowFormat}, []byte(earlierFormat))
}

// StaleHints returns how often a read has lacked a hint, or had a wrong one.
func (c *Copy) StaleHints() uint64 { return c.stale.nodes + c.stale.records }

// PreparedInMemory returns how many transactions of stored segments the copy keeps in memory.
func (c *Copy) PreparedInMemory() int { return len(c.stillPrepared) }

// MisplaceNodes makes the hints in all branches wrong, as the disk's collector would.
func (c *Copy) MisplaceNodes() {
	for _, l := range c.loadSubtrees([]trie.Ref{c.stored.ref}, true) {
		if l.Children != nil {
			for i := range l.Children {
				l.Children[i].Hint++
			}
			c.writeNode(l.ref.Place, l.Node, disk.Brief)
		}
	}
}

// Salt returns the salt of a version's value, for as long as the version is kept.
func (c *Copy) Salt(l reference.Link) (salt [reference.SaltSize]byte, ok bool) {
	v, row, _ := c.version(l)
	copy(salt[:], row)
	return salt, v != nil
}
