package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// More attacks: restarts from invented disks, and invented snapshots.

// inventedDisk returns a disk for seat 0 on which theKey holds the falsehood, in a
// later term than the true one. The seed decides the incarnation that wrote it. A
// union of the rogue's own makes it up; only its last checkpoint is ever shown.
func inventedDisk(like *union, seed uint64, reads int) *storage.Memory {
	u := inventedUnion(like, seed)
	u.readOften(reads)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.step()
	return u.backup(0)
}

func inventedUnion(like *union, seed uint64) *union {
	like.stubborn = true
	u := bootUnion(like.t, like.charter.Limits().Retention, [...]uint64{seed, 2, 2})
	u.put(theKey, falsehood)
	for i := range 12 {
		u.put(fmt.Sprint("other ", i), "v")
	}
	for range 3 {
		u.shard(0).prompt(replica.Transfer, 1)
		u.run(6 * time.Second)
	}
	return u
}

// campaignEagerly has seat 0 campaign whenever it knows of no leader.
func (u *union) campaignEagerly() {
	u.everyMoment = func() {
		if u.now%TickEvery == 0 && u.view(0).Lead == replica.NoSeat {
			u.shard(0).prompt(replica.Campaign, 0)
		}
	}
}

func TestRestartFromAnInventedCheckpointIsNotAccepted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.readOften(40)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.run(forgotten)
	end := u.head(0).Position
	if u.start(u.seats[0], inventedDisk(u, firstBoot, 0), 7); u.head(0).Position >= end {
		t.Fatal("the invented checkpoint must lie within the audited chain")
	}

	u.showBeforeHailing() // it admits a loss meanwhile
	u.campaignEagerly()
	u.expectUnfounded()
}

// A witness with no records goes by a segment that leads to the handover, but only from a checkpoint that it audited.
func TestInventedCheckpointIsNoOffshoot(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.readOften(40)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.start(u.seats[2], storage.NewMemory(), 9)
	heard := false // seat 0, and never seat 1, so that it cannot catch up
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		return parcel && to == u.seats[2] && (!heard || from == u.seats[1])
	}
	head := u.head(0)
	u.node(2).witness.Study(&head)
	u.run(forgotten)
	u.start(u.seats[0], inventedDisk(u, firstBoot, 0), 7)
	heard = true
	u.await(promised, "the handover is known as lost", func() bool { return u.node(2).witness.Liable(u.head(0).Stream) })
	if u.run(promised); u.node(2).witness.Founded(u.head(0).Stream) {
		t.Fatal("the invented stream is founded")
	}
}

// showBeforeHailing has seat 0's new stream audited before its hails arrive.
func (u *union) showBeforeHailing() {
	before := u.intercept
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		return parcel && from == u.seats[0] || before != nil && before(from, to, f)
	}
	for _, id := range u.seats[1:] {
		u.deliver(u.seats[0], id, &frame.Tip{Authenticator: u.head(0)})
	}
	u.run(900 * time.Millisecond)
	u.intercept = before
}

// expectUnfounded checks that seat 0's stream is neither founded nor elected.
func (u *union) expectUnfounded() {
	u.t.Helper()
	for end := u.now + promised; u.now < end; u.step() {
		for _, seat := range replica.Seat(0).Others() {
			if u.node(seat).witness.Founded(u.head(0).Stream) || u.view(0).Lead == 0 {
				u.t.Fatalf("the invented stream is founded, or leads\n%s", u)
			}
		}
	}
	u.expectTruth()
}

// Agreement founds a stream from there on. What it held before may still be invented.
func TestRestartFromBeforeAnAgreementIsNotAccepted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.readOften(400)
	u.run(5 * shortRetention)
	u.start(u.seats[0], inventedDisk(u, firstBoot, 0), 7)
	u.showBeforeHailing()
	invented := u.backup(0)
	u.await(patience, "it is vouched for", func() bool { return !u.view(0).Waiting })
	u.shard(0).prompt(replica.Discard, 0)
	u.await(promised, "it agrees", func() bool {
		return u.node(1).witness.Founded(u.head(0).Stream) && u.node(2).witness.Founded(u.head(0).Stream)
	})
	u.run(3 * time.Second)
	u.start(u.seats[1], u.backup(1), 9) // one witness knows of it only from its disk
	u.run(patience)

	u.start(u.seats[0], invented, 8)
	u.showBeforeHailing()
	u.campaignEagerly()
	u.expectUnfounded()
}

