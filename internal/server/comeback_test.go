package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A replica returns from an absence so long that its witness skips, and backfills afterwards.

// keepBusy has the client read and write until the time for that is cleared.
func (u *union) keepBusy() {
	u.every(moment, func() {
		op := session.Op{Kind: replica.Get, Key: fmt.Append(nil, "other ", u.now/moment%50)}
		if u.now%(3*moment) == 0 {
			op = session.Op{Kind: replica.Put, Key: fmt.Append(nil, "other ", u.now/moment%700), Value: []byte("v")}
		}
		u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err) })
	})
}

// runFarAhead runs until both other seats' logs have grown by more than a witness would replay at once.
func (u *union) runFarAhead() {
	leader, follower := u.head(0).Position, u.head(1).Position
	u.await(10*promised, "the logs have grown", func() bool {
		return u.shard(0).log.Head.Position > leader+frame.FarBehind*3/2 && u.shard(1).log.Head.Position > follower+frame.FarBehind*5/4
	})
}

// A bill is what catching up has brought seat 2.
type bill struct {
	segmentEntries, challenges, receipts int
	backfilled                           map[string]int // by server and position
	backfillBytes                        int
}

func (u *union) watchBill() *bill {
	b := &bill{backfilled: map[string]int{}}
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if ch := challengeIn(f); ch != nil && ch.Audit != nil {
			b.challenges++
		}
		if to != u.seats[2] {
			return
		}
		switch f := f.(type) {
		case *frame.Segment:
			b.segmentEntries += len(f.Segment.Entries)
		case *frame.Receipts:
			b.receipts += len(f.Receipts)
		case *frame.Backfill:
			b.backfilled[fmt.Sprint(from, " at ", f.From)]++
			b.backfillBytes += frame.Size(f)
		}
	})
	return b
}

func (u *union) awaitBackfill(limit time.Duration) {
	u.t.Helper()
	u.run(3 * time.Second)
	u.await(limit, "nothing is left to audit", func() bool { return u.node(2).Status(0).AuditLag < 2*time.Second && u.view(2).CaughtUp })
}

func TestComebackFetchesNothingTwice(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(u *union, watch func()){
		"after a cut":     func(_ *union, watch func()) { watch() },
		"after a restart": func(u *union, watch func()) { watch(); u.losePower(2, 9) },
		"short of processors": func(u *union, watch func()) {
			watch()
			u.node(2).witness.World = slowWorld{world{u.node(2).Host, u.node(2)}, u}
		},
		"twice over": func(u *union, watch func()) {
			loseAll[*frame.Backfill](u)
			u.run(3 * time.Second)
			u.cutOff(2)
			u.runFarAhead()
			u.intercept = nil
			watch()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.keepBusy()
			u.run(5 * time.Second)
			before := u.head(0).Position + u.head(1).Position
			u.cutOff(2)
			u.runFarAhead()
			u.intercept = nil
			var b *bill
			var missed int
			comeBack(u, func() { b, missed = u.watchBill(), int(u.head(0).Position+u.head(1).Position-before) })
			u.awaitBackfill(5 * promised)
			u.everyMoment = nil
			u.expectHealth()
			for part, times := range b.backfilled {
				if times > 1 {
					t.Errorf("it was fed server %s %d times", part, times)
				}
			}
			if b.challenges > 0 || b.segmentEntries > missed/50 || b.backfillBytes > 40*missed || b.receipts > 100 || u.missed() > 0 {
				t.Errorf("%d entries cost %+v, and %d receipts were given up", missed, *b, u.session.Missed())
			}
		})
	}
}

// What waited when the link failed is a few entries ahead, and a challenge for it is answered first. The witness must
// not take that for progress, and go on to fetch the rest by the feed.
func TestWitnessSkipsAlthoughItWasStuckWhenItWasCutOff(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.keepBusy()
	u.run(5 * time.Second)
	u.cutOff(2)
	u.run(time.Second)
	u.node(2).witness.Compare(new(u.head(1)))
	before := u.head(1).Position
	u.await(promised, "the follower's log has grown", func() bool { return u.head(1).Position > before+frame.FarBehind/2 })
	u.intercept = nil
	u.delay(300*time.Millisecond, func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[1] && to == u.seats[2] && is[*frame.Parcel](f)
	})
	shown := u.watchSegments(u.seats[1], u.seats[2])
	u.awaitBackfill(promised)
	if len(*shown) == 0 || slices.Max(*shown) < before+frame.FarBehind/2 {
		t.Errorf("it was shown segments from %v, and was cut off at %d", *shown, before)
	}
}

