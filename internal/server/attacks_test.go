package server

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// The attacks of journal/choosing-a-position.md. First the lies, which seat 0 tells.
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

// inventedDisk returns a disk for seat 0 on which theKey holds the falsehood, in a
// later term than the true one. The seed decides the incarnation that wrote it. A
// union of the rogue's own makes it up; only its last checkpoint is ever shown.
func inventedDisk(like *union, seed uint64, reads int) *storage.Memory {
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
	u.readOften(reads)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.step()
	return u.backup(0)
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

func TestRestartFromAReleasedThrowawayIncarnationIsNotAccepted(t *testing.T) {
	t.Parallel()
	const throwawaySeed = 3
	u := newUnion(t, shortRetention)
	invented := inventedDisk(u, throwawaySeed, 0)

	// Beside its true stream the rogue runs a clean, empty one that hails nobody. It has
	// the name of the invented disk's stream, and is longer.
	genuine := u.node(0)
	u.start(u.seats[0], invented.Clone(), 7)
	handover := u.head(0).Position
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
	u.start(u.seats[0], invented, 7)
	u.campaignEagerly()
	u.showBeforeHailing()
	u.expectUnfounded()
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
	u.await(promised, "the rogue is suspected", func() bool { return u.heldAs(0, witness.Suspected) })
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

// Then the attempts to frame or hinder honest servers.

// This test counts what the whole process allocates, so it must run alone.
func TestHugeParcelDoesNotMakeAnAnswerDear(t *testing.T) {
	u := newUnion(t, longRetention)
	var ack frame.Item
	var point chain.Point
	answered := false
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[1] && to == u.seats[0] && len(p.Items) > 0 && p.Items[0].Message != nil {
			ack, point = p.Items[0], p.Seal.Points[0]
		}
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[0] {
			answer, ok := e.Item.(*evidence.Answer)
			answered = answered || ok && answer.Segment != nil && len(answer.Segment.Entries) > 1000
		}
		return false
	}
	u.get()
	u.shard(0).prompt(replica.Checkpoint, 0)
	from := u.head(0).Position

	// Seat 1 repeats a genuine message, in a parcel that it pads with marks.
	const repeats = 1000
	p := &frame.Parcel{Seal: new(chain.Parcel), Items: make([]frame.Item, chain.MaxPoints)}
	for i := range p.Items {
		if p.Seal.Points = append(p.Seal.Points, point); i < repeats {
			p.Items[i] = ack
		}
	}
	u.node(1).signer.Seal(u.node(1).incarnation, []*chain.Parcel{p.Seal})
	u.deliver(u.seats[1], u.seats[0], p)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	u.challenge(1, u.seats[0], &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{From: from, Target: u.head(0)}})
	u.await(patience, "the challenge is answered", func() bool { return answered })
	runtime.ReadMemStats(&after)
	const tree = 2 * chain.MaxPoints * uint64(len(wire.Hash{}))
	if used := after.TotalAlloc - before.TotalAlloc; used > repeats/10*tree {
		t.Fatalf("the answer allocated %d MiB: is the parcel's tree built once for each entry?", used>>20)
	}
}

func TestFloodOfOldAuthenticatorsDoesNotPartTheHonestReplicas(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	// Seat 2 collects more of the leader's authenticators than a witness lets wait.
	var tips []*frame.Tip
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] && to == u.seats[2] {
			for i := range p.Items {
				tips = append(tips, &frame.Tip{Authenticator: p.Seal.Authenticator(i)})
			}
		}
		return false
	}
	u.lengthen(func() bool { return len(tips) >= 36000 })
	u.run(forgotten)

	// It stops acknowledging, so that a write needs seat 1, which it floods.
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[0] && to == u.seats[1] {
			if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Send != nil && ch.Accused == to {
				t.Fatal("the leader needed a challenge to be heard by its honest follower")
			}
		}
		_, parcel := f.(*frame.Parcel)
		return parcel && from == u.seats[2]
	}
	u.everyMoment = func() {
		for _, tip := range tips {
			u.node(1).Handle(transport.Peer{Member: u.seats[2]}, tip)
		}
	}
	u.put(theKey, truth)
}

func TestRogueFollowersDoubtDoesNotOutlastAFarWitnessesWord(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.startClient(5)
	// Seat 2 calls every position old, and seat 1 is further off than the client waits.
	const distance = 300 * time.Millisecond
	underWay := map[time.Duration][]frame.Frame{}
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if age, ok := f.(*frame.Age); ok && from == u.seats[2] {
			age.Old = chain.MaxPosition
		}
		far := from == u.seats[1] && to == u.client
		if far {
			underWay[u.now+distance] = append(underWay[u.now+distance], f)
		}
		return far
	}
	u.everyMoment = func() {
		for _, f := range underWay[u.now] {
			u.deliver(u.seats[1], u.client, f)
		}
	}
	u.expectTruth()
}

func TestReleasedReceiptCannotKeepAServerSuspected(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"before its disk was lost": 4 * shortRetention, "afterwards": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			receipt := u.receipt()
			u.run(age)
			for _, id := range u.seats[:2] { // both honest seats replace their disks, one at a time
				u.start(id, storage.NewMemory(), 7)
				u.expectHealth()
				u.run(2 * shortRetention)
			}

			// Seat 2, the only resident that remembers the reply, challenges for it and will not bear it out.
			pleaded := false
			u.intercept = func(_, to charter.ID, f frame.Frame) bool {
				_, plea := f.(*frame.Plea)
				_, file := f.(*frame.Evidence)
				pleaded = pleaded || plea
				return (plea || file) && to == u.seats[2]
			}
			u.challenge(2, u.seats[1], &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: receipt.Authenticator, Owed: receipt}})
			if u.run(promised); !pleaded || u.distrusted(0) {
				t.Fatalf("the challenge must be taken up (%v), and then settled\n%s", pleaded, u)
			}
		})
	}
}

// Last, the honest faults that look most like those attacks.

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
		if !u.heldAs(0, witness.Trusted) || !u.heldAs(1, witness.Trusted) || !u.heldAs(2, witness.Trusted) {
			t.Fatalf("a server is suspected while the witness catches up\n%s", u)
		}
	}
	u.everyMoment = nil
	u.expectHealth()
}
