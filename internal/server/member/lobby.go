package member

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A lobby is a leader's lock queue. It keeps the writes and transactions that wait for a lock, oldest first, and orders each again once
// its keys are free. Meanwhile it has those in the way give way (holders.go). It is outside the ledger, and only time depends on it.
//
// A wide attempt that is aborted keeps its place for a few rounds. Otherwise younger ones would take its keys, give way to the next attempt, and so on.
// A narrow one keeps only its rank: its next attempt may first wait at another shard, and the key would lie idle meanwhile.
//
// A call that a follower forwards is always ordered. Its caller so gets a receipt that says Locked, and a leader cannot hide
// behind a lock that does not exist.
type lobby struct {
	m       *Member
	waiters []*waiter // by rank, as of the last review
	byName  map[waiterName]*waiter
	kept    map[claimant]*waiter // the places of aborted attempts, which have no call
	pasts   map[claimant]*past
	wanted  map[string]*demand // the keys of those that must still wait
	bytes   int
	holders lockHolders

	ready   []call // these go first in the next entry
	entries uint64 // that have run
	steps   int    // the bytes of those in the entry that is being gathered
}

type waiterName struct {
	request wire.Hash
	from    transport.Peer
}

type waiter struct {
	call
	claim
	name       waiterName
	isReady    bool
	isKeptOut  bool          // by a lock, at the last review
	goesIn     uint64        // the number of the entry that last had it
	isMoot     bool          // the shard has voted on its transaction
	restsUntil time.Duration // after it was turned back, unless a transaction ends. A place is kept until then
}

func (w *waiter) is(c call) bool { return c.Call == w.Call }

// A past is what the shard has seen of a transaction's attempts. It bears out an honest claim of age, so that shards agree on ranks even when an allowance is spent.
type past struct {
	arrived  reference.Time // the first
	deadline reference.Time // of the newest
	held     time.Duration
}

// A demand is what those that must still wait want of one key.
type demand struct {
	mode    reference.Mode // of them all
	first   *waiter
	blocked []*waiter // of those whom the key's own lock keeps out, each firm's first
}

func newLobby(m *Member) lobby {
	return lobby{m: m, byName: map[waiterName]*waiter{}, kept: map[claimant]*waiter{}, pasts: map[claimant]*past{}, wanted: map[string]*demand{}, holders: lockHolders{m: m}}
}

// pop returns the next call that is ready, if its value fits.
func (y *lobby) pop(_ *Server, room int) (c call, ok bool) {
	if len(y.ready) == 0 || len(y.ready[0].Value) > room {
		return c, false
	}
	c, y.ready[0], y.ready = y.ready[0], call{}, y.ready[1:]
	return c, true
}

// isFull reports whether the entry that is being gathered has had no room for a step.
func (y *lobby) isFull() bool { return y.steps > reference.MaxSteps }

// admit returns a call's request as it goes into the entry that is being gathered, unless it must wait.
func (y *lobby) admit(c call) (q reference.Request, goes bool) {
	q = c.Request
	if y.m.mayNotOrder(&q) { // its client sends it again
		return q, false
	}
	if len(y.wanted) > 0 && !y.letsPass(c) {
		return q, false
	}
	if q.Step == nil {
		return q, true
	}
	if y.steps += q.Step.Size(); y.isFull() {
		y.ready = slices.Insert(y.ready, 0, c)
		return q, false
	}
	step := *q.Step // an earlier entry may have the same one
	step.Contested, step.Amounts, q.Step = y.holders.mustGiveWay(q.Step), y.amountsFor(q.Step), &step
	return q, true
}

// letsPass reports whether a call may go into the entry, and otherwise takes it over. It must not get a key for which an older one waits.
// If that one is kept out of another key, both go, the older first, so that the shard says why the younger waits.
func (y *lobby) letsPass(c call) bool {
	own := y.holders.claimOf(&c.Request)
	if len(own.needs) == 0 || y.m.copy.Records() == nil {
		return true
	}
	request := c.Request.Digest()
	if w := y.byName[waiterName{request, c.from}]; w != nil && w.isReady {
		w.goesIn = y.entries + 1
		return true
	} else if w != nil {
		own = w.claim
	} else if p := y.pasts[own.claimant]; p != nil {
		own.arrived = p.arrived
	}
	switch older := y.ahead(&own); {
	case older == nil, older.goesIn > y.entries, slices.ContainsFunc(own.needs, func(n reference.Need) bool { return y.look(n).keepsOut }):
		return true
	case older.isKeptOut && (!older.isReady || slices.ContainsFunc(y.ready, older.is)):
		y.release(older)
		y.ready = append(y.ready, c)
	case c.from.Member != c.Request.Client:
		return true
	default:
		y.park(c, request)
	}
	return false
}

// ahead returns an older call that must still wait, and wants one of the same keys in a way that they cannot share, or nil.
func (y *lobby) ahead(c *claim) *waiter {
	for _, n := range c.needs {
		if d := y.wanted[string(n.Key)]; d != nil && !d.mode.Admits(n.Mode) && y.holders.byRank(&d.first.claim, c) < 0 {
			return d.first
		}
	}
	return nil
}

