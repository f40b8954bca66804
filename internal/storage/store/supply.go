package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// One server asks another for pieces of a shard:
//
//	want  = 'F' checkpoint (list of paths) (list of links)    nodes, and versions with their values
//	      | 'W' checkpoint (list of paths) 0                  whole subtrees, with their versions and values
//	      | 'V' link above values versions                    a versionGap and a horizon
//	      | 'P' list of proposals                             unfinished transactions with their values
//	path  = depth, and the bytes that hold so many nibbles
//	reply = 0                                                 the supplier lacks the checkpoint
//	      | 1, and then any number of: isVersion string     a versionRow, or a node or value
//
// A reply does not say what it answers. Its taker files each piece under its hash, and looks up what it needs.
// So a reply that is late, repeated or false can do no harm.
const (
	wantRecords  = 'F'
	wantWhole    = 'W'
	wantVersions = 'V'
	wantPrepared = 'P'

	// maxWanted bounds the nodes, and the versions, of one want. So it bounds the time that either side spends.
	maxWanted = 256
	// maxSteps bounds the versions of the shard's chain in one reply, which mostly cost no write.
	maxSteps = 4096
	// A portion may have a branch for each of its items, and more only if its keys were ground.
	maxPieces = maxSteps + 2*maxWanted
	// A reply is full at fullReply bytes, and its last pieces take it no further than maxReply.
	fullReply = 3 << 20
	maxReply  = fullReply + reference.MaxBeside
)

// Why a reply was not all that was wanted. In either case, ask another server.
var (
	ErrGone  = errors.New("the server does not have that checkpoint")
	ErrShort = errors.New("the reply lacks some of what was asked for")
)

// A recordsWant asks for some nodes under a checkpoint, and for the versions and values of some of its records.
type recordsWant struct {
	at    reference.Checkpoint
	paths []trie.Path
	links []reference.Link

	isWhole bool // it asks for all that is under the paths
}

func (w *recordsWant) append(b []byte) []byte {
	if w.isWhole {
		b = append(b, wantWhole)
	} else {
		b = append(b, wantRecords)
	}
	b = wire.AppendList(w.at.Append(b), w.paths, func(p *trie.Path, b []byte) []byte {
		return append(wire.AppendCount(b, p.Depth), p.Prefix[:(p.Depth+1)/2]...)
	})
	return wire.AppendList(b, w.links, (*reference.Link).Append)
}

func (w *recordsWant) read(r *wire.Reader) {
	w.at.Read(r)
	w.paths = wire.ReadList(r, maxWanted, func(p *trie.Path, r *wire.Reader) {
		p.Depth = int(r.UintBelow(trie.MaxDepth + 1))
		r.Fill(p.Prefix[:(p.Depth+1)/2])
	})
	w.links = wire.ReadList(r, maxWanted, (*reference.Link).Read)
}

// Supply answers another server's [Copy.FillWant] or [Copy.VersionsWant]. It applies no access rules.
func (c *Copy) Supply(want []byte) []byte { return c.answer(want, maxWanted) }

// SupplyAtLength is [Copy.Supply] for a goroutine on which nothing else waits. It gives more old versions at a time.
func (c *Copy) SupplyAtLength(want []byte) []byte { return c.answer(want, maxSteps) }

func (c *Copy) answer(want []byte, steps int) []byte {
	out := replies.Get().(*reply)
	defer replies.Put(out)
	if *out = append((*out)[:0], 1); !c.supply(out, want, steps) {
		c.store.hasMissed = true
		return reply{0}
	}
	return bytes.Clone(*out)
}

func (c *Copy) supply(out *reply, want []byte, steps int) (has bool) {
	r := wire.NewReader(want)
	switch r.Byte() {
	case wantWhole:
		var w recordsWant
		w.read(r)
		if t, ok := c.rootAt(w.at.Index); r.Done() == nil && ok && t.checkpoint() == w.at {
			c.supplyWhole(out, t.ref, w.paths)
			return true
		}
	case wantRecords:
		var w recordsWant
		w.read(r)
		needsNoRoot := w.at == reference.Checkpoint{} && len(w.paths) == 0
		if t, ok := c.rootAt(w.at.Index); r.Done() == nil && (needsNoRoot || ok && t.checkpoint() == w.at) {
			c.supplyNodes(out, t.ref, w.paths)
			c.supplyRecords(out, w.links, make([]address, len(w.links)), make([]bool, len(w.links)))
			return true
		}
	case wantPrepared:
		c.supplyPrepared(out, r)
		return true
	case wantVersions:
		var w versionsWant
		w.read(r)
		if r.Done() == nil {
			c.supplyVersions(out, w, steps)
			return true
		}
	}
	return false
}

