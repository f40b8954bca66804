package hostiletest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An inventedTrie is a list of encoded nodes.
type inventedTrie [][]byte

// deepen returns a subtree in which the path of each key is as long as a path can be. It is held open
// by a neighbour at the bottom, which nothing reads.
func (t *inventedTrie) deepen(keys []wire.Hash, depth int) trie.Ref {
	n := &trie.Node{Children: new([trie.Fanout]trie.Ref)}
	for i := range n.Children {
		below := slices.DeleteFunc(slices.Clone(keys), func(key wire.Hash) bool { return trie.Nibble(&key, depth) != i })
		if len(below) > 0 && depth == trie.MaxDepth-1 {
			n.Children[i^1] = trie.Ref{Hash: wire.Hash{1}, Count: trie.LeafSize + 1}
		} else if len(below) > 0 {
			n.Children[i] = t.deepen(below, depth+1)
		}
	}
	for _, child := range n.Children {
		n.Count += child.Count
	}
	*t = append(*t, n.Append(nil))
	return trie.Ref{Hash: n.Hash(), Count: n.Count}
}

// A graft is a state that begins from an invented root, in place of the empty one.
type graft struct {
	trie.State
	root wire.Hash
}

func (g graft) Advance(_ wire.Hash, changes []trie.Item) (wire.Hash, error) {
	return g.State.Advance(g.root, changes)
}

type inventedLedger map[reference.Point]*reference.Entry

func (l inventedLedger) Find(p reference.Point) *reference.Entry { return l[p] }

func (s *siege) signer(name string) charter.Signer {
	key, err := keyfile.Read(s.KeyFile(name))
	s.Must(err)
	return charter.NewSigner(s.Charter, key)
}

// deepProofs returns two supposed proofs against the villain. Each entry in them writes every key of a deepened trie, and is a checkpoint.
// One is far beyond the bounds on a replay, and the other is as near to them as it can be.
func (s *siege) deepProofs() (beyond, within *frame.Evidence) {
	const entries = 200
	var keys []string
	var hashes []wire.Hash
	for range reference.MaxRequests {
		key := s.key(0)
		keys, hashes = append(keys, string(key)), append(hashes, reference.RecordKey(key))
	}
	var nodes inventedTrie
	root, checker, line := nodes.deepen(hashes, 0).Hash, charter.NewChecker(s.Charter), referencetest.Ledger{Charter: s.Charter}
	state, err := trie.Open(nodes)
	s.Must(err)
	machine, err := reference.Open(checker, 0, graft{state, root}, reference.Checkpoint{}, epoch.Notarize)
	s.Must(err)
	first, err := machine.Run(line.Append(reference.Time(time.Minute)))
	s.Must(err)

	liar := evidencetest.Process{Sealer: sealing.NewSealer(s.signer(villain), chain.Incarnation{1}, 1)}
	lie := epoch.Vouch{Epoch: 1, Results: wire.Hash{1}, Checkpoint: first.Checkpoint}
	proof := func(segment evidence.Segment) *frame.Evidence {
		return &frame.Evidence{File: evidence.File(s.Charter, &evidence.WrongResult{Vouch: *liar.Sign(lie), Segment: segment})}
	}
	var all []*reference.Entry
	var needed [][]byte
	ledger, writer := inventedLedger{}, referencetest.Client{Signer: s.signer("c1")}
	for i := range reference.Time(entries) {
		at := (2 + i) * reference.Time(time.Minute)
		var puts []referencetest.Call
		for _, key := range keys {
			puts = append(puts, writer.Put(key, "", referencetest.Alone, func(c *referencetest.Call) { c.Time = at }))
		}
		all = append(all, line.Append(at, puts...))
		if ledger[line.Head], lie.Point = all[i], line.Head; err != nil {
			continue
		}
		var segment *evidence.Segment
		if segment, err = proving.NewSegment(checker, first.Checkpoint, &lie, ledger, state.(trie.Source)); err == nil {
			within, needed = proof(*segment), segment.Nodes
		}
	}
	if within == nil || !errors.Is(err, trie.ErrShape) {
		s.Fatalf("the invented ledger does not reach the bound on a replay: %v", err)
	}
	return proof(evidence.Segment{From: first.Checkpoint, Passed: all[:entries-1], Last: all[entries-1], Nodes: needed}), within
}

// awaitProof waits until a new client gets one against the villain from the servers that run.
func (s *siege) awaitProof() {
	s.honest = s.Client("c2")
	s.Eventually("a proof", func() error {
		if !slices.ContainsFunc(s.poll().Servers, func(m client.ServerStatus) bool { return m.Name == villain && m.State == client.Exposed }) {
			return errors.New("the villain is not exposed")
		}
		return nil
	})
}

// Whoever is sent a supposed proof replays it, and keeps every node that the replay makes. A valid one is also passed on, and stored.
func TestLongTheCostliestEvidenceFitsInMemory(t *testing.T) {
	labtest.Long(t)
	s := newSiege(t)
	beyond, within := s.deepProofs()
	attacker := s.Bare("c1")
	attacker.Send(transport.Peer{Member: s.victim.ID}, beyond)
	s.serveFor(3 * time.Second)
	attacker.Send(transport.Peer{Member: s.victim.ID}, within)
	s.awaitProof()
	s.withstood("the costliest evidence")
	s.Must(s.Kill("s2"), s.Kill("s3"), s.Kill("s4"), s.Start("s2"), s.Start("s3"), s.Start("s4"))
	s.awaitProof()
	s.withstood("a start with that proof")
}
