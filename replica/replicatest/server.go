package replicatest

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

// A Server is one seat's replica and its chain.
type Server struct {
	Log
	*replica.Replica
	Seat replica.Seat
}

// Name returns the server's name in the charter.
func (s *Server) Name() string { return s.shard.Charter().Member(s.Member).Name }

// Prompt logs a prompt.
func (s *Server) Prompt(p replica.Prompt, seat replica.Seat) {
	s.step(&replica.Input{Kind: replica.KindPrompt, Prompt: p, Seat: seat}, 0)
}

// Serve logs clients' requests.
func (s *Server) Serve(requests ...replica.Request) {
	s.step(&replica.Input{Kind: replica.KindRequests, Requests: requests}, 0)
}

// Vacate logs a move of a seat, with both other seats' consent.
func (s *Server) Vacate(seat replica.Seat) {
	c := s.shard.Charter()
	m := charter.Move{Shard: s.shard.ID, From: c.Roster(s.shard.ID), Seat: int(seat), To: c.Outside(s.shard.ID)[0]}
	for i, id := range m.Stayers() {
		m.Signatures[i] = s.shard.Signer(id).Sign(keys.ForConsent, m.Digest())
	}
	s.step(&replica.Input{Kind: replica.KindMove, Move: &m}, 0)
}

// Restart starts a new incarnation from nothing but the chain.
func (s *Server) Restart() {
	if s.Replica = replica.New(s.shard.Gate(s.Seat)); len(s.Entries) > 0 {
		starts := s.Starts()
		replay, err := s.Segment(starts[len(starts)-1], s.Head().Position).Replay(s.shard.Checker)
		if err != nil || replay.Guilt != nil || len(replay.Due) > 0 {
			s.shard.t.Fatalf("%s cannot restart from its own log: %v, %+v", s.Name(), err, replay)
		}
		s.Replica = replay.Replica
	}
	s.step(&replica.Input{Kind: replica.KindOpen, Incarnation: s.shard.NewIncarnation(), Continues: s.Incarnation()}, 0)
}

// RestartFrom is Restart on an old copy of the disk, or with the zero Log on an empty one.
func (s *Server) RestartFrom(backup Log) {
	s.shard.Logs = append(s.shard.Logs, s.Log)
	s.Entries = slices.Clip(backup.Entries)
	s.Restart()
}

func (s *Server) step(in *replica.Input, depth int) {
	h, first := s.shard, len(s.Entries)
	entry := in.Append(nil)
	in, err := h.Gate(s.Seat).Admit(entry)
	if err != nil {
		h.t.Fatalf("%s's gate refuses %s: %v", s.Name(), s.describe(entry), err)
	}
	outputs, err := s.Step(h.State, in)
	if err != nil {
		h.t.Fatalf("%s does not survive %s: %v", s.Name(), s.describe(entry), err)
	}
	s.add(Entry{Bytes: entry, Incarnation: s.Incarnation(), depth: depth})
	for _, out := range outputs {
		prev := s.Head()
		s.add(Entry{Bytes: out.Entry, Incarnation: s.Incarnation()})
		limit, again := replica.MaxEntry, out.Entry
		switch {
		case out.Message != nil:
			sent := &replica.Input{
				Kind: replica.KindReceive, From: s.Member, Seat: s.Seat, Incarnation: s.Incarnation(), Position: prev.Position + 1, Prev: prev.Hash, Message: out.Message,
			}
			if sent, err = h.Gate(out.Message.Seat).Admit(sent.Append(nil)); err == nil {
				limit, again = replica.MaxEntry/2, sent.Message.Append(nil)
				h.Flight = append(h.Flight, Envelope{Input: sent})
			}
		case out.Reply != nil:
			var reply *replica.Reply
			if reply, err = replica.ParseReply(out.Entry); err == nil {
				limit, again = evidence.MaxReply, reply.Append(nil)
				h.Replies = append(h.Replies, Reply{Reply: reply, Seat: s.Seat, Position: prev.Position + 1})
			}
		}
		if err != nil || len(out.Entry) > limit || !bytes.Equal(again, out.Entry) {
			h.t.Fatalf("after %s, %s logs %d bytes that others would refuse: %v", s.describe(entry), s.Name(), len(out.Entry), err)
		}
	}
	if h.Observe != nil {
		h.Observe(s, in, s.Entries[first:])
	}
}
