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
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// Attacks on founding. The rogue makes use of invented records, and then gives them up
// and agrees; or it has them released, so that nobody can ask where they came from.

// leadOnInventedRecords returns a union that has elected seat 0 as a last resort, after
// a restart from an invented disk. With a short retention its handover is released, and
// with a long one admitted lost.
func leadOnInventedRecords(t *testing.T, retention time.Duration, invent func(*union) *storage.Memory) *union {
	u := newUnion(t, retention)
	u.readOften(400)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.run(5 * shortRetention)
	u.start(u.seats[0], invent(u), 7)
	u.part(1, 2)
	u.campaignEagerly()
	u.await(promised, "the rogue leads", func() bool { return u.view(0).Lead == 0 })
	u.intercept, u.everyMoment = nil, nil
	return u
}

func fewRecords(u *union) *storage.Memory { return inventedDisk(u, firstBoot, 0) }

// prepareLie has seat 0 log a false reply to a read, and returns it unsent. Until intercept
// is cleared the client's requests are lost, so that the read stays open.
func (u *union) prepareLie(done func(*session.Result, error)) (lie *frame.Parcel) {
	u.leakAcknowledgements(1)
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && to == u.client && p.Items[0].Reply.Status.Succeeded() {
			lie = p
			return true
		}
		_, request := f.(*frame.Requests)
		return request && lie != nil
	}
	u.session.Start(session.Op{Kind: replica.Get, Key: []byte(theKey)}, 2*promised, done)
	u.await(patience, "the lie is logged", func() bool { return lie != nil })
	u.node(1).Step = nil
	return lie
}

// discardAndAgree has seat 0 give up its records, which founds its stream.
func (u *union) discardAndAgree() {
	u.t.Helper()
	u.shard(0).prompt(replica.Discard, 0)
	u.awaitFounding()
}

func (u *union) awaitFounding() {
	u.t.Helper()
	u.await(patience, "both witnesses have founded the stream", func() bool {
		return u.node(1).witness.Founded(u.head(0).Stream) && u.node(2).witness.Founded(u.head(0).Stream)
	})
}

// restartWitnesses restarts seats 1 and 2 in turn, on the disks that they have.
func (u *union) restartWitnesses() {
	u.run(2 * time.Second)
	for _, seat := range replica.Seat(0).Others() {
		u.losePower(seat, 9)
		u.await(promised, "it is vouched for", func() bool { return !u.view(seat).Waiting })
	}
}

func TestLieFromBeforeAnAgreementIsNeitherAcceptedNorConfirmed(t *testing.T) {
	for name, c := range map[string]struct{ renamed, unheard, restarted, ended bool }{
		"sent just after it":                          {},
		"signed by the next incarnation":              {renamed: true},
		"to a client that hears no witness":           {unheard: true},
		"both of those":                               {renamed: true, unheard: true},
		"to such a client, after witnesses restarted": {unheard: true, restarted: true},
		"to such a client, by one that never agrees":  {unheard: true, ended: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := leadOnInventedRecords(t, shortRetention, fewRecords)
			var read *session.Result
			lie := u.prepareLie(func(r *session.Result, err error) { u.must(err); read = r })
			switch {
			case c.renamed:
				u.restartWithinASegment(lie)
			case c.ended:
				u.start(u.seats[0], u.backup(0), 8)
			default:
				u.discardAndAgree()
			}
			if c.restarted {
				u.restartWitnesses()
			}
			missed, withheld := u.session.Missed(), u.intercept
			u.intercept = func(from, to charter.ID, f frame.Frame) bool {
				_, age := f.(*frame.Age)
				return age && c.unheard || withheld(from, to, f)
			}
			u.deliver(u.seats[0], u.client, lie)
			u.run(time.Second)
			if accepted := read != nil; accepted != c.unheard || accepted && string(read.Value) != falsehood {
				t.Fatalf("the client accepted the lie: %t", accepted)
			}
			sent := u.now
			u.intercept = nil
			if u.run(shortRetention / 2); c.unheard && !u.session.Awaits(sent) && u.session.Missed() == missed {
				t.Fatalf("the lie is confirmed\n%s", u)
			}
			u.expectTruth()
		})
	}
}

