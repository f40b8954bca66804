package store

import (
	"bytes"
	"fmt"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// CheckIndex checks the invariant of index.go for every stored record. It is given all versions that there are, true or invented.
func (c *Copy) CheckIndex(versionOf func(reference.Link) []byte) (breach error) {
	_, err := trie.Walk(source{c}, c.stored.ref, wire.Hash{}, func(item *trie.Item) bool {
		record, _ := reference.ParseRecord(item.Value)
		v, err := record.Link().Open(versionOf(record.Link()))
		if err != nil || reference.RecordKey(v.Write.Key) != item.Key {
			return true // no proof can rest on it
		}
		if _, slot := c.seekByKey(v.Write.Key, v.Revision, v.Revision); slot == 0 {
			breach = fmt.Errorf("the index by key lacks the record of %q", v.Write.Key)
		}
		filed := versionRow(c.get(rowVersion, c.storedSlot(record.Link()))).encoded()
		if v.Revision > c.compacted && !bytes.Equal(filed, v.Append(nil)) {
			breach = fmt.Errorf("the index by revision lacks the record of %q", v.Write.Key)
		}
		return breach == nil
	})
	c.store.fail(err)
	return breach
}
