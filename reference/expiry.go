package reference

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Horizon says what has expired: the values, and the versions, that were replaced before these revisions.
type Horizon struct{ Values, Versions uint64 }

// HorizonBy returns what some terms let expire by a time, if no version was left more than lateness after its revision.
func HorizonBy(l charter.Limits, now Time, lateness uint64) Horizon {
	ago := func(d uint64) uint64 { return uint64(now) - min(uint64(now), d) }
	return Horizon{ago(uint64(l.ValuesTerm())), ago(uint64(l.History) + lateness)}
}

// Max returns what has expired by either horizon.
func (h Horizon) Max(other Horizon) Horizon {
	return Horizon{max(h.Values, other.Values), max(h.Versions, other.Versions)}
}

// An Expiry lies under the state root from the fourth rules on, so that all copies drop the same, and none need ask another what.
//
// The horizon never falls, so a longer term brings nothing back. A transaction can leave its version long after its revision,
// in front of newer ones on the shard's chain. The horizon allows for that: behind a link that is below it, all has expired.
type Expiry struct {
	Horizon
	IsKept bool // otherwise the state is of earlier rules, and has no horizon
	Since  Time // the clock of the last checkpoint under those

	// The most by which a version was late: of those left since the clock was at turned, and of the unexpired ones before.
	late, earlier uint64
	turned        Time
	// The clock has leapt by so much since the oldest unexpired version was replaced, and last landed then.
	leapt, landed uint64
	mayBeLate     bool // the state is of earlier rules, and has had transactions
}

var expiryKey = kindHeader.mark(wire.Hash{1})

// Lateness returns the most by which the shard's clock had passed the revision of an unexpired version, when that was left.
func (x *Expiry) Lateness(l charter.Limits) uint64 {
	if x.mayBeLate {
		return uint64(AssumedLateness(l))
	}
	return max(x.late, x.earlier)
}

// AssumedLateness is what is allowed for under earlier rules, which record none: a day, with the usual terms.
func AssumedLateness(l charter.Limits) time.Duration { return max(time.Hour, l.History/30) }

// parseExpiry takes the item, if there is one, of a state with that header and clock.
func parseExpiry(item []byte, h *header, clock Time) Expiry {
	if len(item) == 0 {
		return Expiry{Since: clock, turned: clock, mayBeLate: clock != 0 && h.kept.next != 0}
	}
	r := wire.NewReader(item)
	next := func() uint64 { return r.UintBelow(EndOfTime) } // an invented root could have any numbers, so none is malformed
	x := Expiry{Horizon{next(), next()}, true, Time(next()), next(), next(), Time(next()), 0, 0, false}
	if len(r.Rest()) > 0 {
		x.leapt, x.landed = next(), next()
	}
	return x
}

// ExpiryUnder reads that of the state under a root.
func ExpiryUnder(src trie.Source, root trie.Ref) (Expiry, error) {
	var h header
	found, err := trie.Lookup(src, root, headerKey)
	if h.read(wire.NewReader(found.Value)); err == nil {
		found, err = trie.Lookup(src, root, expiryKey)
	}
	return parseExpiry(found.Value, &h, h.clock), err
}

// moveHorizon is a part of each checkpoint, and of each step of age.
func (m *Machine) moveHorizon() {
	if m.terms.Rules() < charter.FourthRules {
		return
	}
	x, limits, now := parseExpiry(m.state.get(expiryKey), &m.header, m.began), m.terms.Limits(), m.header.clock
	if x.mayBeLate {
		x.earlier, x.mayBeLate = x.Lateness(limits), false
	}
	outlived := HorizonBy(limits, now, 0).Versions
	if m.goesByAge() {
		outlived = uint64(m.aging().versions)
	}
	x.late, m.late = max(x.late, m.late), 0
	if uint64(x.turned) < outlived {
		x.late, x.earlier, x.turned = 0, x.late, now
	}
	var due Horizon
	if m.goesByAge() {
		x.leapt, x.landed = 0, 0
		a := m.aging()
		due = Horizon{uint64(a.values), uint64(a.versions) - min(uint64(a.versions), x.Lateness(limits))}
	} else {
		due = m.dueByClock(&x)
	}
	due.Versions = min(due.Versions, uint64(m.Settled())) // what is unfinished may be later still
	due = due.Max(x.Horizon)
	var item []byte
	for _, n := range []uint64{due.Values, due.Versions, uint64(x.Since), x.late, x.earlier, uint64(x.turned)} {
		item = wire.AppendUint(item, n)
	}
	if due.Versions < x.landed {
		item = wire.AppendUint(wire.AppendUint(item, x.leapt), x.landed)
	}
	m.state.set(expiryKey, item)
}

// dueByClock returns what the fourth rules let expire, and notes a leap.
func (m *Machine) dueByClock(x *Expiry) Horizon {
	limits, now := m.terms.Limits(), m.header.clock
	if now.Sub(m.began) > longestStep && m.began != 0 && m.header.newest.Revision != 0 {
		x.leapt, x.landed = min(x.leapt+uint64(now-m.began), uint64(now)), uint64(now)
	}
	due := HorizonBy(limits, now, x.Lateness(limits))
	return Horizon{x.lessLeaps(due.Values), x.lessLeaps(due.Versions)}
}

// lessLeaps holds a horizon back. The ledger cannot tell an outage from clocks that were or are wrong, so a leap ages nothing.
func (x *Expiry) lessLeaps(horizon uint64) uint64 {
	if horizon >= x.landed {
		return horizon
	}
	return horizon - min(horizon, x.leapt)
}
