package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// These are the attacks of package model that take too many exact steps for a storm to meet. Package sim shows that each succeeds without its rule.

// A broker is a rogue leader that closes its epoch with b, and seats x. It keeps their signatures, and proposes what and when it likes.
type broker struct {
	*forger
	proposals []*closing.Proposal // one for each successor that b has signed
	consent   chain.Authenticator
}

func (s *scene) broker() *broker {
	r := &broker{forger: s.forger()}
	r.tamper = func(from, _ charter.ID, f frame.Frame) frame.Frame {
		if said, ok := f.(*frame.Statements); ok {
			for i, encoded := range said.Parcel.Statements {
				statement, _ := closing.ParseStatement(encoded) // any other kind is of no use
				r.collect(from, statement, said.Parcel.Authenticator(i))
			}
		}
		return f
	}
	s.Kill(c)
	return r
}

func (r *broker) collect(from charter.ID, said epoch.Statement, by chain.Authenticator) {
	switch said := said.(type) {
	case *closing.Consent:
		if from == x {
			r.consent = by
		}
	case *epoch.Successor:
		if from == b && by.Seal.Synced() && said.Next.Seats.Servers() == [...]charter.ID{a, b, x} {
			own := epochtest.Sign(r.Charter(), r.process, said, true)
			r.proposals = append(r.proposals, &closing.Proposal{Next: said.Next, Backers: [...]closing.Backer{{Closes: true, By: own}, {Closes: true, By: by}, {By: r.consent}}})
		}
	}
}

func (r *broker) awaitProposal(isWanted func(next *epoch.Epoch) bool) *closing.Proposal {
	r.Helper()
	found := -1
	r.await("the follower has signed what the rogue wants", 5*second, func() bool {
		found = slices.IndexFunc(r.proposals, func(p *closing.Proposal) bool { return isWanted(&p.Next) })
		return found >= 0
	})
	return r.proposals[found]
}

// proposeAndVanish demands that the honest servers then serve.
func (r *broker) proposeAndVanish(p *closing.Proposal) {
	r.Helper()
	r.Tamper(nil)
	for _, id := range union.Councillors() {
		r.Send(a, id, &frame.Propose{Proposals: []*closing.Proposal{p}})
	}
	r.Kill(a)
	r.Wait(second)
	r.Start(c)
	r.expect(bob, "k", "new")
}

func TestARogueCannotSeatAProcessThatNeverRan(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		r, invented := s.broker(), epochtest.Process(x, 7)
		s.Dictate(func(_ charter.ID, said epoch.Statement) epoch.Statement {
			switch said := said.(type) {
			case *epoch.Successor:
				return nil
			case *closing.Report:
				if lie := *said; len(lie.Wishes) > 0 {
					lie.Wishes = []epoch.Seats{{lie.Wishes[0][0], lie.Wishes[0][1], invented}}
					return &lie
				}
			}
			return said
		})
		r.proposeAndVanish(r.awaitProposal(func(next *epoch.Epoch) bool { return next.Seats[2] == invented }))
	})
}

func TestACloserKeepsTheLedgerOfEachBaseThatItHasSigned(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		r := s.broker()
		s.Cut(ids{a}, ids{alice, bob})
		r.claim(reference.Point{}, false)
		s.Wait(second)
		var proposals []*closing.Proposal
		for _, value := range []string{"one branch", "another"} {
			base := r.extend(r.vouched[b], 1, reference.NewValue([reference.SaltSize]byte{}, []byte(value)))
			r.claim(base, false)
			proposals = append(proposals, r.awaitProposal(func(next *epoch.Epoch) bool { return next.Base == base }))
		}
		r.proposeAndVanish(proposals[0])
	})
}

