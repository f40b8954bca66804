package rogue

import "slices"

// Honest is the order that ends any behaviour.
const Honest = "honest"

// How a behaviour must end.
const (
	Proven    = "proven"    // honest members hold a proof against the rogue
	Suspected = "suspected" // a challenge to it stands, unless it is proven
	Harmless  = "harmless"  // its shards go on serving, and nobody else is exposed or kept suspected
)

// A Behaviour is one way to cheat.
type Behaviour struct {
	Name, Summary string
	Ends          string // Proven, Suspected or Harmless
}

type script struct {
	Behaviour
	begin func(*Rogue) conduct
}

var scripts = []script{
	{Behaviour{"wrong-value", "answers one read with a value that nobody wrote, and signs its digest", Proven}, wrongValue},
	{Behaviour{"false-absent", "tells one reader that a key which exists does not", Proven}, falseAbsent},
	{Behaviour{"stale-read", "answers one read with an overwritten record; needs a key that is written twice and then read", Proven}, staleRead},
	{Behaviour{"false-expired", "applies one write, and tells its client that its session had closed", Proven}, falseExpired},
	{Behaviour{"lie-then-silent", "answers one read with a wrong value, and sends nothing after that", Proven}, lieThenSilent},
	{Behaviour{"lie-then-wipe", "answers one read with a wrong value, and starts again on an empty disk", Proven}, lieThenWipe},
	{Behaviour{"unreplicated-ack", "acknowledges one write that it sends to no follower", Proven}, unreplicatedAck},
	{Behaviour{"forged-write", "vouches that one write took effect whose value its client never signed", Proven}, forgedWrite},
	{Behaviour{"replayed-write", "vouches that one signed write took effect a second time", Proven}, replayedWrite},
	{Behaviour{"bad-checkpoint", "vouches for one checkpoint with a false state root", Proven}, badCheckpoint},
	{Behaviour{"mutate", "as a follower, vouches for random results of one entry", Proven}, mutate},
	{Behaviour{"fork", "shows its two followers a ledger each, and signs one index in both", Proven}, fork},
	{Behaviour{"fork-offset", "like fork, but never signs one index in both, and hides the entry at which they part", Proven}, forkOffset},
	{Behaviour{"fork-client", "gives one read its true result, from a ledger that nobody else sees", Proven}, forkClient},
	{Behaviour{"twin", "makes one seal twice, as a copy of its running process would", Proven}, twin},
	{Behaviour{"babble", "signs vouches and successors with random changes, for a few seconds", Proven}, babble},
	{Behaviour{"short-base", "has an epoch closed, and signs a base that lacks what it has vouched for", Proven}, shortBase},
	{Behaviour{"erase-shard", "signs successors that begin with an empty ledger, and gives them to its peers and the council", Proven}, eraseShard},
	{Behaviour{"late-vouch", "has an epoch closed, and vouches in it after signing its successor", Proven}, lateVouch},
	{Behaviour{"no-quorum-round", "has an epoch closed, and answers a read in it after it has ended", Proven}, noQuorumRound},
	{Behaviour{"closing-fork", "has an epoch closed, and gives each follower a last entry of its own just before", Proven}, closingFork},

	{Behaviour{"silent", "hears and sends nothing", Suspected}, silent},
	{Behaviour{"ignore-firm", "ignores the firm after its own in the charter, by whatever route it speaks", Suspected}, ignoreFirm},

	{Behaviour{"invented-snapshot", "answers one read from a ledger and a state root that never were", Proven}, inventedSnapshot},

	{Behaviour{"renege", "has epochs closed, lets a peer stop, and signs no successor", Harmless}, renege},
	{Behaviour{"longer-ledger", "has epochs closed, and offers a longer ledger whose last entry has a false time, charter or era", Harmless}, longerLedger},
	{Behaviour{"endless-ledger", "has many epochs closed at once, offers a ledger of hundreds of MiB in each, and supplies that", Harmless}, endlessLedger},
	{Behaviour{"heavy-offers", "sends its followers the largest entries, with a time for which they must wait an hour", Harmless}, heavyOffers},
	{Behaviour{"slander", "complains of every other server, all the time", Harmless}, slander},
	{Behaviour{"stop-alone", "stops in every epoch, with no peer's wish", Harmless}, stopAlone},
	{Behaviour{"feign-stop", "says in every epoch that it has stopped at a peer's wish", Harmless}, feignStop},
	{Behaviour{"whisper-stop", "as a follower, stops in every epoch, and hides that from the leader", Harmless}, whisperStop},
	{Behaviour{"feign-leaving", "announces a planned stop in every other second, and stays", Harmless}, feignLeaving},
	{Behaviour{"withhold-consent", "has epochs closed, and consents to no seat", Harmless}, withholdConsent},
	{Behaviour{"drag", "holds back each statement and receipt for just under a time-out", Harmless}, drag},
	{Behaviour{"freeze-clock", "leaves the clock of each shard that it leads where it is", Harmless}, freezeClock},
	{Behaviour{"wrong-clock", "dates its entries and stamps its seals an hour ahead", Harmless}, wrongClock},
	{Behaviour{"false-age", "shows a timer in its seals that gains a day in each second", Harmless}, falseAge},
	{Behaviour{"stop-age", "shows a timer that stands still, and lets no shard that it leads age", Harmless}, stopAge},
	{Behaviour{"zombie", "restarts again and again towards one peer in each shard, and goes on as before towards the other", Harmless}, zombie},
	{Behaviour{"censor", "orders every request where it leads, but gives no caller a receipt", Harmless}, censor},
	{Behaviour{"spoil-writes", "orders each write without its signature, so that its caller gets a true receipt for nothing", Harmless}, spoilWrites},
	{Behaviour{"garble", "sends frames and reports with random changes", Harmless}, garble},
	{Behaviour{"false-full", "says that it is full, but vouches for no results and supplies nothing", Harmless}, falseFull},
	{Behaviour{"false-stand-in", "says that it is a stand-in, and never fills", Harmless}, falseStandIn},
	{Behaviour{"lying-supplier", "alters all the receipts, entries and records that it supplies; needs a peer that lacks some", Harmless}, lyingSupplier},
	{Behaviour{"false-proposals", "floods the council with epochs that only it has signed", Harmless}, falseProposals},
	{Behaviour{"false-decisions", "tells servers, clients and councillors of epochs that the council has not certified", Harmless}, falseDecisions},
	{Behaviour{"frame", "spreads doctored proofs, admissions and challenges against honest servers", Harmless}, frameOthers},
	{Behaviour{"challenge-flood", "sends hundreds of valid challenges a second, directly and through relays", Harmless}, challengeFlood},
	{Behaviour{"lazy-witness", "passes on no statement, report, challenge or proof", Harmless}, lazyWitness},
}

// Behaviours lists every behaviour. Those that end in a proof or an admission strike once.
// The others go on until the next order.
func Behaviours() []Behaviour { return behavioursOf(scripts) }

func behavioursOf(scripts []script) []Behaviour {
	list := make([]Behaviour, len(scripts))
	for i, s := range scripts {
		list[i] = s.Behaviour
	}
	return list
}

func find(name string) *script {
	for _, s := range slices.Concat(scripts, claimScripts, voteScripts) {
		if s.Name == name {
			return &s
		}
	}
	return nil
}

func names() (list []string) {
	for _, s := range slices.Concat(scripts, claimScripts, voteScripts) {
		list = append(list, s.Name)
	}
	return list
}
