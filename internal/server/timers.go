package server

import "time"

// TickEvery is how often a [Node] must be ticked.
const TickEvery = 50 * time.Millisecond

// All servers tick and ping at the same moments of the wall clock. An idle one then hears its peers in one wake-up, and its
// shards' beats share seals and syncs (journal/idle-servers.md). A tick comes tickLag late, so that its peers' clocks have got there too.
const tickLag = 3 * time.Millisecond

// untilNext returns the time until the wall clock next shows a multiple of some period.
func untilNext(period time.Duration, wall time.Time) time.Duration {
	return wall.Truncate(period).Add(period).Sub(wall)
}

const (
	// pollEvery is how often a server asks each councillor for decisions, and leaves its newest seal there.
	pollEvery = 500 * time.Millisecond
	// startEvery is how often a server that is starting asks again for its seals.
	startEvery = 100 * time.Millisecond
	// A lease is renewed so many times before it would run out.
	renewalsInLease = 32
	// renewalGrace is how late a renewal may be before the server says so.
	renewalGrace = 3 * time.Second
	// A councillor's word that it can decide lasts for aliveFor.
	aliveFor = 4 * pollEvery
	// After a longPause, or when all its connections have closed within one, a server asks for its newest seal before it signs again.
	longPause = 2 * time.Second
	// clockJump is how far the wall clock may step before the incarnation ends.
	clockJump = time.Second
	// A server that has had no time for timelessFor says so, and again after each warnEvery. Councillors that all restart take less.
	timelessFor, warnEvery = 3 * time.Second, time.Minute
	// syncEvery is the longest that anything stays unsynced, even if nothing waits for it.
	syncEvery = time.Second
	// ageEvery is how often the newest writes may be made readable for the goroutines that supply other servers.
	ageEvery = 250 * time.Millisecond
	// leastLog is the least time for which the server's own log is kept. A witness finds there the vouches that prove a fork.
	leastLog = 10 * time.Minute
)

const (
	// What a batch may spend on filling and catching up lies between these.
	shortestSlice, longestSlice = 2 * time.Millisecond, 20 * time.Millisecond
	// calmFor is how long a server goes on batching after its last busy batch.
	calmFor = 56 * time.Millisecond
	// receiptsWithin bounds how long a backup waits for the receipts of the writes before it. That leaves time to replace a member.
	receiptsWithin = 5 * time.Second
	// leaveWithin bounds how long a planned stop waits for others to take the seats.
	leaveWithin = 5 * time.Second
	// spaceEvery is how often the disk's free space is read.
	spaceEvery = time.Second
)

const (
	// mostUnsynced is the bytes that may wait for a sync before the server takes no more calls.
	mostUnsynced = 32 << 20
)

// Making claims.
const (
	// It takes at most about claimSlice in one batch, and one part in claimShare of the server's goroutine after a burst of claimBurst.
	claimSlice, claimShare, claimBurst = 8 * time.Millisecond, 3, 50 * time.Millisecond
	// A page of at least fewestWarmed lines is warmed for warmFor after one whose walk took over slowLine for each. So many are warmed at once.
	fewestWarmed, warmingsAtOnce = 32, 2
	warmFor, slowLine            = 5 * time.Second, 40 * time.Microsecond
	// mostWarming is how long a page waits for that.
	mostWarming = 200 * time.Millisecond
	// gatherFor is how long the shards that are settled wait for the others of their ask.
	gatherFor = 25 * time.Millisecond
	// A read waits for a revision that is at most farthestAhead of the clock. An ask is forgotten after askFor.
	farthestAhead, askFor = time.Second, 3 * time.Second
	// A firm's asks hold at most about mostAskBytes. Each counts for askBytes, and each of its parts for partBytes, besides their keys.
	mostAskBytes, askBytes, partBytes = 4 << 20, 2 << 10, 256
	// Watchers share claims of up to about mostSharedBytes, for between sharedFor and twice that. So one that is a few steps late costs no more.
	mostSharedBytes, sharedFor = 16 << 20, 500 * time.Millisecond
)

// mostTicked bounds the shards that are ticked at once. Thousands that all complain in one batch would make this server seem dead too.
const mostTicked = 384

// About mostRestless of the restless shards are ticked at once, but for news of a peer and at a beat.
const mostRestless = 32
