package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/storage/prefetch"
	"quayside.example/ledgerwatch/reference"
)

// prefetchedTogether is about as many shards as the processor's nearest caches hold beside the work on them.
const prefetchedTogether = 24

// prefetchGroup returns the group of a list that is to be prefetched before element i is used. Mostly that is empty.
// So it is for an element by itself, as there is nothing to fetch beside it.
func prefetchGroup[T any](list []T, i int) []T {
	if i%prefetchedTogether != 0 || len(list)-i < 2 {
		return nil
	}
	return list[i:min(len(list), i+prefetchedTogether)]
}

// prefetchShards is [member.Prefetch] for a group, which may be empty.
func prefetchShards[T any](s *shards, group []T, shardOf func(*T) charter.Shard) {
	for i := range group {
		prefetch.Of(s.byShard[shardOf(&group[i])])
	}
	members := s.group[:0]
	for i := range group {
		if m := s.find(shardOf(&group[i])); m != nil {
			members = append(members, m)
		}
	}
	member.Prefetch(members)
}

func shardOfCall(q *frame.Call) charter.Shard { return q.Shard }

func shardOfReceipt(v **epoch.Vouches) charter.Shard { return (*v)[0].Shard }

func shardOfStatement(s *epoch.Statement) charter.Shard {
	shard, _ := (*s).Within()
	return shard
}

func numberOf(sh **shard) charter.Shard { return (*sh).number }

func shardOfSighting(s *frame.Sighting) charter.Shard { return shardOfStatement(&s.Said) }

// prefetchEntries is for those that another processor has decoded.
func prefetchEntries(group []*reference.Entry) {
	for _, e := range group {
		prefetch.Of(e)
	}
	for _, e := range group {
		prefetch.Start(e.Requests)
	}
}
