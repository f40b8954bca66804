// Package fetch is the one way in which a server gets a part of another's copy of a shard: receipts, entries, records and old versions.
//
// No supplier is trusted. Entries come newest first, from a point that the asker already knows, so each is checked by the hash
// that the one before has named. Records and versions are checked likewise by the store.
package fetch

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxBytes bounds the [Weight] of the entries that all unfinished fetches have had from one server, since those are held in memory.
const MaxBytes = 128 << 20

// Weight is about the bytes that an entry takes in memory. For an empty one, or one of reads, that is ten times its size.
func Weight(e *reference.Entry) int { return e.Size() + Portion/frame.MaxEntries + 256*len(e.Requests) }

// Portion is the [Weight] at which an answer ends, if more entries are wanted.
const Portion = reference.MaxValues

// MostReceipts bounds those in one answer.
const MostReceipts = 16

// largeAnswer is more than a receipt takes.
const largeAnswer = 4 << 10

// A Host is a [Fetcher]'s surroundings.
type Host interface {
	Now() time.Duration
	Send(to transport.Peer, f frame.Frame)
}

// A Source is the server to ask, and how.
type Source struct {
	Server  charter.ID
	Firm    charter.Firm // needed only if it is not urgent
	Urgent  bool
	Lasting bool          // its answer is of use in a later epoch too
	Wait    time.Duration // for each answer
	// Stamped, if it is set, gets the [frame.Supply.Stamp] of each answer, and 0 for one that is overdue or finds no room.
	Stamped func(uint64)
}

// A Fetcher makes one fetch at a time for one shard. Each ends with one call of its function, unless it is cancelled.
type Fetcher struct {
	// Credential, if it is set, goes with each want but those of the store. It shows why the asker may be supplied.
	Credential []byte

	host  Host
	pool  *Pool
	shard charter.Shard

	asking    // the last
	abandoned []asking
	isOverdue bool
	then      func(*frame.Supply) // nil while idle
	kept      *frame.Supply       // see [Fetcher.Keep]
	held      int                 // the bytes that the fetch has had so far
	entries   []*reference.Entry  // which those are
}

// New returns an idle Fetcher.
func New(host Host, pool *Pool, shard charter.Shard) *Fetcher {
	return &Fetcher{host: host, pool: pool, shard: shard}
}

// IsBusy reports whether a fetch is under way.
func (f *Fetcher) IsBusy() bool { return f.then != nil }

// IsLasting reports whether one is, and its [Source] says so.
func (f *Fetcher) IsLasting() bool { return f.IsBusy() && f.source.Lasting }

// WasOverdue reports whether the last want got no answer. A further one to that source would likely take as long.
func (f *Fetcher) WasOverdue() bool { return f.isOverdue }

// Cancel ends the fetch that is under way, if there is one. Its entries are of use to the next.
func (f *Fetcher) Cancel() {
	if f.IsBusy() {
		f.abandon()
	}
	f.release()
}

func (f *Fetcher) release() {
	if f.IsBusy() && !f.source.Urgent {
		f.pool.open--
	}
	if f.HasKept() {
		f.pool.kept -= frame.Size(f.kept)
	}
	f.pool.held[f.source.Server] -= f.held
	f.then, f.kept, f.held, f.entries = nil, nil, 0, nil
}

// Shorten bounds the wait for an urgent answer that is under way. The time-out from which that was set may have been a passing one.
func (f *Fetcher) Shorten(wait time.Duration) {
	if f.source.Urgent {
		f.source.Wait = min(f.source.Wait, wait)
	}
}

// Tick gives up on an answer that is overdue.
func (f *Fetcher) Tick() {
	if f.pool.spare.entries != nil {
		f.pool.spare.expire(f.host.Now())
	}
	if f.IsBusy() && !f.HasKept() && f.host.Now()-f.at > f.source.Wait+f.pool.allowance(f.source) {
		f.isOverdue = true
		f.abandon()
		f.finish(new(frame.Supply))
	}
}

// Take handles an answer to one of its wants. Only the one that is awaited ends a fetch.
func (f *Fetcher) Take(from charter.ID, s *frame.Supply) {
	if !f.awaits(from, s) {
		f.takeLate(from, s)
		return
	}
	f.pool.note(&f.asking, f.host.Now(), s)
	f.finish(s)
}

func (f *Fetcher) awaits(from charter.ID, s *frame.Supply) bool {
	return f.IsBusy() && f.isAnsweredBy(from, s)
}

