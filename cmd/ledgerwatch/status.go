package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func statusCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{Use: "status", Short: "Show the union as your firm's gateway sees it", Args: cobra.NoArgs})
	r := remoteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var status gateway.Status
		if err := r.fetchJSON(cmd.Context(), "/v1/status", &status); err != nil {
			return err
		}
		rows := []string{"SERVER\tFIRM\tSTATE\tRULES\tLEADS\tAUDIT LAG\tLOG\tNOTE"}
		for _, s := range status.Servers {
			figures := fmt.Sprintf("%d\t%.1f s\t%.1f MiB\t", s.Leads, s.AuditLag, float64(s.LogBytes)/(1<<20))
			if s.Refused != "" {
				figures = "-\t-\t-\trefused: " + s.Refused
			} else if !s.Reachable {
				figures = "-\t-\t-\tunreachable"
			} else if s.Waiting > 0 {
				figures += fmt.Sprintf("%d shards wait for a join grant from another replica", s.Waiting)
			} else if s.Recovering > 0 {
				figures += fmt.Sprintf("%d shards are recovering", s.Recovering)
			}
			state := s.State
			if s.Standing != charter.Active.String() {
				state += ", " + s.Standing
			}
			rules := "-"
			if s.Build.Rules != 0 {
				rules = fmt.Sprint("to ", s.Build.Rules)
			}
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s", s.Name, s.Firm, state, rules, figures))
		}
		return cli.Report(cmd, status, fmt.Sprintf("%s (union %.16s, rules %d), as firm %s sees it\n%d of %d shards serving, audit lag %.1f s, %d receipts awaiting witnesses\n\n%s",
			status.Name, status.Union, status.Rules, status.Firm, status.Serving, status.Shards, status.AuditLag, status.Receipts, cli.Table(rows)+troubles(status.Troubles)+stalls(status.Leaderless)+undecided(status.Undecided)+arbiterRemedy(status.Troubles)+emptyRemedy(status.Troubles)+remedy(status.Amendment, status.Troubles)))
	}
	return cmd
}

// troubles lists shards in the form that `charter amend FILE waive-grant` takes.
func troubles(list []gateway.Trouble) string {
	if len(list) == 0 {
		return ""
	}
	because := map[gateway.Condition]string{
		gateway.Missed:     "stopped, as a waiver has missed the copy on",
		gateway.Empty:      "no log on",
		gateway.Lost:       "data lost on",
		gateway.Down:       "down, without",
		gateway.Leaderless: "no leader, says",
		gateway.Waiting:    "waiting for a join grant from",
		gateway.Arbiter:    "waiting for the arbiter or former holder",
		gateway.Short:      "short of the replica on",
		gateway.Moving:     "moving to",
	}
	rows := []string{"CONDITION\tSHARDS"}
	for _, t := range list {
		rows = append(rows, because[t.Condition]+" "+t.Server+"\t"+gateway.ListShards(t.Shards))
	}
	return "\n" + cli.Table(rows)
}

// stalls tells why shards have no leader, and what to do.
func stalls(list []gateway.Stall) (text string) {
	for _, s := range list {
		text += fmt.Sprintf("\nNo leader in shards %s (%s).\n  %s\n  %s\n", gateway.ListShards(s.Shards), s.Reason, s.Explanation, s.Remedy)
	}
	return text
}

// undecided tells what to do about shards that cannot show the gateway that they have kept its last result, if there are any.
func undecided(shards []charter.Shard) string {
	if len(shards) == 0 {
		return ""
	}
	return `
This gateway's calls to shards ` + gateway.ListShards(shards) + ` wait. Their servers have restarted, and no two have said
whether they have kept what it was last told. Start any holder that is down, and let every refill
finish. If this lasts, the prints that would show it are lost or withheld. Only a waiver then ends
the wait, and it accepts that writes may have been lost:

    ledgerwatch charter amend union.json ` + gateway.Waiver(shards) + "\n"
}

