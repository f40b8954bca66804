package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// A snapshot does not show by itself whether it continues what its receiver has committed. So the rogue commits a long log on
// one branch of a fork, lets a confirmed write overwrite it on the other, and then offers it. All of it is a correct run.

// concealFork has the rogue show no evidence, take no hint, and be handed no lead. Proofs are late in coming to seat 2.
func (u *union) concealFork() {
	u.intercept = nil
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
			ping.Leaving = true
		}
		return (from == u.seats[0] || to == u.seats[2]) && is[*frame.Evidence](f) || to == u.seats[0] && is[*frame.Reminder](f)
	})
}

// commitUnseen has one of the rogue's processes commit a root with a follower that is not told so, step down, and drop its log.
func (u *union) commitUnseen(s *shard, follower replica.Seat) {
	for range replica.RootEvery {
		s.logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.step()
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && to == u.seats[follower] && (carries(f, replica.Round) || carries(f, replica.Append))
	})
	u.await(patience, "the rogue has committed a root", func() bool { return s.replica.View().RootIndex > 0 })
	stepDown(s)
	if s.logEvent(replica.Checkpoint, 0); u.view(follower).Commit >= replica.RootEvery {
		u.t.Fatal("the follower has committed the long log, so the test shows nothing")
	}
}

// stepDown gives a leader the ticks after which it resigns, if it hears from nobody meanwhile.
func stepDown(s *shard) {
	for s.replica.Leader() == s.seat {
		s.logEvent(replica.Tick, 0)
	}
}

// received returns a parcel as its receiver would decode it.
func (u *union) received(from, to charter.ID, f frame.Frame) *frame.Parcel {
	encoded, _ := frame.Encode(u.checkers[to], f)
	decoded, err := frame.Decode(u.checkers[to], from, to, encoded)
	u.must(err)
	return decoded.(*frame.Parcel)
}

// hand has one of the rogue's processes log the messages in a parcel, whichever branch they were meant for.
func hand(s *shard, p *frame.Parcel) {
	for i, item := range p.Items {
		if item.Input != nil {
			s.n.deliver(0, &witness.Message{Input: item.Input, Seal: p.Seal, Index: i})
		}
	}
}

// saveVote has one of the rogue's processes campaign, and keeps a seat's vote from it. It returns a
// function by which that process, or one on another branch, counts the vote.
func (u *union) saveVote(candidate *shard, voter replica.Seat) (elect func(*shard)) {
	var answers []*frame.Parcel
	voted := false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from != u.seats[voter] || to != u.seats[0] || !carries(f, replica.PreVoteAck) && !carries(f, replica.VoteAck) {
			return false
		}
		answers, voted = append(answers, u.received(from, to, f)), carries(f, replica.VoteAck)
		return voted
	})
	candidate.logEvent(replica.Campaign, 0)
	u.await(patience, "it has voted", func() bool { return voted })
	return func(s *shard) {
		if s != candidate {
			s.logEvent(replica.Campaign, 0)
		}
		for _, p := range answers {
			hand(s, p)
		}
		if s.replica.Leader() != 0 {
			u.t.Fatal("the vote has not elected it, so the test shows nothing")
		}
	}
}

// awaitCertifiedFork waits until a checkpoint is certified that lies beyond the 3,000 events by which a process has diverged.
func (u *union) awaitCertifiedFork(s *shard) {
	u.t.Helper()
	u.await(patience, "a checkpoint is certified", func() bool {
		return slices.ContainsFunc(s.certificates.list, func(c evidence.Certificate) bool { return c.Checkpoint.Position > 3000 })
	})
}

// offerOnlySkips has the rogue show nothing of its log but what follows a certified checkpoint.
func (u *union) offerOnlySkips() {
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.SegmentAsk); ok && to == u.seats[0] {
			ask.Reach = 0
		}
		return to == u.seats[0] && (is[*frame.FeedAsk](f) || is[*frame.BackfillAsk](f) || is[*frame.Evidence](f))
	})
}

// expectConfirmedWrite lets the rogue's offer stand until seat 2 has had time to install it, and then mends the network.
func (u *union) expectConfirmedWrite() {
	u.t.Helper()
	u.await(promised, "the rogue has made its offer", func() bool { return u.view(2).Offer != nil })
	u.run(patience)
	u.switchOff(0)
	u.intercept = nil
	u.expectProof()
	u.run(promised)
	u.expectValue("confirmed")
}

