package policy

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
)

// Peers is what one server knows of others at first hand, for all its shards together.
type Peers struct {
	FirmOf func(charter.ID) charter.Firm

	all          []*Peer
	byID         map[charter.ID]*Peer
	exposed      []charter.ID
	ticked, woke time.Duration
	heldUpTo     time.Duration                // the last tick that came [heldUp] late
	pauses       [pausesExcused]time.Duration // when the last ones ended, newest first
	usual        time.Duration                // the median delay from an entry to a vouch
	stall        time.Duration                // the longest recent wait that two firms have each caused
	queue        time.Duration                // see queues.go
	late         time.Duration                // the longest recent time between two ticks
	change       time.Duration                // see stutter.go
	hasNews      bool
}

// Watch returns what is known of a server, which is pinged from then on.
func (ps *Peers) Watch(id charter.ID, now time.Duration) *Peer {
	p := ps.byID[id]
	if p == nil {
		if ps.byID == nil {
			ps.byID = map[charter.ID]*Peer{}
		}
		p = &Peer{ID: id, peers: ps, heard: now, Exposed: slices.Contains(ps.exposed, id)}
		ps.all, ps.byID[id] = append(ps.all, p), p
	}
	return p
}

// Find returns what is known of a server, or nil if it is not watched.
func (ps *Peers) Find(id charter.ID) *Peer { return ps.byID[id] }

// IsExposed reports whether a server is, watched or not.
func (ps *Peers) IsExposed(id charter.ID) bool {
	return slices.Contains(ps.exposed, id) || ps.byID[id] != nil && ps.byID[id].Exposed
}

// Expose notes a proof against a server, whether or not that is watched yet.
func (ps *Peers) Expose(id charter.ID) {
	if ps.exposed = append(ps.exposed, id); ps.byID[id] != nil {
		ps.byID[id].Exposed = true
	}
}

// Closed notes that a connection to a server has broken, or was refused. That is no reason to watch one that is not watched yet.
func (ps *Peers) Closed(id charter.ID) {
	if p := ps.byID[id]; p != nil {
		p.closed = true
	}
}

// All returns the servers that are watched.
func (ps *Peers) All() []*Peer { return ps.all }

// Timeout returns how long another server may take over anything. It grows when all are slow, so that overload does not feed on itself.
func (ps *Peers) Timeout() time.Duration { return max(ps.pingTimeout(), timesStall*ps.queue) }

// pingTimeout is for what only pings show, which wait in no queue.
func (ps *Peers) pingTimeout() time.Duration {
	return min(max(leastTimeout, timesUsual*ps.usual, timesStall*ps.stall), mostTimeout)
}

// Waited returns how long this server has been waiting since some time, counting only from its own last pause.
//
// Attack: a peer keeps holding this server up with costly frames, so that no wait for it ever runs out.
// Defence: pauses restart one wait only so many times. The server has had a turn to read each peer's frames after every one of them.
func (ps *Peers) Waited(since, now time.Duration) time.Duration {
	switch {
	case ps.pauses[pausesExcused-1] > since:
		return now - since
	case now-ps.ticked > pause:
		return 0
	}
	return now - max(since, ps.woke)
}

// Wake restarts all waits, after a time in which this server has said nothing.
func (ps *Peers) Wake(now time.Duration) { ps.woke, ps.pauses = now, [pausesExcused]time.Duration{} }

