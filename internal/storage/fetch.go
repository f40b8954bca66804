package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// ErrGone says that the sender no longer has a snapshot's root, or some of its
// values. What has arrived is kept for a Fetch of a newer root.
var ErrGone = errors.New("the sender has moved on from this snapshot")

const (
	// maxCompare bounds the subtrees compared, and the changes found, per reply.
	maxCompare = 1 << 15
	// maxTodo is far above what a trie of hashed keys needs. Beyond it a Fetch
	// asks for one node at a time, which adds at most 16 subtrees a level.
	maxTodo = 1 << 17
)

// A Fetch brings a snapshot from another replica. It compares the snapshot's
// trie with a staged one from the top down, asks only for the subtrees that
// differ, and changes the staged trie until the two have the same root.
type Fetch struct {
	s      *State
	index  uint64 // 0 after a restart, until there is a target again
	root   wire.Hash
	staged *staging
	mixed  bool // staged holds records of an earlier target
	done   bool

	todo    []subtree     // still to compare; the last is next, so keys ascend
	nodes   []subtree     // asked for
	records []trie.Record // waiting for their values; the first are asked for
	skipped bool          // the sender lacked a value
	request []byte
	// unstaged has arrived, and is stored while the next request is on its way.
	unstaged []arrival
}

// A subtree is a part of the snapshot, known either by its Ref alone or by all
// its records.
type subtree struct {
	at      trie.Path
	ref     trie.Ref // empty if records is known
	records []trie.Record
}

// Fetch starts to fetch the snapshot with a root at a Raft index. If the shard
// has a Fetch already, it turns that one to the new root, and nothing that has
// arrived is fetched again. That holds across a restart too, unless the replica
// first reaches a root by its log or [Store.AbandonLeftFetches] is called.
func (s *State) Fetch(index uint64, root wire.Hash) (*Fetch, error) {
	if index <= s.latest.index {
		if _, err := findRoot(s.disk, s.shard, root); err != nil && root != trie.Empty {
			return nil, fmt.Errorf("a snapshot at index %d is behind the root kept at %d: %w", index, s.latest.index, err)
		}
		return &Fetch{s: s, index: index, root: root, done: true}, nil
	}
	if f := s.fetch; f != nil && (f.index != index || f.root != root) {
		_ = f.Stage() // it has started over if that fails
	}
	f := s.fetch
	switch {
	case f == nil:
		f = &Fetch{s: s, staged: newStaging(s)}
		s.fetch = f
	case f.index == index && f.root == root:
		return f, nil
	case f.staged.maxRevision > index:
		f.startOver()
	default:
		f.mixed = true
	}
	f.index, f.root = index, root
	f.rewind()
	if err := errors.Join(s.pruneSteps(), f.proceed(nil)); err != nil {
		f.Abandon()
		return nil, err
	}
	return f, nil
}

// Want returns the request to pass to the sender's [Supply], the same one until
// its reply is received. It is nil once the trie and all its values are stored;
// the root can then be read, and installed with [State.Keep].
func (f *Fetch) Want() []byte { return f.request }

// Abandon frees what was staged. It does nothing after the install.
func (f *Fetch) Abandon() {
	if s := f.s; s.fetch == f {
		s.discardStaging(f.staged.firstPlace, s.high)
		s.fetch = nil
		f.rewind()
		if s.pruneSteps() != nil {
			for len(s.steps) > 0 {
				s.removeStep(s.steps[0]) // steps can always be computed again
			}
		}
	}
}

func (s *State) abandonLeftFetch() {
	if s.fetch != nil && s.fetch.index == 0 {
		s.fetch.Abandon()
	}
}

func (f *Fetch) install(newest replica.Link) error {
	f.s.fetch = nil
	return f.staged.install(f.index, newest)
}

// rewind starts the comparison again. Its request asks for nothing yet.
func (f *Fetch) rewind() {
	f.todo, f.nodes, f.records = []subtree{{ref: trie.Ref{Hash: f.root}}}, nil, nil
	f.done, f.skipped, f.unstaged = false, false, nil
	f.request = (&want{root: f.root}).append(nil)
}

// startOver also discards what was staged.
func (f *Fetch) startOver() {
	f.Abandon()
	f.s.fetch, f.staged, f.mixed = f, newStaging(f.s), false
}

