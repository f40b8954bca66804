package scenariotest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// In these a rogue repeats something, to restart the wait after which it would be passed over.

// repeatUntil does something once in each period, until what holds.
func (s *scene) repeatUntil(what string, limit, period time.Duration, do func(), holds func() bool) {
	s.Helper()
	next := s.Wall()
	s.await(what, limit, func() bool {
		if !s.Wall().Before(next) {
			next = s.Wall().Add(period)
			do()
		}
		return holds()
	})
}

// expectPutDespite demands that a write is answered while something is done once in each period.
func (s *scene) expectPutDespite(period time.Duration, do func()) {
	s.Helper()
	isServed := false
	s.Call(alice, put("k", "new"), 15*second, func(_ *session.Result, err error) { isServed = err == nil })
	s.repeatUntil("the shard serves", 15*second, period, do, func() bool { return isServed })
}

// A ghost is a process that never ran.
type ghost struct{ chain.Process }

func (g *ghost) renew() {
	binary.BigEndian.PutUint64(g.Incarnation[:], binary.BigEndian.Uint64(g.Incarnation[:])+1)
}

// hauntPings has all of a server's pings name the ghost.
func (g *ghost) hauntPings(from, _ charter.ID, f frame.Frame) frame.Frame {
	ping, ok := f.(*frame.Ping)
	if !ok || from != g.Server {
		return f
	}
	haunted, seal := *ping, *ping.Newest.Seal
	seal.Process, haunted.Newest.Seal = g.Process, &seal
	return &haunted
}

func withoutConsents(_ charter.ID, said epoch.Statement) epoch.Statement {
	if _, is := said.(*closing.Consent); is {
		return nil
	}
	return said
}

func TestAMemberThatOnlyPingsAsNewProcessesIsReplaced(t *testing.T) {
	for _, rogue := range (ids{a, c}) {
		t.Run(fmt.Sprint(rogue), func(t *testing.T) {
			play(t, sim.Setting{Rogue: rogue}, func(s *scene) {
				g := &ghost{chain.Process{Server: rogue}}
				s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
					if _, is := f.(*frame.Statements); is && from == rogue {
						return nil
					}
					return g.hauntPings(from, to, f)
				})
				s.expectPutDespite(5*moment, g.renew)
				s.expectTrusted(b)
			})
		})
	}
}

func TestACandidateThatConsentsOnlyAsGhostsIsPassedOver(t *testing.T) {
	play(t, sim.Setting{Rogue: x}, func(s *scene) {
		g, own := &ghost{chain.Process{Server: x}}, chain.Process{}
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if ping, ok := f.(*frame.Ping); ok && from == x {
				own = ping.Newest.Seal.Process
			}
			return f
		})
		s.Wait(second)
		s.Dictate(withoutConsents)
		s.Kill(c)
		number := s.Epoch().Number
		s.expectPutDespite(5*moment, func() {
			g.renew()
			for _, member := range (ids{a, b}) {
				s.Send(x, member, s.sealedBy(g.Process, &closing.Consent{Number: number + 1}))
				s.Send(x, member, s.sealedBy(own, &closing.Report{Epoch: number}))
			}
		})
	})
}

// Each consent is good while it lasts, but the next comes before the members can have signed.
func TestACandidateThatConsentsAsOneProcessAfterAnotherIsPassedOver(t *testing.T) {
	play(t, sim.Setting{Rogue: x}, func(s *scene) {
		g := &ghost{chain.Process{Server: x}}
		s.Dictate(func(charter.ID, epoch.Statement) epoch.Statement { return nil })
		s.Tamper(g.hauntPings)
		s.SetLatency(0)
		s.SetSyncTime(a, 3*moment)
		s.SetSyncTime(b, 3*moment)
		s.Kill(c)
		number := s.Epoch().Number
		s.expectPutDespite(moment, func() {
			g.renew()
			for _, member := range (ids{a, b}) {
				consent := s.sealedBy(g.Process, &closing.Consent{Number: number + 1})
				s.Send(x, member, &frame.Ping{Charter: s.Charter().Version(), Newest: consent.Parcel.Head()})
				s.Send(x, member, consent)
			}
		})
	})
}

// Beside a stand-in that cannot fill, the leader needs the rogue's results. If it named nobody, the stand-in would complain of it.
func TestAMemberOwesResultsThoughItKeepsSayingThatItIsFull(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if w, ok := f.(*frame.Want); ok && w.Need == frame.NeedRecords {
				return nil
			}
			return f
		})
		s.Kill(c)
		s.await("a stand-in is seated", 5*second, func() bool { return s.isSeated(x) })
		s.put(alice, "k", "new")
		e := s.Epoch()
		s.Dictate(func(_ charter.ID, said epoch.Statement) epoch.Statement {
			if v, ok := said.(*epoch.Vouch); ok {
				return &epoch.Vouch{Epoch: v.Epoch, Point: v.Point, NeedsNonce: v.NeedsNonce}
			}
			return nil
		})
		s.begin(alice, put("k", "newer"))
		report := s.sealedBy(e.Seats[e.Seats.Of(b)], &closing.Report{Epoch: e.Number, Flags: closing.Full})
		s.repeatUntil("the leader complains of it", 3*second, 5*moment, func() { s.Send(b, a, report) }, func() bool {
			return slices.ContainsFunc(s.Node(a).Status().Seats, func(seat frame.SeatStatus) bool { return slices.Contains(seat.Complains, b) })
		})
	})
}

