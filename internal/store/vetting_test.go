package store_test

import (
	"bytes"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

// deep is more versions than a listing follows one by one.
const deep = 100

// lately is a revision just before the root of [plot.forgePast], so that what follows it has not expired.
const lately = uint64(founding) + uint64(time.Minute-time.Second)

// version invents one of a key so long after lately, and returns the record that it would leave.
func (p *plot) version(key string, revision uint64, ofKey, ofShard *reference.Record) *reference.Record {
	v := p.lookalike(key, reference.Link{Revision: lately + revision, Index: 1})
	v.OfKey, v.OfShard = ofKey.Link(), ofShard.Link()
	return p.invent(v)
}

// forgePast has the honest server fill from a root with some records, whose shard's chain begins at newest.
func (p *plot) forgePast(newest *reference.Record, records map[string]*reference.Record) {
	p.put(p.key, "1")
	p.forge(func(state []trie.Item) []trie.Item {
		items := []trie.Item{{Key: state[0].Key, Value: bytes.Replace(state[0].Value, p.shard.Machine.Newest().Append(nil), newest.Link().Append(nil), 1)}}
		for key, r := range records {
			items = append(items, recordItem(key, r.Append(nil)))
		}
		return items
	})
}

// tryPast holds against the honest server all that it would claim as of some revisions, and of the changes since.
func (p *plot) tryPast(revisions ...uint64) {
	all := reference.Spans{reference.Prefix(nil)}
	for _, r := range revisions {
		if r += lately; r >= p.honest.Compacted() {
			p.tryClaim(&reference.Query{Spans: all, Through: r})
			p.tryClaim(&reference.Query{Spans: all, After: r, Through: p.honest.Settled(), Changes: true})
		}
	}
}

// K11. Under rules 4 a claim answers for old versions too, which two colluders may have invented.
func TestOldVersionsThatDoNotHangTogetherFrameNobody(t *testing.T) {
	none := new(reference.Record)
	for name, forge := range map[string]func(*plot){
		"a key's chain has one that the shard's lacks": func(p *plot) {
			record := p.version(p.key, 30, p.version(p.key, 20, p.version(p.key, 10, none, none), none), none)
			p.forgePast(record, map[string]*reference.Record{p.key: record})
		},
		"the shard's chain has one that its key's lacks": func(p *plot) {
			record := p.version(p.key, 30, p.version(p.key, 10, none, none), p.version(p.key, 22, p.version(p.key, 20, none, none), none))
			p.forgePast(record, map[string]*reference.Record{p.key: record})
		},
		"that lies far behind the record": func(p *plot) {
			record := p.version(p.key, 30, p.version(p.key, 10, none, none), p.version(p.key, 22, p.version(p.key, 20, none, none), none))
			for range deep {
				record = p.version(p.key, record.Revision+1-lately, record, record)
			}
			p.forgePast(record, map[string]*reference.Record{p.key: record})
		},
		"two records have one place in the index": func(p *plot) {
			p.forgePast(none, map[string]*reference.Record{p.key: p.version(p.key, 30, none, none), p.ghost: p.version(p.ghost, 30, none, none)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlotUnder(t, charter.FourthRules)
			forge(p)
			for range 2 {
				p.tryPast(35, 25, 15, 5, 15, 25)
				p.honest.tidy()
			}
		})
	}
}

// K11. However little time its walks get, a copy that has filled from a true root comes to serve all of its past.
func TestACopyThatHasFilledServesOldRevisionsOnceItHasVettedThem(t *testing.T) {
	p := newPlotUnder(t, charter.FourthRules)
	first := must(reference.ParseRecord(p.put(p.key, "first")))
	for range deep {
		p.put(p.key, "later")
	}
	p.Wait(time.Second)
	p.forge(only())
	all := reference.Spans{reference.Prefix(nil)}
	for lines, q := range map[int]reference.Query{
		1:    {Spans: all, Through: first.Revision},
		deep: {Spans: all, After: first.Revision, Through: p.honest.Settled(), Changes: true},
	} {
		p.honest.crash()
		p.settle()
		walk := store.Walk{Query: &q, Stop: reference.EndOfKeys, Lines: evidence.MaxLines, IsLate: func() bool { return true }}
		if _, _, ok := p.honest.Walk(walk); ok {
			t.Error("a walk with no time has vetted everything")
		}
		p.honest.tidy()
		if x, _, ok := p.honest.Walk(walk); !ok || len(x.Lines) != lines && x.End == reference.EndOfKeys {
			t.Errorf("after its upkeep the copy gives %d lines of %d (%v)", len(x.Lines), lines, ok)
		}
	}
}
