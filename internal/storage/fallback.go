package storage

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A replica that gives way after a fork keeps its records as a fallback while it is refilled. Both histories use the same
// revisions, so a shard has two halves of the rows that go by revision, and turns from one to the other. Trie nodes never collide.

// otherHalf is added to a shard's number in the keys of its second half.
const otherHalf = charter.MaxShards

// halfOf returns the number that stands for a shard in the keys of its present values, versions and strides.
func halfOf(r Reader, shard charter.Shard) (charter.Shard, error) {
	turned, err := r.Get(halfKey(shard))
	if turned != nil {
		shard += otherHalf
	}
	return shard, err
}

// A fallback is what a State needs to go back to its other half.
type fallback struct {
	latest  keptRoot
	newest  replica.Link
	high    uint64
	replica []byte
}

func (f *fallback) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendUint(f.newest.Append(f.latest.append(b)), f.high), f.replica)
}

func (f *fallback) read(r *wire.Reader) {
	f.latest.read(r)
	f.newest.Read(r)
	f.high, f.replica = r.Uint(), r.Bytes(len(r.Rest()))
}

func (s *State) loadFallback() (f fallback, err error) {
	found, err := decode(s.disk, fallbackKey(s.shard), f.read)
	if err == nil && !found {
		err = damaged(fallbackKey(s.shard), errors.New("there is no fallback"))
	}
	return f, err
}

// HasFallback reports whether records are kept that [State.FallBack] would go back to.
func (s *State) HasFallback() bool { return s.hasFallback }

// GiveWay is [State.Reset], but keeps the records as a fallback, together with the state of their replica.
func (s *State) GiveWay(replicaState []byte) error {
	if err := s.DropFallback(); err != nil {
		return err
	}
	s.abandonFetch()
	s.dropSpareVersions()
	s.disk.Set(fallbackKey(s.shard), (&fallback{s.latest, s.newest, s.high, replicaState}).append(nil))
	s.hasFallback = true
	s.turn()
	return s.startFrom(keptRoot{}, replica.Link{}, 0)
}

// Fallback returns the state of the replica that gave way.
func (s *State) Fallback() ([]byte, error) {
	f, err := s.loadFallback()
	return f.replica, err
}

// Describe replaces what [State.Fallback] returns.
func (s *State) Describe(replicaState []byte) error {
	f, err := s.loadFallback()
	if f.replica = replicaState; err == nil {
		s.disk.Set(fallbackKey(s.shard), f.append(nil))
	}
	return err
}

// FallBack gives up all that has come since [State.GiveWay], and goes on from the records that were kept.
func (s *State) FallBack() error {
	f, err := s.loadFallback()
	if err != nil {
		return err
	}
	s.abandonFetch()
	s.discard(s.half, s.latest)
	s.discardVersions(s.half)
	s.forgetFallback()
	s.turn()
	return s.startFrom(f.latest, f.newest, f.high)
}

// DropFallback frees the records that were kept, if there are any. Their versions stay for as long as the present
// half is missing any, since a snapshot brings no history, and the only peer that has it may be a rogue.
func (s *State) DropFallback() error {
	if !s.hasFallback {
		return nil
	}
	f, err := s.loadFallback()
	if err == nil {
		s.discard(s.half^otherHalf, f.latest)
		s.forgetFallback()
	}
	if len(s.gaps) == 0 {
		s.dropSpareVersions()
	}
	return err
}

// dropSpareVersions deletes the versions that a fallback has left behind.
func (s *State) dropSpareVersions() {
	if !s.hasFallback {
		s.discardVersions(s.half ^ otherHalf)
	}
}

func (s *State) forgetFallback() {
	s.disk.Delete(fallbackKey(s.shard))
	s.hasFallback = false
}

func (s *State) turn() {
	if s.half ^= otherHalf; s.half == s.shard {
		s.disk.Delete(halfKey(s.shard))
	} else {
		s.disk.Set(halfKey(s.shard), nil)
	}
}
