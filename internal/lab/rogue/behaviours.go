package rogue

import "slices"

// Honest is the order that ends any behaviour.
const Honest = "honest"

// How a behaviour must end.
const (
	Proven    = "proven"    // honest members hold a proof against the rogue
	Suspected = "suspected" // a challenge to it stands, unless it is proven
	Admitted  = "admitted"  // nobody acts on its lie, and its record shows an admission of loss
	Harmless  = "harmless"  // its shards go on serving, and nobody else is exposed, kept suspected or kept from truncating
)

// A Behaviour is one way to cheat.
type Behaviour struct {
	Name, Summary string
	Ends          string // Proven, Suspected, Admitted or Harmless
}

type script struct {
	Behaviour
	begin func(*Rogue) conduct
}

var scripts = []script{
	{Behaviour{"wrong-value", "answers one read with a value that nobody wrote, and signs its digest", Proven}, wrongValue},
	{Behaviour{"false-absent", "tells one reader that a key which exists does not", Proven}, falseAbsent},
	{Behaviour{"stale-read", "gives up leadership, and then answers one read with an overwritten record; needs a key that is written and then read", Proven}, staleRead},
	{Behaviour{"unreplicated-ack", "acknowledges one write that it sends to no replica", Proven}, unreplicatedAck},
	{Behaviour{"forged-write", "replicates one write whose value its client never signed", Proven}, forgedWrite},
	{Behaviour{"replayed-write", "lets one signed write take effect a second time", Proven}, replayedWrite},
	{Behaviour{"double-vote", "has both of its followers campaign in one term, and votes for each", Proven}, doubleVote},
	{Behaviour{"fork", "shows a shard's two other replicas a history each, and signs one position in both", Proven}, fork},
	{Behaviour{"fork-offset", "like fork, but never signs one position in both, and shows neither in full", Proven}, forkOffset},
	{Behaviour{"fork-client", "answers one read, of a quiet client if there is one, from a history that replays cleanly and that nobody else sees", Proven}, forkClient},
	{Behaviour{"twin", "runs a second incarnation on a copy of its disk, which answers one read without having joined", Proven}, twin},
	{Behaviour{"bad-checkpoint", "logs one checkpoint with a false state root", Proven}, badCheckpoint},
	{Behaviour{"bad-snapshot", "offers one follower an old state as a newer one, whether it lags or not", Proven}, badSnapshot},
	{Behaviour{"false-grant", "gives one join grant that hides its term and its log; needs a peer replica to restart", Proven}, falseGrant},
	{Behaviour{"lie-then-silent", "answers one read with a wrong value, and sends nothing after that batch", Proven}, lieThenSilent},
	{Behaviour{"no-quorum-round", "answers every read at once where it led last, even when it is cut off", Proven}, noQuorumRound},
	{Behaviour{"huge-term", "tells both peers on every shard of the highest term there is, after which no election could be held", Proven}, hugeTerm},
	{Behaviour{"erase-shard", "as a follower, sets two honest replicas at odds, and sends both an empty log and an empty state as newer than theirs", Proven}, eraseShard},
	{Behaviour{"false-expired", "applies one write, tells its client that its session had closed, and later logs the write again", Proven}, falseExpired},
	{Behaviour{"mutate", "alters, drops, inserts or reorders one output of the reference, at random", Proven}, mutate},

	{Behaviour{"silent", "hears and sends nothing", Suspected}, silent},
	{Behaviour{"ignore-firm", "ignores the firm after its own in the charter, by whatever route it speaks", Suspected}, ignoreFirm},
	{Behaviour{"slow-feed", "sends messages promptly, but holds back feeds, segments and answers for many times the patience", Suspected}, slowFeed},

	{Behaviour{"lie-then-wipe", "answers one read with a wrong value, withholds that feed, and starts again on an empty disk", Admitted}, lieThenWipe},
	{Behaviour{"invented-snapshot", "follows a certified checkpoint with an invented one, and from there offers records that nobody wrote", Admitted}, inventedSnapshot},
	{Behaviour{"invented-line", "does the same, from a checkpoint that claims to continue some other history of its own", Admitted}, inventedLine},

	{Behaviour{"frame", "spreads doctored proofs and impossible challenges, and swallows the answers that it should relay", Harmless}, frameOthers},
	{Behaviour{"challenge-flood", "sends hundreds of valid challenges a second, directly and through relays", Harmless}, challengeFlood},
	{Behaviour{"lazy-witness", "confirms every receipt, certifies and releases every checkpoint unverified, and passes nothing on", Harmless}, lazyWitness},
	{Behaviour{"withhold-release", "releases nothing", Harmless}, withholdRelease},
	{Behaviour{"withhold-certificates", "certifies no checkpoint until it releases it", Harmless}, withholdCertificates},
	{Behaviour{"zombie", "restarts again and again towards one follower, and then shows it and half of the clients a displaced process", Harmless}, zombie},
	{Behaviour{"end-terms", "keeps ending its shards' terms, by a correct run", Harmless}, endTerms},
	{Behaviour{"censor", "leads where it can and logs every request, but gives nobody a receipt", Harmless}, censor},
}

// Behaviours lists every behaviour. Those that end in a proof or an admission strike once,
// except no-quorum-round; the others go on until the next order.
func Behaviours() []Behaviour {
	list := make([]Behaviour, len(scripts))
	for i, s := range scripts {
		list[i] = s.Behaviour
	}
	return list
}

func find(name string) *script {
	for _, s := range slices.Concat(scripts, stages, aimed) {
		if s.Name == name {
			return &s
		}
	}
	return nil
}

func names() (list []string) {
	for _, s := range scripts {
		list = append(list, s.Name)
	}
	return list
}
