package model

import (
	"maps"
	"os"
	"slices"
	"testing"
)

// Writes and Entries include what a scenario starts with.
var small = map[string]Scenario{
	"rogue-follows":       {Rogue: true, Start: FirstLeads, Terms: 2, Entries: 3, Writes: 2, Delay: true},
	"rogue-leads":         {Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 3, Delay: true},
	"fork":                {Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 3, Copies: 1},
	"two-forks":           {Rogue: true, Start: ThirdLeads, Terms: 1, Entries: 2, Writes: 3, Copies: 2},
	"fork-and-restart":    {Rogue: true, Start: ThirdLeads, Terms: 1, Entries: 2, Writes: 3, Copies: 1, Restarts: 1},
	"fork-and-opening":    {Rogue: true, Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Openings: 1, Numbers: 2},
	"twin-openings":       {Rogue: true, Start: TwinOpenings, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Openings: 1, Numbers: 3},
	"rogue-and-move":      {Rogue: true, Start: EmptyLog, Terms: 2, Entries: 3, Writes: 1, Move: true},
	"fork-and-move":       {Rogue: true, Start: EmptyLog, Terms: 1, Entries: 2, Writes: 2, Copies: 1, Move: true},
	"fork-after-move":     {Rogue: true, Start: JustMoved, Terms: 1, Entries: 2, Writes: 2, Copies: 1},
	"clone-and-move":      {Rogue: true, Start: CloneAndMove, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Openings: 1, Numbers: 2},
	"side-branch":         {Rogue: true, Start: SideBranch, Terms: 2, Entries: 4, Writes: 4, Copies: 1, Move: true},
	"rival-moves":         {Rogue: true, Start: EmptyLog, Terms: 1, Entries: 2, Copies: 1, Move: true, Rivals: true},
	"rival-orders":        {Rogue: true, Start: RivalOrders, Terms: 1, Entries: 2, Copies: 1, Move: true, Rivals: true},
	"mark-and-fork":       {Rogue: true, Start: MarkAndFork, Terms: 3, Entries: 3, Copies: 1, Restarts: 1, Move: true, Rivals: true},
	"twin-restarts":       {Rogue: true, Start: TwinRestarts, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Farewells: true},
	"farewell-and-rogue":  {Rogue: true, Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Restarts: 1, Farewells: true},
	"snapshot-and-skip":   {Rogue: true, Start: ThirdLeads, Terms: 1, Entries: 3, Writes: 4, Copies: 1, Snapshots: true},
	"fork-and-refill":     {Rogue: true, Start: RivalWrites, Terms: 1, Entries: 1, Writes: 2, Copies: 1, Restarts: 1, Losses: 1, Snapshots: true},
	"giving-way":          {Rogue: true, Start: RivalCommits, Terms: 3, Entries: 5, Writes: 4, Copies: 1, Restarts: 1, Losses: 1, Snapshots: true, Waiver: true},
	"tail-in-backup":      {Rogue: true, Start: TailInBackup, Terms: 3, Entries: 4, Writes: 3, Copies: 1, Restarts: 1, Losses: 1, OldDisks: true, Snapshots: true, Waiver: true},
	"kept-signature":      {Rogue: true, Start: ThirdLeads, Terms: 1, Entries: 1, Writes: 1, Reminders: 2, Snapshots: true, Waiver: true},
	"one-loss":            {Start: FirstLeads, Terms: 2, Entries: 3, Writes: 2, Restarts: 1, Losses: 1},
	"loss-and-restart":    {Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Restarts: 2, Losses: 1},
	"old-disk":            {Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Restarts: 1, Losses: 1, OldDisks: true},
	"late-messages":       {Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Restarts: 1, Losses: 1, Delay: true, CutBatches: true},
	"losses-in-turn":      {Start: FirstLeads, Terms: 1, Entries: 2, Writes: 2, Restarts: 2, Losses: 2},
	"two-losses":          {Start: EmptyLog, Terms: 1, Entries: 1, Writes: 1, Restarts: 2, Losses: 2, LossesClash: true},
	"first-boot":          {Start: FirstBoot, Terms: 1, Entries: 2, Writes: 1, Restarts: 1, Losses: 1},
	"move":                {Start: EmptyLog, Terms: 2, Entries: 2, Writes: 1, Restarts: 1, Losses: 1, Move: true},
	"loss-after-move":     {Start: JustMoved, Terms: 1, Entries: 2, Writes: 2, Restarts: 1, Losses: 1},
	"two-lost-after-move": {Start: JustMoved, Terms: 1, Entries: 1, Writes: 1, Restarts: 2, Losses: 2, LossesClash: true},
}