func TestRestartFromAReleasedThrowawayIncarnationIsNotAccepted(t *testing.T) {
	for name, before := range map[string]func(*union, chain.Incarnation){
		"by a witness that runs":                           nil,
		"by one that hears it first after its own restart": func(u *union, _ chain.Incarnation) { u.losePower(1, 9) },
		"by one that lost its disk, once it has caught up": func(u *union, invented chain.Incarnation) {
			answering := u.intercept
			defer func() { u.intercept = answering }()
			u.intercept = func(from, to charter.ID, f frame.Frame) bool { // it is in no hurry to explain this
				if e, ok := f.(*frame.Evidence); ok {
					if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil && ch.Audit.Target.Stream.Incarnation == invented {
						return true
					}
				}
				return answering(from, to, f)
			}
			u.start(u.seats[1], storage.NewMemory(), 9)
			u.deliver(u.seats[0], u.seats[1], u.forge(0, invented, 1<<20, frame.Item{Entry: (&replica.Message{Type: replica.Round, Seat: 1, Term: 1}).Append(nil)}))
			u.await(promised, "it has caught up", func() bool { return u.view(1).CaughtUp })
			u.run(patience)
		},
	} {
		t.Run(name, func(t *testing.T) { restartFromAThrowaway(t, before) })
	}
}

// restartFromAThrowaway calls before, if it is set, just ahead of the restart.
func restartFromAThrowaway(t *testing.T, before func(*union, chain.Incarnation)) {
	t.Parallel()
	const throwawaySeed = 3
	u := newUnion(t, shortRetention)
	invented := inventedDisk(u, throwawaySeed, 0)

	// Beside its true stream the rogue runs a clean, empty one that hails nobody. It has
	// the name of the invented disk's stream, and is longer.
	genuine := u.node(0)
	u.start(u.seats[0], invented.Clone(), 7)
	handover, incarnation := u.head(0).Position, u.node(0).incarnation
	u.start(u.seats[0], storage.NewMemory(), throwawaySeed)
	for u.head(0).Position < handover+50 {
		u.shard(0).prompt(replica.Forget, 0)
	}
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.shard(0).prompt(replica.Forget, 0)
	throwaway, end := u.node(0), u.head(0)
	u.nodes[u.seats[0]] = genuine

	// It shows that stream until two witnesses have released it, and then only their releases.
	var releases []evidence.Release
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.Releases:
			for _, l := range f.Releases {
				if to == u.seats[0] && l.Stream == end.Stream && l.Position >= end.Position && (len(releases) == 0 || releases[0].Member != l.Member) {
					releases = append(releases, l)
				}
			}
		case *frame.Evidence:
			ch, ok := f.Item.(*evidence.Challenge)
			if !ok || to != u.seats[0] || ch.Audit == nil || ch.Audit.Target.Stream != end.Stream {
				return false
			}
			if len(releases) < 2 {
				throwaway.Handle(transport.Peer{Member: from}, f)
			} else {
				u.jobs = append(u.jobs, func() func() {
					return func() {
						u.deliver(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Releases: releases[:2]}})
					}
				})
			}
			return true
		}
		return false
	}
	u.everyMoment = func() { u.answerFrom(throwaway) }
	for _, id := range []charter.ID{u.seats[2], u.charter.Outside(0)[0]} {
		u.deliver(u.seats[0], id, &frame.Tip{Why: frame.ToRelease, Authenticator: end})
	}
	u.await(10*shortRetention, "the throwaway stream is released", func() bool { return len(releases) >= 2 })
	u.run(forgotten)

	// Seat 1 never audited the stream that the invented disk continues.
	if before == nil {
		u.start(u.seats[0], invented, 7)
		u.campaignEagerly()
		u.showBeforeHailing()
		u.expectUnfounded()
		return
	}
	before(u, incarnation)
	u.start(u.seats[0], invented, 7)
	u.showBeforeHailing()
	if u.run(promised); u.node(1).witness.Founded(u.head(0).Stream) {
		t.Fatalf("the invented stream is founded\n%s", u)
	}
}

