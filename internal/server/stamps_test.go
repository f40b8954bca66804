package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// shown is the first positions of the segments that one server sent another, by their form.
type shown struct {
	full, stamped []uint64
	retraces      int // the frames that the stamped ones came in
}

func (u *union) watchSegments(from, to charter.ID) *shown {
	s, before := new(shown), u.intercept
	u.intercept = func(sender, receiver charter.ID, f frame.Frame) bool {
		if before != nil && before(sender, receiver, f) {
			return true
		}
		if sender != from || receiver != to {
			return false
		}
		if r, ok := f.(*frame.Retrace); ok {
			for _, stamped := range r.Segments {
				s.stamped = append(s.stamped, stamped.Segment.First())
			}
			s.retraces++
		} else if e, ok := f.(*frame.Evidence); ok {
			if a, ok := e.Item.(*evidence.Answer); ok && a.Segment != nil {
				s.full = append(s.full, a.Segment.First())
			}
		}
		return false
	}
	return s
}

// closeSegments ends some of seat 0's segments, and returns where the open one begins.
func (u *union) closeSegments(n int) uint64 {
	for range n {
		u.readOften(5)
		u.shard(0).prompt(replica.Checkpoint, 0)
	}
	u.readOften(5)
	checkpoints := u.shard(0).log.Checkpoints
	return checkpoints[len(checkpoints)-1].Position
}

func (s *shown) expectRetraced(t *testing.T, open uint64) {
	t.Helper()
	if len(s.stamped) < 5 || slices.ContainsFunc(s.full, func(first uint64) bool { return first < open }) {
		t.Fatalf("of the segments before %d, it was shown %v stamped and %v in full", open, s.stamped, s.full)
	}
	if s.retraces >= len(s.stamped) {
		t.Fatalf("%d stamped segments took %d requests", len(s.stamped), s.retraces)
	}
}

func TestWipedWitnessReplaysNothingThatItStamped(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	old := u.receipt()
	u.closeSegments(2)
	u.losePower(0, 2) // so that a stream ends short of a checkpoint, and another continues it
	u.expectHealth()
	open := u.closeSegments(3)
	shown := u.watchSegments(u.seats[0], u.seats[1])
	u.loseDisk(1, storage.NewMemory(), 3)
	shown.expectRetraced(t, open)
	if !u.node(1).witness.BearsOut(old) {
		t.Error("it cannot bear out a reply from before")
	}
	u.expectHealth()
}

func TestSuccessorGoesByTheStampsOfTwoFirms(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, [...]uint64{firstBoot, firstBoot, firstBoot}, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(absence) })
	u.put(theKey, truth)
	spare := u.charter.Outside(0)[0]
	u.closeSegments(2)
	u.losePower(0, 2) // its ancestors are retraced too
	u.expectHealth()
	open := u.closeSegments(5)
	shown := u.watchSegments(u.seats[0], spare)
	delete(u.nodes, u.seats[2])
	u.expectSeat(2, spare)
	shown.expectRetraced(t, open)
}

func TestForkOfStampedHistoryIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	past := u.receipt().Authenticator.Position
	u.closeSegments(3)
	u.loseDisk(1, storage.NewMemory(), 3)
	u.loseDisk(2, storage.NewMemory(), 4)
	u.lieAt(past)
	u.await(promised, "the rogue is exposed", func() bool { return u.heldAs(0, dispute.Exposed) })
}

