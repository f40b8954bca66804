package session

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
)

// AskPage asks a server for a page. It calls done with the unchecked answer, unless forget is called first.
func (s *Session) AskPage(server charter.ID, ask frame.PageAsk, done func(*frame.Page)) (forget func()) {
	ask.ID = s.random()
	s.send(server, &ask)
	return s.pages.add(server, ask.ID, done)
}

// Claimants returns an epoch's members in the order in which to ask them for a page. Those that are down come last. The
// others take turns at random, which spreads the work, and keeps any one of them from making all pages short.
func (s *Session) Claimants(e *epoch.Epoch) []charter.ID {
	var up, down []charter.ID
	first := int(s.random() % charter.Seats)
	for i := range e.Seats {
		if id := e.Seats[(first+i)%charter.Seats].Server; s.peer(id).down {
			down = append(down, id)
		} else {
			up = append(up, id)
		}
	}
	return append(up, down...)
}