// A sight is how a key's lock stands to a need.
type sight struct {
	keepsOut  bool
	lacksMark bool // the ledger does not show that anyone waits for it
	isStalled bool
}

func (y *lobby) look(n reference.Need) sight {
	records := y.m.copy.Records()
	k, err := records.KeyState(n.Key)
	now := max(records.Clock(), y.m.srv.lastLatest)
	keepsOut := err != nil || !k.Mode.Admits(n.Mode) || k.IsClosed(now)
	return sight{keepsOut, keepsOut && !k.IsAwaited(now), keepsOut && k.IsStalled(now)}
}

func (y *lobby) amountsFor(s *reference.Step) (amounts [][]byte) {
	if records := y.m.copy.Records(); records != nil && s.Prepare && s.Txn != nil {
		for _, record := range records.Unopened(s.Txn) {
			amounts = append(amounts, y.m.copy.Value(&record))
		}
	}
	return amounts
}

// park has a call wait. It returns nil if there is no room for it, and its client then sends it again.
func (y *lobby) park(c call, request wire.Hash) *waiter {
	name := waiterName{request, c.from}
	if w := y.byName[name]; w != nil {
		w.at = max(w.at, c.at)
		return w
	}
	if len(y.waiters) >= lobbyCalls || y.bytes >= lobbyBytes || y.m.srv.parked >= serverLobbyBytes {
		return nil
	}
	w := &waiter{call: c, claim: y.claimOf(&c.Request), name: name}
	y.waiters, y.byName[name] = append(y.waiters, w), w
	if y.count(c.Size()); w.txn != nil {
		y.remember(&w.claim)
	}
	return w
}

func (y *lobby) count(bytes int) { y.bytes, y.m.srv.parked = y.bytes+bytes, y.m.srv.parked+bytes }

// ran takes the outcome of an entry that the leader has just appended.
func (y *lobby) ran(p *pending) {
	y.steps = 0
	y.entries++
	hasEnded, hasChanged := false, false
	for i, from := range p.callers {
		q, result := &p.entry.Requests[i], &p.outcome.Results[i]
		w := y.byName[waiterName{result.Request, from}]
		if result.Vote != nil {
			y.noteVote(q, result.Vote, w)
			hasEnded = hasEnded || result.Vote.IsDecided()
		}
		switch {
		case result.Status == reference.Locked:
			y.turnedBack(call{Call: &frame.Call{Request: *q, Value: p.entry.Values[i]}, from: from, at: y.m.srv.Now()}, result.Request)
			hasChanged = true
		case w != nil:
			delete(y.byName, w.name)
			hasChanged = true
		}
	}
	if len(y.waiters) > 0 && (y.releaseVoted(p.outcome, hasEnded) || hasEnded || hasChanged) {
		y.review()
	}
}

// noteVote takes the shard's answer to a step, which may have waited.
func (y *lobby) noteVote(q *reference.Request, v *reference.Vote, w *waiter) {
	var c *claim
	if w != nil {
		c = &w.claim
	}
	switch {
	case v.IsDecided():
		c = cmp.Or(y.holders.remove(v.Txn), c)
		if mayRetry := v.Cause == reference.CauseConflict || v.Cause == reference.CauseLate; mayRetry && c != nil {
			y.keepPlace(*c)
		}
	case v.State != reference.Prepared || !q.Step.Prepare || !q.Step.Txn.HasDecider():
	case c != nil:
		y.holders.add(*c)
	default:
		y.holders.add(y.claimOf(q))
	}
}

// keepPlace keeps that of a wide attempt, unless the next has come already.
func (y *lobby) keepPlace(c claim) {
	past := y.remember(&c)
	past.held = max(past.held, c.held)
	if !c.isWide() || c.hasOverstayed || len(y.waiters) == 0 && c.txn.Deadline < y.m.srv.lastLatest || len(y.waiters) >= lobbyCalls || past.deadline > c.txn.Deadline || y.kept[c.claimant] != nil {
		return
	}
	w := &waiter{claim: c, restsUntil: y.m.srv.Now() + keptRounds*y.holders.round}
	y.waiters, y.kept[c.claimant] = append(y.waiters, w), w
}

// remember notes an attempt at a transaction that has waited, or is tried again.
func (y *lobby) remember(c *claim) *past {
	p := y.pasts[c.claimant]
	if p == nil {
		if p = (&past{arrived: c.arrived}); len(y.pasts) < 4*lobbyCalls {
			y.pasts[c.claimant] = p
		}
	}
	p.deadline = max(p.deadline, min(c.txn.Deadline, c.tried+reference.Time(reference.MaxLife)))
	return p
}

// claimOf returns that of a request that is new here, which takes over any place that is kept for it.
func (y *lobby) claimOf(q *reference.Request) claim {
	c := y.holders.claimOf(q)
	if c.txn == nil || c.txn.Seniority == 0 {
		return c
	}
	past := y.remember(&c)
	c.arrived, c.held = past.arrived, past.held
	if place := y.kept[c.claimant]; place != nil && c.txn.ID() != place.txn.ID() {
		delete(y.kept, c.claimant)
	}
	return c
}

