package evidence_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// The largest proof is a whole segment in self-contained form, since that is what it takes
// to show one bad signature beside it. These tests let a rogue seat and a rogue
// client make a leader's segment as large as they can.

func TestLargestProof(t *testing.T) {
	largestProof(t, 20_000, siege{heavy: true, pending: 140, reads: 600}, siege{heavy: true, pending: 460, resigns: true})
}

func TestLongLargestProof(t *testing.T) {
	replicatest.Long(t)
	var sieges []siege
	for _, heavy := range []bool{false, true} {
		for _, reads := range []int{0, 300, 600} {
			for _, offers := range []int{0, 1, 2} {
				for _, s := range []siege{{pending: 140}, {pending: 140, short: true}, {pending: 460, short: true}, {pending: 460, resigns: true}} {
					s.heavy, s.reads, s.offers = heavy, reads, offers
					sieges = append(sieges, s)
				}
			}
		}
	}
	largestProof(t, 1_000_000, sieges...)
}

func largestProof(t *testing.T, keys int, sieges ...siege) {
	const far = 1 << 60 // every number takes nine bytes
	records := make([]trie.Record, keys)
	for i := range records {
		records[i] = trie.Record{Key: wire.Sum(wire.AppendCount(nil, i)), Revision: far, Created: far, Version: far, Writer: 1 << 31}
	}
	slices.SortFunc(records, trie.Compare)
	state, _ := trie.Open(nil)
	root := must(state.Advance(trie.Empty, records))
	largest := 0
	for _, s := range sieges {
		// A first run finds how many messages end the segment, and a second stops one short.
		_, _, fits := s.run(t, state, root, 1<<20)
		log, first, _ := s.run(t, state, root, fits)
		segment := log.Full(first, log.Starts()[slices.Index(log.Starts(), first)+1])
		if len(segment.Full.Senders) > 0 {
			segment.Full.Senders[len(segment.Full.Senders)-1].Signature[0]++
			segment.SignFull(one.Signer(log.Member))
			convicts(t, one, segment, log.Member)
		}
		size := len(encode(one, segment))
		t.Logf("%+v: %d bytes, with %d entries (the first of %d bytes), %d senders and %d proof nodes",
			s, size, len(segment.Entries), len(segment.Entries[0]), len(segment.Full.Senders), len(segment.ProofNodes))
		largest = max(largest, size)
	}
	if t.Logf("the largest proof with %d keys takes %d bytes", keys, largest); largest >= replicatest.MaxProof {
		t.Errorf("that is not under %d", replicatest.MaxProof)
	}
}

// A shard of four billion records has eight full branches on the way to a key. Its clients have filled the leaf there, so that each new key
// splits one. They also write the same few keys for as long as a segment lasts, which adds no proof node but makes new ones at every root.
func TestNoBoundHarmsAnHonestServer(t *testing.T) {
	for _, s := range []siege{{reads: 1150, short: true}, {writes: 1400, short: true}, {writes: 500, repeats: true, short: true}, {heavy: true, pending: 140, writes: 500}} {
		state, root := denseTrie(t)
		_, _, fits := s.run(t, state, root, 1<<20)
		log, first, _ := s.run(t, state, root, fits)
		segment := log.Full(first, log.Starts()[slices.Index(log.Starts(), first)+1])
		ch := &evidence.Challenge{Accused: log.Member, Audit: &evidence.AuditDemand{Target: log.Authenticator(log.Head().Position), From: first}}
		ch.Sign(one.Signer(one.Client(0)))
		if v, err := evidence.Judge(one.Charter(), encode(one, ch), encode(one, &evidence.Answer{Challenge: ch.ID(), Segment: segment})); err != nil || v.Open || v.Guilt != nil {
			t.Fatalf("%+v: the answer to a challenge is judged %+v, %v", s, v, err)
		}
		made := &countedNodes{Source: state.(trie.Source)}
		for _, a := range must(segment.Replay(one.Checker)).Advances {
			must(trie.Apply(made, trie.Ref{Hash: a.Root}, a.Changes))
		}
		for what, n := range map[string][2]int{
			"bytes": {len(segment.Append(nil)), evidence.MaxSegment}, "entries": {len(segment.Entries), evidence.MaxEntries},
			"proof nodes": {len(segment.ProofNodes), 1 << 16}, "nodes made": {made.count, trie.MaxMade},
		} {
			if t.Logf("%+v: %d %s", s, n[0], what); n[0] > n[1]*4/5 {
				t.Errorf("that leaves little room under %d", n[1])
			}
		}
		segment.Full.Senders[len(segment.Full.Senders)-1].Signature[0]++
		segment.SignFull(one.Signer(log.Member))
		convicts(t, one, segment, log.Member)
	}
}

