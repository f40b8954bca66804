package server

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A signature that a witness has read is kept until it is compared. Seat 0 is the rogue.

// accountedFor reports whether seat 0 is exposed or suspected, or has admitted a loss, at either of its witnesses.
func (u *union) accountedFor() bool {
	return u.distrusted(0) || u.admitsLoss(0, 1) || u.admitsLoss(0, 2)
}

// falseMessage returns a message to seat 1 that seat 0 has signed at a position, and that no correct run sends.
func (u *union) falseMessage(stream chain.StreamID, position uint64) *frame.Parcel {
	m := &replica.Message{Type: replica.Offer, Seat: 1, To: u.stream(1), Term: u.view(0).Term, Index: 8 * replica.RootEvery, LogTerm: u.view(0).Term, Root: wire.Hash{1}, Table: make([]byte, 34)}
	return u.forge(0, stream, position, frame.Item{Entry: m.Append(nil)})
}

// The rogue sends a false message between two true signatures, and its feed some seconds late. The witness
// then verifies that very position with another hash, which is a fork.
func TestBugLieIsForgottenIfItsFeedComesLate(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue, witness := u.seats[0], u.seats[1]
	u.delay(7*time.Second, func(from, to charter.ID, f frame.Frame) bool {
		return from == rogue && to == witness && !is[*frame.Ping](f)
	})
	position := u.lieBetweenMarks()
	u.run(8 * time.Second)
	u.intercept = nil
	if !u.happens(promised, func() bool { return u.exposed(0, 1) }) {
		t.Fatalf("the witness had a false message at position %d, and has verified the log up to %d, but there is no proof; suspicion or admission: %t",
			position, u.node(1).witness.Latest(rogue, 0).Position, u.accountedFor())
	}
}

// The witness loses power a few seconds after the false message came, and before the rogue has shown that part of its log.
func TestBugLieIsForgottenIfItsWitnessRestarts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue, witness := u.seats[0], u.seats[1]
	u.deliver(rogue, witness, u.falseMessage(u.stream(0), u.head(0).Position+20))
	u.run(3 * time.Second)
	u.losePower(1, 8)
	u.readOften(20)
	if !u.happens(promised, func() bool { return u.accountedFor() }) {
		t.Fatalf("the rogue is neither exposed nor suspected, and has admitted nothing\n%s", u)
	}
}

// Two signatures at one position are a proof by themselves, in whichever stream they are.
func TestBugForkInHandIsNotProvenOffTheFollowedStream(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]func(u *union) (chain.StreamID, uint64){
		"in a stream that the witnesses have not heard of": func(*union) (chain.StreamID, uint64) { return madeUp(9), 30 },
		"at a released position":                           func(u *union) (chain.StreamID, uint64) { u.awaitDropped(0); return u.stream(0), 30 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			stream, position := place(u)
			var both []evidence.Receipt
			for _, value := range []string{truth, falsehood} {
				entry := (&replica.Reply{
					Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)},
					Status:  replica.OK, Index: 9, Record: trie.Record{Revision: 9, Value: wire.Sum([]byte(value))},
				}).Append(nil)
				both = append(both, evidence.Receipt{Authenticator: u.forge(0, stream, position, frame.Item{Entry: entry}).Seal.Authenticator(0), Entry: entry})
			}
			for _, witness := range u.seats[1:] {
				u.deliver(u.client, witness, &frame.Receipts{Receipts: both})
			}
			if !u.happens(promised, func() bool { return u.exposed(0, 1) }) {
				t.Fatalf("both witnesses were handed two replies that are signed at one position, and have no proof\n%s", u)
			}
		})
	}
}

// "A liar that hides its log escapes the proof, but ... it is suspected or must admit that it has lost the log."
func TestBugLiarIsTrustedWithNothingOnItsRecord(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(u *union){
		"at a released position":                     func(u *union) { u.lieAt(30) },
		"in a stream that never was, numbered lower": func(u *union) { u.lieAs(madeUp(0), 30) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, shortRetention)
			u.awaitDropped(0)
			lie(u)
			if !u.happens(2*promised, func() bool { return u.accountedFor() }) {
				t.Fatalf("it signed a false value for a fresh read, and is neither exposed nor suspected, and has admitted nothing\n%s", u)
			}
		})
	}
}

