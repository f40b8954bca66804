package storage

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A replica that gives way after a fork keeps its records as a fallback while it is refilled, in a volume of their own.

// A fallback is what a State needs to go back to that volume.
type fallback struct {
	volume  charter.Shard
	latest  keptRoot
	newest  replica.Link
	high    uint64
	replica []byte
}

func (f *fallback) append(b []byte) []byte {
	b = f.latest.append(wire.AppendUint(b, f.volume))
	return wire.AppendBytes(wire.AppendUint(f.newest.Append(b), f.high), f.replica)
}

func (f *fallback) read(r *wire.Reader) {
	f.volume = charter.Shard(r.Uint32())
	f.latest.read(r)
	f.newest.Read(r)
	f.high, f.replica = r.Uint(), r.Bytes(len(r.Rest()))
}

func (s *State) loadFallback() (f fallback, err error) {
	found, err := decode(s.disk, fallbackKey(s.shard), f.read)
	if err == nil && (!found || s.findSpare(f.volume) < 0) {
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
	s.disk.Set(fallbackKey(s.shard), (&fallback{s.volume, s.latest, s.newest, s.high, replicaState}).append(nil))
	s.hasFallback = true
	if err := s.turnToNew(); err != nil {
		return err
	}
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

// FallBack gives up the records that have come since [State.GiveWay], and goes on from the records that were kept.
func (s *State) FallBack() error {
	f, err := s.loadFallback()
	if err != nil {
		return err
	}
	s.abandonFetch()
	s.discard(s.volume, s.latest)
	s.forgetFallback()
	s.turnTo(f.volume)
	return s.startFrom(f.latest, f.newest, f.high)
}

// DropFallback frees the records that were kept, if there are any. Their versions stay, as a spare.
func (s *State) DropFallback() error {
	if !s.hasFallback {
		return nil
	}
	f, err := s.loadFallback()
	if err != nil {
		return err
	}
	s.discard(f.volume, f.latest)
	s.forgetFallback()
	s.spares[s.findSpare(f.volume)].since = s.store.age
	s.saveVolumes()
	return nil
}

func (s *State) forgetFallback() {
	s.disk.Delete(fallbackKey(s.shard))
	s.hasFallback = false
}
