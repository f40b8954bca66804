package export_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/export/exporttest"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

// contents is what a reader finds in the export of one shard.
type contents struct {
	*export.Report
	newest    map[uint64]export.Entry
	revisions []uint64
}

func read(file []byte, c *charter.Charter) (*contents, error) {
	r, err := export.Open(bytes.NewReader(file), c)
	if err != nil {
		return nil, err
	}
	found := &contents{newest: map[uint64]export.Entry{}}
	r.Visitor.Overtaken = func(_ charter.Shard, revision uint64) { delete(found.newest, revision) }
	r.Visitor.Version = func(_ charter.Shard, e *export.Entry, newest bool) error {
		if found.revisions = append(found.revisions, e.Revision); newest {
			found.newest[e.Revision] = *e
		}
		return nil
	}
	found.Report, err = r.ReadAll()
	return found, err
}

// applyTo does what an import would, and reports whether each key had one newest version.
func (c *contents) applyTo(values map[string]string) bool {
	keys := map[string]bool{}
	for _, e := range c.newest {
		key := string(e.Write.Key)
		if keys[key], values[key] = true, string(e.Value); e.Write.Op == replica.Delete {
			delete(values, key)
		}
	}
	return len(keys) == len(c.newest) && int64(len(keys)) == c.Records+c.Deleted
}

// churning returns a union of one shard that is past its first root, and a function that writes to it at random.
func churning(t testing.TB, r *rand.Rand) (*exporttest.Union, func(writes int)) {
	u := exporttest.New(t, replicatest.NewUnion("Exports", 1))
	write := func(writes int) {
		for range writes {
			if key := fmt.Sprint([]string{"a/", "a/no/", "b/"}[r.IntN(3)], r.IntN(25)); r.IntN(5) == 0 {
				u.Delete(key)
			} else {
				u.Put(key, strings.Repeat("v", r.IntN(30)))
			}
		}
	}
	write(replica.RootEvery + r.IntN(40))
	return u, write
}

func TestAnExportUnderLoadIsTheShardAsOfItsLastHeads(t *testing.T) {
	for range 8 {
		seed := rand.Uint64()
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			u, write := churning(t, r)
			u.PageSize = 2 + r.IntN(20)
			header, imported := new(export.Header), map[string]string{}
			if r.IntN(2) == 0 {
				header.Scope = export.Scope{Prefix: []byte("a/"), Rules: []export.Rule{{Prefix: []byte("a/no/")}, {Prefix: []byte("a/no/1"), In: true}}}
			}
			var revisions []uint64
			for range 3 {
				var want map[string]string
				var versions []*replica.Version
				budget := 150
				blocks, newest := u.Export(header, func(s *export.Section) bool {
					n := min(budget, r.IntN(12))
					write(n)
					budget -= n
					heads := s.Want() == nil || s.Want().Part != export.Changes && r.IntN(6) == 0
					if heads {
						want, versions = maps.Clone(u.Values), u.Shards[0].Versions
					}
					return heads
				})
				maps.DeleteFunc(want, func(key, _ string) bool { return !header.Scope.Has([]byte(key)) })
				got, err := read(exporttest.File(blocks), u.Charter())
				if err != nil {
					t.Fatal(err)
				}
				if !got.applyTo(imported) || !maps.Equal(imported, want) || header.Since == nil && got.Records != int64(len(want)) {
					t.Fatalf("%v\n got %v\nwant %v", got.Report, imported, want)
				}
				var all []uint64
				for _, v := range versions {
					if header.Scope.Has(v.Write.Key) {
						all = append(all, v.Revision)
					}
				}
				revisions = append(revisions, got.revisions...)
				if slices.Sort(revisions); !slices.Equal(revisions, all) || got.Versions != int64(len(got.revisions)) || got.Cut != 0 {
					t.Fatalf("%v\nhas versions %v\n  and not %v", got.Report, revisions, all)
				}
				header.Since = newest
			}
		})
	}
}

func quiet(t testing.TB) (*exporttest.Union, []export.Block) {
	u, _ := churning(t, rand.New(rand.NewPCG(1, 0)))
	u.PageSize = 24
	blocks, _ := u.Export(new(export.Header), nil)
	return u, blocks
}