// The leader is restarted as planned while seat 2 is down, so what seat 2 later skips spans two streams and must be
// challenged for. The client shows it receipts from there meanwhile. Those must not keep it from filling the gap.
func TestBugReceiptsKeepAWitnessFromFillingItsGap(t *testing.T) {
	t.Parallel()
	const eachSegment = 200 * time.Millisecond // to build it, send it and replay it
	u := newUnion(t, longRetention)
	away := u.backup(2)
	u.switchOff(2)
	serve := func(segments int) {
		for range segments {
			for range frame.MaxOldPositions {
				u.session.Start(readOfTheKey, promised, func(_ *session.Result, err error) { u.must(err) })
			}
			u.put(theKey, truth)
			u.shard(0).logEvent(replica.Checkpoint, 0)
		}
		u.run(patience)
	}
	serve(2)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	serve(50)
	u.delay(eachSegment, func(_, _ charter.ID, f frame.Frame) bool { return segmentIn(f) != nil })
	segments, fetched := len(u.shard(0).log.Checkpoints), 0
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if ch := challengeIn(f); ch != nil && ch.Audit != nil {
			fetched++
		}
	})
	u.start(u.seats[2], away, 3)
	back := u.now
	if !u.happens(10*time.Minute, func() bool { return !u.session.Awaits(back) }) || u.now-back > promised {
		t.Fatalf("%v after its return, with no load, seat 2 has made %d challenges for a log of %d segments, and its audit lags by %v\n%s",
			u.now-back, fetched, segments, u.node(2).Status(0).AuditLag, u)
	}
}

// The leader answers a read that one witness has not been fed, and then opens a blank stream in another process. It
// shows the end of the old stream to whoever challenges for it, so that witness can still confirm the read.
func TestBugTrueReadOfADisplacedStreamIsGivenUp(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	u.part(0, 2)
	u.expectTruth()
	u.step()
	u.displaceLeader()
	if u.awaitVerdicts(); u.missed() > 0 {
		t.Fatalf("a true read was given up, though its server admits no loss and shows its log\n%s", u)
	}
}

// The rogue shows seat 2 a newer process, while the older one goes on answering with seat 1. Those answers
// wait, and are confirmed once both hear one process again.
func TestTrueReadsOfAProcessThatOneWitnessNoLongerHearsAreNotGivenUp(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	u.ignoreReminders(0)
	newest := u.clone(u.node(0), 100)
	u.face(newest, u.seats[2])
	u.await(patience, "seat 2 hears the newer one", func() bool { return u.shard(2).replica.Hears(0) == newest.shard().replica.Stream() })
	u.answerFrom(u.shard(0))
	for range 10 {
		u.put("other", "v")
		u.expectTruth()
		u.run(time.Second)
	}
	u.keep(promised, "nothing is given up", func() bool { return u.missed() == 0 })
	u.switchOff(0)
	u.intercept = nil
	u.loseDisk(0, storage.NewMemory(), 3)
	u.confirm()
	u.expectTruth()
}

// Two firms that keep displaced processes running can give stale reads by correct runs. So the follower's
// acknowledgement must be in the log that the witness follows, which here has been displaced too.
func TestReadOfTwoDisplacedStreamsIsNotConfirmed(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	disk := u.backup(1)
	u.cutOff(2)
	read := u.get()
	if string(read.Value) != truth {
		t.Fatalf("the client reads %q", read.Value)
	}
	u.step()
	u.start(u.rogue(1).signer.Member, disk, 2)
	u.displaceLeader()
	u.ignoreReminders(1)
	u.put(theKey, newer) // or a later read would bear it out
	u.await(2*promised, "the read is given up", func() bool { return u.session.Missed() > 0 })
	u.expectConfirmed(false, read)
}

// displaceLeader mends the network, and starts seat 0 on an empty disk. Its old process still answers for the old stream.
func (u *union) displaceLeader() {
	u.intercept = nil
	u.answerFrom(u.rogue(0).byShard[0])
	u.start(u.seats[0], storage.NewMemory(), 2)
}

// answerFrom has one of a rogue's processes answer every audit challenge for its stream.
func (u *union) answerFrom(old *shard) {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ch := challengeIn(f)
		if ch == nil || to != old.n.signer.Member || ch.Audit == nil || ch.Audit.Target.Stream != old.stream() {
			return false
		}
		u.answer(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Segment: u.segmentAt(old, ch.Audit.From)}})
		return true
	})
}

// trueMark has seat 0 log one more entry, and returns its signature on that.
func (u *union) trueMark() *frame.Parcel {
	u.pad(1)
	return &frame.Parcel{Seal: new(u.head(0)).Parcel(), Items: []frame.Item{{}}}
}

// lieBetweenMarks hands seat 1 a false message between two true signatures. It returns the position of the lie.
func (u *union) lieBetweenMarks() uint64 {
	u.deliver(u.seats[0], u.seats[1], u.trueMark())
	u.pad(1)
	position := u.shard(0).log.Head.Position
	u.deliver(u.seats[0], u.seats[1], u.falseMessage(u.stream(0), position))
	u.deliver(u.seats[0], u.seats[1], u.trueMark())
	return position
}

