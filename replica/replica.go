// Package replica is the reference: the one pure function that says what a
// replica of a shard does (R1).
//
// [Replica.Step] takes an input and returns the outputs that must follow it in
// the stream. It has no clock, randomness, goroutine or I/O, and it reads records
// only through a [trie.State]. The live server, its witnesses, the verifier and
// the simulator all run this code, so a server that signs anything else is
// provably at fault, and one that runs it never is.
//
// Consensus is etcd's Raft, unmodified. Around it are the rules for keys (apply.go) and their history (version.go),
// for requests and their results (serve.go, results.go), for restarts (join.go), for snapshots (descent.go), for naming the log (prints.go), for giving way (fallback.go), for messages that Raft could
// not survive (receive.go), for the server's own decisions (events.go), for checkpoints
// (checkpoint.go), and for amendments and moves (edition.go, orders.go, leaver.go).
package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Keeper is the State of a live server, which must hear what to store.
type Keeper interface {
	trie.State
	// Appended says that a Put has entered the Raft log at index.
	Appended(index uint64, put Request)
	// Versioned says that the committed write at a revision has left a version, which replaces
	// that of an earlier revision, or of 0. A checkpoint says so again. The bytes are not the Keeper's.
	Versioned(revision, replaced uint64, version []byte)
	// GaveUp says that an uncommitted write, which this replica may have signed a result for, is
	// leaving the Raft log at index. After a fork it may have been undone.
	GaveUp(index uint64, write Request)
	// Strode gives the stride and the prints of the committed log that end at an index, just before the root there.
	Strode(end uint64, stride Stride, prints PrintRow)
	// Rooted says that the state at index has that root, and that newest version.
	Rooted(index uint64, root wire.Hash, newest Link) error
	// Discarded says that the replica starts again from the empty root at index 0.
	Discarded() error
	// GaveWay says the same, but that the records are to be kept, with a state that an opening may bring back.
	GaveWay(state []byte) error
	// FellBack says that the replica goes on from those records, and gives up all that it has had since.
	FellBack() error
}

// ErrOutOfTurn reports an input that no honest stream holds at this point.
var ErrOutOfTurn = errors.New("a stream must begin with an opening that is blank or continues the stream before, under a higher number")

// A Replica is the state of one server's copy of one shard.
type Replica struct {
	gate     Gate
	position uint64 // of the stream's last entry

	kept // all that a checkpoint holds

	// Derived from the checkpoint and from the inputs since.
	seat   Seat // 0 unless the roster has this server
	node   *raft.RawNode
	orders obeyed // as of the commit index
	// executions follow each other from the root on, as far as the replica has looked.
	executions []*execution
	shared     *Executions
	ahead      *ahead // nil unless this replica leads, and has served since the checkpoint
	segment    segmentSize

	// handedOver is for the server's timers alone. No output depends on it, and no checkpoint holds it.
	handedOver uint64

	// For the length of one step.
	state     trie.State
	keeper    Keeper
	answering uint64    // position of the message being handled, in its sender's stream
	endorsing wire.Hash // the root of results that the append being handled brings
	rebuilt   bool      // Raft has just forgotten what it has sent: see send
	quiet     bool      // an acknowledgement is being handled: see send
	scratch   *Scratch
	err       error
}

// kept is the part of a replica that survives a checkpoint.
type kept struct {
	stream     chain.StreamID
	line       Line
	opened     uint64 // position of the stream's first entry
	installed  uint64 // see [Replica.Installed]
	membership membership
	farewell   Seat // the peer whose grant is enough alone, or NoSeat
	lost       bool // the server has lost data, and has not reached its floor since
	edition    Edition
	peers      [charter.Seats]peer
	floor      logPoint
	// fallback is the digest of the state in which the replica gave way, or zero; and then the waiver of that time.
	fallback       wire.Hash
	fallbackWaiver uint64

	term       uint64
	vote, lead Seat
	quick      Seat // the follower whose acknowledgement last let a reply of this leader's go
	candidacy  candidacy
	transfer   transfer
	log        raftLog
	commit     uint64 // also the applied index: a step applies all that it can

	rootIndex uint64
	root      wire.Hash
	rootTable []byte

	offer   *Input // the newest Offer whose state is not installed
	pending pending
}

