package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// Seat 0 tries to put off the audit that would expose it, or the challenge that would have it suspected.

// sendChallengeBy returns a new challenge to seat 0 by the client of a seat's firm.
func (u *union) sendChallengeBy(seat replica.Seat, nonce uint64) *evidence.Challenge {
	clients := u.charter.Clients()
	client := clients[slices.IndexFunc(clients, func(id charter.ID) bool { return u.charter.Member(id).Firm == u.charter.Member(u.seats[seat]).Firm })]
	in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{{Op: replica.Get, Client: client, Nonce: nonce, Key: []byte(theKey)}}}
	ch := &evidence.Challenge{Accused: u.seats[0], Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{nil}}}
	ch.Sign(chain.Signer{Member: client, Union: u.charter.Union(), Key: u.keys[client]})
	return ch
}

// deviateOutOfTouch returns a union whose seat 0 has deviated several segments back, after a long silence.
func deviateOutOfTouch(t *testing.T) *union {
	u := newUnion(t, longRetention)
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[0] || to == u.seats[0] }
	u.run(2 * promised)
	delete(u.nodes, u.seats[2]) // or the rogue would do the same to it
	u.rogue(0).Step = func(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		outputs, err := r.Step(state, in)
		if in.Kind == replica.KindLocalEvent && in.Event == replica.Canvass {
			outputs = append(outputs, replica.Output{Entry: (&replica.Reply{}).Append(nil), Reply: &replica.Reply{}})
		}
		return outputs, err
	}
	u.shard(0).logEvent(replica.Canvass, 0)
	for range 8 {
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	return u
}

// The rogue answers no ping, and signs ever lower positions, so that the lowest is always new.
func TestDeviationIsProvenThoughLowerClaimsKeepComing(t *testing.T) {
	t.Parallel()
	u := deviateOutOfTouch(t)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok {
			_, challenge := e.Item.(*evidence.Challenge)
			return challenge && from == u.seats[0] // its message would be lower still
		}
		return from == u.seats[0] || to == u.seats[0]
	}
	for range 100 {
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	s, lowest := u.shard(0), len(u.shard(0).log.Checkpoints)-1
	u.everyMoment = func() {
		if u.now%time.Second == 0 {
			lowest--
			u.node(1).witness.Compare(new(s.authenticate(s.log.Checkpoints[lowest].Point)))
		}
	}
	u.awaitProof(0, 1)
}

// The rogue answers no ping, and each send challenge just in time.
func TestDeviationIsProvenThoughASendChallengeIsAlwaysOpen(t *testing.T) {
	t.Parallel()
	u := deviateOutOfTouch(t)
	open, openedAt := u.sendChallengeBy(2, 1), u.now
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		e, ok := f.(*frame.Evidence)
		if !ok {
			return from == u.seats[0] || to == u.seats[0]
		}
		ch, ok := e.Item.(*evidence.Challenge)
		return ok && ch.ID() == open.ID()
	}
	u.everyMoment = func() {
		if u.now-openedAt > patience*2/3 {
			u.deliver(u.seats[1], u.seats[0], &frame.Evidence{Item: open})
			open, openedAt = u.sendChallengeBy(2, uint64(u.now)), u.now
		}
		u.deliver(u.seats[2], u.seats[1], &frame.Evidence{Item: open})
	}
	u.node(1).witness.Compare(new(u.head(0)))
	u.awaitProof(0, 1)
}

// The rogue answers seat 1 nothing, and everyone else's send challenges at once.
func TestAuditChallengeSpreadsThoughSendChallengesAreAnsweredToOthers(t *testing.T) {
	for name, origin := range map[string]replica.Seat{"its own firm's": 0, "another firm's": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			bait, others := u.sendChallengeBy(origin, 1), [...]charter.ID{u.seats[2], u.outside()}
			client := u.sendChallengeBy(0, 1).Origin
			u.intercept = func(from, to charter.ID, f frame.Frame) bool {
				e, ok := f.(*frame.Evidence)
				if !ok || to != u.seats[0] {
					return false
				}
				ch, ok := e.Item.(*evidence.Challenge)
				return ok && (ch.Audit != nil || from == u.seats[1])
			}
			u.everyMoment = func() {
				for _, id := range others {
					decoy := bait // with which it fills the list of those who are to have the answer
					if origin == 0 {
						decoy = u.sendChallengeBy(0, uint64(u.now/time.Second)+1) // or its firm's one place
					}
					for conn := range 16 {
						u.nodes[id].Handle(transport.Peer{Member: client, Conn: uint64(conn + 1)}, &frame.Evidence{Item: decoy})
					}
				}
			}
			u.deliver(u.seats[origin], u.seats[1], &frame.Evidence{Item: bait})
			u.node(1).witness.Compare(new(u.invent(0, u.head(0).Position+1<<20)))
			u.await(promised, "the others suspect it", func() bool {
				return u.heldAs(0, dispute.Suspected) && u.nodes[u.outside()].disputes.State(u.seats[0]) == dispute.Suspected
			})
		})
	}
}