// The witness has no feed for the lie, and is kept from the other witness, so it must prove the lie itself.
func TestLieOutlastsWhatEmptiesTheInbox(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(u *union){
		"a new stream": func(u *union) {
			u.run(time.Second)
			u.start(u.seats[0], u.backup(0), 2)
		},
		"a skip": func(u *union) {
			for range 5 {
				u.pad(2000)
				u.run(2 * moment)
			}
			u.shard(0).logEvent(replica.Checkpoint, 0)
			u.run(time.Second)
		},
		"a planned stop": func(u *union) { u.start(u.seats[1], u.stop(1), 2) },
		"a thousand true signatures": func(u *union) {
			for range 1000 {
				u.deliver(u.seats[0], u.seats[1], u.trueMark())
			}
			u.run(2 * patience)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.part(1, 2)
			apart := u.intercept
			u.cutOff(1)
			u.lieBetweenMarks()
			then(u)
			u.intercept = apart
			u.awaitProof(0, 1)
		})
	}
}

// Nobody else has seen the signature, and its server is not heard again until it is suspected.
func TestSilentServerIsPursuedAfterItsWitnessRestarts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	position := u.head(0).Position + 20
	u.deliver(u.seats[0], u.seats[1], u.falseMessage(u.stream(0), position))
	disk := u.backup(0)
	u.switchOff(0)
	u.run(2 * time.Second)
	u.losePower(1, 8)
	u.await(promised, "it is challenged for that signature, and suspected", func() bool {
		return slices.ContainsFunc(u.node(1).disputes.Files(), func(f dispute.File) bool {
			item, _ := u.node(1).disputes.Find(f.ID)
			ch, ok := item.(*evidence.Challenge)
			return ok && ch.Audit != nil && ch.Audit.Target.Position == position
		})
	})
	u.start(u.seats[0], disk, 9)
	u.await(promised, "it admits a loss", func() bool { return u.admitsLoss(0, 1) })
}

func TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt(t *testing.T) {
	t.Parallel()
	lieAndLosePower(t, 2*time.Second).awaitProof(0, 1)
}

func TestBugLieIsForgottenIfItsWitnessCrashesAtOnce(t *testing.T) {
	t.Parallel()
	lieAndLosePower(t, 3*TickEvery).awaitProof(0, 1)
}

// The witness crashes at the next tick, or as soon as it has sent anything at all.
func TestLieIsOnDiskBeforeAnythingLeavesItsWitness(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*union){
		"a tick":  func(u *union) { u.run(TickEvery) },
		"a batch": func(u *union) { u.deliver(u.client, u.seats[1], &frame.StatusAsk{}); u.drive(u.node(1)) },
	} {
		for where, stream := range map[string]func(*union) chain.StreamID{
			"in the followed stream": func(u *union) chain.StreamID { return u.stream(0) },
			"in another":             func(*union) chain.StreamID { return madeUp(0) },
		} {
			t.Run(name+", "+where, func(t *testing.T) {
				t.Parallel()
				u := newUnion(t, longRetention)
				u.step() // past a tick
				u.cutOff(1)
				u.deliver(u.seats[0], u.seats[1], u.falseMessage(stream(u), u.head(0).Position+20))
				then(u)
				u.losePower(1, 8)
				u.intercept = nil
				u.readOften(20)
				u.await(promised, "it is on the liar's record", u.accountedFor)
			})
		}
	}
}

// lieAndLosePower has seat 1 lose power some time after a lie. The other witness is then off, so it must prove that itself.
func lieAndLosePower(t *testing.T, after time.Duration) *union {
	u := newUnion(t, longRetention)
	u.part(0, 1)
	u.part(1, 2)
	u.lieBetweenMarks()
	u.run(after)
	u.losePower(1, 8)
	u.switchOff(2)
	u.intercept = nil
	return u
}

// The lie has no effect. But nobody has anything left to tell it from a true message that is late, as in the next test.
func TestBugLieOffTheFollowedLogLeavesNoTrace(t *testing.T) {
	knownbug.Open(t, "A5", "has left nothing on the record")
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	u.deliver(u.seats[0], u.seats[1], u.falseMessage(u.stream(0), 30))
	if !u.happens(promised, u.accountedFor) {
		t.Fatal("a lie at a released position has left nothing on the record")
	}
}

func TestTrueMessageThatComesAfterItsReleaseLeavesNoTrace(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	var late frame.Frame
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if late == nil && from == u.seats[0] && to == u.seats[1] && carries(f, replica.Append) {
			late = f
		}
		return f == late
	})
	u.put("other", "v")
	u.awaitDropped(0)
	u.deliver(u.seats[0], u.seats[1], late)
	u.keep(promised, "nothing is on its sender's record", func() bool { return !u.accountedFor() })
}

// The lie is in a stream that nobody follows, in a correct run from an invented checkpoint. Its server shows that run, but can show nothing before it.
func TestLieInARunFromAnInventedCheckpointGoesOnTheRecord(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	fake := inventedUnion(u, 3)
	fake.inventedDisk()
	shown := u.showInventedRun(fake)
	u.deliver(u.seats[0], u.seats[1], fake.trueMark())
	if u.await(promised, "it admits a loss", func() bool { return u.admitsLoss(0, 1) }); *shown == 0 {
		t.Fatal("the run was never shown")
	}
}

