package witness

import (
	"hash/crc32"

	"quayside.example/ledgerwatch/replica"
)

// RecentKeys are keys that a stream has been asked to read since its last checkpoint.
// They follow from the stream alone, so a server and its witnesses have the same, and
// a feed can name one by its slot. Keys are otherwise half of all audit traffic.
type RecentKeys struct{ slots *[recentSlots]recentKey }

// A recentKey fills one line of the processor's cache. Longer keys are always inlined.
type recentKey struct {
	length byte
	bytes  [63]byte
}

const recentSlots = 64

func slotOf(key []byte) byte { return byte(crc32.ChecksumIEEE(key) % recentSlots) }

// Note takes in an input, once that has been fed.
func (k *RecentKeys) Note(in *replica.Input) {
	for i := range in.Requests {
		q := &in.Requests[i]
		if q.Op != replica.Get || len(q.Key) > len(recentKey{}.bytes) {
			continue
		}
		if k.slots == nil {
			k.slots = new([recentSlots]recentKey)
		}
		slot := &k.slots[slotOf(q.Key)]
		slot.length = byte(copy(slot.bytes[:], q.Key))
	}
}

// Forget is called at each checkpoint.
func (k *RecentKeys) Forget() { k.slots = nil }

// at returns the key in a slot, which may be empty, until the next Note.
func (k RecentKeys) at(slot byte) []byte {
	if k.slots == nil {
		return nil
	}
	return k.slots[slot].bytes[:k.slots[slot].length]
}
