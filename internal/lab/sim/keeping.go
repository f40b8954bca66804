package sim

import (
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// The promises about old versions.
const (
	keepsVersions = "keeps-versions"
	freesVersions = "frees-versions"
)

// shortTerm is one that a run outlasts, and longTerm one that it does not. Once all are short, what has expired must go within freedWithin.
const shortTerm, longTerm, freedWithin = 2 * time.Second, time.Hour, time.Minute

// beginKeeping narrows the links, and has the firms amend the terms both ways.
func (w *world) beginKeeping() {
	w.bandwidth = pick(w, 25e6/8, 250e6/8)
	w.until(100*time.Millisecond, w.moveHorizon)
	w.until(4*time.Second, func() bool {
		if w.now < w.stormFor/2 {
			w.setTerms(pick(w, shortTerm, longTerm), pick(w, "retention", "history", "history-window"))
		} else if !w.isCalm() && w.charter.Limits().History < longTerm {
			w.setTerms(longTerm, "history")
		}
		return w.isCalm()
	})
}

func (w *world) setTerms(length time.Duration, names ...string) {
	var changes []charter.Change
	for _, name := range names {
		changes = append(changes, charter.Change{Kind: charter.SetTerm, Name: name, Term: length.String()})
	}
	w.amend(changes...)
}

// moveHorizon notes the most that may have expired, by any terms that a ledger or a running server still goes by.
func (w *world) moveHorizon() (isLast bool) {
	oldest, clock := w.charter.Version(), reference.TimeOf(w.wall())
	for _, m := range w.servers {
		for _, p := range m.running {
			oldest = min(oldest, p.checker.Charter().Version())
		}
	}
	for _, l := range w.ledgers {
		e := l.entries[l.end()]
		for e != nil && e.Time == 0 {
			e = l.entries[e.Before()]
		}
		if e != nil {
			oldest, clock = min(oldest, e.Charter), max(clock, e.Time)
		}
	}
	w.horizon = w.horizon.Max(reference.HorizonBy(w.charter.LeastLimits(oldest), clock+reference.Time(time.Second), 0))
	return false
}

// checkKept demands that each home server has every version and value that has not expired. A `recover` may have lost some.
func (l *ledger) checkKept() {
	w := l.w
	if l.present.Era != 0 {
		return
	}
	for _, id := range w.charter.Home(l.shard) {
		c := l.synced(w.machines[id].disk)
		for _, change := range l.book().changes {
			old, replaced := change.Old, change.Record.Revision
			if old.Revision == 0 || replaced <= w.horizon.Versions || change.Record.Index > c.Ran().Index {
				continue
			}
			w.result.Counts["versions kept"]++
			if len(c.History(change.Key, old.Link(), 1)) == 0 {
				w.breach(keepsVersions, "server %d lacks the version of %q that %d replaced, in entry %d of %d; the horizon is %d", id, change.Key, replaced, change.Record.Index, c.Ran().Index, w.horizon.Versions)
			} else if old.Exists() && replaced > w.horizon.Values && !old.Holds(c.Value(&old)) {
				w.breach(keepsVersions, "server %d lacks the value of %q at %d", id, change.Key, old.Revision)
			}
		}
	}
}

// outlastTerms shortens every term, and ends the run once the home servers have freed every version that was replaced.
func (w *world) outlastTerms() {
	for _, l := range w.ledgers {
		l.checkKept()
	}
	deadline := w.now + freedWithin
	w.until(shortTerm, func() bool {
		if limits := w.charter.Limits(); max(limits.Retention, limits.History, limits.HistoryWindow) > shortTerm {
			w.setTerms(shortTerm, "retention", "history", "history-window")
		}
		for _, l := range w.ledgers {
			if err := l.checkFreed(); err != nil {
				if w.now > deadline {
					w.breach(freesVersions, "%v: %v", err, l)
				}
				return false
			}
		}
		w.end()
		return true
	})
}

func (l *ledger) checkFreed() error {
	for _, id := range l.w.charter.Home(l.shard) {
		c := l.synced(l.w.machines[id].disk)
		for _, change := range l.book().changes {
			if change.Record.Index > c.Ran().Index || len(c.History(change.Key, change.Old.Link(), 1)) > 0 {
				return fmt.Errorf("server %d still has what revision %d of %q replaced", id, change.Record.Revision, change.Key)
			}
		}
	}
	return nil
}
