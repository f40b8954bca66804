package server

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// What a rogue can do with its own key: sign anything, and run several processes.

// rogue returns a seat's process, and lets there be a proof against it.
func (u *union) rogue(seat replica.Seat) *Node {
	u.rogues[u.seats[seat]] = true
	return u.node(seat)
}

// forge returns a parcel that a seat has signed at any position of any stream.
func (u *union) forge(seat replica.Seat, stream chain.StreamID, position uint64, item frame.Item) *frame.Parcel {
	seal := &chain.Parcel{Points: []chain.Point{{Number: stream.Number, Position: position, Digest: wire.Sum(item.Entry)}}}
	u.rogue(seat).signer.Seal(stream.Incarnation, []*chain.Parcel{seal})
	return &frame.Parcel{Seal: seal, Items: []frame.Item{item}}
}

// invent returns a seat's signature on an entry that its present stream does not have.
func (u *union) invent(seat replica.Seat, position uint64) chain.Authenticator {
	return u.rogue(seat).signer.Authenticate(u.head(seat).Stream, position, wire.Hash{}, wire.Hash{})
}

// madeUp names a stream that no process has opened.
func madeUp(number uint64) chain.StreamID {
	return chain.StreamID{Number: number, Incarnation: chain.Incarnation{7}}
}

// countersign has a seat add the second signature to a reply in a stream of seat 0's.
func (u *union) countersign(seat replica.Seat, leader chain.StreamID, item *frame.Item) {
	ack := &replica.Message{Type: replica.RoundAck, Roster: u.shard(seat).roster.Number, To: leader, Term: u.view(seat).Term, Results: item.Path.Root(replica.ResultLeaf(item.Entry))}
	entry := ack.Append(nil)
	item.Ack = &evidence.Ack{Entry: entry, Authenticator: u.rogue(seat).signer.Authenticate(u.head(seat).Stream, 1<<40, wire.Hash{}, wire.Sum(entry))}
}

// falseResult answers a read with the falsehood.
func falseResult(q replica.Request) frame.Item {
	reply := replica.Reply{Request: q, Status: replica.OK, Index: 9, Record: trie.Record{Revision: 9, Value: wire.Sum([]byte(falsehood))}}
	return frame.Item{Entry: reply.Append(nil), Values: [][]byte{[]byte(falsehood)}}
}

// lieAt has seat 0 answer one read with the falsehood, signed at a position of its choice, and by
// any accomplice. It returns the value with which the client's read ends.
func (u *union) lieAt(position uint64, accomplice ...replica.Seat) string {
	u.t.Helper()
	return u.lieAs(u.stream(0), position, accomplice...)
}

// lieAs is lieAt in any stream.
func (u *union) lieAs(stream chain.StreamID, position uint64, accomplice ...replica.Seat) string {
	u.t.Helper()
	before, told := u.intercept, false
	defer func() { u.intercept = before }()
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		requests, ok := f.(*frame.Requests)
		if !ok || told {
			return before != nil && before(from, to, f)
		}
		item := falseResult(requests.Calls[0].Request)
		for _, seat := range accomplice {
			u.countersign(seat, stream, &item)
		}
		u.deliver(u.seats[0], u.client, u.forge(0, stream, position, item))
		told = true
		return true
	}
	result, err := u.try(readOfTheKey)
	if err != nil {
		return err.Error()
	}
	return string(result.Value)
}

// denyRecords has a leader log that every key is absent. Its followers have signed the true results.
func (u *union) denyRecords(seat replica.Seat) {
	u.rogue(seat).Step = func(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		outputs, err := r.Step(state, in)
		for i, out := range outputs {
			if out.Reply != nil {
				absent := *out.Reply
				absent.Record = trie.Record{}
				outputs[i].Entry, outputs[i].Reply = absent.Append(nil), &absent
			}
		}
		return outputs, err
	}
}

// force has a seat log another's message by a send challenge.
func (u *union) force(from, to replica.Seat, position uint64, m *replica.Message) {
	a := u.forge(from, u.stream(from), position, frame.Item{Entry: m.Append(nil)}).Seal.Authenticator(0)
	in := replica.Input{Kind: replica.KindReceive, From: u.seats[from], Seat: from, Stream: a.Stream.ID(), Position: position, Message: m}
	u.challenge(from, u.seats[to], &evidence.Challenge{Accused: u.seats[to], Send: &evidence.SendDemand{Entry: in.Append(nil), Sender: evidence.SenderOf(a)}})
}