// countedNodes counts what changes make, in a trie that has it all already.
type countedNodes struct {
	trie.Source
	count int
}

func (c *countedNodes) Add(wire.Hash, *trie.Node) uint64 { c.count++; return 0 }
func (*countedNodes) Retire(trie.Ref)                    {}
func (*countedNodes) Displace(*trie.Record)              {}

// denseTrie returns the part of such a shard's trie that a siege can reach.
func denseTrie(t *testing.T) (trie.State, wire.Hash) {
	const depth, far = 8, 1 << 60
	h := one.New(t, 0)
	var reached []trie.Record
	for i := range 3500 {
		reached = append(reached, trie.Record{Key: wire.Sum(h.Key(i, 0))}, trie.Record{Key: wire.Sum(h.Key(i, replica.MaxKey))})
	}
	slices.SortFunc(reached, trie.Compare)
	var nodes [][]byte
	var build func(at trie.Path, reached []trie.Record) trie.Ref
	build = func(at trie.Path, reached []trie.Record) trie.Ref {
		n := &trie.Node{Count: trie.LeafSize << (4 * (depth - at.Depth))}
		switch {
		case len(reached) == 0:
			return trie.Ref{Hash: wire.Hash{1}, Count: n.Count}
		case at.Depth == depth:
			for i := range trie.LeafSize {
				r := trie.Record{Key: reached[0].Key, Revision: far, Created: far, Version: far, Writer: 1 << 31}
				r.Key[depth/2], r.Key[31] = byte(i<<4), ^r.Key[31]
				n.Records = append(n.Records, r)
			}
		default:
			n.Children = new([trie.Fanout]trie.Ref)
			for i, part := range at.Split(reached) {
				n.Children[i] = build(at.Child(i), part)
			}
		}
		nodes = append(nodes, n.Append(nil))
		return trie.Ref{Hash: n.Hash(), Count: n.Count}
	}
	root := build(trie.Path{}, reached)
	return must(trie.Open(nodes)), root.Hash
}

var one = replicatest.NewUnion("test", 1)

// A siege is one way to spend a segment.
type siege struct {
	heavy   bool // the first checkpoint is as large as can be
	short   bool // the uncommitted writes are many and short, so that the last step needs more proof nodes
	pending int  // reads of the longest keys that a heavy checkpoint holds
	resigns bool // the last step refuses all that is pending, and does not commit it
	reads   int  // of fresh keys
	writes  int  // of fresh keys, committed
	repeats bool // the segment is filled with writes of the same sixteen keys, and not with messages
	offers  int  // of snapshots with the largest table
}

// largestTable returns a table of sessions with every client that it may name,
// and nearly all the results that it may hold.
func largestTable() []byte {
	const clients, far = 1<<14 - 11, uint64(1) << 60
	b := wire.AppendCount(nil, clients)
	for c := range clients {
		b = wire.AppendUint(wire.AppendCount(b, 11+c), far)
		if c >= 30 {
			b = append(b, 0)
			continue
		}
		b = wire.AppendCount(wire.AppendUint(wire.AppendUint(append(b, 1), far+1), far), replica.Window)
		for seq := range replica.Window {
			b = wire.AppendUint(wire.AppendUint(append(append(wire.AppendCount(b, seq), "8 bytes."...), byte(replica.OK)), far), 8*far)
		}
	}
	return append(replica.Link{Revision: far}.Append(b), make([]byte, 32)...)
}