// Seat 0 shows an emptied witness a first segment that deviates, with what stamps it can get.
func TestFalseSegmentTakesThreeFirms(t *testing.T) {
	for name, c := range map[string]struct {
		stamps   func(u *union, stamp func(charter.ID) evidence.Word, genuine evidence.Word) []evidence.Word
		accepted bool
	}{
		"the witness's, of the true segment": {stamps: func(_ *union, _ func(charter.ID) evidence.Word, genuine evidence.Word) []evidence.Word {
			return []evidence.Word{genuine}
		}},
		"its own and a colluder's": {stamps: func(u *union, stamp func(charter.ID) evidence.Word, _ evidence.Word) []evidence.Word {
			return []evidence.Word{stamp(u.seats[0]), stamp(u.seats[2])}
		}},
		"a colluder's twice": {stamps: func(u *union, stamp func(charter.ID) evidence.Word, _ evidence.Word) []evidence.Word {
			return []evidence.Word{stamp(u.seats[2]), stamp(u.seats[2])}
		}},
		"a colluder's and an outsider's": {stamps: func(u *union, stamp func(charter.ID) evidence.Word, _ evidence.Word) []evidence.Word {
			return []evidence.Word{stamp(u.seats[2]), stamp(u.charter.Outside(0)[0])}
		}},
		// This shows that the others fail for their stamps alone.
		"the witness's, with its key": {accepted: true, stamps: func(u *union, stamp func(charter.ID) evidence.Word, _ evidence.Word) []evidence.Word {
			return []evidence.Word{stamp(u.seats[1])}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.closeSegments(1)
			var end *chain.Authenticator
			u.intercept = func(from, to charter.ID, f frame.Frame) bool {
				r, ok := f.(*frame.Retrace)
				if !ok || from != u.seats[0] || len(r.Segments) == 0 {
					_, file := f.(*frame.Evidence)
					return file
				}
				r.Segments = r.Segments[:1]
				s := r.Segments[0].Segment
				s.Entries[len(s.Entries)-1] = []byte{byte(replica.KindCheckpoint), 1, 2, 3}
				end = new(u.node(0).signer.Authenticate(r.Stream, s.End.Position, s.End.Prev, wire.Sum(s.Entries[len(s.Entries)-1])))
				s.End = *end
				r.Segments[0].Stamps = c.stamps(u, func(id charter.ID) evidence.Word {
					return evidence.Say(u.nodes[id].signer, keys.ForStamp, frame.StampDigest(r.Stream, s.First(), chain.Head{Position: end.Position, Hash: end.Hash()}))
				}, r.Segments[0].Stamps[0])
				return false
			}
			u.start(u.seats[1], storage.NewMemory(), 3)
			u.await(patience, "it is shown the segment", func() bool { return end != nil })
			u.run(3 * moment)
			if got := u.node(1).witness.Latest(u.seats[0], 0); got != nil != c.accepted {
				t.Errorf("the witness has audited as far as %+v", got)
			}
		})
	}
}

func TestServerThatShowsNoStampsIsAuditedInFull(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.closeSegments(3)
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { _, ok := f.(*frame.Retrace); return ok }
	u.loseDisk(1, storage.NewMemory(), 3)
	u.expectHealth()
}

func TestStampsGoWithTheirSegments(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	log, end := u.shard(0).log, u.closeSegments(1)
	count := func(end uint64) int {
		stamps, err := log.Stamps(end)
		u.must(err)
		return len(stamps)
	}
	junk := &frame.Stamps{Stamps: []frame.Stamp{{Stream: u.head(0).Stream, End: end - 1}, {Stream: u.head(0).Stream, End: u.head(0).Position}}}
	u.deliver(u.seats[1], u.seats[0], junk)
	u.deliver(u.charter.Outside(0)[0], u.seats[0], &frame.Stamps{Stamps: []frame.Stamp{{Stream: u.head(0).Stream, End: end}}})
	if count(end) != 2 || count(end-1)+count(u.head(0).Position) > 0 {
		t.Fatalf("it keeps %d stamps on the segment, or some on no segment", count(end))
	}
	u.await(5*shortRetention, "the segment is dropped", func() bool { return log.Checkpoints[0].Position >= end })
	if count(end) > 0 {
		t.Error("its stamps are kept")
	}
}

func TestLostPartOfAFeedCostsNoFullForm(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		return parcel && to == u.seats[2]
	}
	for range 10 {
		u.get()
	}
	u.intercept = nil
	leader, follower := u.watchSegments(u.seats[0], u.seats[2]), u.watchSegments(u.seats[1], u.seats[2])
	if u.expectHealth(); len(leader.full)+len(follower.full) > 0 {
		t.Errorf("it was shown full forms from %v and %v", leader.full, follower.full)
	}
}

// Each loss leaves a gap in the feed, also while that is being spelt out for the last one.
func TestFeedThatKeepsLosingPartsTakesNoFullForm(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var lostAt time.Duration
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		if ok = ok && from == u.seats[0] && to != u.client && len(p.Feeds) > 0 && len(p.Items) > 0; ok && u.now > lostAt+400*time.Millisecond {
			lostAt = u.now
		}
		return ok && u.now == lostAt
	}
	term, shown := u.view(0).Term, u.watchSegments(u.seats[0], u.seats[1])
	for end := u.now + 4*patience; u.now < end; {
		u.expectTruth()
	}
	if len(shown.full) > 0 || u.view(0).Term != term {
		t.Fatalf("it took %d full forms and %d elections", len(shown.full), u.view(0).Term-term)
	}
}

// Feeding again reads the whole open segment, and a witness can lengthen the log by itself.
func TestWitnessCannotHaveASegmentReadForEachEntry(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	fed := 0
	for end := u.now + time.Second; u.now < end; u.step() {
		for range 10 {
			u.shard(0).prompt(replica.Heed, 1)
			before := len(u.node(0).afterCommit)
			u.deliver(u.seats[1], u.seats[0], &frame.SpellAsk{Incarnation: u.node(0).incarnation, From: u.shard(0).log.Head.Position})
			fed += len(u.node(0).afterCommit) - before
		}
	}
	if fed == 0 || fed > 15 {
		t.Fatalf("the segment was read %d times in a second", fed)
	}
}