// ignoreReminders keeps a rogue from opening blank when it is shown to have lost data.
func (u *union) ignoreReminders(seat replica.Seat) {
	id := u.rogue(seat).signer.Member
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == id && is[*frame.Reminder](f) })
}

// installUnchecked has a rogue install whatever snapshot it is offered, whichever log that continues.
func (u *union) installUnchecked(seat replica.Seat) {
	n := u.rogue(seat)
	u.every(moment, func() {
		s := n.byShard[0]
		if o, f := s.replica.View().Offer, &s.snapshot; o != nil && n.aim(f, 0, o.From, o.Message.Index, o.Message.Root) && n.pull(f, 0, u.now) {
			s.logEvent(replica.Install, 0)
			f.abandon()
		}
	})
}

// campaignEagerly has seat 0 campaign whenever it knows of no leader.
func (u *union) campaignEagerly() {
	u.every(TickEvery, func() {
		if u.node(0) != nil && u.view(0).Lead == replica.NoSeat {
			u.shard(0).logEvent(replica.Campaign, 0)
		}
	})
}

// A twin is a further process with a rogue's key. It runs the unmodified program, and the rogue only
// chooses whom it talks to. The seat's first process talks to all the others.
type twin struct {
	*Node
	faces   map[charter.ID]bool
	mirrors bool // it hears all that the first process does, and says nothing
}

func (w *twin) shard() *shard { return w.byShard[0] }

// twinFacing returns the twin that a member meets in place of a server's first process, or nil.
func (u *union) twinFacing(server, member charter.ID) *twin {
	for _, w := range u.twins {
		if w.signer.Member == server && w.faces[member] {
			return w
		}
	}
	return nil
}

// face has some members meet a twin from now on, or the first process if that is nil.
func (u *union) face(w *twin, members ...charter.ID) {
	for _, each := range u.twins {
		each.mirrors = false
		for _, id := range members {
			each.faces[id] = each == w
		}
	}
}

// clone starts a twin on a copy of a process's disk. It opens the next stream.
func (u *union) clone(of *Node, seed uint64) *twin {
	id := of.signer.Member
	u.rogues[id] = true
	w := &twin{Node: u.newNode(id, of.Disk.(*storage.Memory).Clone(), seed), faces: map[charter.ID]bool{}}
	u.twins = append(u.twins, w)
	return w
}

// mirror restarts seat 0 twice over with one seed. The two processes write the very same stream until
// the twin is given somebody to face, and are two correct runs of it from there on.
func (u *union) mirror() *twin {
	u.t.Helper()
	const seed = 77
	disk := u.backup(0)
	u.start(u.seats[0], disk, seed)
	w := &twin{Node: u.newNode(u.rogue(0).signer.Member, disk.Clone(), seed), faces: map[charter.ID]bool{}, mirrors: true}
	u.twins = append(u.twins, w)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	if u.readOften(3); w.shard().log.Head != u.shard(0).log.Head {
		u.t.Fatal("the twins have written different logs")
	}
	return w
}

// diverge has the first process and its twin log so many local events that do nothing, each of its own kind.
func (u *union) diverge(w *twin, first, second int) {
	for range first {
		u.shard(0).logEvent(replica.Forget, 0)
	}
	for range second {
		w.shard().logEvent(replica.Install, 0)
	}
}

// switchOff ends all of a seat's processes.
func (u *union) switchOff(seat replica.Seat) {
	delete(u.stamps, u.seats[seat])
	delete(u.nodes, u.seats[seat])
	u.twins = slices.DeleteFunc(u.twins, func(w *twin) bool { return w.signer.Member == u.seats[seat] })
}

// showOnlyFeeds has the rogue sign nothing that it sends to a seat.
func (u *union) showOnlyFeeds(seat replica.Seat) {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if ok && from == u.seats[0] && to == u.seats[seat] && len(p.Feeds) > 0 {
			u.deliver(from, to, &frame.Parcel{Feeds: p.Feeds, Salt: p.Salt, Seal: &chain.Parcel{Server: from, Incarnation: p.Seal.Incarnation}})
		}
		return from == u.seats[0] && to == u.seats[seat] && (ok || is[*frame.Segment](f))
	})
}
