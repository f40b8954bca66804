package member

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// lockHolders are the transactions that a leader has prepared, and that are undecided. It has one give way to a call that waits for its
// lock: soon if the waiter is older, and otherwise after a grace. So no deadlock lasts, and the oldest transaction always gets through.
// Those that an earlier leader has prepared end by their deadlines.
//
// Attack: a client claims a great age for its transactions, or never finishes them. Defence: each firm has an allowance for the time
// in which its locks hold up other firms out of turn. While that is spent, its claims are not believed.
type lockHolders struct {
	m     *Member
	byID  map[wire.Hash]*holder
	list  []*holder     // in order of preparing, with some that are over
	round time.Duration // how long an entry lately takes to get its receipt

	spentUntil        map[charter.Firm]time.Duration // when the firm will have its whole allowance again
	pressedAt         time.Duration
	delaying, delayed []charter.Firm // those that were then holding others up out of turn, and those others
}

// A claim is what a request needs of a shard's keys, and its place in their queues.
type claim struct {
	claimant
	txn            *reference.Txn // nil for a write by itself
	needs          []reference.Need
	firm           charter.Firm
	arrived, tried reference.Time // when its first attempt came here, and when this one did
	hasOverstayed  bool           // its grace, so it keeps no place. Otherwise its next attempt would have the key before the waiter
	held           time.Duration  // for which its earlier attempts have had their locks
}

func (c *claim) isWide() bool { return c.txn != nil && len(c.txn.Actions) >= wideActions }

// A claimant is the same for all attempts at a transaction.
type claimant struct {
	client charter.ID
	since  reference.Time // by its word
}

type holder struct {
	claim
	lockedAt time.Duration
	ending   *ending // nil until it must give way
	isOver   bool
}

// claimOf returns one that needs nothing, unless the request is a write or prepares.
func (h *lockHolders) claimOf(q *reference.Request) (c claim) {
	union := h.m.srv.Checker.Charter()
	switch {
	case q.IsRead(), q.Step != nil && (!q.Step.Prepare || q.Step.Txn == nil):
		return c
	case q.Step == nil:
		c.needs, c.claimant = []reference.Need{{Key: q.Key, Mode: reference.Exclusive}}, claimant{q.Client, q.Time}
	default:
		t := q.Step.Txn
		c.txn, c.needs, c.claimant = t, t.Needs(union, h.m.shard), claimant{t.Client, t.Birth - min(t.Birth, reference.Time(t.Seniority))}
	}
	if member := union.Member(c.client); member != nil {
		c.firm = member.Firm
	}
	c.arrived = h.m.srv.Latest()
	c.tried = c.arrived
	return c
}

// byRank puts the older first. All shards agree on that, while no allowance is spent.
func (h *lockHolders) byRank(a, b *claim) int {
	return cmp.Or(cmp.Compare(h.rank(a), h.rank(b)), cmp.Compare(a.client, b.client))
}

// rank believes a firm that has spent its allowance only as far as this shard has seen it wait, and only for so long.
//
// A wide transaction would wait for the slowest of all its keys' queues, which among many rivals outlasts its caller.
// So once it has waited, it counts as older. That is by less than longestBelieved,
// so that shards still agree on the order of wide rivals when an allowance is spent.
func (h *lockHolders) rank(c *claim) reference.Time {
	var bonus reference.Time
	if c.isWide() && c.txn.Seniority >= wideWait {
		bonus = reference.Time(wideBonus)
	}
	if !h.hasSpent(c.firm) {
		return c.since - min(c.since, bonus)
	}
	if c.tried.Sub(c.arrived) < wideWait/2 {
		bonus = 0
	}
	way := reference.Time(h.usualGrace()) // more than an honest first attempt takes to get here
	seen := max(c.since+way, c.arrived) - way
	return max(seen-min(seen, bonus), c.tried-min(c.tried, reference.Time(longestBelieved)))
}

func (h *lockHolders) hasSpent(firm charter.Firm) bool {
	until, wasCharged := h.spentUntil[firm]
	return wasCharged && until > h.pressedAt+allowancePart*allowanceBurst
}

// measure takes the time that an entry has taken.
func (h *lockHolders) measure(took time.Duration) { h.round = (7*cmp.Or(h.round, took) + took) / 8 }

// add takes a transaction that the shard has prepared, perhaps not for the first time.
func (h *lockHolders) add(c claim) {
	id := c.txn.ID()
	if h.byID[id] != nil {
		return
	}
	if h.byID == nil {
		h.byID = map[wire.Hash]*holder{}
	}
	o := &holder{claim: c, lockedAt: h.m.srv.Now()}
	h.byID[id], h.list = o, append(h.list, o)
}

