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
	// Round asks whether the sender still leads, and whether the receiver holds its log
	// up to Index.
	Round Type = 1 + iota
	RoundAck
	Append
	AppendAck
	PreVote
	PreVoteAck
	Vote
	VoteAck
	// Offer says that the state at Index has the root Root. The receiver fetches
	// that state outside the log, and then logs the local event Install.
	Offer
	// TakeOver tells a follower to campaign at once.
	TakeOver
	// JoinRequest asks the receiver to hear the sender's stream, and none of its earlier ones.
	JoinRequest
	// JoinGrant agrees to that, and gives the issuer's term and a floor for the newcomer (join.go).
	JoinGrant
)

// Joins reports whether the type is part of joining and not of Raft.
func (t Type) Joins() bool { return t >= JoinRequest }

// Elects reports whether a message of this type is part of an election.
func (t Type) Elects() bool { return t >= PreVote && t <= VoteAck }

// Acknowledges reports whether a message of this type can repeat a root of results.
func (t Type) Acknowledges() bool { return t == RoundAck || t == AppendAck }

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

func (e *LogEntry) digest() wire.Hash {
	var buf [512]byte
	return wire.Sum(e.append(buf[:0]))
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
	Roster uint64         // the number of the one that the sender goes by
	Seat   Seat           // the receiver's
	To     chain.StreamID // the receiver's stream that the sender hears
	// Answers is the position, in To, of the message that this one answers.
	Answers uint64

	Term, Index, LogTerm, Commit, Hint uint64 // as in Raft
	// LogHash is the running hash of the sender's Raft log at Index.
	LogHash wire.Hash
	// Results is zero, or the Merkle root of some results that the leader has worked out
	// (results.go). A Round or an Append brings it, and the acknowledgement repeats it.
	Results wire.Hash

	Heartbeat bool // Round, RoundAck: Raft's heartbeat, whose answer has the leader resend what is missing
	Rejected  bool // AppendAck, PreVoteAck, VoteAck
	Forced    bool // Vote: the leader is being replaced on purpose
	Lost      bool // JoinRequest, JoinGrant: the sender has lost data, and has not reached its floor since
	Waives    bool // JoinGrant: the issuer holds a proof against the third seat

	Entries []LogEntry     // Append
	Root    wire.Hash      // Offer
	Table   []byte         // Offer: the sessions and orders at Index
	Third   chain.StreamID // JoinGrant: the third seat's stream that the issuer hears
	Joined  bool           // JoinGrant: the issuer has joined
	GaveWay bool           // JoinGrant: the issuer has given way, and has not been refilled since
	Anchor  Anchor         // JoinGrant: what the issuer has committed
}

// flags lists the message's booleans in the order of their bits, lowest first. The next
// two bits say whether LogHash and Results follow; one that is zero is left out.
func (m *Message) flags() [5]*bool {
	return [...]*bool{&m.Heartbeat, &m.Rejected, &m.Forced, &m.Lost, &m.Waives}
}

const (
	hasLogHash = 1 << 5
	hasResults = 1 << 6
)

// A join grant has a byte for its issuer's standing.
const (
	issuerJoined = 1 << iota
	issuerGaveWay
)

func (m *Message) standing() (bits byte) {
	if m.Joined {
		bits |= issuerJoined
	}
	if m.GaveWay {
		bits |= issuerGaveWay
	}
	return bits
}

// Append appends the message's entry.
func (m *Message) Append(b []byte) []byte {
	b = m.To.Append(append(b, byte(KindMessage), byte(m.Type), byte(m.Seat)))
	for _, v := range [...]uint64{m.Roster, m.Answers, m.Term, m.Index, m.LogTerm, m.Commit, m.Hint} {
		b = wire.AppendUint(b, v)
	}
	bits := len(b)
	b = append(b, 0)
	for i, flag := range m.flags() {
		if *flag {
			b[bits] |= 1 << i
		}
	}
	if m.LogHash != (wire.Hash{}) {
		b = append(b, m.LogHash[:]...)
		b[bits] |= hasLogHash
	}
	if m.Results != (wire.Hash{}) {
		b = append(b, m.Results[:]...)
		b[bits] |= hasResults
	}
	switch m.Type {
	case Append:
		b = wire.AppendList(b, m.Entries, (*LogEntry).append)
	case Offer:
		b = wire.AppendBytes(append(b, m.Root[:]...), m.Table)
	case JoinGrant:
		b = m.Anchor.append(append(m.Third.Append(b), m.standing()))
	}
	return b
}

func readHashIf(r *wire.Reader, present bool) (h wire.Hash) {
	if !present {
		return h
	}
	if h = r.Hash(); h == (wire.Hash{}) {
		r.Fail("a hash of zeros, spelt out")
	}
	return h
}

func (m *Message) read(r *wire.Reader) {
	if Kind(r.Byte()) != KindMessage {
		r.Fail("not a message")
	}
	if m.Type = Type(r.Byte()); m.Type < Round || m.Type > JoinGrant {
		r.Fail("an unknown type of message")
	}
	m.Seat = readSeat(r)
	m.To.Read(r)
	for _, v := range [...]*uint64{&m.Roster, &m.Answers, &m.Term, &m.Index, &m.LogTerm, &m.Commit, &m.Hint} {
		*v = r.UintBelow(maxNumber)
	}
	bits := r.UintBelow(2 * hasResults)
	for i, flag := range m.flags() {
		*flag = bits>>i&1 == 1
	}
	m.LogHash, m.Results = readHashIf(r, bits&hasLogHash != 0), readHashIf(r, bits&hasResults != 0)
	switch m.Type {
	case Append:
		m.Entries = wire.ReadList(r, MaxRequests, (*LogEntry).read)
	case Offer:
		m.Root = r.Hash()
		m.Table = r.Bytes(MaxEntry / 8)
		if _, err := parseTable(m.Table); err != nil {
			r.Fail("a malformed table")
		}
	case JoinGrant:
		m.Third.Read(r)
		standing := r.UintBelow(2 * issuerGaveWay)
		m.Joined, m.GaveWay = standing&issuerJoined != 0, standing&issuerGaveWay != 0
		m.Anchor.read(r)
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