// peer is what a replica knows of another seat.
type peer struct {
	stream    chain.StreamID // the only one whose messages count
	grant     *Message       // its newest join grant, while this replica is joining
	condemned bool
	acked     logPoint // the furthest entry that we have acknowledged to it
	anchor    Anchor   // the furthest that its grants have named

	progress // while we lead
}

// progress is what a leader knows of a follower in its term. Raft forgets it at every checkpoint.
type progress struct {
	match, commit uint64 // as acknowledged
	sent          uint64 // the end of the last append
	short         bool   // it has said that its log ends before ours begins
}

// New returns the replica with which every chain begins. Its first input must be
// a blank opening.
func New(gate Gate) *Replica { return &Replica{gate: gate, scratch: new(Scratch)} }

// NewAt is New for a blank opening that follows a position of a chain.
func NewAt(gate Gate, position uint64) *Replica {
	r := New(gate)
	r.position = position
	return r
}

// Step consumes an input that [Replica.Gate] admits, and returns the outputs, which
// are valid until the next step. After an error the replica is unusable.
func (r *Replica) Step(state trie.State, in *Input) ([]Output, error) {
	return r.run(state, func() {
		rooted := r.rootIndex
		r.position++
		r.segment.add(inputSize(in))
		if in.Kind != KindOpen && r.opened == 0 {
			r.err = ErrOutOfTurn
			return
		}
		switch in.Kind {
		case KindOpen:
			r.open(in)
			return
		case KindRequests:
			r.serve(in.Requests)
		case KindReceive:
			r.segment.senders++
			r.receive(in)
		case KindEdition:
			r.adopt(*in.Edition)
		case KindMove:
			r.vacate(in.Move)
		case KindLocalEvent:
			r.handleEvent(in.Event, in.Seat)
		}
		if r.err == nil {
			r.noteRefill()
			r.keepOrder()
		}
		if r.err == nil && r.rootIndex > rooted { // a root's worth stays, in case this seat comes to lead
			r.compact(r.rootIndex - RootEvery)
		}
		if r.err == nil && (r.segment.full() || in.Kind == KindLocalEvent && in.Event == Checkpoint) {
			r.checkpoint()
		}
	})
}

// run frames one step. A hostile checkpoint can make Raft panic; that must make
// a segment invalid rather than end the process that is judging it.
func (r *Replica) run(state trie.State, step func()) (out []Output, err error) {
	if r.err != nil {
		return nil, r.err
	}
	r.state, r.scratch.out = state, r.scratch.out[:0]
	r.keeper, _ = state.(Keeper)
	defer func() {
		if p := recover(); p != nil {
			r.err = fmt.Errorf("the reference cannot go on: %v", p)
		}
		if r.state, r.keeper = nil, nil; r.err != nil {
			out, err = nil, r.err
		}
	}()
	step()
	return r.scratch.out, nil
}

func (r *Replica) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// emit logs the output whose entry is being encoded.
func (r *Replica) emit(out Output) {
	out.Entry = r.scratch.keep()
	r.output(out)
}

func (r *Replica) output(out Output) {
	r.scratch.out = append(r.scratch.out, out)
	r.position++
	r.segment.add(len(out.Entry))
}

func (r *Replica) tell(seat Seat, m *Message) {
	if m.Type.Joins() || !r.parted(seat) {
		r.address(seat, m)
	}
}

// address is tell for any seat, even a leaver's.
func (r *Replica) address(seat Seat, m *Message) {
	m.Roster, m.Seat, m.To = r.edition.Roster.Number, seat, r.peers[seat].stream
	r.scratch.entry = m.Append(r.scratch.entry[:0])
	r.emit(Output{Message: m})
}

// decline answers a request with a refusal, which needs no second signature.
func (r *Replica) decline(p *Reply) {
	p.Request.Signature = nil
	r.scratch.entry = p.Append(r.scratch.entry[:0])
	r.emit(Output{Reply: p})
}

func (r *Replica) refuse(why Reason) {
	r.scratch.entry = append(r.scratch.entry[:0], byte(KindRefusal), byte(why))
	r.emit(Output{})
}

// others returns the two other seats, in order.
func (r *Replica) others() [2]Seat { return r.seat.Others() }

func (r *Replica) leads() bool { return r.lead == r.seat }
