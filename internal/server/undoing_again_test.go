package server

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// mirrorTwice is mirror with two twins.
func (u *union) mirrorTwice() (a, b *twin) {
	const seed = 77
	disk := u.backup(0)
	disks := []*storage.Memory{disk.Clone(), disk.Clone()}
	u.start(u.seats[0], disk, seed)
	for _, d := range disks {
		u.twins = append(u.twins, &twin{Node: u.newNode(u.rogue(0).signer.Member, d, seed), faces: map[charter.ID]bool{}, mirrors: true})
	}
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	return u.twins[0], u.twins[1]
}

// Seat 2 leads and commits a write with the rogue, whose branch then lets seat 1 overwrite it, and commits a long log by an
// acknowledgement that seat 1 gave to a second branch. Seat 1 skips to a third, which brings it the write.
// Seat 2 has never skipped, has acknowledged nothing, and has led only an earlier term.
func TestSnapshotFromTheBranchThatAReplicaFollowsUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	lender, bringer := u.mirrorTwice()
	first := u.shard(0)
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.run(2 * pingEvery)
	for _, s := range []*shard{first, lender.shard(), bringer.shard()} {
		s.logEvent(replica.Transfer, 2)
	}
	u.await(patience, "seat 2 leads", func() bool {
		return u.view(2).Lead == 2 && u.view(1).Lead == 2 && u.view(1).CaughtUp && u.view(0).CaughtUp
	})
	shared := u.view(2).Commit
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		if v, ok := f.(*frame.Verdicts); ok && from == u.seats[0] { // as a witness the rogue confirms all
			v.Spans = nil
			for i := range v.Verdicts {
				v.Verdicts[i] = frame.Confirmed
			}
		}
		return from != u.seats[0] && carries(f, replica.PreVote) // so that no term begins before its time
	})
	concealed := u.intercept
	u.part(1, 2)
	u.face(lender, u.seats[1])
	bringer.mirrors = true
	for range 3000 {
		first.logEvent(replica.Install, 0)
		bringer.shard().logEvent(replica.Install, 0)
	}
	first.logEvent(replica.Checkpoint, 0)
	bringer.shard().logEvent(replica.Checkpoint, 0)
	u.await(patience, "seat 2 has certified a checkpoint", func() bool {
		return slices.ContainsFunc(bringer.shard().certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position > 3000 })
	})
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		return ok && from == u.seats[2] && to == u.seats[0] && slices.ContainsFunc(p.Items, func(item frame.Item) bool {
			return item.Message != nil && item.Message.Commit > shared
		})
	})
	u.put(theKey, "confirmed")
	written, missed := u.now, u.session.Missed()
	bringer.mirrors = false
	u.part(0, 2)

	// Seat 1 leads a term, and commits nothing.
	var ballot, overwrite *frame.Parcel
	var acks []*frame.Parcel
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		switch {
		case from != u.seats[1] || to != u.seats[0]:
		case carries(f, replica.Vote):
			ballot = u.received(from, to, f)
		case carries(f, replica.Append):
			overwrite = u.received(from, to, f)
			stepDown(u.shard(1))
			return true
		}
		return false
	})
	u.shard(1).logEvent(replica.Depose, 0)
	u.await(patience, "seat 1 has led", func() bool { return overwrite != nil })
	u.run(5 * moment)
	hand(lender.shard(), overwrite)
	for i, item := range overwrite.Items { // the rogue heeds what an honest server would not
		if in := item.Input; in != nil {
			in.Verified = true
			first.stepWith(in, arrival{beside: first.log.Beside(overwrite.Seal, i), seal: overwrite.Seal, index: i}, nil)
		}
	}
	hand(bringer.shard(), ballot)

	// It acknowledges the long log to one branch, and the branch that seat 2 follows commits by that.
	elect := u.saveVote(lender.shard(), 1)
	beforeAcks := u.intercept
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from == u.seats[1] && to == u.seats[0] && carries(f, replica.AppendAck) {
			acks = append(acks, u.received(from, to, f))
			return true
		}
		return false
	})
	for _, s := range []*shard{lender.shard(), first} {
		elect(s)
		for range replica.RootEvery {
			s.logEvent(replica.Checkpoint, 0)
		}
	}
	u.await(patience, "seat 1 has the long log", func() bool { return u.view(1).Last > replica.RootEvery })
	u.step()
	for _, p := range acks {
		hand(first, p)
	}
	stepDown(first)
	if first.logEvent(replica.Checkpoint, 0); u.view(0).RootIndex == 0 || u.view(1).Commit != shared {
		t.Fatalf("the rogue alone must have committed the long log\n%s", u)
	}

	// Seat 1 skips to the third branch, which has the write.
	u.intercept = beforeAcks
	u.twins = []*twin{bringer}
	u.face(bringer, u.seats[1])
	u.offerOnlySkips()
	elect(bringer.shard())
	for until := u.now + promised; u.now < until && u.view(1).Commit < u.view(2).Commit; {
		u.step()
	}

	// Seat 1 replays seat 2's log, and seat 2 hears nothing of seat 1's.
	u.twins = nil
	u.intercept = concealed
	u.part(0, 1)
	u.part(0, 2)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[1] && to == u.seats[2] && !is[*frame.Ping](f) && !is[*frame.FeedAsk](f) && !is[*frame.SegmentAsk](f)
	})
	for until := u.now + promised; u.now < until && u.session.Awaits(written); {
		u.step()
	}
	if u.session.Awaits(written) || u.session.Missed() != missed {
		t.Fatalf("the write is not confirmed, so the test shows nothing\n%s", u)
	}

	u.intercept = concealed
	u.part(0, 1)
	u.part(1, 2)
	stepDown(u.shard(2))
	u.every(TickEvery, func() {
		if u.node(0) != nil && u.view(0).Lead == replica.NoSeat {
			first.logEvent(replica.Campaign, 0)
		}
	})
	u.expectConfirmedWrite()
}
