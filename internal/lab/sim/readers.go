package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// readers are what the clients that list and watch have been told, and all that honest servers have claimed.
// At the end of a run that is held against the versions which the final ledgers leave.
type readers struct {
	views  []view
	claims []*evidence.Claim
}

// A view says that these are all the records which a query picks in some shards, before a position.
type view struct {
	shards  []charter.Shard
	query   reference.Query
	end     string
	changes []session.Change
	detail  reference.Detail
	// A view at a fresh revision has all that was answered before it began. No write that begins after any view has ended is in it.
	isFresh      bool
	began, ended time.Duration
}

func (w *world) beginReaders() {
	w.until(400*time.Millisecond, func() bool {
		w.withClient(func(p *process) {
			p.list(session.Range{Span: w.someSpan(), Limit: pick(w, 0, 1, 3), KeysOnly: w.oneIn(4)}, nil)
		})
		if w.oneIn(4) {
			w.withClient((*process).snapshot)
		}
		if w.oneIn(8) {
			w.watch(session.Feed{Span: w.someSpan(), Previous: w.oneIn(2)})
		}
		if w.theme.rogue && w.oneIn(30) && !w.isCalm() {
			w.storm.rogueIsLost = true
			w.order(pick(w, rogue.LiesToReaders()...).Name)
		}
		return w.isCalm()
	})
}

func (w *world) withClient(act func(*process)) {
	for _, p := range pick(w, w.clients...).running {
		p.do(func() { act(p) })
	}
}

func (w *world) someSpan() reference.Span {
	if len(w.load.keys) == 0 || w.oneIn(2) {
		return reference.Prefix(nil)
	}
	key := pick(w, w.load.keys...)
	return pick(w, reference.Only([]byte(key)), reference.Prefix([]byte(key[:4])), reference.Span{From: key, To: pick(w, w.load.keys...)})
}

// endRead reports whether a reading has succeeded.
func (w *world) endRead(what string, err error) bool {
	switch {
	case errors.Is(err, session.ErrCompacted):
		what += " compacted"
	case err != nil:
		what += " refused"
	}
	w.result.Counts[what]++
	return err == nil
}

// list reads a range's pages, each some time after the one before. If done is not nil, it reads only the first.
func (p *process) list(r session.Range, done func(isAnswered bool)) {
	w, began := p.w, p.w.now
	p.session.Range(r, 3*time.Second, func(l *session.Listing, err error) {
		if done != nil {
			done(err == nil)
		}
		if !w.endRead("listings", err) {
			return
		}
		v := w.viewOf(r.Span, reference.Query{Through: l.Revision}, began)
		if v.isFresh = r.Revision == 0; r.KeysOnly {
			v.detail = reference.WithVersions
		}
		for _, record := range l.Records {
			v.changes = append(v.changes, session.Change{Record: record})
		}
		if l.More {
			v.end = l.Next.From
		}
		if l.More && done == nil {
			w.after(w.spread(4*time.Second, 10), func() { w.withClient(func(p *process) { p.list(l.Next, nil) }) })
		}
	})
}

func (w *world) viewOf(s reference.Span, q reference.Query, began time.Duration) *view {
	if s.From < s.To {
		q.Spans = reference.Spans{s}
	}
	v := view{shards: s.Shards(w.charter), query: q, end: reference.EndOfKeys, detail: reference.WithValues, began: began, ended: w.now}
	w.readers.views = append(w.readers.views, v)
	return &w.readers.views[len(w.readers.views)-1]
}

// snapshot takes one, and has it listed later, when other servers may hold the shards.
func (p *process) snapshot() {
	w, began := p.w, p.w.now
	p.session.Snapshot(3*time.Second, func(revision uint64, err error) {
		if w.endRead("snapshots", err) {
			w.viewOf(reference.Prefix(nil), reference.Query{After: revision, Through: revision}, began).isFresh = true
			w.after(w.spread(20*time.Second, 6), func() {
				w.withClient(func(p *process) { p.list(session.Range{Span: reference.Prefix(nil), Revision: revision}, nil) })
				w.watch(session.Feed{Span: w.someSpan(), After: revision, Previous: true})
			})
		}
	})
}

func (w *world) watch(f session.Feed) {
	w.withClient(func(p *process) {
		began := w.now
		p.session.Follow(f, 3*time.Second, func(c session.Cursor, err error) {
			if w.endRead("watches", err) && f.After == 0 {
				w.viewOf(f.Span, reference.Query{After: c.After, Through: c.After}, began).isFresh = true
			}
			if err == nil {
				w.follow(c, 60)
			}
		})
	})
}

// follow reads so many batches, each through any client.
func (w *world) follow(c session.Cursor, batches int) {
	w.after(pick(w, 0, 0, 0, w.spread(2*time.Second, 8)), func() {
		w.withClient(func(p *process) {
			p.session.Changes(c, 5*time.Second, func(b *session.Batch, err error) {
				if w.endRead("batches", err) {
					v := w.viewOf(c.Span, reference.Query{After: c.After, Through: b.Through, Changes: true}, w.now)
					if v.changes = b.Changes; c.Previous {
						v.detail = reference.WithPrevious
					}
					w.result.Counts["changes"] += len(b.Changes)
					c.Pass(b)
				}
				if batches > 1 && !errors.Is(err, session.ErrCompacted) {
					w.follow(c, batches-1)
				}
			})
		})
	})
}