func TestWitnessThatMissedSomeRootsTakesEachSegmentOnce(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	disk := u.backup(2)
	delete(u.nodes, u.seats[2])
	u.writeMuch()
	shown := u.watchSegments(u.seats[0], u.seats[2])
	u.loseDisk(2, disk, 3)
	if u.expectHealth(); len(slices.Compact(slices.Clone(shown.full))) < len(shown.full) {
		t.Errorf("it was shown full forms from %v", shown.full)
	}
}

func TestWitnessThatAwaitsASnapshotDoesNotFetchAFollowerAgainAndAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	for range 3 {
		u.writeMuch()
	}
	u.shard(1).prompt(replica.Checkpoint, 0)
	u.run(3 * shortRetention) // so that no retained segment starts from the empty root
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { _, part := f.(*frame.SnapshotPart); return part }
	u.start(u.seats[2], storage.NewMemory(), 3)
	u.run(time.Second)
	shown := u.watchSegments(u.seats[1], u.seats[2])
	for i, end := 0, u.now+patience; u.now < end; i++ {
		u.put(fmt.Sprint("meanwhile ", i), "v")
	}
	if len(shown.full) > 2 {
		t.Errorf("it was shown full forms from %v", shown.full)
	}
	u.intercept = nil
	u.expectHealth()
}

func TestWitnessThatWasPausedConfirmsTheReceiptsKeptForIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	u.intercept = func(from, to charter.ID, _ frame.Frame) bool { return from == u.client && to == u.seats[2] }
	u.get()
	u.run(shortRetention / 2)
	paused := u.node(2)
	delete(u.nodes, u.seats[2])
	u.run(shortRetention * 3 / 2)
	u.nodes[u.seats[2]] = paused
	u.run(time.Second)
	u.intercept = nil
	u.await(promised, "every receipt is settled", func() bool { return !u.session.Awaits(u.now) })
	if n := u.session.Missed(); n > 0 {
		t.Errorf("%d receipts were given up", n)
	}
}

func TestBothWitnessesAreShownOneFullForm(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	built := map[*evidence.Segment]int{}
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[0] {
			if a, ok := e.Item.(*evidence.Answer); ok && a.Segment != nil && a.Segment.Full.Handover != nil {
				built[a.Segment]++
			}
		}
		return false
	}
	u.losePower(0, 2)
	if u.expectHealth(); len(built) != 1 || len(u.node(0).defence.forms) > 0 {
		t.Errorf("its opening was built %d times, and %d full forms are still kept", len(built), len(u.node(0).defence.forms))
	}
}

func TestPowerCutCostsEachWitnessOneFullFormOfEachFellow(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.readOften(5)
	u.run(3 * time.Second)
	u.intercept = func(_, _ charter.ID, f frame.Frame) bool { _, parcel := f.(*frame.Parcel); return parcel }
	u.shard(0).prompt(replica.Tick, 0) // so that the old stream is not audited to its end
	u.step()
	end, shown := u.head(0), u.watchSegments(u.seats[0], u.seats[1])
	for seat := range replica.NoSeat {
		u.losePower(seat, 9)
	}
	u.node(1).witness.Compare(&end)
	u.run(2 * time.Second) // its pings come before its hail
	early := shown.full
	u.intercept = nil
	shown = u.watchSegments(u.seats[0], u.seats[1])
	if u.expectHealth(); len(early)+len(shown.full) != 1 {
		t.Errorf("it was shown full forms from %v and %v", early, shown.full)
	}
}

func TestExposedServerAsksForNoMoreSegments(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.outside()) // so that it keeps its seat
	u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(u.head(0).Stream, u.head(0).Position, wire.Hash{}, wire.Hash{})))
	u.await(promised, "it has heard of the proof", func() bool { return u.node(0).docket.State(u.seats[0]) == dispute.Exposed })
	shown := u.watchSegments(u.seats[1], u.seats[0])
	u.readOften(5)
	u.node(0).witness.Compare(new(u.head(1)))
	if u.run(4 * patience); len(shown.full)+len(shown.stamped) > 0 {
		t.Errorf("it was shown %v in full and %v stamped", shown.full, shown.stamped)
	}
}