// Whoever changes a file can mend its checksums. Only older versions may then go missing, and that is reported.
func TestNothingCanBeLeftOutOrChanged(t *testing.T) {
	u, blocks := quiet(t)
	whole, err := read(exporttest.File(blocks), u.Charter())
	if err != nil {
		t.Fatal(err)
	}
	try := func(what string, blocks []export.Block) {
		t.Helper()
		if got, err := read(exporttest.File(blocks), u.Charter()); err == nil && (got.Cut == 0 || got.Records != whole.Records) {
			t.Errorf("%s: %v", what, got.Report)
		}
	}
	for i, b := range blocks {
		try(fmt.Sprint("without block ", i), slices.Delete(slices.Clone(blocks), i, i+1))
		try(fmt.Sprint("with block ", i, " twice"), slices.Insert(slices.Clone(blocks), i+1, b, export.Block{Kind: export.KindPage, Body: new(export.Page).Append(nil)}))
		page := new(export.Page)
		if b.Kind == export.KindPage {
			page.Read(wire.NewReader(b.Body))
		}
		for k := range page.Nodes {
			try(fmt.Sprint("without node ", k, " of block ", i), exporttest.Edit(blocks, i, func(p *export.Page) { p.Nodes = slices.Delete(p.Nodes, k, k+1) }))
		}
		for k := 0; k < len(page.Entries); k += 5 {
			where := fmt.Sprint(" in entry ", k, " of block ", i)
			try("no version"+where, exporttest.Edit(blocks, i, func(p *export.Page) { p.Entries = slices.Delete(p.Entries, k, k+1) }))
			try("another version"+where, exporttest.Edit(blocks, i, func(p *export.Page) { p.Entries[k].Encoded[len(p.Entries[k].Encoded)-1]++ }))
			try("another value"+where, exporttest.Edit(blocks, i, func(p *export.Page) { p.Entries[k].HasValue, p.Entries[k].Value = true, []byte("x") }))
			if page.Entries[k].HasValue {
				try("no value"+where, exporttest.Edit(blocks, i, func(p *export.Page) { p.Entries[k].HasValue = false }))
			}
		}
	}
}

func TestAFileThatIsCutOrDamagedSaysSo(t *testing.T) {
	u, blocks := quiet(t)
	file := exporttest.File(blocks)
	for at := len(export.Magic); at < len(file); at += 1 + min(len(file)/40, (len(file)-at)/2) {
		if _, err := read(file[:at], nil); !errors.Is(err, export.ErrCut) {
			t.Errorf("cut at %d: %v", at, err)
		}
		if _, err := export.Sequel(bytes.NewReader(file), int64(at), nil); !errors.Is(err, export.ErrCut) {
			t.Errorf("continuing one that is cut at %d: %v", at, err)
		}
		damaged := bytes.Clone(file)
		damaged[at]++
		if _, err := read(damaged, nil); !errors.Is(err, export.ErrDamaged) && !errors.Is(err, export.ErrCut) {
			t.Errorf("damaged at %d: %v", at, err)
		}
	}
	if _, err := read(append(file, 0), u.Charter()); err == nil {
		t.Error("a byte follows the end")
	}
}

func TestChangesMustLeadBackToTheEarlierExport(t *testing.T) {
	u, _ := quiet(t)
	for _, back := range []int{1, 10} {
		since := u.Shards[0].Versions[len(u.Shards[0].Versions)-back].Link()
		header := &export.Header{Since: []replica.Link{since}}
		blocks, _ := u.Export(header, nil)
		header.Since[0].Hash[0]++
		blocks[0].Body = header.Append(nil)
		if _, err := read(exporttest.File(blocks), nil); !errors.Is(err, export.ErrForked) {
			t.Errorf("%d back: %v", back, err)
		}
	}
}

func TestAnImportedHistoryKeepsTheNewestThatFit(t *testing.T) {
	u := replicatest.NewUnion("Exports", 1)
	var versions []*replica.Version
	for i := range uint64(2000) {
		versions = append(versions, &replica.Version{Revision: i + 1, Write: replica.Request{Op: replica.Delete, Client: u.Client(0), Key: make([]byte, 1000)}})
	}
	first, whole := export.Imported(nil).Merge(u.Charter().Union(), export.PastOf(u.Charter(), versions[:10]...), export.PastOf(u.Charter(), versions[5:20]...))
	if !whole || len(first) != 1 || len(first[0].Versions) != 20 {
		t.Fatalf("merged into %d", len(first[0].Versions))
	}
	all, whole := first.Merge(u.Charter().Union(), export.PastOf(u.Charter(), versions...))
	if parsed, err := export.ParseImported(all.File()); err != nil || whole || len(all.File()) > replica.MaxValue || parsed[0].Versions[0].Revision != 2000 {
		t.Errorf("%d bytes: %v", len(all.File()), err)
	}
}

// FuzzExport replaces a block, and mends the checksums. Whatever passes for the same export has the same records.
func FuzzExport(f *testing.F) {
	u, blocks := quiet(f)
	whole, err := read(exporttest.File(blocks), u.Charter())
	if err != nil {
		f.Fatal(err)
	}
	for i, b := range blocks {
		f.Add(uint8(i), b.Kind, b.Body)
	}
	f.Fuzz(func(t *testing.T, i uint8, kind byte, body []byte) {
		changed := slices.Clone(blocks)
		changed[int(i)%len(blocks)] = export.Block{Kind: kind, Body: body}
		file, values := exporttest.File(changed), map[string]string{}
		if got, err := read(file, u.Charter()); err == nil && got.ID == whole.ID && (!got.applyTo(values) || !maps.Equal(values, u.Values)) {
			t.Errorf("it passes with %v", values)
		}
		file = binary.BigEndian.AppendUint32(file, uint32(len(body)))
		_, _ = export.Sequel(bytes.NewReader(file), int64(len(file)-int(i)%8), nil)
	})
}

