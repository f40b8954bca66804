package reference

import (
	"cmp"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// The header is the state that belongs to no key. It lies under the root, so the root alone is enough to open a machine.
type header struct {
	point       Point
	clock       Time
	charter     int
	charterHash wire.Hash
	era         int
	newest      Link // the shard's newest version
	memos       queue

	// These two are left out until the shard has taken part in a transaction.
	unsettled uint64 // the proposal of the oldest that is unfinished, or 0
	kept      queue

	leapt Time // by how much the clock has leapt while there were memos. It is left out while it and eraOpened are 0
	// eraOpened is the members' time when the era began, or noTime until an entry has one. It is 0, and left out, for an era that began under earlier rules.
	eraOpened Time
	// restored is the last base that a `recover` has named under the fourth rules or later. It is left out while it is 0.
	restored uint64
	// inherited is the highest revision that may have come from another source of time than the present one (floors.go). It is left out while it is 0.
	inherited Time
	// fences counts those in the state (fence.go), so that no write looks for them in vain. It is left out while it is 0.
	fences uint64
}

// noTime is the time of an entry whose leader does not know the union's time.
const noTime Time = 1

var headerKey = kindHeader.mark(wire.Hash{})

func (h *header) append(b []byte) []byte {
	b = wire.AppendUint(h.point.Append(b), h.clock)
	b = append(wire.AppendCount(b, h.charter), h.charterHash[:]...)
	b = h.newest.Append(wire.AppendCount(b, h.era))
	tail := []uint64{uint64(h.leapt), uint64(h.eraOpened), h.restored, uint64(h.inherited), h.fences}
	for len(tail) > 0 && tail[len(tail)-1] == 0 {
		tail = tail[:len(tail)-1]
	}
	if b = h.memos.append(b); h.unsettled == 0 && h.kept.next == 0 && len(tail) == 0 {
		return b
	}
	b = h.kept.append(wire.AppendUint(b, h.unsettled))
	for _, n := range tail {
		b = wire.AppendUint(b, n)
	}
	return b
}

func (h *header) read(r *wire.Reader) {
	h.point.Read(r)
	h.clock = Time(r.UintBelow(EndOfTime))
	h.charter, h.charterHash, h.era = int(r.UintBelow(maxCharter)), r.Hash(), int(r.UintBelow(maxCharter))
	h.newest.Read(r)
	if h.memos = readQueue(r); len(r.Rest()) > 0 {
		h.unsettled, h.kept = r.UintBelow(EndOfTime), readQueue(r)
	}
	if len(r.Rest()) > 0 {
		h.leapt = Time(r.UintBelow(uint64(h.clock) + 1))
	}
	if len(r.Rest()) > 0 {
		h.eraOpened = Time(r.UintBelow(EndOfTime))
	}
	if len(r.Rest()) > 0 {
		h.restored = r.UintBelow(maxNumber)
	}
	if len(r.Rest()) > 0 {
		h.inherited = Time(r.UintBelow(EndOfTime))
	}
	if len(r.Rest()) > 0 {
		h.fences = r.UintBelow(maxNumber)
	}
}

// A Summary says where in its ledger a state stands.
type Summary struct {
	Point      Point
	Clock      Time
	Newest     Link // the shard's newest version
	Unfinished []Unfinished
}

// Summarize reads the summary of the state under a root. Unlike [Open], it needs neither the charter nor the rules.
func Summarize(src trie.Source, root trie.Ref) (Summary, error) {
	found, err := trie.Lookup(src, root, headerKey)
	if err != nil {
		return Summary{}, err
	}
	var h header
	r := wire.NewReader(found.Value)
	h.read(r)
	unfinished, malformed := parseUnfinished(joinParts(func(n int) []byte {
		found, err = trie.Lookup(src, root, partKey(unfinishedKey, n))
		return found.Value
	}))
	return Summary{h.point, h.clock, h.newest, unfinished}, cmp.Or(r.Done(), err, malformed)
}
