package server

import (
	"time"
)

// TickEvery is how often a Node needs Tick.
const TickEvery = 50 * time.Millisecond

// Feeds: feeding.go.
const (
	lazyFeed = 250 * time.Millisecond
	// markAfter is how long a stream's end may go unsigned to a witness.
	markAfter = 700 * time.Millisecond
	// The third replica's messages are inlined for between these times.
	minInline, maxInline = 250 * time.Millisecond, 8 * time.Second
	// Feeding again reads a whole segment, however little is asked for.
	refeedEvery = 80 * time.Millisecond
)

// A replica that its leader leaves out: leftout.go.
const (
	leftOutAfter = 10 * time.Second
	// returningFor is how long a server that is back may be behind because its shards catch up in turn.
	returningFor = 30 * time.Second
	// takeOverEvery is longer than faultsForgotten, so a rogue that only pretends
	// cannot make one honest replica a nuisance to the other.
	takeOverEvery = faultsForgotten + 5*time.Second
	// passedOverFor is how long the old leader then gets no vote.
	passedOverFor = 30 * time.Second
)

// minElectionPause is the first pause in the elections on a long tail: tails.go.
const minElectionPause = 10 * time.Second

// Pairing off: pairing.go.
const (
	// shortestTurn is seat 0's. Two seats' turns overlap by at least half of it, which is longer than the wait between two campaigns.
	shortestTurn = 5 * time.Second
	// allTurns is a round of seat 2's. If a term lasts so long with no leader, nobody is spoiling elections.
	allTurns = 8 * shortestTurn
	// A leader serves unless a relayed call has waited for overdueAfter. Its term has not ended early once it has served for lastingTerm.
	overdueAfter, lastingTerm = time.Second, 10 * time.Second
)

// maxReopenWait bounds the time between two blank openings: opening.go.
const maxReopenWait = time.Minute

// answerLasts is how long a holder's word that it has the records counts: keeping.go.
const answerLasts = 5 * time.Second

// Nuisances, relays and rationing: nuisance.go, relays.go and rationing.go.
const (
	minIgnored, maxIgnored = 10 * time.Second, 10 * time.Minute
	heedAfter              = 3 * time.Second // without a leader
	servesAfter            = 2 * time.Second // as leader
	faultsForgotten        = 30 * time.Second
	// A peer that is ignored may end a term this often, in order to follow. A shard is idle once it has had no call for idleAfter.
	readmitEvery, idleReadmitEvery, idleAfter = 45 * time.Second, 3 * time.Second, 5 * time.Second
	relayEvery                                = 500 * time.Millisecond
	rationFor, rationEvery                    = 5 * time.Second, 30 * time.Second
	quickFetch                                = 1500 * time.Millisecond
	settleFor                                 = 500 * time.Millisecond
)

// Pings: peers.go.
const (
	pingEvery = 200 * time.Millisecond
	// quietPingEvery is for a server with nothing else to wake up for.
	quietPingEvery = 400 * time.Millisecond
	// A server pings every activePingEvery until activeFor after its last step. It is then given up as a
	// leader after silentAfter, if it has been regular. A long gap is forgotten in gapFades times its length.
	activePingEvery, activeFor = 100 * time.Millisecond, 2 * time.Second
	silentAfter                = 450 * time.Millisecond
	gapFades                   = 32
	deadAfter                  = 1100 * time.Millisecond
	forgetAfter                = 30 * time.Second
)

// A witness that skips: returning.go.
const (
	closeEvery    = 2 * time.Second
	certifyWithin = 500 * time.Millisecond
)

// Elections and resending: steer.go.
const (
	resendAfter     = 150 * time.Millisecond // a follower has made no progress
	reofferAfter    = 600 * time.Millisecond // and still none, so it may await a snapshot
	commitAfter     = time.Second            // a follower lacks only the commit index, which the next append would bring
	heartbeatGap    = 100 * time.Millisecond // between ticks while requests wait in vain
	campaignStep    = 200 * time.Millisecond // between the seats' first attempts
	maxWait         = 1500 * time.Millisecond
	hastenEvery     = 10 * time.Second // by one peer's requests to join
	steadyFor       = 2 * time.Second  // before a returned server is handed leadership
	transferEvery   = 4 * time.Second
	maxTransferWait = 32 * time.Second
	deposeAfter     = 3 * time.Second // time for a returned server to clear itself
	maxDeposeWait   = 5 * time.Minute
	steppedDownFor  = time.Second     // longer than a hand-over takes
	slowMove        = 2 * time.Second // since its mark; the leaver is then sent entries again
	desperate       = 5 * time.Second // without a leader; then even a suspect will do
)

