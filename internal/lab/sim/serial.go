package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// trueOutcome is the promise that "else", "short" and "refused" are as true as a success.
const trueOutcome = "true-outcome"

// A chronicle has the versions in the final ledgers. A deal is run again on it, alone and at its revision, to say what it must have done.
type chronicle struct {
	versions map[string][]session.Effect  // by key, in order. That of a delete has its revision
	writes   map[uint64]map[string]string // by revision and key
}

// erased is what a delete writes.
const erased = "\x00"

func (w *world) chronicle() chronicle {
	h, values := chronicle{map[string][]session.Effect{}, map[uint64]map[string]string{}}, map[wire.Hash]reference.Value{}
	for _, l := range w.ledgers {
		for _, point := range l.line[1:] {
			e := l.entries[point]
			for i := range e.Requests {
				if step := e.Requests[i].Step; step != nil {
					for a, value := range step.Values(e.Values[i]) {
						values[a.Value] = value
					}
				}
			}
		}
		for _, c := range l.book().changes {
			if c.Sum != nil {
				values[c.Record.Value] = c.Sum
			}
			h.enter(string(c.Key), &c.Record, values[c.Record.Value].Data())
		}
	}
	return h
}

func (h chronicle) enter(key string, r *reference.Record, value []byte) {
	h.versions[key] = append(h.versions[key], session.Effect{Found: r.Exists(), Value: value, Revision: r.Revision, Created: r.Created, Version: r.Version})
	if h.writes[r.Revision] == nil {
		h.writes[r.Revision] = map[string]string{}
	}
	if h.writes[r.Revision][key] = string(value); !r.Exists() {
		h.writes[r.Revision][key] = erased
	}
}

func (h chronicle) before(key []byte, revision uint64) session.Effect {
	for _, v := range slices.Backward(h.versions[string(key)]) {
		if v.Revision < revision && v.Found {
			return v
		} else if v.Revision < revision {
			break
		}
	}
	return session.Effect{}
}

// An upshot is what a transaction has done, and has told its caller.
type upshot struct {
	branch  session.Branch
	effects []session.Effect
	writes  map[string]string
}

func (h chronicle) run(t *session.Txn, revision uint64) upshot {
	u := upshot{writes: map[string]string{}}
	for _, c := range t.If {
		if !c.Holds(new(h.before(c.Key, revision))) {
			u.branch = session.Else
		}
	}
	for _, a := range t.Actions(u.branch) {
		old, shown := h.before(a.Key, revision), session.Effect{}
		switch amount, err := strconv.ParseInt(string(old.Value), 10, 64); {
		case a.Kind == reference.Get:
			shown = old
		case a.Kind == reference.Put:
			u.writes[string(a.Key)] = string(a.Value)
		case a.Kind == reference.Add && (err != nil || amount+a.By < a.Floor):
			return upshot{branch: session.Short}
		case a.Kind == reference.Add:
			u.writes[string(a.Key)] = fmt.Sprint(amount + a.By)
		case old.Found:
			u.writes[string(a.Key)], shown.Found = erased, true
		}
		u.effects = append(u.effects, shown)
	}
	return u
}

// checkDeals judges each deal whose shards have lost nothing.
func (w *world) checkDeals() {
	h, explained := w.chronicle(), map[uint64]bool{}
	for _, d := range w.dealings.deals {
		if slices.ContainsFunc(slices.Collect(d.Keys), w.mayHaveLost) {
			continue
		}
		records := h.versions[string(d.record)]
		if len(records) > 1 {
			w.breach(paidOnce, "%s is put at %d and at %d", d.record, records[0].Revision, records[1].Revision)
		}
		for _, r := range records {
			if explained[r.Revision] = true; !maps.Equal(h.run(&d.Txn, r.Revision).writes, h.writes[r.Revision]) {
				w.breach(allOrNone, "%s should write %.300v at %d, and writes %.300v", d.record, h.run(&d.Txn, r.Revision).writes, r.Revision, h.writes[r.Revision])
			}
		}
		w.checkCopies(h, d, len(records) > 0)
	}
	for i := 0; i < purses && !w.hasLostEntries; i++ {
		for _, v := range h.versions[string(w.purse(i))] {
			if !explained[v.Revision] {
				w.breach(allOrNone, "purse %d changes at %d, and no record is put", i, v.Revision)
			}
		}
	}
}

func (w *world) mayHaveLost(key []byte) bool { return w.ledgers[w.charter.ShardOf(key)].hasLost }

func (w *world) checkCopies(h chronicle, d *deal, isMade bool) {
	first := slices.IndexFunc(d.copies, func(s *sending) bool { return !s.hadNoEffect() })
	if first < 0 && isMade {
		w.breach(trueOutcome, "%s is made, and each copy was said to have no effect: %v", d.record, d.copies[0].err)
	}
	for _, s := range d.copies {
		if errors.Is(s.err, session.ErrReused) || errors.Is(s.err, session.ErrInvalid) {
			w.breach(trueOutcome, "a copy of %s is told: %v", d.record, s.err)
		}
		r, atLeast := s.result, s.atLeast
		if r == nil {
			continue
		}
		if got, want := fmt.Sprint(upshot{r.Branch, r.Effects, h.writes[r.Revision]}), fmt.Sprint(h.run(&d.Txn, r.Revision)); got != want {
			w.breach(trueOutcome, "%s at %d gives %.300s, and should give %.300s", d.record, r.Revision, got, want)
		}
		if d.IdempotencyKey != "" {
			atLeast = d.copies[first].atLeast
			w.checkRepeats(d, s)
		}
		if r.Revision < atLeast {
			w.breach(linearizable, "%s has compared at %d, though %d was known before any copy that counts was sent", d.record, r.Revision, atLeast)
		}
	}
}

// checkRepeats holds the copies with one idempotency key against one that was answered.
func (w *world) checkRepeats(d *deal, answered *sending) {
	for _, s := range d.copies {
		switch r := answered.result; {
		case s.result != nil && (s.result.Revision != r.Revision || s.result.Branch != r.Branch):
			w.breach(paidOnce, "%s is told %v at %d, and %v at %d", d.record, r.Branch, r.Revision, s.result.Branch, s.result.Revision)
		case errors.Is(s.err, session.ErrDenied) && s.sentAt > answered.endedAt:
			w.breach(trueOutcome, "%s is told %v, and then: %v", d.record, r.Branch, s.err)
		}
	}
}

// checkNoTears demands that a transaction is whole among the shards that have lost nothing, whatever others have (K37).
func (w *world) checkNoTears() {
	type part struct {
		revision uint64
		shard    charter.Shard
	}
	var due []part
	has := map[part]bool{}
	for _, l := range w.ledgers {
		for _, c := range l.book().changes {
			var v reference.Version
			v.Read(wire.NewReader(c.Version))
			has[part{v.Revision, l.shard}] = true
			for i := 0; v.Part != nil && i < len(v.Part.Shards) && !l.hasLost; i++ {
				if op := v.Part.Ops[i]; op == reference.Put || op == reference.Add {
					due = append(due, part{v.Revision, v.Part.Shards[i]})
				}
			}
		}
	}
	for _, p := range due {
		if !has[p] && !w.ledgers[p.shard].hasLost {
			w.breach(allOrNone, "shard %d has lost nothing, and lacks its part of the transaction at %d", p.shard, p.revision)
		}
	}
}
