package server

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// When two disks go back unseen, no server can know of the loss. But a client has been told of what is gone.

// waryUnion is a union whose client keeps high-water marks, as every real one does.
func waryUnion(t *testing.T) *union {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.session.Credulous = false
	u.put(theKey, truth)
	u.writeMuch()
	u.confirm()
	return u
}

// restartWaryClient starts the client again, with what its last run had saved.
func (u *union) restartWaryClient(seed uint64) {
	cfg := u.session.Config
	if saved := u.session.TakeHighWater(); saved != nil {
		cfg.HighWater = saved
	}
	cfg.Host = u.host(u.client, seed)
	var err error
	u.session, err = session.New(cfg)
	u.must(err)
}

// A client's charter file is the founding one, and its store has the rest. Its high-water marks must not tie it to the former.
func TestRestartedClientFindsAShardWhoseSeatsHaveChanged(t *testing.T) {
	u, kept := waryUnion(t), dispute.MemoryStore{}
	u.session.Store = kept
	u.restartWaryClient(10)
	u.amend(u.charter.Waiver(0, [charter.Seats]charter.ID{u.outside(), u.seats[1], u.seats[0]}))
	u.run(promised)
	u.expectTruth()

	u.checkers[u.client] = chain.NewChecker(u.charter)
	u.session.Checker = u.checkers[u.client]
	u.session.Kept = slices.Sorted(maps.Keys(kept))
	u.restartWaryClient(11)
	u.expectTruth()
}

// asAnotherClient runs calls in a session that knows nothing of the union's own.
func (u *union) asAnotherClient(calls func()) {
	own, checker := u.session, u.checkers[u.client]
	u.startClient(uint64(u.now / moment))
	calls()
	u.session, u.checkers[u.client] = own, checker
}

// goBackUnseen has two seats lose what happens meanwhile, while the third is cut off.
func (u *union) goBackUnseen(secondIsEmpty bool, meanwhile func()) {
	u.cutOff(2)
	u.run(patience)
	first, second := u.backup(0), u.backup(1)
	if secondIsEmpty {
		second = storage.NewMemory()
	}
	meanwhile()
	u.start(u.seats[0], first, uint64(u.now))
	u.start(u.seats[1], second, uint64(u.now))
	u.intercept = nil
}

func (u *union) expectGoneBack() {
	u.t.Helper()
	if r, err := u.try(readOfTheKey); err == nil {
		u.t.Fatalf("the client reads %q (found: %t) as of revision %d, after it was told of more", r.Value, r.Found, r.Index)
	} else if !strings.Contains(err.Error(), "gone back") || len(u.session.Rollbacks()) != 1 {
		u.t.Fatalf("the client names %v, and is told: %v", u.session.Rollbacks(), err)
	}
}

func TestBugClientAcceptsAShardThatWentBack(t *testing.T) {
	for name, secondIsEmpty := range map[string]bool{"one old disk and one empty": true, "two old disks": false} {
		t.Run(name, func(t *testing.T) {
			u := waryUnion(t)
			u.goBackUnseen(secondIsEmpty, func() { u.put(theKey, newer); u.writeMuch() })
			u.expectGoneBack()
		})
	}
}

func TestAShardThatWentBackIsRefusedUntilAWaiver(t *testing.T) {
	u := waryUnion(t)
	for round := range uint64(2) { // the first waiver does not excuse the second loss
		u.goBackUnseen(false, func() { u.put(theKey, newer) })
		u.restartWaryClient(10 + round)
		if _, err := u.try(session.Op{Kind: replica.Put, Key: []byte("sent"), Value: []byte("v")}); !errors.Is(err, session.ErrUnknown) {
			t.Fatalf("a write that the shard has applied ends with: %v", err)
		}
		u.asAnotherClient(u.writeMuch)
		u.restartWaryClient(20 + round)
		u.expectGoneBack()
		unsent := session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("unsent")}
		if _, err := u.try(unsent); !errors.Is(err, session.ErrRefused) {
			t.Fatalf("a write that need not be sent ends with: %v", err)
		}

		u.amend(u.newest().Waiver(0, u.seats))
		u.expectTruth()
		u.confirm()
		if list := u.session.Rollbacks(); list != nil {
			t.Fatalf("after the waiver the client still names %v", list)
		}
	}
}

