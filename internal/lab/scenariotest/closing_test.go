package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A forger is a rogue that gives out a ledger of its own making.
type forger struct {
	*scene
	process chain.Process // the rogue's, in the first epoch
	entries map[reference.Point]*reference.Entry
	vouched map[charter.ID]reference.Point // the last of each server
	signed  map[charter.ID]bool            // a successor
	tamper  sim.Tamper                     // sees the other frames, if it is set

	// The slow server gets only portion entries at a time, each just before it would give up.
	slow     charter.ID
	portion  int
	wanted   *frame.Want
	wantedAt time.Time
}

func (s *scene) forger() *forger {
	f := &forger{scene: s, entries: map[reference.Point]*reference.Entry{}, vouched: map[charter.ID]reference.Point{}, signed: map[charter.ID]bool{}}
	seats := s.Epoch().Seats
	f.process = seats[seats.Of(s.setting.Rogue)]
	s.Tamper(f.see)
	s.put(alice, "k", "new")
	return f
}

func (f *forger) see(from, to charter.ID, sent frame.Frame) frame.Frame {
	if w, ok := sent.(*frame.Want); ok && to == f.setting.Rogue && f.entries[w.To] != nil {
		switch {
		case w.Need == frame.NeedVouch:
			v := epoch.SignedVouch{Vouch: epoch.Vouch{Epoch: f.Epoch().Number, Point: w.To}}
			v.By = epochtest.Sign(f.Charter(), f.process, &v.Vouch, true)
			f.Send(to, from, &frame.Supply{ID: w.ID, Urgent: w.Urgent, Bytes: v.Append(nil)})
		case from == f.slow:
			f.wanted, f.wantedAt = w, f.Wall()
		default:
			f.supply(from, w, frame.MaxEntries)
		}
		return nil
	}
	if _, ok := sent.(*frame.Propose); ok && from == f.setting.Rogue {
		return nil
	}
	if said, ok := sent.(*frame.Statements); ok {
		for _, encoded := range said.Parcel.Statements {
			switch statement, _ := closing.ParseStatement(encoded); statement := statement.(type) {
			case *epoch.Vouch:
				f.vouched[from] = statement.Point
			case *epoch.Successor:
				f.signed[from] = true
			}
		}
	}
	if f.tamper != nil {
		return f.tamper(from, to, sent)
	}
	return sent
}

func (f *forger) supply(asker charter.ID, w *frame.Want, most int) {
	answer := &frame.Supply{ID: w.ID, Urgent: w.Urgent}
	for e, bytes := f.entries[w.To], 0; e != nil && len(answer.Entries) < most && bytes < reference.MaxValues; e = f.entries[e.Before()] {
		answer.Entries, bytes = append(answer.Entries, e), bytes+e.Size()
	}
	f.Send(f.setting.Rogue, asker, answer)
}

// extend invents some valid entries after a point, each with a put of those values, and returns their end.
func (f *forger) extend(end reference.Point, count int, values ...reference.Value) reference.Point {
	requests := make([]reference.Request, len(values))
	for i, v := range values {
		requests[i] = reference.Request{Op: reference.Put, Client: alice, Key: []byte("unsigned")}
		requests[i].SetValue(v)
	}
	for range count {
		e := &reference.Entry{Index: end.Index + 1, Prev: end.Hash, Time: 2, CharterHash: f.Charter().Hash(), Requests: requests, Values: values}
		end, f.entries[e.Point()] = e.Point(), e
	}
	return end
}

// claim has the rogue give an end as its own, and sign successors with that base. It complains of some servers besides, and then wishes for nothing.
func (f *forger) claim(end reference.Point, signs bool, complaints ...charter.ID) {
	number := f.Epoch().Number
	f.Dictate(func(_ charter.ID, said epoch.Statement) epoch.Statement {
		if _, within := said.Within(); within != number {
			return nil
		}
		switch said := said.(type) {
		case *closing.Report:
			lie := *said
			if lie.End, lie.Flags = end, lie.Flags|closing.HasEnd; len(complaints) > 0 {
				lie.Complains, lie.Wishes = complaints, nil
			}
			return &lie
		case *epoch.Successor:
			if lie := *said; signs {
				lie.Next.Base = end
				return &lie
			}
			return nil
		}
		return said
	})
}

