package server

import (
	"cmp"
	"time"

	"quayside.example/ledgerwatch/wire"
)

// offers is a leader's watch on a follower that catches up by snapshot. The log reaches back only a few hundred
// writes, so on a busy shard every snapshot is out of date by the time that it has arrived. Each is fetched
// faster than the last, as only the difference is sent. Once that gains no more, writes must wait for a moment.
type offers struct {
	index   uint64        // of the newest
	root    wire.Hash     // that the follower last asked for
	askedAt time.Duration // when it turned to that one
	fetched int           // how many roots it has asked for since it was last level
	// levelSince is 0 unless it follows by log. Its witness needs a moment more to be able to follow the feed.
	levelSince time.Duration
	// Writes may be rationed until the first of these, and then not again before the second. A
	// rogue follower could otherwise slow the shard for good.
	rationUntil, restUntil time.Duration
}

// Writes are rationed, to so much weight in a tick, once a follower has asked for a few roots and
// the last took it only a moment, or has asked for many.
const fewFetched, manyFetched, rationedWeight = 3, 12, 8 << 10

func (o *offers) asked(root wire.Hash, now time.Duration) {
	if root == o.root {
		return
	}
	near := o.fetched >= fewFetched && now-o.askedAt < quickFetch
	o.root, o.askedAt, o.fetched = root, now, o.fetched+1
	if (near || o.fetched > manyFetched) && now >= o.restUntil {
		o.rationUntil, o.restUntil = now+rationFor, now+rationEvery
	}
}

// note takes in whether the follower is following by log.
func (o *offers) note(level bool, now time.Duration) {
	if !level {
		o.levelSince = 0
	} else if o.levelSince = cmp.Or(o.levelSince, now); o.settled(now) {
		o.fetched = 0
	}
}

func (o *offers) settled(now time.Duration) bool {
	return o.levelSince != 0 && now-o.levelSince >= settleFor
}

func (o *offers) rations(now time.Duration) bool { return now < o.rationUntil && !o.settled(now) }

// room returns the weight of the writes that the replica is to take now.
func (s *shard) room() int {
	room := s.replica.Room() - s.reserved
	if s.rationed {
		return min(room, s.ration)
	}
	return room
}
