package session

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// An askKey names an ask that is not answered yet.
type askKey struct {
	server charter.ID
	id     uint64
}

// asks holds what to do with each answer of one kind that is awaited.
type asks[T any] map[askKey]func(T)

func (a asks[T]) await(key askKey, done func(T)) (forget func()) {
	a[key] = done
	return func() { delete(a, key) }
}

func (a asks[T]) answer(key askKey, answer T) {
	if done := a[key]; done != nil {
		delete(a, key)
		done(answer)
	}
}

// AskVersions sends a server the frame that ask makes for an ID, a VersionsAsk or a DiscardedAsk. It
// calls done with the answer, unless forget is called first.
func (s *Session) AskVersions(server charter.ID, ask func(id uint64) frame.Frame, done func(*frame.Versions)) (forget func()) {
	key := askKey{server, s.Host.Random()}
	s.send(server, ask(key.id))
	return s.versions.await(key, done)
}

// Holders returns a shard's servers that are not shunned: first its likely leader, and last any that is silent.
func (s *Session) Holders(id charter.Shard) []charter.ID {
	var heard, silent []charter.ID
	seats, leader := s.charter().Seats(id), 0
	if h := s.shards[id]; h != nil {
		leader = h.leader
	}
	for i := range seats {
		switch v := s.server(seats[(leader+i)%len(seats)]); {
		case s.shunned(v.id):
		case v.silent:
			silent = append(silent, v.id)
		default:
			heard = append(heard, v.id)
		}
	}
	return append(heard, silent...)
}

// FormerHolders returns the last few servers that have left a shard, and are neither shunned nor silent.
// Such a server keeps the versions that it could not hand over.
func (s *Session) FormerHolders(id charter.Shard) []charter.ID {
	former := slices.DeleteFunc(s.charter().Holders(id)[charter.Seats:], func(id charter.ID) bool { return s.shunned(id) || s.server(id).silent })
	return former[:min(len(former), charter.Seats)]
}
