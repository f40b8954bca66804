package replica

import (
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A Kind is the first byte of every entry in a stream.
type Kind byte

// Inputs come first, then outputs.
const (
	KindOpen Kind = 1 + iota
	KindRequests
	KindReceive
	KindEdition
	KindMove
	KindLocalEvent
	KindCheckpoint
	KindMessage
	KindReply
	KindRefusal
)

// KindOf returns an entry's kind, or 0 if it is empty.
func KindOf(entry []byte) Kind {
	if len(entry) == 0 {
		return 0
	}
	return Kind(entry[0])
}

// IsInput reports whether entries of this kind are inputs.
func (k Kind) IsInput() bool { return k >= KindOpen && k <= KindLocalEvent }

// An Input is an entry that the reference consumes.
type Input struct {
	Kind Kind

	// Stream is the one that opens (KindOpen), or the sender's (KindReceive).
	Stream chain.StreamID

	// KindOpen: Continues is the stream that ends just before. If it is zero the opening
	// is blank, and has an Edition. Lost says that the server has been shown to have lost data.
	Continues chain.StreamID
	Lost      bool
	// One that is not blank may give the log up for a leader's, or bring back the state in which it did so (fallback.go).
	GivesWay bool
	Fallback []byte

	Requests []Request // KindRequests

	// KindReceive: the sender, its seat, and its Message with the position and the
	// hash before it, which puts the sender's whole history into this chain.
	From     charter.ID
	Seat     Seat
	Position uint64
	Prev     wire.Hash
	Message  *Message
	// Verified says that the receiver has replayed the sender's stream through the message.
	// Either value is allowed. A message that is not verified has no effect.
	Verified bool

	Edition *Edition      // KindEdition: the charter to go by from here on
	Move    *charter.Move // KindMove: one that both staying seats consent to
	Event   LocalEvent    // KindLocalEvent, with Seat
}

// Blank reports whether the input opens a stream with an empty Raft log and no records.
func (in *Input) Blank() bool { return in.Kind == KindOpen && in.Continues == (chain.StreamID{}) }

// Append appends the input's entry.
func (in *Input) Append(b []byte) []byte {
	b = append(b, byte(in.Kind))
	switch in.Kind {
	case KindOpen:
		b = wire.AppendCount(b, EntryRules)
		if b = in.Continues.Append(in.Stream.Append(b)); in.Blank() {
			b = in.Edition.append(wire.AppendBool(b, in.Lost))
		} else {
			b = wire.AppendBytes(wire.AppendBool(b, in.GivesWay), in.Fallback)
		}
	case KindRequests:
		b = wire.AppendList(b, in.Requests, (*Request).Append)
	case KindReceive:
		b = in.Stream.Append(append(wire.AppendUint(wire.AppendBool(b, in.Verified), in.From), byte(in.Seat)))
		b = append(wire.AppendUint(b, in.Position), in.Prev[:]...)
		b = in.Message.Append(b)
	case KindEdition:
		b = in.Edition.append(b)
	case KindMove:
		b = in.Move.Append(b)
	case KindLocalEvent:
		b = append(b, byte(in.Event), byte(in.Seat))
	}
	return b
}

// ParseInput decodes an input's entry. It checks no signature: see [Gate].
func ParseInput(entry []byte) (*Input, error) {
	r := wire.NewReader(entry)
	in := &Input{Kind: Kind(r.Byte())}
	switch in.Kind {
	case KindOpen:
		if r.Uint() != EntryRules {
			r.Fail("another rules version")
		}
		in.Stream.Read(r)
		if in.Continues.Read(r); in.Blank() {
			in.Lost, in.Edition = r.Bool(), new(Edition)
			in.Edition.read(r)
		} else if in.GivesWay, in.Fallback = r.Bool(), r.Bytes(MaxEntry); len(in.Fallback) == 0 {
			in.Fallback = nil
		} else if in.GivesWay {
			r.Fail("an opening that both gives way and falls back")
		}
	case KindRequests:
		in.Requests = wire.ReadList(r, MaxRequests, (*Request).Read)
	case KindReceive:
		in.Verified, in.From, in.Seat = r.Bool(), charter.ID(r.Uint32()), readSeat(r)
		in.Stream.Read(r)
		in.Position = chain.ReadPosition(r)
		in.Prev = r.Hash()
		in.Message = new(Message)
		in.Message.read(r)
	case KindEdition:
		in.Edition = new(Edition)
		in.Edition.read(r)
	case KindMove:
		in.Move = new(charter.Move)
		in.Move.Read(r)
	case KindLocalEvent:
		if in.Event = LocalEvent(r.Byte()); in.Event < Tick || in.Event > Canvass {
			r.Fail("an unknown local event")
		}
		in.Seat = readSeat(r)
	default:
		r.Fail("not an input")
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("input: %w", err)
	}
	return in, nil
}

// An Output is an entry that the reference produces. A message or a reply comes
// with its decoded form, which must not be changed.
type Output struct {
	Entry   []byte
	Message *Message
	Reply   *Reply
	// Results is set for a reply that the step's input acknowledges. That input repeats
	// the tree's root, and the reply is the leaf numbered Leaf.
	Results *chain.Tree
	Leaf    int
}

// A Reason says why a message was logged but not acted on. A refusal proves
// nothing against the sender, whom a third replica may have misled.
type Reason byte

// The reasons. A refusal's entry is KindRefusal and the reason.
const (
	NotCurrent   Reason = 1 + iota // the receiver hears another stream of the sender's
	Misaddressed                   // it names another stream of the receiver's
	NotJoined                      // the receiver still lacks a join grant
	Unasked                        // it answers a position that this stream has not written
	BelowFloor                     // the candidate's log is behind the receiver's floor
	Barred                         // the sender is proven guilty, or its seat is being vacated
	OtherRoster                    // it is not between two seats of the roster that the receiver goes by
	Unverified                     // the receiver has not replayed the sender's stream that far
	Diverged                       // it contradicts an entry that the receiver has committed
	Unsound                        // Raft could not take it safely
)