// sayOfPoints has some holders give a finding, whatever they know. They sign no other.
func (u *union) sayOfPoints(finding frame.Finding, servers ...charter.ID) {
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		if answer, ok := f.(*frame.PointAnswer); ok && slices.Contains(servers, from) {
			answer.Finding = finding
		}
		statement, ok := f.(*frame.PointStatement)
		return ok && slices.Contains(servers, statement.Holder)
	})
}

// forgetPointsFor has the holders say for a time that they have no print of any point.
func (u *union) forgetPointsFor(d time.Duration, servers ...charter.ID) {
	before, until := u.intercept, u.now+d
	u.sayOfPoints(frame.Forgotten, servers...)
	forgetful := u.intercept
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if u.now < until {
			return forgetful(from, to, f)
		}
		return before != nil && before(from, to, f)
	}
}

// By the time of the client's next call, the shard's revision is higher than any that it has seen.
func TestOthersWritesDoNotHideThatAShardWentBack(t *testing.T) {
	overwrite := func(u *union) {
		for i := range 20 {
			u.put(theKey, fmt.Sprint("other ", i))
		}
	}
	for name, c := range map[string]struct{ lost, later func(*union) }{
		"a put, and other keys are written": {func(u *union) { u.put(theKey, newer) }, (*union).writeMuch},
		"a delete":                          {func(u *union) { u.do(session.Op{Kind: replica.Delete, Key: []byte(theKey)}) }, (*union).writeMuch},
		"a put that it has only read":       {func(u *union) { u.asAnotherClient(func() { u.put(theKey, newer) }); u.get() }, (*union).writeMuch},
		"its revision goes to another put":  {func(u *union) { u.writeOften("early", 8); u.put(theKey, newer) }, overwrite},
		"the key is written later":          {func(u *union) { u.put(theKey, newer) }, func(u *union) { u.writeMuch(); overwrite(u) }},
	} {
		for way, hinder := range map[string]func(*union){
			"at once": loseAll[*frame.Versions], "once the holders know": func(u *union) { u.forgetPointsFor(patience, u.seats[:]...) },
		} {
			t.Run(name+", "+way, func(t *testing.T) {
				u := waryUnion(t)
				u.goBackUnseen(false, func() { c.lost(u) })
				u.asAnotherClient(func() { c.later(u) })
				hinder(u)
				u.expectGoneBack()
			})
		}
	}
}

func (u *union) writeOften(key string, times int) {
	for range times {
		u.put(key, "v")
	}
}

func TestRestartsAreNotTakenForGoingBack(t *testing.T) {
	u := waryUnion(t)
	for i, meanwhile := range []func(){func() {}, u.writeMuch, func() { u.writeOften(theKey, 5); u.put(theKey, truth) }} {
		u.put(theKey, truth)
		u.asAnotherClient(meanwhile)
		for seat := range replica.NoSeat {
			u.losePower(seat, uint64(10+i))
		}
		u.run(promised / 2)
		began := u.now
		if u.expectTruth(); u.now-began > time.Second {
			t.Fatalf("the first read took %v", u.now-began)
		}
	}
}

func TestAProofExcusesOnlyWhatAForkCanUndo(t *testing.T) {
	t.Run("a write on a branch that is given up", func(t *testing.T) {
		u := waryUnion(t)
		w := u.mirror()
		u.confirm()
		u.part(1, 2)
		u.face(w, u.seats[2])
		u.writeOften(theKey, 3)
		u.face(w, u.client)
		u.session.Start(readOfTheKey, time.Hour, func(r *session.Result, _ error) {
			if !u.session.Disputes().Shunned(u.seats[0]) {
				t.Errorf("before any proof, the client reads %q from the other branch", r.Value)
			}
		})
		u.await(patience, "the client refuses the shard", func() bool { return u.session.Rollbacks() != nil })
		u.intercept = nil
		u.await(promised, "the read is answered", func() bool { return u.session.UnderWay() == 0 })
	})
	t.Run("a confirmed write, and disks that go back long after", func(t *testing.T) {
		u := waryUnion(t)
		u.goBackAfterAProof(func() { u.put(theKey, newer) })
		u.expectGoneBack()
	})
}

