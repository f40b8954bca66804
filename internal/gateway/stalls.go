package gateway

import (
	"maps"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
)

// leaderlessAfter is how long a shard has no leader before it is named. Elections and restarts take a few seconds.
const leaderlessAfter = 30 * time.Second

// A Stall lists the shards that have no leader for one reason, and says what to do.
type Stall struct {
	Reason      string          `json:"reason"`
	Shards      []charter.Shard `json:"shards"`
	Explanation string          `json:"explanation"`
	Remedy      string          `json:"remedy"`
}

// keepAndWaive stands in a remedy for the command that proposes a waiver which keeps every seat.
const keepAndWaive = "WAIVER"

// lastResort ends the remedy for a cause that a rogue can bring about alone.
const lastResort = "If that does not help, find out which server is at fault. A waiver trusts every disk that it keeps, " +
	"so name that server after the shards, which replaces it: " + keepAndWaive

var stallsByCause = [...]Stall{
	frame.PeerUnreachable: {
		Reason:      "unreachable",
		Explanation: "A replica is down, or out of another's reach, and the rest cannot go on without it.",
		Remedy: "Start that server, or mend the network. If it is gone for good, replace it: " +
			"ledgerwatch charter amend union.json waive-grant SHARDS SERVER --accept-possible-loss",
	},
	frame.EntriesLost: {
		Reason:      "lost",
		Explanation: "Disks were lost, and no replica that is left is sure to have every acknowledged write.",
		Remedy:      "Keep every disk as it is. To go on from the most complete copy: " + keepAndWaive,
	},
	frame.Comparing: {
		Reason:      "comparing",
		Explanation: "After a restore or a waiver, an older copy is still checking that the newest disk has all of its writes.",
		Remedy:      "Wait, and stop none of the servers. That takes about a minute for each million writes between the two.",
	},
	frame.LogsDiffer: {
		Reason:      "differ",
		Explanation: "The replicas have committed different logs, and no proof says which to give up.",
		Remedy: "Keep every disk as it is. After a restore, the newest disk has writes that the others lack, and cannot show that it has all of theirs: " +
			"if you trust that disk, name the server with the older copy after the shards, which replaces it. Do that for each such server in turn. " +
			"But if the copies are from before an earlier waiver or restore, they may have confirmed writes that it lacks: " +
			"first read \"Disks from both sides of a waiver\" in docs/operate/changing.md. " +
			"If the status names a waiver with --seats, sign that. If there was no restore, and a waiver has just failed to end this, name the leader instead. " +
			"Otherwise, to go on from the log that two of them can take: " + keepAndWaive,
	},
	frame.Stranded: {
		Reason:      "stranded",
		Explanation: "A replica needs a server that is exposed or evicted, to finish a move that is committed, to join after a restart, or because both of its peers are.",
		Remedy:      "Keep every disk as it is. To go on without that server: " + keepAndWaive,
	},
	frame.NotJoined: {
		Reason:      "joining",
		Explanation: "A replica has restarted, and cannot join, although its peers are in reach.",
		Remedy:      "Restart the server whose join grant is awaited, with SIGTERM. " + lastResort,
	},
	frame.Refilling: {
		Reason:      "refilling",
		Explanation: "The only replica that could follow is still fetching the records.",
		Remedy:      "Wait, and stop none of the servers. Their --refill-mib sets the pace.",
	},
	frame.NoMajority: {
		Reason:      "election",
		Explanation: "The replicas reach each other, but no candidate gets a second vote, or keeps the lead.",
		Remedy:      "Restart the servers one at a time, with SIGTERM, which ends all that they hold against each other. " + lastResort,
	},
}

// A stalledShard is what the holders of a shard say of its having no leader.
type stalledShard struct {
	sayers  []charter.ID
	losers  []charter.ID // those that say that entries are lost
	longest time.Duration
	cause   frame.StallCause
}

// asksForWaiver reports whether only a waiver mends a cause.
func asksForWaiver(cause frame.StallCause) bool {
	return cause == frame.EntriesLost || cause == frame.LogsDiffer || cause == frame.Stranded
}