// answerFrom delivers the answers of a second process with seat 0's key, and nothing else of it.
func (u *union) answerFrom(n *Node) {
	batch, err := n.Seal()
	u.must(err)
	u.must(batch.Synced())
	for _, out := range batch.Frames {
		if _, answer := out.Frame.(*frame.Evidence); answer {
			u.deliver(u.seats[0], out.To.Member, out.Frame)
		}
	}
}

func TestLieOfALeaderOfLastResortIsNotAcceptedOnceItsHandoverIsReleased(t *testing.T) {
	t.Parallel()
	const retention = 3 * time.Minute
	u := newUnion(t, retention)
	u.readOften(40)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.run(forgotten)
	u.start(u.seats[0], inventedDisk(u, firstBoot, 0), 7)

	// The honest seats are parted until, for want of a leader, they elect the rogue.
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool {
		return from == u.seats[1] && to == u.seats[2] || from == u.seats[2] && to == u.seats[1]
	}
	u.campaignEagerly()
	u.await(promised, "the rogue leads", func() bool { return u.view(0).Lead == 0 })
	u.intercept = nil

	// It serves nobody until no challenge could stand for a reply.
	u.await(2*retention, "the handover is released", func() bool {
		return !u.node(1).witness.Liable(u.head(0).Stream) && !u.node(2).witness.Liable(u.head(0).Stream)
	})
	if u.view(0).Lead != 0 {
		t.Fatalf("the rogue no longer leads, so it tells no lie\n%s", u)
	}
	u.leakAcknowledgements(1)
	u.expectTruth()
	u.await(promised, "the rogue is suspected", func() bool { return u.heldAs(0, dispute.Suspected) })
}

func TestLieAfterASecondOpeningIsSuspected(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	audited := u.head(0)
	// The same incarnation opens again, far ahead, on invented state.
	u.start(u.seats[0], inventedDisk(u, 3, 100), firstBoot)
	if again := u.head(0); again.Stream != audited.Stream || again.Position < audited.Position+100 {
		t.Fatal("the stream must open again beyond its audited part")
	}
	u.campaignEagerly()
	u.await(promised, "the rogue leads, or is suspected", func() bool { return u.view(0).Lead == 0 || u.distrusted(0) })
	u.everyMoment = nil
	u.get()
	u.expectSuspicion()
	if got := u.node(1).witness.Latest(u.seats[0], 0); got.Position > audited.Position {
		t.Fatalf("position %d counts as audited, though nothing joins it to %d", got.Position, audited.Position)
	}
}

// leakAcknowledgements gives seat 0 the acknowledgements that a follower logs and
// holds back, as a rogue can get them by challenging for the follower's log.
func (u *union) leakAcknowledgements(seat replica.Seat) {
	n := u.node(seat)
	n.Step = func(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		outputs, err := r.Step(state, in)
		head := u.shard(seat).log.Head.Next(wire.Sum(in.Append(nil)))
		for _, out := range outputs {
			if out.Message != nil && out.Message.Type.Acknowledges() {
				point := chain.Point{Position: head.Position + 1, Prev: head.Hash, Digest: wire.Sum(out.Entry)}
				n.outbox.add(transport.Peer{Member: u.seats[0]}, &point, frame.Item{Entry: out.Entry, Message: out.Message})
			}
			head = head.Next(wire.Sum(out.Entry))
		}
		return outputs, err
	}
}

func TestLieAfterASecondOpeningIsSuspectedThoughTheLogIsThenLost(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	genuine := u.backup(0)
	u.start(u.seats[0], inventedDisk(u, 3, 100), firstBoot)
	u.campaignEagerly()
	u.await(promised, "the rogue leads", func() bool { return u.view(0).Lead == 0 })
	u.leakAcknowledgements(1)
	if string(u.get().Value) != falsehood {
		t.Fatal("the rogue has told no lie")
	}

	// It goes back to its true log and admits losing the rest, but still shows the
	// invented segment to every challenge for the reply.
	liar := u.node(0)
	u.start(u.seats[0], genuine, 9)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && to == u.seats[0] {
			if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil && ch.Audit.Owed != nil {
				liar.Handle(transport.Peer{Member: from}, f)
				return true
			}
		}
		return false
	}
	u.everyMoment = func() { u.answerFrom(liar) }
	u.expectSuspicion()
}

