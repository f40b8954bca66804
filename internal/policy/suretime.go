package policy

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// A server is *sure* of the union's time if it knows that no write anywhere has been answered with a later one. Only then does it order writes.
// No wall clock can show that, since any may be slow. So each server tells the latest time that it may have *used*, and keeps that across a restart.
//
//   - A write takes servers of three firms. So a server becomes sure once fewer firms than that are unheard or have used a later time, or on the word of those that are sure.
//   - While the unheard are enough to serve on their own, the union may be *split*. Both sides then go by their timers, and neither leaps or falls back.
//   - Otherwise the time follows those who are heard, and a server whose time falls must become sure again.
//
// journal/bug-w3300-first-back-after-an-outage.md has the cost and the limits.

// A TimeReport is what a ping says of the union's time.
type TimeReport struct {
	// Announced is the time that the server tells others, and up to which it takes entries.
	Announced reference.Time
	// Used is the latest that it may have vouched for.
	Used   reference.Time
	IsSure bool
}

// toKeep leaves out the margin that a start adds to the used time. The next start announces what is kept, so restarts would drive the time ahead.
func (u *UnionClock) toKeep(now time.Duration) reference.Time {
	if u.wasSure {
		return max(u.announced.at(now), u.used)
	}
	return max(u.announced.at(now), u.kept, u.vouched)
}

// Use notes the time of an entry that the server makes or takes. A rogue leader cannot make it claim more than it announces.
func (u *UnionClock) Use(t reference.Time, now time.Duration) {
	if u.isNew && !u.wasSure { // it goes on showing that it has no record
		return
	}
	u.vouched = max(u.vouched, min(t, u.announced.at(now)))
	u.used = max(u.used, u.vouched)
}

// An attendance is what follows from who is heard, and who of those is sure.
type attendance struct {
	lacksMany  bool // more than the rogues' weight is not heard
	mayBeSplit bool
	lackedAt   time.Duration // when the unheard were last enough to serve
	// A server that starts among older builds has nothing but clocks to go by, like them.
	isAmongOlder                bool
	latestSure, latestAnnounced offset
	manyAreSure                 bool // more than the rogues' weight
	isWitnessed                 bool // three firms' timekeepers are sure, and so would tell of this time after an outage, or are older
}

func (u *UnionClock) attend(now time.Duration) {
	u.rankUsed(now)
	var lacksSome bool
	if u.lacksMany, lacksSome = u.lacksSince(0); lacksSome {
		u.lackedAt = now
	}
	// One that was cut off a moment ago still seems to be heard. So it takes a further ping of each to end a split.
	_, u.mayBeSplit = u.lacksSince(u.lackedAt)

	isOlder := func(k timekeeper) bool { return k.shows != unheard && k.peer != nil && !k.peer.keepsTime }
	isSure := func(k timekeeper) bool {
		return k.peer == nil && u.isSure || k.peer != nil && k.shows != unheard && k.peer.isSure
	}
	u.latestSure, u.latestAnnounced = unheard, unheard
	for _, k := range u.keepers {
		if k.shows != unheard && k.peer != nil && k.peer.keepsTime {
			u.latestAnnounced = max(u.latestAnnounced, k.peer.announced)
		}
		if isSure(k) {
			u.latestSure = max(u.latestSure, k.shows)
		}
	}
	u.isAmongOlder = !u.wasSure && u.latestSure == unheard && u.areFirms(2, isOlder)
	u.manyAreSure = u.weightOf(isSure) > u.rogues
	u.isWitnessed = u.areFirms(charter.Seats, func(k timekeeper) bool { return isSure(k) || isOlder(k) })
}

// lacksSince judges the ranked timekeepers that have not been heard since some time.
func (u *UnionClock) lacksSince(since time.Duration) (overRogues, enoughToServe bool) {
	isLacking := func(k timekeeper) bool { return k.shows == unheard || k.peer != nil && k.peer.heard < since }
	overRogues = u.weightOf(isLacking) > u.rogues
	return overRogues, overRogues || u.areFirms(charter.Seats, isLacking)
}

func (u *UnionClock) weightOf(is func(timekeeper) bool) (weight int) {
	for _, k := range u.keepers {
		if is(k) {
			weight += k.weight
		}
	}
	return weight
}

func (u *UnionClock) rankUsed(now time.Duration) {
	u.rank(offsetOf(u.used, now), now, func(p *Peer) offset { return p.used })
}

