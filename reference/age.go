package reference

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// The union's time can leap, and no ledger can tell that from an outage. So from the fifth rules on, things expire by the shard's age:
// time that its members' timers have seen pass. A step brings two of the shard's own receipts from one epoch, and the age grows by what lies
// between their seals. It also leaves a milestone, of the new age and the clock. Whatever the clock had dated before a milestone is
// at least as old as the shard has aged since.
//
// Attack: a member lies about its timer. Defence: the middle one of the three counts.
//
// Attack: a leader brings the same receipts again, or saves some up for when there is something to expire. Defence: both must show the
// present age, so no two steps count the same time. And what came while they were saved is dated by this step's milestone, so only later steps age it.
//
// Attack: a client takes tiny steps, each of which voids the receipts that the leader holds. Defence: none under half the pace counts.

// The pace is a sixteenth of the shortest term that something awaits, within these bounds. A new epoch loses at most one step.
const shortestPace, longestPace = time.Second, 10 * time.Minute

// manyKept is the number of decided transactions from which forgetting them is worth the quickest pace.
const manyKept = 1024

// Milestones are thinned out, so that nothing outlasts its term by more than one part in so many, and two steps.
const precision = 8

// mostMilestones is more than thinning leaves of any age.
const mostMilestones = 512

var ageKey, milestonesKey = kindHeader.mark(wire.Hash{4}), kindHeader.mark(wire.Hash{5})

// An aging is the shard's age, and what that has let expire. None of its numbers ever falls.
type aging struct {
	age Time
	// Whatever is dated below these has had its term.
	txns, memos, sessions, values, versions Time
	// forgotten is above the deadline of every transaction that was forgotten by age.
	forgotten Time
}

func (a *aging) numbers() []*Time {
	return []*Time{&a.age, &a.txns, &a.memos, &a.sessions, &a.values, &a.versions, &a.forgotten}
}

// An invented root could have any numbers in these items, so none is malformed.
func parseAging(item []byte) (a aging) {
	r := wire.NewReader(item)
	for _, n := range a.numbers() {
		*n = Time(r.UintBelow(EndOfTime))
	}
	return a
}

func (m *Machine) goesByAge() bool { return m.terms.Rules() >= charter.FifthRules }

func (m *Machine) aging() aging { return parseAging(m.state.get(ageKey)) }

func (m *Machine) saveAging(a aging) {
	var item []byte
	for _, n := range a.numbers() {
		item = wire.AppendUint(item, *n)
	}
	m.state.set(ageKey, item)
}

// Age returns the shard's.
func (m *Machine) Age() time.Duration { return time.Duration(parseAging(m.state.peekLong(ageKey)).age) }

// Pace returns how often the shard is to take a step of age, or 0 if nothing awaits expiry. Once a milestone has dated
// the last transaction, a single step of [Memory] ends the term of them all, so an idle shard is spared the steps between.
func (m *Machine) Pace() time.Duration {
	if m.hasDatedAllKept() {
		return m.pace(m.state.peekLong, Memory)
	}
	return m.pace(m.state.peekLong, 0)
}

func (m *Machine) hasDatedAllKept() bool {
	q := &m.header.kept
	if q.first == q.next {
		return false
	}
	_, last := m.findKept(q.next-1, m.state.peekLong)
	return last.deadline < parseMilestones(m.state.peekLong(milestonesKey)).clockBefore(0)
}

// pace reads the state by get. Transactions bring it no lower than leastForKept.
func (m *Machine) pace(get func(wire.Hash) []byte, leastForKept time.Duration) time.Duration {
	if !m.goesByAge() {
		return 0
	}
	h, limits := &m.header, m.terms.Limits()
	x, visits := parseExpiry(get(expiryKey), h, m.began), readQueue(wire.NewReader(get(visitsKey)))
	highest := h.newest.Revision + max(x.Lateness(limits), m.late) // of any version, as a late one lies in front of higher ones
	var paces []time.Duration
	await := func(awaits bool, pace time.Duration) {
		if awaits {
			paces = append(paces, pace)
		}
	}
	kept, _ := m.Kept()
	await(kept >= manyKept, max(leastForKept, Memory/4))
	await(kept > 0, max(leastForKept, Memory/4+time.Duration(m.terms.Shards())*time.Second/4)) // their reports take longer in a larger union too
	await(h.memos.first != h.memos.next, longestPace)
	await(visits.first != visits.next, longestPace)
	await(highest > x.Values, limits.ValuesTerm()/16)
	await(highest > x.Versions, limits.History/16)
	if len(paces) == 0 {
		return 0
	}
	return min(max(slices.Min(paces), shortestPace), longestPace)
}

