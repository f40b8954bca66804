// Package replicatest runs the three replicas of one shard in memory, with real
// chains and signatures, over a network that the test controls.
//
// Every step is held to what an honest server needs in order to survive it: no
// error, and only outputs that their receivers' parsers and gates accept. Every result
// must make a receipt with two signatures. Messages arrive as verified, unless a test says otherwise.
package replicatest

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Long skips a heavy test unless it is asked for.
func Long(t testing.TB) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
}

// A Union is a charter with all its members' keys.
type Union struct {
	*chain.Checker
	keys []*keys.Private
}

// NewUnion returns a union of five firms, each with one server and one client.
// Unions of different names have the same members and keys.
func NewUnion(name string, shards int) *Union {
	c, private := chartertest.New(5, 5, 5, shards, func(d *charter.Draft) { d.Name = name })
	return &Union{Checker: chain.NewChecker(c), keys: private}
}

// Signer returns a member's signer.
func (u *Union) Signer(id charter.ID) chain.Signer {
	return chain.Signer{Member: id, Union: u.Charter().Union(), Key: u.keys[id]}
}

// Client returns the i-th client.
func (u *Union) Client(i int) charter.ID { return u.Charter().Clients()[i] }

// Sign returns the write with its client's signature.
func (u *Union) Sign(q replica.Request) replica.Request {
	replica.SignWrites(u.Signer(q.Client), []*replica.Request{&q})
	return q
}

// A Shard is three servers and the network between them.
type Shard struct {
	Versions []*replica.Version // see [Shard.Apply]
	*Union
	ID      charter.Shard
	Servers [charter.Seats]*Server
	// State is shared and keeps every root, so any snapshot counts as fetched.
	State trie.State
	// Flight holds the messages that are sent and not yet delivered, oldest first.
	Flight  []Envelope
	Replies []Reply
	// Logs holds the chains that servers have lost with their disks.
	Logs []Log
	// Observe, if set, is told of every step and of the entries that it logged.
	Observe func(s *Server, in *replica.Input, logged []Entry)

	t       testing.TB
	serial  uint64
	numbers map[charter.ID]uint64 // the highest that each server has given a stream
	scratch replica.Scratch       // shared and reused, as in a live server
	// executions are shared as by a server and its witness. Audit replays every log without them.
	executions replica.Executions
}

// An Envelope is a message on its way, as the input that would log it.
type Envelope struct {
	*replica.Input
	// Depth is the number of siblings in the path to its sender's seal.
	Depth int
}

// A Reply is an answer to a client, and where it was logged.
type Reply struct {
	*replica.Reply
	Seat     replica.Seat
	Position uint64
}

// New returns a shard whose servers have just started on empty disks.
func (u *Union) New(t testing.TB, id charter.Shard) *Shard {
	state, _ := trie.Open(nil)
	h := &Shard{Union: u, ID: id, State: state, t: t, numbers: map[charter.ID]uint64{}}
	for seat := range replica.NoSeat {
		h.Start(seat)
	}
	return h
}

// Start gives a seat to its holder under the newest charter, on an empty disk.
func (h *Shard) Start(seat replica.Seat) *Server {
	h.Servers[seat] = &Server{Seat: seat, Log: Log{shard: h, Member: h.Charter().Seats(h.ID)[seat]}}
	h.Servers[seat].Restart()
	return h.Servers[seat]
}

// Join is Settle, after which replicas that still wait ask once more for their join grants. They
// must whenever a grant was given before its issuer heard of the third seat's stream, as at first boot.
func (h *Shard) Join(cut ...replica.Seat) {
	h.Settle(cut...)
	for _, s := range h.Servers {
		for _, other := range s.Seat.Others() {
			if s.View().Waiting {
				s.LogEvent(replica.Rejoin, other)
			}
		}
	}
	h.Settle(cut...)
}

// Elected returns a quiet shard that seat 0 leads.
func (u *Union) Elected(t testing.TB, id charter.Shard) *Shard {
	h := u.New(t, id)
	h.Join()
	h.Servers[0].LogEvent(replica.Campaign, 0)
	h.Settle()
	return h
}