// showInventedRun has seat 0 answer challenges from another union's log, as far back as that goes. It counts the answers.
func (u *union) showInventedRun(fake *union) (shown *int) {
	shown = new(int)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ch := challengeIn(f)
		if ch == nil || to != u.seats[0] || ch.Audit == nil || ch.Audit.From < fake.shard(0).log.Checkpoints[0].Position {
			return false // the first process answers, and has no such stream
		}
		*shown++
		u.answer(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Segment: u.segmentAt(fake.shard(0), ch.Audit.From)}})
		return true
	})
	return shown
}

// Another process has gone on from a copy of the disk for some segments, unheard. It shows them all, and they lead back to what is verified.
func TestTrueRunThatNobodyFollowedIsTracedBackAndLeavesNoTrace(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	unheard := u.clone(u.node(0), 100)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	const segments = 4
	for range segments {
		u.diverge(unheard, 0, 3)
		unheard.shard().logEvent(replica.Checkpoint, 0)
	}
	u.diverge(unheard, 0, 3)
	u.answerFrom(unheard.shard())
	fetched, answer := 0, u.intercept
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if ch := challengeIn(f); ch != nil && from == u.seats[1] && to == u.seats[0] && ch.Audit != nil {
			fetched++
		}
		return answer(from, to, f)
	}
	u.deliver(u.client, u.seats[1], &frame.Tip{Authenticator: unheard.shard().authenticate(unheard.shard().log.Last)})
	u.keep(promised, "nothing is on its record", func() bool { return !u.accountedFor() })
	if fetched <= segments || fetched > 2*segments {
		t.Fatalf("the witness has fetched %d segments to go back over %d", fetched, segments)
	}
}

// hideLog has seat 0 show no feed and no segment to some seats.
func (u *union) hideLog(from ...replica.Seat) {
	u.lose(func(sender, to charter.ID, f frame.Frame) bool {
		if sender != u.seats[0] {
			return false
		}
		if p, ok := f.(*frame.Parcel); ok && slices.ContainsFunc(from, func(seat replica.Seat) bool { return u.seats[seat] == to }) {
			p.Feeds = nil
		}
		return segmentIn(f) != nil || is[*frame.Backfill](f)
	})
}

// Seat 1 is cut off while the rogue forks, and is afterwards shown signatures on the other branch, but no log.
func TestForkIsProvenThoughAWitnessIsShownNoLog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hiddenFrom []replica.Seat
		back       uint64 // from the signature that seat 2 is shown
	}{
		"if the other has verified that position": {[]replica.Seat{1}, 1},
		"if the other holds only a signature too": {[]replica.Seat{1, 2}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.hideLog(c.hiddenFrom...)
			hidden := u.intercept
			u.cutOff(1)
			u.pad(1)
			u.deliver(u.seats[0], u.seats[2], u.trueMark())
			position := u.head(0).Position - c.back
			u.run(2 * patience)
			u.intercept = hidden
			u.deliver(u.seats[0], u.seats[1], u.falseMessage(u.stream(0), position))
			u.switchOff(0)
			u.expectProof()
		})
	}
}

// Seat 1 is fed one branch, and a client brings it a signature of the other before the next of its own comes.
// No segment is shown, and the other witness is out of reach. But the feed leads from the one position to the other.
func TestForkIsProvenByTheFeedThatASignatureContradicts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.part(1, 2)
	u.hideLog()
	u.deliver(u.client, u.seats[1], &frame.Tip{Authenticator: u.invent(0, u.head(0).Position+2)})
	u.pad(5)
	u.awaitProof(0, 1)
}

// The rogue's admission settles the challenge, but not the comparison with the other witness.
func TestForkIsProvenThoughItsServerAdmitsLosingOneBranch(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(1)
	u.readOften(5)
	u.deliver(u.seats[0], u.seats[1], u.falseMessage(u.stream(0), u.head(0).Position-1))
	u.start(u.seats[0], storage.NewMemory(), 2)
	u.intercept = nil
	u.part(1, 2)
	u.await(promised, "it admits the loss", func() bool { return u.admitsLoss(0, 1) })
	u.run(patience)
	u.intercept = nil
	u.expectProof()
}

// Neither witness has verified anything since the fork, and no position is signed for both. All that they hold
// fits one honest log, so there is nothing to prove.
func TestForkWithNoConflictingSignaturesEndsInStandingSuspicion(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	for i, witness := range u.seats[1:] {
		u.deliver(u.seats[0], witness, u.falseMessage(u.stream(0), u.head(0).Position+10+uint64(i)))
	}
	u.switchOff(0)
	suspected := func() bool { return u.heldAs(0, dispute.Suspected) }
	u.await(promised, "both suspect it", suspected)
	u.keep(2*promised, "both suspect it", suspected)
}

