package storage

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cache"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// recentRoots is how many kept roots are found without reading the disk.
const recentRoots = 32

// A State holds one shard's records: a trie for every root that is kept and not
// yet dropped, the values and the versions. It implements [trie.State].
type State struct {
	store *Store
	disk  Disk
	shard charter.Shard
	life  uint64 // names its records and values in the caches, and changes when its history is replaced
	volumes

	latest keptRoot
	recent []recentRoot // those before latest, newest first
	high   uint64       // at least latest.index; no slot above it was filled by PutValue

	steps []*step               // roots that are not kept, each after its parent
	fresh map[uint64]*trie.Node // their nodes, by place
	memos []memo                // the latest calls of Advance, oldest first
	clock uint64                // counts uses of steps

	newest    replica.Link // the shard's newest version at latest
	printedTo uint64       // see [State.PrintedTo]
	versioned uint64       // the last revision that PutVersion has stored
	replaced  []uint64     // the revisions that versions have replaced since latest
	gaps      []gap        // oldest first

	staleNodes, staleValues, staleVersions backlog
	staleTries                             bool // a Reset may have left subtrees to collect
	fetch                                  *Fetch

	hasFallback bool
	left        bool // see [State.Leave]
}

type recentRoot struct {
	keptRoot
	life uint64
}

var _ trie.State = (*State)(nil)

func loadState(store *Store, shard charter.Shard) (*State, error) {
	s := &State{store: store, disk: store.disk, shard: shard, fresh: map[uint64]*trie.Node{}, staleTries: true}
	s.beginLife()
	s.staleNodes.kind, s.staleValues.kind, s.staleVersions.kind = nodeGarbage, valueGarbage, versionGarbage
	if _, err := decode(s.disk, latestKey(shard), func(r *wire.Reader) { s.latest.read(r); s.newest.Read(r) }); err != nil {
		return nil, err
	}
	if err := s.loadVolumes(); err != nil {
		return nil, err
	}
	if staged, err := s.loadStaging(); err != nil || staged {
		return s, err
	}
	tail, err := s.filledSlots(s.latest.index, 1<<64-1)
	if err != nil {
		return nil, err
	}
	s.high = slices.Max(append(tail, s.latest.index))
	return s, nil
}

func (s *State) loadVolumes() (err error) {
	s.volumes, err = volumesOf(s.disk, s.shard)
	kept, keptErr := s.disk.Get(fallbackKey(s.shard))
	left, leftErr := s.disk.Get(leftKey(s.shard))
	s.hasFallback, s.left = kept != nil, left != nil
	return errors.Join(err, keptErr, leftErr, s.loadGaps(), s.loadPrintedTo())
}

// Latest returns the latest kept root and its index.
func (s *State) Latest() (index uint64, root wire.Hash) { return s.latest.index, s.latest.Hash }

// Has reports whether Get can read at a root.
func (s *State) Has(root wire.Hash) bool {
	_, _, err := s.resolve(root)
	return err == nil
}

// Get returns a key's record at any root that is kept and not dropped, that
// Advance produced recently, or that a Fetch completed.
func (s *State) Get(root, key wire.Hash) (trie.Record, error) {
	ref, st, err := s.resolve(root)
	if err != nil {
		return trie.Record{}, err
	}
	s.store.awaitKey(&key)
	if c, ok := s.recall(root, st, &key); ok {
		return c, nil
	}
	l := lookup{key: key, next: ref}
	for !s.walk(&l) {
		n, err := source{s}.Load(l.next)
		if err != nil {
			return trie.Record{}, err
		}
		l.step(n)
	}
	if root == s.latest.Hash {
		s.remember(&l)
	}
	return l.record, nil
}

// walk goes on as far as the nodes are in memory, and reports whether that is the end.
func (s *State) walk(l *lookup) (over bool) {
	for !l.over() {
		n := s.inMemory(l.next.Place)
		if n == nil {
			return false
		}
		l.step(n)
	}
	return true
}

// resolve finds a root, and the step that made it if it is only in memory. A
// hash may have several copies; the latest kept root must win, since Keep
// accepts only steps that start from its very nodes.
func (s *State) resolve(root wire.Hash) (trie.Ref, *step, error) {
	if ref, ok := s.storedLately(root); ok {
		return ref, nil, nil
	}
	for _, st := range slices.Backward(s.steps) {
		if st.root.Hash == root {
			s.touch(st)
			return st.root, st, nil
		}
	}
	k, err := findRoot(s.disk, s.shard, root)
	return k.Ref, nil, err
}

