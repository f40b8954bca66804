package witness

import "time"

// When a replay is stuck. The first of each pair is for when a message waits, and so perhaps the
// shard. The second is longer than the third replica may hold back the feed that this one points into.
const (
	feedAskSoon, feedAskLater = 20 * time.Millisecond, 500 * time.Millisecond
	// feedAskEvery is the least time between two requests for the same part of a feed.
	// It doubles up to maxFeedAskWait.
	feedAskEvery, maxFeedAskWait = 100 * time.Millisecond, time.Second
	// segmentAfter is how long answers to requests for the feed may get nowhere.
	segmentAfter = 1500 * time.Millisecond
	// awayAfter is how long a verified log has stood still when its witness counts as having been away.
	awayAfter = 5 * time.Second
	// markWithin is how soon a server that is back in touch shows the end of its stream.
	markWithin = time.Second
	// thirdAwayAfter is how much later than one peer a server that starts expects to hear the other.
	thirdAwayAfter = 200 * time.Millisecond
	// idleSegmentEvery is the least time between segments that the shard is not waiting for,
	// and after one that was of no use.
	idleSegmentEvery = 2 * time.Second
	// snapshotSegmentEvery is the same while the records that the last one lacked are being fetched.
	snapshotSegmentEvery = 4 * time.Second
	// longestTurn bounds a shard's turn to catch up, or a rogue would never let it end. One that is cut
	// short has been in vain, so this is ample for a snapshot of some minutes' writes on a full machine.
	longestTurn = 10 * time.Second
	// Each new stream costs a segment. A server that keeps opening them waits longer each
	// time, up to maxNewStreamWait, until it has opened none for newStreamsForgotten.
	minNewStreamWait, maxNewStreamWait = 50 * time.Millisecond, 2 * time.Second
	newStreamsForgotten                = 10 * time.Second
)

const (
	// messageLife is how long a message waits to be verified. By then its sender has repeated it.
	messageLife = 5 * time.Second
	// slowMessageLife is the same while segments are being asked for.
	slowMessageLife = 15 * time.Second
	// outputLife is how long a message is kept for feeds to point to.
	outputLife = 4 * time.Second
	// straysEvery is the least time between two searches for a stray to challenge for.
	straysEvery = 250 * time.Millisecond
	// traceWithin is how long a server has to show where its strays come from, in all, before it is suspected.
	traceWithin = 20 * time.Second
	// reportStrayAfter is how long a stray waits before the other witness is asked to compare it.
	reportStrayAfter = 10 * time.Second
	// strayWait is how long an authenticator from off the followed stream waits, in case catching up reaches it.
	strayWait = 1500 * time.Millisecond
	// postponedStrayWait is the same for one that the replay is on its way to. Its server could drag that out for ever.
	postponedStrayWait = 30 * time.Second
	// postponedReturn is how long a client is given to report again the receipts that were put off: several of its rounds.
	postponedReturn = 15 * time.Second
	// overdueEvery is the least time between two challenges for strays that the replay is on its way to.
	overdueEvery = 15 * time.Second
	// accuseEvery is the time between attempts at a proof, which may need a root that is not here yet.
	accuseEvery = time.Second
)

const (
	// choresEvery is how often an audit looks for what has expired, and stores what has changed.
	choresEvery = time.Second
	// saveEvery is how often a verified log that has only grown is stored, which frees the journal.
	saveEvery = 5 * time.Second
	// linksFor is how long verified hashes stay in memory, for the reports that are to come.
	linksFor = 4 * time.Second
	// oldHashesFor is the same for hashes of older positions.
	oldHashesFor = time.Minute
	// replayFor is how long the replay of a server that has left the shard outlasts its last word.
	replayFor = 30 * time.Second
	// finishWithin is how long its next stream waits for the end of the last to be replayed.
	finishWithin = 10 * time.Second
	// swapEvery is how often two witnesses compare the streams that have moved, and maxSwapWait
	// how seldom if one does not answer.
	swapEvery, maxSwapWait = time.Second, 8 * time.Second
	// maxTickGap is the most that one tick adds to the time that this server has been in touch.
	maxTickGap = time.Second
	// spotEvery is the least time between two spot checks that one member asks for.
	spotEvery = time.Second
)

// Backfilling.
const (
	// backfillAfter is the longest that a gap waits for its shard to catch up with the present, and
	// backfillAfterTurns the longest for other shards that are in the queue to.
	backfillAfter, backfillAfterTurns = 10 * time.Second, 40 * time.Second
	// backfillEvery is the longest from one job to the next, unless they take over half of that.
	backfillEvery = 80 * time.Millisecond
	// backfillSaved is how much rest may be saved up. It is more than a tick, at which a rest ends.
	backfillSaved = 60 * time.Millisecond
)

// releaseSteps is in how many steps a retention's worth of history is released.
const releaseSteps = 8
