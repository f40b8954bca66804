package store

import (
	"hash/crc32"
	"slices"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A copy remembers a hold for holdsFor after its end, by the shard's clock, and at most mostHolds of them.
const holdsFor, mostHolds = 10 * time.Second, 1 << 16

// holds say when keys have lately been locked for writing. The state has no trace of a lock that has ended,
// so without them a witness would have to replay a segment for each answer that it is asked about.
type holds struct {
	began     map[uint64]uint64 // the entry that prepared each unfinished transaction, by proposal
	ended     []hold            // oldest first
	knownFrom uint64            // none that is missing has ended in this entry or later; 0 if no entry has run
}

// A hold lasts from one entry until just before another.
type hold struct {
	checksum uint32 // of the key
	from, to uint64
	endedAt  reference.Time
}

// noteHolds takes an entry's outcome, while the copy still has the transactions that it has finished.
func (c *Copy) noteHolds(o *reference.Outcome) {
	h, index := &c.holds, o.Point.Index
	if h.knownFrom == 0 {
		h.began, h.knownFrom = map[uint64]uint64{}, index
	}
	for _, p := range o.Prepared {
		h.began[p.Proposal] = index
	}
	for _, proposal := range o.Finished {
		if p := c.prepared(proposal); p.Step != nil {
			for _, need := range p.Txn.Needs(c.store.checker.Charter(), c.shard) {
				if need.Mode >= reference.Adding {
					h.ended = append(h.ended, hold{crc32.ChecksumIEEE(need.Key), h.began[proposal], index, o.Clock})
				}
			}
		}
		delete(h.began, proposal)
	}
	for len(h.ended) > mostHolds || len(h.ended) > 0 && o.Clock.Sub(h.ended[0].endedAt) > holdsFor {
		h.knownFrom, h.ended = h.ended[0].to+1, h.ended[1:]
	}
	if len(h.ended) == 0 {
		h.ended = nil
	}
}

// MayHaveBeenPending reports whether a transaction may have held a key for writing, just after an entry that the copy has run.
// If not, none did. If so, only a replay can tell.
func (c *Copy) MayHaveBeenPending(key []byte, index uint64) bool {
	h, checksum := &c.holds, crc32.ChecksumIEEE(key)
	if !c.openMachine() || index != c.ran.Index && (h.knownFrom == 0 || index+1 < h.knownFrom) {
		return true
	}
	for _, ended := range slices.Backward(h.ended) {
		if ended.to <= index {
			break
		}
		if ended.checksum == checksum && ended.from <= index {
			return true
		}
	}
	now, err := c.machine.KeyState(key)
	return err != nil || now.IsPending() && slices.ContainsFunc(c.machine.Unfinished(), func(u reference.Unfinished) bool {
		return h.began[u.Proposal] <= index && c.mayWrite(u.Proposal, key)
	})
}

func (c *Copy) mayWrite(proposal uint64, key []byte) bool {
	p := c.prepared(proposal)
	return p.Step == nil || slices.ContainsFunc(p.Txn.Needs(c.store.checker.Charter(), c.shard), func(n reference.Need) bool {
		return n.Mode >= reference.Adding && slices.Equal(n.Key, key)
	})
}
