package scenariotest

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// expectDirect demands a value by a direct read, whose receipt the verifier takes.
func (s *scene) expectDirect(client charter.ID, key, value string) *session.Result {
	s.Helper()
	r := s.must(client, get(key))
	if !r.Direct || string(r.Value) != value {
		s.Fatalf("%q is %q (directly: %t), and should be %q", key, r.Value, r.Direct, value)
	}
	if v, err := evidence.Judge(s.Charter(), r.Receipt()); err != nil || r.Found && !v.Values[0].Matches(r.Value) {
		s.Fatalf("the verdict on its receipt is %+v: %v", v, err)
	}
	return r
}

// sealAs seals a statement with a member's key, and a number that its Node will not reach.
func (s *scene) sealAs(id charter.ID, said epoch.Statement) *sealing.Parcel {
	e := s.Epoch()
	signer := charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), id))
	s.forged += 2
	return &sealing.NewSealer(signer, e.Seats[e.Seats.Of(id)].Incarnation, 1<<40+s.forged).Seal(chain.Nonce{}, [][]byte{said.Append(nil)}).Parcels[0]
}

func TestAGetNeedsNothingToPassBetweenTheMembers(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		written := s.put(alice, "k", "new")
		s.put(alice, "gone", "soon")
		deleted := s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("gone")}).Index
		s.Cut(servers, servers)
		if r := s.expectDirect(bob, "k", "new"); r.Revision != written || r.Index < written {
			s.Fatalf("the revision %d is read as %d, at %d", written, r.Revision, r.Index)
		}
		if r := s.expectDirect(bob, "gone", ""); r.Found || r.Index < deleted {
			s.Fatalf("after a delete at %d the result is %+v", deleted, r)
		}
		s.expectDirect(bob, "never written", "")
	})
}

func TestGetsShareAReadOnlyIfTheyBeganBeforeItLeft(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var values []string
		begin := func() {
			s.Session(bob).Start(get("k"), 5*second, func(r *session.Result, err error) {
				if err != nil {
					s.Fatal(err)
				}
				values = append(values, string(r.Value))
				clear(r.Value) // it is the caller's own
			})
		}
		var held []*frame.Answers
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			answers, ok := f.(*frame.Answers)
			if !ok {
				return f
			}
			held = append(held, answers)
			return nil
		})
		begin()
		begin()
		s.await("the members have answered", second, func() bool { return len(held) == charter.Seats })
		s.Tamper(nil)
		s.put(alice, "k", "new")
		begin()
		for _, f := range held {
			s.Send(f.Parcel.Seal.Server, bob, f)
		}
		s.await("the gets have ended", second, func() bool { return len(values) == 3 })
		if len(held[0].Shown) != 1 || !slices.Equal(values, []string{"old", "old", "new"}) || s.Session(bob).UnderWay() != 0 {
			s.Fatalf("%d reads were sent at first, and the gets find %q", len(held[0].Shown), values)
		}
	})
}

// holdBack loses the frames of one type from a member to some others, and returns a function that sends them after all.
func holdBack[F frame.Frame](s *scene, from charter.ID, to ...charter.ID) (release func()) {
	var held []func()
	s.Tamper(func(sender, receiver charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(F); !ok || sender != from || !slices.Contains(to, receiver) {
			return f
		}
		held = append(held, func() { s.Send(sender, receiver, f) })
		return nil
	})
	return func() {
		for _, send := range held {
			send()
		}
	}
}

func TestAKeyThatChangesUnderAGetIsStillReadDirectly(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		sendEntries := holdBack[*frame.Statements](s, a, b, c)
		s.begin(alice, put("k", "new"))
		s.Wait(moment)
		askAgain := holdBack[*frame.Answers](s, a, bob)
		var read *session.Result
		s.Call(bob, get("k"), second, func(r *session.Result, _ error) { read = r })
		s.Wait(moment / 2)
		s.Tamper(nil)
		sendEntries()
		s.put(alice, "k", "newer")
		askAgain()
		s.await("the get has a result", second, func() bool { return read != nil })
		if _, err := evidence.Judge(s.Charter(), read.Receipt()); !read.Direct || string(read.Value) != "new" || err != nil {
			s.Fatalf("it finds %q (directly: %t): %v", read.Value, read.Direct, err)
		}
	})
}