var large = map[string]Scenario{
	"double-vote":           {Rogue: true, Start: DoubleVote, Terms: 2, Entries: 3, Writes: 3, Copies: 1, Delay: true},
	"rival-leader":          {Rogue: true, Start: RivalLeader, Terms: 2, Entries: 3, Writes: 3, Copies: 1, Restarts: 1},
	"fork-and-election":     {Rogue: true, Start: NoLeader, Terms: 2, Entries: 3, Writes: 2, Copies: 1, Restarts: 1},
	"fork-and-cut-batches":  {Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 3, Copies: 1, CutBatches: true},
	"fork-and-delay":        {Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 2, Copies: 1, Delay: true},
	"two-openings":          {Rogue: true, Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Openings: 2, Numbers: 3},
	"opening-and-delay":     {Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 3, Delay: true, Openings: 1, Numbers: 2},
	"opening-and-restart":   {Rogue: true, Start: ThirdLeads, Terms: 1, Entries: 2, Writes: 2, Copies: 1, Openings: 1, Numbers: 2, Restarts: 1},
	"opening-and-move":      {Rogue: true, Start: EmptyLog, Terms: 1, Entries: 2, Writes: 1, Copies: 1, Openings: 1, Numbers: 2, Move: true},
	"opening-after-move":    {Rogue: true, Start: JustMoved, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Openings: 1, Numbers: 2},
	"side-branch-opening":   {Rogue: true, Start: SideBranch, Terms: 2, Entries: 4, Writes: 4, Copies: 1, Openings: 1, Numbers: 2, Move: true},
	"side-branch-restart":   {Rogue: true, Start: SideBranch, Terms: 2, Entries: 4, Writes: 4, Copies: 1, Restarts: 1, Move: true},
	"side-branch-delay":     {Rogue: true, Start: SideBranch, Terms: 2, Entries: 4, Writes: 4, Copies: 1, Delay: true, Move: true},
	"restart-after-move":    {Rogue: true, Start: JustMoved, Terms: 1, Entries: 2, Writes: 2, Copies: 1, Restarts: 1},
	"two-forks-after-move":  {Rogue: true, Start: JustMoved, Terms: 1, Entries: 2, Writes: 2, Copies: 2},
	"two-forks-and-opening": {Rogue: true, Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Copies: 2, Openings: 1, Numbers: 2},
	"rogue-at-first-boot":   {Rogue: true, Start: FirstBoot, Terms: 1, Entries: 2, Writes: 1, Copies: 1},
	"rivals-and-write":      {Rogue: true, Start: RivalOrders, Terms: 1, Entries: 3, Writes: 1, Copies: 1, Move: true, Rivals: true},
	"rivals-and-election":   {Rogue: true, Start: RivalOrders, Terms: 2, Entries: 3, Copies: 1, Move: true, Rivals: true},
	"rivals-and-restart":    {Rogue: true, Start: RivalOrders, Terms: 1, Entries: 2, Copies: 1, Restarts: 1, Move: true, Rivals: true},
	"mark-and-restarts":     {Rogue: true, Start: MarkAndFork, Terms: 3, Entries: 4, Writes: 1, Copies: 1, Restarts: 2, Move: true, Rivals: true},
	"snapshot-and-rival":    {Rogue: true, Start: RivalLeader, Terms: 2, Entries: 3, Writes: 3, Copies: 1, Snapshots: true},
	"snapshot-and-delay":    {Rogue: true, Start: RivalWrites, Terms: 1, Entries: 2, Writes: 3, Copies: 1, Delay: true, Snapshots: true},
	"snapshot-and-restart":  {Rogue: true, Start: RivalWrites, Terms: 1, Entries: 2, Writes: 3, Copies: 1, Restarts: 1, Snapshots: true},
	"longer-refill":         {Rogue: true, Start: RivalWrites, Terms: 1, Entries: 2, Writes: 3, Copies: 1, Restarts: 1, Losses: 1, Snapshots: true},
	"old-log-and-loss":      {Rogue: true, Start: ThirdLeads, Terms: 1, Entries: 1, Writes: 1, Reminders: 1, Restarts: 1, Losses: 1, Snapshots: true, Waiver: true},
	"farewell-and-opening":  {Rogue: true, Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Openings: 1, Numbers: 2, Restarts: 1, Farewells: true},
	"farewell-and-twins":    {Rogue: true, Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Openings: 2, Numbers: 2, Farewells: true},
	"farewell-and-move":     {Rogue: true, Start: EmptyLog, Terms: 2, Entries: 3, Writes: 1, Restarts: 1, Move: true, Farewells: true},
	"farewell-and-loss":     {Start: EmptyLog, Terms: 1, Entries: 1, Writes: 1, Restarts: 2, Losses: 1, Farewells: true},
	"farewell-and-old-disk": {Start: EmptyLog, Terms: 1, Entries: 1, Writes: 1, Restarts: 1, Losses: 1, OldDisks: true, Farewells: true},
	"three-terms":           {Start: FirstLeads, Terms: 3, Entries: 3, Writes: 2, Restarts: 1, Losses: 1, CutBatches: true},
	"three-restarts":        {Start: FirstLeads, Terms: 1, Entries: 2, Writes: 2, Restarts: 3, Losses: 3},
	"longer-late-messages":  {Start: FirstLeads, Terms: 2, Entries: 3, Writes: 2, Restarts: 1, Losses: 1, Delay: true, CutBatches: true},
	"old-disk-late":         {Start: FirstLeads, Terms: 1, Entries: 2, Writes: 2, Restarts: 2, Losses: 1, OldDisks: true, Delay: true},
	"late-and-two-losses":   {Start: EmptyLog, Terms: 1, Entries: 1, Writes: 1, Restarts: 2, Losses: 2, LossesClash: true, Delay: true},
	"two-lost-and-restart":  {Start: EmptyLog, Terms: 1, Entries: 1, Writes: 1, Restarts: 3, Losses: 2, LossesClash: true},
	"old-and-empty-disks": {
		Start: FirstLeads, Terms: 1, Entries: 2, Writes: 2, Restarts: 2, Losses: 2, LossesClash: true, OldDisks: true, OldDisksShow: true,
	},
	"longer-move": {Start: EmptyLog, Terms: 2, Entries: 3, Writes: 1, Restarts: 1, Losses: 1, Move: true},
}

