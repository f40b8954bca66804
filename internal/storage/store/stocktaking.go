package store

import (
	"slices"
	"sort"
	"strings"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A transaction that has been unfinished for stalledAfter holds up only those who read what it may write. Most end far sooner, and are
// not worth taking stock of. Stock is taken again once the shard's clock has moved by restockAfter for each lock and transaction that it had.
const stalledAfter, restockAfter = 300 * time.Millisecond, 30 * time.Microsecond

// mostLocksMet bounds the work for one reader. If it meets more locks, it waits for the whole shard.
const mostLocksMet = 256

// A stock lists the keys that unfinished transactions could still write after some entry. No later entry leaves a version
// of any other key at or below its revision, so it holds for every longer ledger too.
type stock struct {
	settling
	clock reference.Time
	locks []lock // by key
}

type lock struct {
	key      string
	proposal uint64
}

// stocks are the newest that is final, and the newest of all. Either may be zero.
type stocks struct {
	final, next stock
	writes      map[reference.Unfinished][]string // the keys of the newest's transactions
}

// settledIn returns a revision through which the versions of some keys are complete. It is never higher for more keys.
func (s *stock) settledIn(spans ...reference.Span) uint64 {
	settled, met := s.revision, 0
	for _, span := range spans {
		first := sort.Search(len(s.locks), func(i int) bool { return s.locks[i].key >= span.From })
		for i := first; i < len(s.locks) && s.locks[i].key < span.To; i++ {
			if met++; met > mostLocksMet {
				return 0
			}
			settled = min(settled, s.locks[i].proposal-1)
		}
	}
	return settled
}

// rulesOut reports whether the stock has said that a version would never be left.
func (s *stock) rulesOut(v *reference.Change) bool {
	return v.Record.Revision <= s.revision && v.Record.Revision <= s.settledIn(reference.Only(v.Key))
}

// SettledIn is [Copy.Settled] for one key, or some within a tag. It may take stock, and then has more to say once [Copy.Ran] is final.
func (c *Copy) SettledIn(spans reference.Spans) uint64 {
	settled := c.Settled()
	if settled == 0 || !c.isStalled() || len(spans) > mostLocksMet || !spans.AreLocal() {
		return settled
	}
	s := &c.stocks
	if s.next.index <= c.final.Index {
		s.final = s.next
		if c.machine.Clock().Sub(s.next.clock) > time.Duration(len(s.next.locks)+len(s.writes))*restockAfter {
			s.next = c.takeStock()
		}
	}
	if s.next.index <= c.final.Index {
		s.final = s.next
	}
	return max(settled, s.final.settledIn(spans...))
}

func (c *Copy) isStalled() bool {
	m := c.machine
	return m != nil && m.SettlesKeysApart() && m.Clock().Sub(m.Settled()) > stalledAfter
}

// checkStocks follows each entry that has been run, as [Copy.noteSettled] does and for the same reason.
func (c *Copy) checkStocks(o *reference.Outcome) {
	if !c.isStalled() {
		c.stocks = stocks{}
	}
	for i := range o.Changes {
		if v := &o.Changes[i]; c.stocks.final.rulesOut(v) || c.stocks.next.rulesOut(v) {
			c.noteBreach(uint64(o.Clock))
		}
	}
}

// takeStock reads only the transactions that the last stock did not have.
func (c *Copy) takeStock() stock {
	clock, before := c.machine.Clock(), c.stocks.writes
	s := stock{settling: settling{c.ran.Index, uint64(clock)}, clock: clock}
	c.stocks.writes = map[reference.Unfinished][]string{}
	for _, u := range c.machine.Unfinished() {
		keys, isKnown := before[u]
		if !isKnown {
			t := c.Prepared(u.Proposal)
			if !u.Is(t) { // the state is false
				return stock{clock: clock}
			}
			for _, key := range u.Writes(t.Needs(c.store.checker.Charter(), c.shard)) {
				keys = append(keys, string(key))
			}
		}
		c.stocks.writes[u] = keys
		for _, key := range keys {
			s.locks = append(s.locks, lock{key, max(u.Proposal, 1)})
		}
	}
	slices.SortFunc(s.locks, func(a, b lock) int { return strings.Compare(a.key, b.key) })
	return s
}
