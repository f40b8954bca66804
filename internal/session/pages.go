package session

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
)

// AskPage asks a server for a page of a shard. It calls done with the answer, which is unchecked,
// unless forget is called first.
func (s *Session) AskPage(server charter.ID, shard charter.Shard, ask *export.Ask, done func(page []byte)) (forget func()) {
	key := askKey{server, s.Host.Random()}
	s.send(server, &frame.PageAsk{ID: key.id, Shard: shard, Ask: *ask})
	return s.pages.await(key, done)
}

// Keepers returns the servers that have left a shard, and have lately said that they keep versions of it. It takes [Config.Watch].
func (s *Session) Keepers(shard charter.Shard) []charter.ID {
	return slices.DeleteFunc(s.charter().Holders(shard)[charter.Seats:], func(id charter.ID) bool {
		status, _, reachable := s.StatusOf(id)
		keeps := status != nil && (slices.Contains(status.Spares, shard) || slices.Contains(status.Kept, shard))
		return !keeps || !reachable || s.shunned(id)
	})
}

// Suppliers returns a shard's holders that are not shunned, in a random order, by whether they seem to be up.
func (s *Session) Suppliers(shard charter.Shard) (up, down []charter.ID) {
	seats, first := s.charter().Seats(shard), s.Host.Random()%charter.Seats
	for i := range uint64(charter.Seats) {
		id := seats[(first+i)%charter.Seats]
		switch _, _, reachable := s.StatusOf(id); {
		case s.shunned(id):
		case s.server(id).silent || s.Watch && !reachable:
			down = append(down, id)
		default:
			up = append(up, id)
		}
	}
	return up, down
}