func TestShardsThatAreFarBehindCatchUpAFewAtATime(t *testing.T) {
	t.Parallel()
	expectTurns(t, 4, nil)
}

func TestShardsCatchUpOneAtATimeFromPeersWhoseMachinesAreFull(t *testing.T) {
	t.Parallel()
	expectTurns(t, 1, func() float64 { return 1 })
}

// The answers are lost at first, so that no shard's turn ends early.
func expectTurns(t *testing.T, turns int, peersLoad func() float64) {
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Shards = 16 })
	u.put(theKey, truth)
	away := u.node(2)
	for _, n := range u.nodes {
		if n != away {
			n.witness.Load = peersLoad
		}
	}
	u.cutOff(2)
	for range 8 {
		for _, s := range away.shards {
			for _, id := range s.roster.Seats {
				for i := 0; id != u.seats[2] && i < frame.FarAway/4; i++ {
					u.nodes[id].byShard[s.id].logEvent(replica.Install, 0)
				}
			}
		}
		u.run(time.Second)
	}
	u.intercept = nil
	asked := map[charter.Shard]bool{}
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.SegmentAsk); ok && from == u.seats[2] {
			asked[ask.Stream.Shard] = true
		}
		return is[*frame.Segment](f)
	})
	u.await(promised, "it asks", func() bool { return len(asked) > 0 })
	if u.run(2750 * time.Millisecond); len(asked) > turns {
		t.Errorf("%d of %d shards catch up at once", len(asked), len(away.shards))
	}
	u.intercept = nil
	u.awaitBackfill(promised)
	u.expectHealth()
}

// In a slowWorld each of a witness's jobs takes a fifth of a second.
type slowWorld struct {
	world
	u *union
}

func (w slowWorld) Go(payer loop.Payer, job func() func()) {
	doneAt := w.u.now + 200*time.Millisecond
	var wait func() func()
	wait = func() func() {
		if w.u.now < doneAt {
			w.world.Go(payer, wait)
			return nil
		}
		return job()
	}
	w.world.Go(payer, wait)
}

// collude has seat 1 act on all that seat 0 sends, unverified, and certify its checkpoints.
func (u *union) collude() {
	accomplice := u.rogue(1)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] && to == u.seats[1] {
			encoded, _ := frame.Encode(accomplice.Checker, p)
			decoded, err := frame.Decode(accomplice.Checker, from, to, encoded)
			u.must(err)
			for i, item := range decoded.(*frame.Parcel).Items {
				if item.Input != nil {
					accomplice.deliver(0, &witness.Message{Input: item.Input, Values: item.Values, Seal: decoded.(*frame.Parcel).Seal, Index: i})
				}
			}
			return true
		}
		return to == u.seats[1] && (is[*frame.Report](f) || is[*frame.Tip](f) || is[*frame.Receipts](f))
	})
	u.every(TickEvery, func() {
		s := u.shard(0)
		c := s.log.Checkpoints[len(s.log.Checkpoints)-1]
		u.node(0).certified([]evidence.Certificate{evidence.NewCertificate(accomplice.signer, s.stream(), headOf(c), false)})
	})
}