// restartWithinASegment has seat 0 agree and restart, and signs the lie again as the new
// incarnation's. That shows its witnesses a first segment which reaches back to the lie.
func (u *union) restartWithinASegment(lie *frame.Parcel) {
	from, _, _ := u.shard(0).log.SegmentAt(lie.Seal.Points[0].Position)
	u.discardAndAgree()
	u.start(u.seats[0], u.backup(0), 8)
	u.node(0).signer.Seal(u.node(0).incarnation, []*chain.Parcel{lie.Seal})
	before := u.intercept
	u.intercept = func(sender, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && sender == u.seats[0] {
			if a, ok := e.Item.(*evidence.Answer); ok && a.Segment != nil && a.Segment.Full.Handover != nil && a.Segment.End.Stream == u.head(0).Stream {
				a.Segment.Prev = from.Prev
				u.must(u.node(0).fill(a.Segment, u.node(0).Disk, from))
			}
		}
		return before(sender, to, f)
	}
	u.awaitFounding()
}

func TestLieThatRestsOnALostHandoverIsNotBorneOutAfterAWitnessRestarts(t *testing.T) {
	t.Parallel()
	u := leadOnInventedRecords(t, longRetention, fewRecords)
	lie := u.prepareLie(func(*session.Result, error) {})
	u.discardAndAgree()
	receipt := &evidence.Receipt{Authenticator: lie.Seal.Authenticator(0), Entry: lie.Items[0].Entry}
	u.restartWitnesses()
	for _, seat := range replica.Seat(0).Others() {
		if u.node(seat).witness.BearsOut(receipt) {
			t.Fatalf("seat %d bears the lie out", seat)
		}
	}
	u.session.Hold(receipt)
	u.intercept = nil
	u.await(promised, "the rogue is suspected or exposed", func() bool { return !u.heldAs(0, dispute.Trusted) })
}

func TestSnapshotOfferedBeforeAnAgreementIsNotAccepted(t *testing.T) {
	t.Parallel()
	u := leadOnInventedRecords(t, shortRetention, func(like *union) *storage.Memory {
		fake := inventedUnion(like, firstBoot)
		for range 3 { // further than a leader keeps its log
			fake.writeMuch()
		}
		return fake.backup(0)
	})
	offered := func(seat replica.Seat) bool {
		f := u.shard(seat).snapshot.fetch
		return u.view(seat).Offer != nil && f != nil && f.Want() == nil
	}
	u.await(patience, "both have fetched its snapshot", func() bool { return offered(1) && offered(2) })
	u.part(1, 2) // so that no election ends the offer's term
	u.discardAndAgree()
	if u.run(time.Second); u.view(1).RootIndex > 0 || u.view(2).RootIndex > 0 {
		t.Fatalf("the invented snapshot is installed\n%s", u)
	}
	u.intercept = nil
	u.expectTruth()
}

// A read's reply is fixed when it is logged. Records that have since been overwritten
// may have been invented, however well the root agrees.
func TestLeaderDoesNotAgreeWhileItOwesAReadFromAnEarlierRoot(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	for i := 0; u.view(0).Commit < replica.RootEvery-1; i++ {
		u.put(fmt.Sprint("other ", i), "v")
	}
	var ack frame.Frame
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if ok && from == u.seats[1] && to == u.seats[0] && ack == nil && len(p.Items) > 0 && p.Items[0].Message.Reach().Index == replica.RootEvery {
			ack = f
		}
		return ok && to == u.seats[0]
	}
	u.session.Start(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(truth)}, promised, func(*session.Result, error) {})
	u.await(patience, "the write is acknowledged", func() bool { return ack != nil })
	u.session.Start(session.Op{Kind: replica.Get, Key: []byte(theKey)}, promised, func(*session.Result, error) {})
	u.run(3 * moment)
	u.deliver(u.seats[1], u.seats[0], ack)
	leader := u.shard(0).replica
	if v := leader.View(); v.RootIndex == 0 || v.Owed == 0 {
		t.Fatalf("the leader must take a root while it owes the read: %+v", v)
	}
	if leader.Within(leader) {
		t.Fatal("a reply from before the root counts as agreed")
	}
	u.intercept = nil
	u.await(patience, "it agrees once it has replied", func() bool { return leader.Within(leader) })
}

