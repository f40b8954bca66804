package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// In these tests the rogue in seat 0 forks its stream, which lets it give a stale read, and then tries to
// keep its two witnesses from ever comparing the branches. They meet within grace, so it must be proven guilty.
//
// Every run of a union is the same, so two unions with one history hold two copies of the rogue,
// under one stream. Each union then stands for one side of a partition.

const newer = "newer" // the value that the stale read misses

// beforeTheFork returns a union whose rogue has done no wrong yet.
func beforeTheFork(t *testing.T, retention time.Duration, edits ...func(*charter.Draft)) *union {
	u := bootUnion(t, retention, firstSeeds, edits...)
	u.put(theKey, truth)
	u.readOften(10)
	u.rogue(0)
	u.intercept = u.coverUp
	return u
}

// twoSides returns the two sides of a partition: near has seat 1, far has seat 2, and each has a copy
// of the rogue and a client. The fourth server is on the near side.
func twoSides(t *testing.T, retention time.Duration, edits ...func(*charter.Draft)) (near, far *union) {
	t.Parallel()
	near, far = beforeTheFork(t, retention, edits...), beforeTheFork(t, retention, edits...)
	near.switchOff(2)
	far.switchOff(1)
	delete(far.nodes, far.outside())
	return near, far
}

// coverUp is the rogue's conduct, as an intercept. It shows no history but from a certified checkpoint
// on, says that it has lost whatever it is challenged for, and hands out no evidence against itself.
func (u *union) coverUp(from, to charter.ID, f frame.Frame) bool {
	rogue := u.seats[0]
	switch f := f.(type) {
	case *frame.SegmentAsk:
		if to == rogue {
			f.Reach = 0 // so that it is answered with a certificate, if there is one
		}
	case *frame.Evidence:
		ch, ok := f.Item.(*evidence.Challenge)
		if ok && to == rogue && ch.Audit != nil && ch.Accused == rogue && u.node(0) != nil {
			loss := evidence.NewLoss(u.node(0).signer, ch.Audit.Target.Stream, 0)
			u.answer(rogue, from, &frame.Evidence{Item: &evidence.Answer{Challenge: ch.ID(), Loss: loss}})
			return true
		}
		return ok && from == rogue
	}
	return false
}

// pad lengthens the rogue's stream by local events that do nothing. Straight after the fork, that puts all
// that it signs on this branch beyond the end of the other, where the other's witness cannot compare it.
func (u *union) pad(entries int) { u.diverge(nil, entries, 0) }

// readStale has the far client read, after the near one's write has returned.
func readStale(near, far *union) {
	near.t.Helper()
	near.put(theKey, newer)
	far.run(near.now - far.now)
	if got := string(far.get().Value); got != truth {
		near.t.Fatalf("the fork gave no stale read, but %q", got)
	}
}

// takeIn moves a server from the other side into this one. Both clients have exited by then, with their receipts.
func (u *union) takeIn(other *union, id charter.ID) {
	other.run(u.now - other.now)
	u.run(other.now - u.now)
	u.nodes[id], u.checkers[id] = other.nodes[id], other.checkers[id]
	u.everyMoment = func() { other.now, u.jobs, other.jobs = u.now, append(u.jobs, other.jobs...), nil }
	u.startClient(uint64(u.now))
}

func (u *union) expectExposure() {
	u.t.Helper()
	u.await(promised, "the fork is proven", func() bool { return u.exposed(0, 1) })
}

// The plain case, which the others vary: the partition heals, and the witnesses compare.
func TestForkIsProvenWhenThePartitionHeals(t *testing.T) {
	near, far := twoSides(t, shortRetention)
	readStale(near, far)
	near.takeIn(far, near.seats[2])
	near.switchOff(0)
	near.expectExposure()
}

// The partition outlasts retention, so seat 1 keeps its record only for seat 2's sake. The rogue then
// has seat 2 skip to seat 1's branch. If seat 2 says that it agrees with that, before seat 1 has seen
// where it was before the skip, then seat 1 drops the only record that contradicts it.
func TestForkIsProvenAlthoughAWitnessSkipsToTheOtherBranch(t *testing.T) {
	near, far := twoSides(t, shortRetention)
	first, second := near.seats[1], near.seats[2]
	near.pad(1000)
	readStale(near, far)
	near.shard(0).logEvent(replica.Checkpoint, 0)
	near.run(shortRetention + 10*time.Second)
	near.takeIn(far, second)

	// For some seconds, all that seat 2 sends to seat 1 is lost but for its verdicts.
	near.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return from == second && (to == first && !is[*frame.Verdicts](f) || is[*frame.FeedAsk](f)) || near.coverUp(from, to, f)
	}
	near.run(15 * time.Second)
	near.intercept = near.coverUp
	near.expectExposure()
}

