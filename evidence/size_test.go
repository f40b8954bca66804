package evidence_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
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

var one = replicatest.NewUnion("test", 1)

// A siege is one way to spend a segment.
type siege struct {
	heavy   bool // the first checkpoint is as large as can be
	short   bool // the uncommitted writes are many and short, so that the last step needs more proof nodes
	pending int  // reads of the longest keys that a heavy checkpoint holds
	resigns bool // the last step refuses all that is pending, and does not commit it
	reads   int  // of fresh keys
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
			b = wire.AppendUint(wire.AppendUint(append(wire.AppendCount(b, seq), byte(replica.OK)), far), 8*far)
		}
	}
	return replica.Link{Revision: far}.Append(b)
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
	offer := replica.Message{Type: replica.Offer, Term: far, LogTerm: far, Index: far, Root: root, Table: []byte{0, 0}}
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