// goBackAfterAProof has a write confirmed, and its leader exposed. Both other seats then go back to before the write.
func (u *union) goBackAfterAProof(write func()) {
	old := [...]*storage.Memory{1: u.backup(1), 2: u.backup(2)}
	write()
	u.confirm()
	w := u.mirror()
	u.face(w, u.seats[2])
	u.diverge(w, 1, 2)
	u.expectProof()
	u.switchOff(0)
	proof := u.node(1).disputes.Proof(u.seats[0]).(evidence.Proof)
	u.session.Disputes().Accuse(proof)
	for _, seat := range []replica.Seat{1, 2} {
		u.start(u.seats[seat], old[seat], 9)
		u.node(seat).disputes.Accuse(proof)
	}
}

// Silence says nothing for a shard, and neither does the holders' word that they do not know.
func TestHoldersThatDoNotKnowHideNoLoss(t *testing.T) {
	u := waryUnion(t)
	u.goBackUnseen(false, func() { u.put(theKey, newer) })
	u.asAnotherClient(func() { u.writeMuch(); u.put(theKey, "other") })
	u.sayOfPoints(frame.Forgotten, u.seats[:]...)
	if r, err := u.try(readOfTheKey); err == nil || !strings.Contains(err.Error(), "only a waiver ends this") {
		t.Fatalf("the client reads %+v, and is told: %v", r, err)
	}
	u.intercept = nil
	u.expectGoneBack()
}

func TestALookbackNeedsNoVersions(t *testing.T) {
	u := waryUnion(t)
	u.put(theKey, newer)
	u.asAnotherClient(func() { u.writeOften(theKey, frame.MaxVersions+1) })
	u.restartAllSeats()
	loseAll[*frame.Versions](u)
	u.sayOfPoints(frame.Forgotten, u.seats[2])
	began := u.now
	if u.expectValue("v"); u.now-began > 2*time.Second {
		t.Fatalf("the first read took %v", u.now-began)
	}
}

// inboxUnion is a wary union whose client may write the keys under inbox/, and not read them.
func inboxUnion(t *testing.T) *union {
	u := waryUnion(t)
	u.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "inbox/", Write: []string{charter.Everyone}}}})
	return u
}

func (u *union) expectInboxRefused() {
	u.t.Helper()
	if _, err := u.try(session.Op{Kind: replica.Put, Key: []byte("inbox/second"), Value: []byte("v")}); err == nil {
		u.t.Fatal("the shard has lost the client's write, and takes its next")
	}
	u.expectGoneBack()
}

func TestOthersWritesDoNotHideALossFromAClientThatMayNotRead(t *testing.T) {
	for name, c := range map[string]struct {
		secondIsEmpty bool
		later         func(*union)
	}{
		"the point is still in the logs": {false, func(u *union) { u.writeOften("other", 8) }},
		"it is behind a root":            {false, (*union).writeMuch},
		"one disk is empty":              {true, (*union).writeMuch},
		"its strides have been dropped":  {false, func(u *union) { u.writeMuch(); u.writeMuch(); u.run(promised) }},
	} {
		t.Run(name, func(t *testing.T) {
			u := inboxUnion(t)
			u.goBackUnseen(c.secondIsEmpty, func() { u.put("inbox/first", "v") })
			u.asAnotherClient(func() { c.later(u) })
			u.restartWaryClient(10)
			u.expectInboxRefused()
		})
	}
}

// The client has not seen the lost change itself, or cannot find it in its key's history.
func TestALossIsFoundWithNoHelpFromAKeysHistory(t *testing.T) {
	del := session.Op{Kind: replica.Delete, Key: []byte(theKey)}
	create := session.Op{Kind: replica.Put, Key: []byte("taken"), If: true}
	for name, lost := range map[string]func(*union){
		"it has found a key absent": func(u *union) { u.asAnotherClient(func() { u.do(del) }); u.get() },
		"it has met a conflict":     func(u *union) { u.asAnotherClient(func() { u.put("taken", "v") }); u.do(create) },
		"the versions have expired": func(u *union) { u.put(theKey, newer) },
	} {
		t.Run(name, func(t *testing.T) {
			u := waryUnion(t)
			u.goBackUnseen(false, func() { lost(u) })
			u.asAnotherClient(func() { u.writeMuch(); u.put(theKey, "other") })
			u.observe(func(_, to charter.ID, f frame.Frame) {
				if versions, ok := f.(*frame.Versions); ok && to == u.client {
					versions.Versions = nil
				}
			})
			u.expectGoneBack()
		})
	}
}