// A witness keeps a bounded number of streams. The rogue restarts until the one that it forked is crowded out.
func TestForkIsProvenAlthoughTheRogueRestartsHundredsOfTimes(t *testing.T) {
	near, far := twoSides(t, longRetention, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(longRetention) })
	near.pad(3000)
	readStale(near, far)
	near.startClient(2)
	near.intercept = nil
	for i := range uint64(260) {
		near.start(near.seats[0], near.node(0).Disk, 100+i)
		near.run(2200 * time.Millisecond)
	}
	near.takeIn(far, near.seats[2])
	near.switchOff(0)
	near.expectExposure()
}

// replaceSeat2 waits for the fourth server to be given the seat whose holder is cut off.
func (u *union) replaceSeat2() {
	u.t.Helper()
	spare := u.nodes[u.outside()]
	u.await(promised, "the seat has moved", func() bool { return spare.byShard[0] != nil && spare.byShard[0].replica.View().CaughtUp })
}

func movesSoon(d *charter.Draft) { d.Limits.Absence = charter.Duration(10 * time.Second) }

// The witness that left has dropped the start of its record, which was matched, and says so of an old
// position. Its own report, of the other branch, is late. The one that stays must still have its record then.
func TestForkIsProvenAlthoughAFormerWitnessHasDroppedAnOldPosition(t *testing.T) {
	near, far := twoSides(t, shortRetention, movesSoon)
	near.intercept = nil
	near.pad(1000)
	near.replaceSeat2()
	readStale(near, far)
	near.shard(0).logEvent(replica.Checkpoint, 0)
	near.run(shortRetention + 10*time.Second)

	leaver := near.seats[2]
	near.takeIn(far, leaver)
	near.switchOff(0)
	near.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		if v, ok := f.(*frame.Verdicts); ok && from == leaver && len(v.Verdicts) == 2 { // on the newest position, and an old one
			v.Verdicts, v.Spans = []frame.Verdict{frame.Ahead, frame.Gone}, []frame.Span{{}}
		}
		return from == leaver && (is[*frame.Report](f) || is[*frame.Tip](f))
	}
	near.run(2 * patience)
	near.intercept = nil
	near.expectExposure()
}

// Seat 2 is replaced while it is cut off, and goes on signing reads with the rogue's other branch. Those
// that stay must keep their record for it, although it is no longer a witness.
func TestForkIsProvenAlthoughOneWitnessHasLostItsSeat(t *testing.T) {
	near, far := twoSides(t, shortRetention, movesSoon)
	near.intercept = nil
	near.pad(1000)
	near.replaceSeat2()
	readStale(near, far)
	near.shard(0).logEvent(replica.Checkpoint, 0)
	near.run(shortRetention + 10*time.Second)
	near.takeIn(far, near.seats[2])
	near.switchOff(0)
	near.expectExposure()
}

// The same, but the branch that the former holder has is the longer, and the rogue ends the other by a
// restart. Only seat 1 has a position that both can compare. It restarts too, and must remember whom to show it.
func TestForkIsProvenAlthoughTheWitnessThatStaysHasRestarted(t *testing.T) {
	near, far := twoSides(t, longRetention, movesSoon)
	near.intercept = nil
	far.pad(1000)
	near.replaceSeat2()
	readStale(near, far)
	near.start(near.seats[0], near.backup(0), 7)
	near.run(patience)
	near.losePower(1, 8)
	near.run(patience)
	near.takeIn(far, near.seats[2])
	near.switchOff(0)
	near.expectExposure()
}

// Seat 2 tells seat 1 that it has matched a position, in the last moment before a planned stop. If it has
// not stored that, it comes back behind there, on the rogue's grant alone, and can be led down another
// branch. Seat 1 meanwhile drops the part of its record that would contradict that branch.
func TestForkIsProvenAlthoughAWitnessStopsJustAfterItsVerdict(t *testing.T) {
	t.Parallel()
	near, far := beforeTheFork(t, shortRetention), beforeTheFork(t, shortRetention)
	rogue, first, second := near.seats[0], near.seats[1], near.seats[2]
	var late []func()
	near.lose(func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == rogue && to == second {
			clear(p.Items) // authenticators alone, as acting on a message would store them
		}
		if to == second && (is[*frame.Parcel](f) || from == first && is[*frame.Report](f)) {
			late = append(late, func() { near.deliver(from, to, f) })
		}
		return to == second && !is[*frame.Ping](f)
	})
	near.pad(1000)
	near.shard(0).logEvent(replica.Checkpoint, 0)
	near.run(1500 * time.Millisecond)
	n := near.node(2)
	for n.Leave(); n.farewellAt == 0; n.Leave() {
		near.run(TickEvery)
	}
	for _, deliver := range late {
		deliver()
		for n.Audit() {
		}
	}
	near.step()
	near.switchOff(2)

	far.nodes = map[charter.ID]*Node{rogue: far.node(0)}
	far.start(second, n.Disk.(*storage.Memory).Crash(), 7)
	near.intercept = near.coverUp
	near.put(theKey, newer)
	far.run(near.now - far.now)
	far.expectNoRead() // seat 2 has stored the branch that it gave a verdict on, and so refuses the other
	near.run(shortRetention + 10*time.Second)
	near.takeIn(far, second)
	near.switchOff(0)
	near.expectExposure()
	near.expectValue(newer)
}

