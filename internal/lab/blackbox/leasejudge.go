package main

import (
	"fmt"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
)

// A lease is what its user knows of one. The times are the recorder's, and 0 for what has not happened.
type lease struct {
	id       etcd.LeaseID
	term     time.Duration
	keys     []string      // whose puts were acknowledged
	renewed  time.Duration // when its grant, or the last renewal that was acknowledged, was sent
	revoked  time.Duration // when its user asked for its end
	ended    time.Duration // when an answer first showed that it, or one of its keys, was gone
	isStolen bool          // another firm was told that it had revoked it
}

func (x *lease) hasExpired() bool { return x.ended != 0 && x.revoked == 0 }

// judgeLeases wants no lease to end early, and all its keys to go at one revision.
func judgeLeases(leases []*lease, histories map[string][]Version) (found []string) {
	for _, x := range leases {
		if x.hasExpired() && x.ended < x.renewed+x.term {
			found = append(found, fmt.Sprintf("lease %x of %v was renewed at %v, and gone at %v", x.id, x.term, x.renewed, x.ended))
		}
		if x.isStolen {
			found = append(found, fmt.Sprintf("another firm has revoked lease %x", x.id))
		}
		var ends []int64
		for _, key := range x.keys {
			if h := histories[key]; len(h) < 2 || h[len(h)-1].Op != "delete" {
				found = append(found, fmt.Sprintf("%s has the history %v", key, h))
			} else {
				ends = append(ends, h[len(h)-1].Rev)
			}
		}
		if len(slices.Compact(slices.Clone(ends))) > 1 {
			found = append(found, fmt.Sprintf("the keys of lease %x went at different revisions: %v", x.id, ends))
		}
	}
	return found
}

// A guard is a write on the condition that its sender still holds a lock, which it was told that it had.
type guard struct {
	Span
	lock, holder string // the holder's key
	rev          int64
	passed       bool
}

// judgeGuards wants a guard to pass just while its holder's key exists, and then no key of an earlier holder to exist.
func judgeGuards(guards []guard, histories map[string][]Version) (found []string) {
	// created returns the revision at which a key was created, if it exists at another, and otherwise 0.
	created := func(key string, at int64) (rev int64) {
		for _, v := range histories[key] {
			if v.Rev <= at && (v.Op == "delete" || rev == 0) {
				rev = map[string]int64{"put": v.Rev}[v.Op]
			}
		}
		return rev
	}
	holders := map[string]string{} // and their locks
	for _, g := range guards {
		holders[g.holder] = g.lock
	}
	for _, g := range guards {
		own := created(g.holder, g.rev)
		if g.passed != (own != 0) {
			found = append(found, fmt.Sprintf("%s has the history %v, and its guard at revision %d passed: %t", g.holder, histories[g.holder], g.rev, g.passed))
		}
		for rival, lock := range holders {
			if other := created(rival, g.rev); g.passed && lock == g.lock && other != 0 && other < own {
				found = append(found, fmt.Sprintf("%s passed its guard at revision %d, while %s held the lock", g.holder, g.rev, rival))
			}
		}
	}
	return found
}
