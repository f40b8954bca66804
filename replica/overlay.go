package replica

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An overlay holds the writes applied since the root, so at most RootEvery records.
// Most keys are not in it, and a byte of each shows that without a look at the records.
type overlay struct {
	tags    []byte
	records []trie.Record
}

func tagOf(key wire.Hash) byte { return key[16] }

func (o *overlay) find(key wire.Hash) *trie.Record {
	for i := 0; ; i++ {
		skip := bytes.IndexByte(o.tags[i:], tagOf(key))
		if skip < 0 {
			return nil
		}
		if i += skip; o.records[i].Key == key {
			return &o.records[i]
		}
	}
}

func (o *overlay) set(record trie.Record) {
	if old := o.find(record.Key); old != nil {
		*old = record
	} else {
		o.tags, o.records = append(o.tags, tagOf(record.Key)), append(o.records, record)
	}
}

func (o *overlay) clear() { o.tags, o.records = o.tags[:0], o.records[:0] }

// sorted returns a copy of the records, in order of key.
func (o *overlay) sorted() []trie.Record {
	list := slices.Clone(o.records)
	slices.SortFunc(list, trie.Compare)
	return list
}
