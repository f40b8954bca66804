package server

import (
	"slices"

	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

var _ replica.Keeper = (*keeper)(nil)

// keeper is the shard's records as its own replica uses them.
type keeper struct {
	*storage.State
	shard *shard
	// The values beside the input being stepped. There are none in a replay after
	// a restart, which finds them stored.
	requests []replica.Request
	values   [][]byte
	next     int
	leads    bool          // they are from clients, and not from the leader
	stored   []storedValue // by this step
}

type storedValue struct {
	index uint64
	value []byte
}

// Appended stores the value of a write. Writes enter the log in their input's order.
func (k *keeper) Appended(index uint64, put replica.Request) {
	k.ExpectChange(put.Key)
	for ; k.next < len(k.requests); k.next++ {
		if q := &k.requests[k.next]; q.Op == replica.Put && q.Value == put.Value {
			k.PutValue(index, k.values[k.next])
			if k.leads { // and so answers reads
				k.CacheValue(put.Key, index, k.values[k.next])
			}
			k.stored = append(k.stored, storedValue{index, k.values[k.next]})
			return
		}
	}
}

// passOn returns the value at an index, for an append. Most follow at once on the
// write, and need not ask the disk.
func (k *keeper) passOn(index uint64) ([]byte, error) {
	for _, v := range slices.Backward(k.stored) {
		if v.index == index {
			return v.value, nil
		}
	}
	return k.Logged(index)
}

// Versioned stores a version.
func (k *keeper) Versioned(revision, replaced uint64, version []byte) {
	k.PutVersion(revision, replaced, version)
}

// GaveUp sets a write aside.
func (k *keeper) GaveUp(index uint64, write replica.Request) { k.SetAsideWrite(index, &write) }

// Strode stores a stride, and its prints.
func (k *keeper) Strode(end uint64, stride replica.Stride, prints replica.PrintRow) {
	k.PutStride(end, stride)
	k.PutPrints(end, prints)
}

// Rooted stores a root.
func (k *keeper) Rooted(index uint64, root wire.Hash, newest replica.Link) error {
	return k.Keep(index, root, newest)
}

// Discarded gives up the records. Those that the log still needs go when it does. But a holder's are kept for now (oldlog.go).
func (k *keeper) Discarded() error {
	k.shard.forgetIndexes()
	if old := k.shard.old; old != nil && !k.HasFallback() {
		return k.GiveWay(old.append(nil))
	}
	return k.Reset()
}

// GaveWay keeps the records as a fallback, and starts from nothing.
func (k *keeper) GaveWay(state []byte) error {
	k.shard.forgetIndexes()
	return k.GiveWay(state)
}

// FellBack goes back to the fallback.
func (k *keeper) FellBack() error {
	k.shard.forgetIndexes()
	return k.FallBack()
}

// forgetIndexes drops all that goes by the indexes of a Raft log which is being replaced.
func (s *shard) forgetIndexes() {
	s.snapshot, s.deadBy, s.droppedTo = snapshot{}, 0, 0
	s.descent, s.stridesPassed, s.stridesDroppedTo = descent{}, 0, 0
	s.attesting.own, s.attesting.next = nil, replica.Point{}
	s.peers[0].attester, s.peers[1].attester = attester{}, attester{}
	s.printsFetch = printsFetch{}
	s.n.witness.ForgetCommits(s.id)
}

func (s *shard) value(index uint64) []byte {
	value, err := s.state.Value(index)
	if err != nil {
		s.n.fail(err)
	}
	return value
}
