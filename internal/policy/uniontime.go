package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

const (
	// A firm's first keepersEach servers are timekeepers. They share firmWeight, which any number of them divides.
	keepersEach, firmWeight = 4, 12
	// unheard is below every offset.
	unheard = offset(math.MinInt64 / 4)
)

// A UnionClock keeps the union's time, from which revisions come (journal/the-unions-time.md).
//
// That time runs by the server's timer, and goes on after a restart from where it stood. So it needs no wall clock, and setting one back changes nothing.
// A server *announces* a later time only if most firms' clocks have passed it, or more firms announce it than can be rogues.
// It *agrees* to a time that so many announce, since all who hear them will soon have it too.
// One that is not heard counts as early, so no absence or cut can take the time ahead. suretime.go says when it is fit for writes.
type UnionClock struct {
	keepers      []timekeeper
	drainers     []*charter.Member
	self         charter.ID
	peers        *Peers
	half, rogues int // the weights of half of the firms, and of as many as may be rogues

	announced, agreed offset
	at                time.Duration // when those were worked out
	isBorneOut        bool
	doubt             time.Duration
	isConfirmed       bool // most clocks have been heard not to be ahead
	isNew             bool // the server had kept no time
	listensUntil      time.Duration

	attendance
	wasSure    bool // at any time since it started
	isSure     bool
	kept, used reference.Time
	vouched    reference.Time // like used, but it stands still while too few are sure for a write without this server
	waitsUntil time.Duration  // after a pause or a small fall

	// What only this server announces is given up at each review, for the highest offset that was borne out since the one before.
	highest    offset
	reviewedAt time.Duration
	// recent has the lowest agreed offset of each of the last pings' intervals, which together cover [SpreadsWithin].
	recent [SpreadsWithin/PingEvery + 1]offset
}

// An offset is a time less the server's timer. So it stays the same while both run.
type offset time.Duration

func offsetOf(t reference.Time, now time.Duration) offset { return offset(time.Duration(t) - now) }

func (o offset) at(now time.Duration) reference.Time {
	return reference.Time(min(max(time.Duration(o)+now, 1), reference.EndOfTime-1))
}

type timekeeper struct {
	peer   *Peer // nil for this server
	firm   charter.Firm
	weight int
	shows  offset
}

// Resume begins with the time that the server had when it last synced, or 0.
func (u *UnionClock) Resume(kept reference.Time, now time.Duration) {
	o := offsetOf(kept, now)
	u.announced, u.agreed, u.kept, u.used = o, o, kept, kept
	u.takeAsSpread()
	u.highest, u.reviewedAt, u.isNew, u.listensUntil = o, now, kept == 0, now+SpreadsWithin
	if u.isNew {
		u.listensUntil = now + firstTimeWithin
	} else {
		u.used += reference.Time(ClockLead)
	}
}

// Follow has a server watch the timekeepers of a charter.
func (u *UnionClock) Follow(c *charter.Charter, self charter.ID, peers *Peers, now time.Duration) {
	u.drainers, u.self, u.peers = nil, self, peers
	var chosen []charter.ID
	counts := map[charter.Firm]int{}
	for _, id := range c.Servers() {
		if m := c.Member(id); m.Standing == charter.Active && counts[m.Firm] < keepersEach {
			counts[m.Firm]++
			chosen = append(chosen, id)
		} else if m.Standing == charter.Draining {
			u.drainers = append(u.drainers, m)
		} else if m.Standing == charter.Active && !u.wasSure && !u.isNew {
			u.used = max(u.used, u.kept+reference.Time(outlivedBy))
		}
	}
	firms := max(len(counts), charter.Seats+1)
	u.keepers, u.half, u.rogues = nil, firms*firmWeight/2, (firms-1)/3*firmWeight
	for _, id := range chosen {
		k := timekeeper{firm: c.Member(id).Firm, weight: firmWeight / counts[c.Member(id).Firm]}
		if id != self {
			k.peer = peers.Watch(id, now)
		}
		u.keepers = append(u.keepers, k)
	}
}

