package session

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A versionsAsk names an ask that is not answered yet.
type versionsAsk struct {
	server charter.ID
	id     uint64
}

// AskVersions sends a server the frame that ask makes for an ID, a VersionsAsk or a DiscardedAsk. It
// calls done with the answer, unless forget is called first.
func (s *Session) AskVersions(server charter.ID, ask func(id uint64) frame.Frame, done func(*frame.Versions)) (forget func()) {
	key := versionsAsk{server, s.Host.Random()}
	s.versions[key] = done
	s.send(server, ask(key.id))
	return func() { delete(s.versions, key) }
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

func (s *Session) shownVersions(v *server, f *frame.Versions) {
	key := versionsAsk{v.id, f.ID}
	if done := s.versions[key]; done != nil {
		delete(s.versions, key)
		done(f)
	}
}