func TestTheRulesHold(t *testing.T) { allHold(t, small) }

func TestLongTheRulesHold(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") == "" {
		t.Skip("set LEDGERWATCH_LONG=1 to run it")
	}
	allHold(t, large)
}

func allHold(t *testing.T, scenarios map[string]Scenario) {
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		t.Run(name, func(t *testing.T) {
			result := Search(scenarios[name], 0)
			if result.Broken != "" {
				t.Fatalf("after %d states:\n%s", result.States, result.Trace)
			}
			t.Logf("%d states", result.States)
		})
	}
}

// A failing case names a scenario that the tests above search with no fault, so the fault alone breaks it.
type failing struct {
	name     string
	fault    Faults
	scenario string
	breaks   Property
}

func TestEachRuleIsNeeded(t *testing.T) {
	allFail(t, []failing{
		{"NoRuleA", NoRuleA, "rogue-follows", NothingMadeUp},
		{"NoRuleB", NoRuleB, "rogue-follows", NothingMadeUp},
		{"NoRuleC", NoRuleC, "twin-openings", ServesAgain},
		{"NoRuleD", NoRuleD, "rogue-follows", NothingMadeUp},
		{"NoRuleE", NoRuleE, "one-loss", AlwaysClearing},
		{"NoLineCheck", NoLineCheck, "old-and-empty-disks", Linearizable},
		{"NoLostData", NoLostData, "two-losses", Linearizable},
		{"NoMark", NoMark, "rogue-and-move", ServesAgain},
		{"NoFloor", NoFloor, "one-loss", Linearizable},
		{"NoThirdSignature", NoThirdSignature, "rival-orders", OneMove},
		{"LeaverNeverRefuses", LeaverNeverRefuses, "rival-orders", OneMove},
		{"MarkedGivesUp", MarkedGivesUp, "mark-and-fork", ConfirmedKept},
		{"NoDescent", NoDescent, "snapshot-and-skip", ConfirmedKept},
		{"NoAnchor", NoAnchor, "fork-and-refill", ConfirmedKept},
		{"ConfirmsAlone", ConfirmsAlone, "fork-and-refill", ConfirmedKept},
		{"NoFallback", NoFallback, "giving-way", ConfirmedKept},
		{"ConfirmsBesideAside", ConfirmsBesideAside, "giving-way", ConfirmedKept},
		{"NoOldLog", NoOldLog, "kept-signature", ConfirmedKept},
		{"NoTailCut", NoTailCut, "tail-in-backup", ConfirmedKept},
	})
}