// run returns the leader's log, where the segment starts, and how many messages fitted in it.
func (g siege) run(t *testing.T, state trie.State, root wire.Hash, messages int) (log replicatest.Log, first uint64, fits int) {
	const far = 1 << 60
	h := one.Elected(t, 0)
	h.State = state
	s, keys := h.Servers[0], 0
	say := func(m replica.Message) {
		e := h.Forge(1, m)
		e.Position, e.Depth = far, chain.MaxPath
		if m.Type == replica.RoundAck && m.Index == far {
			e.Message.Answers = 2 // releases no read
		}
		h.Deliver(e)
	}
	ask := func(n, keySize int, op replica.Op) {
		for ; n > 0; n -= replica.MaxRequests {
			batch, writes := make([]replica.Request, min(n, replica.MaxRequests)), []*replica.Request(nil)
			for i := range batch {
				keys++
				if batch[i] = h.Get(h.Key(keys, keySize)); op == replica.Put {
					batch[i].Op, batch[i].Session, batch[i].Seq, batch[i].Done = op, far, uint64(far+keys), uint64(far+keys)
					writes = append(writes, &batch[i])
				}
			}
			replica.SignWrites(h.Signer(h.Client(0)), writes)
			s.Serve(batch...)
		}
	}
	// commit acknowledges the whole log, and then every result that the leader has asked about.
	commit := func() {
		for _, e := range h.Take(func(e replicatest.Envelope) bool { return e.Message.Seat == 1 && e.Message.Results != wire.Hash{} }) {
			say(replica.Message{Type: replica.RoundAck, Term: far + 1, Index: s.End().Index, LogHash: s.End().Hash, Results: e.Message.Results})
		}
		say(replica.Message{Type: replica.RoundAck, Term: far + 1, Index: s.End().Index, LogHash: s.End().Hash, Results: wire.Hash{1}})
	}
	offer := replica.Message{Type: replica.Offer, Term: far, LogTerm: far, Index: far, Root: root, Table: make([]byte, 34)}
	if g.heavy {
		offer.Table = largestTable()
	}
	say(offer)
	s.LogEvent(replica.Install, 0)
	say(replica.Message{Type: replica.TakeOver, Term: far})
	say(replica.Message{Type: replica.VoteAck, Term: far + 1})
	commit()
	offer.Term, offer.Index, offer.Table = far+1, far+1<<20, largestTable()
	if g.heavy {
		for s.View().RootIndex < far+2*replica.RootEvery {
			ask(replica.MaxRequests, replica.MaxKey, replica.Put)
			commit()
		}
		ask(replica.RootEvery-8-int(s.View().Commit%replica.RootEvery), replica.MaxKey, replica.Put)
		commit()
		say(offer)
	}
	s.LogEvent(replica.Checkpoint, 0)
	if g.short {
		ask(512, 0, replica.Put)
	} else {
		ask(200, replica.MaxKey, replica.Put)
	}
	if g.heavy {
		ask(g.pending, replica.MaxKey, replica.Get)
	}
	s.LogEvent(replica.Checkpoint, 0)

	first = s.Starts()[len(s.Starts())-1]
	ended := false
	h.Observe = func(_ *replicatest.Server, _ *replica.Input, logged []replicatest.Entry) {
		ended = ended || slices.ContainsFunc(logged, func(e replicatest.Entry) bool { return replica.KindOf(e.Bytes) == replica.KindCheckpoint })
	}
	for range g.offers {
		say(offer)
	}
	ask(g.reads, 0, replica.Get)
	for left := g.writes; left > 0 && !ended; left -= replica.MaxRequests {
		ask(min(left, replica.MaxRequests), 0, replica.Put)
		commit()
	}
	var few [16][]byte // one for each place in which a replica remembers the keys that it has counted
	for i := range 200 {
		few[wire.Sum(h.Key(i, 0))[0]%16] = h.Key(i, 0)
	}
	for ; g.repeats && !ended && fits < messages; fits++ {
		batch := make([]replica.Request, replica.MaxRequests)
		for i := range batch {
			keys++
			batch[i] = h.Sign(replica.Request{Op: replica.Put, Client: h.Client(1), Key: few[i%16], Session: 1, Seq: uint64(keys), Done: uint64(keys)})
		}
		s.Serve(batch...)
		commit()
	}
	for ; !ended && fits < messages; fits++ {
		say(replica.Message{Type: replica.RoundAck, Term: far + 1, Index: far, LogTerm: far, Commit: far, Hint: far, LogHash: wire.Hash{1}, Results: wire.Hash{1}})
	}
	if g.resigns {
		say(replica.Message{Type: replica.RoundAck, Term: far + 2})
	} else {
		say(replica.Message{Type: replica.RoundAck, Term: far + 1, Index: s.End().Index, LogHash: s.End().Hash, Results: wire.Hash{1}})
	}
	s.LogEvent(replica.Checkpoint, 0)
	return s.Log, first, fits - 1
}