// Receive checks a reply and takes in what it brings; see [Fetch.Stage]. It ignores a reply to any
// request but the present one. An error other than [ErrGone] means bad data or
// a failing disk. After any error the Fetch can go on, with any sender.
//
// Values that the sender has dropped do not stop it. It takes all the rest first
// and only then returns ErrGone, so every attempt leaves less for the next.
func (f *Fetch) Receive(reply []byte) error {
	r := wire.NewReader(reply)
	tag, status := r.Hash(), r.Byte()
	if answersAnother := r.Err() == nil && tag != wire.Sum(f.request); f.s.fetch != f || f.done || answersAnother {
		return nil
	}
	request := f.request
	err := f.Stage()
	switch {
	case err != nil || !bytes.Equal(request, f.request):
	case status == supplied:
		err = f.accept(r)
	case status == gone:
		err = ErrGone
	default:
		err = errors.New("the sender could not answer")
	}
	if err != nil {
		return fmt.Errorf("snapshot of shard %d at index %d: %w", f.s.shard, f.index, err)
	}
	return nil
}

// accept changes nothing until it has checked the whole reply.
func (f *Fetch) accept(r *wire.Reader) error {
	asked := min(len(f.records), maxWantValues)
	nodes := r.Strings(len(f.nodes), trie.MaxNodeSize)
	values := wire.ReadList(r, asked, (*arrival).read)
	if len(nodes) < len(f.nodes) || len(nodes)+len(values) == 0 && asked > 0 {
		r.Fail("less than was asked for")
	}
	if err := r.Done(); err != nil {
		return err
	}
	var found []subtree
	for i, b := range nodes {
		var err error
		if found, err = f.open(found, f.nodes[i], b); err != nil {
			return err
		}
	}
	var arrivals []arrival
	for i, a := range values {
		if a.Record = f.records[i]; a.version == nil {
			continue
		}
		if !a.hasVersion() {
			return fmt.Errorf("the version at revision %d does not match its hash", a.Revision)
		}
		if a.Deleted() {
			a.value = nil // the sender's slot may still hold a put that was cut from its log
		} else if a.value == nil {
			continue
		}
		if !a.hasValue() {
			return fmt.Errorf("the value at revision %d does not match its digest", a.Revision)
		}
		arrivals = append(arrivals, a)
	}

	slices.Reverse(found)
	f.todo, f.nodes = append(f.todo, found...), nil
	f.records = f.records[len(values):]
	f.skipped = f.skipped || len(arrivals) < len(values)
	return f.proceed(arrivals)
}

func (a *arrival) hasVersion() bool { return a.version != nil && wire.Sum(a.version) == a.History }

func (a *arrival) hasValue() bool {
	if a.Deleted() {
		return len(a.value) == 0
	}
	return a.value != nil && wire.Sum(a.value) == a.Value
}

// open checks the node of a subtree, and appends what it reveals to found.
func (f *Fetch) open(found []subtree, t subtree, b []byte) ([]subtree, error) {
	if wire.Sum(b) != t.ref.Hash {
		return nil, fmt.Errorf("node %s does not match its hash", t.ref.Hash.Short())
	}
	n, err := trie.Decode(b)
	if err != nil {
		return nil, err
	}
	if err := n.Check(t.ref, t.at); err != nil {
		return nil, err
	}
	if n.Children != nil {
		for i, child := range n.Children {
			found = append(found, subtree{at: t.at.Child(i), ref: child})
		}
		return found, nil
	}
	for _, c := range n.Records {
		if c.Revision > f.index {
			return nil, fmt.Errorf("a record has revision %d, which is after the snapshot", c.Revision)
		}
	}
	return append(found, subtree{at: t.at, records: n.Records}), nil
}

// Stage stores what the last reply brought, which takes about as long as the next takes to come. So it
// is best called once the next request has left. Otherwise that one's reply does it. It may change the request.
func (f *Fetch) Stage() error {
	if f.s.fetch != f || len(f.unstaged) == 0 {
		return nil
	}
	if err := f.applyUnstaged(); err != nil {
		return f.recover(err)
	}
	return nil
}

func (f *Fetch) applyUnstaged() error {
	arrivals := f.unstaged
	f.unstaged = nil
	return f.staged.apply(arrivals)
}

