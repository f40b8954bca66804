package session

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// An audit starts from a head: the latest authenticator of a server's for a shard.

type headAsk struct {
	member, server charter.ID
	shard          charter.Shard
}

// AskHead asks a member of a shard for the latest authenticator of a server's. A
// witness gives the latest that it has audited.
func (s *Session) AskHead(member, server charter.ID, shard charter.Shard) {
	s.heads[headAsk{member, server, shard}] = nil
	s.send(member, &frame.HeadAsk{Server: server, Shard: shard})
}

func (s *Session) shownHead(v *server, head *chain.Authenticator) {
	ask := headAsk{v.id, head.Stream.Server, head.Stream.Shard}
	if _, asked := s.heads[ask]; asked {
		s.heads[ask] = head
	}
}

// TakeHead returns the answer to AskHead, once, or nil if there is none yet.
func (s *Session) TakeHead(member, server charter.ID, shard charter.Shard) *chain.Authenticator {
	ask := headAsk{member, server, shard}
	head := s.heads[ask]
	if head != nil {
		delete(s.heads, ask)
	}
	return head
}
