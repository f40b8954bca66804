package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// holders returns a shard's servers in the order of their seats, as `trace` names them.
func (u *union) holders(shard int) []string {
	key := "unused"
	for n := 0; shardOf(key, u.shards) != shard; n++ {
		key = fmt.Sprint("unused/", n)
	}
	var trace struct{ Replicas []string }
	said, _ := program("ledgerwatch", "trace", "--json", "--charter", u.charter, "--key", u.key("c2"), "--timeout", "1m", "-o", u.dir+"/trace.evidence", key).Output()
	_ = json.Unmarshal(said, &trace) // it names none if it failed
	return trace.Replicas
}

// judgeSeats demands that every shard's seats are of three firms, and that no honest
// server is suspected by its peers alone. A gateway calls such a server trusted, but it
// does not get back the lead of the shards in which it has the first seat.
func (u *union) judgeSeats() {
	u.fetchCharter()
	v, due := u.view(1), map[string]int{}
	var bad []string
	for shard := range u.shards {
		holders, firms := u.holders(shard), map[string]bool{"": true}
		for _, name := range holders {
			firms[v.server(name).Firm] = true
		}
		if len(holders) != 3 || len(firms) != 4 {
			bad = append(bad, fmt.Sprint(shard, holders))
		} else if !slices.Contains(u.rogues, holders[0]) {
			due[holders[0]]++
		}
	}
	u.verdict(len(bad) == 0, "every shard's seats are of three firms", "%d shards %v", u.shards, few(bad))

	took, ok := await(time.Minute, func() bool {
		v, bad = u.view(1), nil
		for name, shards := range due {
			if leads := v.server(name).Leads; leads < shards {
				bad = append(bad, fmt.Sprintf("%s leads %d of %d", name, leads, shards))
			}
		}
		return len(v.Servers) > 0 && bad == nil
	})
	u.verdict(ok, "P4 no server stays suspected by its peers, and leaderships return", "after %v %v", took, few(bad))
}