// Before the deadline, the decider's leader has it answer the inquiries that the other shard's members would make if they counted them.
func TestALockEndsThoughItsDeciderHasAnsweredInAdvance(t *testing.T) {
	const awaitedErrand, errandReply, guesses = 1, 2, 20
	play(t, sim.Setting{Shards: 8}, func(s *scene) {
		union, other := s.Charter(), charter.Shard(1)
		for home := union.Home(0); slices.ContainsFunc(new(union.Home(other))[:], func(id charter.ID) bool { return slices.Contains(home[:], id) }); {
			other++
		}
		var txn *reference.Txn
		var decider charter.Shard
		stale, isEarly := map[wire.Hash]frame.Call{}, true
		isKeptBack := func(from, to charter.ID, call frame.Call) bool {
			q := &call.Request
			switch reply, isGuessed := stale[q.Digest()]; {
			case q.Step == nil:
			case from == alice:
				txn, decider = q.Step.Txn, q.Step.Txn.Decider(union)
				return !q.Step.Prepare || q.Step.Shard == decider && len(q.Step.Receipts) > 0
			case isEarly && q.Nonce[4] == errandReply:
				result, _ := reference.ParseResult(q.Step.Receipts[0].Result)
				stale[result.Request] = call
				return true
			case isGuessed:
				s.Send(to, from, &frame.Requests{Calls: []frame.Call{reply}})
				return true
			}
			return false
		}
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if sent, ok := f.(*frame.Requests); ok {
				return &frame.Requests{Calls: slices.DeleteFunc(slices.Clone(sent.Calls), func(call frame.Call) bool { return isKeptBack(from, to, call) })}
			}
			return f
		})
		s.Do(alice, func(c *session.Session) {
			c.StartTxn(session.Txn{Then: []session.Action{
				{Kind: reference.Put, Key: []byte(referencetest.Key(union, 0, "k"))}, {Kind: reference.Put, Key: []byte(referencetest.Key(union, other, "k"))},
			}}, 5*second, func(*session.TxnResult, error) {})
		})
		s.Wait(5 * moment)
		s.forget(alice)

		locked := other - decider
		for _, member := range union.Home(locked) {
			for number := range uint64(guesses) {
				q := txn.Ask(member, decider)
				binary.BigEndian.PutUint32(q.Nonce[:], uint32(locked))
				q.Nonce[4] = awaitedErrand
				binary.BigEndian.PutUint64(q.Nonce[5:], 1+number)
				s.Send(member, union.Home(decider)[0], &frame.Requests{Calls: []frame.Call{{Request: q, Shard: decider}}})
			}
		}
		s.await("the decider has answered, and a key is locked", second, func() bool { return len(stale) == charter.Seats*guesses && s.HasLocks(locked) })
		isEarly = false
		s.await("the lock has ended", 10*second, func() bool { return !s.HasLocks(locked) })
	})
}

// The rogue stops, and tells each of the others of another pair that has failed. Their own pair has too, for a second. So each wishes for another line-up.
func TestTwoMembersCloseThoughTheThirdTellsEachAnotherStory(t *testing.T) {
	for _, cast := range []ids{{c, a, b}, {a, b, c}} {
		for _, complains := range []bool{false, true} {
			t.Run(fmt.Sprint(cast[0], complains), func(t *testing.T) {
				play(t, sim.Setting{Rogue: cast[0]}, func(s *scene) {
					e := s.Epoch()
					s.Dictate(func(charter.ID, epoch.Statement) epoch.Statement { return nil })
					s.Cut(cast[1:2], cast[2:])
					healAt := s.Wall().Add(second)
					s.expectPutDespite(moment, func() {
						if s.Wall().After(healAt) {
							s.Heal()
						}
						for i, to := range cast[1:] {
							story := &closing.Report{Epoch: e.Number, Flags: closing.Full | closing.Stopped | closing.Alone}
							if complains {
								story.Complains = ids{to}
							} else {
								story.Marks = []closing.Mark{{Server: cast[2-i], Epoch: 1 << 60}}
							}
							s.Send(cast[0], to, s.sealedBy(e.Seats[e.Seats.Of(cast[0])], story, &closing.Consent{Number: e.Number + 1}))
						}
					})
				})
			})
		}
	}
}

// Their own pair has a long mark, as one of them has restarted several times. The rogue tells each that it works only with the other.
func TestTwoMembersCloseThoughEachIsToldToLeaveItToTheOther(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		for range 3 {
			s.Kill(b)
			s.await("b has lost its seat", 5*second, func() bool { return !s.isSeated(b) })
			s.Start(b)
			s.awaitHome()
			s.put(alice, "k", "old")
		}
		e := s.Epoch()
		s.Dictate(func(charter.ID, epoch.Statement) epoch.Statement { return nil })
		s.Kill(b)
		s.Start(b)
		s.expectPutDespite(moment, func() {
			for _, to := range (ids{a, b}) {
				story := &closing.Report{Epoch: e.Number, Flags: closing.Full, Marks: []closing.Mark{{Server: to, Epoch: 1 << 60}}}
				s.Send(c, to, s.sealedBy(e.Seats[2], story))
			}
		})
	})
}

// The rogue does no work. Its costly frames hold up both of the others so often that none of their waits has time to run out.
func TestAMemberIsReplacedThoughItKeepsHoldingTheOthersUp(t *testing.T) {
	for _, rogue := range (ids{a, c}) {
		t.Run(fmt.Sprint(rogue), func(t *testing.T) {
			play(t, sim.Setting{Rogue: rogue}, func(s *scene) {
				s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
					if _, is := f.(*frame.Statements); is && from == rogue {
						return nil
					}
					return f
				})
				isServed := false
				s.Call(alice, put("k", "new"), time.Minute, func(_ *session.Result, err error) { isServed = err == nil })
				s.repeatUntil("the shard serves", time.Minute, second/2, func() {
					s.Pause(b, 300*time.Millisecond)
					s.Pause(a+c-rogue, 300*time.Millisecond)
				}, func() bool { return isServed })
			})
		})
	}
}