// Once the server answers the send challenge, that no longer stands in for the audit.
func TestAuditChallengeSpreadsOnceItsServerAnswersAnything(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	open, spread := [...]*evidence.Challenge{u.sendChallengeBy(1, 1), u.sendChallengeBy(2, 1)}, false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		e, ok := f.(*frame.Evidence)
		if !ok || to != u.seats[0] {
			return false
		}
		ch, ok := e.Item.(*evidence.Challenge)
		spread = spread || ok && ch.Audit != nil && from == u.outside()
		return ok && (ch.Audit != nil || ch.ID() == open[0].ID() || ch.ID() == open[1].ID())
	}
	u.everyMoment = func() { // it always owes one of two firms', and answers each just in time
		if i := u.now / (2 * time.Second) % 2; u.now%(2*time.Second) == 0 {
			u.deliver(u.seats[1], u.seats[0], &frame.Evidence{Item: open[i]})
			open[i] = u.sendChallengeBy(replica.Seat(1+i), uint64(u.now))
		}
		for _, ch := range open {
			u.deliver(u.seats[2], u.seats[1], &frame.Evidence{Item: ch})
		}
	}
	u.node(1).witness.Compare(new(u.invent(0, u.head(0).Position+1<<20)))
	u.await(promised, "the outside witness tries the audit challenge", func() bool { return spread })
}

func TestSilentServerIsSuspectedByAllOnASendChallenge(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(0)
	u.node(1).witness.Compare(new(u.invent(0, u.head(0).Position+9)))
	u.run(time.Second)
	u.deliver(u.seats[2], u.seats[1], &frame.Evidence{Item: u.sendChallengeBy(2, 1)})
	u.await(3*patience, "the outside witness suspects it", func() bool { return !u.nodes[u.outside()].trusts(u.seats[0]) })
}

// The rogue answers every request for a segment with a true one that is of no use.
func TestOtherSegmentsDoNotPutOffAChallenge(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	end := u.closeSegments(2)
	old, asks := [...]*evidence.Segment{u.segmentAt(u.shard(0), 1), u.segmentAt(u.shard(0), end-1)}, 0
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if is[*frame.SegmentAsk](f) {
			asks++
			u.answer(to, from, &frame.Segment{Segment: old[asks%2]})
		}
		return is[*frame.SegmentAsk](f) || is[*frame.FeedAsk](f) || from == u.seats[0] && is[*frame.Parcel](f)
	})
	u.node(1).witness.Compare(new(u.invent(0, u.head(0).Position+1)))
	u.shard(0).logEvent(replica.Forget, 0)
	if u.awaitProof(0, 1); asks == 0 {
		t.Error("the witness asked for no segment, so the test shows nothing")
	}
}

// Seat 0 has logged a message from a side branch of its accomplice's.
func TestForkInAMessageThatTheThirdReplicaLoggedIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.rogue(0).disputes.Compare = func(*chain.Authenticator) {}
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.seats[2] || from == u.seats[0] && (is[*frame.Evidence](f) || is[*frame.Summary](f) || is[*frame.Verdicts](f))
	})
	u.force(2, 0, u.head(2).Position-1, &replica.Message{Type: replica.RoundAck, To: u.stream(0), Term: 1})
	u.awaitProof(2, 1)
}

func TestServerThatSignedBeyondItsDiskMustAdmitIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	ahead, disk := u.invent(0, 1000), u.backup(0)
	u.switchOff(0)
	u.node(1).witness.Compare(&ahead)
	u.run(3 * time.Second)
	u.start(u.seats[0], disk, 8)
	u.await(promised, "it admits a loss", func() bool { return u.admitsLoss(0, 1) })
	u.expectHealth()
}