// Waits that follow the round trip: roundtrips.go.
const (
	maxRoundTrip = 3 * time.Second  // the slowest answer that they allow for
	timedFor     = 4 * maxRoundTrip // how long a measure counts
	// Once a shard has had no leader for patientAfter, its elections wait for a slow peer too:
	// for allowanceBurst at a stretch, and for one part in allowanceShare of the time.
	patientAfter, allowanceBurst, allowanceShare = 2 * time.Second, 15 * time.Second, 3
)

// Stopping: leave.go.
const (
	passLeadEvery = 400 * time.Millisecond
	// lingerFor is time for the clients of the last shard to be told where it went.
	lingerFor = 200 * time.Millisecond
	maxLeave  = 3 * time.Second
)

// Pacing by the audit: pace.go.
const (
	// quietAfter a step, all that follows from it by the clock has been done.
	quietAfter = 3 * time.Second
	// A server is behind when it has had feeds to replay for so long without a break.
	behindAfter = 200 * time.Millisecond
	// One firm's word that it is behind may be a lie, or a feeble machine's. It is
	// heeded for about heedFor at a stretch, and for one part in heedShare of the time.
	heedFor   = 2 * time.Second
	heedShare = 5
)

// Batching: drive.go.
const (
	// The batch interval lies between these, by the machine's load.
	shortestInterval, longestInterval = 500 * time.Microsecond, 12 * time.Millisecond
	// A busy shard has it no longer than hurriedInterval, until it has been calm for longer than its writes are ever rationed.
	hurriedInterval, hurriedFor = time.Millisecond, rationFor + time.Second
	// calmFor is how long a server goes on batching after its last busy seal.
	calmFor = 56 * time.Millisecond
	// An unfinished audit gets, between two seals, a quarter of the time for which it has
	// been unfinished, up to auditFirst. If two firms' streams wait that long, it also shuts out most requests.
	auditFirst = 20 * time.Millisecond
	// requestsTurn is how long requests are taken in before other servers' frames are looked at again.
	requestsTurn = 2 * time.Millisecond
)

// maxProposalWait is well short of the time after which a client tries elsewhere. A call
// that has waited so long in the proposal queue goes to the reference, to be refused.
const maxProposalWait = 250 * time.Millisecond

// Snapshots: snapshot.go.
const (
	askAgainAfter = 2 * time.Second
	maxSupplyLate = 10 * time.Second       // behind slowestSupply
	refillBurst   = 200 * time.Millisecond // of unused allowance that may be saved up
	// placeKeptFor is how long a snapshot that is no longer asked for keeps others waiting.
	placeKeptFor = 3 * time.Second
	// resumeWithin is how long after a start a half-fetched snapshot waits to be offered again.
	resumeWithin = 10 * time.Minute
)

// historyYieldsFor is the longest that a shard's versions wait for other shards to catch up: history.go.
const historyYieldsFor = time.Minute

// A peer that had no versions to give is asked again after between these times: history.go.
const minVersionsPause, maxVersionsPause = 500 * time.Millisecond, 15 * time.Second

// maxSalvagePause is the longest between two searches of a server for versions behind a missing stretch: salvaging.go.
const maxSalvagePause = 10 * time.Minute

// versionsLostAfter is how long both peers must have lacked a version before no receipt waits for it: history.go.
// Each has been asked again by then.
const versionsLostAfter = maxVersionsPause + answerLasts

// pageLasts is how long a walk along versions counts as getting on, after a full page of them: yielding.go.
const pageLasts = 20 * time.Second

// How long things are kept, and how often they are dropped.
const (
	builtFor        = 8 * time.Second // a segment that was built for one witness
	recentFor       = 3 * time.Second // an answer to a challenge
	dropValuesEvery = 10 * time.Second
)

// dragsAfter is how long a move may take before others are tried as well, or instead.
const dragsAfter = 10 * time.Minute

// Listings and exports: pages.go.
const (
	// pageAskLasts is how long an ask may wait. By then its sender has asked the other replicas too.
	pageAskLasts = 8 * time.Second
	// longPageRest lets an export go on however busy the machine is.
	longPageRest = 400 * time.Millisecond
)

// For hasteLasts after the charter has changed, a handover is asked for every hastyAskEvery.
const (
	hasteLasts    = time.Second
	hastyAskEvery = 2 * TickEvery
)