// The oracle also tries to convict the follower with its answer.
func TestAnAnswerFromBeforeACheckpointNamesTheOneBefore(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Tamper(drop[*frame.Finals](a, b, c))
		first := s.must(alice, put("k", "first")).Signed().Vouches[0]
		for s.must(alice, put("k", "later")).Signed().Vouches[0].Checkpoint == first.Checkpoint {
			s.Wait(moment)
		}
		answers := keep[*frame.Answers](s)
		read := reference.Request{Op: reference.Get, Client: bob, Key: []byte("k")}
		s.Send(bob, b, &frame.Requests{Calls: []frame.Call{{Epoch: first.Epoch, Direct: true, AsOf: first.Point.Index, Request: read}}})
		s.await("the follower has answered", moment, func() bool { return len(*answers) > 0 })
		said, _ := closing.ParseStatement((*answers)[0].(*frame.Answers).Parcel.Statements[0])
		if v := said.(*epoch.Vouch); v.Checkpoint.Index > v.Point.Index || v.Point.Index > first.Point.Index+1 {
			s.Fatalf("as of entry %d it answers at %d, with the checkpoint %d", first.Point.Index, v.Point.Index, v.Checkpoint.Index)
		}
	})
}

// A1203.
func TestALieIsProvenThoughItsTellerIsAskedAgain(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		s.expectDirect(bob, "k", "old") // which uses up the sample
		sendEntries := holdBack[*frame.Statements](s, a, b)
		s.begin(alice, put("k", "new"))
		hasLied := false
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if answers, ok := f.(*frame.Answers); ok && from == b && !hasLied {
				hasLied = true
				sendEntries()
				lie := s.misanswer(answers, new(frame.Shown))
				lie.Shown[0] = nil
				return lie
			}
			return f
		})
		s.expectDirect(bob, "k", "new")
		s.await("it is proven", 5*second, func() bool { return s.Node(c).Docket().IsExposed(b) })
	})
}

func TestFollowersAreNotAskedForARecordThatTheyHavePassed(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		answers := keep[*frame.Answers](s)
		s.expectDirect(bob, "k", "old")
		var old *frame.Shown
		for _, f := range *answers {
			old = cmp.Or(old, f.(*frame.Answers).Shown[0])
		}
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if answers, ok := f.(*frame.Answers); ok && from == a {
				return s.misanswer(answers, old)
			} else if _, ok := f.(*frame.Finals); ok {
				return nil
			}
			return f
		})
		s.put(alice, "k", "new")
		s.expect(bob, "k", "new")
	})
}

func TestAMemberThatLiesInADirectReadIsProvenWithinFiveSeconds(t *testing.T) {
	for _, lie := range []string{"wrong-value", "false-absent", "stale-read", "invented-snapshot", "lie-then-silent", "lie-then-wipe"} {
		for seat, rogue := range map[string]charter.ID{"leader": a, "follower": c} {
			t.Run(lie+" by a "+seat, func(t *testing.T) {
				play(t, sim.Setting{Rogue: rogue}, func(s *scene) {
					s.Order(lie)
					if lie == "stale-read" {
						s.expectDirect(bob, "k", "old")
					}
					s.put(alice, "k", "new")
					began := s.Wall()
					s.expect(bob, "k", "new")
					s.await("the lie is proven", 5*second-s.Wall().Sub(began), func() bool { return s.Node(b).Docket().IsExposed(rogue) })
					s.expectTrusted(b, x, y)
				})
			})
		}
	}
}

func TestAnAnswerAfterSigningASuccessorIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		late := s.sealAs(c, &s.expectDirect(bob, "k", "old").Signed().Vouches[2].Vouch)
		s.Kill(a)
		s.put(bob, "k", "new")
		s.Send(c, bob, &frame.Answers{Parcel: late, Shown: make([]*frame.Shown, 1)})
		s.await("that is proven", 5*second, func() bool { return s.Node(b).Docket().IsExposed(c) })
	})
}

// erase has some members answer that no key was ever written, under seals of their own making.
func (s *scene) erase(liars ...charter.ID) {
	s.isBeyondPromise = true
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(*frame.Sightings); ok && slices.Contains(liars, to) {
			return nil
		}
		answers, ok := f.(*frame.Answers)
		if !ok || !slices.Contains(liars, from) {
			return f
		}
		return s.misanswer(answers, new(frame.Shown))
	})
}

// misanswer returns a frame with the first of some answers, changed to a record that is said to have a receipt.
func (s *scene) misanswer(f *frame.Answers, shown *frame.Shown) *frame.Answers {
	said, _ := closing.ParseStatement(f.Parcel.Statements[0])
	lie := said.(*epoch.Vouch)
	*lie.Answer = epoch.Answer{Request: lie.Answer.Request, Record: epoch.RecordHash(&shown.Record), Clock: lie.Answer.Clock}
	return &frame.Answers{Parcel: s.sealAs(f.Parcel.Seal.Server, lie), Shown: []*frame.Shown{shown}}
}