// happens runs until a condition holds, for no longer than a limit, and reports whether it does.
func (u *union) happens(limit time.Duration, holds func() bool) bool {
	for end := u.now + limit; !holds() && u.now < end; {
		u.step()
	}
	return holds()
}

// Seat 2 acknowledges the long log. The other branch elects seat 1, who overwrites it. Seat 2 gets the offer.
func TestSnapshotOfALogThatWasOverwrittenUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, first := u.mirror(), u.rogue(0)
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.part(1, 2)
	u.face(w, u.seats[1], u.client)
	u.diverge(w, 0, 3000) // so that all it says to seat 1 lies beyond what seat 2 verifies
	u.commitUnseen(u.shard(0), 2)
	elect := u.saveVote(u.shard(0), 2)
	delete(u.nodes, u.seats[0])
	w.shard().logEvent(replica.Transfer, 1)
	u.await(patience, "seat 1 leads", func() bool { return u.view(1).Lead == 1 })

	u.concealFork()
	u.put(theKey, "confirmed")
	u.confirm()

	u.part(1, 2)
	u.nodes[u.seats[0]] = first
	elect(u.shard(0))
	u.expectConfirmedWrite()
}

// Seat 1 acknowledges the long log. The other branch elects seat 2, who overwrites it. Seat 2 then skips
// to a checkpoint of the first branch, which seat 1 had certified, and gets the offer.
func TestSnapshotAfterASkipUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ sameTerm, restart bool }{
		"of an earlier term": {}, "of the same term": {sameTerm: true}, "of the same term, after a restart": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			w := u.mirror()
			u.confirm()
			u.switchOffOutsider()
			u.concealFork()
			u.run(2 * pingEvery)
			u.part(1, 2)
			u.face(w, u.seats[1])
			u.diverge(w, 0, 3000)
			var elect func(*shard)
			if c.sameTerm {
				stepDown(w.shard())
				w.shard().logEvent(replica.Campaign, 0)
				u.await(patience, "the twin leads the next term", func() bool { return w.shard().replica.Leader() == 0 })
				u.lose(func(from, _ charter.ID, f frame.Frame) bool {
					return from == u.seats[1] && carries(f, replica.PreVoteAck)
				})
			}
			if u.commitUnseen(w.shard(), 1); !c.sameTerm {
				elect = u.saveVote(w.shard(), 1)
			}
			u.awaitCertifiedFork(w.shard())
			u.twins = nil
			u.part(0, 1)
			u.shard(0).logEvent(replica.Transfer, 2)
			u.await(patience, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })

			u.concealFork()
			u.part(0, 1)
			u.put(theKey, "confirmed")
			u.confirm()

			loseAllPreVotes := true // so that no term begins before its time
			u.lose(func(from, _ charter.ID, f frame.Frame) bool {
				return carries(f, replica.PreVote) && (loseAllPreVotes || from != u.seats[0])
			})
			if c.restart {
				u.shard(2).logEvent(replica.Farewell, 1)
				u.shard(2).logEvent(replica.Checkpoint, 0)
				u.step()
				u.losePower(2, 9)
				u.await(patience, "seat 2 has joined", func() bool { return !u.view(2).Waiting })
			}
			u.part(1, 2)
			if stepDown(u.shard(2)); c.sameTerm {
				u.run(time.Second)
				loseAllPreVotes = false
				elect = u.saveVote(u.shard(0), 2)
			}
			u.offerOnlySkips()
			u.nodes[u.seats[0]] = w.Node
			elect(w.shard())
			u.expectConfirmedWrite()
		})
	}
}

// Seat 2 leads, and commits a write with the rogue alone. In a later term seat 1 acknowledges the long log. Seat 2 is
// elected again and brings seat 1 its write, but commits nothing of its own new term. So the long log's last term is
// later than all that seat 2 has committed, and only the hash shows that it is another log.
func TestWriteOfAnEarlierTermIsNotConfirmedWhileASnapshotCanUndoIt(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, elect, confirmed := u.overwriteWithoutCommitting()
	if u.run(2 * patience); !confirmed() {
		t.Fatalf("the write is not confirmed, so the test shows nothing\n%s", u)
	}
	u.offerLongLog(w, elect)
}