// twoAmiss returns the shards of which two holders are exposed or evicted, or each say that they, or both their peers, have lost
// data, or that they need a waiver. Only there is a holder believed that asks for one. Two sound replicas never need it, and it lets a rogue go on from any disk.
func twoAmiss(c *charter.Charter, servers []client.ServerStatus) map[charter.Shard]bool {
	one, two := map[charter.Shard]bool{}, map[charter.Shard]bool{}
	for _, s := range servers {
		said := map[charter.Shard]bool{}
		for _, wait := range s.Waits {
			said[wait.Shard] = said[wait.Shard] || wait.Lost
		}
		for _, stall := range s.Stalls {
			said[stall.Shard] = said[stall.Shard] || stall.Damaged || asksForWaiver(stall.Cause)
		}
		for _, shard := range c.ShardsOf(s.ID) {
			if said[shard] || isOut(c, &s) {
				one[shard], two[shard] = true, one[shard]
			}
		}
	}
	return two
}

// stalledShards returns the shards that have had no leader for leaderlessAfter, by the word of at least half of their holders
// that answer. So while all three answer, a rogue can neither name a shard nor hide one.
func stalledShards(c *charter.Charter, servers []client.ServerStatus) map[charter.Shard]stalledShard {
	stalled, answering := map[charter.Shard]stalledShard{}, map[charter.Shard]int{}
	believed, branched := twoAmiss(c, servers), oldBranches(c, servers)
	for shard := range branched {
		believed[shard] = true
	}
	for _, s := range servers {
		if isMissing(c, &s) {
			continue
		}
		for _, shard := range c.ShardsOf(s.ID) {
			answering[shard]++
		}
		for _, said := range s.Stalls {
			t, known := stalled[said.Shard]
			if _, holds := c.SeatOf(said.Shard, s.ID); !holds || slices.Contains(t.sayers, s.ID) {
				continue
			}
			if asksForWaiver(said.Cause) && !believed[said.Shard] {
				said.Cause = frame.NoMajority // which any other holder's cause comes before
			}
			if branched[said.Shard] != 0 && said.Cause == frame.EntriesLost { // whose remedy would keep both logs
				said.Cause = frame.LogsDiffer
			}
			if !known || said.Cause < t.cause {
				t.cause = said.Cause
			}
			if said.Cause == frame.EntriesLost {
				t.losers = append(t.losers, s.ID)
			}
			t.sayers, t.longest = append(t.sayers, s.ID), max(t.longest, said.For)
			stalled[said.Shard] = t
		}
	}
	maps.DeleteFunc(stalled, func(shard charter.Shard, t stalledShard) bool {
		return t.longest < leaderlessAfter || 2*len(t.sayers) < answering[shard]
	})
	for _, shard := range emptyShards(c, servers) { // which have their own remedy
		delete(stalled, shard)
	}
	for shard, m := range missedMoves(c, servers) { // and so have these
		if len(m.sayers) >= 2 {
			delete(stalled, shard)
		}
	}
	return stalled
}

// waiverForStranded is like neededAmendment, for shards that wait for a server which is out.
func waiverForStranded(stalls []Stall) string {
	for _, s := range stalls {
		if s.Reason == stallsByCause[frame.Stranded].Reason {
			return Waiver(s.Shards)
		}
	}
	return ""
}

// explainStalls groups the shards that have no leader by the reason. One that is down needs no server's word for that.
func explainStalls(stalled map[charter.Shard]stalledShard, down []charter.Shard) []Stall {
	byCause := map[frame.StallCause][]charter.Shard{}
	for shard, t := range stalled {
		byCause[t.cause] = append(byCause[t.cause], shard)
	}
	for _, shard := range down {
		if _, named := stalled[shard]; !named {
			byCause[frame.PeerUnreachable] = append(byCause[frame.PeerUnreachable], shard)
		}
	}
	stalls := []Stall{}
	for _, cause := range slices.Sorted(maps.Keys(byCause)) {
		s := stallsByCause[cause]
		s.Shards = distinct(byCause[cause])
		s.Remedy = strings.NewReplacer("SHARDS", ListShards(s.Shards), keepAndWaive, "ledgerwatch charter amend union.json "+Waiver(s.Shards)).Replace(s.Remedy)
		stalls = append(stalls, s)
	}
	return stalls
}
