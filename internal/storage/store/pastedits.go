package store

import (
	"sort"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A copy remembers an edit for editsFor by the shard's clock, and at most mostEdits of them. A client's doubt comes after a second or two.
const editsFor, mostEdits = 3 * time.Second, 1 << 16

// What has had its time is forgotten only so often, since to look at the oldest costs more than to note the newest.
const trimEvery = 250 * time.Millisecond

// pastEdits are the last that the open machine has made. They give a key's record at a recent entry with no read of the disk.
// They go by the trie alone, so no version that a fill has brought bears on them.
type pastEdits struct {
	list      []pastEdit // oldest first
	knownFrom uint64     // none is missing of any entry after this one
	trimmedAt reference.Time
}

type pastEdit struct {
	reference.Edit
	index uint64
	clock reference.Time
}

func (p *pastEdits) note(o *reference.Outcome) {
	for _, edit := range o.Edits {
		p.list = append(p.list, pastEdit{edit, o.Point.Index, o.Clock})
	}
	if len(p.list) <= mostEdits && o.Clock.Sub(p.trimmedAt) < trimEvery {
		return
	}
	p.trimmedAt = o.Clock
	for len(p.list) > mostEdits || len(p.list) > 0 && o.Clock.Sub(p.list[0].clock) > editsFor {
		p.knownFrom, p.list[0] = p.list[0].index, pastEdit{}
		p.list = p.list[1:]
	}
	if len(p.list) == 0 {
		p.list = nil
	}
}

// Overtaken returns the record that a key had just after an entry, if a later entry has edited it and the copy still remembers that.
func (c *Copy) Overtaken(key []byte, index uint64) (record reference.Record, ok bool) {
	if !c.openMachine() || index < c.pastEdits.knownFrom {
		return record, false
	}
	list, inTrie := c.pastEdits.list, reference.RecordKey(key)
	for i := sort.Search(len(list), func(i int) bool { return list[i].index > index }); i < len(list); i++ {
		if list[i].Key == inTrie {
			record, err := reference.ParseRecord(list[i].Before)
			return record, err == nil
		}
	}
	return record, false
}
