package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// The attacks of journal/choosing-a-position.md. These are the lies, which seat 0 tells.
// Each test's name says how its lie ends: proven, suspected, or not accepted.

func TestLieAtAnAuditedPositionIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	if u.lieAt(60) != falsehood {
		t.Fatal("the client refuses even a plain lie, so the other tests of lies show nothing")
	}
	u.expectProof()
}

func TestLieAtAReleasedPositionIsNotAccepted(t *testing.T) {
	t.Parallel()
	const position = 30
	u := newUnion(t, shortRetention)
	u.await(5*shortRetention, "the position is dropped", func() bool { return u.shard(0).log.Checkpoints[0].Position > position })
	if got := u.lieAt(position); got != truth {
		t.Fatalf("the client read %q", got)
	}
	u.await(promised, "the receipt is given up, and not confirmed", func() bool { return u.session.Missed() > 0 })
}

func TestLieInADeadStreamIsNotAcceptedOnTheWordOfAWipedWitness(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	dead := u.node(0).incarnation
	u.start(u.seats[0], u.backup(0), 7)
	u.expectHealth()
	u.writeMuch()
	u.run(5 * shortRetention)
	u.start(u.seats[2], storage.NewMemory(), 8)
	u.expectHealth()
	if got := u.lieAs(dead, 30); got != truth {
		t.Fatalf("the client read %q", got)
	}
}

func TestLieAtAReleasedPositionIsNotAcceptedOnTheWordOfAWitnessThatAuditedItLate(t *testing.T) {
	t.Parallel()
	const retention = 4 * time.Minute
	u := newUnion(t, retention)
	// The rogue keeps history that is released, so that a wiped witness audits it afresh.
	var held []func()
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, releases := f.(*frame.Releases)
		if releases = releases && to == u.seats[0]; releases {
			held = append(held, func() { u.deliver(from, to, f) })
		}
		return releases
	}
	u.writeMuch()
	u.readOften(5)
	u.run(retention * 3 / 2)
	u.start(u.seats[2], storage.NewMemory(), 8)
	if u.run(forgotten + 10*time.Second); len(held) == 0 {
		t.Fatal("nothing was released")
	}
	for _, deliver := range held {
		deliver()
	}
	u.run(2 * time.Second)
	u.startClient(5)
	if got := u.lieAt(30); got != truth {
		t.Fatalf("the client read %q", got)
	}
}

// dragAuditOut has seat 0 end a segment before each answer, so that it always has
// a little more to show, and never admit a loss.
func (u *union) dragAuditOut() {
	var held []func()
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		e, ok := f.(*frame.Evidence)
		if ok && to == u.seats[0] {
			held = append(held, func() { u.deliver(from, to, f) })
			return true
		}
		if ok && from == u.seats[0] {
			answer, ok := e.Item.(*evidence.Answer)
			return ok && answer.Loss != nil
		}
		return false
	}
	u.everyMoment = func() {
		if u.now%(400*time.Millisecond) == 0 && len(held) > 0 {
			u.shard(0).prompt(replica.Checkpoint, 0)
			for _, deliver := range held {
				deliver()
			}
			held = nil
		}
	}
}

func TestLieFarAheadIsSuspectedThoughEveryChallengeIsAnswered(t *testing.T) {
	t.Parallel()
	for name, deaf := range map[string]time.Duration{"at once": 0, "after feigning absence": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
				if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
					ping.Hears = false
				}
				return false
			}
			u.run(deaf)
			u.lieAt(1 << 60)
			u.dragAuditOut()
			u.expectSuspicion()
		})
	}
}

func TestLieHiddenBehindFallingMarksIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	position := u.head(0).Position
	u.lieAt(position)
	lied := u.now

	// The lowest position that the client holds is always too fresh to report.
	u.everyMoment = func() {
		if u.now%(500*time.Millisecond) == 0 {
			position--
			u.deliver(u.seats[0], u.client, u.forge(0, u.node(0).incarnation, position, frame.Item{}))
		}
		if !u.session.Awaits(lied) && !u.distrusted(0) {
			t.Fatal("the client no longer waits for the lie to be confirmed")
		}
	}
	u.expectProof()
}

func TestLieReportedWithReleasedMarksIsProven(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Minute
	u := newUnion(t, retention)
	u.run(retention * 3 / 2)
	position := u.receipt().Authenticator.Position
	u.run(4 * time.Second)
	u.lieAt(position)
	// Every report would be too late.
	u.everyMoment = func() {
		if u.now%(300*time.Millisecond) == 0 {
			u.deliver(u.seats[0], u.client, u.forge(0, u.node(0).incarnation, 3, frame.Item{}))
		}
	}
	u.expectProof()
}

func TestLieBuriedUnderJunkReceiptsIsProven(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Minute
	u := newUnion(t, retention)
	u.run(retention * 3 / 2)
	position := u.receipt().Authenticator.Position
	u.run(8 * time.Second)

	// Marks that nobody will ever confirm, and more than the client hands over at once.
	junk := &frame.Parcel{Seal: new(chain.Parcel), Items: make([]frame.Item, 1<<14)}
	for i := range junk.Items {
		junk.Seal.Points = append(junk.Seal.Points, chain.Point{Position: uint64(i + 1)})
	}
	u.node(0).signer.Seal(chain.Incarnation{7}, []*chain.Parcel{junk.Seal})
	u.deliver(u.seats[0], u.client, junk)
	u.run(5 * time.Second)

	if u.lieAt(position) != falsehood {
		t.Fatal("the rogue has told no lie")
	}
	// Every report would be too late, so only the receipt itself can show the lie.
	u.everyMoment = func() {
		if u.now%(300*time.Millisecond) == 0 {
			u.deliver(u.seats[0], u.client, u.forge(0, u.node(0).incarnation, 3, frame.Item{}))
		}
	}
	u.expectProof()
}

func TestLieReportedWithUnauditedMarksIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	position := u.receipt().Authenticator.Position
	u.run(4 * time.Second)
	// The client is always shown more of the true log than the witnesses are.
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		return parcel && from == u.seats[0] && to != u.client
	}
	mark := func() {
		s := u.shard(0)
		s.prompt(replica.Checkpoint, 0)
		s.n.outbox.add(transport.Peer{Member: u.client, Conn: 1}, &s.log.Checkpoints[len(s.log.Checkpoints)-1].Point, frame.Item{})
	}
	mark()
	u.lieAt(position)
	u.everyMoment = func() {
		if u.now%(500*time.Millisecond) == 0 {
			mark()
		}
	}
	u.expectProof()
}
