package checking

import "time"

// The timers of questions.
const (
	// Members are asked once in each doubtRound, about the answers that are doubtAfter old.
	doubtRound, doubtAfter = 250 * time.Millisecond, time.Second
	// While a question has waited longQueue, its server is asked for no direct read.
	longQueue = 2 * time.Second
	// A question is overdue once its server has sent nothing at all for silentFor, or after longestWait in any case.
	silentFor, longestWait = 3 * time.Second, 8 * time.Second
	// Its answer still counts until it is forgottenAfter old.
	forgottenAfter = 16 * time.Second
	// A server is asked about results from beside a stand-in at most once in confirmRound.
	// While none has run them, a shard asks about one each confirmAgain.
	confirmRound, confirmAgain = 500 * time.Millisecond, 4 * time.Second
	// A third member is asked for one page in each pageEvery, and lineEvery later for each of its lines.
	pageEvery, lineEvery = 50 * time.Millisecond, 250 * time.Microsecond
)

// The timers of hand-ins.
const (
	// What one server brings is handed in at one vouch each handInEvery, after a burst. Contradictions have such a pace of their own.
	handInEvery, handInBurst = 20 * time.Millisecond, 100
	// Of one server's answers that are most likely true, one is handed in each sampleEvery, after a burst. The rest are doubted.
	sampleEvery, sampleBurst = 500 * time.Millisecond, 64
	// At most one of a server's claims is handed in at once in each disputeEvery. The others wait for a round.
	disputeEvery = 500 * time.Millisecond
	// Hand-ins that nobody has judged are looked at once in each handInRound. Each is sent again at least every repeatEvery.
	handInRound, repeatEvery = time.Second, 16 * time.Second
)

// Bounds on what a queue holds and sends.
const (
	// mostDoubts are open at a time. Any more are handed in.
	mostDoubts = 1 << 17
	// A queue keeps mostUnconfirmed results, of about 1 KB each, and beyond that an even sample. It hands one in at most mostRefuted times.
	mostUnconfirmed, mostRefuted = 1 << 14, 3
	// Once waitingStrays of one server's vouches wait for their pace, its other strays are left unread, as if lost.
	// From half of that on, it is asked for no direct read.
	waitingStrays = 1024
	// A lane keeps keptStrays. The answers to the reads that were under way have room up to mostAnswers, there and in a backlog.
	keptStrays, mostAnswers = 1024, 4096
	// It keeps keptPages, or keptPageBytes of them, and beyond that an even sample.
	keptPages, keptPageBytes = 1024, 4 << 20
	// A claim may be large, and one proof is enough.
	keptDisputes = 16
	// In a round, a lane repeats earlyRepeats of the hand-ins that are merely late.
	earlyRepeats = 4
	// In a lane that is nearly full, a hand-in makes room once it has been sent again oftenOffered times to witnesses that were in reach.
	oftenOffered = 2
)
