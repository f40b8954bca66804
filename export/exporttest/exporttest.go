// Package exporttest exports shards of the reference replica that are held in memory, for tests and test vectors.
package exporttest

import (
	"bytes"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Union is all the shards of a union. Harsher than a server, it forgets a value the moment that it is replaced.
type Union struct {
	*replicatest.Union
	Shards []*replicatest.Shard
	// Values has the keys that exist.
	Values map[string]string
	// PageSize is the most entries in a page.
	PageSize int

	t      testing.TB
	newest map[string]uint64 // each key's revision
}

// New elects a leader for each shard.
func New(t testing.TB, of *replicatest.Union) *Union {
	u := &Union{Union: of, Values: map[string]string{}, PageSize: export.MaxEntries, t: t, newest: map[string]uint64{}}
	for shard := range of.Charter().Shards() {
		u.Shards = append(u.Shards, of.Elected(t, charter.Shard(shard)))
	}
	return u
}

// ShardOf returns a key's shard.
func (u *Union) ShardOf(key string) *replicatest.Shard {
	return u.Shards[u.Charter().ShardOf(wire.Sum([]byte(key)))]
}

// Put writes a key.
func (u *Union) Put(key, value string) {
	h := u.ShardOf(key)
	h.Apply(h.Put([]byte(key), value))
	u.Values[key], u.newest[key] = value, h.Versions[len(h.Versions)-1].Revision
}

// Delete deletes a key.
func (u *Union) Delete(key string) {
	h := u.ShardOf(key)
	q := h.Put([]byte(key), "")
	q.Op, q.Value = replica.Delete, wire.Hash{}
	h.Apply(q)
	delete(u.Values, key)
	delete(u.newest, key)
}

// Heads returns the receipt for a read of a shard's heads.
func (u *Union) Heads(shard charter.Shard) *evidence.Receipt {
	h := u.Shards[shard]
	read := h.Get(h.Key(0, 0))
	read.Heads = true
	return h.Apply(read)
}

// Page answers an ask.
func (u *Union) Page(shard charter.Shard, ask *export.Ask) *export.Page {
	h, page := u.Shards[shard], new(export.Page)
	add := func(link replica.Link) *replica.Version {
		i := slices.IndexFunc(h.Versions, func(v *replica.Version) bool { return v.Revision == link.Revision })
		if i < 0 || link.Revision <= ask.Above || len(page.Entries) == u.PageSize {
			return nil
		}
		v := h.Versions[i]
		e := export.Entry{Encoded: v.Append(nil)}
		if key := v.Write.Key; ask.Values && bytes.HasPrefix(key, ask.Prefix) && u.newest[string(key)] == v.Revision {
			e.HasValue, e.Value = true, []byte(u.Values[string(key)])
		}
		page.Entries = append(page.Entries, e)
		return v
	}
	if ask.Part == export.Records {
		nodes := trie.RecordOpened(h.State)
		if _, err := trie.Walk(nodes.State.(trie.Source), trie.Ref{Hash: ask.Root}, ask.From, func(c *trie.Record) bool { return add(replica.Newest(c)) != nil }); err != nil {
			u.t.Fatal(err)
		}
		page.Nodes = nodes.ProofNodes()
	}
	along := replica.AlongKey
	if ask.Part == export.Changes {
		along = replica.AlongShard
	}
	for _, link := range ask.Links {
		for v := add(link); v != nil; {
			v = add(v.Before(along))
		}
	}
	return page
}

// Export returns the blocks of an export, and each shard's newest link. Before each block of a shard it calls
// meanwhile, which may write, and may ask for heads although none are due.
func (u *Union) Export(header *export.Header, meanwhile func(*export.Section) (heads bool)) ([]export.Block, []replica.Link) {
	blocks := []export.Block{{Kind: export.KindHeader, Body: header.Append(nil)}, {Kind: export.KindCharter, Body: u.Charter().File()}}
	var sections []*export.Section
	for _, h := range u.Shards {
		s := export.NewSection(header, h.ID)
		for sections = append(sections, s); !s.Complete(); {
			b, err := u.step(s, meanwhile != nil && meanwhile(s))
			if blocks = append(blocks, b); err != nil {
				u.t.Fatal(err)
			}
		}
	}
	newest := export.NewestOf(sections)
	return append(blocks, export.End(newest)), newest
}

func (u *Union) step(s *export.Section, heads bool) (export.Block, error) {
	if s.Want() == nil || heads && s.Want().Part != export.Changes {
		receipt := evidence.File(u.Charter(), u.Heads(s.Shard))
		return export.Block{Kind: export.KindHeads, Shard: s.Shard, Body: receipt}, s.TakeHeads(u.Charter(), receipt)
	}
	page := u.Page(s.Shard, s.Want())
	opened, err := s.Open(page)
	if err == nil {
		err = s.Take(opened, new(export.Visitor))
	}
	return export.Block{Kind: export.KindPage, Shard: s.Shard, Body: page.Append(nil)}, err
}

// File returns the file of any blocks, with checksums that fit.
func File(blocks []export.Block) []byte {
	var file bytes.Buffer
	var at export.Position
	for _, b := range blocks {
		_ = at.Write(&file, b) // a Buffer does not fail
	}
	return file.Bytes()
}

// Edit returns blocks in which one page is changed.
func Edit(blocks []export.Block, i int, change func(*export.Page)) []export.Block {
	page := new(export.Page)
	page.Read(wire.NewReader(bytes.Clone(blocks[i].Body)))
	change(page)
	blocks = slices.Clone(blocks)
	blocks[i].Body = page.Append(nil)
	return blocks
}
