package evidence_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// unrun are entries that nobody has run.
type unrun map[reference.Point]*reference.Entry

func (u unrun) Find(p reference.Point) *reference.Entry { return u[p] }

// extend adds so many empty entries after a point, and returns a vouch for the last, whose results are false.
func (u unrun) extend(s *scene, after reference.Point, n int) *epoch.SignedVouch {
	l := referencetest.Ledger{Charter: union, Head: after}
	for range n {
		e := l.Append(hour)
		u[e.Point()] = e
	}
	return s.vouch(s.line[1], func(v *epoch.Vouch) { v.Point = l.Head })
}

// A member that kept a proof which no file can hold would expose a server, and could show nobody why.
func TestAProofIsBuiltOnlyIfItsFileConvicts(t *testing.T) {
	s, entries := newScene(), unrun{}
	for name, build := range map[string]func(excess int) (evidence.Proof, error){
		"the digests of a trail": func(excess int) (evidence.Proof, error) {
			return proving.NewLedgerFork(s.vouch(s.rival[2]), entries.extend(s, s.line[2].Point, evidence.MaxTrail+excess), entries)
		},
		"the entries of a segment": func(excess int) (evidence.Proof, error) {
			return proving.NewWrongResult(s.Checker, entries.extend(s, s.line[1].Point, evidence.MaxEntries+excess), nil, entries, s.Nodes)
		},
	} {
		wantText(t, "GUILTY", must(build(0)))
		if _, err := build(1); !errors.Is(err, evidence.ErrTooLarge) {
			t.Errorf("one beyond the bound on %s: %v", name, err)
		}
	}
}

// deepTrie invents a trie in which each item lies at the greatest depth, and lists its nodes.
func deepTrie(at trie.Path, items []trie.Item, nodes *[][]byte) trie.Ref {
	n := &trie.Node{Items: items, Count: uint64(len(items))}
	if at.Depth < trie.MaxDepth {
		n = &trie.Node{Children: new([trie.Fanout]trie.Ref)}
		for i, part := range at.Split(items) {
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

// deepProof starts from such a trie, which the accused has signed. Each of its entries rewrites the same keys, and is a checkpoint.
func (s *scene) deepProof(entries int) *evidence.WrongResult {
	var segment evidence.Segment
	items := []trie.Item{{Value: must(s.State.Get(s.line[1].Checkpoint.Root, wire.Hash{})).Value}} // the header
	record := must(s.State.Get(s.line[1].Checkpoint.Root, reference.RecordKey([]byte("trade/0")))).Value
	for i := range reference.MaxRequests {
		items = append(items, trie.Item{Key: reference.RecordKey(fmt.Append(nil, i)), Value: record})
	}
	slices.SortFunc(items, trie.Compare)
	segment.From = reference.Checkpoint{Index: 1, Root: deepTrie(trie.Path{}, items, &segment.Nodes).Hash}
	l := referencetest.Ledger{Charter: union, Head: s.line[1].Point}
	for n := range reference.Time(entries) {
		calls := make([]referencetest.Call, reference.MaxRequests)
		for i := range calls {
			calls[i] = s.client.Put(fmt.Sprint(i), "", referencetest.Alone)
		}
		segment.Passed = append(segment.Passed, l.Append((2+n)*hour, calls...))
	}
	segment.Last = l.Append(hour)
	return &evidence.WrongResult{Segment: segment, Vouch: *s.vouch(s.line[1], func(v *epoch.Vouch) { v.Point, v.Checkpoint = l.Head, segment.From })}
}

// Every server and client replays a supposed proof, whoever sends it. This one also has as many unused nodes as the bounds
// allow, each of which takes twenty times its bytes. The test counts what the whole process allocates, so it must run alone.
func TestASmallProofCannotTakeGigabytesToJudge(t *testing.T) {
	const allowed = 320 << 20
	p := newScene().deepProof(128)
	for i := uint64(0); len(p.Segment.Nodes) < 1<<16; i++ {
		branch := trie.Node{Children: &[trie.Fanout]trie.Ref{{Hash: wire.Sum(wire.AppendUint(nil, i)), Count: 2 * trie.LeafSize}}}
		p.Segment.Nodes = append(p.Segment.Nodes, branch.Append(nil))
	}
	file := evidence.File(union, p)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := evidence.Judge(union, file)
	runtime.ReadMemStats(&after)
	taken := after.TotalAlloc - before.TotalAlloc
	t.Logf("a file of %d KiB took %d MiB to judge: %v", len(file)>>10, taken>>20, err)
	if taken > allowed || err == nil || !strings.Contains(err.Error(), "its changes make more than") {
		t.Fail()
	}
}