// A checkpoint holds the replies that wait, so one that the audit skips to can hold any.
func TestLeaderDoesNotAgreeWhileItOwesAReadFromBeforeACheckpoint(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.intercept = func(_, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		return parcel && to == u.seats[0]
	}
	u.session.Start(session.Op{Kind: replica.Get, Key: []byte(theKey)}, promised, func(*session.Result, error) {})
	u.await(patience, "the read is logged", func() bool { return u.view(0).Owed != 0 })
	leader := u.shard(0).replica
	if u.shard(0).prompt(replica.Checkpoint, 0); leader.Within(leader) {
		t.Fatal("a reply that came with a checkpoint counts as agreed")
	}
	u.intercept = nil
	u.await(patience, "it agrees once it has replied", func() bool { return leader.Within(leader) })
}

// Two witnesses release a stream after grace even if they could not found it.
func TestInventedStreamIsNotFoundedByBeingReleased(t *testing.T) {
	for name, test := range map[string]struct{ restarts, movesOn bool }{
		"at a witness that runs":                   {movesOn: true},
		"at one that runs, and has stood still":    {},
		"at one that has just restarted":           {restarts: true},
		"at one that takes a floor from the rogue": {restarts: true, movesOn: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.readOften(400)
			u.run(5 * shortRetention)
			u.start(u.seats[0], fewRecords(u), 7)
			opened := u.head(0).Position
			u.intercept = func(from, to charter.ID, f frame.Frame) bool { // it answers no challenge of seat 1's
				_, ping := f.(*frame.Ping)
				_, file := f.(*frame.Evidence)
				_, spell := f.(*frame.SpellAsk) // without those, seat 1 suspects both others and holds no election
				return to == u.seats[1] && (file || from == u.seats[0] && !ping) || spell && !test.movesOn
			}
			u.await(20*shortRetention, "its opening is dropped", func() bool { return u.shard(0).log.Checkpoints[0].Position > opened })
			if u.intercept = nil; test.restarts {
				u.losePower(1, 9)
			}
			w, stream := u.node(1).witness, u.head(0).Stream
			u.await(promised, "seat 1 has audited it", func() bool { a := w.Latest(u.seats[0], 0); return a != nil && a.Stream == stream })
			for end := u.now + promised; u.now < end; u.step() {
				if w.Founded(stream) {
					t.Fatalf("the invented stream is founded\n%s", u)
				}
			}
			if !test.restarts || !test.movesOn {
				u.expectTruth()
				return
			}
			// Only the rogue's log reaches that floor, so the shard waits as it would for a withheld voucher.
			u.session.Start(session.Op{Kind: replica.Get, Key: []byte(theKey)}, promised, func(r *session.Result, err error) {
				if err == nil && string(r.Value) != truth {
					t.Errorf("the client read %q", r.Value)
				}
			})
			u.await(promised, "the rogue is suspected", func() bool { return u.heldAs(0, dispute.Suspected) })
			u.run(promised)
			u.amend(u.newest().Waiver(0, [...]charter.ID{u.charter.Outside(0)[0], u.seats[1], u.seats[2]}))
			u.expectTruth() // once the firms have unseated it
		})
	}
}

