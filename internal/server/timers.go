package server

import "time"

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

// A replica that its leader leaves out: steer.go.
const (
	leftOutAfter = 10 * time.Second
	// takeOverEvery is longer than faultsForgotten, so a rogue that only pretends
	// cannot make one honest replica a nuisance to the other.
	takeOverEvery = faultsForgotten + 5*time.Second
)

// maxReopenWait bounds the time between two blank openings: opening.go.
const maxReopenWait = time.Minute

// Nuisances: nuisance.go.
const (
	minIgnored, maxIgnored = 10 * time.Second, 10 * time.Minute
	heedAfter              = 3 * time.Second // without a leader
	servesAfter            = 2 * time.Second // as leader
	faultsForgotten        = 30 * time.Second
	relayEvery             = 500 * time.Millisecond
	rationFor, rationEvery = 5 * time.Second, 30 * time.Second
)
