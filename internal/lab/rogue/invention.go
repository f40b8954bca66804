package rogue

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// certifiedWithin is how long invented-snapshot waits for its peers to certify the side stream.
const certifiedWithin = time.Second

// inventedSnapshot tries to plant a record under an honest client's name. It opens a blank side stream,
// which its peers verify, certify and let join. Directly after that it puts a checkpoint in which it
// leads, with a state of its own making. The correct run from there offers that state to both peers,
// and a witness that asks is shown the clean segment, with the real certificate. Only a challenge
// for the step in between could expose the rogue, so its Node, which knows nothing of the side stream,
// answers those with an admission of loss.
func inventedSnapshot(r *Rogue) conduct { return inventor(r, false) }

// inventedLine is the same, but the invented checkpoint says that the stream continues a line of which
// no witness has seen anything.
func inventedLine(r *Rogue) conduct { return inventor(r, true) }

func inventor(r *Rogue, anotherLine bool) conduct {
	var side *sideStream
	return conduct{
		leads: true,
		tick: func() {
			if side != nil && !r.struck && r.now() >= side.inventAt {
				r.err, r.struck = side.invent(anotherLine), true
			}
		},
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			if all := calls(f); side == nil && len(all) > 0 && r.byShard[all[0].Shard].leads() {
				side, r.err = r.byShard[all[0].Shard].openSideStream(all[0].Request)
			}
			if side != nil && r.now() < side.inventAt+r.charter().Limits().Patience && side.takes(from, f) {
				return nil
			}
			return f
		},
	}
}

// A sideStream is written by hand, outside the Node.
type sideStream struct {
	*seat
	stream   chain.Stream
	inventAt time.Duration

	// A replica that is told whatever takes it to the invented state, which is on a disk of its own.
	puppet  *replica.Replica
	disk    *storage.Memory
	records trie.State
	root    wire.Hash

	head        chain.Head
	segments    []*evidence.Segment // the opening, and then the invention
	certificate *evidence.Certificate
}

// openSideStream opens one that will plant a record at a request's key, under its client's name.
func (s *seat) openSideStream(q replica.Request) (*sideStream, error) {
	r := s.r
	id := chain.StreamID{Number: s.replica.Stream().Number + 1}
	binary.BigEndian.PutUint64(id.Incarnation[:], r.cfg.Host.Random())
	t := &sideStream{seat: s, stream: chain.StreamOf(r.signer.Member, s.shard, id), inventAt: r.now() + certifiedWithin, puppet: replica.New(s.replica.Gate())}
	if err := t.plant(q.Key, q.Client); err != nil {
		return nil, err
	}
	opening := &replica.Input{Kind: replica.KindOpen, Stream: id, Edition: new(s.replica.Edition())}
	outputs, err := t.puppet.Step(t.records, opening)
	if err != nil {
		return nil, err
	}
	t.publish(opening.Append(nil), outputs)
	return t, nil
}

// plant makes the state: one record, which its writer never signed.
func (t *sideStream) plant(key []byte, writer charter.ID) error {
	t.disk = storage.NewMemory()
	store, err := storage.NewStore(t.disk, 1<<20)
	if err != nil {
		return err
	}
	state, err := store.State(t.shard)
	if err != nil {
		return err
	}
	state.PutValue(1, []byte(WrongValue))
	record := trie.Record{Key: wire.Sum(key), Value: wire.Sum([]byte(WrongValue)), Revision: 1, Created: 1, Version: 1, Writer: uint32(writer)}
	write := replica.Request{Op: replica.Put, Client: writer, Key: key, Value: record.Value, Size: uint32(len(WrongValue))}
	version := replica.Version{Revision: 1, Write: write}
	state.PutVersion(1, 0, version.Append(nil))
	record.History = version.Link().Hash
	if t.root, err = state.Advance(trie.Empty, []trie.Record{record}); err != nil {
		return err
	}
	if err := state.Keep(replica.RootEvery, t.root, version.Link()); err != nil {
		return err
	}
	t.records = struct{ trie.State }{state} // for reading only: it is no replica.Keeper
	_, err = t.disk.Commit()
	return err
}

// publish signs a segment of one entry and its outputs, and sends the messages among those.
func (t *sideStream) publish(first []byte, outputs []replica.Output) {
	s := &evidence.Segment{Prev: t.head.Hash, Full: new(evidence.Full)}
	for _, out := range append([]replica.Output{{Entry: first}}, outputs...) {
		s.Entries = append(s.Entries, slices.Clone(out.Entry))
		s.End = t.r.signer.Authenticate(t.stream, t.head.Position+1, t.head.Hash, wire.Sum(out.Entry))
		t.head = s.End.Head()
		if m := out.Message; m != nil {
			t.r.send(t.holder(m.Seat), &frame.Parcel{Seal: new(s.End).Parcel(), Items: []frame.Item{{Entry: slices.Clone(out.Entry)}}})
		}
	}
	s.SignFull(t.r.signer)
	t.segments = append(t.segments, s)
}

