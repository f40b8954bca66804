package session

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// asks are those that servers have not answered yet, each with what is to be done with its answer.
type asks[T any] map[askKey]func(T)

type askKey struct {
	server charter.ID
	id     uint64
}

func (a asks[T]) add(server charter.ID, id uint64, done func(T)) (forget func()) {
	a[askKey{server, id}] = done
	return func() { delete(a, askKey{server, id}) }
}

func (a asks[T]) answer(server charter.ID, id uint64, answer T) {
	if done := a[askKey{server, id}]; done != nil {
		delete(a, askKey{server, id})
		done(answer)
	}
}

// AskHistory asks a server for versions. It calls done with the unchecked answer, unless forget is called first.
func (s *Session) AskHistory(server charter.ID, ask frame.HistoryAsk, done func(*frame.History)) (forget func()) {
	ask.ID = s.random()
	s.send(server, &ask)
	return s.histories.add(server, ask.ID, done)
}

// Holders returns the servers that may have a shard's versions: its members, and then the rest of its home. Those that are down come last.
func (s *Session) Holders(shard charter.Shard) []charter.ID {
	var up, down []charter.ID
	members, home := s.membersOf(&s.shards[shard]), s.charter().Home(shard)
	for _, id := range append(members[:], home[:]...) {
		switch {
		case slices.Contains(up, id) || slices.Contains(down, id):
		case s.peer(id).down:
			down = append(down, id)
		default:
			up = append(up, id)
		}
	}
	return append(up, down...)
}

// Members returns the servers of the newest epoch of a shard that the session knows.
func (s *Session) Members(shard charter.Shard) [charter.Seats]charter.ID {
	return s.membersOf(&s.shards[shard])
}

// membersOf returns the servers of a shard's newest epoch, which is epoch 0 if no other is known.
func (s *Session) membersOf(h *shard) [charter.Seats]charter.ID {
	if h.epoch() == nil {
		return s.charter().Founding().Home(h.id)
	}
	return h.epoch().Seats.Servers()
}
