package server

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A shard is this server's replica of one shard, with its chain and its records.
type shard struct {
	n       *Node
	id      charter.Shard
	roster  charter.Roster
	seat    replica.Seat // that this server has, or had last
	seated  bool
	replica *replica.Replica
	log     *storage.ShardLog
	state   keeper
	fellows [2]fellow

	calls  []frame.Call // requests that wait for the next seal
	routes map[route]transport.Peer

	steering
	moving
	doubting
	snapshot snapshot
	retained
}

// A fellow is another replica of a shard, and so one of its resident witnesses.
type fellow struct {
	seat replica.Seat
	peer *peer
	feeding
	sent    watched
	lagging lagging
}

func (s *shard) fellow(seat replica.Seat) *fellow {
	if s.fellows[0].seat == seat {
		return &s.fellows[0]
	}
	return &s.fellows[1]
}

func (s *shard) stream(incarnation chain.Incarnation) chain.Stream {
	return chain.Stream{Server: s.n.signer.Member, Incarnation: incarnation, Shard: s.id}
}

func (f *fellow) stream(s *shard, incarnation chain.Incarnation) chain.Stream {
	return chain.Stream{Server: f.peer.id, Incarnation: incarnation, Shard: s.id}
}

// keeper is the shard's records as its own replica uses them.
type keeper struct {
	*storage.State
	shard *shard
	// The values beside the input being stepped. There are none in a replay after
	// a restart, which finds them stored.
	requests []replica.Request
	values   [][]byte
	next     int
}

// Appended stores the value of a write. Writes enter the log in their input's order.
func (k *keeper) Appended(index uint64, put *replica.Request) {
	k.Expect(put.Key, false)
	for ; k.next < len(k.requests); k.next++ {
		if q := &k.requests[k.next]; q.Op == replica.Put && q.Value == put.Value {
			k.PutValue(index, k.values[k.next])
			return
		}
	}
}

// Rooted stores a root.
func (k *keeper) Rooted(index uint64, root wire.Hash) error { return k.Keep(index, root) }

// Discarded gives up the records. Those that the log still needs go when it does.
func (k *keeper) Discarded() error {
	k.shard.snapshot, k.shard.sweepNext, k.shard.sweptTo = snapshot{}, 0, 0
	return k.Reset()
}

func (n *Node) openShard(id charter.Shard) (err error) {
	s := &shard{n: n, id: id, routes: map[route]transport.Peer{}}
	s.state.shard = s
	if s.state.State, err = n.store.State(id); err != nil {
		return err
	}
	if s.log, err = n.log.Add(id); err != nil {
		return err
	}
	s.reseat(n.charter().Roster(id))
	n.shards, n.byShard[id] = append(n.shards, s), s
	if err := s.recover(); err != nil {
		return err
	}
	s.step(&replica.Input{Kind: replica.KindOpen, Incarnation: n.incarnation, Continues: s.replica.Incarnation()}, arrival{})
	s.keepUp()
	return nil
}

// recover replays the last segment. The stream is the Raft log: there is no other.
func (s *shard) recover() error {
	gate, err := replica.NewGate(s.n.Checker, s.id, s.n.signer.Member)
	if err != nil {
		return err
	}
	if s.log.Head.Position == 0 {
		s.replica = replica.New(gate)
		return nil
	}
	start, end, _ := s.log.SegmentAt(s.log.Head.Position)
	entries, _, err := storage.ReadSegment(s.n.Disk, s.id, start, end.Position)
	if err != nil {
		return err
	}
	var due []replica.Output
	s.replica, due, err = replica.Restore(&s.state, gate, start.Position, entries[0])
	for i := 1; i < len(entries) && err == nil; i++ {
		var in *replica.Input
		if len(due) > 0 {
			if !bytes.Equal(entries[i], due[0].Entry) {
				err = fmt.Errorf("position %d does not replay", start.Position+uint64(i))
			}
			due = due[1:]
		} else if in, err = replica.ParseInput(entries[i]); err == nil {
			due, err = s.replica.Step(&s.state, in)
		}
	}
	if err == nil && len(due) > 0 {
		err = errors.New("it ends within a step")
	}
	if err != nil {
		return fmt.Errorf("the log cannot be continued, so nothing will be signed on it; start with an empty data directory: %w", err)
	}
	return nil
}

func (s *shard) prompt(p replica.Prompt, seat replica.Seat) {
	s.step(&replica.Input{Kind: replica.KindPrompt, Prompt: p, Seat: seat}, arrival{})
}

// An arrival is the signature that a message came with. Other inputs have the zero one.
type arrival struct {
	beside []byte           // as the log keeps it
	sender *evidence.Sender // as a feed spells it out, if it must
	// Otherwise it is at this index of this seal, for a witness that asks.
	seal  *chain.Parcel
	index int
}

// alone returns the arrival of a message that the other witness has perhaps never
// seen, or does not follow.
func alone(sender *evidence.Sender) arrival {
	return arrival{beside: storage.BesideWhole(sender), sender: sender}
}

// stepWith is step for an input that has values beside its requests or writes.
func (s *shard) stepWith(in *replica.Input, from arrival, values [][]byte) chain.Point {
	if s.state.requests, s.state.values = in.Requests, values; in.Message != nil {
		s.state.requests = in.Message.Writes()
	}
	logged := s.step(in, from)
	s.state = keeper{State: s.state.State, shard: s}
	return logged
}

