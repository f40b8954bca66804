package storage

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

const (
	// maxAhead is how many unkept roots may follow one another.
	maxAhead = 16
	// maxSteps bounds a shard's unkept roots. It exceeds maxAhead, so there is
	// always a step to evict outside the chain that is being extended.
	maxSteps = 2 * maxAhead
	maxMemos = 64
)

// A step is the result of an Advance that is not kept, or not yet.
type step struct {
	base, root trie.Ref
	parent     *step // the step that made base; nil if base is stored
	used       uint64

	changes    []trie.Record
	firstPlace uint64
	nodes      []*trie.Node // at consecutive places; nil if the step itself retired it
	stale      []uint64     // places of the base's nodes that root lacks
	displaced  []uint64     // revisions of the base's records that root lacks
	revisions  []uint64     // of the records written, ascending
}

// A memo spares the second and third replay of a shard the work of the first.
type memo struct{ call, root wire.Hash }

// Advance returns the root that results from changes. It writes nothing, and
// the new root can be read until it is kept or newer ones crowd it out. The
// error wraps [trie.ErrMissing] if root is unknown or too far ahead of those kept.
func (s *State) Advance(root wire.Hash, changes []trie.Record) (wire.Hash, error) {
	base, parent, err := s.resolve(root)
	if err != nil || len(changes) == 0 {
		return root, err
	}
	s.store.scratch = wire.AppendList(append(s.store.scratch[:0], root[:]...), changes, (*trie.Record).Append)
	call := wire.Sum(s.store.scratch)
	i := slices.IndexFunc(s.memos, func(m memo) bool { return m.call == call })
	if i >= 0 && s.reached(base, s.memos[i].root) {
		return s.memos[i].root, nil
	}

	st, err := s.compute(base, parent, changes)
	if err != nil {
		return trie.Empty, err
	}
	if i < 0 {
		s.memos = append(s.memos[max(0, len(s.memos)-maxMemos+1):], memo{call, st.root.Hash})
	}
	switch {
	case s.reached(base, st.root.Hash):
		s.forgetNodes(st)
	case st.depth() > maxAhead:
		s.forgetNodes(st)
		return trie.Empty, fmt.Errorf("%w: more than %d roots ahead of those that shard %d keeps", trie.ErrMissing, maxAhead, s.shard)
	default:
		s.touch(st)
		s.steps = append(s.steps, st)
		s.evictStep(st)
	}
	return st.root.Hash, nil
}

// reached reports whether a step from base to root would add nothing. One from
// the latest kept root may be the next to keep, so no other copy will do.
func (s *State) reached(base trie.Ref, root wire.Hash) bool {
	if st := s.findStep(base, root); st != nil {
		s.touch(st)
		return true
	}
	if base.Hash == s.latest.Hash {
		return root == base.Hash
	}
	_, found, _ := s.stored(root) // after an error, computing the step is still right
	return found || root == base.Hash
}

func (s *State) findStep(base trie.Ref, root wire.Hash) *step {
	for _, st := range s.steps {
		if st.base.Place == base.Place && st.root.Hash == root {
			return st
		}
	}
	return nil
}

func (s *State) compute(base trie.Ref, parent *step, changes []trie.Record) (*step, error) {
	s.readPaths(base, changes)
	st := &step{base: base, parent: parent, changes: slices.Clone(changes), firstPlace: s.store.nextPlace}
	var err error
	if st.root, err = trie.Apply(stepEditor{source{s}, st}, base, changes); err != nil {
		s.forgetNodes(st)
		return nil, err
	}
	for i := range changes {
		if changes[i].Revision != 0 {
			st.revisions = append(st.revisions, changes[i].Revision)
		}
	}
	slices.Sort(st.revisions)
	return st, nil
}

// A stepEditor gives nodes their places at once. Those of a step that is never
// kept are simply left unused.
type stepEditor struct {
	source
	st *step
}

func (e stepEditor) Add(_ wire.Hash, n *trie.Node) uint64 {
	place := e.s.store.nextPlace
	e.s.store.nextPlace++
	e.s.fresh[place] = n
	e.st.nodes = append(e.st.nodes, n)
	return place
}

func (e stepEditor) Retire(ref trie.Ref) {
	if ref.Place < e.st.firstPlace {
		e.st.stale = append(e.st.stale, ref.Place)
		return
	}
	e.st.nodes[ref.Place-e.st.firstPlace] = nil
	delete(e.s.fresh, ref.Place)
}

func (e stepEditor) Displace(old *trie.Record) { e.st.displaced = append(e.st.displaced, old.Revision) }

func (st *step) depth() (n int) {
	for ; st != nil; st = st.parent {
		n++
	}
	return n
}

func (s *State) touch(st *step) {
	s.clock++
	st.used = s.clock
}

func (s *State) forgetNodes(st *step) {
	for i := range st.nodes {
		delete(s.fresh, st.firstPlace+uint64(i))
	}
}

func (s *State) removeStep(st *step) {
	s.forgetNodes(st)
	s.steps = slices.DeleteFunc(s.steps, func(other *step) bool { return other == st })
}

// promote forgets a step whose nodes are now stored.
func (s *State) promote(kept *step) {
	s.removeStep(kept)
	for _, st := range s.steps {
		if st.parent == kept {
			st.parent = nil
		}
	}
}

// evictStep keeps to maxSteps by dropping the least recently used step that no
// other builds on.
func (s *State) evictStep(spare *step) {
	if len(s.steps) <= maxSteps {
		return
	}
	var victim *step
	for _, st := range s.steps {
		needed := st == spare || slices.ContainsFunc(s.steps, func(child *step) bool { return child.parent == st })
		if !needed && (victim == nil || st.used < victim.used) {
			victim = st
		}
	}
	s.removeStep(victim)
}

// pruneSteps drops the steps that build on a root that is no longer stored.
func (s *State) pruneSteps() error {
	for _, st := range slices.Clone(s.steps) {
		sound := slices.Contains(s.steps, st.parent)
		if st.parent == nil {
			base, found, err := s.stored(st.base.Hash)
			if err != nil {
				return err
			}
			sound = found && base.Place == st.base.Place
		}
		if !sound {
			s.removeStep(st)
		}
	}
	return nil
}