// A release names no hash, so the true stream's releases fit an invented one of its name.
// The witness has founded the true one, and holds its own testimony to that.
func TestInventedCheckpointBehindTrueReleasesIsNotFounded(t *testing.T) {
	t.Parallel()
	const seed = 7
	u := newUnion(t, shortRetention)
	u.loseDisk(0, u.backup(0), seed)
	u.loseDisk(1, u.backup(1), 9)
	invented, stream := inventedDisk(u, 3, 100), u.head(0).Stream
	u.await(promised, "seat 0 leads", func() bool { return u.view(2).Lead == 0 })
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[1] || to == u.seats[1] }
	u.readOften(400)
	end := u.head(0).Position
	u.await(20*shortRetention, "two others have released all that", func() bool {
		best := u.shard(0).bestReleases(stream.Incarnation)
		return best != nil && best[1].Position >= end
	})
	releases, w := u.shard(0).bestReleases(stream.Incarnation), u.node(1).witness

	u.start(u.seats[0], invented, seed)
	if opened := u.head(0).Position; opened <= w.Latest(u.seats[0], 0).Position || opened >= end {
		t.Fatal("the invented stream must open within what is released and was never audited")
	}
	for u.head(0).Position <= releases[1].Position {
		u.shard(0).prompt(replica.Forget, 0)
	}
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && to == u.seats[0] {
			if ch, ok := e.Item.(*evidence.Challenge); ok && ch.Audit != nil && ch.Audit.From < releases[1].Position {
				u.node(0).send(transport.Peer{Member: from}, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Releases: releases}})
				return true
			}
		}
		return from == u.seats[2] || to == u.seats[2] // which would prove the fork
	}
	head := u.head(0)
	u.deliver(u.seats[0], u.seats[1], &frame.Tip{Authenticator: head})
	u.await(promised, "seat 1 has audited it", func() bool { return w.Latest(u.seats[0], 0).Position >= head.Position })
	if u.run(patience); w.Founded(stream) {
		t.Fatal("the invented stream is founded")
	}
	if u.losePower(1, 10); u.node(1).witness.Founded(stream) {
		t.Fatal("the witness has forgotten its doubt")
	}
}

// The honest side of that: a witness that was away for so long must agree with both fellows.
func TestWitnessThatMissedReleasedHistoryFoundsItsFellowsAgain(t *testing.T) {
	for name, back := range map[string]func(u *union, old *storage.Memory){
		"after a cut":      func(*union, *storage.Memory) {},
		"after a restart":  func(u *union, _ *storage.Memory) { u.losePower(1, 9) },
		"with an old disk": func(u *union, old *storage.Memory) { u.start(u.seats[1], old, 9) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			old := u.backup(1)
			u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[1] || to == u.seats[1] }
			for range 3 {
				u.writeMuch()
			}
			u.shard(2).prompt(replica.Checkpoint, 0)
			written := [...]uint64{u.head(0).Position, u.head(2).Position}
			u.await(20*shortRetention, "the others have dropped all that", func() bool {
				return u.shard(0).log.Checkpoints[0].Position > written[0]/2 && u.shard(2).log.Checkpoints[0].Position > written[1]/2
			})
			u.intercept = nil
			back(u, old)
			u.expectHealth()
			if w := u.node(1).witness; !w.Founded(u.head(0).Stream) || !w.Founded(u.head(2).Stream) || u.node(1).Status(0).Recovering > 0 {
				t.Fatalf("it has not founded both, or is still recovering\n%s", u)
			}
		})
	}
}

