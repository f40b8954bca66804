package main

import (
	"math/rand/v2"
	"slices"
)

// A loss is how s2 comes to lack the writes.
type loss byte

const (
	rolledBack loss = iota
	wiped
	wipedAndAudited // see askAboutFirstReceipt
)

// belowFloor leaves writes on s1 and s2 only, and takes them from s2. That then gets s1's
// join grant, and s3's only once s1 is gone. So s2 and s3 are a quorum with all its grants,
// and nothing but the floor keeps them from serving what they lack.
//
// That is so after a wipe. A server keeps an old disk as it is until both other replicas are there
// at once, so after a rollback s2 must instead go on waiting, and say that it waits for s1.
// It may have to after a wipe too, if s1 has made a checkpoint since the last entry that s3 has verified.
func belowFloor(how loss) scene {
	return func(u *union, _ *rand.Rand) {
		u.whileDown("s2", u.backUp, "copying a disk")
		u.fault("partition", "s3")
		sleep(4)
		u.fault("kill", "s2")
		if how == rolledBack {
			u.rollBack("s2")
		} else {
			u.wipe("s2")
		}
		u.fault("start", "s2")
		sleep(3) // a status may be so old
		u.expect("R14 one join grant is not enough", func() bool { return slices.Equal(u.view(1).awaited(), []string{"s3"}) })
		if how == wipedAndAudited {
			u.askAboutFirstReceipt("s1")
		}
		u.fault("pause", "s1")
		u.fault("heal")
		waitsForS1 := func() bool { return slices.Equal(u.view(1).awaited(), []string{"s1"}) }
		joined := func() bool {
			s := u.view(1).server("s2")
			return s.Reachable && s.Waiting == 0
		}
		switch how {
		case rolledBack:
			u.expect("the wait turns to the server that has gone", waitsForS1)
		case wiped:
			u.expect("the other join grant comes, or the wait turns to the server that has gone", func() bool { return joined() || waitsForS1() })
		case wipedAndAudited:
			u.expect("the other join grant comes", joined)
		}
		from := u.now()
		sleep(22) // by when replicas that have no leader will vote for any candidate that they may
		calls := u.load.tally(from, u.now())
		u.verdict(calls.answered == 0 && calls.unanswered > 0, "R14 a quorum below its floor does not serve", "%d calls answered and %d not", calls.answered, calls.unanswered)
		u.fault("resume", "s1")
		u.recover("the return of the replica that has the writes")
	}
}

// askAboutFirstReceipt has a server's witnesses replay its log from far back. s3's grant will name the
// last entry of s1's that s3 verified before the cut, and counts only if s2 has replayed that entry too.
// With an empty disk s2 starts from a later checkpoint, unless someone asks about what came before.
func (u *union) askAboutFirstReceipt(server string) {
	kept := receipted(u.load.calls())
	first := kept[slices.IndexFunc(kept, func(c *call) bool { return c.signer() == server })]
	said, exit := run("ledgerwatch", "audit", "--charter", u.charter, "--key", u.key("c1"), "--routes", u.dir+"/routes/c1.json",
		"--timeout", "10s", "-o", u.dir+"/audit.evidence", u.write("receipt", []byte(first.Receipt)))
	u.note("audit of %v: exit %d: %s", first, exit, said)
}