func (y *lobby) turnedBack(c call, request wire.Hash) {
	if w := y.byName[waiterName{request, c.from}]; w != nil && w.isReady { // its client has not sent it again
		c.at, w.restsUntil = w.at, y.m.srv.Now()+turnedBackFor
	}
	if w := y.park(c, request); w != nil {
		y.ready = slices.DeleteFunc(y.ready, w.is)
		w.isReady = false
	}
}

// releaseVoted lets go the steps on whose transactions the shard has voted by now, as they need only hear that. It reports whether there were any.
func (y *lobby) releaseVoted(o *reference.Outcome, endsRests bool) (hasReleased bool) {
	voted := map[wire.Hash]bool{}
	for i := range o.Results {
		if v := o.Results[i].Vote; v != nil && v.State != reference.Unvoted {
			voted[v.Txn] = true
		}
	}
	for _, w := range y.waiters {
		if w.Call == nil {
			continue
		}
		if endsRests {
			w.restsUntil = 0
		}
		if w.txn != nil && !w.isReady && y.byName[w.name] == w && voted[w.txn.ID()] {
			w.isMoot, hasReleased = true, true
		}
	}
	return hasReleased
}

func (y *lobby) tick() {
	maps.DeleteFunc(y.pasts, func(_ claimant, p *past) bool { return y.m.srv.lastLatest.Sub(p.deadline) > lobbyFor })
	y.review()
}

// review drops the calls that are done or that their clients no longer repeat, and makes ready those that can go.
func (y *lobby) review() {
	now := y.m.srv.Now()
	clear(y.wanted)
	y.waiters = slices.DeleteFunc(y.waiters, func(w *waiter) bool {
		if w.Call == nil {
			if y.kept[w.claimant] == w && now >= w.restsUntil {
				delete(y.kept, w.claimant)
			}
			return y.kept[w.claimant] != w
		}
		if y.byName[w.name] == w && now-w.at > lobbyFor {
			delete(y.byName, w.name)
		}
		isGone := y.byName[w.name] != w
		if isGone {
			y.count(-w.Size())
		}
		return isGone
	})
	if len(y.waiters) > 0 {
		slices.SortStableFunc(y.waiters, func(a, b *waiter) int { return y.holders.byRank(&a.claim, &b.claim) })
		taken := map[string]reference.Mode{}
		for _, w := range y.waiters {
			y.consider(w, taken, now)
		}
	}
	y.holders.press(y.wanted)
}

// consider makes a call ready if it can get its keys, or has lapsed, or is the first to wait for a lock that it must yet mark.
// Taken has the keys of the older ones that can get theirs.
func (y *lobby) consider(w *waiter, taken map[string]reference.Mode, now time.Duration) {
	if w.Call == nil {
		y.holdPlace(w)
		return
	}
	w.isKeptOut = false
	if y.m.copy.Records() == nil || w.isMoot || w.txn != nil && w.txn.Deadline < y.m.srv.lastLatest {
		y.release(w)
		if w.isWide() {
			y.holdPlace(w)
		}
		return
	}
	isRested := now >= w.restsUntil
	waits, mustMark := y.ahead(&w.claim) != nil || !isRested, false
	sights := make([]sight, len(w.needs))
	for i, n := range w.needs {
		sights[i] = y.look(n)
		w.isKeptOut = w.isKeptOut || sights[i].keepsOut
		waits = waits || sights[i].keepsOut || !taken[string(n.Key)].Admits(n.Mode)
		mustMark = mustMark || sights[i].lacksMark && y.wanted[string(n.Key)] == nil
	}
	if !waits || mustMark && isRested {
		y.release(w)
	}
	for i, n := range w.needs {
		switch {
		case !waits:
			taken[string(n.Key)] |= n.Mode
		case !slices.ContainsFunc(sights, func(s sight) bool { return s.isStalled }):
			y.want(w, n, sights[i].keepsOut)
		}
	}
}

func (y *lobby) holdPlace(w *waiter) {
	for _, n := range w.needs {
		y.want(w, n, false)
	}
}

func (y *lobby) release(w *waiter) {
	if !w.isReady {
		w.isReady, y.ready = true, append(y.ready, w.call)
	}
}

func (y *lobby) want(w *waiter, n reference.Need, isKeptOut bool) {
	d := y.wanted[string(n.Key)]
	if d == nil {
		d = &demand{first: w}
		y.wanted[string(n.Key)] = d
	}
	d.mode |= n.Mode
	if isKeptOut && !slices.ContainsFunc(d.blocked, func(other *waiter) bool { return other.firm == w.firm }) {
		d.blocked = append(d.blocked, w)
	}
}

// end has every caller that still waits told of the next epoch.
func (y *lobby) end() {
	for _, w := range y.waiters {
		if w.Call != nil {
			y.m.notify(w.from)
		}
	}
	for _, c := range y.ready {
		y.m.notify(c.from)
	}
	y.count(-y.bytes)
	y.holders.end()
}
