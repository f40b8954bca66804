package model

import (
	"os"
	"testing"
)

// The scenarios. Writes and Entries include the write that most of them start with.
var (
	forkedLeader   = Scenario{Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 3, Copies: 1}
	forkedVoter    = Scenario{Rogue: true, Start: NoLeader, Terms: 2, Entries: 3, Writes: 3, Copies: 1, Delay: true}
	forkAndRestart = Scenario{Rogue: true, Start: NoLeader, Terms: 2, Entries: 3, Writes: 2, Copies: 1, Restarts: 1}
	rogueReopens   = Scenario{Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 2, Copies: 1, Openings: 1, Numbers: 2}
	rogueTwins     = Scenario{Rogue: true, Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Copies: 1, Openings: 3, Numbers: 3}
	rogueDelays    = Scenario{Rogue: true, Start: ThirdLeads, Terms: 2, Entries: 3, Writes: 3, Delay: true, Openings: 1, Numbers: 2}
	rogueFollows   = Scenario{Rogue: true, Start: FirstLeads, Terms: 2, Entries: 3, Writes: 2, Delay: true}
	rogueAndMove   = Scenario{Rogue: true, Start: EmptyLog, Terms: 1, Entries: 2, Writes: 2, Copies: 1, Move: true}
	rogueAfterMove = Scenario{Rogue: true, Start: JustMoved, Terms: 2, Entries: 3, Writes: 2, Copies: 1, Openings: 1, Numbers: 2}

	oneLoss       = Scenario{Start: FirstLeads, Terms: 2, Entries: 3, Writes: 2, Restarts: 2, Losses: 1}
	oldDisk       = Scenario{Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Restarts: 1, Losses: 1, OldDisks: true}
	lateMessages  = Scenario{Start: FirstLeads, Terms: 2, Entries: 3, Writes: 2, Restarts: 1, Losses: 1, Delay: true, CutBatches: true}
	lossesInTurn  = Scenario{Start: FirstLeads, Terms: 2, Entries: 2, Writes: 2, Restarts: 2, Losses: 2}
	twoLosses     = Scenario{Start: EmptyLog, Terms: 1, Entries: 1, Writes: 1, Restarts: 2, Losses: 2, LossesClash: true}
	firstBoot     = Scenario{Start: FirstBoot, Terms: 1, Entries: 2, Writes: 1, Restarts: 1, Losses: 1}
	honestMove    = Scenario{Start: EmptyLog, Terms: 2, Entries: 2, Writes: 1, Restarts: 1, Losses: 1, Move: true}
	lossAfterMove = Scenario{Start: JustMoved, Terms: 1, Entries: 2, Writes: 2, Restarts: 2, Losses: 2, LossesClash: true}
)

type named struct {
	name     string
	scenario Scenario
}

var scenarios = []named{
	{"forkedLeader", forkedLeader}, {"forkedVoter", forkedVoter}, {"forkAndRestart", forkAndRestart},
	{"rogueReopens", rogueReopens}, {"rogueTwins", rogueTwins}, {"rogueDelays", rogueDelays},
	{"rogueFollows", rogueFollows}, {"rogueAndMove", rogueAndMove}, {"rogueAfterMove", rogueAfterMove},
	{"oneLoss", oneLoss}, {"oldDisk", oldDisk}, {"lateMessages", lateMessages}, {"lossesInTurn", lossesInTurn},
	{"twoLosses", twoLosses}, {"firstBoot", firstBoot}, {"honestMove", honestMove}, {"lossAfterMove", lossAfterMove},
}

func TestTheRulesHold(t *testing.T) { allHold(t, scenarios) }

func allHold(t *testing.T, list []named) {
	for _, s := range list {
		t.Run(s.name, func(t *testing.T) {
			result := Search(s.scenario, 0)
			if result.Broken != "" {
				t.Fatalf("after %d states:\n%s", result.States, result.Trace)
			}
			t.Logf("%d states", result.States)
		})
	}
}

func long(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") == "" {
		t.Skip("set LEDGERWATCH_LONG=1 to run it")
	}
}
