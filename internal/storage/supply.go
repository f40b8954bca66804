package storage

import (
	"bytes"
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// The two messages of a snapshot, in the shapes of package wire:
//
//	want  = root[32] list of (depth prefix[(depth+1)/2]) list of revision
//	reply = digest of the want[32] status then, if supplied,
//	        list of node, list of (present version present value)
//
// A reply has a node for every path, and the versions and values of the first few revisions.
const (
	supplied byte = iota
	gone
	refused

	// The asker stores a reply in one go, while its other shards wait: about 10 µs for each value.
	maxWantNodes  = 1024
	maxWantValues = 1024
	// MaxSnapshotPart is exceeded only by a reply that holds one value, its version and nothing else.
	MaxSnapshotPart = 4 << 20
)

type want struct {
	root      wire.Hash
	paths     []trie.Path
	revisions []uint64
}

func (w *want) append(b []byte) []byte {
	b = wire.AppendList(append(b, w.root[:]...), w.paths, func(p *trie.Path, b []byte) []byte {
		return append(wire.AppendCount(b, p.Depth), p.Prefix[:(p.Depth+1)/2]...)
	})
	return wire.AppendList(b, w.revisions, func(n *uint64, b []byte) []byte { return wire.AppendUint(b, *n) })
}

func (w *want) read(r *wire.Reader) {
	w.root = r.Hash()
	w.paths = wire.ReadList(r, maxWantNodes, func(p *trie.Path, r *wire.Reader) {
		p.Depth = int(r.UintBelow(trie.MaxDepth + 1))
		r.Fill(p.Prefix[:(p.Depth+1)/2])
	})
	w.revisions = wire.ReadList(r, maxWantValues, func(n *uint64, r *wire.Reader) { *n = r.Uint() })
}

// WantedRoot returns the root of the snapshot that a request is for.
func WantedRoot(request []byte) wire.Hash { return wire.NewReader(request).Hash() }

// Supply answers a request that [Fetch.Want] made. It keeps no state, and
// whatever the request, it reads only the given shard and answers in about
// 4 MiB at most. The reply holds values: send it only to a replica of the shard.
func Supply(v Reader, shard charter.Shard, request []byte) []byte {
	tag := wire.Sum(request)
	reply, err := supply(append(tag[:], supplied), rememberingPages(v), shard, request)
	switch {
	case errors.Is(err, trie.ErrMissing):
		return append(tag[:], gone)
	case err != nil:
		return append(tag[:], refused)
	}
	return reply
}

func supply(b []byte, v Reader, shard charter.Shard, request []byte) ([]byte, error) {
	var w want
	r := wire.NewReader(request)
	if w.read(r); r.Done() != nil {
		return nil, r.Err()
	}
	var root keptRoot
	if w.root != trie.Empty {
		var err error
		if root, err = findRoot(v, shard, w.root); err != nil {
			return nil, err
		}
	}

	b = wire.AppendCount(b, len(w.paths))
	nodes := branchMemo{v, map[uint64]*trie.Node{}}
	var scratch []byte
	for _, path := range w.paths {
		n, _, depth, err := trie.Descend(nodes, root.Ref, path)
		if err != nil {
			return nil, err
		} else if n == nil || depth != path.Depth {
			return nil, errors.New("no node at that path")
		}
		scratch = n.Append(scratch[:0])
		b = wire.AppendBytes(b, scratch)
	}

	volume, err := volumeOf(v, shard)
	if err != nil {
		return nil, err
	}
	return appendSlots(b, v, volume, w.revisions, len(w.paths) == 0)
}

// appendSlots appends the versions and values of as many revisions as fit a reply.
func appendSlots(b []byte, v Reader, volume charter.Shard, revisions []uint64, atLeastOne bool) ([]byte, error) {
	keys := make([]bulkKey, 0, 2*len(revisions))
	for _, revision := range revisions {
		keys = append(keys, bulkOf(rowVersion, volume, revision), bulkOf(rowValue, volume, revision))
	}
	var slots []byte
	var a arrival
	count := 0
	err := getAll(v, keys, func(k bulkKey, row []byte) bool {
		if k.Kind() == rowVersion {
			a.version = bytes.Clone(row)
			return true
		}
		if a.value = row; a.version == nil {
			a.value = nil
		}
		if size := len(b) + len(slots) + len(a.version) + len(a.value) + 16; size > MaxSnapshotPart && (count > 0 || !atLeastOne) {
			return false
		}
		if len(slots) == 0 { // a guess at the rest
			slots = make([]byte, 0, min(len(revisions)*(len(a.version)+len(a.value)+16), MaxSnapshotPart))
		}
		slots, count = a.append(slots), count+1
		return true
	})
	return append(wire.AppendCount(b, count), slots...), err
}

// readSlots returns the version and the value at a revision. Either may be nil.
func readSlots(r Reader, volume charter.Shard, revision uint64) (version, value []byte, err error) {
	if version, err = versionIn(r, volume, revision); version != nil {
		value, err = r.Get(slotKey(volume, revision))
	}
	return version, value, err
}

func (a *arrival) append(b []byte) []byte {
	for _, part := range [...][]byte{a.version, a.value} {
		if b = wire.AppendBool(b, part != nil); part != nil {
			b = wire.AppendBytes(b, part)
		}
	}
	return b
}

func (a *arrival) read(r *wire.Reader) {
	for _, part := range [...]*[]byte{&a.version, &a.value} {
		if r.Bool() {
			*part = r.Bytes(len(r.Rest()))
		}
	}
}

// branchMemo reads each branch once for all the paths of a request.
type branchMemo struct {
	r        Reader
	branches map[uint64]*trie.Node
}

func (m branchMemo) Load(ref trie.Ref) (*trie.Node, error) {
	if n := m.branches[ref.Place]; n != nil {
		return n, nil
	}
	n, err := readNode(m.r, ref)
	if err == nil && n.Children != nil {
		m.branches[ref.Place] = n
	}
	return n, err
}