// invent publishes the invented checkpoint, and the correct run from it.
func (t *sideStream) invent(anotherLine bool) error {
	var outputs []replica.Output
	var err error
	asked := t.head.Position // where the puppet has last asked to join
	if anotherLine {
		if err := t.reopenPuppet(); err != nil {
			return err
		}
		asked *= 2 // each opening takes as many entries
	}
	for _, in := range t.fiction(asked) {
		if outputs, err = t.puppet.Step(t.records, in); err != nil {
			return err
		}
	}
	checkpoint := slices.Clone(outputs[0].Entry)
	if _, outputs, err = replica.Restore(t.records, t.puppet.Gate(), t.head.Position+1, checkpoint); err != nil {
		return err
	}
	if !slices.ContainsFunc(outputs, func(out replica.Output) bool { return out.Message != nil && out.Message.Type == replica.Offer }) {
		return errors.New("the invented checkpoint leads to no offer")
	}
	t.publish(checkpoint, outputs)
	return nil
}

// reopenPuppet puts the puppet on the same stream by way of an earlier one, and so on another line.
func (t *sideStream) reopenPuppet() error {
	earlier := chain.StreamID{Number: t.stream.Number - 1}
	t.puppet = replica.New(t.puppet.Gate())
	if _, err := t.puppet.Step(t.records, &replica.Input{Kind: replica.KindOpen, Stream: earlier, Edition: new(t.replica.Edition())}); err != nil {
		return err
	}
	_, err := t.puppet.Step(t.records, &replica.Input{Kind: replica.KindOpen, Stream: t.stream.ID(), Continues: earlier})
	return err
}

// fiction returns inputs that nobody sent. By them the puppet joins, installs the invented state, wins
// a term far beyond the shard's, hears that its followers have next to nothing, and takes a checkpoint.
func (t *sideStream) fiction(asked uint64) []*replica.Input {
	v, roster := t.replica.View(), t.replica.Edition().Roster
	a, b := t.number.Others()[0], t.number.Others()[1]
	from := func(seat replica.Seat, m replica.Message) *replica.Input {
		m.Roster, m.Seat, m.To, m.Answers = roster.Number, t.number, t.stream.ID(), asked
		return &replica.Input{Kind: replica.KindReceive, Verified: true, From: roster.Seats[seat], Seat: seat, Stream: t.replica.Hears(seat), Position: 1, Message: &m}
	}
	localEvent := func(p replica.LocalEvent) *replica.Input {
		return &replica.Input{Kind: replica.KindLocalEvent, Event: p}
	}
	term := v.Term + 1000
	return []*replica.Input{
		from(a, replica.Message{Type: replica.JoinGrant, Third: t.replica.Hears(b)}),
		from(b, replica.Message{Type: replica.JoinGrant, Third: t.replica.Hears(a)}),
		from(a, offer(t.number, term, v.RootIndex+farAhead, t.root)),
		localEvent(replica.Install),
		localEvent(replica.Depose),
		from(a, replica.Message{Type: replica.VoteAck, Term: term + 1}),
		from(a, replica.Message{Type: replica.AppendAck, Term: term + 1, Index: 1}),
		from(b, replica.Message{Type: replica.AppendAck, Term: term + 1, Index: 1}),
		localEvent(replica.Checkpoint),
	}
}

// takes handles a frame that is about the side stream, and reports whether it was one.
func (t *sideStream) takes(from transport.Peer, f frame.Frame) bool {
	switch f := f.(type) {
	case *frame.Certificates:
		if i := slices.IndexFunc(f.Certificates, func(c evidence.Certificate) bool { return c.Stream == t.stream }); i >= 0 {
			t.certificate = &f.Certificates[i]
		}
	case *frame.SegmentAsk:
		if f.Stream != t.stream {
			return false
		}
		answer := &frame.Segment{Segment: t.segments[0]}
		if f.HaveStream == t.stream.ID() {
			answer = &frame.Segment{Segment: t.segments[len(t.segments)-1], Certificate: t.certificate}
		}
		t.r.send(from, answer)
		return true
	case *frame.SnapshotAsk:
		if f.Shard == t.shard {
			t.r.send(from, &frame.SnapshotPart{Shard: t.shard, Part: storage.Supply(t.disk, t.shard, f.Want)})
			return true
		}
	case *frame.Reminder: // the Node would open a stream above this one
		return f.Authenticator.Stream.Shard == t.shard
	}
	return false
}
