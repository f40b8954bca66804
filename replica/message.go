package replica

import (
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A Seat is one of a shard's three places, numbered from 0 as in the charter.
type Seat uint8

// NoSeat stands for nobody.
const NoSeat Seat = charter.Seats

// Others returns the shard's two other seats, in order.
func (s Seat) Others() [2]Seat { return [...][2]Seat{{1, 2}, {0, 2}, {0, 1}}[s] }

// Third returns the seat that is neither s nor other, which must differ.
func (s Seat) Third(other Seat) Seat { return 0 + 1 + 2 - s - other }

func readSeat(r *wire.Reader) Seat { return Seat(r.UintBelow(charter.Seats)) }

// A Type says what a message between replicas is for.
type Type byte

// Each Ack directly follows the type that it answers.
const (
	// Round asks whether the sender still leads. With Flag it is also Raft's
	// heartbeat, and its answer prompts the leader to resend what is missing.
	Round Type = 1 + iota
	RoundAck
	Append
	AppendAck // Flag: rejected
	PreVote
	PreVoteAck // Flag: rejected
	Vote       // Flag: the leader is being replaced on purpose
	VoteAck    // Flag: rejected
	// Offer says that the state at Index has the root Root. The receiver fetches
	// that state outside the log, and then logs the prompt Install.
	Offer
	// TakeOver tells a follower to campaign at once.
	TakeOver
	// Hail asks for a voucher, naming in Other the incarnation that it displaces.
	// With Flag the sender has no log, whatever it has acknowledged before.
	Hail
	// Voucher gives the issuer's term and a floor for the newcomer (R14). With
	// Flag the issuer has condemned the third seat.
	Voucher
	// Current says that the issuer knows the seat as the incarnation Other.
	Current
)

// Introduces reports whether the type is part of vouching and not of Raft.
func (t Type) Introduces() bool { return t >= Hail }

// A LogEntry is an entry of the Raft log. Empty ones have no Write.
type LogEntry struct {
	Term  uint64
	Write []byte // an encoded Request, or an order
}

// IsWrite reports whether the entry is a client's write.
func (e *LogEntry) IsWrite() bool { return e.Write != nil && !isOrder(e.Write) }

func (e *LogEntry) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendUint(b, e.Term), e.Write)
}

func (e *LogEntry) read(r *wire.Reader) {
	e.Term = r.UintBelow(maxNumber)
	if e.Write = r.Bytes(MaxEntry); len(e.Write) == 0 {
		e.Write = nil
	} else if isOrder(e.Write) {
		if _, err := parseOrder(e.Write); err != nil {
			r.Fail("a malformed order")
		}
	} else if _, err := ParseWrite(e.Write); err != nil {
		r.Fail("a log entry that is not a write")
	}
}

// ParseWrite decodes the write in a log entry.
func ParseWrite(b []byte) (q Request, err error) {
	r := wire.NewReader(b)
	if q.Read(r); q.Op == Get {
		r.Fail("a read where a write belongs")
	}
	return q, r.Done()
}

// A Message is an output addressed to another replica of the shard.
type Message struct {
	Type   Type
	Roster uint64            // the number of the one that the sender goes by
	Seat   Seat              // the receiver's
	To     chain.Incarnation // the receiver, as the sender knows it
	// Answers is the position, in To's stream, of the message that this one
	// answers. An acknowledgement counts for that message alone (R5).
	Answers uint64

	Term, Index, LogTerm, Commit, Hint uint64 // as in Raft
	Flag                               bool

	Entries []LogEntry        // Append
	Root    wire.Hash         // Offer
	Table   []byte            // Offer: the sessions and orders at Index
	Other   chain.Incarnation // Hail, Current
}

// Append appends the message's entry.
func (m *Message) Append(b []byte) []byte {
	b = append(b, byte(KindMessage), byte(m.Type), byte(m.Seat))
	b = append(b, m.To[:]...)
	for _, v := range [...]uint64{m.Roster, m.Answers, m.Term, m.Index, m.LogTerm, m.Commit, m.Hint} {
		b = wire.AppendUint(b, v)
	}
	b = wire.AppendBool(b, m.Flag)
	switch m.Type {
	case Append:
		b = wire.AppendList(b, m.Entries, (*LogEntry).append)
	case Offer:
		b = wire.AppendBytes(append(b, m.Root[:]...), m.Table)
	case Hail, Current:
		b = append(b, m.Other[:]...)
	}
	return b
}

func (m *Message) read(r *wire.Reader) {
	if Kind(r.Byte()) != KindMessage {
		r.Fail("not a message")
	}
	if m.Type = Type(r.Byte()); m.Type < Round || m.Type > Current {
		r.Fail("an unknown type of message")
	}
	m.Seat = readSeat(r)
	r.Fill(m.To[:])
	for _, v := range [...]*uint64{&m.Roster, &m.Answers, &m.Term, &m.Index, &m.LogTerm, &m.Commit, &m.Hint} {
		*v = r.UintBelow(maxNumber)
	}
	m.Flag = r.Bool()
	switch m.Type {
	case Append:
		m.Entries = wire.ReadList(r, MaxRequests, (*LogEntry).read)
	case Offer:
		m.Root = r.Hash()
		m.Table = r.Bytes(MaxEntry / 8)
		if _, err := parseTable(m.Table); err != nil {
			r.Fail("a malformed table")
		}
	case Hail, Current:
		r.Fill(m.Other[:])
	}
}

// ParseMessage decodes a message's entry.
func ParseMessage(entry []byte) (*Message, error) {
	m, r := new(Message), wire.NewReader(entry)
	if m.read(r); r.Done() != nil {
		return nil, fmt.Errorf("message: %w", r.Err())
	}
	return m, nil
}

// Writes returns the writes in the message's entries, in order.
func (m *Message) Writes() []Request { return m.AppendWrites(nil) }

// AppendWrites appends what Writes returns.
func (m *Message) AppendWrites(writes []Request) []Request {
	for _, e := range m.Entries {
		if !e.IsWrite() {
			continue
		}
		if q, err := ParseWrite(e.Write); err == nil {
			writes = append(writes, q)
		}
	}
	return writes
}