func TestTheThirdMemberProvesTwoThatAgreeOnAFalseAnswer(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.erase(a, b)
		s.expect(bob, "k", "old")
		s.await("both are proven", 5*second, func() bool { return s.Node(c).Docket().IsExposed(a) && s.Node(c).Docket().IsExposed(b) })
	})
}

func TestAClientFramesNobodyWithTrueAnswers(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		kept, other := s.expectDirect(bob, "k", "old").Signed(), s.expectDirect(bob, "other", "").Signed()
		signer := charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), bob))
		for range 6 { // by the end that ledger is truncated
			s.put(alice, "k", "new")
			for seat, v := range kept.Vouches {
				peer := kept.Epoch.Seats[(seat+1)%charter.Seats].Server
				for _, read := range []*reference.Request{&other.Request, &kept.Request} {
					s.Send(bob, peer, &frame.Sightings{Statements: []frame.Sighting{{Said: &v.Vouch, By: v.By, Read: read}}})
					s.Wait(5 * moment)
				}
				s.Session(alice).Docket().Deliver(proving.NewReadChallenge(signer, &v, &kept.Request), func([]byte) {})
			}
		}
		s.Wait(20 * second)
		if s.expectTrusted(a, b, c); len(s.Session(alice).Docket().Exhibits()) > 0 {
			s.Fatalf("Alice holds %+v", s.Session(alice).Docket().Exhibits())
		}
	})
}

func TestAMemberThatIgnoresDirectReadsDelaysFewGets(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		s.Tamper(drop[*frame.Answers](c, bob))
		const gets = 1000
		delayed := 0
		for range gets {
			began := s.Wall()
			if s.expect(bob, "k", "old"); s.Wall().Sub(began) > 2*moment {
				delayed++
			}
			s.Wait(moment)
		}
		if delayed > gets/100 {
			s.Fatalf("%d of %d gets were delayed", delayed, gets)
		}
		s.Tamper(nil)
		s.Wait(27 * second)
		s.expect(alice, "k", "old") // which wakes the shard
		s.Wait(3 * second)
		s.expectDirect(bob, "k", "old")
	})
}

func TestNoMemberAnswersAClientThatMayNotRead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "k", Read: []string{union.Called(alice)}}}})
		s.Wait(2 * second)
		answers := keep[*frame.Answers](s)
		if _, err := s.try(bob, get("k"), 5*second); !errors.Is(err, session.ErrDenied) || len(*answers) > 0 {
			s.Fatalf("its get has %d answers, and ends with %v", len(*answers), err)
		}
		s.expectDirect(alice, "k", "old")
	})
}

func TestOldAnswersFitNoLaterRead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		answers := keep[*frame.Answers](s)
		s.expectDirect(bob, "k", "old")
		s.Tamper(drop[*frame.Requests](bob, a, b, c))
		s.put(alice, "k", "new")
		s.Call(bob, get("k"), second, func(r *session.Result, err error) {
			if err == nil {
				s.Errorf("a read that reached nobody finds %q", r.Value)
			}
		})
		for _, f := range *answers {
			s.Send(f.(*frame.Answers).Parcel.Seal.Server, bob, f)
		}
		s.Wait(2 * second)
	})
}

func TestAnswersCountOnlyInTheClientsEpoch(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Decisions); ok && to == bob {
				return nil
			}
			return f
		})
		s.Isolate(c)
		s.put(alice, "k", "new")
		s.Heal()
		s.awaitHome()
		s.Wait(3 * second)
		s.expectNoAnswer(bob, "k")
	})
}

func (s *scene) expectNotRead(key, value string) {
	s.Helper()
	if r, err := s.try(bob, get(key), 5*moment); err == nil && string(r.Value) == value {
		s.Fatalf("%q is read, which is not final", value)
	}
}

func TestBesideAStandInOnlyWhatHasAReceiptIsReadDirectly(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Wait(3 * second)
		if answers := s.expectDirect(bob, "k", "new").Signed().Vouches; answers[1].HasRun() && answers[2].HasRun() {
			s.Fatal("no stand-in has answered")
		}
		s.Tamper(drop[*frame.Statements](s.Epoch().Seats[0].Server, x))
		s.begin(alice, put("k", "hidden"))
		s.Wait(moment)
		s.expectNotRead("k", "hidden")
	})
}

