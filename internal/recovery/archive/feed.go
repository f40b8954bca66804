package archive

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

const (
	// fileEvery is how often a server hands its writer what has a receipt.
	fileEvery = time.Second
	// Entries with no write wait for up to quietEvery, or until they are quietBytes. A receipt is twenty times their size.
	quietEvery, quietBytes = time.Minute, 32 << 10
	// mostHeld bounds the bytes that wait in memory for a receipt, and likewise for the writer. The mender brings whatever is dropped.
	mostHeld = 48 << 20
)

// A Feed is the archive as the server's own goroutine sees it. None of its methods waits.
type Feed struct {
	writer *Writer
	store  *store.Store
	// settled returns a revision through which the ledger of a shard's newest receipt is settled.
	settled func(charter.Shard) uint64
	// refresh has shadows show all that is committed.
	refresh func()

	shards []*fed // by number
	held   int    // about the bytes in their drafts
	dueAt  time.Duration
}

// fed is a feed's part for one shard.
type fed struct {
	draft
	copy  *store.Copy
	value func(*reference.Change) reference.Value
	tip   ranking.Rank // where its last section ends
	cutAt time.Duration
	// handedAt is that of the batch which had its last section.
	handedAt time.Time
	// found is where the copy ended when the process started. The archive owes that much, though the shard may run no more entries.
	found ranking.Rank
}

// A batch is what a feed hands over in one second.
type batch struct {
	at      time.Time
	parcels []*parcel
	marks   []mark // one for each shard whose records the server has
	bytes   int
	isLast  bool
	written chan struct{} // if not nil, is closed once the writer has dealt with it
}

// Feed returns the writer's feed, which must be its only one.
func (w *Writer) Feed(s *store.Store, settled func(charter.Shard) uint64, refresh func()) *Feed {
	w.feed = &Feed{writer: w, store: s, settled: settled, refresh: refresh, shards: make([]*fed, w.cfg.Checker.Charter().Shards())}
	if w.cfg.Checker.Charter().AwaitsUpgrade() { // no archive can have versions of earlier rules
		return w.feed
	}
	for _, shard := range s.Shards() {
		if c := s.Copy(shard); c.Ran().Index > 0 && c.HeldIndex() > 0 {
			held, part := c.Held(), w.feed.part(shard)
			part.found, part.handedAt = ranking.Rank{Era: epochOf(&held).Era, Point: held.Point}, time.Now()
		}
	}
	return w.feed
}

func (f *Feed) part(shard charter.Shard) *fed {
	if f.shards[shard] == nil {
		c := f.store.Copy(shard)
		f.shards[shard] = &fed{copy: c, value: func(change *reference.Change) reference.Value { return c.Value(&change.Record) }}
	}
	return f.shards[shard]
}

// Ran takes the outcome of the entry that a shard's copy has just run.
func (f *Feed) Ran(shard charter.Shard, o *reference.Outcome) {
	s := f.part(shard)
	if o.Point.Index <= s.tip.Index {
		if s.copy.Has(s.tip.Point) { // it runs again from a checkpoint
			return
		}
		s.tip = ranking.Rank{}
	}
	e := s.copy.Entry(o.Point.Index)
	if e == nil {
		return
	}
	f.held -= len(s.body)
	if f.held+len(s.body) >= mostHeld {
		s.draft = draft{}
	}
	s.add(store.Replayed{Entry: e, Outcome: o, Value: s.value})
	f.held += len(s.body)
}

// Awaits reports whether the archive may still need a shard's copy, to catch up from. A server that has left the shard keeps it
// for that, but for no longer than ledgers are kept anyway.
func (f *Feed) Awaits(shard charter.Shard) bool {
	s := f.shards[shard]
	return s != nil && !f.writer.hasAllFrom(s.handedAt) && time.Since(s.handedAt) < f.writer.cfg.Checker.Charter().Limits().Retention
}

// Tick lets time pass, and says how long the server's own syncs take.
func (f *Feed) Tick(now, syncTime time.Duration) {
	f.writer.yielder.serverSync.Store(int64(syncTime))
	if now >= f.dueAt {
		f.dueAt = max(f.dueAt+fileEvery, now+fileEvery/2)
		f.writer.offer(f.collect(now, false))
	}
	select {
	case ask := <-f.writer.asks:
		c := f.store.Copy(ask.shard)
		c.KeepNewestFinal() // for the next ask, if this one finds no receipt to end at
		f.refresh()
		ask.answer <- shadowed{c.Shadow(), c.Held().Checkpoint.Index}
	default:
	}
}

func (f *Feed) collect(now time.Duration, isLast bool) *batch {
	b := &batch{at: time.Now(), isLast: isLast}
	f.held = 0
	for number, s := range f.shards {
		if s == nil {
			continue
		}
		if s.copy.HeldIndex() < max(s.tip.Index, 1) && len(s.entries) == 0 || s.copy.IsEmpty() { // the server has given the shard up
			f.shards[number] = nil
			continue
		}
		final := s.newestFinal()
		isComplete := s.copy.Final().Point == s.tip.Point
		if entries := s.through(final.Point); entries != nil {
			isComplete = final.Point == s.copy.Final().Point
			isQuiet := !anyWrites(entries) && s.tip.Index > 0 && s.from == s.tip.Point && epochOf(&final).Era == s.tip.Era
			if !isQuiet || isLast || now-s.cutAt >= quietEvery || len(s.body) >= quietBytes {
				p := s.cut(&final)
				s.tip, s.cutAt, s.handedAt = p.end(), now, b.at
				b.parcels, b.bytes = append(b.parcels, p), b.bytes+p.length()
			}
		}
		owed := s.owed()
		m := mark{shard: charter.Shard(number), era: owed.Era, index: owed.Index}
		if isComplete {
			m.settled = f.settled(m.shard)
		}
		b.marks, f.held = append(b.marks, m), f.held+len(s.body)
	}
	return b
}

// owed returns how far the archive must have the shard to be current.
func (s *fed) owed() ranking.Rank {
	if s.tip.Index == 0 && s.copy.HeldIndex() >= s.found.Index && s.copy.Has(s.found.Point) {
		return s.found
	}
	return s.tip
}

// newestFinal returns the copy's, or while that catches up, the newest that it keeps within the draft.
func (s *fed) newestFinal() store.Final {
	newest, end := s.copy.Final(), s.from.Index+uint64(len(s.entries))
	if newest.Index <= end || len(s.entries) == 0 {
		return newest
	}
	for f, ok := s.copy.FinalAfter(s.from.Index); ok && f.Index <= end; f, ok = s.copy.FinalAfter(f.Index) {
		newest = f
	}
	return newest
}