func TestEachDraftFails(t *testing.T) {
	allFail(t, []failing{
		{"ReadsAtCommitIndex", ReadsAtCommitIndex, "rogue-leads", Linearizable},
		{"RoundCommitsNothing", RoundCommitsNothing, "rogue-follows", Linearizable},
		{"RoundIsHalfAReceipt", RoundIsHalfAReceipt, "rogue-follows", Linearizable},
		{"NoHashInPoints", NoHashInPoints, "fork", ServesAgain},
		{"DiscardInStream", DiscardInStream, "rogue-leads", Linearizable},
		{"BlankKeepsName", BlankKeepsName, "one-loss", NeverFramed},
		{"GrantsAddUp", GrantsAddUp, "twin-openings", ServesAgain},
		{"NumbersPerRoster", NumbersPerRoster, "clone-and-move", Linearizable},
		{"BlankKnowsNoNumbers", BlankKnowsNoNumbers, "clone-and-move", Linearizable},
		{"GrantsOnce", GrantsOnce, "loss-and-restart", ServesAgain},
		{"StopsAtHigherNumber", StopsAtHigherNumber, "loss-and-restart", ServesAgain},
		{"PairByNameAlone", PairByNameAlone, "fork-after-move", Linearizable},
		{"GrantNamesGranted", GrantNamesGranted, "loss-and-restart", ServesAgain},
		{"TwoBlanksStop-two-losses", TwoBlanksStop, "two-losses", Linearizable},
		{"TwoBlanksStop-successor", TwoBlanksStop, "loss-after-move", ServesAgain},
		{"OtherLineRefused", OtherLineRefused, "one-loss", ServesAgain},
		{"FloorIsCommitIndex", FloorIsCommitIndex, "one-loss", Linearizable},
		{"FloorIsEndOfLog", FloorIsEndOfLog, "loss-and-restart", ServesAgain},
		{"VoteInJoiningTerm", VoteInJoiningTerm, "one-loss", Linearizable},
		{"AnyFirmCertifies", AnyFirmCertifies, "fork", Linearizable},
		{"SwapNewestOnly", SwapNewestOnly, "fork", Linearizable},
		{"FarewellBeforeJoining", FarewellBeforeJoining, "farewell-and-loss", Linearizable},
		{"FarewellToEitherPeer", FarewellToEitherPeer, "twin-restarts", ServesAgain},
		{"SnapshotJudgedByAcks", SnapshotJudgedByAcks, "snapshot-and-skip", ConfirmedKept},
	})
}

// These drafts had passed review, and were broken by this model.
func TestEachDraftThatTheModelBrokeFails(t *testing.T) {
	allFail(t, []failing{
		{"OutsiderServesNewLine", OutsiderServesNewLine, "fork-and-opening", ServesAgain},
		{"JoiningWitnessCertifies", JoiningWitnessCertifies, "fork-after-move", Linearizable},
		{"FloorOutlivesProof", FloorOutlivesProof, "rival-leader", ServesAgain},
		{"GiveUpToAnyLeader", GiveUpToAnyLeader, "double-vote", ConfirmedKept},
		{"WipedStayerIsNew", WipedStayerIsNew, "two-lost-after-move", Linearizable},
		{"AdoptsWithoutMark", AdoptsWithoutMark, "side-branch", ConfirmedKept},
	})
}

func allFail(t *testing.T, cases []failing) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			scenario, found := small[c.scenario]
			if !found {
				scenario, found = large[c.scenario]
			}
			if !found {
				t.Fatalf("there is no scenario %q", c.scenario)
			}
			expectBroken(t, Search(scenario, c.fault), c.breaks)
		})
	}
}

// The rules do not promise to survive these, and the model agrees that they do not.
func TestWhereThePromisesStop(t *testing.T) {
	for name, scenario := range map[string]Scenario{
		"a lost disk and a rogue": {Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 2, Writes: 2, Restarts: 1, Losses: 1},
		"a lost disk and an old one that nobody can show to be old": {
			Start: EmptyLog, Terms: 1, Entries: 1, Writes: 1, Restarts: 2, Losses: 2, LossesClash: true, OldDisks: true,
		},
	} {
		t.Run(name, func(t *testing.T) { expectBroken(t, Search(scenario, 0), Linearizable) })
	}
}

func expectBroken(t *testing.T, result Result, want Property) {
	t.Helper()
	t.Logf("after %d states:\n%s", result.States, result.Trace)
	if result.Broken != want {
		t.Errorf("the search should have broken %q, and broke %q", want, result.Broken)
	}
}