func TestLieOfTwoFirmsInSkippedHistoryIsProvenAfterTheReturn(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(u *union){
		"they feed it":     func(*union) {},
		"they withhold it": loseAll[*frame.Backfill],
		"they feed it falsely": func(u *union) {
			u.observe(func(_, _ charter.ID, f frame.Frame) {
				if f, ok := f.(*frame.Backfill); ok {
					f.Run = f.Run[:len(f.Run)/2]
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.switchOffOutsider()
			away := true
			u.lose(func(from, to charter.ID, _ frame.Frame) bool { return away && (from == u.seats[2] || to == u.seats[2]) })
			u.collude()
			u.keepBusy()
			u.run(15 * time.Second)

			// The lie goes to a client that keeps no receipt, so only the log has it.
			u.denyRecords(0)
			lie, lieEnds := u.head(0).Position, u.now+6*moment
			u.node(0).request(transport.Peer{Member: u.client, Conn: 2}, &frame.Requests{Calls: []frame.Call{{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)}}}})
			u.lose(func(from, to charter.ID, _ frame.Frame) bool {
				return u.now < lieEnds && from == u.seats[0] && to == u.client
			})
			u.run(5 * moment)
			u.node(0).Step = stepHonestly // a Node that has one still shows the log that deviates
			u.runFarAhead()

			shown := u.watchSegments(u.seats[0], u.seats[2])
			hide(u)
			away = false
			if u.awaitProof(0, 2); (*shown)[0] < lie {
				t.Fatalf("the witness did not skip the lie at %d: it was shown segments from %v", lie, *shown)
			}
		})
	}
}

func stepHonestly(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
	return r.Step(state, in)
}

func headOf(c storage.Checkpoint) chain.Head { return chain.Head{Position: c.Position, Hash: c.Hash()} }

func TestLeaderIsNotBlamedForHandingBack(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.shard(0).logEvent(replica.Transfer, 1)
	u.await(patience, "seat 1 leads", func() bool { return u.view(0).Lead == 1 })
	u.await(promised, "seat 0 leads again", func() bool { return u.view(0).Lead == 0 })
	if faults := u.shard(0).peerAt(1).nuisance.faults; faults > 0 {
		t.Errorf("seat 0 holds %d faults against seat 1", faults)
	}
}

func TestSilentLeaderOfABusyShardIsReplacedWithinASecond(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.keepBusy()
	u.run(promised / 2)
	u.cutOff(0)
	began := u.now
	if u.expectTruth(); u.now-began > time.Second {
		t.Errorf("the shard answered after %v", u.now-began)
	}
}

func TestNoCallWaitsOutItsTimeAtALeaderThatIsKnownToBeSilent(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.keepBusy()
	u.run(5 * time.Second)
	u.cutOff(0)
	began := u.now
	u.run(silentAfter + 3*TickEvery)
	if u.expectTruth(); u.now-began > time.Second {
		t.Errorf("the shard answered after %v", u.now-began)
	}
}

func TestFollowerIsRefilledAlthoughItsLeaderWithholdsTheSnapshot(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(2)
	for range 3 {
		u.writeMuch()
	}
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.SnapshotPart](f) }
	u.await(2*patience, "it has caught up", func() bool { return u.view(2).Commit == u.view(0).Commit })
}

// A stand-in loses its disk, and the seat goes home before it is refilled. It is seat 0 of another shard.
func TestBugSeatThatLeavesDuringARefillKeepsItsServerRecovering(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Shards, d.Limits.Absence = 2, charter.Duration(absence) })
	home, spare := u.seats[2], u.outside()
	if u.charter.Seats(1)[0] != spare {
		t.Fatal("the test needs the stand-in to lead the other shard")
	}
	u.writeMuch()
	u.writeMuch()
	disk := u.backup(2)
	delete(u.nodes, home)
	u.expectSeat(2, spare)
	u.run(patience)

	u.lose(func(_, to charter.ID, f frame.Frame) bool { // as if the shard were large
		part, ok := f.(*frame.SnapshotPart)
		return ok && to == spare && part.Shard == 0
	})
	u.start(spare, storage.NewMemory(), 2)
	u.await(promised, "it is being refilled", func() bool { s := u.nodes[spare].byShard[0]; return s != nil && s.snapshot.fetch != nil })
	u.start(home, disk, 2)
	u.expectSeat(2, home)
	u.intercept = nil
	u.await(30*promised, "it is handed back the lead of the other shard", func() bool { return u.nodes[spare].byShard[1].replica.View().Lead == 0 })
}