func TestARoguesOwnVouchExcusesNoFollower(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		f := s.forger()
		rival := epoch.SignedVouch{Vouch: epoch.Vouch{Epoch: s.Epoch().Number, Point: f.extend(f.vouched[b], 1)}}
		rival.By = epochtest.Sign(s.Charter(), f.process, &rival.Vouch, true)
		f.tamper = drop[*frame.Finals](a, b, c)
		s.put(alice, "k", "acknowledged")
		s.Kill(a)
		isAsked := false
		s.Tamper(func(from, to charter.ID, sent frame.Frame) frame.Frame {
			if w, ok := sent.(*frame.Want); ok && w.Need == frame.NeedExcuse {
				isAsked = true
				s.Send(c, b, &frame.Supply{ID: w.ID, Urgent: w.Urgent, Excuse: &epoch.Excuse{rival, rival}})
				return nil
			}
			return f.see(from, to, sent)
		})
		f.claim(f.extend(rival.Point, 5), true)
		s.await("the follower asks for an excuse", 5*second, func() bool { return isAsked })
		s.Wait(second)
		s.Kill(c)
		s.Tamper(nil)
		s.Start(a)
		s.expect(bob, "k", "acknowledged")
	})
}

// The rogue shows a server that has deleted its copy the epoch in which that sat, and another first entry for it.
func TestAServerThatHasDeletedItsCopyOpensNoOldEpochAgain(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		old := s.must(alice, put("k", "new")).Signed().Epoch
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(c)})
		hasSpareCopy := func() bool {
			return slices.ContainsFunc(s.Node(c).Status().Seats, func(seat frame.SeatStatus) bool { return seat.Epoch > old.Number })
		}
		s.await("the shard has moved", 30*second, hasSpareCopy)
		s.await("the copy is deleted", 30*second, func() bool { return !hasSpareCopy() })
		entry := &reference.Entry{Index: old.Base.Index + 1, Prev: old.Base.Hash, Time: 2, CharterHash: s.Charter().At(0).Hash()}
		vouch := epoch.Vouch{Epoch: old.Number, Point: entry.Point(), NeedsNonce: true}
		sealer := sealing.NewSealer(charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), a)), old.Seats[0].Incarnation, 1<<20)
		lies := []frame.Frame{
			&frame.Decisions{Epochs: []*epoch.Certified{old}},
			&frame.Statements{Parcel: &sealer.Seal(chain.Nonce{1}, [][]byte{vouch.Append(nil)}).Revealed()[0], Entries: []*reference.Entry{entry}},
		}
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if to == c && !slices.Contains(lies, f) {
				return nil
			}
			return f
		})
		for _, lie := range lies {
			s.Send(a, c, lie)
			s.Wait(5 * moment)
		}
		s.Tamper(nil)
		s.Wait(2 * second)
		s.expect(bob, "k", "new")
	})
}

// supplyFrom has the rogue answer a server's wants for receipts and records from another copy, before anyone else is heard.
func (s *scene) supplyFrom(other *store.Copy, victim charter.ID) {
	s.Helper()
	isAsked := false
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		w, ok := f.(*frame.Want)
		switch {
		case !ok || from != victim || w.Need == frame.NeedEntries:
			return f
		case to == s.setting.Rogue:
			isAsked = true
			s.Send(to, from, fetch.Supply(other, w))
		}
		return nil
	})
	s.await("the rogue is asked", 5*second, func() bool { return isAsked })
	s.Wait(5 * second)
	s.Tamper(nil)
}