// One that has lost its disk cannot wait for that: it may need a snapshot with the third away.
func TestWitnessThatLostItsDiskTakesReleasedHistoryOnTrust(t *testing.T) {
	for name, old := range map[string]bool{"an empty one": false, "an old one": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			disk := storage.NewMemory()
			if old {
				disk = u.backup(1)
			} else {
				u.intercept = func(from, _ charter.ID, f frame.Frame) bool { // as a successor has released nothing
					_, releases := f.(*frame.Releases)
					return releases && from == u.seats[1]
				}
			}
			u.writeMuch()
			written := u.head(0).Position
			u.await(20*shortRetention, "the leader has dropped that", func() bool { return u.shard(0).log.Checkpoints[0].Position > written/2 })
			u.intercept = func(from, to charter.ID, f frame.Frame) bool { // all but its voucher
				_, answer := f.(*frame.Evidence)
				return (from == u.seats[2] || to == u.seats[2]) && (answer || !u.view(1).Waiting)
			}
			u.start(u.seats[1], disk, 9)
			u.await(patience, "seat 1 has the records", func() bool { return u.view(1).CaughtUp })
			u.expectTruth()
		})
	}
}

// A server that comes back to a seat has no records, but remembers its audit.
func TestWitnessWithNoRecordsTakesOnTrustAHandoverThatItHasReleased(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	backup := u.backup(0)
	u.writeMuch()
	u.run(5 * shortRetention)
	u.start(u.seats[0], backup, 7)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool { // seat 1 only vouches
		_, answer := f.(*frame.Evidence)
		return (from == u.seats[1] || to == u.seats[1]) && (answer || !u.view(0).Waiting)
	}
	u.await(promised, "seat 0 leads", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	u.shard(1).prompt(replica.Discard, 0)
	u.step()
	u.intercept = func(from, to charter.ID, f frame.Frame) bool { // and now seat 2
		_, answer := f.(*frame.Evidence)
		return (from == u.seats[2] || to == u.seats[2]) && (answer || !u.view(1).Waiting)
	}
	u.losePower(1, 9)
	u.await(patience, "seat 1 has the records", func() bool { return u.view(1).CaughtUp })
	u.expectTruth()
}

// Seat 0 shows a witness on an old disk an invented beginning of its stream, and a stream that
// continues that. Then it shows the true releases, and the true end, which the witness once founded.
func TestFoundingSaysNothingOfWhatCameBeforeASkip(t *testing.T) {
	t.Parallel()
	const seed = 7
	u := newUnion(t, shortRetention)
	u.readOften(400)
	u.run(5 * shortRetention)
	old := u.backup(1)
	u.loseDisk(0, u.backup(0), seed)
	genuine, stream, opened := u.node(0), u.head(0).Stream, u.head(0).Position
	u.everyMoment = func() {
		if u.now%(2*time.Second) == 0 {
			u.shard(0).prompt(replica.Checkpoint, 0)
		}
	}
	u.await(20*shortRetention, "its opening is dropped", func() bool { return u.shard(0).log.Checkpoints[0].Position > opened })
	u.everyMoment = nil
	u.readOften(5)
	end, founding := u.head(0), u.node(1).witness.Testify(u.seats[0], &frame.TestimonyAsk{Found: stream.Incarnation})

	delete(u.nodes, u.seats[2])
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if r, ok := f.(*frame.Retrace); ok {
			r.Segments = nil
		}
		switch f.(type) {
		case *frame.TestimonyPart, *frame.Parcel:
			return true
		}
		return from == u.outside() || to == u.outside()
	}
	u.start(u.seats[0], fewRecords(u), seed)
	u.step()
	u.start(u.seats[0], u.backup(0), seed+1)
	u.start(u.seats[1], old, 9)
	w, child := u.node(1).witness, u.head(0)
	w.Compare(&child)
	if u.run(2 * patience); !w.NeedsAgreement(child.Stream) {
		t.Fatal("the invented stream must be audited, and in doubt")
	}

	u.nodes[u.seats[0]] = genuine
	w.Keep(founding)
	w.Compare(&end)
	u.await(promised, "the true stream is founded", func() bool { return w.Founded(stream) })
	if w.Founded(child.Stream) {
		t.Error("so is the invented one")
	}
}
