package store

import "quayside.example/ledgerwatch/internal/storage/disk"

// WalkMany calls a function that makes a [Copy.Walk] in each of many shards, best in their order, and runs no entry.
func (s *Store) WalkMany(walks func()) {
	s.fail(disk.ScanMany(s.disk, func(r disk.Reader) {
		s.walking = r
		walks()
		s.walking = nil
	}))
}

// scanKeys is scan for the index by key, which no walk changes.
func (s *Store) scanKeys(lo, hi []byte, each func(key, row []byte) bool) {
	if s.walking == nil {
		s.scan(lo, hi, each)
		return
	}
	s.fail(s.walking.Scan(lo, hi, func(key, row []byte) bool { return s.err == nil && each(key, row) }))
}