// The rogue shows its witnesses nothing for longer than grace, while an outside witness replays and
// releases a long branch. If a witness then took that release as a place to start, the two would
// follow branches that never overlap, and so could never compare them.
func TestWitnessesThatMeetDoNotSkipToAnOutsidersBranch(t *testing.T) {
	t.Parallel()
	u := beforeTheFork(t, shortRetention)
	rogue, outsider, shown := u.seats[0], u.outside(), u.head(0)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if ch := challengeIn(f); ch != nil && to == rogue {
			return ch.Origin != outsider // the outsider passes on the witnesses' challenges too
		}
		return from == rogue && to != outsider || to == rogue && from != outsider
	}
	u.pad(1000)
	u.shard(0).logEvent(replica.Checkpoint, 0)
	u.pad(10)
	u.step()
	u.deliver(rogue, outsider, &frame.Tip{Why: frame.ToRelease, Authenticator: u.head(0)})
	u.deliver(rogue, u.seats[1], &frame.Tip{Authenticator: u.head(0)})
	u.run(u.charter.Limits().Grace + 15*time.Second)

	// It answers seat 1's request with the outsider's release, and nothing else.
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.SegmentAsk:
			f.Reach, f.AnyCertificate = 0, true
			return from != u.seats[1]
		case *frame.Segment:
			return f.Certificate == nil
		case *frame.Ping:
			return false
		}
		return from == rogue || to == rogue
	}
	u.run(promised / 2)
	if at := u.node(1).witness.Latest(rogue, 0).Position; at > shown.Position {
		t.Fatalf("seat 1 has skipped to position %d on an outsider's word, and seat 2 can be shown any other branch from %d", at, shown.Position)
	}
}

// leaveBehind has the rogue go on with seat 1 alone, for a time, and then show seat 2 another branch from
// where it was left. The two witnesses are in touch throughout. Seat 2 would sign results on that branch.
func (u *union) leaveBehind(w *twin, d time.Duration) {
	u.t.Helper()
	u.face(w)
	u.diverge(w, 1000, 5)
	u.shard(0).logEvent(replica.Checkpoint, 0)
	u.run(d)
	u.intercept = nil
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[0] && is[*frame.Evidence](f) })
	u.face(w, u.seats[2])
	u.diverge(w, 0, 5)
	u.run(patience)
	u.switchOff(0)
	u.expectExposure()
}

// starve loses all that the rogue sends to seat 2, but for its pings, and perhaps the challenges to
// the rogue too. Seat 1 would pass on an answer to those, and seat 2 would catch up by it.
func (u *union) starve(challenges bool) {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && to == u.seats[2] && !is[*frame.Ping](f) || challenges && to == u.seats[0] && is[*frame.Evidence](f)
	})
}

// After a farewell to seat 1, the rogue's next stream needs no grant from seat 2. It tells seat 2 that it
// has lost that stream. Seat 2 must not tell seat 1 that there is nothing to compare, as it may yet be shown it.
func TestForkIsProvenAlthoughTheRogueAdmittedLosingTheStreamBeforehand(t *testing.T) {
	withAndWithoutTakeOver(t, func(t *testing.T, prepare func(*union)) {
		u := beforeTheFork(t, shortRetention)
		prepare(u)
		u.starve(false)
		disk := u.stop(0)
		w := &twin{Node: u.newNode(u.seats[0], disk.Clone(), 7), faces: map[charter.ID]bool{}, mirrors: true}
		u.start(u.seats[0], disk, 7)
		u.twins = append(u.twins, w)
		u.await(patience, "it has joined on seat 1's grant", func() bool { return !u.view(0).Waiting })
		u.leaveBehind(w, shortRetention+20*time.Second)
	})
}

// The rogue shows seat 2 nothing for longer than grace, and so seat 1 drops its record although seat 2 has
// never matched it. Seat 2 must then not go on from where it was left, on the rogue's word alone.
func TestForkIsProvenAlthoughOneWitnessWasStarvedForLongerThanGrace(t *testing.T) {
	withAndWithoutTakeOver(t, func(t *testing.T, prepare func(*union)) {
		u := newUnion(t, shortRetention)
		w := u.mirror()
		prepare(u)
		u.starve(true)
		u.leaveBehind(w, shortRetention+u.charter.Limits().Grace+20*time.Second)
	})
}
