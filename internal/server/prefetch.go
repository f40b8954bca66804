package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server/member"
)

// mostPrefetched is about as many shards as the processor's nearest caches hold beside the work on them.
const mostPrefetched = 48

// prefetch is [member.Prefetch] for the first of so many shards that are about to be used.
func (s *shards) prefetch(count int, at func(i int) charter.Shard) {
	members := make([]*member.Member, 0, mostPrefetched)
	for i := range min(count, mostPrefetched) {
		if m := s.find(at(i)); m != nil {
			members = append(members, m)
		}
	}
	member.Prefetch(members)
}