// Either follower may give its side up for the other's first entry alone, and close the epoch there with the rogue.
func TestAWriteOnBothSidesOfAForkIsNotRead(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		end := s.must(alice, put("k", "new")).Signed().Vouches[0]
		s.Cut(ids{b}, ids{c})
		write := referencetest.NewClient(s.Charter(), union.Called(alice), 0).Put("k", "forked")
		for i, follower := range (ids{b, c}) {
			side := referencetest.Ledger{Charter: s.Charter(), Head: end.Point}
			entries := []*reference.Entry{side.Append(reference.Time(2 + i)), side.Append(0, write), side.Append(2)}
			for _, e := range entries[:2+i] { // so that no two answers name one index
				s.Send(a, follower, &frame.Statements{Parcel: s.sealAs(a, &epoch.Vouch{Epoch: end.Epoch, Point: e.Point()}), Entries: []*reference.Entry{e}})
			}
		}
		s.Wait(moment)
		shown := &frame.Shown{Record: s.recordAt(b, "k"), Value: write.Beside}
		if shown.Record != s.recordAt(c, "k") || !shown.Record.Holds(shown.Value) {
			s.Fatal("the followers have not synced one record")
		}
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			answers, ok := f.(*frame.Answers)
			if !ok || from != a {
				return f
			}
			return s.misanswer(answers, shown)
		})
		s.expectNotRead("k", "forked")
	})
}

// recordAt returns a key's record on a server's disk.
func (s *scene) recordAt(id charter.ID, key string) reference.Record {
	synced, err := store.Open(s.Image(id), charter.NewChecker(s.Charter()), 0)
	if err != nil {
		s.Fatal(err)
	}
	for synced.Copy(0).Run() != nil {
	}
	record, _ := synced.Copy(0).Records().Lookup([]byte(key))
	return record
}

func TestDirectReadsThatNobodyAnswersEndOnceAndInTime(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var failures []error
		begin := func(timeout time.Duration) {
			s.Do(bob, func(client *session.Session) {
				for _, key := range []string{"k", "k", "other"} {
					client.Start(get(key), timeout, func(_ *session.Result, err error) { failures = append(failures, err) })
				}
			})
		}
		expectAll := func(kind error) {
			s.Helper()
			if len(failures) != 3 || slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, kind) }) || s.Session(bob).UnderWay() != 0 {
				s.Fatalf("the gets have ended with %v, and %d are under way", failures, s.Session(bob).UnderWay())
			}
			failures = nil
		}
		s.Tamper(drop[*frame.Requests](bob, a, b, c))
		begin(moment)
		s.Wait(2*moment + session.TickEvery)
		expectAll(session.ErrRefused)
		s.Wait(5 * second)
		begin(second)
		s.Wait(moment / 4)
		s.Do(bob, (*session.Session).Abandon)
		s.Wait(2 * second)
		expectAll(session.ErrClosed)
	})
}

// getBare reads a key with no receipt, which the oracle would demand.
func (s *scene) getBare(key string) (got *session.Result) {
	s.Do(bob, func(session *session.Session) {
		op := get(key)
		op.NoReceipt = true
		session.Start(op, 5*second, s.keepResult(&got))
	})
	s.await("the get ends", 6*second, func() bool { return got != nil })
	return got
}

func (s *scene) keepResult(in **session.Result) func(*session.Result, error) {
	return func(r *session.Result, err error) {
		if *in = r; err != nil {
			s.Error(err)
		}
	}
}

func TestABadSealIsInNoReceiptAndIsSoonNoticedWithoutOne(t *testing.T) {
	for name, needsReceipt := range map[string]bool{"with receipts": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: c}, func(s *scene) {
				s.expectDirect(bob, "k", "old")
				if r := s.getBare("k"); !r.Direct || r.Receipt() != nil {
					s.Fatal("a get that wants no receipt is not direct, or gives out seals that nobody has checked")
				}
				s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
					answers, ok := f.(*frame.Answers)
					if !ok || from != c {
						return f
					}
					seal := *answers.Parcel.Seal
					seal.Signature[0]++
					return &frame.Answers{Parcel: &sealing.Parcel{Seal: &seal, Path: answers.Parcel.Path, Statements: answers.Parcel.Statements}, Shown: answers.Shown}
				})
				var r *session.Result
				if needsReceipt {
					r, _ = s.try(bob, get("k"), 5*second)
				} else {
					s.Wait(2 * second)
					r = s.getBare("k")
				}
				if r == nil || r.Direct || string(r.Value) != "old" {
					s.Errorf("the get finds %+v", r)
				}
			})
		})
	}
}

func TestAFalseAnswerIsProvenThoughNoReceiptIsWanted(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.expectDirect(bob, "k", "old")
		s.erase(a, b)
		if r := s.getBare("k"); string(r.Value) != "old" {
			s.Fatalf("the get finds %q", r.Value)
		}
		s.await("both are proven", 5*second, func() bool { return s.Node(c).Docket().IsExposed(a) && s.Node(c).Docket().IsExposed(b) })
	})
}