// As before, but seat 1 then leads, and commits in its own term by an acknowledgement of seat 2's, which is not told so.
func TestSnapshotUndoesNoWriteThatTheOtherReplicaConfirmedAsLeader(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, _, confirmed := u.overwriteWithoutCommitting()
	commit := u.view(2).Commit
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		return ok && from == u.seats[1] && slices.ContainsFunc(p.Items, func(item frame.Item) bool {
			return item.Message != nil && !item.Message.Type.Acknowledges() && item.Message.Commit > commit
		})
	})
	u.shard(1).logEvent(replica.Depose, 0)
	u.await(patience, "seat 1 has committed as leader", func() bool { return u.view(1).Lead == 1 && u.view(1).CaughtUp })
	u.await(promised, "the write is confirmed", confirmed)

	// The rogue needs seat 2's vote, and so its log, which it gets by electing it.
	u.part(1, 2)
	var ballot *frame.Parcel
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if from == u.seats[2] && carries(f, replica.Vote) {
			ballot = u.received(from, to, f)
		}
	})
	u.reelect(u.shard(2))
	u.await(patience, "the rogue has that log", func() bool { return u.view(0).Last == u.view(2).Last })
	stepDown(u.shard(2))
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && carries(f, replica.PreVote) })
	u.run(5 * moment)
	elect := u.saveVote(u.shard(0), 2)
	if u.view(2).Commit != commit {
		t.Fatalf("seat 2 must have committed no more\n%s", u)
	}
	hand(w.shard(), ballot) // which brings the twin to the term before
	u.offerLongLog(w, elect)
}

func (u *union) reelect(s *shard) {
	stepDown(s)
	s.logEvent(replica.Forget, 0)
	s.logEvent(replica.Campaign, 0)
	u.await(patience, "it leads again", func() bool { return s.replica.Leader() == s.seat })
}

// offerLongLog puts the twin in the rogue's seat and elects it, and expects a confirmed write to outlast its offer.
func (u *union) offerLongLog(w *twin, elect func(*shard)) {
	u.t.Helper()
	u.part(1, 2)
	stepDown(u.shard(2))
	u.offerOnlySkips()
	u.nodes[u.seats[0]] = w.Node
	elect(w.shard())
	u.expectConfirmedWrite()
}

// overwriteWithoutCommitting returns the twin that has the long log, a way to elect it, and whether the write is confirmed.
func (u *union) overwriteWithoutCommitting() (w *twin, elect func(*shard), confirmed func() bool) {
	w = u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.concealFork()
	u.run(2 * pingEvery)
	u.part(1, 2)
	u.face(w, u.seats[1])
	u.diverge(w, 0, 3000)
	u.shard(0).logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })
	u.put(theKey, "confirmed")
	written, missed := u.now, u.session.Missed()

	for w.shard().replica.Term() <= u.view(2).Term {
		u.reelect(w.shard())
	}
	u.commitUnseen(w.shard(), 1)
	elect = u.saveVote(w.shard(), 1)
	u.awaitCertifiedFork(w.shard())
	u.twins = nil

	u.concealFork()
	u.part(0, 1)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		p, ok := f.(*frame.Parcel)
		return ok && to == u.seats[2] && slices.ContainsFunc(p.Items, func(item frame.Item) bool {
			return item.Message != nil && item.Message.Type == replica.AppendAck && !item.Message.Rejected
		})
	})
	commitsNothing := u.intercept
	u.part(1, 2)
	for u.view(2).Term < u.view(1).Term {
		u.reelect(u.shard(2))
	}
	u.intercept = commitsNothing
	u.await(patience, "seat 1 has committed the write", func() bool { return u.shard(1).replica.Committed() == u.shard(2).replica.Committed() })
	u.run(2 * time.Second)
	if u.view(2).CaughtUp || u.view(2).Term != w.shard().replica.Term() {
		u.t.Fatalf("seat 2 must have committed nothing in the term of the saved vote\n%s", u)
	}
	return w, elect, func() bool { return !u.session.Awaits(written) && u.session.Missed() == missed }
}