// Tick adds up lag, and notices a pause. Call it several times within [PingEvery].
func (ps *Peers) Tick(now time.Duration) {
	passed := now - ps.ticked
	ps.late = max(faded(ps.late, passed, lateLasts), min(passed, leastTimeout))
	if passed > heldUp {
		ps.heldUpTo = now
	}
	ps.change = faded(ps.change, min(passed, pause), changeLasts)
	if ps.ticked = now; passed > pause {
		copy(ps.pauses[1:], ps.pauses[:])
		ps.woke, ps.pauses[0], passed = now, now, 0
	}
	var buf [32]time.Duration
	delays := buf[:0]
	ps.hasNews = false
	for _, p := range ps.all {
		seen := appearance{p.IsSilent(now), p.leaving, p.Exposed, p.LacksTime, p.Stutters(), p.meetings}
		ps.hasNews, p.seen = ps.hasNews || seen != p.seen, seen
		p.stall = faded(p.stall, passed, stallLasts)
		p.stalls.fade(passed)
		if p.following.isRecent(now) {
			delays = append(delays, p.following.delay)
		} else if p.leading.isRecent(now) {
			delays = append(delays, p.leading.delay)
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		ps.usual = delays[(len(delays)-1)/2]
	}
	ps.stall = ps.ofTwoFirms(func(p *Peer) time.Duration { return p.stall })
	ps.queue = ps.measureQueues(now)
	ps.compareStalls()
	from := max(leastLag, timesUsual*ps.usual, ps.Timeout()-leastTimeout)
	for _, p := range ps.all {
		p.following.addUp(now, passed, from, lagLimit)
		p.leading.addUp(now, passed, 2*from, 2*lagLimit)
	}
}

func faded(d, passed, lasts time.Duration) time.Duration {
	return d - time.Duration(float64(d)*float64(passed)/float64(lasts))
}

// HasPaused reports whether this server has itself been held up in the last few seconds, for long enough that all others seemed late.
func (ps *Peers) HasPaused() bool { return ps.late > heldUp }

// wasHeldUpSince reports whether that has happened since some time.
func (ps *Peers) wasHeldUpSince(since, now time.Duration) bool {
	return ps.heldUpTo > since || now-ps.ticked > heldUp
}

// HasNews reports whether the last Tick found that some server has come or gone, is leaving, exposed or late, or lacks the time.
func (ps *Peers) HasNews() bool { return ps.hasNews }

// An appearance is those facts about a peer on which its shards must act at once.
type appearance struct {
	isSilent, isLeaving, isExposed, lacksTime, stutters bool
	meetings                                            int
}

// ofTwoFirms returns the longest wait that servers of two firms have each caused, so that one rogue firm cannot raise it.
func (ps *Peers) ofTwoFirms(wait func(*Peer) time.Duration) (second time.Duration) {
	if len(ps.all) == 0 {
		return 0
	}
	worst := ps.FirmOf(slices.MaxFunc(ps.all, func(a, b *Peer) int { return cmp.Compare(wait(a), wait(b)) }).ID)
	for _, p := range ps.all {
		if ps.FirmOf(p.ID) != worst {
			second = max(second, wait(p))
		}
	}
	return second
}

// A Peer is what a server knows of one other.
type Peer struct {
	ID charter.ID
	// Exposed says that this server holds a proof against it, or has seen it contradict the rules.
	Exposed bool
	// LacksTime says that it had no interval of the union's time at its last ping.
	LacksTime bool

	peers              *Peers
	incarnation        chain.Incarnation
	seal               uint64
	sealedAt           time.Duration
	meetings           int
	met, restarted     lastTwo // when it was heard anew, and when as another process
	echo               echo
	heard              time.Duration
	respite            time.Duration // by which its next ping may be later than usual
	closed, leaving    bool
	following, leading lag           // of it as a follower, and as a leader
	stall              time.Duration // the longest recent wait for its ping or its vouch
	stalls             stalls
	seen               appearance // at the last tick
}

// Pinged notes a ping.
func (p *Peer) Pinged(now time.Duration, incarnation chain.Incarnation, leaving bool) {
	if p.IsSilent(now) || incarnation != p.incarnation {
		p.meetings++
		p.met.note(now)
	}
	if incarnation != p.incarnation && p.meetings > 1 {
		p.restarted.note(now)
	}
	if incarnation == p.incarnation && !p.closed {
		p.waited(now - p.heard - p.respite)
		p.pingWasLate(now, now-p.heard-p.respite-PingEvery)
	}
	p.heard, p.incarnation, p.leaving, p.closed, p.respite = now, incarnation, leaving, false, 0
}

// PingsSeldom notes that the ping which has just come is the last for [SeldomEvery].
func (p *Peer) PingsSeldom() { p.respite = SeldomEvery - PingEvery }

// Synced notes the number of the newest seal that it says it has synced, and how long it says that a sync takes.
func (p *Peer) Synced(now time.Duration, seal uint64, takes time.Duration) {
	p.admits(now, takes, slowSync)
	if seal != p.seal {
		p.seal, p.sealedAt = seal, now
	}
}

// Patience returns how long it may take over a vouch, a consent or a signature. A server whose seals and syncs go on is more
// likely busy than broken, and to take all its seats would make its peers busier. If it stays slow, its lag adds up.
func (p *Peer) Patience(now time.Duration) time.Duration {
	timeout := p.peers.Timeout()
	if p.peers.Waited(p.sealedAt, now) <= 2*timeout {
		return p.peers.MostPatience()
	}
	return timeout
}

// MostPatience returns the [Peer.Patience] with a server that seems busy.
func (ps *Peers) MostPatience() time.Duration { return ps.Timeout() + busyFor }

// Meetings counts how often it has been heard anew. What was sent to it before the last of those may be lost.
func (p *Peer) Meetings() int { return p.meetings }

// Incarnation returns that of its last ping.
func (p *Peer) Incarnation() chain.Incarnation { return p.incarnation }

// IsSilent reports whether its connection has closed, or no ping has come for a time-out.
func (p *Peer) IsSilent(now time.Duration) bool {
	return p.closed || p.peers.Waited(p.heard, now) > p.peers.pingTimeout()+pingSlack+p.respite
}

// IsLeaving reports whether its last ping announced a planned stop.
func (p *Peer) IsLeaving() bool { return p.leaving }

// Vouched notes how long it took, as a follower, to vouch for an entry.
func (p *Peer) Vouched(now, delay time.Duration) {
	p.following.measure(now, delay)
	p.waited(delay)
}

// Overdue notes that this server has given up waiting for it, though its pings come.
func (p *Peer) Overdue() { p.waited(p.peers.Timeout()) }

// waited notes a wait. One counts for at most a time-out, so that a single outage does not slow the next failover much.
func (p *Peer) waited(d time.Duration) { p.stall = max(p.stall, min(d, p.peers.pingTimeout())) }

// Settled notes how long it took, as a leader, to turn this server's vouch into a receipt.
func (p *Peer) Settled(now, delay time.Duration) { p.leading.measure(now, delay) }

// Excuse forgets its lag as a leader, of which it has named the cause.
func (p *Peer) Excuse() { p.leading = lag{} }

// LagsAsFollower reports whether its vouches have been slow for too long.
func (p *Peer) LagsAsFollower() bool { return p.following.sum > lagLimit }

// BeginsToLag reports whether they are slow now, and have been for a tenth of that.
func (p *Peer) BeginsToLag(now time.Duration) bool {
	return p.following.isRecent(now) && p.following.sum > lagLimit/10 && p.following.delay > leastLag/2
}

// HasLaggedLike reports whether its vouches have lately been slow for long, and at last took over half as long as another's do.
func (p *Peer) HasLaggedLike(other *Peer) bool {
	return p.following.sum > lagLimit/10 && 2*p.following.delay > other.following.delay
}

// LagsAsLeader reports whether its receipts have been twice as slow for twice as long. A leader on a slower machine
// expects less of the third member than this server does, and must still be the first to blame that one.
func (p *Peer) LagsAsLeader() bool { return p.leading.sum > 2*lagLimit }

// A lag is a running mean of some delay, and the sum of the time for which that has been too long.
type lag struct {
	delay, sum time.Duration
	until      time.Duration // for which the delay stands
}

func (l *lag) isRecent(now time.Duration) bool { return now < l.until }

func (l *lag) measure(now, delay time.Duration) {
	if !l.isRecent(now) {
		l.delay = delay
	}
	l.delay, l.until = l.delay+(delay-l.delay)/4, now+delayLasts
}

func (l *lag) addUp(now, passed, from, limit time.Duration) {
	l.sum = max(0, l.sum-passed/(lagWindow/lagLimit))
	if l.isRecent(now) && l.delay > from {
		l.sum = min(l.sum, limit) + passed
	}
}
