package docket

import "time"

// The package's timers. None bears on guilt.
const (
	// gossipEvery is how often a member lists its evidence to the next server in turn.
	gossipEvery = time.Second
	// pullEvery is how often one firm's members may be asked for evidence.
	pullEvery = 200 * time.Millisecond
	// deliverEvery is how often an open demand is sent to its server again.
	deliverEvery = 2 * time.Second
	// relaysApart is the longest time between two calls on witnesses, in units of the charter's patience.
	relaysApart = 2
	// summonEvery is how often a member may summon one server.
	summonEvery = 5 * time.Second
	// settledFor is how long a demand that was answered is not pulled again.
	settledFor = time.Minute
	// longestTick is the most that one tick counts as waiting, so that a member's own pause makes it suspect nobody.
	longestTick = 250 * time.Millisecond
	// showingTakes is how many times the charter's patience a server has to show a ledger, once it has acknowledged the challenge.
	showingTakes = 4
	// byteTakes paces the files that go to one firm, at 16 MB a second after a burst of supplyBurst.
	byteTakes, supplyBurst = 62 * time.Nanosecond, time.Second
)

// Bounds on what others can make a member hold.
const (
	mostLosses   = 4        // of one server
	mostCleared  = 32       // challenges that were answered late
	mostWanted   = 64       // topics in one request
	mostWaiting  = 256      // files of one firm that wait to be judged
	waitingBytes = 20 << 20 // and their bytes
	mostDemands  = 4        // that are open on one server, with one charge, and by one firm
	mostAskers   = 16       // to whom the answer to one demand is passed back
	relays       = 2        // outside witnesses that are asked at a time
)