// expectService goes on with the slow supply until a write has its answer.
func (f *forger) expectService(limit time.Duration) {
	f.Helper()
	isServed := false
	f.Call(bob, put("k", "newer"), limit, func(_ *session.Result, err error) { isServed = err == nil })
	f.await("the shard serves", limit, func() bool {
		if w := f.wanted; w != nil && f.Wall().Sub(f.wantedAt) > 20*moment {
			f.wanted = nil
			f.supply(f.slow, w, f.portion)
		}
		return isServed
	})
}

// begin makes a call, and waits only until it has got to the followers.
func (s *scene) begin(client charter.ID, op session.Op) {
	s.Call(client, op, 30*second, func(*session.Result, error) {})
	s.Wait(moment)
}

func both(first, then sim.Tamper) sim.Tamper {
	return func(from, to charter.ID, f frame.Frame) frame.Frame { return then(from, to, first(from, to, f)) }
}

// holdEntries keeps back those that are sent to a follower.
func holdEntries(follower charter.ID, held *[]frame.Frame) sim.Tamper {
	return func(_, to charter.ID, f frame.Frame) frame.Frame {
		if said, ok := f.(*frame.Statements); ok && to == follower && len(said.Entries) > 0 {
			*held = append(*held, f)
			return nil
		}
		return f
	}
}

func TestARogueCannotBindARestartedMemberToARivalLedger(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		f := s.forger()
		s.Kill(b)
		f.claim(f.extend(f.vouched[b], 5), false, a, b)
		s.begin(alice, put("under way", "1"))
		s.Start(b)
		f.expectService(10 * second)
	})
}

func TestARogueCannotMakeAFollowerShunItsHonestLeader(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		f, late := s.forger(), new([]frame.Frame)
		f.tamper = both(holdEntries(b, late), drop[*frame.Supply](a, b))
		s.Cut(ids{a}, ids{c})
		s.begin(alice, put("under way", "1"))
		s.begin(bob, put("under way", "2"))
		f.claim(f.extend(f.vouched[b], 1), false)
		s.await("the follower has taken the rogue's entry", 5*second, func() bool { return f.signed[b] })
		f.tamper = nil
		for _, entry := range slices.Clone(*late) {
			s.Send(a, b, entry)
		}
		s.Isolate(c)
		f.expectService(10 * second)
		s.expectTrusted(a, b)
	})
}

func TestASlowRogueKeepsNoCloserFromTheThirdMembersLedger(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		f := s.forger()
		f.slow, f.portion, f.tamper = b, frame.MaxEntries, holdEntries(b, new([]frame.Frame))
		s.begin(alice, put("under way", "1"))
		end := f.extend(f.vouched[b], 15*frame.MaxEntries)
		f.claim(end, false)
		s.Kill(c)
		s.await("the follower asks for the rogue's ledger", 5*second, func() bool { return f.wanted != nil })
		f.claim(end, false, b, c)
		s.Start(c)
		f.expectService(3 * second)
	})
}

func TestASlowRogueKeepsNoStandInFromTheBase(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		f := s.forger()
		f.slow, f.portion, f.tamper = x, 1, both(drop[*frame.Supply](b, x), holdEntries(b, new([]frame.Frame)))
		s.Kill(c)
		f.claim(f.extend(f.vouched[a], 1000), true)
		s.await("the stand-in asks the rogue for the base", 5*second, func() bool { return f.wanted != nil })
		f.tamper = nil
		f.expectService(10 * second)
	})
}

// By the time the stand-in is back, the last full member has dropped the only state root for which that has a receipt.
func TestAStandInFillsThoughItHasMissedTheLastReceipt(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Wait(3 * second)
		s.Tamper(drop[*frame.Finals](a, x))
		s.Wait(3 * second / 2)
		s.Kill(a, x)
		s.Wait(5 * second)
		s.Start(x)
		s.expect(bob, "k", "new")
	})
}