// agree takes the time that the timekeepers who are heard bear out, unless others may be going on with a later one.
func (u *UnionClock) agree(to offset, now time.Duration) {
	if u.isBorneOut = to != unheard; !u.isBorneOut {
		return
	}
	switch fall := time.Duration(u.agreed - to); {
	case !u.isSure || fall <= 0:
	case u.mayBeSplit && (fall > usualSkew || !u.manyAreSure):
		u.isBorneOut = fall <= usualSkew
		return
	case fall > usualSkew:
		u.isSure, u.used = false, min(u.used, u.vouched+reference.Time(outlivedBy))
	case fall > negligibleStep:
		u.waitsUntil = max(u.waitsUntil, now+fall)
	}
	u.agreed = to
}

// canBeSure reports whether what is heard now shows that no write has a later time than the agreed one.
func (u *UnionClock) canBeSure(byClocks offset, now time.Duration) bool {
	limit := u.agreed + offset(negligibleStep)
	if !u.isBorneOut || u.lacksMany && offsetOf(u.used, now) > limit {
		return false
	}
	u.rankUsed(now)
	mayBeLater := func(k timekeeper) bool { return k.shows == unheard || k.shows > limit }
	drainers := u.heardDrainers(offsetOf(u.used, now), now, func(p *Peer) offset { return p.used })
	assures := func(k timekeeper) bool {
		return k.peer != nil && !mayBeLater(k) && (k.peer.isSure || !k.peer.keepsTime && u.isConfirmed && u.isAmongOlder)
	}
	isAboutToLeap := byClocks > u.agreed+offset(usualSkew)
	// One that is sure of a later time may not yet have noticed who is gone. A rogue could claim that for ever.
	mayStillServe := now-u.lackedAt < outlivedBy && u.latestSure > u.agreed+offset(reckonEvery)
	// An empty disk has no record. It counts only if the clocks show no outage that the kept times may have missed.
	showsOutage := u.doubt > ConfirmedWithin && u.agreed > byClocks+offset(usualSkew)
	mayHaveServed := func(k timekeeper) bool {
		return mayBeLater(k) || showsOutage && (k.peer == nil || k.peer.keepsTime) && k.shows.at(now) < reference.Time(time.Hour)
	}
	isAssured := u.areFirms(2, assures) || u.areFirms(1, assures) && u.doubt <= ConfirmedWithin // a rogue's word is not enough against the clocks
	return isAssured || !u.mayBeSplit && !isAboutToLeap && !mayStillServe && !u.areFirms(charter.Seats, mayHaveServed, drainers...)
}

// areFirms reports whether so many firms each have a timekeeper of some kind.
func (u *UnionClock) areFirms(count int, is func(timekeeper) bool, others ...timekeeper) bool {
	firms := make([]charter.Firm, 0, charter.Seats)
	for _, k := range append(slices.Clip(u.keepers), others...) {
		if len(firms) < count && is(k) && !slices.Contains(firms, k.firm) {
			firms = append(firms, k.firm)
		}
	}
	return len(firms) == count
}

// HearsEnough reports whether the last reading holds for every shard, whoever its members are.
func (u *UnionClock) HearsEnough() bool { return u.isWitnessed && u.isBorneOut && !u.lacksMany }

// IsSureBeside reports whether the last reading is fit for the writes of a shard with some member, which is nil for this server.
// One that hears few firms must heed its fellows: they may have come from the other side of a cut.
func (u *UnionClock) IsSureBeside(p *Peer, isDraining bool, now time.Duration) bool {
	if !u.isSure || !u.isWitnessed && !isDraining && !slices.ContainsFunc(u.keepers, func(k timekeeper) bool { return k.peer == p }) {
		return false
	}
	if p == nil || !p.keepsTime {
		return true
	}
	hasUsedLater := u.lacksMany && p.used > u.agreed+offset(reckonEvery)
	isUnknown := (!u.isBorneOut || u.lacksMany) && p.IsSilent(now) // it may return with any time
	return !hasUsedLater && !isUnknown && !u.IsLackedBy(p, now)
}

// IsLackedBy reports whether a peer is too far behind the agreed time to take entries with it, and may hear too few firms to catch up.
func (u *UnionClock) IsLackedBy(p *Peer, now time.Duration) bool {
	return !u.isBorneOut && u.agreed.at(now).Sub(p.Time(now)) > usualSkew
}

// Unheard lists the timekeepers that the server does not hear.
func (u *UnionClock) Unheard(now time.Duration) (ids []charter.ID) {
	for _, k := range u.keepers {
		if k.peer != nil && !k.peer.showsTime(now) {
			ids = append(ids, k.peer.ID)
		}
	}
	slices.Sort(ids)
	return ids
}