func TestOneHoldersWordOnAPointDecidesNothing(t *testing.T) {
	t.Run("it hides no loss, though the others are slow", func(t *testing.T) {
		u := inboxUnion(t)
		u.goBackUnseen(false, func() { u.put("inbox/first", "v") })
		u.asAnotherClient(u.writeMuch)
		u.sayOfPoints(frame.Passes, u.seats[0])
		until := map[charter.ID]time.Duration{u.seats[1]: u.now + time.Second, u.seats[2]: u.now + 2*patience}
		u.lose(func(from, _ charter.ID, f frame.Frame) bool {
			return (is[*frame.PointAnswer](f) || is[*frame.PointStatement](f)) && u.now < until[from]
		})
		u.expectInboxRefused()
	})
	for name, others := range map[string]frame.Finding{"the others remember": frame.Passes, "the others have yet to fetch the print": frame.Forgotten} {
		t.Run("it stops no sound shard, if "+name, func(t *testing.T) {
			u := inboxUnion(t)
			u.put("inbox/first", "v")
			u.asAnotherClient(u.writeMuch)
			u.restartAllSeats()
			u.sayOfPoints(frame.Misses, u.seats[0])
			if others == frame.Forgotten {
				u.forgetPointsFor(patience, u.seats[1:]...)
			}
			u.expectTruth()
		})
	}
}

func (u *union) restartAllSeats() {
	for seat := range replica.NoSeat {
		u.losePower(seat, uint64(u.now))
	}
	u.run(patience)
}

// Every index has its print, at a replica that has installed a snapshot too, and for longer than the versions.
func TestAReplicaKnowsThePointsThatItHasPassed(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.cutOff(2)
	var points []replica.Point
	for u.view(0).Commit < 6*replica.RootEvery {
		u.put("k", "v")
		points = append(points, u.shard(0).replica.Committed())
	}
	u.intercept = nil
	u.await(promised, "seat 2 has caught up", func() bool { return u.view(2).Commit >= points[len(points)-1].Index })
	u.node(0).store.Age(charter.DefaultHistory)
	u.run(promised)
	for seat := range replica.NoSeat {
		for _, point := range points {
			p, other := point.Short(), point.Short()
			other.Print[len(other.Print)-1]++
			if s := u.shard(seat); s.findPoint(p) != frame.Passes || s.findPoint(other) != frame.Misses {
				t.Fatalf("at index %d seat %d finds %d of its own hash, and %d of another", p.Index, seat, s.findPoint(p), s.findPoint(other))
			}
		}
	}
}

// A client never accepts a shard that lacks its own write.

func TestALossIsFoundByAClientThatWasAwayForLongerThanHistory(t *testing.T) {
	u := inboxUnion(t)
	u.goBackUnseen(false, func() { u.put("inbox/first", "v") })
	u.asAnotherClient(u.writeMuch)
	for seat := range replica.NoSeat {
		u.node(seat).store.Age(charter.DefaultHistory)
	}
	u.run(promised)
	u.expectInboxRefused()
}

func TestALossIsFoundAfterTwoRefills(t *testing.T) {
	u := inboxUnion(t)
	u.goBackUnseen(false, func() { u.put("inbox/first", "v") })
	u.asAnotherClient(func() {
		u.writeMuch()
		u.writeMuch()
		for _, seat := range []replica.Seat{1, 2} {
			u.run(patience)
			u.loseDisk(seat, storage.NewMemory(), 9)
		}
	})
	u.expectInboxRefused()
}

// The write is confirmed, so the fork that comes after it excuses nothing.
func TestALossIsFoundAfterASignerIsExposed(t *testing.T) {
	u := inboxUnion(t)
	u.goBackAfterAProof(func() { u.put("inbox/first", "v") })
	u.asAnotherClient(func() { u.writeOften("other", 20) })
	u.expectInboxRefused()
}

func TestALossIsFoundByAClientThatReachesOnlyTheRogue(t *testing.T) {
	u := goBackWithARogue(t)
	loseAll[*frame.PointAnswer](u)
	u.expectGoneBack()
}

func TestALossIsFoundByAClientThatReachedOnlyOneFollower(t *testing.T) {
	u := inboxUnion(t)
	u.goBackUnseen(false, func() {
		u.lose(func(from, to charter.ID, _ frame.Frame) bool {
			return from == u.seats[u.view(0).Lead] && to == u.client
		})
		u.put("inbox/first", "v")
	})
	u.asAnotherClient(u.writeMuch)
	u.expectInboxRefused()
}