// growOlder takes the receipts of a step that has no transaction.
func (m *Machine) growOlder(receipts []Receipt) {
	if len(receipts) != 2 || !m.goesByAge() {
		return
	}
	a := m.aging()
	var seen [2]Attestation
	for i := range receipts {
		by, result, err := receipts[i].open(m.underTerms, m.notary)
		if err != nil || by.Shard != m.shard || result.Era != m.header.era || result.Age != a.age {
			return
		}
		seen[i] = by
	}
	step, pace := seen[1].since(&seen[0]), m.pace(m.state.get, 0)
	if pace == 0 || step < pace/2 || a.age+Time(step) >= EndOfTime {
		return
	}
	a.age += Time(step)
	passed := thinned(append(parseMilestones(m.state.getLong(milestonesKey)), milestone{a.age, m.header.clock}))
	m.state.setLong(milestonesKey, passed.append(nil))

	limits := m.terms.Limits()
	a.txns = max(a.txns, passed.clockBefore(Memory))
	a.memos = max(a.memos, passed.clockBefore(m.memoLife()))
	a.sessions = max(a.sessions, passed.clockBefore(idleFor))
	a.values = max(a.values, passed.clockBefore(limits.ValuesTerm()))
	a.versions = max(a.versions, passed.clockBefore(limits.History))
	m.saveAging(a)
	m.moveHorizon()
}

// since returns how long the middle one of the three members' timers has run since an earlier receipt. Timers of different epochs may be of different processes.
func (a *Attestation) since(earlier *Attestation) time.Duration {
	if a.Epoch != earlier.Epoch {
		return 0
	}
	var ran [charter.Seats]uint64
	for seat, then := range earlier.Timers {
		if then != 0 && a.Timers[seat] > then {
			ran[seat] = min(a.Timers[seat]-then, uint64(EndOfTime/time.Millisecond))
		}
	}
	slices.Sort(ran[:])
	return time.Duration(ran[1]) * time.Millisecond
}

// A milestone is the shard's clock when it reached an age.
type milestone struct{ age, clock Time }

// milestones are in the order of their steps. Each is stored as its distance from the one before.
type milestones []milestone

func parseMilestones(value []byte) (list milestones) {
	var at milestone
	for r := wire.NewReader(value); len(r.Rest()) > 0 && r.Err() == nil && len(list) < mostMilestones; {
		at = milestone{(at.age + Time(r.Uint())) % EndOfTime, (at.clock + Time(r.Uint())) % EndOfTime}
		list = append(list, at)
	}
	return list
}

func (list milestones) append(b []byte) []byte {
	var before milestone
	for _, at := range list {
		b, before = wire.AppendUint(wire.AppendUint(b, at.age-before.age), at.clock-before.clock), at
	}
	return b
}

// thinned leaves out each milestone whose neighbours are close, for how long ago they were.
func thinned(all milestones) (list milestones) {
	newest := len(all) - 1
	for i, at := range all {
		if i == 0 || i == newest || all[i+1].age-list[len(list)-1].age > (all[newest].age-all[i+1].age)/precision {
			list = append(list, at)
		}
	}
	return list
}

// clockBefore returns the clock at the last milestone that lies at least a term before the newest, or 0.
func (list milestones) clockBefore(term time.Duration) Time {
	for _, at := range slices.Backward(list) {
		if list[len(list)-1].age.Sub(at.age) >= term {
			return at.clock
		}
	}
	return 0
}