// insistOnListing lists until that succeeds, and counts as open in the first shard meanwhile.
func (w *world) insistOnListing(open []int) {
	open[0]++
	w.withClient(func(p *process) {
		p.list(session.Range{Span: reference.Prefix(nil)}, func(isAnswered bool) {
			w.after(50*time.Millisecond, func() {
				if open[0]--; !isAnswered {
					w.insistOnListing(open)
				}
			})
		})
	})
}

func (w *world) overhearClaims(p *process, f *frame.Claims) {
	for i := range f.Claims {
		if isPassedBack := f.Detour.IsTaken() && f.Detour.Reader.Member == 0; !p.isRogue() && !isPassedBack {
			claim := f.Claims[i].Claim.Claim
			claim.By = f.Parcel.Authenticator(i)
			w.readers.claims = append(w.readers.claims, &claim)
			w.accuseClaim(claim.Head())
		}
	}
}

// versions are all that a shard's final ledger leaves, in its order.
type versions struct {
	*ledger
	changes  []reference.Change
	outcomes map[reference.Point]*reference.Outcome
}

func (w *world) checkReaders() {
	if len(w.readers.views)+len(w.readers.claims) == 0 {
		return
	}
	shards := make([]versions, len(w.ledgers))
	for i, l := range w.ledgers {
		outcomes := l.replay(func(place, history.Operation, wire.Hash, bool) {})
		shards[i].ledger, shards[i].outcomes = l, outcomes
		for _, p := range l.line {
			if o := outcomes[p]; o != nil {
				shards[i].changes = append(shards[i].changes, o.Changes...)
			}
		}
	}
	for _, m := range w.readers.claims {
		if o := shards[m.Shard].outcomes[m.Point]; o != nil && uint64(o.Clock) < m.Query.Through {
			w.accuseWatermark(m)
		}
		truth, isKnown := picked(m.Query, m.Start, m.End, shards[m.Shard])
		if isKnown && !slices.EqualFunc(truth, m.Lines, func(c reference.Change, l evidence.Line) bool { return c.Record.History == l.Hash }) {
			w.breach(blameless, "shard %d: server %d claims %d versions for %+v, and there are %d", m.Shard, m.By.Seal.Server, len(m.Lines), describeQuery(m.Query), len(truth))
		}
	}
	for i := range w.readers.views {
		w.checkView(&w.readers.views[i], shards)
	}
}

func describeQuery(q *reference.Query) string {
	return fmt.Sprintf("%.20q in (%d, %d], changes %v", q.Spans, q.After, q.Through, q.Changes)
}

// picked returns what a query picks between two positions. That is not known if a `recover` may have lost writes there.
func picked(q *reference.Query, start, end string, shards ...versions) (list []reference.Change, isKnown bool) {
	position := func(c reference.Change) string { return q.Position(c.Key, c.Record.Revision) }
	newest := map[string]reference.Change{}
	for _, s := range shards {
		if recovered := reference.Recovered(s.w.charter, s.shard, s.present.Era); q.Through < recovered {
			return nil, false
		}
		for _, c := range s.changes {
			if q.After < c.Record.Revision && c.Record.Revision <= q.Through && q.Spans.Has(c.Key) && start <= position(c) && position(c) < end {
				newest[position(c)] = c
			}
		}
	}
	for _, c := range newest {
		if !q.Live || c.Record.Exists() {
			list = append(list, c)
		}
	}
	slices.SortFunc(list, func(a, b reference.Change) int { return cmp.Compare(position(a), position(b)) })
	return list, true
}

func (w *world) checkView(v *view, all []versions) {
	var shards []versions
	for _, s := range v.shards {
		shards = append(shards, all[s])
	}
	truth, isKnown := picked(&v.query, "", v.end, shards...)
	if !isKnown {
		return
	}
	truth = slices.DeleteFunc(truth, func(c reference.Change) bool { return c.Record.Deleted() && !v.query.Changes })
	if !slices.EqualFunc(truth, v.changes, v.shows) {
		w.breach(linearizable, "at %v a reader got %d records for %s, which are not the %d that were written", v.ended, len(v.changes), describeQuery(&v.query), len(truth))
	}
	for _, c := range w.load.acknowledged {
		isMissed, isLate := v.isFresh && c.Return < v.began && c.Index > v.query.Through, c.Call > v.ended && c.Index <= v.query.Through
		if (isMissed || isLate) && slices.Contains(v.shards, c.ledger.shard) && !c.ledger.hasUndone(c.claim) {
			w.breach(linearizable, "the write of revision %d is on the wrong side of revision %d, which was read from %v to %v", c.Index, v.query.Through, v.began, v.ended)
		}
	}
}

func (v *view) shows(truth reference.Change, got session.Change) bool {
	if wantsPrevious := v.detail == reference.WithPrevious && truth.Old.Exists(); wantsPrevious != (got.Previous != nil) {
		return false
	}
	return v.showsRecord(truth.Key, &truth.Record, &got.Record) && (got.Previous == nil || v.showsRecord(truth.Key, &truth.Old, got.Previous))
}

func (v *view) showsRecord(key []byte, truth *reference.Record, got *session.Record) bool {
	hasValue := v.detail < reference.WithValues || !truth.Exists() || truth.Holds(reference.NewValue(got.Salt, got.Value))
	return hasValue && string(got.Key) == string(key) && got.Revision == truth.Revision && got.Created == truth.Created && got.Version == truth.Version && got.Writer == truth.Writer
}