// lieAndWipe has seat 0 sign a false message that nobody can check yet, and come back with an empty disk.
func lieAndWipe(t *testing.T) *union {
	u := newUnion(t, longRetention)
	u.deliver(u.seats[0], u.seats[1], u.falseMessage(u.stream(0), u.head(0).Position+20))
	u.start(u.seats[0], storage.NewMemory(), 2)
	return u
}

func TestLiarThatHidesItsLogAdmitsALossOrIsSuspected(t *testing.T) {
	t.Parallel()
	for name, answers := range map[string]bool{"if it answers": true, "if it does not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := lieAndWipe(t)
			u.lose(func(from, _ charter.ID, f frame.Frame) bool {
				return !answers && from == u.seats[0] && is[*frame.Evidence](f)
			})
			onRecord := func() bool { return answers && u.admitsLoss(0, 1) || !answers && u.heldAs(0, dispute.Suspected) }
			u.await(promised, "it is on the liar's record", onRecord)
			u.keep(promised, "it is on the liar's record", onRecord)
			u.expectTruth()
		})
	}
}

// An honest server that has lost its disk leaves the same behind: a signature, and no log that leads to it.
func TestBugLiarThatHidesItsLogIsNotProvenGuilty(t *testing.T) {
	knownbug.Open(t, "P5", "there is no proof; suspicion or admission: true")
	t.Parallel()
	u := lieAndWipe(t)
	if !u.happens(promised, func() bool { return u.exposed(0, 1) }) {
		t.Fatalf("a witness holds the false message, and there is no proof; suspicion or admission: %t", u.accountedFor())
	}
}

// The witness is fed past many checkpoints, whose signatures it lacks. It may replay no further than the first,
// and has no certificate to skip to.
func TestWitnessThatLacksACheckpointsSignatureDoesNotCrawl(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOff(2)
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] && to == u.seats[1] {
			p.Seal, p.Items = &chain.Parcel{Server: from, Incarnation: p.Seal.Incarnation}, nil
		}
	})
	for range 40 {
		u.pad(2)
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	u.run(2 * time.Second)
	u.intercept = nil
	segments, began := u.watchSegments(u.seats[0], u.seats[1]), u.now
	u.get()
	end := u.head(0).Position
	u.await(promised, "it has verified all", func() bool { return u.node(1).witness.Latest(u.seats[0], 0).Position >= end })
	if u.now-began > patience || len(*segments) > 0 {
		t.Fatalf("that took %v, and %d segments", u.now-began, len(*segments))
	}
}

// Releases would answer any other challenge for that position.
func TestClientGoesOnSuspectingALiarThatShowsOnlyReleases(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	u.lieAt(30)
	suspected := func() bool { return u.session.Disputes().State(u.seats[0]) == dispute.Suspected }
	u.await(promised, "the client suspects it", suspected)
	u.keep(2*promised, "the client suspects it, and nobody else takes its word", func() bool { return suspected() && u.heldAs(0, dispute.Trusted) })
	u.expectTruth()
}

// The first lie has the client learn what is released.
func TestNewClientSuspectsALiarAtItsSecondBackdatedResult(t *testing.T) {
	t.Parallel()
	u := newClientIsLiedTo(t, 2)
	u.await(promised, "it is on the liar's record", u.accountedFor)
}

// The client has asked the witnesses first, so it knows that the result is new.
func TestBugNewClientsFirstBackdatedResultLeavesNoTrace(t *testing.T) {
	t.Parallel()
	if u := newClientIsLiedTo(t, 1); !u.happens(promised, u.accountedFor) {
		t.Fatal("it signed a false value for a fresh read, and is neither exposed nor suspected, and has admitted nothing")
	}
}

// The client cannot wait for ever for a witness. But the other has shown it a later signature.
func TestFirstBackdatedResultLeavesATraceThoughAWitnessIsSlow(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	u.startClient(2)
	u.delay(time.Second, func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[1] && is[*frame.HeadAsk](f) })
	if u.lieAt(30); !u.happens(promised, u.accountedFor) {
		t.Fatal("it signed a false value for a fresh read, and is neither exposed nor suspected, and has admitted nothing")
	}
}

// lieToANewClient has seat 0 answer a client's first read at a released position of a stream, while some witnesses are slow to show their heads.
func lieToANewClient(t *testing.T, lower bool, delay time.Duration, slow ...replica.Seat) *union {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	u.startClient(2)
	u.delay(delay, func(_, to charter.ID, f frame.Frame) bool {
		return is[*frame.HeadAsk](f) && slices.ContainsFunc(slow, func(seat replica.Seat) bool { return u.seats[seat] == to })
	})
	stream := u.stream(0)
	if lower {
		stream = madeUp(0)
		u.lose(func(from, to charter.ID, f frame.Frame) bool { // releases cover that stream, so it need admit nothing
			ch := challengeIn(f)
			if ch != nil && to == u.seats[0] && ch.Audit != nil {
				u.answer(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Releases: u.shard(0).certificates.releases(u.charter)}})
			}
			return ch != nil && to == u.seats[0] && ch.Audit != nil
		})
	}
	u.lieAs(stream, 30)
	return u
}

