package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
)

// A doubt names the shards that may lose the writes which were acknowledged after a time. If that is zero, they may lose any.
type doubt struct {
	After  time.Time       `json:"after,omitzero"`
	Shards []charter.Shard `json:"shards"`
}

// doubtsOf groups shards by the second until which each is whole, the earliest first.
func doubtsOf(wholeUntil map[charter.Shard]time.Time) (doubts []doubt) {
	bySecond := map[time.Time][]charter.Shard{}
	for _, shard := range slices.Sorted(maps.Keys(wholeUntil)) {
		second := wholeUntil[shard].Truncate(time.Second)
		bySecond[second] = append(bySecond[second], shard)
	}
	for _, second := range slices.SortedFunc(maps.Keys(bySecond), time.Time.Compare) {
		doubts = append(doubts, doubt{second, bySecond[second]})
	}
	return doubts
}

// mostDoubts bounds the lines that describe them. The last line has all the rest.
const mostDoubts = 10

func describeDoubts(wholeUntil map[charter.Shard]time.Time) string {
	doubts := doubtsOf(wholeUntil)
	if len(doubts) == 0 {
		return ""
	}
	for _, rest := range doubts[min(len(doubts), mostDoubts):] {
		doubts[mostDoubts-1].Shards = append(doubts[mostDoubts-1].Shards, rest.Shards...)
	}
	var b strings.Builder
	b.WriteString("IN DOUBT are the writes that were acknowledged from these times, by the union's clock, until the shards stopped:\n")
	for _, d := range doubts[:min(len(doubts), mostDoubts)] {
		after := "any time"
		if !d.After.IsZero() {
			after = d.After.Format(time.RFC3339)
		}
		fmt.Fprintf(&b, "  from %s: shards %s\n", after, gateway.ListShards(slices.Sorted(slices.Values(d.Shards))))
	}
	return b.String()
}
