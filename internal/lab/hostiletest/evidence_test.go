package hostiletest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// peakMiB returns the most memory that a process has had resident. What it says itself may be its parent's figure.
func (s *siege) peakMiB(pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		s.Must(s.Crashes())
		s.Skip("this system does not tell a process's peak memory")
	}
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	s.Must(err)
	return kib >> 10
}

// An inventedTrie has its nodes by their hashes.
type inventedTrie map[wire.Hash]*trie.Node

func (h inventedTrie) Load(ref trie.Ref) (*trie.Node, error) {
	if n := h[ref.Hash]; n != nil {
		return n, nil
	}
	return nil, trie.ErrMissing
}

// deepen returns a subtree in which the path of each key is as long as a path can be. It is held open
// by a neighbour at the bottom, which nothing reads.
func (h inventedTrie) deepen(keys []wire.Hash, depth int) trie.Ref {
	n := &trie.Node{Children: new([trie.Fanout]trie.Ref)}
	for i := range n.Children {
		below := slices.DeleteFunc(slices.Clone(keys), func(key wire.Hash) bool { return trie.Nibble(&key, depth) != i })
		if len(below) > 0 && depth == trie.MaxDepth-1 {
			n.Children[i^1] = trie.Ref{Hash: wire.Hash{1}, Count: trie.LeafSize + 1}
		} else if len(below) > 0 {
			n.Children[i] = h.deepen(below, depth+1)
		}
	}
	for _, child := range n.Children {
		n.Count += child.Count
	}
	h[n.Hash()] = n
	return trie.Ref{Hash: n.Hash(), Count: n.Count}
}

// deepSegment returns a genuine segment in which a follower installs such a trie, and then writes
// each of its keys so many times. It is a correct run, unless it is to end in a lie.
func (s *siege) deepSegment(times int, lies bool) *evidence.Segment {
	shard, nodes, writer := s.shards(true)[0], inventedTrie{}, s.signer("c1")
	var keys [][]byte
	var hashes []wire.Hash
	for range replica.RootEvery {
		keys = append(keys, s.key(shard))
		hashes = append(hashes, wire.Sum(keys[len(keys)-1]))
	}
	root := nodes.deepen(hashes, 0).Hash
	r := s.newRun(shard, 9, &trie.Scratch{Stored: nodes})
	leader := r.seat().Others()[0]
	for _, from := range r.seat().Others() {
		r.hear(from, replica.Message{Type: replica.JoinGrant, Answers: 2, Term: 2, Third: chain.StreamID{Number: 1}})
	}
	emptyTable := make([]byte, 34)
	r.hear(leader, replica.Message{Type: replica.Offer, Term: 2, Index: replica.RootEvery, LogTerm: 2, LogHash: wire.Hash{1}, Root: root, Table: emptyTable})
	r.step(&replica.Input{Kind: replica.KindLocalEvent, Event: replica.Install})
	seq := uint64(0)
	for range times {
		end := r.replica.End()
		m := replica.Message{Type: replica.Append, Term: 2, Index: end.Index, LogTerm: 2, LogHash: end.Hash, Commit: end.Index + replica.RootEvery}
		for _, key := range keys {
			seq++
			q := &replica.Request{Op: replica.Put, Client: writer.Member, Key: key, Session: 1, Seq: seq, Done: seq}
			replica.SignWrites(writer, []*replica.Request{q})
			m.Entries = append(m.Entries, replica.LogEntry{Term: 2, Write: q.Append(nil)})
		}
		r.hear(leader, m)
	}
	if got := r.replica.Committed().Index; got != uint64(1+times)*replica.RootEvery {
		s.Fatalf("the invented run has committed only up to %d", got)
	}
	if lies {
		r.push([]byte{byte(replica.KindRefusal), byte(replica.Unsound)})
	}
	segment := r.segment()
	for _, n := range nodes {
		segment.ProofNodes = append(segment.ProofNodes, n.Append(nil))
	}
	return segment
}

// costliestSegment returns the deepSegment with the most writes that is within the bounds.
func (s *siege) costliestSegment(lies bool) *evidence.Segment {
	for times := 1 + trie.MaxMade/(replica.RootEvery*trie.MaxDepth); ; times-- {
		segment := s.deepSegment(times, lies)
		if _, err := segment.Replay(s.checker); err == nil {
			return segment
		}
	}
}

// awaitProof waits for a server to say that it holds a proof.
func (s *siege) awaitProof(c *client.Client, server string) {
	s.Eventually(server+" to hold a proof", func() error {
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		if !slices.ContainsFunc(c.Poll(ctx).Servers, func(v client.ServerStatus) bool { return v.Name == server && v.Proofs > 0 }) {
			return errors.New("it has none")
		}
		return nil
	})
}

func (s *siege) expectPeaksUnder(limitMiB int, when string, servers ...string) {
	for _, server := range s.Manifest().Servers {
		if !slices.Contains(servers, server.Name) {
			continue
		}
		peak := s.peakMiB(server.PID)
		if s.Logf("%s, %s has taken %d MiB", when, server.Name, peak); peak > limitMiB {
			s.Errorf("that is over its --memory-mib of %d", limitMiB)
		}
	}
}

// Whoever is sent a supposed proof replays it, and keeps every trie node that the replay makes. These frames prove
// nothing against their senders. The longer is an eighth of the largest file, and the other is of one segment.
func TestBugOneFrameOfEvidenceTakesGigabytesOfMemory(t *testing.T) {
	const limit = 512
	s := newSiegeOf(t, 4, limit)
	frames := []*frame.Evidence{{Item: s.deepSegment(200, false)}, {Item: s.costliestSegment(false)}}
	for _, name := range []string{"s1", "c1"} {
		a := s.as(name, nil)
		for _, f := range frames {
			a.send(f)
		}
		a.barrier()
	}
	// This one is judged after the first of those.
	s.as("c2", nil).send(&frame.Evidence{Item: s.deepSegment(1, true)})
	s.awaitProof(s.Client("c2"), "s2")
	s.expectPeaksUnder(limit, "after the supposed proofs", "s2")
}

// With a lie at its end, such a segment is a proof if it keeps within the bounds. Honest members pass that on
// and keep it. Neither one beyond the bounds nor the costliest within them may take a member's memory, then or at a start.
func TestBugStoredProofTakesItsMemoryAgainAtEveryStart(t *testing.T) {
	const limit = 512
	s := newSiegeOf(t, 4, limit)
	a, c := s.as("s1", nil), s.Client("c2")
	a.send(&frame.Evidence{Item: s.deepSegment(100, true)})
	a.send(&frame.Evidence{Item: s.costliestSegment(true)})
	s.awaitProof(c, "s3")
	s.expectPeaksUnder(limit, "when the proof has spread", "s2", "s3", "s4")
	s.Must(s.Kill("s2"), s.Kill("s4"), s.Kill("s3"))
	s.Must(s.Start("s3"))
	s.awaitProof(c, "s3")
	s.expectPeaksUnder(limit, "started again", "s3")
}