// A Reading is what a [UnionClock] shows at one moment.
type Reading struct {
	TimeReport
	// Agreed is the time that it gives entries. Unless that IsBorneOut by those who are heard now, a server that has restarted may lack it.
	Agreed     reference.Time
	IsBorneOut bool
	// IsListening says that the server may be about to hear of a later time, as it has only just started or woken, or its time has fallen a little.
	IsListening bool
	// Spread is a time to which every server that hears the timekeepers agrees by now.
	Spread reference.Time
	// Doubt is by how much the time may yet leap because the union was down: two firms' clocks are so far ahead, and no majority has gainsaid them.
	Doubt time.Duration
	// ToKeep is the time that [UnionClock.Resume] must get after a restart.
	ToKeep reference.Time
}

// Read takes the server's wall clock and timer. Call it several times a second.
func (u *UnionClock) Read(wall reference.Time, now time.Duration) Reading {
	if now-u.at >= reckonEvery {
		u.reckon(offsetOf(wall, now), now)
	}
	if u.isSure {
		if u.used = u.agreed.at(now); u.isWitnessed {
			u.vouched = u.used
		}
	}
	return Reading{
		TimeReport: TimeReport{Announced: u.announced.at(now), Used: u.used, IsSure: u.isSure},
		Agreed:     u.agreed.at(now), IsBorneOut: u.isBorneOut, IsListening: now < max(u.listensUntil, u.waitsUntil),
		Spread: slices.Min(u.recent[:]).at(now + negligibleStep), Doubt: u.doubt, ToKeep: u.toKeep(now),
	}
}

func (u *UnionClock) reckon(wall offset, now time.Duration) {
	hasPaused := now-u.at > SpreadsWithin
	if hasPaused && u.isSure && u.at >= u.waitsUntil { // not twice in a row, or a starved server would never lead
		u.waitsUntil = now + 2*PingEvery
	}
	u.attend(now)

	u.rank(wall, now, func(p *Peer) offset { return offsetOf(p.Clock(now), now) })
	byClocks, byTwoFirms, mostAreAt := u.reachedBy(u.half), u.reachedBy(firmWeight), u.reachedBy(u.heard()-u.half-1)
	if u.mayBeSplit && !u.isAmongOlder {
		byClocks = min(byClocks, u.latestSure)
	}
	// A server that restarts among few others takes the time from one that is sure, as far as three firms' clocks make that likely.
	byThreeFirms := min(u.reachedIn(charter.Seats)+offset(ConfirmedWithin), u.latestSure)

	// What is announced comes back. So nothing is allowed here for a ping's lateness, or servers could drive each other on.
	u.rankWithDrainers(u.announced, now, func(p *Peer) offset { return u.announcedBy(p, p.announced, now) })
	if u.isConfirmed || now < u.listensUntil || byThreeFirms > max(u.announced, u.reachedIn(2))+offset(shortOutage) {
		byThreeFirms = unheard
	}
	borneOut := max(byClocks, byThreeFirms, u.reachedBy(u.rogues)-offset(leak))
	u.announced, u.highest = max(u.announced, borneOut), max(u.highest, borneOut)
	if u.mayBeSplit || hasPaused { // cut off or paused, it cannot tell what is borne out
		u.highest, u.reviewedAt = u.announced, now
	} else if now-u.reviewedAt >= reviewEvery {
		u.announced, u.highest, u.reviewedAt = u.highest, borneOut, now
	}

	u.rankWithDrainers(u.announced, now, func(p *Peer) offset { return u.announcedBy(p, offsetOf(p.Time(now), now), now) })
	u.agree(min(u.announced, u.reachedBy(u.rogues)), now)
	u.confirm(byClocks != unheard && mostAreAt <= u.agreed+offset(ConfirmedWithin), byTwoFirms)
	if u.isConfirmed && !slices.ContainsFunc(u.keepers, func(k timekeeper) bool { return k.shows == unheard }) {
		u.listensUntil = 0
	}
	if !u.isSure && u.canBeSure(byClocks, now) {
		u.isSure, u.wasSure, u.vouched = true, true, u.agreed.at(now)
	}

	if now/PingEvery != u.at/PingEvery {
		copy(u.recent[1:], u.recent[:])
		u.recent[0] = u.agreed
	}
	u.at, u.recent[0] = now, min(u.recent[0], u.agreed)
}

