package store

import (
	"fmt"

	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// CheckIndex checks the invariant of index.go for every stored record. It is given all versions that there are, true or invented.
func (c *Copy) CheckIndex(versionOf func(reference.Link) []byte) (breach error) {
	_, err := triewalk.From(source{c}, c.stored.ref, wire.Hash{}, func(item *trie.Item) bool {
		record, _ := reference.ParseRecord(item.Value)
		v, err := record.Link().Open(versionOf(record.Link()))
		if err != nil || reference.RecordKey(v.Write.Key) != item.Key {
			return true // no proof can rest on it
		}
		if c.store.get(c.byKey(v.Write.Key, v.Revision)) == nil {
			breach = fmt.Errorf("the index by key lacks the record of %q", v.Write.Key)
		}
		if v.Revision > c.compacted && c.verifiedSlot(record.Link()) == 0 {
			breach = fmt.Errorf("the index by revision lacks the record of %q", v.Write.Key)
		}
		return breach == nil
	})
	c.store.fail(err)
	return breach
}
