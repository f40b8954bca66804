package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

// A Condition is a way in which a shard can ail. It can be in several at once.
type Condition string

// The conditions. A seat is missing if its server is exposed or evicted, or does
// not answer this gateway.
const (
	Missed     Condition = "missed"     // a waiver has missed a move or a copy, and it answers no call, as another server may have its confirmed writes
	Empty      Condition = "empty"      // no replica has a log, unless one that is exposed or evicted, and it is not being founded
	Lost       Condition = "lost"       // so many replicas have lost data that it takes an amendment to go on
	Down       Condition = "down"       // two or three seats are missing
	Leaderless Condition = "leaderless" // it has had no leader for half a minute, whatever the cause
	Waiting    Condition = "waiting"    // a replica has restarted, and lacks a join grant
	Arbiter    Condition = "arbiter"    // it confirms nothing until its arbiter, or an arbiter or holder that was lately replaced, has answered
	Short      Condition = "short"      // one seat is missing
	Moving     Condition = "moving"     // a server has been invited to take a seat
)

var conditions = []Condition{Missed, Empty, Lost, Down, Leaderless, Waiting, Arbiter, Short, Moving} // worst first

// A Trouble lists the shards that are in one condition because of one server: the one that
// says it has lost data, has none or has no leader, that had signed for what is gone, that is missing, whose join grant or word as arbiter is awaited, that is to take a seat, or that a waiver has missed.
type Trouble struct {
	Condition Condition       `json:"condition"`
	Server    string          `json:"server"`
	Shards    []charter.Shard `json:"shards"`
}

func isMissing(c *charter.Charter, s *client.ServerStatus) bool {
	return !s.Reachable || isOut(c, s)
}

func isOut(c *charter.Charter, s *client.ServerStatus) bool {
	return s.State == "exposed" || c.Member(s.ID).Standing == charter.Evicted
}

// diagnose counts the shards in each condition, and lists the troubles, worst first.
func diagnose(c *charter.Charter, servers []client.ServerStatus, rollbacks ...client.Rollback) (map[Condition]int, []Trouble) {
	type cause struct {
		condition Condition
		server    charter.ID
	}
	found := map[cause][]charter.Shard{}
	note := func(condition Condition, server charter.ID, shard charter.Shard) {
		found[cause{condition, server}] = append(found[cause{condition, server}], shard)
	}
	for _, r := range rollbacks {
		for _, signer := range r.Signers {
			if c.Member(signer) != nil { // an earlier run may have had a newer charter
				note(Lost, signer, r.Shard)
			}
		}
	}
	missing, believed := map[charter.Shard][]charter.ID{}, twoAmiss(c, servers)
	for _, s := range servers {
		if isMissing(c, &s) {
			for _, shard := range c.ShardsOf(s.ID) {
				missing[shard] = append(missing[shard], s.ID)
			}
		}
		for condition, waits := range map[Condition][]client.Wait{Waiting: s.Waits, Arbiter: s.Arbiters, Moving: s.Moves} {
			for _, wait := range waits {
				if m := c.Member(wait.For); m == nil || !m.Server {
					continue
				}
				// A server is believed only about its own shards, and a move is over once it is known.
				_, holds := c.SeatOf(wait.Shard, s.ID)
				if _, seated := c.SeatOf(wait.Shard, wait.For); !holds || seated != (condition == Waiting) || condition == Arbiter && wait.Lost {
					continue
				}
				if condition == Waiting && wait.Lost && believed[wait.Shard] {
					note(Lost, s.ID, wait.Shard) // a server can say this of nobody but itself
				} else {
					note(condition, wait.For, wait.Shard)
				}
			}
		}
	}
	for shard, m := range missedMoves(c, servers) {
		for _, f := range m.successors {
			note(Missed, f.ID, shard)
		}
	}
	for _, shard := range emptyShards(c, servers) {
		for _, id := range c.Seats(shard) {
			if !slices.Contains(missing[shard], id) {
				note(Empty, id, shard)
			}
		}
	}
	for shard, stalled := range stalledShards(c, servers) {
		for _, id := range stalled.sayers {
			note(Leaderless, id, shard)
		}
		for _, id := range stalled.losers {
			note(Lost, id, shard)
		}
	}
	for shard, ids := range missing {
		for _, id := range ids {
			if len(ids) == 1 {
				note(Short, id, shard)
			} else {
				note(Down, id, shard)
			}
		}
	}

	counts, troubles := map[Condition]int{}, []Trouble{}
	causes := slices.SortedFunc(maps.Keys(found), func(a, b cause) int { return cmp.Compare(a.server, b.server) })
	for _, condition := range conditions {
		var all []charter.Shard
		for _, cause := range causes {
			if cause.condition == condition {
				troubles = append(troubles, Trouble{condition, Label(c, cause.server), distinct(found[cause])})
				all = append(all, troubles[len(troubles)-1].Shards...)
			}
		}
		counts[condition] = len(distinct(all))
	}
	return counts, troubles
}