// falsify returns a copy with the hashes of the rogue's ledger and none of its writes. Its receipt has the rogue's signature three times.
func (s *scene) falsify() *store.Copy {
	genuine, forged := s.openStore(s.Image(a)).Copy(0), s.openStore(disk.NewMemory()).Copy(0)
	if genuine.Floor().Index > 0 { // it was late for the first epoch
		genuine = s.openStore(s.Image(b)).Copy(0)
	}
	receipt, err := ranking.OpenFinal(charter.NewChecker(s.Charter()), genuine.Final().Proof)
	if err != nil {
		s.Fatal(err)
	}
	lie := receipt.Vouches[0]
	for forged.Head() != lie.Point {
		e := *genuine.Entry(forged.Head().Index + 1)
		e.Point() // it remembers its hash
		e.Requests, e.Values = nil, nil
		forged.Append(&e, store.Note{})
		lie.Checkpoint = forged.Run().Checkpoint
	}
	lie.By = epochtest.Sign(s.Charter(), lie.By.Seal.Process, &lie.Vouch, true)
	receipt.Vouches = epoch.Vouches{lie, lie, lie}
	forged.Settle(store.Final{Point: lie.Point, Checkpoint: lie.Checkpoint, Proof: receipt.Append(nil)})
	return forged
}

func TestARogueCannotFillAServerWithFalseRecords(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Wait(15 * second) // for a checkpoint
		forged := s.falsify()
		s.wipe(c)
		s.supplyFrom(forged, c)
		s.Wait(30 * second)
		s.expectWhole()
		s.Kill(b)
		s.expect(bob, "k", "old")
	})
}

func TestARogueCannotFillAServerFromALostBranch(t *testing.T) {
	play(t, sim.Setting{Rogue: a, Retention: 4 * second}, func(s *scene) {
		var abandoned *store.Copy
		s.loseAllSince(func() {
			for range 60 {
				s.put(alice, "k", "lost")
			}
			s.Wait(3 * second)
			abandoned = s.openStore(s.Image(a)).Copy(0)
		})
		s.awaitHome()
		s.put(alice, "later", "kept")
		s.wipe(c)
		s.supplyFrom(abandoned, c)
		s.Wait(30 * second)
		s.expectWhole()
		s.Kill(b)
		s.expect(bob, "k", "old")
	})
}

func TestNoRevisionComesAgainThoughEveryClockHasGoneBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		for _, id := range servers {
			s.SetClock(id, -30*time.Minute)
		}
		s.Wait(3 * second)
		var lost uint64
		s.loseAllSince(func() { lost = s.put(bob, "k", "lost") })
		if again := s.put(alice, "k", "unseen"); again <= lost {
			s.Fatalf("the revision %d follows the lost one, %d", again, lost)
		}
	})
}

// A server that has run on remembers the union's time. If none has, only the recovery's own time is later than the lost write.
func TestNoRevisionComesAgainThoughEveryDiskAndClockHasGoneBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		backup := s.backUp(b)
		s.Wait(time.Minute)
		lost := s.put(bob, "k", "lost")
		s.Kill(servers...)
		for _, id := range servers {
			s.SetClock(id, -30*time.Minute)
		}
		s.wipe(servers...)
		s.StartOn(b, backup)
		s.recoverAsAdvised()
		if again := s.put(alice, "k", "unseen"); again <= lost {
			s.Fatalf("the revision %d follows the lost one, %d", again, lost)
		}
	})
}

// A member with an old copy gets its seat back, and cannot yet fetch what it has missed. Then the other two lose their disks.
func TestAStandInKeepsItsLedgerUntilAnOldCopyHasReachedTheBase(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c) // so that the stand-in has once been relieved by three full members
		s.put(alice, "earlier", "kept")
		s.Start(c)
		s.expectWhole()
		s.Isolate(c)
		missed := s.must(alice, put("k", "new")).Signed().Vouches[0].Point.Index
		s.Wait(3 * second)
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			isMissed := func(e *reference.Entry) bool { return e.Index <= missed }
			if given, ok := f.(*frame.Supply); ok && to != x && (!given.Urgent || slices.ContainsFunc(given.Entries, isMissed)) {
				return nil
			}
			return f
		})
		s.Heal()
		s.Isolate(servers[3:]...)
		s.awaitHome()
		s.Heal()
		s.Wait(5 * second)
		s.wipe(a, b)
		s.Tamper(nil)
		s.Wait(15 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
