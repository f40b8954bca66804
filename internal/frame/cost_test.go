package frame

import (
	"runtime"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// An empty value takes one byte of a frame, and an empty entry of the Raft log two, but each takes dozens in memory. This
// test counts what the whole process allocates, so it must run alone.
func TestNoParcelCostsMuchMemoryToDecode(t *testing.T) {
	c, private := chartertest.New(4, 4, 1, 1)
	checker, seats := chain.NewChecker(c), c.Seats(0)
	entry := (&replica.Message{Type: replica.Append, Seat: 1, Entries: make([]replica.LogEntry, replica.MaxRequests)}).Append(nil)
	for _, items := range []int{4096, chain.MaxPoints} {
		p := &Parcel{Seal: new(chain.Parcel)}
		for i := range uint64(items) {
			p.Seal.Points = append(p.Seal.Points, chain.Point{Number: 1, Position: 1 + i, Digest: wire.Sum(entry)})
			p.Items = append(p.Items, Item{Entry: entry, Values: make([][]byte, replica.MaxRequests)})
		}
		chain.Signer{Member: seats[0], Union: c.Union(), Key: private[seats[0]]}.Seal(chain.Incarnation{1}, []*chain.Parcel{p.Seal})
		b, _ := Encode(checker, p)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Decode(checker, seats[0], seats[1], b)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 48<<20 || items == 4096 && err != nil {
			t.Errorf("a parcel of %d items in %d MiB took %d MiB to decode: %v", items, len(b)>>20, used>>20, err)
		}
	}
}
