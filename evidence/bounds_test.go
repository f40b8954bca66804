package evidence_test

import (
	"bytes"
	"errors"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// What is built in memory must convict exactly if its file does.
func TestEachBoundHoldsInMemoryAndInAFile(t *testing.T) {
	rogue := one.Signer(one.Charter().Seats(0)[0])
	for name, sized := range replicatest.ProofsAtTheBounds(rogue, 0) {
		for excess := range 2 {
			proof := sized(excess)
			_, inMemory := proof.Convict(one.Checker)
			_, inFile := evidence.Judge(one.Charter(), encode(one, proof), nil)
			if within := excess == 0; (inMemory == nil) != within || (inFile == nil) != within {
				t.Errorf("%s, %d beyond the bound: in memory %v, and in a file %v", name, excess, inMemory, inFile)
			}
		}
	}
}

// The shard goes on moving for longer than a file's list of moves can tell.
func TestLargestProofVerifiesAfterAnyNumberOfMoves(t *testing.T) {
	c := one.Charter()
	seats, spare := c.Seats(0), c.Outside(0)[0]
	c = chartertest.Moved(c, 0, 0, spare)
	proof, amended := replicatest.PaddedProof(one.Signer(spare), 0, evidence.MaxSegment), one.Charter()
	for len(c.Moves(0)) <= 4*charter.MaxMoves {
		if uint32(c.Roster(0).Number) == charter.MaxMoves {
			waiver := chartertest.Amend(c, c.Waiver(0, seats))
			c, amended = must(c.Amend(waiver)), must(amended.Amend(waiver))
		}
		c = chartertest.Moved(c, 0, 0, seats[0]+spare-c.Seats(0)[0])
	}
	if v, err := evidence.Judge(amended, evidence.File(c, proof), nil); err != nil || v.Server != spare || !strings.HasPrefix(v.Text, "GUILTY") {
		t.Fatalf("%+v, %v", v, err)
	}
}

// deepTrie invents a trie in which each key lies at the greatest depth, and lists its nodes.
func deepTrie(at trie.Path, records []trie.Record, nodes *[][]byte) trie.Ref {
	n := &trie.Node{Records: records, Count: uint64(len(records))}
	if at.Depth < trie.MaxDepth {
		n = &trie.Node{Children: new([trie.Fanout]trie.Ref)}
		for i, part := range at.Split(records) {
			if len(part) > 0 {
				n.Children[i] = deepTrie(at.Child(i), part, nodes)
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

// deepSegment returns a segment of two entries that a follower has signed: a checkpoint into which it has put such a trie
// and so many uncommitted writes, and a heartbeat that commits them all.
func deepSegment(t *testing.T, writes int) *evidence.Segment {
	h := one.Elected(t, 0)
	var nodes [][]byte
	var records []trie.Record
	for i := range replica.RootEvery {
		records = append(records, trie.Record{Key: wire.Sum([]byte{byte(i)}), Revision: 1, Version: 1})
	}
	slices.SortFunc(records, trie.Compare)
	root := deepTrie(trie.Path{}, records, &nodes).Hash

	follower := h.Servers[1]
	follower.LogEvent(replica.Checkpoint, 0)
	view, first := follower.View(), follower.Head().Position
	logEntry := func(write []byte) []byte { return wire.AppendBytes(wire.AppendUint(nil, view.Term), write) }
	logAndRoot := func(count int, entries []byte, root wire.Hash) []byte {
		return slices.Concat(wire.AppendCount(nil, count), logEntry(nil), entries, wire.AppendUint(nil, view.Commit), root[:])
	}
	var entries []byte
	for i := range uint64(writes) {
		q := replica.Request{Op: replica.Put, Client: h.Client(0), Key: []byte{byte(i % replica.RootEvery)}, Session: 1, Seq: i, Done: i}
		entries = append(entries, logEntry(q.Append(nil))...)
	}
	checkpoint := bytes.Replace(follower.Entries[first-1].Bytes, logAndRoot(1, nil, trie.Empty), logAndRoot(1+writes, entries, root), 1)
	invented, _, err := replica.Restore(must(trie.Open(nodes)), follower.Gate(), first, checkpoint)
	if err != nil || invented.End().Index != uint64(1+writes) {
		t.Fatalf("the invented checkpoint is of no use: %v", err)
	}
	end := invented.End()
	heartbeat := h.Forge(0, replica.Message{Type: replica.Round, Heartbeat: true, Seat: 1, Term: view.Term, Index: end.Index, Commit: end.Index, LogHash: end.Hash})
	signed := follower.Branch(first-1, checkpoint, heartbeat.Input.Append(nil)).Segment(first, first+1)
	signed.ProofNodes = nodes
	return signed
}

// peakHeap returns by how many bytes the live heap grows, at most, while a function runs.
func peakHeap(run func()) uint64 {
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

// Every server and client replays a supposed proof, whoever sends it.
// This test measures the whole process, so it must run alone.
func TestBugSmallProofTakesGigabytesToJudge(t *testing.T) {
	const allowed = 256 << 20
	file := encode(one, deepSegment(t, 1<<14-1))
	var err error
	peak := peakHeap(func() { _, err = evidence.Judge(one.Charter(), file, nil) })
	if peak > allowed || !errors.Is(err, trie.ErrShape) {
		t.Fatalf("a file of %d KiB kept %d MiB alive while it was judged (%v)", len(file)>>10, peak>>20, err)
	}
}

// A proof has under 8 MiB: journal/bug-a2-proof-that-no-file-holds.md.
func TestNoProofHasEightMiB(t *testing.T) {
	knownbug.Open(t, "A2", "convicts, and every member would keep it")
	file := encode(one, replicatest.PaddedProof(one.Signer(one.Charter().Seats(0)[0]), 0, replicatest.MaxProof))
	if _, err := evidence.Judge(one.Charter(), file, nil); err == nil {
		t.Fatalf("a file of %d bytes convicts, and every member would keep it", len(file))
	}
}

// The costliest replay comes with as many further proof nodes as the bounds allow, each of which takes twenty times its bytes.
// This test measures the whole process, so it must run alone.
func TestUnusedProofNodesAddLittleToTheCostliestProof(t *testing.T) {
	const allowed = 256 << 20
	deep := deepSegment(t, 1<<14-1)
	for i := uint64(0); len(deep.ProofNodes) < 1<<16; i++ {
		branch := trie.Node{Children: &[trie.Fanout]trie.Ref{{Hash: wire.Sum(wire.AppendUint(nil, i)), Count: 2 * trie.LeafSize}}}
		deep.ProofNodes = append(deep.ProofNodes, branch.Append(nil))
	}
	file := encode(one, deep)
	var err error
	peak := peakHeap(func() { _, err = evidence.Judge(one.Charter(), file, nil) })
	if peak > allowed || err == nil || !strings.Contains(err.Error(), "its changes make more than") {
		t.Fatalf("a file of %d KiB kept %d MiB alive while it was judged (%v)", len(file)>>10, peak>>20, err)
	}
}

// Wherever a checkpoint has the length of a list, a rogue can put a huge one, and as many tiny elements as an entry has room for.
// This test counts what the whole process allocates, so it must run alone.
func TestNoListInACheckpointTakesGigabytes(t *testing.T) {
	const allowed = 256 << 20
	follower := one.Elected(t, 0).Servers[1]
	follower.LogEvent(replica.Checkpoint, 0)
	first := follower.Head().Position
	checkpoint, stuffed := follower.Entries[first-1].Bytes, make([]byte, replica.MaxEntry)
	for _, filler := range []byte{0, 1} {
		copy(stuffed, bytes.Repeat([]byte{filler}, len(stuffed)))
		for at := range checkpoint {
			for _, count := range []int{1 << 13, 1 << 16, 1 << 20} {
				copy(stuffed, wire.AppendCount(slices.Clone(checkpoint[:at]), count))
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				_, _, _ = replica.Restore(must(trie.Open(nil)), follower.Gate(), first, stuffed)
				if runtime.ReadMemStats(&after); after.TotalAlloc > before.TotalAlloc+allowed {
					t.Fatalf("a count of %d at byte %d takes %d MiB", count, at, (after.TotalAlloc-before.TotalAlloc)>>20)
				}
			}
		}
	}
}