// Deliver logs a message at its receiver.
func (h *Shard) Deliver(e Envelope) { h.Servers[e.Message.Seat].step(e.Input, e.Depth) }

// Take removes the messages that match from the network, and returns them.
func (h *Shard) Take(match func(Envelope) bool) (taken []Envelope) {
	h.Flight = slices.DeleteFunc(h.Flight, func(e Envelope) bool {
		if !match(e) {
			return false
		}
		taken = append(taken, e)
		return true
	})
	return taken
}

// Settle delivers messages in order until none is left. Those to and from the
// seats that are cut off are lost.
func (h *Shard) Settle(cut ...replica.Seat) {
	for n := 0; len(h.Flight) > 0; n++ {
		if n > 100_000 {
			h.t.Fatal("the replicas never stop talking")
		}
		e := h.Flight[0]
		if h.Flight = h.Flight[1:]; !slices.Contains(cut, e.Seat) && !slices.Contains(cut, e.Message.Seat) {
			h.Deliver(e)
		}
	}
}

// Forge returns a message that a seat's key could sign, in its current stream and addressed
// to the receiver's, though no reference produced it. It is marked as verified all the same.
func (h *Shard) Forge(from replica.Seat, m replica.Message) Envelope {
	to := h.Servers[m.Seat]
	m.To, m.Answers = to.Stream(), to.Head().Position
	h.serial++
	return Envelope{Input: &replica.Input{
		Kind: replica.KindReceive, Verified: true, From: h.Servers[from].Member, Seat: from, Stream: h.Servers[from].Stream(), Position: h.serial, Message: &m,
	}}
}

// Key returns the i-th of a series of keys in this shard, padded to a size.
func (h *Shard) Key(i, size int) []byte {
	for salt := 0; ; salt++ {
		key := fmt.Appendf(nil, "k%d.%d", i, salt)
		if key = append(key, make([]byte, max(0, size-len(key)))...); h.Charter().ShardOf(wire.Sum(key)) == h.ID {
			return key
		}
	}
}

// Get returns a read by the first client.
func (h *Shard) Get(key []byte) replica.Request {
	h.serial++
	return replica.Request{Op: replica.Get, Client: h.Client(0), Key: key, Nonce: h.serial}
}

// Put returns the first client's next write, signed.
func (h *Shard) Put(key []byte, value string) replica.Request {
	h.serial++
	return h.Sign(replica.Request{
		Op: replica.Put, Client: h.Client(0), Key: key, Session: 1, Seq: h.serial, Done: h.serial - min(h.serial, replica.Window-1),
		Value: wire.Sum([]byte(value)), Size: uint32(len(value)),
	})
}

// NewStream returns a server's next number, with an incarnation that the shard has not used.
func (h *Shard) NewStream(server charter.ID) chain.StreamID {
	h.serial++
	h.numbers[server]++
	id := chain.StreamID{Number: h.numbers[server], Incarnation: chain.Incarnation{0xa0}}
	binary.BigEndian.PutUint32(id.Incarnation[2:], uint32(h.serial))
	return id
}

func (h *Shard) edition() *replica.Edition { return new(replica.EditionOf(h.Charter(), h.ID)) }

// Audit replays every segment of every chain, lost ones too, from its own
// checkpoint and in self-contained form. It returns the size of the largest.
func (h *Shard) Audit() (largest int) {
	h.t.Helper()
	logs := slices.Clone(h.Logs)
	for _, s := range h.Servers {
		logs = append(logs, s.Log)
	}
	for _, l := range logs {
		largest = max(largest, l.Audit())
	}
	return largest
}

// Gate returns a seat's gate.
func (h *Shard) Gate(seat replica.Seat) replica.Gate { return h.gateOf(h.Charter().Seats(h.ID)[seat]) }

func (h *Shard) gateOf(server charter.ID) replica.Gate {
	gate, err := replica.NewGate(h.Checker, h.ID, server)
	if err != nil {
		h.t.Fatal(err)
	}
	return gate
}
