package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/storage/prefetch"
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

// membersOf returns those that the server has for a group. The list is valid until the next call.
func membersOf[T any](s *shards, group []T, shardOf func(*T) charter.Shard) []*member.Member {
	for i := range group {
		prefetch.Of(s.byShard[shardOf(&group[i])])
	}
	members := s.group[:0]
	for i := range group {
		if m := s.find(shardOf(&group[i])); m != nil {
			members = append(members, m)
		}
	}
	return members
}

func (n *Node) prefetchCalls(calls []frame.Call) {
	if len(calls) > 0 {
		member.Prefetch(membersOf(&n.shards, calls, func(q *frame.Call) charter.Shard { return q.Shard }))
	}
}

func (n *Node) prefetchStatements(from charter.ID, said []epoch.Statement) {
	if len(said) == 0 {
		return
	}
	member.Prefetch(membersOf(&n.shards, said, func(s *epoch.Statement) charter.Shard {
		shard, _ := (*s).Within()
		return shard
	}))
	n.witness.Prefetch(from, said)
}