func (u *union) expectLieOnTheRecord() {
	u.t.Helper()
	if !u.happens(promised, u.accountedFor) {
		u.t.Fatal("it signed a false value for a fresh read, and is neither exposed nor suspected, and has admitted nothing")
	}
}

func TestFirstResultInALowerStreamLeavesATraceOnceASlowWitnessAnswers(t *testing.T) {
	lieToANewClient(t, true, patience, 1).expectLieOnTheRecord()
}

// For all that the client can tell, only a rogue has seen the higher stream. But then its server has lost that, and can say so.
func TestFirstResultInALowerStreamLeavesATraceThoughAWitnessNeverAnswers(t *testing.T) {
	lieToANewClient(t, true, time.Hour, 1).expectLieOnTheRecord()
}

// The slow witness then shows a third stream, which says nothing of the order of the other two.
func TestFirstResultInALowerStreamLeavesATraceThoughItsLiarRestarts(t *testing.T) {
	u := lieToANewClient(t, true, patience, 1)
	u.restartProcess(0, 9)
	u.expectLieOnTheRecord()
}

// One witness says nothing at all to the client, which so sees only one release.
func TestBackdatedResultLeavesATraceThoughAWitnessIsOutOfReach(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	u.startClient(2)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[1] && to == u.client })
	u.lieAt(30)
	u.expectLieOnTheRecord()
	u.keep(promised, "it is on the liar's record", u.accountedFor)
}

// Seat 0 is honest. The rogue has kept its signature from a stream that it has lost, and that is higher than its present one. It shows that to
// a new client, which has never heard of the second signer of its first result.
func TestHeadOfALostStreamGetsNobodySuspected(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	kept, rogue := u.loseUnseenStream(0, 2000), u.rogue(1).signer
	if u.view(0).Lead != 0 || u.stream(0).Number >= kept.Stream.Number {
		t.Fatalf("seat 0 must lead, below stream %d\n%s", kept.Stream.Number, u)
	}
	u.startClient(2)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.HeadAsk); ok && to == rogue.Member && ask.Server == u.seats[0] {
			u.answer(to, from, &frame.Tip{Authenticator: kept})
			return true
		}
		if p, ok := f.(*frame.Parcel); ok && to == u.client {
			p.Items[0].Ack.Authenticator.Stream.Server = 1000
		}
		return false
	})
	u.session.Start(readOfTheKey, time.Second, func(*session.Result, error) {})
	u.run(time.Second)
	u.intercept = nil
	u.keep(promised, "all trust it", u.allTrusted)
	ofKept := func(f dispute.File) bool {
		item, _ := u.session.Disputes().Find(f.ID)
		loss, ok := item.(*evidence.Loss)
		return ok && loss.Stream == kept.Stream
	}
	if !slices.ContainsFunc(u.session.Disputes().Files(), ofKept) {
		t.Fatal("it has not been challenged for the stream that it lost, so the test shows nothing")
	}
}

func TestFirstBackdatedResultLeavesATraceAtADistantClient(t *testing.T) {
	lieToANewClient(t, false, 500*time.Millisecond, 1, 2).expectLieOnTheRecord()
}

// For all that the client can tell, its call was long ago. But a true result would have another firm's signature.
func TestFirstBackdatedResultLeavesATraceThoughNoWitnessIsHeard(t *testing.T) {
	lieToANewClient(t, false, patience, 1, 2).expectLieOnTheRecord()
}

// Nothing dates the lie, and the rogue puts something beside it.
func TestUndatedResultLeavesATraceWhateverItsSecondSignature(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*union, *frame.Item){
		"its own":             func(*union, *frame.Item) {},
		"in another's name":   func(u *union, item *frame.Item) { item.Ack.Authenticator.Stream.Server = u.seats[1] },
		"by a server to come": func(_ *union, item *frame.Item) { item.Ack.Authenticator.Stream.Server = 1000 },
		"of another result": func(u *union, item *frame.Item) {
			other := frame.Item{Entry: []byte("other")}
			u.countersign(1, u.stream(0), &other)
			item.Ack = other.Ack
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUnion(t, shortRetention)
			backdateAfterIdling(u, shortRetention/4, func(item *frame.Item) {
				u.countersign(0, u.stream(0), item)
				forge(u, item)
			})
			u.run(promised)
			u.keep(promised, "it is on the liar's record", u.accountedFor)
		})
	}
}

// Calls end long before a real retention does.
func TestResultThatIsHeldUntilItsCallHasEndedLeavesATrace(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	read := replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)}
	u.deliver(u.seats[0], u.client, u.forge(0, u.stream(0), 30, falseResult(read)))
	u.expectLieOnTheRecord()
	u.keep(promised, "it is on the liar's record", u.accountedFor)
}

