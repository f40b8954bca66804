package store_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage/store"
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
	p.forge(p.pastOf(newest, records))
}

func (p *plot) pastOf(newest *reference.Record, records map[string]*reference.Record) func([]trie.Item) []trie.Item {
	return func(state []trie.Item) []trie.Item {
		items := []trie.Item{{Key: state[0].Key, Value: bytes.Replace(state[0].Value, p.shard.Machine.Newest().Append(nil), newest.Link().Append(nil), 1)}}
		for key, r := range records {
			if r.Revision != 0 {
				items = append(items, recordItem(key, r.Append(nil)))
			}
		}
		return items
	}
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
		"two records have one row, as on an older disk": func(p *plot) {
			p.honest.store.Downgrade()
			p.forgePast(none, map[string]*reference.Record{p.key: p.version(p.key, 30, none, none), p.ghost: p.version(p.ghost, 30, none, none)})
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

// A3502. The copy has run that record's entry itself, and has never fetched a version before.
func TestAFetchedVersionInThePlaceOfOneThatWasRunFramesNobody(t *testing.T) {
	p := newPlotUnder(t, charter.FourthRules)
	record := must(reference.ParseRecord(p.put(p.key, "1")))
	p.Wait(time.Minute)
	p.settle()
	p.forge(only(recordItem(p.ghost, p.invent(p.lookalike(p.ghost, record.Link())).Append(nil))))
	p.tryListing()
}

// K11. However little time its walks get, a copy that has filled from a true root comes to serve all of its past.
func TestACopyThatHasFilledServesOldRevisionsOnceItHasTracedThem(t *testing.T) {
	t.Run("rows with hashes", func(t *testing.T) { expectPastServed(t, false) })
	t.Run("rows of an older disk", func(t *testing.T) { expectPastServed(t, true) })
}

func expectPastServed(t *testing.T, hasOldLayout bool) {
	p := newPlotUnder(t, charter.FourthRules)
	if hasOldLayout {
		p.honest.store.Downgrade()
	}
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
			t.Error("a walk with no time has traced everything")
		}
		p.honest.tidy()
		if x, _, ok := p.honest.Walk(walk); !ok || len(x.Lines) != lines && x.End == reference.EndOfKeys {
			t.Errorf("after its upkeep the copy gives %d lines of %d (%v)", len(x.Lines), lines, ok)
		}
	}
}

// K11, A1542. The same for any tangle of versions, in one root or two, whenever they are fetched and whatever is written on top.
func TestNoTangleOfVersionsFramesTheServerThatFillsFromIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &scheme{plot: newPlotUnder(t, charter.FourthRules), Rand: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		s.keys = []string{s.key, s.ghost}
		s.put(s.key, "1")
		made, revisions := map[string][]*reference.Record{s.key: {{}}, s.ghost: {{}}}, []uint64{0, 1, 2, 3, 4, 5, 6, 8, 10, 75}
		recent := func(key string) *reference.Record { return pick(s, made[key][max(0, len(made[key])-2):]...) }
		for range 1 + s.IntN(2) {
			newest := new(reference.Record)
			for range 1 + s.IntN(6) {
				key := pick(s, s.keys...)
				before := recent(key)
				for range pick(s, 1, 1, 1, 1, 1, 1, 1, 2, 2, 70) {
					before = s.version(key, max(before.Revision, lately)-lately+1+uint64(s.IntN(2)), before, pick(s, newest, newest, newest, before))
					newest = before
				}
				made[key] = append(made[key], before)
			}
			final := s.falsify(s.pastOf(newest, map[string]*reference.Record{s.key: recent(s.key), s.ghost: recent(s.ghost)}))
			if s.fill(final); s.honest.Ran() != final.Point {
				return
			}
			s.goOn(final)
			for range 8 {
				switch s.IntN(6) {
				case 0, 1:
					s.giveVersions(final)
				case 2:
					s.put(pick(s, s.keys...), "2")
				case 3:
					s.honest.commit()
					s.honest.crash()
				case 4:
					s.Wait(pick(s, time.Minute, time.Minute, 2*history))
				}
				s.settle()
				s.honest.tidy()
				s.tryPast(pick(s, revisions...))
			}
		}
	})
}

// A1542. A version from the far future keeps fetchedClock still, so nothing but the fill itself can end the first tracing.
func TestNoIndexOutlastsTheNextFill(t *testing.T) {
	none := new(reference.Record)
	for name, again := range map[string]func(p *plot, older *reference.Record){
		"it only drops a record": func(p *plot, _ *reference.Record) {
			p.forge(only(recordItem(p.key, nil)))
		},
		"it fetches a traced version, and is given up": func(p *plot, older *reference.Record) {
			p.fillAndGiveUp(p.falsify(only(recordItem(p.key, older.Append(nil)))))
			p.Wait(time.Nanosecond)
			p.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlotUnder(t, reference.NewestRules)
			older := p.version(p.key, 10, none, none)
			record := p.version(p.key, 20, older, older)
			p.forgePast(record, map[string]*reference.Record{p.key: record, p.ghost: p.version(p.ghost, uint64(1000*time.Hour), none, none)})
			p.tryPast(5)
			again(p, older)
			p.tryPast(5)
			p.expectChanges(5)
		})
	}
}

// A1542. Neither a version in another's place nor one from a fill that was given up keeps a copy from answering.
func TestAFalseStateWhoseChainsAreWholeIsServed(t *testing.T) {
	p, none := newPlotUnder(t, reference.NewestRules), new(reference.Record)
	p.forgePast(none, map[string]*reference.Record{p.key: p.version(p.key, 30, none, none), p.ghost: p.version(p.ghost, 30, none, none)})
	p.fillAndGiveUp(p.falsify(only(recordItem(p.ghost, p.version(p.ghost, 40, none, none).Append(nil)))))
	p.Wait(time.Nanosecond)
	p.settle()
	if p.tryPast(5); p.expectChanges(5) != 2 {
		t.Error("it does not list just the two versions that the records name")
	}
}

// expectChanges returns how many the honest server lists since a revision. It must not decline.
func (p *plot) expectChanges(since uint64) int {
	q := &reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, After: lately + since, Through: p.honest.Settled(), Changes: true}
	x, _, ok := p.honest.Walk(store.Walk{Query: q, Stop: reference.EndOfKeys, Lines: evidence.MaxLines, IsLate: func() bool { return false }})
	if !ok || q.After < p.honest.Compacted() || q.Through < q.After {
		p.Fatalf("it declines the changes from %d through %d", q.After, q.Through)
	}
	return len(x.Lines)
}
