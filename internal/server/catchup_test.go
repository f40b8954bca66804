package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// The honest faults that look most like attacks.

func TestWipedFollowerCatchesUpBySnapshot(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(*union){
		"of a leader that has its whole log": func(*union) {},
		"of a leader that restarted before its retained log": func(u *union) {
			u.start(u.seats[0], u.backup(0), 7)
			opened := u.head(0).Position
			u.expectHealth()
			u.writeMuch()
			u.await(10*shortRetention, "the restart is dropped", func() bool { return u.shard(0).log.Checkpoints[0].Position > opened })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.writeMuch()
			if history(u); u.view(0).Base == 0 {
				t.Fatal("the leader still has every entry, so it would send no snapshot")
			}
			u.start(u.seats[2], storage.NewMemory(), 8)
			u.expectHealth()

			// With seat 1 cut off, the follower serves the truth from its own copy.
			u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[1] || to == u.seats[1] }
			u.shard(0).prompt(replica.Transfer, 2)
			u.await(patience, "the follower leads", func() bool { return u.view(2).Lead == 2 })
			u.expectTruth()
		})
	}
}

func TestServerRestoredFromABackupLeadsAgain(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"recent": 2 * time.Second, "older than retention": 5 * shortRetention} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.put(theKey, "outdated")
			backup := u.backup(0)
			u.writeMuch()
			u.put(theKey, truth)
			u.run(age)
			u.expectTruth() // a reply that is lost with the disk
			u.start(u.seats[0], backup, 7)
			u.expectHealth()
		})
	}
}

// A witness that was away can never compare such an incarnation with its own replica.
func TestReceiptsOfAShortIncarnationFromAnOldBackupAreConfirmed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	backup := u.backup(0)
	u.writeMuch()
	u.run(5 * shortRetention)
	u.start(u.seats[0], backup, 7)
	u.await(patience, "it is vouched for", func() bool { return !u.view(0).Waiting })
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[2] || to == u.seats[2] }
	u.await(promised, "it leads", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	u.readOften(10)

	// Its full forms reach the witness only once the shard has a new root.
	u.start(u.seats[0], u.backup(0), 8)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, isEvidence := f.(*frame.Evidence)
		return isEvidence && from == u.seats[0] && to == u.seats[2]
	}
	for i := range replica.RootEvery {
		u.put(fmt.Sprint("other ", i), "v")
	}
	u.intercept = nil
	u.await(2*patience, "every receipt is confirmed", func() bool { n, _ := u.session.Unconfirmed(); return n == 0 })
	u.expectHealth()
}

// Seat 2 has missed the end of a stream, which seat 0 admits losing and then finds on a backup.
func TestHandoverThatWasLostIsMetOnceItIsShown(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	first, withheld := u.head(0).Stream, true
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.Parcel:
			return to == u.seats[2] && f.Seal.Incarnation == first.Incarnation
		case *frame.Evidence:
			ch, ok := f.Item.(*evidence.Challenge)
			return ok && ch.Audit != nil && (ch.Audit.Target.Stream == first && withheld || ch.Audit.Owed != nil && to != u.seats[0])
		}
		_, plea := f.(*frame.Plea) // or seat 1 would bear the replies out
		return plea
	}
	u.get()
	u.start(u.seats[0], u.backup(0), 7)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	u.get()
	u.run(2 * time.Second)
	second, backup := u.head(0).Stream, u.backup(0)

	u.start(u.seats[0], storage.NewMemory(), 8)
	withheld = false
	u.await(promised, "the handover is known as lost", func() bool { return u.node(2).witness.Liable(second) })
	u.run(2 * patience)
	u.start(u.seats[0], backup, 9)
	u.await(promised, "every receipt is confirmed", func() bool { return !u.session.Awaits(u.now) })
}

func TestWitnessCutOffUnderLoadCatchesUp(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.everyMoment = func() {
		op := session.Op{Kind: replica.Get, Key: []byte(theKey)}
		if u.now%(200*time.Millisecond) == 0 {
			op = session.Op{Kind: replica.Put, Key: fmt.Append(nil, "other ", u.now), Value: []byte("v")}
		}
		if u.now%(50*time.Millisecond) == 0 {
			u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err) })
		}
	}
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[2] || to == u.seats[2] }
	u.run(2 * time.Minute)
	u.intercept = nil

	// Challenges that went unanswered during the cut need a moment. After that nobody is suspected.
	u.await(patience, "all are trusted", u.allTrusted)
	for end := u.now + promised/2; u.now < end; u.step() {
		if !u.heldAs(0, dispute.Trusted) || !u.heldAs(1, dispute.Trusted) || !u.heldAs(2, dispute.Trusted) {
			t.Fatalf("a server is suspected while the witness catches up\n%s", u)
		}
	}
	u.everyMoment = nil
	u.expectHealth()
}
