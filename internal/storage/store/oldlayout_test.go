package store_test

import (
	"slices"
	"testing"
)

// A copy that has run every entry files its versions as the programs of rules 4 did.
func TestAFillKeepsTheOldLayoutWhileTheFirmsMayGoBack(t *testing.T) {
	filings := func(s *server) (keys []string) {
		s.commit()
		orPanic(s.disk.Scan([]byte{'r'}, []byte{'r' + 1}, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		}))
		return keys
	}
	u := newTruth()
	u.put(0, 50, 10)
	u.put(0, 50, 10)
	supplier := u.newServer().follow(u.last())
	supplier.tidy()
	for _, mayGoBack := range []bool{true, false} {
		s := u.newServer()
		if mayGoBack {
			s.store.Downgrade()
		}
		s.FillTo(supplier.Final())
		s.fetch(supplier)
		s.checkCheckpoint(t, s.Final().Checkpoint)
		if got, old := filings(s), filings(supplier); len(old) == 0 || slices.Equal(got, old) != mayGoBack {
			t.Errorf("with mayGoBack %t, the rows by revision are %q, and were %q", mayGoBack, got, old)
		}
	}
}