// arbiterRemedy tells what to do about shards that wait for an arbiter, if there are any.
func arbiterRemedy(list []gateway.Trouble) string {
	if gateway.ShardsIn(list, gateway.Arbiter) == nil {
		return ""
	}
	return `
A shard that waits for an arbiter or a former holder serves, but confirms nothing and moves no seat.
Start that server, even if it is evicted, and any holder of the shard that is down. If a former
holder's disk is lost for good, and only then, start it with its key on an empty one. Or else wait
for grace: waive-grant can refill a seat, but does not end this wait. If it lasts longer, evict that server.
See "Seats move" in docs/operations.md.
`
}

// emptyRemedy tells what to do about shards whose three logs are empty, if there are any.
func emptyRemedy(list []gateway.Trouble) string {
	empty := gateway.ShardsIn(list, gateway.Empty)
	if empty == nil {
		return ""
	}
	return `
A shard with no log on any of its three servers refuses every call.
  - If those servers had data, stop all three, and check their --data and their volumes.
  - If one of the three is exposed or evicted, its log counts for nothing here, but may
    be the last copy. Keep its disk.
  - If the union is new and holds no record yet, ledgerwatch init was left out. Stop
    every server, delete their data directories, and run it on each before starting it.
  - If a former holder has a copy, start it, and a waiver that seats it is named below.
    For that, and for backups, see "Three logs are empty" in docs/operations.md.
  - If every copy is gone for good, the shards can start again WITH NO RECORDS. On two
    of each shard's servers, stop it, run the first command, and start it. Then propose the second:

    ledgerwatch init --config FILE --shard ` + gateway.ListShards(empty) + `
    ledgerwatch charter amend union.json ` + gateway.Waiver(empty) + "\n"
}

// remedy tells how to propose a waiver for lost data. Any other is shown with the shard's reason for having no leader.
func remedy(amendment string, troubles []gateway.Trouble) string {
	if gateway.ShardsIn(troubles, gateway.Missed) != nil {
		return missedRemedy(amendment)
	}
	if amendment == "" || gateway.ShardsIn(troubles, gateway.Lost) == nil && gateway.ShardsIn(troubles, gateway.Empty) == nil {
		return oldBranchRemedy(amendment)
	}
	return `
Where two replicas have lost data, nobody can tell whether the third has every
acknowledged write. If this lasts, the firms must accept that by an amendment.
First start every server that is down, if you can: lost disks may have forgotten a move.
The shards then go on from the most complete copy that is left. Propose it with:

    ledgerwatch charter amend union.json ` + amendment + "\n" + seatsCaution(amendment)
}

func seatsCaution(amendment string) string {
	if !strings.Contains(amendment, "--seats=") {
		return ""
	}
	return `
If that leaves out a server which has a log, it has gone back to another branch of a fork, and the writes
that only it has are given up. If the other holder has lost a disk too, first read "Replicas differ" in docs/operations.md.
`
}

// missedRemedy tells what to do about shards whose waiver has missed a move or a copy.
func missedRemedy(amendment string) string {
	text := `
A waiver has missed a move, or has left out a holder with writes that no other has. The server that is named
may have confirmed writes which the shard lacks, so the shard answers no call. Keep every disk as it is,
and start that server. If it has such writes, a waiver that seats it is then named here. That undoes what was
written since, none of which is confirmed. If it is gone for good, evict it, which gives them up.
`
	if amendment == "" {
		return text
	}
	return text + "\n    ledgerwatch charter amend union.json " + amendment + "\n"
}

// oldBranchRemedy explains a waiver that chooses between two logs, if the amendment is one.
func oldBranchRemedy(amendment string) string {
	if !strings.Contains(amendment, "--seats=") {
		return ""
	}
	return `
A server has gone back to a disk from another branch of a fork. This waiver replaces it, and gives up
the writes that only it has. If the other holder has lost a disk too, first read "Replicas differ"
in docs/operations.md, since those writes may be the confirmed ones.

    ledgerwatch charter amend union.json ` + amendment + "\n"
}