func (s *State) storedLately(root wire.Hash) (trie.Ref, bool) {
	if root == s.latest.Hash {
		return s.latest.Ref, true
	}
	for i := range s.recent {
		if s.recent[i].Hash == root {
			return s.recent[i].Ref, true
		}
	}
	if f := s.fetch; f != nil && f.done && f.root == root {
		return f.staged.root, true
	}
	return trie.Ref{}, root == trie.Empty
}

// stored finds a root whose nodes are all on the disk.
func (s *State) stored(root wire.Hash) (ref trie.Ref, found bool, err error) {
	if ref, ok := s.storedLately(root); ok {
		return ref, true, nil
	}
	k, err := findRoot(s.disk, s.shard, root)
	if errors.Is(err, trie.ErrMissing) {
		return trie.Ref{}, false, nil
	}
	return k.Ref, err == nil, err
}

// source reads a shard's nodes, wherever they are.
type source struct{ s *State }

func (src source) Load(ref trie.Ref) (*trie.Node, error) {
	s := src.s
	if n := s.inMemory(ref.Place); n != nil {
		return new(*n), nil
	}
	n, err := readNode(s.disk, ref)
	if err == nil {
		s.store.cacheNode(ref.Place, n)
	}
	return n, err
}

// inMemory returns nil, or a node that is valid until the cache next changes.
func (s *State) inMemory(place uint64) *trie.Node {
	if n := s.store.nodes.Get(cache.Key{Number: place}); n != nil {
		return n
	}
	return s.fresh[place]
}

// Keep stores the root that the shard's own replica reached at a Raft index:
// the latest kept root again, one Advance from it, or the root of a complete
// Fetch. newest is the shard's newest version there. It does nothing if index is
// not above the latest kept one.
func (s *State) Keep(index uint64, root wire.Hash, newest replica.Link) error {
	if index <= s.latest.index {
		return nil
	}
	var err error
	if f := s.fetch; f != nil && f.done && f.index == index && f.root == root {
		err = f.install(newest)
	} else {
		err = s.keepStep(index, root, newest)
	}
	if err != nil {
		return fmt.Errorf("keeping root %s of shard %d at index %d: %w", root.Short(), s.shard, index, err)
	}
	return s.collect()
}

// keepStep stores the step that leads from the latest kept root to the next, and lists
// the garbage that this makes.
func (s *State) keepStep(index uint64, root wire.Hash, newest replica.Link) error {
	s.abandonLeftFetch() // the log turns out to suffice
	st := &step{root: s.latest.Ref}
	if root != s.latest.Hash {
		if st = s.findStep(s.latest.Ref, root); st == nil {
			return fmt.Errorf("%w: neither an Advance from the root at index %d nor a Fetch led there", trie.ErrMissing, s.latest.index)
		}
	}
	if err := s.claimSlots(index); err != nil {
		return err
	}
	// Of the slots since the last root, only those that this one names are live.
	garbage, err := s.maybeFilledSlots(s.latest.index, index)
	if err != nil {
		return err
	}
	garbage = without(append(garbage, st.displaced...), st.revisions)

	for i, n := range st.nodes {
		if n != nil {
			s.store.writeNode(st.firstPlace+uint64(i), n)
		}
	}
	s.store.savePlaces()
	s.addGarbage(nodeGarbage, s.latest.ordinal, 0, st.stale)
	s.addGarbage(valueGarbage, index, 0, garbage)
	s.listReplaced(index, s.replaced)
	before := s.latest.Ref
	s.setLatest(keptRoot{index, s.Ordinal(index), st.root}, newest, st.stale)
	s.revise(st.changes)
	s.promote(st)
	if s.fetch == nil {
		return nil
	}
	if err := s.fetch.staged.follow(before, st); err != nil {
		return err
	}
	return s.pruneSteps()
}

func (s *State) setLatest(k keptRoot, newest replica.Link, stale []uint64) {
	b := k.append(nil)
	s.disk.Set(rootKey(s.shard, k.ordinal), b)
	s.disk.Set(hashKey(s.shard, k.Hash), b)
	s.disk.Set(latestKey(s.shard), newest.Append(b))
	s.recent = slices.Insert(s.recent, 0, recentRoot{s.latest, s.life})
	s.latest, s.newest, s.replaced = k, newest, s.replaced[:0]
	s.store.retire(stale)
	s.recent = s.recent[:min(len(s.recent), recentRoots)]
}

// Ordinal returns the number by which [State.DropRoots] knows the root at a Raft
// index of the present history. Unlike indexes, ordinals go on rising after a Reset.
func (s *State) Ordinal(rootIndex uint64) uint64 {
	return s.latest.ordinal - s.latest.index + rootIndex
}