// The witness goes back to a disk from before all that is retained, and others' releases answer it.
func TestOwnStampFoundsOnlyWhatWasFounded(t *testing.T) {
	for name, c := range map[string]struct{ invented, perjured bool }{
		"a true stream": {}, "an invented one": {invented: true}, "that a colluder stamps as founded": {invented: true, perjured: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, invented := newUnion(t, shortRetention), c.invented
			old := u.backup(1)
			u.readOften(400)
			if u.run(5 * shortRetention); invented {
				u.start(u.seats[0], fewRecords(u), 7)
				u.stubborn = true
			}
			opened := u.head(0).Position
			u.everyMoment = func() {
				if u.now%(2*time.Second) == 0 {
					u.shard(0).prompt(replica.Checkpoint, 0)
				}
			}
			u.await(20*shortRetention, "its opening is dropped", func() bool { return u.shard(0).log.Checkpoints[0].Position > opened })
			// Nothing but a stamp can found it: no testimony comes, and no message that would let the witness agree.
			stream, retraced := u.head(0).Stream, false
			forged := func(id charter.ID) evidence.Release {
				return evidence.NewRelease(u.nodes[id].signer, stream, u.shard(0).log.Checkpoints[0].Position)
			}
			u.intercept = func(from, to charter.ID, f frame.Frame) bool {
				switch f := f.(type) {
				case *frame.Retrace:
					retraced = retraced || to == u.seats[1] && f.Stream == stream && len(f.Segments) > 0
					for i := 0; i < len(f.Segments) && c.perjured; i++ {
						s, stamps := f.Segments[i].Segment, &f.Segments[i].Stamps
						digest := frame.StampDigest(f.Stream, s.First(), chain.Head{Position: s.End.Position, Hash: s.End.Hash()})
						*stamps = append(*stamps, evidence.Say(u.node(2).signer, keys.ForStamp, wire.Sum(append([]byte("founded"), digest[:]...))))
					}
				case *frame.Evidence:
					if a, ok := f.Item.(*evidence.Answer); ok && len(a.Releases) > 0 && a.Releases[0].Stream == stream {
						a.Releases = []evidence.Release{forged(u.seats[2]), forged(u.outside())}
					}
				case *frame.TestimonyPart, *frame.Parcel:
					return to == u.seats[1]
				}
				return false
			}
			u.start(u.seats[1], old, 9)
			u.node(1).witness.Compare(new(u.head(0)))
			u.await(promised, "a segment is retraced", func() bool { return retraced })
			if u.run(patience); u.node(1).witness.Founded(stream) == invented {
				t.Errorf("it is founded: %t", invented)
			}
		})
	}
}

func TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		_, file := f.(*frame.Evidence)
		return parcel || file
	}
	m := &replica.Message{Type: replica.Round, Seat: 1, Term: u.view(0).Term, To: u.node(1).incarnation}
	u.deliver(u.seats[0], u.seats[1], u.forge(0, u.node(0).incarnation, u.head(0).Position+5, frame.Item{Entry: m.Append(nil), Message: m}))
	u.run(3 * TickEvery)
	u.losePower(1, 9)
	// The third replica would find it in this one's log, so it must not be the one to prove it.
	delete(u.nodes, u.seats[2])
	u.intercept = nil
	for range 10 {
		u.shard(0).prompt(replica.Tick, 0)
	}
	u.await(promised, "the rogue is exposed", func() bool { return u.node(1).docket.State(u.seats[0]) == dispute.Exposed })
}

func TestSilentServerIsPursuedAfterItsWitnessRestarts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	silent, disk := u.node(0), u.backup(0)
	delete(u.nodes, u.seats[0])
	u.node(1).witness.Compare(new(silent.signer.Authenticate(chain.Stream{Server: u.seats[0], Incarnation: silent.incarnation}, 1000, wire.Hash{}, wire.Hash{})))
	u.run(3 * time.Second)
	u.losePower(1, 9)
	u.start(u.seats[0], disk, 8)
	u.await(promised, "it admits a loss", func() bool {
		return slices.ContainsFunc(u.node(1).docket.Files(), func(f dispute.File) bool { return f.Item.Kind() == evidence.KindLoss })
	})
}

// The segment in which a stream agrees begins with records that may be invented.
func TestSegmentThatBeginsBeforeAnAgreementIsNotStampedAsFounded(t *testing.T) {
	t.Parallel()
	u := leadOnInventedRecords(t, shortRetention, fewRecords)
	u.shard(0).prompt(replica.Checkpoint, 0)
	u.run(2 * time.Second)
	before := u.head(0).Position
	u.discardAndAgree()
	after := u.closeSegments(2) - 1
	for from, want := range map[uint64]bool{before: true, after: false} {
		shown := u.stampedSegment(from)
		s := shown.Segments[0].Segment
		digest := frame.StampDigest(shown.Stream, s.First(), chain.Head{Position: s.End.Position, Hash: s.End.Hash()})
		if plain := u.node(1).Checker.Signed(u.seats[1], keys.ForStamp, digest, shown.Segments[0].Stamps[0].Signature); plain != want {
			t.Errorf("it agreed after %d, and the segment from %d is stamped as founded: %t", before, s.First(), !plain)
		}
	}
}
