package session

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// AskExcerpt asks a server for part of a ledger. It calls done with the unchecked answer, unless forget is called first.
func (s *Session) AskExcerpt(server charter.ID, ask frame.ExcerptAsk, done func(*frame.Excerpt)) (forget func()) {
	ask.ID = s.random()
	s.send(server, &ask)
	return s.excerpts.add(server, ask.ID, done)
}

// Signer returns the client's. Any goroutine may call it.
func (s *Session) Signer() charter.Signer { return s.signer }