// A follower's disk goes back by so little that no seal shows it. The rogue, which has gone back on purpose, offers a longer ledger without the last write.
func TestARogueCannotOutbidTheThirdMemberAtAnOldDisk(t *testing.T) {
	t.Parallel()
	for name, cast := range map[string]ids{"it follows": {c, b, a}, "it leads": {a, b, c}, "the old disk leads": {b, a, c}} {
		liar, victim, third := cast[0], cast[1], cast[2]
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: liar}, func(s *scene) {
				f := s.forger()
				liars, victims, end := s.Image(liar), s.Image(victim), f.extend(f.vouched[victim], 5)
				s.put(alice, "k", "acknowledged")
				f.tamper = hideSeals(liar, victim)
				s.Cut(ids{liar}, ids{third})
				s.Cut(ids{third}, union.Councillors()) // so that it is not the first to close the epoch
				s.Kill(victim)
				s.StartOn(liar, liars)
				f.claim(end, true)
				s.Wait(3 * second)
				s.StartOn(victim, victims)
				s.Wait(second)
				s.Heal()
				s.forget(bob)
				s.expect(bob, "k", "acknowledged")
			})
		})
	}
}

// The third member is a stand-in that cannot fill yet. So no line-up will do until the rogue chooses to return.
func TestARogueCannotRunOutTheWaitForTheThirdMembersLedger(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Wait(second)
		imageA, imageB := s.Image(a), s.Image(b)
		s.put(alice, "k", "acknowledged")
		s.Tamper(both(hideSeals(a, b), drop[*frame.Want](x, b)))
		s.Cut(ids{a}, ids{x})
		s.Kill(a)
		s.StartOn(b, imageB)
		s.Wait(3 * second)
		s.Tamper(both(both(hideSeals(a), drop[*frame.Want](x, b)), drop[*frame.Supply](x, b))) // for a moment, as the rogue is nearer
		s.StartOn(a, imageA)
		s.Wait(second)
		s.Tamper(nil)
		s.Heal()
		s.forget(bob)
		s.expect(bob, "k", "acknowledged")
	})
}

// The followers meet again only when they would have dropped, from their logs, the vouches that show the fork.
func TestLongAForkIsLeftBehindAfterALongCut(t *testing.T) {
	labtest.Long(t)
	play(t, sim.Setting{Rogue: a, Retention: second}, func(s *scene) {
		s.Cut(ids{b}, ids{c})
		s.Order("fork")
		s.begin(alice, put("under way", "1"))
		s.Kill(a)
		s.Wait(11 * time.Minute)
		s.Heal()
		s.expect(bob, "k", "old")
	})
}

// The rogue pads one base with as much as a closer takes. In the next epoch only one follower hears that all this has a receipt.
func TestLongARogueCannotLeaveAFollowerTooLongATail(t *testing.T) {
	labtest.Long(t)
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		f, number := s.forger(), s.Epoch().Number
		s.Kill(c)
		padded := f.extend(f.vouched[a], 95, reference.NewValue([reference.SaltSize]byte{}, make([]byte, reference.MaxValue)))
		f.claim(padded, true)
		f.tamper = holdEntries(b, new([]frame.Frame))
		s.await("the padded base is certified", 5*second, func() bool { return s.Epoch().Number > number })
		f.tamper = drop[*frame.Finals](a, b)
		s.Order(rogue.Honest)
		s.Wait(5 * moment)
		f.tamper = both(f.tamper, holdEntries(b, new([]frame.Frame)))
		s.begin(alice, put("under way", string(make([]byte, reference.MaxValue))))
		s.Isolate(a)
		s.expect(bob, "k", "new")
	})
}

func TestAMemberWhoseClockHasGoneBackStillCloses(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Isolate(b)
		s.begin(alice, put("under way", "1"))
		s.Kill(a, b, c)
		s.Heal()
		s.SetClock(b, -24*time.Hour)
		s.Start(b, c)
		s.put(bob, "k", "new")
	})
}

// H805. Had b vouched for the rogue's time, c could sign no base with it until that time had come.
func TestAFollowerWhoseClockIsAheadTakesNoSuchTimeFromARogue(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Tamper(drop[*frame.Statements](a, x, y)) // so that b is not replaced first
		s.Order("heavy-offers")
		s.begin(alice, put("under way", "1"))
		s.SetClock(b, 2*time.Hour)
		s.Wait(10 * moment)
		s.Kill(a)
		s.SetClock(b, 0)
		s.put(bob, "k", "new")
	})
}