// goBackWithARogue has two disks go back behind a confirmed write. A rogue has signed that write, and goes back too, in the same stream.
func goBackWithARogue(t *testing.T) *union {
	u := waryUnion(t)
	w := u.mirror()
	u.confirm()
	u.twins = nil
	old := [...]*storage.Memory{1: u.backup(1), 2: u.backup(2)}
	u.put(theKey, newer)
	u.confirm()
	u.run(time.Second)
	u.nodes[u.seats[0]] = w.Node
	u.start(u.seats[1], old[1], 9)
	u.start(u.seats[2], old[2], 9)
	u.asAnotherClient(u.writeMuch)
	return u
}

func TestALossIsFoundThoughARogueKeepsItsStream(t *testing.T) {
	u := goBackWithARogue(t)
	u.sayOfPoints(frame.Passes, u.seats[0])
	u.expectGoneBack()
}

// One follower has restarted, and the other is cut off.
func TestOneNewSignerHoldsUpNoCallForLong(t *testing.T) {
	for name, c := range map[string]struct {
		hinder func(*union)
		limit  time.Duration
	}{
		"two holders answer": {func(*union) {}, 200 * time.Millisecond},
		"none answers":       {loseAll[*frame.PointAnswer], 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			u := waryUnion(t)
			u.losePower(1, 9)
			u.run(patience)
			u.cutOff(2)
			u.run(time.Second)
			c.hinder(u)
			began := u.now
			if u.expectTruth(); u.now-began > c.limit {
				t.Fatalf("the read took %v", u.now-began)
			}
		})
	}
}

// The leader's replies are lost, so the follower that has acknowledged the write brings it.
func TestALossIsFoundThoughAFollowerBroughtTheLastResult(t *testing.T) {
	for name, lostAnswers := range map[string]time.Duration{"the leader bears it out at once": 0, "it does so later": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			u := inboxUnion(t)
			u.goBackUnseen(false, func() {
				u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.client && is[*frame.Parcel](f) })
				u.put("inbox/first", "v")
				until := u.now + lostAnswers
				u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.PointAnswer](f) && u.now < until })
				u.run(2*lostAnswers + 10*moment)
			})
			u.asAnotherClient(u.writeMuch)
			u.restartWaryClient(10)
			u.expectInboxRefused()
		})
	}
}

// The leader's replies are lost, so the followers bring them. One signs its acknowledgement anew, of a log that never was.
// Its firm has other servers, which can bring that too.
func TestAFollowerCannotHaveAClientRefuseASoundShard(t *testing.T) {
	for forgery, forge := range map[string]func(*replica.Message){
		"a later index": func(m *replica.Message) { m.Index += 1000 },
		"another hash":  func(m *replica.Message) { m.LogHash[0]++ },
	} {
		for bringer, itself := range map[string]bool{"itself": true, "another server": false} {
			t.Run(forgery+", by "+bringer, func(t *testing.T) {
				u, forged := waryUnion(t), 0
				u.lose(func(from, to charter.ID, f frame.Frame) bool {
					relayed, ok := f.(*frame.Relayed)
					if !ok {
						return to == u.client && is[*frame.Parcel](f)
					} else if relayed.Receipt.Ack.Authenticator.Stream.Server != from {
						return true
					}
					relayed.Receipt.Ack = u.signAnew(relayed.Receipt.Ack, forge)
					if forged++; !itself {
						u.deliver(u.outside(), to, f)
					}
					return !itself
				})
				if u.expectTruth(); forged == 0 {
					t.Fatal("no follower has brought the reply")
				}
				u.intercept = nil
				u.run(time.Second)
				u.restartAllSeats()
				u.expectTruth()
			})
		}
	}
}

// signAnew has a follower alter its acknowledgement.
func (u *union) signAnew(ack *evidence.Ack, alter func(*replica.Message)) *evidence.Ack {
	m, err := replica.ParseMessage(ack.Entry)
	u.must(err)
	alter(m)
	entry, a := m.Append(nil), ack.Authenticator
	return &evidence.Ack{Authenticator: u.nodes[a.Stream.Server].signer.Authenticate(a.Stream, a.Position, wire.Hash{}, wire.Sum(entry)), Entry: entry}
}