func FuzzImported(f *testing.F) {
	u := exporttest.New(f, replicatest.NewUnion("Exports", 1))
	u.Put("k", "v")
	u.Delete("k")
	history, _ := export.Imported(nil).Merge(u.Charter().Union(), export.PastOf(u.Charter(), u.Shards[0].Versions...))
	f.Add(history.File())
	f.Fuzz(func(t *testing.T, file []byte) {
		h, err := export.ParseImported(file)
		if err != nil {
			return
		} else if !bytes.Equal(h.File(), file) {
			t.Error("it has two encodings")
		}
		if past, err := h.Check(u.Charter()); err == nil && string(past.Versions[0].Write.Key) != "k" {
			t.Errorf("it passes with %v", past)
		}
		h.Merge(wire.Hash{}, history...)
	})
}

// A rogue exporter has many true receipts for heads, and can make any true page. It offers them in any order, and
// leaves out any values. Whatever file it completes is the shard as of the last heads in it.
func TestHeadsInAnyOrderMakeNoFalseExport(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 0))
	u, write := churning(t, r)
	type moment struct {
		receipt []byte
		values  map[string]string
	}
	var moments []moment
	for range 8 {
		moments = append(moments, moment{evidence.File(u.Charter(), u.Heads(0)), maps.Clone(u.Values)})
		write(r.IntN(replica.RootEvery / 2))
	}
	moments = append(moments, moment{evidence.File(u.Charter(), u.Heads(0)), u.Values})
	u.PageSize = 12
	completed := 0
	for range 40 {
		header := new(export.Header)
		s, last := export.NewSection(header, 0), moments[0]
		blocks := []export.Block{{Kind: export.KindHeader, Body: header.Append(nil)}, {Kind: export.KindCharter, Body: u.Charter().File()}}
		for step := 0; step < 300 && !s.Complete(); step++ {
			if m := moments[r.IntN(len(moments))]; s.Want() == nil || r.IntN(4) == 0 {
				if s.TakeHeads(u.Charter(), m.receipt) == nil {
					blocks, last = append(blocks, export.Block{Kind: export.KindHeads, Body: m.receipt}), m
				}
				continue
			}
			page := u.Page(0, s.Want())
			if len(page.Entries) > 0 && r.IntN(20) == 0 {
				e := &page.Entries[r.IntN(len(page.Entries))]
				e.HasValue, e.Value = false, nil
			}
			if opened, err := s.Open(page); err == nil && s.Take(opened, new(export.Visitor)) == nil {
				blocks = append(blocks, export.Block{Kind: export.KindPage, Body: page.Append(nil)})
			}
		}
		got, err := read(exporttest.File(append(blocks, export.End([]replica.Link{s.Newest}))), u.Charter())
		if err != nil {
			continue
		}
		completed++
		if values := map[string]string{}; !got.applyTo(values) || !maps.Equal(values, last.values) {
			t.Fatalf("%v\n got %v\nwant %v", got.Report, values, last.values)
		}
	}
	if completed == 0 {
		t.Fatal("no export was completed")
	}
}

// After a restore or a fork, a shard can go on from the same newest version, at revisions that the first root had
// passed. Those versions would come as changes, and again as records, and a key could have two newest.
func TestAnExportDoesNotSpanAShardThatWentBack(t *testing.T) {
	var before, after *exporttest.Union
	for _, u := range []**exporttest.Union{&before, &after} {
		*u = exporttest.New(t, replicatest.NewUnion("Exports", 1))
		(*u).Put("kept", "v")
	}
	pass := func(u *exporttest.Union) {
		for range replica.RootEvery {
			u.Delete("absent")
		}
	}
	pass(before)
	after.Put("k", "replaced")
	pass(after)

	header := new(export.Header)
	s := export.NewSection(header, 0)
	blocks := []export.Block{{Kind: export.KindHeader, Body: header.Append(nil)}, {Kind: export.KindCharter, Body: after.Charter().File()}}
	heads := func(u *exporttest.Union) {
		blocks = append(blocks, export.Block{Kind: export.KindHeads, Body: evidence.File(u.Charter(), u.Heads(0))})
		if err := s.TakeHeads(u.Charter(), blocks[len(blocks)-1].Body); err != nil {
			t.Fatal(err)
		}
	}
	page := func() error {
		p := after.Page(0, s.Want())
		opened, err := s.Open(p)
		if blocks = append(blocks, export.Block{Kind: export.KindPage, Body: p.Append(nil)}); err != nil {
			return err
		}
		return s.Take(opened, new(export.Visitor))
	}
	heads(before)
	heads(after)
	if err := page(); errors.Is(err, export.ErrForked) {
		return
	}
	after.Put("k", "newest")
	for heads(after); !s.Complete(); {
		if err := page(); err != nil {
			t.Fatal(err)
		}
	}
	got, err := read(exporttest.File(append(blocks, export.End([]replica.Link{s.Newest}))), after.Charter())
	if values := map[string]string{}; err == nil && (!got.applyTo(values) || !maps.Equal(values, after.Values)) {
		t.Fatalf("it verifies, with the revisions %v: %v", got.revisions, got.Report)
	}
}
