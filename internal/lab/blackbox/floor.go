package main

import (
	"math/rand/v2"
	"slices"
)

// belowFloor leaves writes on s1 and s2 only, and takes them from s2. That then gets s1's
// join grant, and s3's only once s1 is gone. So s2 and s3 are a quorum with all its grants,
// and nothing but the floor keeps them from serving what they lack.
//
// That is so after a wipe. A server keeps an old disk as it is until both other replicas are there
// at once, so after a rollback s2 must instead go on waiting, and say that it waits for s1.
func belowFloor(forget func(*union, string), keepsOldDisk bool) scene {
	return func(u *union, _ *rand.Rand) {
		u.whileDown("s2", u.backUp, "copying a disk")
		u.fault("partition", "s3")
		sleep(4)
		u.fault("kill", "s2")
		forget(u, "s2")
		u.fault("start", "s2")
		sleep(3) // a status may be so old
		u.expect("R14 one join grant is not enough", func() bool { return slices.Equal(u.view(1).awaited(), []string{"s3"}) })
		u.fault("pause", "s1")
		u.fault("heal")
		if keepsOldDisk {
			u.expect("the wait turns to the server that has gone", func() bool { return slices.Equal(u.view(1).awaited(), []string{"s1"}) })
		} else {
			u.expect("the other join grant comes", func() bool {
				s := u.view(1).server("s2")
				return s.Reachable && s.Waiting == 0
			})
		}
		from := u.now()
		sleep(22) // by when replicas that have no leader will vote for any candidate that they may
		calls := u.load.tally(from, u.now())
		u.verdict(calls.answered == 0 && calls.unanswered > 0, "R14 a quorum below its floor does not serve", "%d calls answered and %d not", calls.answered, calls.unanswered)
		u.fault("resume", "s1")
		u.recover("the return of the replica that has the writes")
	}
}
