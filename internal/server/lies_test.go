package server

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// Seat 0 leads, and gives the client a false reply. Alone it is never believed. With seat 2 as its
// accomplice it is, since two firms are a quorum, and then seat 1 must prove the lie.

const accomplice replica.Seat = 2

func TestLieWithOneSignatureIsRefusedAndProven(t *testing.T) {
	t.Parallel()
	for name, position := range map[string]func(*union) uint64{
		"at a verified position":          func(*union) uint64 { return 60 },
		"at the next position":            func(u *union) uint64 { return u.head(0).Position + 1 },
		"in history that has left memory": func(u *union) uint64 { u.closeSegments(3); u.run(forgotten); return 60 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			if got := u.lieAt(position(u)); got != truth {
				t.Fatalf("the client read %q", got)
			}
			u.expectProof()
			u.expectTruth()
		})
	}
}

func TestLieThatCannotBeProvenIsNotAccepted(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*union) string{
		"at a released position":     func(u *union) string { u.awaitDropped(0); return u.lieAt(30) },
		"in a stream that never was": func(u *union) string { return u.lieAs(madeUp(1), 30) },
		"in an ended stream, after a witness was wiped": func(u *union) string {
			ended := u.stream(0)
			u.losePower(0, 7)
			u.expectHealth()
			u.awaitDropped(0)
			u.loseDisk(2, storage.NewMemory(), 8)
			return u.lieAs(ended, 30)
		},
		"to a new client that is 300 ms from both witnesses": func(u *union) string {
			u.awaitDropped(0)
			u.startClient(5)
			u.delay(300*time.Millisecond, func(from, to charter.ID, _ frame.Frame) bool { return from != u.seats[0] && to == u.client })
			return u.lieAt(30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := lie(newUnion(t, shortRetention)); got != truth {
				t.Fatalf("the client read %q", got)
			}
		})
	}
}

func TestLieIsNotAcceptedWhenNoWitnessIsLeft(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOff(1)
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[accomplice]).Firm)))
	u.retire(charter.EvictServer, accomplice)
	if u.lieAt(u.head(0).Position) == falsehood || u.lieAt(u.head(0).Position, accomplice) == falsehood {
		t.Fatal("the client has accepted one signature, or an evicted server's as the second")
	}
}

func TestLieOfTwoFirmsIsProvenByTheThird(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(accomplice)
	if u.lieAt(60, accomplice) != falsehood {
		t.Fatal("the client refuses even two signatures, so the other tests of lies show nothing")
	}
	u.awaitProof(0, 1)
}

func TestLieOfTwoFirmsThatCannotBeProvenIsNeverConfirmed(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*union) string{
		"at a released position":     func(u *union) string { u.awaitDropped(0); return u.lieAt(30, accomplice) },
		"far ahead":                  func(u *union) string { return u.lieAt(1<<60, accomplice) },
		"in a stream that never was": func(u *union) string { return u.lieAs(madeUp(9), 30, accomplice) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			if lie(u) != falsehood {
				t.Fatal("the rogues have told no lie")
			}
			u.await(2*promised, "the receipt is given up, and not confirmed", func() bool { return u.session.Missed() > 0 })
		})
	}
}

// The proof needs the input before the lie, so that must leave with the reply.
func TestLieInTheLastBatchBeforeACrashIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.denyRecords(0)
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if from == u.seats[0] && to == u.client && is[*frame.Parcel](f) {
			u.switchOff(0)
		}
	})
	u.expectTruth()
	u.expectProof()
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
			u.shard(0).logEvent(replica.Checkpoint, 0)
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
			u.observe(func(from, _ charter.ID, f frame.Frame) {
				if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
					ping.Hears = false
				}
			})
			u.run(deaf)
			u.lieAt(1<<60, accomplice)
			lied := u.now
			u.dragAuditOut()
			u.await(promised, "the rogue is suspected and deposed", func() bool { return u.heldAs(0, dispute.Suspected) && u.view(1).Lead != 0 })
			u.keep(promised, "it is suspected, and its lie unconfirmed", func() bool { return u.heldAs(0, dispute.Suspected) && u.session.Awaits(lied) })
		})
	}
}

func TestLieHiddenBehindFallingMarksIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	position := u.head(0).Position
	u.lieAt(position, accomplice)
	lied := u.now

	// The lowest position that the client holds is always too fresh to report.
	u.everyMoment = func() {
		if u.now%(500*time.Millisecond) == 0 {
			position--
			u.deliver(u.seats[0], u.client, u.forge(0, u.stream(0), position, frame.Item{}))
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
	u.lieAt(position, accomplice)
	// Every report would be too late.
	u.everyMoment = func() {
		if u.now%(300*time.Millisecond) == 0 {
			u.deliver(u.seats[0], u.client, u.forge(0, u.stream(0), 3, frame.Item{}))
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
	for first := 1; first <= 1<<14; first += frame.MaxItems {
		junk := &frame.Parcel{Seal: new(chain.Parcel), Items: make([]frame.Item, frame.MaxItems)}
		for i := range junk.Items {
			junk.Seal.Points = append(junk.Seal.Points, chain.Point{Number: 1, Position: uint64(first + i)})
		}
		u.node(0).signer.Seal(chain.Incarnation{7}, []*chain.Parcel{junk.Seal})
		u.deliver(u.seats[0], u.client, junk)
	}
	u.run(5 * time.Second)

	if u.lieAt(position, accomplice) != falsehood {
		t.Fatal("the rogue has told no lie")
	}
	// Every report would be too late, so only the receipt itself can show the lie.
	u.everyMoment = func() {
		if u.now%(300*time.Millisecond) == 0 {
			u.deliver(u.seats[0], u.client, u.forge(0, u.stream(0), 3, frame.Item{}))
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
		s.logEvent(replica.Checkpoint, 0)
		s.n.outbox.add(transport.Peer{Member: u.client, Conn: 1}, &s.log.Checkpoints[len(s.log.Checkpoints)-1].Point, frame.Item{})
	}
	mark()
	u.lieAt(position, accomplice)
	u.everyMoment = func() {
		if u.now%(500*time.Millisecond) == 0 {
			mark()
		}
	}
	u.expectProof()
}

// If a refusal made the client sign its write anew, the leader could apply the first copy at any later time.
func TestExpiredNeverMakesAWriteApplyTwice(t *testing.T) {
	t.Parallel()
	for name, signedByTwo := range map[string]bool{"a false one": false, "one with two signatures, after the write applied": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			var kept *frame.Requests
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				requests, ok := f.(*frame.Requests)
				if !ok || string(requests.Calls[0].Value) != "balance 100" {
					return false
				}
				q := requests.Calls[0].Request
				if kept != nil {
					if first := kept.Calls[0].Request; q.Session != first.Session || q.Seq != first.Seq {
						t.Fatal("the client has signed its write anew")
					}
					return false
				}
				kept, q.Signature = &frame.Requests{Calls: slices.Clone(requests.Calls)}, nil
				item := frame.Item{Entry: (&replica.Reply{Request: q, Status: replica.Expired, Index: q.Session}).Append(nil)}
				if signedByTwo {
					u.deliver(from, to, f)
					u.countersign(accomplice, madeUp(1), &item)
				}
				u.answer(to, from, u.forge(0, madeUp(1), 10, item))
				return true
			})
			_, err := u.try(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("balance 100")})
			if signedByTwo && !errors.Is(err, session.ErrUnknown) || !signedByTwo && err != nil {
				t.Fatalf("the write ends with %v", err)
			}
			u.put(theKey, "balance 0")
			u.run(promised)
			u.deliver(u.client, u.seats[0], kept)
			u.run(time.Second)
			u.expectValue("balance 0")
		})
	}
}

func TestLeaderThatWithholdsItsLogGetsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] {
			p.Feeds = nil
		}
		return from == u.seats[0] && (is[*frame.Evidence](f) || is[*frame.Segment](f))
	})
	replies := u.node(0).replies
	if u.expectTruth(); u.node(0).replies != replies {
		t.Fatal("it has given a result that nobody has replayed")
	}
	u.await(promised, "it is suspected", func() bool { return u.heldAs(0, dispute.Suspected) })
}

// No seat can move then, so no successor would ever compare the reply that the client has refused.
func TestOutsideWitnessStandsInWhenOneIsShunnedAndTheOtherSilent(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	outside := u.nodes[u.outside()]
	u.switchOff(1)
	u.switchOff(2)
	evicted := u.charter.Member(u.seats[2])
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
	if u.lieAt(u.head(0).Position) == falsehood {
		t.Fatal("the client has accepted one signature")
	}
	u.await(promised, "the outside witness has a proof", func() bool { return outside.disputes.State(u.seats[0]) == dispute.Exposed })
}

// The only outside witness is away, but the firm of the evicted resident has a new server.
func TestServerOfAnEvictedWitnessesFirmStandsInIfNoOtherCan(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var changes []charter.Change
	for _, id := range []charter.ID{u.seats[2], u.outside()} {
		evicted := u.charter.Member(id)
		changes = append(changes, chartertest.AddServer("for-"+evicted.Name, u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
		delete(u.nodes, id)
	}
	u.switchOff(1)
	u.amend(changes...)
	u.charter = u.newest()
	heir := u.charter.Named(changes[0].Name).ID
	u.keys = append(u.keys, chartertest.KeyOf(u.charter, heir))
	u.start(heir, storage.NewMemory(), firstBoot)
	if u.lieAt(u.head(0).Position) == falsehood {
		t.Fatal("the client has accepted one signature")
	}
	u.await(promised, "the new server has a proof", func() bool { return u.nodes[heir].disputes.State(u.seats[0]) == dispute.Exposed })
}