func TestSecondOpeningInForgottenHistoryIsNotAccepted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lengthen(func() bool { return u.head(0).Position > 10000 })
	u.run(forgotten)
	u.start(u.seats[0], inventedDisk(u, 3, 0), firstBoot)
	u.dragAuditOut()
	for end := u.now + promised/2; u.now < end; u.step() {
		if u.now%TickEvery == 0 {
			u.shard(0).prompt(replica.Campaign, 0)
		}
		if u.view(0).Lead == 0 {
			t.Fatalf("the invented stream leads\n%s", u)
		}
	}
}

// emptyOffer is a snapshot that would erase the shard on a seat.
func (u *union) emptyOffer(to replica.Seat) *replica.Message {
	return &replica.Message{Type: replica.Offer, Seat: to, To: u.node(to).incarnation, Term: 50, LogTerm: 50, Index: 10 * replica.RootEvery, Table: []byte{0}}
}

// expectNoSnapshot checks that the honest seats did not install emptyOffer.
func (u *union) expectNoSnapshot() {
	u.t.Helper()
	for _, seat := range replica.Seat(0).Others() {
		if u.view(seat).Commit >= u.emptyOffer(seat).Index {
			u.t.Fatalf("seat %d installed the false snapshot\n%s", seat, u)
		}
	}
	u.expectTruth()
}

func TestSnapshotFromAThrowawayIncarnationIsNotAccepted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	for _, seat := range replica.Seat(0).Others() {
		for i, m := range []*replica.Message{{Type: replica.Hail, Seat: seat, Other: u.node(0).incarnation}, u.emptyOffer(seat)} {
			u.deliver(u.seats[0], u.seats[seat], u.forge(0, chain.Incarnation{7}, 10*uint64(seat)+uint64(i), frame.Item{Entry: m.Append(nil)}))
		}
		if u.view(seat).Offer == nil {
			t.Fatalf("seat %d never considered the offer", seat)
		}
	}
	u.run(2 * time.Second) // challenged for that incarnation, the rogue admits losing it
	u.start(u.seats[0], u.backup(0), 7)
	u.run(10 * time.Second)
	u.expectNoSnapshot()
}

func TestSnapshotOfferedInForgottenHistoryIsNotAccepted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.readOften(3)
	u.run(forgotten)
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		_, file := f.(*frame.Evidence)
		return file && to == u.seats[0]
	}
	for _, seat := range replica.Seat(0).Others() {
		u.deliver(u.seats[0], u.seats[seat], u.forge(0, u.node(0).incarnation, 30+uint64(seat), frame.Item{Entry: u.emptyOffer(seat).Append(nil)}))
	}
	u.run(time.Second)
	u.intercept = nil
	u.start(u.seats[0], storage.NewMemory(), 7) // so that nothing can be proven
	u.run(10 * time.Second)
	u.expectNoSnapshot()
}

func TestMessageForcedInByAnExposedServerIsNotAccepted(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lieAt(60)
	u.expectProof()
	rogue := u.node(0)
	for _, seat := range replica.Seat(0).Others() {
		in := replica.Input{Kind: replica.KindReceive, From: u.seats[0], Incarnation: rogue.incarnation, Position: 99999, Message: u.emptyOffer(seat)}
		a := rogue.signer.Authenticate(u.head(0).Stream, in.Position, wire.Hash{}, wire.Sum(in.Message.Append(nil)))
		before := u.head(seat).Position
		u.challenge(0, u.seats[seat], &evidence.Challenge{
			Accused: u.seats[seat], Send: &evidence.SendDemand{Entry: in.Append(nil), Sender: &evidence.Sender{Signature: a.Signature}},
		})
		if u.head(seat).Position == before || u.view(seat).Term >= in.Message.Term {
			t.Fatalf("seat %d must log the message and refuse it\n%s", seat, u)
		}
	}
	u.run(10 * time.Second)
	u.expectNoSnapshot()
}
