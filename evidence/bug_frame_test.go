package evidence_test

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

func frameSigner(c *charter.Charter, id charter.ID) chain.Signer {
	return chain.Signer{Member: id, Union: c.Union(), Key: chartertest.KeyOf(c, id)}
}

// frameDeepTrie invents a trie in which each key lies at the greatest depth, and lists its nodes.
func frameDeepTrie(at trie.Path, records []trie.Record, nodes *[][]byte) trie.Ref {
	n := &trie.Node{Records: records, Count: uint64(len(records))}
	if at.Depth < trie.MaxDepth {
		n = &trie.Node{Children: new([trie.Fanout]trie.Ref)}
		for i, part := range at.Split(records) {
			if len(part) > 0 {
				n.Children[i] = frameDeepTrie(at.Child(i), part, nodes)
				n.Count += n.Children[i].Count
			}
		}
		if n.Count <= trie.LeafSize { // a sibling that nothing opens makes it a branch
			n.Children[slices.IndexFunc(n.Children[:], trie.Ref.IsEmpty)] = trie.Ref{Hash: wire.Hash{1}, Count: trie.LeafSize}
			n.Count += trie.LeafSize
		}
	}
	*nodes = append(*nodes, n.Append(nil))
	return trie.Ref{Hash: n.Hash(), Count: n.Count}
}

// frameDeepSegment returns a segment of two entries that seat 0 has signed: an invented checkpoint with
// so many uncommitted writes, and a heartbeat that commits them all.
func frameDeepSegment(c *charter.Charter, writes int) *evidence.Segment {
	const first = 1000
	seats, s := c.Seats(0), new(evidence.Segment)
	own, leader := chain.StreamID{Number: 1, Incarnation: chain.Incarnation{1}}, chain.StreamID{Number: 1, Incarnation: chain.Incarnation{2}}
	var records []trie.Record
	for i := range replica.RootEvery {
		records = append(records, trie.Record{Key: wire.Sum([]byte{byte(i)}), Revision: 1, Version: 1})
	}
	slices.SortFunc(records, trie.Compare)
	root := frameDeepTrie(trie.Path{}, records, &s.ProofNodes).Hash

	edition := replica.EditionOf(c, 0)
	b := own.Append([]byte{byte(replica.KindCheckpoint), replica.EntryRules})
	b = append(new(replica.Line).Append(b), 1, 0, 2, byte(replica.NoSeat), 0) // opened, installed, joined, farewell, lost
	b = edition.Roster.Append(append(append(b, 0), edition.Hash[:]...))
	for range seats {
		b = append(leader.Append(b), make([]byte, 8)...)
	}
	b = append(b, 0, 0, 1, byte(replica.NoSeat), 1, byte(replica.NoSeat)) // floor, term, vote, leader, quick
	b = wire.AppendCount(append(b, make([]byte, 2+len(wire.Hash{}))...), writes)
	var logHash wire.Hash
	for i := range uint64(writes) {
		q := replica.Request{Op: replica.Put, Client: c.Clients()[0], Key: []byte{byte(i % replica.RootEvery)}, Session: 1, Seq: i, Done: i}
		entry := wire.AppendBytes([]byte{1}, q.Append(nil))
		b, logHash = append(b, entry...), wire.Sum(append(logHash[:], entry...))
	}
	checkpoint := append(append(append(b, 0), root[:]...), 2, 0, 0, 0, 0) // commit, root, an empty table, no offer, nothing pending

	heartbeat := &replica.Message{Type: replica.Round, Heartbeat: true, To: own, Term: 1, Index: uint64(writes), Commit: uint64(writes), LogHash: logHash}
	in := replica.Input{Kind: replica.KindReceive, Verified: true, From: seats[1], Seat: 1, Stream: leader, Position: 1, Message: heartbeat}
	s.Entries = [][]byte{checkpoint, in.Append(nil)}
	s.End = frameSigner(c, seats[0]).Authenticate(chain.StreamOf(seats[0], 0, own), first+1, chain.Link(s.Prev, first, wire.Sum(checkpoint)), wire.Sum(s.Entries[1]))
	return s
}

// framePeakHeap returns by how many bytes the live heap grows, at most, while a function runs.
func framePeakHeap(run func()) uint64 {
	live := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	runtime.GC()
	before, done := live(), make(chan struct{})
	go func() { defer close(done); run() }()
	for peak := before; ; {
		select {
		case <-done:
			return max(peak, live()) - before
		case <-time.After(time.Millisecond):
			peak = max(peak, live())
		}
	}
}

// Every server and client replays a supposed proof as it decodes the frame, whoever sends it.
// This test measures the whole process, so it must run alone.
func TestBugSmallProofTakesGigabytesToJudge(t *testing.T) {
	const allowed = 256 << 20
	c, _ := chartertest.New(4, 4, 1, 1)
	file := evidence.File(c, frameDeepSegment(c, 1<<14))
	var err error
	peak := framePeakHeap(func() { _, err = evidence.Judge(c, file, nil) })
	if peak > allowed {
		t.Fatalf("a file of %d KiB kept %d MiB alive while it was judged (%v)", len(file)>>10, peak>>20, err)
	}
}