// recover starts over after an error, and returns it if it may be the sender's fault. A clash
// with an earlier target's record is not.
func (f *Fetch) recover(err error) error {
	innocent := f.mixed && errors.Is(err, errClash)
	if f.startOver(); innocent {
		return nil
	}
	return err
}

// proceed takes in arrivals, compares further, and prepares the next request.
func (f *Fetch) proceed(arrivals []arrival) error {
	var err error
	if f.unstaged, err = f.compare(arrivals); err != nil {
		return f.recover(err)
	}
	if len(f.todo)+len(f.nodes)+len(f.records) > 0 {
		// The request may ask for nothing, if what is left is to delete.
		w := want{root: f.root}
		for _, t := range f.nodes {
			w.paths = append(w.paths, t.at)
		}
		for _, c := range f.records[:min(len(f.records), maxWantValues)] {
			w.revisions = append(w.revisions, c.Revision)
		}
		f.request = w.append(nil)
		return nil
	}
	if err := f.applyUnstaged(); err != nil {
		return f.recover(err)
	}
	if f.staged.root.Hash == f.root {
		f.done, f.request, f.todo, f.records = true, nil, nil, nil
		return nil
	}
	if err = trie.ErrShape; f.skipped {
		err = ErrGone
	}
	f.rewind()
	return err
}

// compare works through todo until the next request is full. It appends to
// arrivals the changes that need nothing from the sender.
func (f *Fetch) compare(arrivals []arrival) ([]arrival, error) {
	size, sized := 0, 0
	for range maxCompare {
		for ; sized < len(arrivals); sized++ {
			size += len(arrivals[sized].version) + len(arrivals[sized].value)
		}
		if enough := len(arrivals) >= maxCompare || size > 2*MaxSnapshotPart; enough || len(f.todo) == 0 || f.requestIsFull() {
			break
		}
		t := f.todo[len(f.todo)-1]
		f.todo = slices.Delete(f.todo, len(f.todo)-1, len(f.todo))

		n, ref, depth, err := trie.Descend(f.staged, f.staged.root, t.at)
		if err != nil {
			return nil, err
		}
		var have []trie.Record
		if n != nil {
			have = n.Records
		}
		if n != nil && depth < t.at.Depth { // a leaf that covers more than t
			have = slices.DeleteFunc(slices.Clone(have), func(c trie.Record) bool { return !t.at.Holds(&c.Key) })
			ref.Hash = (&trie.Node{Records: have}).Hash()
		}
		switch {
		case !t.ref.IsEmpty():
			if t.ref.Hash != ref.Hash {
				f.nodes = append(f.nodes, t)
			}
		case n != nil && n.Children != nil: // too many to delete at once, perhaps
			parts := t.at.Split(t.records)
			for i, part := range slices.Backward(parts[:]) {
				f.todo = append(f.todo, subtree{at: t.at.Child(i), records: part})
			}
		default:
			if arrivals, err = f.differ(arrivals, have, t.records); err != nil {
				return nil, err
			}
		}
	}
	return arrivals, nil
}

func (f *Fetch) requestIsFull() bool {
	return len(f.nodes) >= maxWantNodes || len(f.nodes) > 0 && len(f.todo) > maxTodo || len(f.records) >= 2*maxWantValues
}

// differ finds the changes that turn the records of one leaf into another's.
func (f *Fetch) differ(arrivals []arrival, have, wanted []trie.Record) ([]arrival, error) {
	for _, c := range have {
		if _, stays := slices.BinarySearchFunc(wanted, c, trie.Compare); !stays {
			arrivals = append(arrivals, arrival{Record: trie.Record{Key: c.Key}})
		}
	}
	for _, c := range wanted {
		if slices.Contains(have, c) {
			continue
		}
		// The replica's own log may have brought the version and the value already.
		a := arrival{Record: c}
		var err error
		if c.Revision <= f.s.high {
			if a.version, a.value, err = readSlots(f.s.disk, f.s.volume, c.Revision); err != nil {
				return nil, err
			}
		}
		if a.hasVersion() && a.hasValue() {
			arrivals = append(arrivals, a)
		} else {
			f.records = append(f.records, c)
		}
	}
	return arrivals, nil
}
