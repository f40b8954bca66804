package server

import (
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

// All servers are honest, and some are slow.

// slowDisk has each of a server's batches take a while to reach its disk. As on a real machine, the server goes on meanwhile, and
// seals its next batch afterwards. It returns a function that makes the disk fast again.
func (u *union) slowDisk(id charter.ID, sync time.Duration) (mend func()) {
	if u.slowDisks == nil {
		u.slowDisks = map[*Node]*slowDisk{}
	}
	disk := &slowDisk{sync: sync}
	u.slowDisks[u.nodes[id]] = disk
	return func() { disk.sync = 0 }
}

type slowDisk struct {
	sync, doneAt time.Duration
	syncing      *Batch
}

// drive returns the frames of a batch that has just reached the disk.
func (d *slowDisk) drive(u *union, n *Node) []frame.Outgoing {
	if d.syncing == nil && !n.Idle() {
		batch, err := n.Seal()
		u.must(err)
		d.syncing, d.doneAt = &batch, u.now+d.sync
	}
	batch := d.syncing
	if batch == nil || u.now < d.doneAt {
		return nil
	}
	d.syncing = nil
	u.must(batch.Synced())
	return batch.Frames
}

func (u *union) trustsAll(n *Node) bool {
	for _, id := range u.charter.Servers() {
		if n.disputes.State(id) != dispute.Trusted {
			return false
		}
	}
	return true
}

// A server's frames wait for its disk, and so do its challenges.
func TestServerDoesNotBlameItsPeersForItsOwnDisk(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	mend := u.slowDisk(u.seats[0], 2*patience)
	u.session.Start(readOfTheKey, promised, func(*session.Result, error) {})
	u.await(promised, "the leader has challenged a follower", func() bool { return u.node(0).byPeer[u.seats[1]].challenged })
	mend()
	u.keep(3*patience, "the leader trusts its followers", func() bool { return u.trustsAll(u.node(0)) })
	u.expectHealth()
}

func TestServerDoesNotBlameAPeerForAnAnswerThatWaitsForAWorker(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	ch := u.sendChallengeBy(2, 1)
	u.deliver(ch.Origin, u.seats[1], &frame.Evidence{Item: ch})
	var waiting []func() func()
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if answerIn(f) != nil && to == u.seats[1] {
			before := len(u.jobs)
			u.deliver(from, to, f)
			waiting, u.jobs = append(waiting, u.jobs[before:]...), u.jobs[:before]
		}
	})
	u.keep(2*patience, "seat 1 trusts seat 0", func() bool { return u.trustsAll(u.node(1)) })
	if len(waiting) == 0 {
		t.Fatal("no answer came")
	}
	u.jobs = append(u.jobs, waiting...)
	u.expectHealth()
}

func answerIn(f frame.Frame) (answer *evidence.Answer) {
	if e, ok := f.(*frame.Evidence); ok {
		answer, _ = e.Item.(*evidence.Answer)
	}
	return answer
}

// Two syncs are enough for any one answer. A slow server is challenged by all at once, and must not need two for every few.
func TestSlowDiskAnswersEveryFirmsChallengeInTime(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.slowDisk(u.seats[0], patience/4)
	askers := append(u.charter.Clients(), u.seats[1], u.seats[2], u.outside())
	ch, answered := u.sendChallengeBy(2, 1), map[charter.ID]bool{}
	u.observe(func(_, to charter.ID, f frame.Frame) {
		if answer := answerIn(f); answer != nil && answer.Challenge == ch.ID() {
			answered[to] = true
		}
	})
	u.run(patience / 8)
	for _, id := range askers {
		u.deliver(id, u.seats[0], &frame.Evidence{Item: ch})
	}
	u.await(patience/2+2*moment, "all have their answers", func() bool { return len(answered) == len(askers) })
}

func TestSuspicionOfSlowDisksEndsUnderLoad(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.every(10*moment, func() {
		u.session.Start(session.Op{Kind: replica.Put, Key: []byte("other"), Value: []byte("v")}, patience, func(*session.Result, error) {})
	})
	var mends []func()
	for seat, id := range u.seats {
		mends = append(mends, u.slowDisk(id, patience+time.Duration(seat)*time.Second))
	}
	u.await(promised, "all are suspected", func() bool { return u.distrusted(0) && u.distrusted(1) && u.distrusted(2) })
	for _, mend := range mends {
		mend()
	}
	u.await(3*patience, "all are trusted", u.allTrusted)
	u.keep(2*patience, "all are trusted", u.allTrusted)
	u.expectTruth()
}

// An answer is encoded on another goroutine, so only the race detector can fail this.
func TestAnswerThatIsGivenAgainIsNotWrittenTo(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: u.head(0)}}
	u.challenge(1, u.seats[0], ch)
	u.await(patience, "it is answered", func() bool { return u.node(0).recentAnswer(ch.ID()) != nil })
	answer := u.node(0).recentAnswer(ch.ID())
	u.challenge(1, u.seats[0], ch)
	u.node(0).defence.forget(u.now + 2*recentFor)
	var encoder sync.WaitGroup
	encoder.Go(func() { answer.Append(nil) })
	u.run(time.Second)
	encoder.Wait()
}