// Keep holds an answer until the server has time for it, if it is awaited, large and not urgent. It reports whether it does.
func (f *Fetcher) Keep(from charter.ID, s *frame.Supply) bool {
	if !f.awaits(from, s) || f.source.Urgent || frame.Size(s) < largeAnswer || f.pool.kept >= mostKept {
		return false
	}
	if !f.HasKept() {
		f.pool.note(&f.asking, f.host.Now(), s)
		f.kept, f.pool.kept = s, f.pool.kept+frame.Size(s)
	}
	return true
}

// HasKept reports whether an answer waits for [Fetcher.TakeKept].
func (f *Fetcher) HasKept() bool { return f.kept != nil }

// TakeKept handles that answer.
func (f *Fetcher) TakeKept() { f.finish(f.kept) }

func (f *Fetcher) finish(s *frame.Supply) {
	then := f.then
	if f.release(); f.source.Stamped != nil {
		f.source.Stamped(s.Stamp)
	}
	then(s)
}

func (f *Fetcher) ask(from Source, want frame.Want, then func(*frame.Supply)) {
	f.Cancel()
	f.isOverdue = false
	f.pool.lastID++
	f.asking, f.then = asking{from, f.pool.lastID, f.host.Now(), want.To}, then
	if !from.Urgent {
		f.pool.open++
	}
	want.Shard, want.ID, want.Urgent = f.shard, f.id, from.Urgent
	if f.Credential != nil && want.Need != frame.NeedRecords {
		want.Bytes = f.Credential
	} else if from.Stamped != nil {
		want.Bytes = []byte{1}
	}
	f.host.Send(transport.Peer{Member: from.Server}, &want)
}

// Newest fetches the source's newest receipt. done gets one that is checked, or nil.
func (f *Fetcher) Newest(from Source, c *charter.Checker, done func(*epoch.Final)) {
	f.ask(from, frame.Want{Need: frame.NeedNewest}, func(s *frame.Supply) { done(f.openFinal(c, s.Bytes, 0)) })
}

// Next is like Newest, for the first receipts that the source keeps above an index, as far as the first that reaches another.
// done gets them in order. The entries from one to the next fit in one fetch. A source may give only the first, as earlier releases do.
func (f *Fetcher) Next(from Source, c *charter.Checker, after, through uint64, done func([]*epoch.Final)) {
	f.ask(from, frame.Want{Need: frame.NeedNext, After: after, To: reference.Point{Index: through}}, func(s *frame.Supply) {
		var finals []*epoch.Final
		for r := wire.NewReader(s.Bytes); len(r.Rest()) > 0 && len(finals) < MostReceipts; {
			rest := r.Rest()
			new(epoch.Final).Read(r) // to find where it ends
			final := f.openFinal(c, rest[:len(rest)-len(r.Rest())], after)
			if final == nil {
				break
			}
			finals, after = append(finals, final), final.Vouches[0].Point.Index
		}
		done(finals)
	})
}

func (f *Fetcher) openFinal(c *charter.Checker, encoded []byte, after uint64) *epoch.Final {
	final, err := ranking.OpenFinal(c, encoded)
	if err != nil || final.Epoch.Shard != f.shard || final.Vouches[0].Point.Index <= after {
		return nil
	}
	if final.IsInherited(c.Charter()) && final.Vouches[0].Point.Index > longestBase(c.Charter(), f.shard) {
		return nil // the successor has given that entry up
	}
	return final
}

// longestBase returns the highest index at which the firms have had a shard begin in this union. A `recover` may go back to a predecessor's backup.
func longestBase(c *charter.Charter, s charter.Shard) (index uint64) {
	for r := c.NewestRecovery(s); r != nil && r.Era >= c.Founding().Version(); r = c.At(r.Era - 1).NewestRecovery(s) {
		index = max(index, r.BaseIndex)
	}
	return index
}

// A Stretch names the entries that lead to a point, back to where they meet the asker's own ledger or else to just above Floor.
type Stretch struct {
	To     reference.Point
	Floor  uint64
	Likely uint64         // where they probably meet it
	Own    closing.Ledger // optional
	// OneAnswer ends the stretch wherever the first answer does. That may be short, so the caller must take its sources in turn.
	OneAnswer bool
}

// Entries fetches a stretch. done gets all of it, oldest first, or false. If nothing need be asked for, done is called at once.
func (f *Fetcher) Entries(from Source, s Stretch, done func(entries []*reference.Entry, ok bool)) {
	w := &walk{Stretch: s, fetcher: f, from: from, done: done}
	w.proceed()
}