// emptyShards returns the shards whose holders each say that they have no log, unless two of them may start it.
// One of the three may instead be exposed or evicted, since nobody would take its log, whatever it says.
func emptyShards(c *charter.Charter, servers []client.ServerStatus) (shards []charter.Shard) {
	empty, founders, out := map[charter.Shard]int{}, map[charter.Shard]int{}, map[charter.Shard]int{}
	for _, s := range servers {
		for _, shard := range c.ShardsOf(s.ID) {
			said, isEmpty := saidEmpty(&s, shard)
			if isOut(c, &s) {
				out[shard]++
			} else if isEmpty {
				empty[shard]++
				if said.Founder {
					founders[shard]++
				}
			}
		}
	}
	for shard, n := range empty {
		if n >= 2 && n+out[shard] == charter.Seats && founders[shard] < 2 {
			shards = append(shards, shard)
		}
	}
	return shards
}

func saidEmpty(s *client.ServerStatus, shard charter.Shard) (client.EmptyLog, bool) {
	if i := slices.IndexFunc(s.Empty, func(e client.EmptyLog) bool { return e.Shard == shard }); i >= 0 {
		return s.Empty[i], true
	}
	return client.EmptyLog{}, false
}

// ShardsIn returns the shards that are in a condition.
func ShardsIn(troubles []Trouble, condition Condition) (shards []charter.Shard) {
	for _, t := range troubles {
		if t.Condition == condition {
			shards = append(shards, t.Shards...)
		}
	}
	return distinct(shards)
}

// neededAmendment returns the arguments of `ledgerwatch charter amend FILE` that let the shards which
// have lost data go on, or "" if there are none. It unseats nobody, so that a server's false word
// on who has lost what cannot cost a shard its last good copy.
func neededAmendment(troubles []Trouble) string {
	if lost := ShardsIn(troubles, Lost); lost != nil {
		return Waiver(lost)
	}
	return ""
}

// waiverForKeptCopies is like neededAmendment, for shards that are empty, or lost and behind, of which former holders have kept copies.
// One command gives all its shards the same seats, so any others are left for the next.
func waiverForKeptCopies(c *charter.Charter, servers []client.ServerStatus, lost []charter.Shard) string {
	var shards []charter.Shard
	var chosen [charter.Seats]charter.ID
	behind := slices.DeleteFunc(slices.Clone(lost), func(shard charter.Shard) bool { return !allBehind(c, shard, servers) })
	for _, shard := range distinct(append(behind, emptyShards(c, servers)...)) {
		if seats, found := withKeptCopies(c, shard, servers); found && (shards == nil || seats == chosen) {
			shards, chosen = append(shards, shard), seats
		}
	}
	if shards == nil {
		return ""
	}
	return waiverThatSeats(c, shards, chosen)
}

func waiverThatSeats(c *charter.Charter, shards []charter.Shard, seats [charter.Seats]charter.ID) string {
	return fmt.Sprintf("%s --seats=%s", Waiver(shards), strings.Join(c.Waiver(shards[0], seats).Seats, ","))
}

// allBehind reports whether each holder of a shard says that it has no log, or one that ends before the last move.
func allBehind(c *charter.Charter, shard charter.Shard, servers []client.ServerStatus) bool {
	behind := 0
	for _, s := range servers {
		_, isEmpty := saidEmpty(&s, shard)
		if _, holds := c.SeatOf(shard, s.ID); holds && (isEmpty || slices.Contains(s.Behind, shard)) {
			behind++
		}
	}
	return behind == charter.Seats
}

// withKeptCopies gives the seats that have no log to the former holders that say they have a copy, the latest first, so that no false
// claim keeps a true one out. It finds none while a later holder than those is silent, as that may have a better copy.
func withKeptCopies(c *charter.Charter, shard charter.Shard, servers []client.ServerStatus) (seats [charter.Seats]charter.ID, found bool) {
	holders := c.Holders(shard)
	var keepers []charter.ID
	for _, id := range holders[charter.Seats:] {
		i := slices.IndexFunc(servers, func(s client.ServerStatus) bool { return s.ID == id })
		switch {
		case c.Member(id).Standing == charter.Evicted, i >= 0 && servers[i].State == "exposed":
		case i >= 0 && slices.Contains(servers[i].Kept, shard):
			keepers = append(keepers, id)
		case keepers == nil && (i < 0 || !servers[i].Reachable):
			return seats, false
		}
	}
	for _, s := range servers {
		if seat, holds := c.SeatOf(shard, s.ID); holds && slices.Contains(s.Behind, shard) && c.Member(s.ID).Standing != charter.Evicted {
			seats[seat] = s.ID
		}
	}
	for seat := range seats {
		if seats[seat] == 0 {
			seats = c.Refilled(seats, seat, slices.Concat(keepers, holders[:charter.Seats], c.Active()))
		}
	}
	return seats, slices.ContainsFunc(keepers, func(id charter.ID) bool { return slices.Contains(seats[:], id) })
}

// Waiver returns the arguments of `ledgerwatch charter amend FILE` for a waiver that keeps every seat.
func Waiver(shards []charter.Shard) string {
	return fmt.Sprintf("%s %s --accept-possible-loss", charter.WaiveGrant, ListShards(shards))
}

// ListShards lists shards in the form that `ledgerwatch charter amend` takes.
func ListShards(shards []charter.Shard) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ",")
}

func distinct(shards []charter.Shard) []charter.Shard {
	slices.Sort(shards)
	return slices.Compact(shards)
}