// No rogue. The second signature of a true result is by a new server, of which the client hears only much later.
func TestSuspicionForASecondSignatureEndsOnceItsSignerIsKnown(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	amended, resign := u.newSigner()
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && to == u.client {
			resign(p)
		}
		return from == u.client && to != u.seats[0]
	})
	u.session.Start(readOfTheKey, time.Second, func(*session.Result, error) {})
	u.run(time.Second)
	u.intercept = nil
	u.expectSuspicionUntil(amended)
}

// The same, but the result is held up until its position is released, and the client has had a later one. Neither dates it, as its call is older.
func TestOvertakenResultOfAnUnknownSignerIsNotTakenForABackdatedOne(t *testing.T) {
	t.Parallel()
	u, key := newUnion(t, shortRetention), []byte("a late read")
	amended, resign := u.newSigner()
	var late *frame.Parcel
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		encoded, _ := frame.Encode(u.checkers[from], f)
		if p, ok := f.(*frame.Parcel); ok && to == u.client && late == nil {
			late = p
		}
		return late != nil && (from == u.client || to == u.client) && bytes.Contains(encoded, key)
	})
	u.session.Start(session.Op{Kind: replica.Get, Key: key}, time.Hour, func(*session.Result, error) {})
	u.await(patience, "it is answered", func() bool { return late != nil })
	u.get()
	u.awaitDropped(0)
	resign(late)
	u.intercept = nil
	u.deliver(u.seats[0], u.client, late)
	u.run(2 * patience)
	u.expectSuspicionUntil(amended)
}

// newSigner returns a charter that adds a server, and a function that has that server acknowledge a result in its follower's place.
func (u *union) newSigner() (amended *charter.Charter, resign func(*frame.Parcel)) {
	amended = chartertest.Amended(u.charter, chartertest.AddServer("new", u.charter.FirmName(u.charter.Member(u.seats[1]).Firm)))
	id := amended.Named("new").ID
	signer := chain.Signer{Member: id, Union: amended.Union(), Key: chartertest.KeyOf(amended, id)}
	return amended, func(p *frame.Parcel) {
		ack := *p.Items[0].Ack
		ack.Authenticator = signer.Authenticate(chain.StreamOf(id, 0, madeUp(1)), 9, wire.Hash{}, ack.Authenticator.Digest)
		p.Items[0].Ack = &ack
	}
}

// expectSuspicionUntil demands that seat 0 is suspected, and trusted for good once it has an amendment to pass on.
func (u *union) expectSuspicionUntil(amended *charter.Charter) {
	u.await(promised, "the client suspects the server", func() bool { return u.distrusted(0) })
	u.must(u.node(0).disputes.Learn(&frame.News{Amendments: amended.Amendments(0)}))
	u.await(patience, "all trust it", u.allTrusted)
	u.keep(promised, "all trust it", u.allTrusted)
}

// newClientIsLiedTo has seat 0 answer the first reads of a client at released positions, and give it no true result.
func newClientIsLiedTo(t *testing.T, times uint64) *union {
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	u.startClient(2)
	for i := range times {
		u.intercept = func(from, to charter.ID, f frame.Frame) bool {
			requests, ok := f.(*frame.Requests)
			if ok && to == u.seats[0] {
				u.answer(to, from, u.forge(0, u.stream(0), 30+i, falseResult(requests.Calls[0].Request)))
			}
			return ok
		}
		u.session.Start(readOfTheKey, 100*time.Millisecond, func(*session.Result, error) {})
		u.run(time.Second)
	}
	return u
}

// The liar meets a backdated challenge with a segment that is clean, and slow to replay. The other witnesses find no fault with that, and pass it on.
func TestAnswerToABackdatedChallengeCostsThoseWhoPassItOnNothing(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	asker, settled := u.node(1).disputes, false
	asker.World = world{&laboriousHost{host: u.node(1).Host.(host)}, u.node(1)}
	asker.Ask(&evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: u.head(0), Backdated: true}}, func(*evidence.Answer, evidence.Outcome) {})
	u.await(promised, "the liar is suspected", func() bool { return asker.State(u.seats[0]) == dispute.Suspected })
	asker.Ask(&evidence.Challenge{Accused: u.seats[2], Audit: &evidence.AuditDemand{Target: u.head(2)}}, func(*evidence.Answer, evidence.Outcome) { settled = true })
	u.await(time.Second, "the other witness's own answer is taken", func() bool { return settled })
}

// A true result has a second signature that its client cannot check, and that reaches the witnesses only when that position is released.
func TestOldResultIsNotTakenForABackdatedOne(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.readWithOneSignature()
	u.awaitDropped(0)
	u.intercept = nil
	u.expectReleasesAndNoChallenge()
	u.expectHealth()
}