// remove returns the claim of a transaction that is decided, or nil if it is no holder.
func (h *lockHolders) remove(id wire.Hash) *claim {
	o := h.byID[id]
	if o == nil {
		return nil
	}
	o.end()
	if delete(h.byID, id); len(h.list) > 2*len(h.byID) {
		h.list = slices.DeleteFunc(h.list, func(o *holder) bool { return o.isOver })
	}
	o.held += h.m.srv.Now() - o.lockedAt
	return &o.claim
}

// mustGiveWay reports whether a step is of a holder that is to give way.
func (h *lockHolders) mustGiveWay(s *reference.Step) bool {
	if s.Txn == nil || s.Prepare {
		return false
	}
	o := h.byID[s.Txn.ID()]
	return o != nil && o.ending != nil
}

// press has those give way that should, given what the waiters want.
func (h *lockHolders) press(wanted map[string]*demand) {
	now := h.m.srv.Now()
	h.charge(now)
	if len(wanted) == 0 {
		return
	}
	for _, o := range h.list {
		for _, n := range o.needs {
			if d := wanted[string(n.Key)]; d != nil && len(d.blocked) > 0 && !o.isOver {
				h.judge(o, d.blocked, now-o.lockedAt)
			}
		}
	}
}

func (h *lockHolders) usualGrace() time.Duration { return max(graceRounds*h.round, leastGrace) }

// judge takes a holder that has kept some waiters out of a key, the oldest first. One that has had to try again has a longer grace, as it may just be slow.
func (h *lockHolders) judge(o *holder, waiters []*waiter, held time.Duration) {
	usual := h.usualGrace()
	grace := usual + min(o.txn.Seniority, usual)
	if h.hasSpent(o.firm) {
		grace = usual
	}
	isYounger := h.byRank(&waiters[0].claim, &o.claim) < 0
	o.hasOverstayed = o.hasOverstayed || held > grace && !isYounger
	isUrgent := func(w *waiter) bool { return h.isUrgent(&w.claim, &o.claim) }
	if o.hasOverstayed || isYounger && held > finishRounds*h.round || slices.ContainsFunc(waiters, isUrgent) {
		o.giveWay(h.m)
	}
	for _, w := range waiters {
		waitsLong := h.m.srv.lastLatest.Sub(w.arrived) > longestBelieved
		if w.firm != o.firm && !h.hasSpent(w.firm) && (o.held+held > usual || w.arrived < o.arrived || waitsLong) {
			h.delaying, h.delayed = withFirm(h.delaying, o.firm), withFirm(h.delayed, w.firm)
		}
	}
}

// isUrgent reports whether a holder must give way to a waiter at once. To any other older one it does so only when it has had time to finish.
// Most do finish, and an abort would free the key no sooner.
func (h *lockHolders) isUrgent(waiter, holder *claim) bool {
	return waiter.isWide() && h.byRank(waiter, holder) < 0 || h.rank(holder).Sub(h.rank(waiter)) > 2*h.usualGrace()
}

func withFirm(firms []charter.Firm, firm charter.Firm) []charter.Firm {
	if slices.Contains(firms, firm) {
		return firms
	}
	return append(firms, firm)
}

// charge takes the time since the last press from the allowances of some firms, and gives it back to those that have waited.
// So firms that only contend with each other spend nothing.
func (h *lockHolders) charge(now time.Duration) {
	cost := allowancePart * (now - h.pressedAt)
	for _, firm := range h.delaying {
		if h.spentUntil == nil {
			h.spentUntil = map[charter.Firm]time.Duration{}
		}
		h.spentUntil[firm] = min(max(h.spentUntil[firm], now)+cost, now+2*allowancePart*allowanceBurst)
	}
	for _, firm := range h.delayed {
		h.spentUntil[firm] -= cost
	}
	h.delaying, h.delayed, h.pressedAt = h.delaying[:0], h.delayed[:0], now
}

func (h *lockHolders) end() {
	for _, o := range h.list {
		o.end()
	}
}

func (o *holder) giveWay(m *Member) {
	if o.ending == nil {
		o.ending = &ending{m: m, txn: o.txn}
	}
	o.ending.askToGiveWay()
}

func (o *holder) end() {
	if o.isOver = true; o.ending != nil {
		o.ending.isOver = true
	}
}
