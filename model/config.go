// Package model is an executable model of one shard under rules A to E, and an exhaustive search of it.
//
// It shares no code with the servers. Three seats run a small Raft (raft.go), join one another after
// every start (join.go) and act only on what they have replayed (witness.go). Two can move the third
// (move.go). What is committed only grows (descent.go), and a log that is given up
// is kept for a while (aside.go). One seat may belong to a rogue (rogue.go). Search tries every order of every step (steps.go)
// within a Scenario's bounds, and checks each state against the promises (properties.go). README.md says
// what is left out.
package model

// A Scenario is a first state, and bounds that count over a whole run.
type Scenario struct {
	Start Start
	Rogue bool // the third seat is a rogue's

	Terms   uint8 // the highest term
	Entries uint8 // the longest log
	Writes  uint8 // writes that clients send

	Delay      bool // one message at a time may be delayed, for any time
	CutBatches bool // an append may carry any prefix of the leader's log
	Move       bool // the second seat may move to a successor
	Rivals     bool // so may the first from the same roster, and a rogue's once it is proven guilty
	Farewells  bool // a stream may end with a farewell, before a restart or an opening

	// Snapshots, beside a rogue and with no move, adds all of descent.go: a leader may offer a snapshot, a witness may
	// skip on an old certificate, grants name anchors, and witnesses confirm one at a time.
	Snapshots bool
	// Waiver, with Snapshots, adds all of aside.go: logs are kept aside during a refill, and the firms may sign one waiver at any time.
	Waiver    bool
	Reminders uint8 // how often the rogue may have an honest replica take its disk for an old one

	Restarts     uint8 // restarts of honest servers
	Losses       uint8 // how many of those may be on an empty or an old disk
	OldDisks     bool  // one disk may be backed up, and restored later
	OldDisksShow bool  // but only if its peers can show it to be old
	LossesClash  bool  // a disk may be lost before the last loss is repaired

	Copies   uint8 // further processes that the rogue starts from its own state, at most 2
	Openings uint8 // streams that the rogue opens
	Numbers  uint8 // the highest number that it gives them
}

// Faults is a set of switches. Each takes out a rule, or puts an earlier draft in its place.
// With none set, the model follows the rules.
type Faults uint64

// Whole rules taken out.
const (
	NoRuleA Faults = 1 << iota // a replica acts on any signed message
	NoRuleB                    // a client accepts a reply with one signature
	NoRuleC                    // the latest join request wins, whatever its number and line
	NoRuleD                    // an audit may start at a checkpoint that only its server has signed
	NoRuleE                    // an admission of loss does not settle a challenge

	// Drafts of rule B.

	ReadsAtCommitIndex  // a read leaves out the leader's uncommitted entries
	RoundCommitsNothing // a follower acknowledges results without holding the log that they rest on
	RoundIsHalfAReceipt // the leader's signature on its round stands for its reply
	NoHashInPoints      // logs are compared by term and index alone
	DiscardInStream     // a replica may drop its log without opening a new stream
	GiveUpToAnyLeader   // committed entries are given up for a leader that had no vote from this replica

	// Drafts of rule C.

	BlankKeepsName      // a blank opening keeps the name of the stream before it
	GrantsAddUp         // a stream keeps its grants when it raises its number
	NumbersPerRoster    // the numbers of peers are forgotten at a move
	BlankKnowsNoNumbers // a replica learns its peers' numbers only from their join requests
	GrantsOnce          // a repeated join request gets no answer
	StopsAtHigherNumber // a process that is shown a higher number of its own stops
	PairByNameAlone     // a grant names the third seat's stream, but no entry of it
	GrantNamesGranted   // a grant names the last stream that its issuer granted, not the one it hears
	NoLostData          // nobody keeps track of who has lost data
	TwoBlanksStop       // instead, a blank replica counts no blank one's grant, unless every floor is zero
	OtherLineRefused    // a request from another line is refused even if it admits the loss
	NoLineCheck         // an intact opening may continue from anywhere
	WipedStayerIsNew    // a stayer that is blank after a move may pass for a first boot
	NoMark              // a move is certified once the stayers have committed its order
	AdoptsWithoutMark   // a stayer enters the new roster whether or not its log holds the mark
	NoFloor             // a grant gives only a term
	FloorIsCommitIndex  // a floor leaves out what the issuer acknowledged
	FloorIsEndOfLog     // a floor covers the issuer's whole log
	FloorOutlivesProof  // floors still bind when the third seat is proven guilty
	VoteInJoiningTerm   // a replica that joins may vote in the term of its grants

	// Drafts of the approval of a move, and of the farewell.

	NoThirdSignature      // a move takes effect once both stayers have certified it
	LeaverNeverRefuses    // a leaver approves a move although it has committed the mark of another
	MarkedGivesUp         // a replica that has committed a mark may give up its log
	FarewellBeforeJoining // a replica may say farewell before it holds its grants
	FarewellToEitherPeer  // after a farewell, the grant of either peer is enough

	// The rule of descent, its parts and a draft.

	NoDescent            // a replica installs any snapshot that ends beyond its commit index
	SnapshotJudgedByAcks // instead, it refuses one that ends before what it has acknowledged, or in too early a term
	NoAnchor             // a grant gives a floor, but does not name its issuer's commit by hash
	ConfirmsAlone        // a witness confirms what its own replica has committed, and the client adds that up

	// The logs that are kept aside, and the waiver.

	NoFallback          // a replica that gives way erases its log
	NoOldLog            // so does one that is shown to be old
	ConfirmsBesideAside // a replica that keeps a log aside confirms like any other
	NoTailCut           // a newcomer keeps an uncommitted tail that has gone past its anchor

	// Drafts of rule D.

	AnyFirmCertifies        // an outside witness's signature serves every witness
	OutsiderServesNewLine   // it serves any witness that has verified nothing of that line
	JoiningWitnessCertifies // a witness signs checkpoints before it holds its join grants
	SwapNewestOnly          // a witness forgets its last authenticator from before a skip
)

// A Property is a promise that a run can break.
type Property string

// The first five are the claims that hold against one rogue firm. The last two are the halves of P4.
const (
	Linearizable   Property = "the history is linearizable, or the rogue is proven guilty"
	NothingMadeUp  Property = "no invented value is accepted"
	ConfirmedKept  Property = "no confirmed write is lost"
	ServesAgain    Property = "honest replicas that reach each other serve again"
	OneMove        Property = "no two different moves from one roster take effect"
	NeverFramed    Property = "no proof exists against an honest server"
	AlwaysClearing Property = "an honest server can answer every challenge"
)
