package replicatest

import (
	"bytes"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/chain"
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

// LogEvent logs a local event.
func (s *Server) LogEvent(p replica.LocalEvent, seat replica.Seat) {
	s.step(&replica.Input{Kind: replica.KindLocalEvent, Event: p, Seat: seat}, 0)
}

// Serve logs clients' requests.
func (s *Server) Serve(requests ...replica.Request) {
	s.step(&replica.Input{Kind: replica.KindRequests, Requests: requests}, 0)
}

// Vacate logs a move of a seat to an outside witness, with both other seats' consent.
func (s *Server) Vacate(seat replica.Seat) {
	s.VacateFor(seat, s.shard.Charter().Outside(s.shard.ID)[0])
}

// VacateFor is Vacate for a given successor.
func (s *Server) VacateFor(seat replica.Seat, successor charter.ID) {
	m := charter.Move{Shard: s.shard.ID, From: s.shard.Charter().Roster(s.shard.ID), Seat: int(seat), To: successor}
	for i, id := range m.Stayers() {
		m.Signatures[i] = s.shard.Signer(id).Sign(keys.ForConsent, m.Digest())
	}
	s.step(&replica.Input{Kind: replica.KindMove, Move: &m}, 0)
}

// Adopt logs the newest edition of the charter.
func (s *Server) Adopt() {
	s.step(&replica.Input{Kind: replica.KindEdition, Edition: s.shard.edition()}, 0)
}

// Restart opens a stream, with the server's next number, from nothing but the chain.
func (s *Server) Restart() { s.RestartAs(s.shard.NewStream(s.Member)) }

// RestartAs is Restart for a given stream. On an empty chain the opening is blank.
func (s *Server) RestartAs(stream chain.StreamID) {
	if s.recover(); len(s.Entries) == 0 {
		s.openBlank(stream, false)
		return
	}
	s.step(&replica.Input{Kind: replica.KindOpen, Stream: stream, Continues: s.Stream()}, 0)
}

// RestartFrom is Restart on an old copy of the disk, which nobody shows to be old. With the
// zero Log the disk is empty, and the server has been shown that it has lost data.
func (s *Server) RestartFrom(backup Log) {
	s.shard.Logs = append(s.shard.Logs, s.Log)
	if s.Entries = slices.Clip(backup.Entries); len(s.Entries) > 0 {
		s.Restart()
		return
	}
	s.recover()
	s.OpenBlank(true)
}

// OpenBlank gives up the Raft log and the records, and carries on the chain with a new stream.
func (s *Server) OpenBlank(lost bool) { s.openBlank(s.shard.NewStream(s.Member), lost) }

func (s *Server) openBlank(stream chain.StreamID, lost bool) {
	s.step(&replica.Input{Kind: replica.KindOpen, Stream: stream, Lost: lost, Edition: s.shard.edition()}, 0)
}

// Clone returns a second process with the server's key, disk and stream, as only a rogue has.
func (s *Server) Clone() *Server {
	clone := &Server{Log: s.Log, Seat: s.Seat}
	clone.Entries = slices.Clone(s.Entries)
	clone.recover()
	return clone
}

// recover replaces the replica by the one that the chain's last segment leads to.
func (s *Server) recover() {
	if s.Replica = replica.New(s.shard.gateOf(s.Member)); len(s.Entries) > 0 {
		starts := s.Starts()
		replay, err := s.Segment(starts[len(starts)-1], s.Head().Position).Replay(s.shard.Checker)
		if err != nil || replay.Guilt != nil || len(replay.Due) > 0 {
			s.shard.t.Fatalf("%s cannot restart from its own log: %v, %+v", s.Name(), err, replay)
		}
		s.Replica = replay.Replica
	}
	s.Share(&s.shard.scratch)
	s.ShareExecutions(&s.shard.executions)
}

func (s *Server) step(in *replica.Input, depth int) {
	h, first := s.shard, len(s.Entries)
	entry := in.Append(nil)
	in, err := s.Gate().Admit(entry)
	if err != nil {
		h.t.Fatalf("%s's gate refuses %s: %v", s.Name(), s.describe(entry), err)
	}
	outputs, err := s.Step(h.State, in)
	if err != nil {
		h.t.Fatalf("%s does not survive %s: %v", s.Name(), s.describe(entry), err)
	}
	s.add(Entry{Bytes: entry, Stream: s.Stream(), depth: depth})
	for _, out := range outputs {
		logged := Entry{Bytes: slices.Clone(out.Entry), Stream: s.Stream()}
		if out.Results != nil {
			logged.ack, logged.path = &Envelope{Input: in, Depth: depth}, out.Results.Path(out.Leaf)
		}
		s.add(logged)
		switch {
		case len(out.Entry) > replica.MaxEntry:
			err = errors.New("it is too large")
		case out.Message != nil:
			err = s.send(out.Message)
		case out.Reply != nil:
			err = s.answer(out.Reply)
		}
		if err != nil {
			h.t.Fatalf("after %s, %s logs %s, which others would refuse: %v", s.describe(entry), s.Name(), s.describe(out.Entry), err)
		}
	}
	h.scratch.Reuse()
	if h.Observe != nil {
		h.Observe(s, in, s.Entries[first:])
	}
}

var errEncoding = errors.New("it is too large, or is not the encoding of its decoded form")

// send puts the message that was just logged on the network.
func (s *Server) send(m *replica.Message) error {
	position := s.Head().Position
	sent := &replica.Input{
		Kind: replica.KindReceive, Verified: true, From: s.Member, Seat: s.Seat, Stream: s.Stream(),
		Position: position, Prev: s.headAt(position - 1).Hash, Message: m,
	}
	sent, err := s.shard.gateOf(s.Edition().Roster.Seats[m.Seat]).Admit(sent.Append(nil))
	if err != nil {
		return err
	}
	if entry := s.Entries[position-1].Bytes; len(entry) > replica.MaxEntry/2 || !bytes.Equal(sent.Message.Append(nil), entry) {
		return errEncoding
	}
	s.shard.Flight = append(s.shard.Flight, Envelope{Input: sent})
	return nil
}

// answer hands over the reply that was just logged. A result must make a receipt that a client accepts.
func (s *Server) answer(p *replica.Reply) error {
	h, position := s.shard, s.Head().Position
	logged := &s.Entries[position-1]
	reply, err := replica.ParseReply(logged.Bytes)
	if err != nil {
		return err
	}
	if len(logged.Bytes) > evidence.MaxReply || !bytes.Equal(reply.Append(nil), logged.Bytes) || !bytes.Equal(p.Append(nil), logged.Bytes) {
		return errEncoding
	}
	h.Replies = append(h.Replies, Reply{Reply: reply, Seat: s.Seat, Position: position})
	if logged.ack == nil {
		if reply.Status.Succeeded() {
			return errors.New("no follower has signed that result")
		}
		return nil
	}
	item, err := evidence.Decode(h.Charter().Union(), evidence.Encode(h.Charter().Union(), s.Receipt(position)))
	if err == nil {
		_, err = item.(*evidence.Receipt).Check(h.Checker)
	}
	return err
}
