package reference

import (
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
}

var headerKey = kindHeader.mark(wire.Hash{})

func (h *header) append(b []byte) []byte {
	b = wire.AppendUint(h.point.Append(b), h.clock)
	b = append(wire.AppendCount(b, h.charter), h.charterHash[:]...)
	b = h.newest.Append(wire.AppendCount(b, h.era))
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, h.memos.first), h.memos.next), h.memos.oldest)
}

func (h *header) read(r *wire.Reader) {
	h.point.Read(r)
	h.clock = Time(r.UintBelow(EndOfTime))
	h.charter, h.charterHash, h.era = int(r.UintBelow(maxCharter)), r.Hash(), int(r.UintBelow(maxCharter))
	h.newest.Read(r)
	h.memos = queue{first: r.Uint(), next: r.Uint(), oldest: Time(r.UintBelow(EndOfTime))}
}

// A Summary says where in its ledger a state stands.
type Summary struct {
	Point  Point
	Clock  Time
	Newest Link // the shard's newest version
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
	return Summary{h.point, h.clock, h.newest}, r.Done()
}