func (c *Copy) supplyNodes(out *reply, root trie.Ref, paths []trie.Path) {
	searches := make([]*search, len(paths))
	for i, path := range paths {
		searches[i] = &search{shard: c.shard, to: path, next: root}
	}
	c.loadAll(searches)
	for _, path := range paths {
		if n, _, _, _ := trie.Descend(source{c}, root, path); n != nil { // the source keeps its own failure
			c.store.row = n.Append(c.store.row[:0])
			out.add(false, c.store.row)
		}
	}
}

// supplyRecords asks the disk for all the rows together, since they lie all over it.
func (c *Copy) supplyRecords(out *reply, links []reference.Link, addresses []address, withoutValue []bool) {
	keys, hints := make([]disk.BulkKey, 0, 2*len(links)), make([]disk.Hint, 0, 2*len(links))
	unstored := map[uint64][]byte{}
	c.findSlots(links, addresses)
	for i, a := range addresses {
		if v := c.newVersions[links[i].Hash]; v != nil {
			a = v.address()
			unstored[a.slot] = v.appendRow(nil)
		}
		keys, hints = append(keys, c.bulk(rowVersion, a.slot)), append(hints, a.version)
		if withoutValue[i] {
			continue
		}
		keys, hints = append(keys, c.bulk(rowValue, a.slot)), append(hints, a.value)
	}
	c.store.fail(disk.GetAllAt(c.store.disk, keys, hints, func(i int, row []byte) bool {
		k := keys[i]
		isVersion := k.Kind() == rowVersion
		if isVersion && row == nil {
			row = unstored[k.Number]
			c.store.hasMissed = c.store.hasMissed || row == nil
		} else if row == nil {
			row = c.newValues[k.Number]
		}
		out.add(isVersion, row)
		isHalf := isVersion && i+1 < len(keys) && keys[i+1].Kind() == rowValue
		return isHalf || !out.isFull()
	}))
}

type reply []byte

// replies has room in which to build one.
var replies = sync.Pool{New: func() any { return new(reply) }}

func (r *reply) isFull() bool { return len(*r) >= fullReply }

func (r *reply) add(isVersion bool, piece []byte) {
	if len(piece) > 0 {
		*r = wire.AppendBytes(wire.AppendBool(*r, isVersion), piece)
	}
}

// pieces are the contents of a reply by their hashes. They share its memory.
type pieces struct {
	versions, others map[wire.Hash][]byte
	used             int // the bytes that have been looked up
}

func readReply(b []byte) (*pieces, error) {
	expected := min(len(b)/1024, maxSteps)
	p := &pieces{make(map[wire.Hash][]byte, expected), make(map[wire.Hash][]byte, expected), 0}
	r := wire.NewReader(b)
	if has := r.Bool(); !has && r.Done() == nil {
		return nil, ErrGone
	}
	for count := 0; r.Err() == nil && len(r.Rest()) > 0; count++ {
		switch isVersion, piece := r.Bool(), r.Bytes(reference.SaltSize+reference.MaxValue); {
		case count == maxPieces || len(b) > maxReply:
			r.Fail("more than was asked for")
		case isVersion:
			p.versions[reference.VersionHash(versionRow(piece).encoded())] = piece
		default:
			p.others[wire.Sum(piece)] = piece
		}
	}
	if r.Err() != nil {
		return nil, fmt.Errorf("a reply with pieces of a shard: %w", r.Err())
	}
	return p, nil
}

// version returns the version that a link names, or nil.
func (p *pieces) version(l reference.Link) (*reference.Version, versionRow) {
	row := versionRow(p.versions[l.Hash])
	p.used += len(row)
	return openHashed(l, row), row
}

// other returns the node or value that has a hash, or nil.
func (p *pieces) other(hash wire.Hash) []byte {
	piece := p.others[hash]
	p.used += len(piece)
	return piece
}

// verdict judges a reply once it has been used. One that left something out must have been about full of
// what was wanted. Otherwise a rogue could hold up a fill for ever, with one piece in each reply.
func (p *pieces) verdict(complete bool) error {
	if complete || p.used >= fullReply/2 {
		return nil
	}
	return ErrShort
}

// A fetched is a version from another server, with its value if it has one and that was wanted.
type fetched struct {
	link  reference.Link
	key   []byte
	row   versionRow
	value reference.Value
}

// fetch returns the version that a link names, and reports whether the reply has all of it.
func (p *pieces) fetch(l reference.Link, withValue bool) (f fetched, ok bool) {
	v, row := p.version(l)
	if v == nil {
		return f, false
	}
	f = fetched{link: l, key: v.Write.Key, row: row}
	if v.Write.ValueSize() > 0 {
		if !withValue {
			return f, true
		}
		if f.value = p.other(v.Write.Value); f.value == nil {
			return f, false
		}
	}
	salt := f.value.Salt() // which, unlike that in the row, has been checked, and is zero for a delete
	if !bytes.HasPrefix(row, salt[:]) {
		f.row = slices.Concat(salt[:], row.encoded())
	}
	return f, true
}