// A walk goes back along a stretch, of which To is the newest entry that is still missing.
type walk struct {
	Stretch
	fetcher *Fetcher
	from    Source
	done    func([]*reference.Entry, bool)
	entries []*reference.Entry
	bytes   int
}

func (w *walk) hasArrived() bool {
	return w.To.Index <= w.Floor || w.Own != nil && w.Own.Has(w.To)
}

func (w *walk) isOver() bool { return w.hasArrived() || w.OneAnswer && len(w.entries) > 0 }

func (w *walk) add(e *reference.Entry) {
	w.entries, w.To, w.bytes = append(w.entries, e), e.Before(), w.bytes+Weight(e)
}

func (w *walk) proceed() {
	for !w.hasArrived() {
		e := w.fetcher.pool.spare.take(w.fetcher.shard, w.To)
		if e == nil {
			break
		}
		w.add(e)
	}
	if w.isOver() {
		slices.Reverse(w.entries)
		w.done(w.entries, true)
		return
	}
	w.fetcher.ask(w.from, frame.Want{Need: frame.NeedEntries, After: w.after(), To: w.To}, w.take)
	w.fetcher.held, w.fetcher.entries = w.bytes, w.entries
	w.fetcher.pool.held[w.from.Server] += w.bytes
}

// after returns the index down to which the next want goes.
func (w *walk) after() uint64 {
	if w.Likely < w.To.Index {
		return max(w.Floor, w.Likely)
	}
	return w.Floor
}

// take demands all that was wanted, or a whole portion. Otherwise a rogue could draw a fetch out for days, with one entry in each answer.
func (w *walk) take(s *frame.Supply) {
	had, after := w.bytes, w.after()
	for _, e := range s.Entries {
		if w.hasArrived() || e.Point() != w.To || e.Shard != w.fetcher.shard {
			break
		}
		w.add(e)
	}
	isShort := w.To.Index > after && w.bytes-had < Portion
	if !w.isOver() && (isShort || w.bytes+w.fetcher.pool.held[w.from.Server] > MaxBytes) {
		if !isShort && w.from.Stamped != nil {
			w.from.Stamped(0)
		}
		w.done(nil, false)
		return
	}
	w.proceed()
}

// Records passes on a want of the store. done gets the reply, which is empty if there is none.
func (f *Fetcher) Records(from Source, want []byte, done func(reply []byte)) {
	f.ask(from, frame.Want{Need: frame.NeedRecords, Bytes: want}, func(s *frame.Supply) { done(s.Bytes) })
}

// Excuse fetches a follower's vouch for an entry, and its leader's. done gets two genuine vouches, or nil.
func (f *Fetcher) Excuse(from Source, c *charter.Checker, entry reference.Point, done func(*epoch.Excuse)) {
	f.ask(from, frame.Want{Need: frame.NeedExcuse, To: entry}, func(s *frame.Supply) {
		if s.Excuse != nil && s.Excuse.Check(c) != nil {
			done(nil)
			return
		}
		done(s.Excuse)
	})
}

// Vouch fetches the leader's vouch for an entry of an epoch. done gets one that is checked, or nil.
func (f *Fetcher) Vouch(from Source, c *charter.Checker, e *epoch.Epoch, entry reference.Point, done func(*epoch.SignedVouch)) {
	f.ask(from, frame.Want{Need: frame.NeedVouch, To: entry}, func(s *frame.Supply) {
		v, r := new(epoch.SignedVouch), wire.NewReader(s.Bytes)
		if v.Read(r); r.Done() != nil || v.Shard != e.Shard || v.Epoch != e.Number || v.Point != entry || v.By.Seal.Process != e.Seats[0] || v.Check(c) != nil {
			v = nil
		}
		done(v)
	})
}

// Testimonies fetches the source's. done is to check them.
func (f *Fetcher) Testimonies(from Source, done func([]byte)) {
	f.ask(from, frame.Want{Need: frame.NeedTestimonies}, func(s *frame.Supply) { done(s.Bytes) })
}

// Tail fetches the source's tail of an epoch. done gets one that is checked, or nil.
func (f *Fetcher) Tail(from Source, c *charter.Checker, e *epoch.Epoch, done func(ranking.Tail)) {
	f.ask(from, frame.Want{Need: frame.NeedTail}, func(s *frame.Supply) {
		t, _ := ranking.OpenTail(c, s.Bytes, e.Shard, e.Number, e.Seats.Servers())
		done(t)
	})
}
