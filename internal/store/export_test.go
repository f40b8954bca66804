package store

// Downgrade has a store write what the programs of rules 4 did.
func (s *Store) Downgrade() {
	s.hasEarlierFormat = true
	s.disk.Set([]byte{rowFormat}, []byte(earlierFormat))
}

// StaleHints returns how often a read has lacked a hint, or had a wrong one.
func (c *Copy) StaleHints() uint64 { return c.staleHints }
