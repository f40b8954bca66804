package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// In these a rogue leader has one follower take what the other refuses, and then goes for good.

// markOnly has the leader give a watermark to one follower only.
func (s *scene) markOnly(follower charter.ID) {
	s.fallAsleep()
	given := false
	s.Dictate(func(to charter.ID, said epoch.Statement) epoch.Statement {
		if _, is := said.(*closing.Watermark); is && to != follower {
			return nil
		} else if is {
			given = true
		}
		return said
	})
	if s.expectListing(0, "k=old"); !given {
		s.Fatal("the leader has given no watermark")
	}
}

func (s *scene) expectFollowersToClose() {
	s.Helper()
	s.Kill(a)
	s.Heal()
	s.await("the followers have closed", 30*second, func() bool { return !s.isSeated(a) })
	s.put(alice, referencetest.Key(s.Charter(), 0, "after"), "new")
	s.expectTrusted(b, c)
}

func TestFollowersCloseThoughOneHasAWriteBelowTheOthersWatermark(t *testing.T) {
	for name, restarts := range map[string]ids{"none restarts": nil, "the holder restarts": {b}, "the other restarts": {c}, "both restart": {b, c}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Shards: 2, Rogue: a}, func(s *scene) {
				s.markOnly(c)
				s.Cut(ids{b}, ids{c})
				var write *frame.Call
				s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
					if sent, ok := f.(*frame.Requests); ok && from == alice && write == nil {
						write = new(sent.Calls[0])
						return nil
					}
					return f
				})
				s.begin(alice, put(referencetest.Key(s.Charter(), 0, "late"), "smuggled"))
				hasTried := s.Smuggle(write, false)
				s.begin(bob, put(referencetest.Key(s.Charter(), 0, "other"), "new"))
				s.await("the rogue has tried", second, hasTried)
				s.Wait(moment)
				s.Isolate(a)
				s.Kill(restarts...)
				s.Start(restarts...)
				s.expectFollowersToClose()
			})
		})
	}
}

// bindRestarted has b restart, and take the end of an invented ledger from the leader. It has vouched for none of that.
func (f *forger) bindRestarted(end reference.Point) {
	f.Cut(ids{b}, ids{c})
	f.Cut(ids{a}, ids{c})
	f.Kill(b)
	f.claim(end, false)
	f.Start(b)
	f.await("the follower has taken the leader's ledger", 20*second, func() bool { return f.signed[b] })
}

func TestFollowersCloseThoughOneHasRestartedAndTakenAWriteBelowTheOthersWatermark(t *testing.T) {
	play(t, sim.Setting{Shards: 2, Rogue: a}, func(s *scene) {
		s.markOnly(c)
		f := s.forger()
		s.put(alice, referencetest.Key(s.Charter(), 0, "other"), "new")
		end := f.vouched[b]
		s.Wait(moment)
		f.bindRestarted(f.extend(end, 5, make(reference.Value, reference.SaltSize+1)))
		s.expectFollowersToClose()
	})
}

// The leader keeps receipts from c, so the same ledger is heavier beyond its last one than beyond b's. That ends when c fetches b's receipt.
func TestFollowersCloseThoughOneHasRestartedAndTakenALedgerTooHeavyForTheOther(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		f := s.forger()
		s.Wait(2 * second)
		f.tamper = drop[*frame.Finals](a, c)
		for range 5 {
			s.put(alice, "large", string(make([]byte, reference.MaxValue)))
		}
		s.Wait(second + moment)
		value := make(reference.Value, reference.MaxValue)
		f.bindRestarted(f.extend(f.vouched[b], 31, value, value, value))
		f.tamper = nil
		s.expectFollowersToClose()
	})
}

// A member that has restarted does not ask under which rules an entry runs. One that has not does.
func TestFollowersCloseThoughOneHasRestartedAndTakenAWriteUnderOlderRules(t *testing.T) {
	playBeforeUpgrade(t, a, func(s *scene) {
		f := &forger{scene: s, process: s.Epoch().Seats[0], entries: map[reference.Point]*reference.Entry{}, vouched: map[charter.ID]reference.Point{}, signed: map[charter.ID]bool{}}
		s.Tamper(f.see)
		s.await("the leader has made an entry", 2*time.Minute, func() bool { return f.vouched[b].Index > 0 })
		s.Wait(moment)
		f.bindRestarted(f.extend(f.vouched[b], 1, make(reference.Value, reference.SaltSize+1)))
		s.Kill(a)
		s.amend(setTerm("rules", "5"))
		s.Heal()
		s.await("the followers have closed", 30*second, func() bool { return !s.isSeated(a) })
		s.put(alice, "k", "new")
		s.expectTrusted(b, c)
	})
}

// All three have given a watermark. The rogue then offers a write below it, with its own vouch, to the one member that it can close with.
func TestNoRogueCloserHasAWatermarkWaived(t *testing.T) {
	for name, cast := range map[string]ids{"it leads": {a, c}, "it follows": {c, a}} {
		for _, restarts := range []ids{nil, {b}} {
			t.Run(fmt.Sprint(name, restarts), func(t *testing.T) {
				play(t, sim.Setting{Shards: 2, Rogue: cast[0]}, func(s *scene) {
					s.fallAsleep()
					s.expectListing(0, "k=old")
					f := s.forger()
					s.put(alice, referencetest.Key(s.Charter(), 0, "other"), "new")
					end := f.extend(f.vouched[b], 5, make(reference.Value, reference.SaltSize+1))
					f.claim(end, true)
					s.Kill(cast[1])
					s.Kill(restarts...)
					s.Start(restarts...)
					if s.Wait(6 * second); f.signed[b] {
						s.Fatal("the follower has signed a base with that write")
					}
					s.Tamper(nil)
					s.Start(cast[1])
					s.Kill(cast[0])
					s.put(alice, referencetest.Key(s.Charter(), 0, "after"), "new")
				})
			})
		}
	}
}

// The leader and a follower collude, so the last member's own watermark is waived. One that the epoch has inherited still binds,
// since readers have relied on that under other members.
func TestNoCloserHasAnInheritedWatermarkWaived(t *testing.T) {
	for name, isInherited := range map[string]bool{"inherited": true, "its own": false} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Shards: 2, Rogue: c}, func(s *scene) {
				s.isBeyondPromise = true
				s.fallAsleep()
				s.expectListing(0, "k=old")
				if isInherited {
					s.Kill(b)
					s.await("b is replaced", 5*second, func() bool { return !s.isSeated(b) })
					s.Start(b)
					s.awaitHome()
				}
				f := s.forger()
				f.process = s.Epoch().Seats[0]
				s.put(alice, referencetest.Key(s.Charter(), 0, "other"), "new")
				clear(f.signed)
				f.claim(f.extend(f.vouched[b], 5, make(reference.Value, reference.SaltSize+1)), true)
				s.Kill(a)
				if s.Wait(6 * second); f.signed[b] == isInherited {
					s.Errorf("that the follower has signed a base with that write is %t", f.signed[b])
				}
			})
		})
	}
}
