package gateway

import (
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
)

// A waiver that keeps every seat may show that a disk has gone back to another branch of a fork than its peer's. The shard then
// waits for a second waiver, which replaces that server. To name it on a rogue's word could cost the shard its last good copy.
// So there must be a proof against another holder from before the first waiver, and the server must itself say that the shard has not gone on since.
//
// One waiver is enough if the disks were compared before it. That takes a proof against the third holder, the word
// of one that has lost nothing, and the server's own word that it has lost data and cannot be refilled.

// oldBranches returns that server for each such shard.
func oldBranches(c *charter.Charter, servers []client.ServerStatus) map[charter.Shard]charter.ID {
	type holder struct {
		shard charter.Shard
		id    charter.ID
	}
	waived, stuck := map[holder]bool{}, map[holder]bool{}
	for _, s := range servers {
		for _, stall := range s.Stalls {
			_, holds := c.SeatOf(stall.Shard, s.ID)
			waived[holder{stall.Shard, s.ID}] = holds && stall.Waived && !isMissing(c, &s)
			stuck[holder{stall.Shard, s.ID}] = holds && stall.Damaged && stall.Cause == frame.EntriesLost && !isMissing(c, &s)
		}
	}
	found := map[charter.Shard]charter.ID{}
	for _, s := range servers {
		for _, stall := range s.Stalls {
			bothWait := waived[holder{stall.Shard, s.ID}] && waived[holder{stall.Shard, stall.OldBranch}]
			comparedFirst := stuck[holder{stall.Shard, stall.OldBranch}] && !stall.Damaged && isSoundBesideRogue(c, stall.Shard, &s, servers)
			if comparedFirst || bothWait && hadRogueBesides(c, stall.Shard, s.ID, servers) {
				found[stall.Shard] = stall.OldBranch
			}
		}
	}
	return found
}

// isSoundBesideRogue reports whether a server holds a shard, and is not missing, and another holder is exposed.
func isSoundBesideRogue(c *charter.Charter, shard charter.Shard, server *client.ServerStatus, servers []client.ServerStatus) bool {
	_, holds := c.SeatOf(shard, server.ID)
	return holds && !isMissing(c, server) && slices.ContainsFunc(servers, func(s client.ServerStatus) bool {
		_, seated := c.SeatOf(shard, s.ID)
		return seated && s.State == "exposed"
	})
}

// hadRogueBesides reports whether a holder from before a shard's last waiver is exposed, and is of another firm than some server.
func hadRogueBesides(c *charter.Charter, shard charter.Shard, id charter.ID, servers []client.ServerStatus) bool {
	formers := c.Formers(shard, int(c.Roster(shard).Waiver())-1)
	return len(formers) > 0 && formers[0].Waived && slices.ContainsFunc(servers, func(s client.ServerStatus) bool {
		return s.State == "exposed" && slices.Contains(formers[0].Roster.Seats[:], s.ID) && c.Member(s.ID).Firm != c.Member(id).Firm
	})
}

// waiverForOldBranch is like neededAmendment, for the first of those shards. An exposed server fills the seat if no other can.
func waiverForOldBranch(c *charter.Charter, servers []client.ServerStatus) string {
	found := oldBranches(c, servers)
	for _, shard := range slices.Sorted(maps.Keys(found)) {
		var sound, rest []charter.ID
		for _, s := range servers {
			switch {
			case s.ID == found[shard]:
			case isMissing(c, &s) || c.Member(s.ID).Standing != charter.Active:
				rest = append(rest, s.ID)
			default:
				sound = append(sound, s.ID)
			}
		}
		seat, _ := c.SeatOf(shard, found[shard])
		if seats := c.Refilled(c.Seats(shard), seat, append(sound, rest...)); seats != c.Seats(shard) {
			return waiverThatSeats(c, []charter.Shard{shard}, seats)
		}
	}
	return ""
}
