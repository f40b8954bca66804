package export_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/replica"
)

// An import gets a key's versions newest first, and merges them a batch at a time. Here the first batch fills the
// record. Wherever that batch ends, what is kept must verify.
func TestBugImportedHistoryOfABusyKeyGetsAGap(t *testing.T) {
	knownbug.Open(t, "W9", "a history of true versions does not verify: a version has been removed")
	c, keys := chartertest.New(4, 4, 1, 1)
	writer := c.Clients()[0]
	signer := chain.Signer{Member: writer, Union: c.Union(), Key: keys[writer]}
	var versions []*replica.Version
	for last := (replica.Link{}); len(versions) < 4000; {
		v := &replica.Version{Revision: last.Revision + 1, OfKey: last, OfShard: last, Write: replica.Request{Op: replica.Put, Client: writer, Key: []byte("k")}}
		together := []*replica.Request{&v.Write}
		for range 100 * (len(versions) % 2) { // a write that is signed with others has a longer signature
			together = append(together, &replica.Request{Op: replica.Put, Client: writer, Key: []byte("other")})
		}
		replica.SignWrites(signer, together)
		versions, last = append(versions, v), v.Link()
	}
	slices.Reverse(versions)

	for newest := range 12 {
		for batch := 3900; batch < 3902; batch++ {
			history, _ := export.Imported{}.Merge(export.PastOf(c, versions[newest:batch]...))
			history, _ = history.Merge(export.PastOf(c, versions[batch:]...))
			if _, err := history.Check(c); err != nil {
				t.Fatalf("a history of true versions does not verify: %v", err)
			}
		}
	}
}