func (u *UnionClock) takeAsSpread() {
	for i := range u.recent {
		u.recent[i] = u.agreed
	}
}

// confirm ends all doubt once most clocks are not ahead, since the timer shows from then on that the union has not been down.
func (u *UnionClock) confirm(isConfirmed bool, byTwoFirms offset) {
	switch {
	case u.isConfirmed:
	case !isConfirmed:
		u.doubt = time.Duration(max(byTwoFirms, u.agreed) - u.agreed)
	default:
		u.isConfirmed, u.doubt = true, 0
		if u.isNew && (u.latestSure == unheard || u.agreed <= u.latestSure+offset(usualSkew)) { // its first time is no leap
			u.takeAsSpread()
		}
		if u.isNew {
			u.listensUntil -= firstTimeWithin - SpreadsWithin
		}
	}
}

// announcedBy returns an offset that a peer has announced. An older build has only its clock, which bears out a time that is announced, but no later one.
func (u *UnionClock) announcedBy(p *Peer, announced offset, now time.Duration) offset {
	if p.keepsTime {
		return announced
	}
	return min(max(u.announced, u.latestAnnounced), offsetOf(p.Clock(now), now))
}

// rank sorts the timekeepers by what they show, the latest first.
func (u *UnionClock) rank(own offset, now time.Duration, shows func(*Peer) offset) {
	for i := range u.keepers {
		switch k := &u.keepers[i]; {
		case k.peer == nil:
			k.shows = own
		case !k.peer.showsTime(now):
			k.shows = unheard
		default:
			k.shows = shows(k.peer)
		}
	}
	slices.SortFunc(u.keepers, latestFirst)
}

func latestFirst(a, b timekeeper) int { return cmp.Compare(b.shows, a.shows) }

// rankWithDrainers lets a draining server speak for its firm's timekeepers, which may be new and have yet to learn the time.
func (u *UnionClock) rankWithDrainers(own offset, now time.Duration, shows func(*Peer) offset) {
	u.rank(own, now, shows)
	for _, d := range u.heardDrainers(own, now, shows) {
		for i, k := range u.keepers {
			if k.firm == d.firm {
				u.keepers[i].shows = max(k.shows, d.shows)
			}
		}
	}
	slices.SortFunc(u.keepers, latestFirst)
}

// heardDrainers leaves out the silent, since one that has drained may stay down for good.
func (u *UnionClock) heardDrainers(own offset, now time.Duration, shows func(*Peer) offset) (heard []timekeeper) {
	for _, m := range u.drainers {
		if m.ID == u.self {
			heard = append(heard, timekeeper{firm: m.Firm, shows: own})
		} else if p := u.peers.Find(m.ID); p != nil && p.showsTime(now) {
			heard = append(heard, timekeeper{peer: p, firm: m.Firm, shows: shows(p)})
		}
	}
	return heard
}

// reachedBy returns the highest offset that over some weight of the ranked timekeepers has reached.
func (u *UnionClock) reachedBy(weight int) offset {
	for _, k := range u.keepers {
		if weight -= k.weight; weight < 0 {
			return k.shows
		}
	}
	return unheard
}

// reachedIn is like reachedBy for so many firms, but any one timekeeper speaks for its firm.
func (u *UnionClock) reachedIn(count int) offset {
	firms := make([]charter.Firm, 0, charter.Seats)
	for _, k := range u.keepers {
		if !slices.Contains(firms, k.firm) {
			firms = append(firms, k.firm)
		}
		if len(firms) == count {
			return k.shows
		}
	}
	return unheard
}

func (u *UnionClock) heard() int {
	return u.weightOf(func(k timekeeper) bool { return k.shows != unheard })
}