// step logs an input that the gate admits, runs the reference on it, logs the
// outputs and puts them in the outbox. It returns where the input is.
func (s *shard) step(in *replica.Input, from arrival) (logged chain.Point) {
	n := s.n
	if n.err != nil {
		return logged
	}
	current := in.Kind == replica.KindReceive && in.Incarnation == s.replica.Current(in.Seat)
	var outputs []replica.Output
	var err error
	if n.Step == nil {
		outputs, err = s.replica.Step(&s.state, in)
	} else {
		outputs, err = n.Step(s.id, s.replica, &s.state, in)
	}
	if err != nil {
		n.fail(fmt.Errorf("shard %d: %w", s.id, err))
		return logged
	}
	n.scratch = in.Append(n.scratch[:0])
	if in.Kind == replica.KindOpen {
		s.log.AppendOpening(n.scratch, in.Incarnation)
	} else {
		s.log.Append(n.scratch, from.beside)
	}
	logged, n.wrote = s.log.Last, true

	now := n.Host.Now()
	n.activeAt = now
	for i := range s.fellows {
		f := &s.fellows[i]
		f.feed(logged.Position, in, witness.Source{Current: current, Sender: f.spelling(in, from, now)}, outputs, now)
	}
	for i := range outputs {
		out := &outputs[i]
		if replica.KindOf(out.Entry) == replica.KindCheckpoint {
			s.log.AppendCheckpoint(out.Entry, s.state.Ordinal(s.replica.View().RootIndex))
			s.checkpointed(now)
			continue
		}
		s.log.Append(out.Entry, nil)
		switch {
		case out.Message != nil:
			s.post(out, now)
		case out.Reply != nil:
			s.reply(out)
		}
	}
	return logged
}

func (s *shard) value(index uint64) []byte {
	value, err := s.state.Value(index)
	if err != nil {
		s.n.fail(err)
	}
	return value
}

// post sends the message that was just logged.
func (s *shard) post(out *replica.Output, now time.Duration) {
	m, f := out.Message, s.fellow(out.Message.Seat)
	s.n.witness.Sent(&s.log.Last, m)
	if m.Roster != s.roster.Number || f.peer.shunned() && !m.Type.Introduces() {
		return
	}
	if m.Type.Acknowledges() {
		s.n.witness.Hold(chain.Stream{Server: f.peer.id, Incarnation: m.To, Shard: s.id}, &s.log.Last, out)
		return
	}
	item := frame.Item{Entry: out.Entry, Message: m}
	for i, e := range m.Entries {
		if !e.IsWrite() {
			continue
		}
		var value []byte
		if replica.Op(e.Write[0]) == replica.Put {
			var err error
			if value, err = s.state.Logged(m.Index + 1 + uint64(i)); err != nil {
				s.n.fail(err)
			}
		}
		item.Values = append(item.Values, value)
	}
	s.urge(f)
	p := s.n.outbox.add(f.peer.address(), &s.log.Last, item)
	f.shown, f.markAt = s.log.Head.Position, 0
	f.sent.watch(p, now)
}

// acknowledge sends an acknowledgement that the witness has held. The other follower
// will need it to replay the leader, and so before it can acknowledge anything more.
func (n *Node) acknowledge(point *chain.Point, out *replica.Output) {
	s := n.byShard[point.Shard]
	if out.Message.Roster != s.roster.Number {
		return
	}
	f := s.fellow(out.Message.Seat)
	if third := s.third(f); third.peer.usable() {
		s.urge(third)
	}
	n.outbox.add(f.peer.address(), point, frame.Item{Entry: out.Entry, Message: out.Message})
	f.shown, f.markAt = max(f.shown, point.Position), 0
}

// receive handles a parcel from another server.
func (n *Node) receive(p *frame.Parcel) {
	from := n.byPeer[p.Seal.Server]
	if from == nil {
		return
	}
	n.witness.Hear(p)
	for i := range p.Items {
		in := p.Items[i].Input
		// An evicted server is shunned, but its vouchers are needed until its seats are refilled.
		if in == nil || from.shunned() && !in.Message.Type.Introduces() {
			continue
		}
		s := n.byShard[p.Seal.Points[i].Shard]
		if in.Message.Roster != s.roster.Number { // a seat has moved since it was decoded
			continue
		}
		s.prepare(in, true)
		if from.shunned() {
			a := p.Seal.Authenticator(i)
			s.step(in, alone(&evidence.Sender{Path: a.Path, Signature: a.Signature}))
		} else {
			s.stepWith(in, arrival{beside: s.log.Beside(p.Seal, i), seal: p.Seal, index: i}, p.Items[i].Values)
		}
	}
}

// prepare does what must come just before a message is stepped. One that is not
// to be heeded is normally dropped, but a challenge can force it into the log.
func (s *shard) prepare(in *replica.Input, heed bool) {
	m := in.Message
	if !s.seated || m.Roster != s.roster.Number || m.Seat != s.seat || in.From != s.roster.Seats[in.Seat] {
		return // the reference refuses it
	}
	switch shuns := s.replica.Shuns(in.Seat); {
	case heed && shuns:
		s.prompt(replica.Heed, in.Seat)
	case !heed && !shuns:
		s.prompt(replica.Shun, in.Seat)
	}
	if m.Type == replica.PreVote || m.Type == replica.Vote {
		s.vet(in)
	}
	if m.To == s.n.incarnation {
		s.fellow(in.Seat).sent.answered(m.Answers)
	}
}