// The same, but the firms have shortened retention meanwhile. The releases reach the client before the amendment does.
func TestOldResultIsNotTakenForABackdatedOneUnderNewTerms(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.readWithOneSignature()
	amended := chartertest.Amended(u.charter, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: shortRetention.String()})
	u.cutOffClient()
	for _, n := range u.nodes {
		u.must(n.disputes.Learn(&frame.News{Amendments: amended.Amendments(0)}))
	}
	u.awaitDropped(0)
	u.intercept = nil
	loseAll[*frame.News](u)
	u.expectReleasesAndNoChallenge()
}

// The same, but the client's machine is suspended meanwhile, which stops its clocks.
func TestOldResultIsNotTakenForABackdatedOneAfterASuspension(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	h := &suspendedHost{host: u.session.Host.(host)}
	u.session.Host = h
	u.readWithOneSignature()
	u.cutOffClient()
	u.everyMoment = func() { h.slept += moment }
	u.awaitDropped(0)
	u.intercept, u.everyMoment = nil, nil
	u.expectReleasesAndNoChallenge()
}

type suspendedHost struct {
	host
	slept time.Duration
}

func (h *suspendedHost) Now() time.Duration { return h.host.Now() - h.slept }

func (u *union) cutOffClient() {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.client || to == u.client })
}

// readWithOneSignature has the client get a true result whose second signature is under a roster that it never hears of, and keeps it from the witnesses.
func (u *union) readWithOneSignature() {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && to == u.client {
			p.Items[0].Ack = u.signAnew(p.Items[0].Ack, func(m *replica.Message) { m.Roster++ })
		}
		return from == u.client && to != u.seats[0]
	})
	u.session.Start(readOfTheKey, time.Second, func(*session.Result, error) {})
	u.run(time.Second)
}

func (u *union) expectReleasesAndNoChallenge() {
	u.t.Helper()
	releases := 0
	u.observe(func(_, to charter.ID, f frame.Frame) {
		if ch := challengeIn(f); ch != nil && ch.Audit != nil && ch.Audit.Backdated {
			u.t.Fatal("the client takes the result for backdated")
		} else if to == u.client && is[*frame.Certificates](f) {
			releases++
		}
	})
	u.await(promised, "the client is shown both releases", func() bool { return releases >= 2 })
	u.keep(patience, "all trust the server", func() bool { return !u.distrusted(0) })
}

// The rogue lies in a stream that never was, and that no release covers. First it has the client bring the witnesses as many
// signatures as they keep for one firm. Those are in streams below the released one, so releases answer for them.
func TestLieIsNotCrowdedOutByWhatItsClientHasBrought(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.awaitDropped(0)
	neverWas := madeUp(u.stream(0).Number)
	u.start(u.seats[0], u.stop(0), 2)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	u.readOften(3)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ch := challengeIn(f)
		if ch == nil || to != u.seats[0] || ch.Audit == nil || ch.Audit.Target.Stream.Number != 0 {
			return false
		}
		u.answer(to, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Releases: u.shard(0).certificates.releases(u.charter)}})
		return true
	})
	junk := func() {
		for i := range byte(100) {
			u.deliver(u.seats[0], u.client, u.forge(0, chain.StreamID{Incarnation: chain.Incarnation{i}}, u.head(0).Position, frame.Item{}))
		}
	}
	junk()
	u.run(3 * time.Second)
	junk()
	u.lieAs(neverWas, 30)
	if !u.happens(2*promised, u.accountedFor) {
		t.Fatalf("it signed a false value for a fresh read, and is neither exposed nor suspected, and has admitted nothing\n%s", u)
	}
}

// The rogue signs without end where no log leads. Its witness stops reading it, and keeps what came first.
func TestServerWhoseShareIsFullIsNotRead(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.hideLog(1)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Evidence](f) })
	const first, rounds = 1 << 20, 40
	for round := range rounds {
		junk := &frame.Parcel{Seal: new(chain.Parcel), Items: make([]frame.Item, frame.MaxItems)}
		for i := range junk.Items {
			junk.Seal.Points = append(junk.Seal.Points, chain.Point{Number: u.stream(0).Number, Position: uint64(first + round*frame.MaxItems + i)})
		}
		u.rogue(0).signer.Seal(u.stream(0).Incarnation, []*chain.Parcel{junk.Seal})
		u.deliver(u.seats[0], u.seats[1], junk)
		u.run(2 * time.Second)
	}
	stored := 0
	u.must(storage.Each(u.node(1).Disk, storage.RowStray, func(_, _ []byte) error { stored++; return nil }))
	if stored > 4*frame.MaxItems {
		t.Fatalf("it stores %d of %d signatures", stored, rounds*frame.MaxItems)
	}
	u.deliver(u.client, u.seats[1], &frame.Tip{Authenticator: u.forge(0, u.stream(0), first+1, frame.Item{Entry: []byte("other")}).Seal.Authenticator(0)})
	u.expectProof()
}
