package storage

import (
	"bytes"
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// ExportPage answers an ask with as much as is stored, and as fits in a page. It keeps no state, and reads only
// the given shard. The page has the values of those keys only that the asker may read.
func ExportPage(r Reader, shard charter.Shard, ask *export.Ask, mayRead func(key []byte) bool) *export.Page {
	p := &pageMaker{Reader: r, shard: shard, ask: ask, mayRead: mayRead}
	p.volumes, p.err = volumesOf(r, shard)
	switch ask.Part {
	case export.Records:
		p.records()
	case export.Changes:
		replaced := map[uint64]bool{} // whose values nobody needs
		for next := ask.Links[0]; next.Revision > ask.Above; {
			v := p.add(next, !replaced[next.Revision])
			if v == nil {
				break
			}
			next, replaced[v.OfKey.Revision] = v.OfShard, true
		}
	case export.Earlier:
		for _, next := range ask.Links {
			for v := p.add(next, false); v != nil; {
				v = p.add(v.OfKey, false)
			}
		}
	}
	if p.err != nil { // most likely the root is not kept yet, or no longer; a disk that fails stops the server by itself
		return new(export.Page)
	}
	return &p.page
}

type pageMaker struct {
	Reader
	volumes
	shard   charter.Shard
	ask     *export.Ask
	mayRead func(key []byte) bool

	page export.Page
	size int
	err  error
}

func (p *pageMaker) records() {
	root, err := findRoot(p.Reader, p.shard, p.ask.Root)
	if err == nil {
		_, err = trie.Walk(p, root.Ref, p.ask.From, func(c *trie.Record) bool { return p.add(replica.Newest(c), true) != nil })
	}
	p.err = errors.Join(p.err, err)
}

// Load adds a node to the page.
func (p *pageMaker) Load(ref trie.Ref) (*trie.Node, error) {
	n, err := readNode(p.Reader, ref)
	if err == nil {
		b := n.Append(nil)
		p.page.Nodes, p.size = append(p.page.Nodes, b), p.size+len(b)
	}
	return n, err
}

// add adds the version that a link names. It returns nil if there is none, or no room.
func (p *pageMaker) add(link replica.Link, withValue bool) *replica.Version {
	if full := p.size >= export.PageSize || len(p.page.Entries) == export.MaxEntries; link.Revision == 0 || p.err != nil || full {
		return nil
	}
	var e export.Entry
	var v *replica.Version
	if v, e.Encoded, p.err = p.linked(p.Reader, link); v == nil {
		return nil
	}
	q := &v.Write
	if wanted := withValue && p.ask.Values && bytes.HasPrefix(q.Key, p.ask.Prefix); wanted && q.Op == replica.Put && p.mayRead(q.Key) {
		// The digest is compared because a slot can hold another write's value, of a key that the asker may not read.
		var value []byte
		if value, p.err = p.Get(slotKey(p.volume, link.Revision)); p.err == nil && q.Carries(value) {
			e.HasValue, e.Value = true, value
		}
	}
	p.page.Entries, p.size = append(p.page.Entries, e), p.size+e.Size()
	return v
}
