package reference

import (
	"bytes"
	"iter"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// prepare has the shard vote, and lock if it can. Unless the status is OK, it has done nothing.
func (m *Machine) prepare(t *turn) Status {
	for i := range t.stakes {
		if k := &t.stakes[i]; k.account != nil && k.state.Mode == Free && !k.account.open(&k.state.Record, t.Amounts) {
			return Busy
		}
	}
	for i := range t.Txn.If {
		if c := &t.Txn.If[i]; t.stakeOf(c.Key) != nil && !c.Holds(&t.stakeOf(c.Key).state.Record) {
			t.Else = true
		}
	}
	var buf [1024]byte
	body := t.Txn.Append(buf[:0])
	u := Unfinished{m.proposal(), t.Txn.Deadline, wire.Sum(body), false, len(t.stakes), len(body) + t.valueSize(), stakeSet{}}
	holds, isSure := m.reserve(t, u.Proposal)
	isFree := isSure && m.mayLock(t) && !m.isCrowdedOut(t) && m.books.hasRoomFor(u)
	switch against := m.objection(t, isFree); {
	case against.Cause == CauseConflict && t.Txn.isBareClaim(m.terms) && !t.Txn.hasRights(m.terms, t.Txn.Client): // in the key's queue it could hold up the key's owners
		t.Verdict, t.State = against, Aborted
		return OK
	case against.Cause == CauseConflict && t.Txn.HasDecider():
		m.awaitLocks(t)
		return Locked
	case against.Cause == CauseConflict && t.Txn.Patient && !m.mustGiveWay(t.Txn, m.state.getLong):
		m.keepReservation(t)
		return Locked
	case against.Cause != CauseNone:
		t.Verdict, t.State = against, Aborted
		return OK
	case m.holdTxnAtFence(t): // if it waited, it would keep its other shards unsettled, for which the fence's client waits
		t.Verdict = Verdict{State: Aborted, Cause: CauseConflict}
		return OK
	}
	if m.awaitsBranch(t) {
		t.refuseLargeGets()
	}
	m.refuseLostRecords(t)
	for _, h := range holds {
		h.on.holds = append(h.on.holds, h.hold)
	}
	t.proposal, m.header.clock = u.Proposal, Time(u.Proposal)
	t.preparedIn = m.header.era
	t.isLikeAWrite = len(t.shards) == 1 && !slices.ContainsFunc(t.stakes, func(k stake) bool { return k.state.Mode == Adding })
	m.lock(t.stakes, u)
	t.outcome.Prepared = append(t.outcome.Prepared, Preparation{u.Proposal, t.position})
	t.State, t.Revision = Prepared, u.Proposal
	m.keepMemos(t)
	return OK
}

// objection returns why the shard votes against a transaction, if it does. A repeat must hear that it is one, and not that
// it may not replace what it has itself created.
func (m *Machine) objection(t *turn, isFree bool) Verdict {
	switch earlier := m.recallMemos(t); {
	case earlier.Cause != CauseNone && m.recallsBeforeRights(t.Txn.Client):
		return earlier
	case !t.Txn.IsAllowed(m.terms, t.Txn.Client), t.Txn.CheckBooks(m.terms) != nil, m.hasBadConsent(t.Txn):
		return Verdict{Cause: CauseDenied}
	case m.deniesAlone(t) && (earlier.Cause == CauseNone || m.terms.Rules() < rulesTrueSteps):
		return Verdict{Cause: CauseDenied}
	case earlier.Cause != CauseNone:
		return earlier
	case !isFree:
		return Verdict{Cause: CauseConflict}
	}
	if _, areAll := t.findings(); !areAll && !m.awaitsBranch(t) {
		return Verdict{Cause: CauseTooLarge}
	}
	return Verdict{}
}

func (m *Machine) mayLock(t *turn) bool {
	for i := range t.stakes {
		if k := &t.stakes[i]; !k.state.Mode.Admits(k.Mode) || !m.hasRoom(k) || m.isTaken(t.outcome, k.item, &k.state, k.Mode) {
			return false
		}
	}
	return true
}

// actions yields those on a key, but for those of a branch that the shard knows will not be taken.
func (t *turn) actions(k *stake) iter.Seq2[int, *Action] {
	return func(yield func(int, *Action) bool) {
		for i := range t.Txn.Actions {
			a := &t.Txn.Actions[i]
			if bytes.Equal(a.Key, k.Key) && (a.Else == t.Else || a.Else && t.comparesElsewhere()) && !yield(i, a) {
				return
			}
		}
	}
}

func (t *turn) comparesElsewhere() bool {
	for i := range t.Txn.If {
		if t.stakeOf(t.Txn.If[i].Key) == nil {
			return true
		}
	}
	return false
}

type plannedHold struct {
	hold
	on *account
}

// reserve judges the adds, notes their refusals, and returns a hold on each amount. Even one that adds nothing keeps the account open.
func (m *Machine) reserve(t *turn, proposal uint64) (holds []plannedHold, isSure bool) {
	var overdue uint64
	if m.terms.Rules() >= charter.SixthRules {
		overdue = proposal - min(proposal, uint64(MaxLife))
	}
	for i := range t.stakes {
		k, h := &t.stakes[i], hold{proposal: proposal, at: proposal, floor: NoFloor, ceiling: noCeiling}
		for number, a := range t.actions(k) {
			if m.isForbidden(t, k, a) {
				t.Refusals[branch(a.Else)].merge(Refusal{Fault: Forbidden, Action: number})
				continue
			}
			if a.Op != Add {
				continue
			}
			a := &Action{Else: a.Else, By: a.By, Floor: a.floorIn(m.terms)}
			switch fault, isSure := k.account.judge(&k.state.Record, a, overdue); {
			case !isSure:
				k.isUnsure = true
				return nil, false
			case fault != NoFault:
				isGuarded := fault == Short && m.terms.Rules() >= charter.FourthRules
				if t.Refusals[branch(a.Else)].merge(Refusal{fault, number, isGuarded}); isGuarded {
					h.ceiling = min(h.ceiling, a.ceiling())
				}
			default:
				h.low, h.high, h.floor = min(h.low, a.By), max(h.high, a.By), max(h.floor, a.Floor)
			}
		}
		if k.account != nil && k.state.Exists() && k.account.digest == k.state.Value {
			holds = append(holds, plannedHold{h, k.account})
		}
	}
	return holds, true
}

// refuseLargeGets notes a refusal of each branch whose gets come to more than [MaxValues].
func (t *turn) refuseLargeGets() {
	var sizes [2]int
	for i := range t.stakes {
		for number, a := range t.actions(&t.stakes[i]) {
			if a.Op != Get {
				continue
			}
			b := branch(a.Else)
			if sizes[b] += int(t.stakes[i].state.Size); sizes[b] > MaxValues {
				t.Refusals[b].merge(Refusal{Fault: Oversized, Action: number})
			}
		}
	}
}

// findings leaves out those for which [MaxValues] has no room.
func (t *turn) findings() (list Findings, areAll bool) {
	size := 0
	for i := range t.stakes {
		k, f := &t.stakes[i], Finding{}
		for _, a := range t.actions(k) {
			if a.Op == Get {
				f.Record = k.state.Record
			}
			if a.Op == Get || a.Op == Delete {
				f.Key, f.Exists = k.Key, k.state.Exists()
			}
		}
		if size += int(f.Record.Size); f.Key != nil && size <= MaxValues {
			list = append(list, f)
		}
	}
	return list, size <= MaxValues
}

// IsAllowed reports whether a client has the rights for all of the transaction, with those that consents lend it. None lends a get. One that may not read a key learns no more of it than
// by a conditional write: whether it exists, and whether it is at some revision. A floor would tell it the amount.
func (t *Txn) IsAllowed(terms *charter.Charter, client charter.ID) bool {
	return t.isBareClaim(terms) && terms.IsActiveClient(client) || t.hasRights(terms, client)
}

func (t *Txn) hasRights(terms *charter.Charter, client charter.ID) bool {
	may := func(right charter.Right, key []byte) bool { return t.may(terms, client, right, key) }
	for _, c := range t.If {
		isCondition := c.Number == 0 || c.Field == FieldRevision && c.Relation <= NotEqual
		mayCondition := isCondition && (may(charter.Create, c.Key) || may(charter.Credit, c.Key))
		if !mayCondition && !may(charter.Read, c.Key) {
			return false
		}
	}
	for i := range t.Actions {
		a := &t.Actions[i]
		tellsAmount := a.Op == Add && (a.floorIn(terms) != NoFloor || a.By > MaxBlindAdd || a.By < -MaxBlindAdd)
		if !may(a.right(), a.Key) || a.Op == Get && !terms.May(client, charter.Read, a.Key) || tellsAmount && !may(charter.Read, a.Key) {
			return false
		}
	}
	return true
}

// isBareClaim reports whether a transaction can only leave a memo. Its one comparison never holds, so it shows nothing, and one step decides it, so it keeps no lock.
// From the sixth rules on it needs no right, or else the copies of a call would not find each other's claims once the rights had changed.
func (t *Txn) isBareClaim(terms *charter.Charter) bool {
	neverHolds := len(t.If) == 1 && t.If[0].Relation == Less && t.If[0].Number == 0
	return neverHolds && len(t.Actions) == 0 && t.Idempotency.IsSet() && !t.Tentative && terms.Rules() >= charter.SixthRules
}

// awaitsBranch reports whether the shard must not turn a transaction down for what only one branch does, since it does not know which is taken.
// A repeat with a record takes the other, and must hear so. Earlier rules ignore that.
func (m *Machine) awaitsBranch(t *turn) bool {
	return m.terms.Rules() >= charter.FourthRules && !t.Else && t.comparesElsewhere()
}

// deniesAlone reports whether the shard denies a transaction by itself. Otherwise a forbidden action is a refusal, of its branch alone.
func (m *Machine) deniesAlone(t *turn) bool {
	if m.awaitsBranch(t) {
		return false
	}
	for i := range t.stakes {
		for _, a := range t.actions(&t.stakes[i]) {
			if m.isForbidden(t, &t.stakes[i], a) {
				return true
			}
		}
	}
	return false
}

// isForbidden reports whether an action puts a key that has been written, and that its client may only create, reopens an account, adds too much blindly, or is beyond the quota.
func (m *Machine) isForbidden(t *turn, k *stake, a *Action) bool {
	overwrites := a.Op == Put && k.state.Revision != 0 && !t.Txn.may(m.terms, t.Txn.Client, charter.Write, a.Key)
	return overwrites || rewritesBooks(m.terms, a, k.state.Exists()) || m.exceedsBlindSum(t, k, a) || (a.Op == Put || a.Op == Add) && m.isAtQuota(t.Txn.Client)
}

// right returns the least that an action needs.
func (a *Action) right() charter.Right {
	switch {
	case a.Op == Get:
		return charter.Read
	case a.Op == Put:
		return charter.Create
	case a.Op == Add && a.By >= 0:
		return charter.Credit
	}
	return charter.Write
}

// memoKeys returns the keys of the transaction's memos that this shard keeps: see [Idempotency].
//
// The first is named by the lowest key. Every participant keeps that one, so that a shard's part and the memo that stops its repeat
// are lost only together. Before the fifth rules only one did. From the sixth on, each key that the caller may write here names one too.
// So two different requests under one idempotency key cannot both change a key.
func (m *Machine) memoKeys(t *turn) (keys []wire.Hash) {
	lowest := t.Txn.LowestKey()
	if !t.Txn.Idempotency.IsSet() || !t.Txn.HasDecider() && t.stakeOf(lowest) == nil {
		return nil
	}
	at := func(key []byte) wire.Hash { return kindMemo.mark(m.memoName(t.Txn.Client, &t.Txn.Idempotency, key)) }
	keys = append(keys, at(lowest))
	for i := range t.stakes {
		k := &t.stakes[i]
		if m.terms.Rules() >= charter.SixthRules && k.Mode >= Adding && t.Txn.isGiven(k.Need) && !bytes.Equal(k.Key, lowest) {
			keys = append(keys, at(k.Key))
		}
	}
	return keys
}

// recallMemos returns the objection that an earlier use of the idempotency key makes, if any.
func (m *Machine) recallMemos(t *turn) (earlier Verdict) {
	for _, key := range m.memoKeys(t) {
		if m.hasMemo(key) {
			return m.recallMemo(t, key)
		}
	}
	return earlier
}

func (m *Machine) recallMemo(t *turn, key wire.Hash) (earlier Verdict) {
	r := wire.NewReader(m.state.get(key))
	isSame := bytes.Equal(r.Fixed(len(Idempotency{}.Body)), t.Txn.Idempotency.Body[:])
	if r.Byte() != txnTag { // a write by itself has made it
		return Verdict{Cause: CauseReused}
	}
	earlier.read(r)
	switch m.state.fail(r.Done()); {
	case earlier.State == Prepared:
		return Verdict{Cause: CauseConflict}
	case !isSame:
		return Verdict{Cause: CauseReused}
	}
	earlier.Cause = CauseRepeated
	return earlier
}

// keepMemos has the memos follow the transaction's state. While that is Prepared, they are locks on the idempotency key.
func (m *Machine) keepMemos(t *turn) {
	keys := m.memoKeys(t)
	if len(keys) == 0 {
		return
	}
	var buf [trie.MaxValue]byte
	memo := t.Verdict.append(append(append(buf[:0], t.Txn.Idempotency.Body[:]...), txnTag))
	if t.State != Prepared { // if it was prepared under the fifth rules it has locked only the first, and the others may be another's
		locked := m.state.get(keys[0])
		keys = slices.DeleteFunc(keys, func(key wire.Hash) bool { return !bytes.Equal(m.state.get(key), locked) })
	}
	for _, key := range keys {
		if t.State == Aborted || t.State == Committed && t.Else && t.Txn.Tentative {
			m.state.remove(key)
		} else if m.state.set(key, memo); t.State == Committed {
			m.queueMemo(key)
		}
	}
}
