package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// fallAsleep waits until no shard is in use.
func (s *scene) fallAsleep() { s.Wait(14 * second) }

// countEntries counts those that leaders send, until the next tampering.
func (s *scene) countEntries() *int {
	count := new(int)
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if statements, ok := f.(*frame.Statements); ok {
			*count += len(statements.Entries)
		}
		return f
	})
	return count
}

func TestIdleShardsMakeOnlyTheirPulsesThoughTheyAreWatchedAndListed(t *testing.T) {
	const shards = 14
	play(t, sim.Setting{Shards: shards}, func(s *scene) {
		s.fallAsleep()
		sent, w := s.countEntries(), s.watch(0)
		for range 12 {
			s.expectListing(0, "k=old")
			s.Wait(5 * second)
		}
		if entries := *sent / 2; entries < shards/2 || entries > shards+shards/2 {
			s.Errorf("%d shards have made %d entries in a minute", shards, entries)
		}
		s.put(alice, "k", "new")
		w.expectWithin(second/2, "k=new")
	})
}

// A follower answers as soon as it has the receipt, and not at the server's next look at all its shards, 25 ms on.
func TestAListingOfASleepingTagTakesOnlyItsRoundTrips(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		s.fallAsleep()
		fastest := time.Hour
		for range 5 {
			began := s.Wall()
			if _, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: desk}); err != nil {
				s.Fatal(err)
			}
			fastest = min(fastest, s.Wall().Sub(began))
			s.Wait(7 * moment)
		}
		if fastest >= 25*time.Millisecond {
			s.Error("a listing took", fastest)
		}
	})
}

func TestASleepingShardFailsOverAndComesHomeWithNoCall(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.fallAsleep()
		s.Kill(a)
		s.await("it is replaced", 2*second, func() bool { return !s.isSeated(a) })
		s.Wait(20 * second)
		s.Start(a)
		s.await("it is back", 10*second, func() bool { return s.isSeated(a) })
		s.expect(bob, "k", "old")
	})
}

func TestAMemberThatGivesNoWatermarkStopsNoReader(t *testing.T) {
	for _, hiddenFrom := range (ids{a, b}) {
		t.Run(fmt.Sprint(hiddenFrom), func(t *testing.T) {
			play(t, sim.Setting{Shards: 2, Rogue: c}, func(s *scene) {
				s.fallAsleep()
				s.Dictate(func(to charter.ID, said epoch.Statement) epoch.Statement {
					if _, is := said.(*closing.Watermark); is && to == hiddenFrom {
						return nil
					}
					return said
				})
				for range 6 {
					began := s.Wall()
					if s.expectListing(0, "k=old"); s.Wall().Sub(began) > 1500*time.Millisecond {
						s.Fatal("a listing took", s.Wall().Sub(began))
					}
					s.fallAsleep()
				}
			})
		})
	}
}

// The rogue's watermarks are an hour ahead, and then so is that of each epoch that it proposes. A member that took one would take no write until then.
func TestAWatermarkInTheFutureHoldsUpNoWrite(t *testing.T) {
	const anHour = reference.Time(time.Hour)
	for _, liar := range (ids{a, c}) {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			play(t, sim.Setting{Shards: 2, Rogue: liar}, func(s *scene) {
				s.fallAsleep()
				lies := 0
				s.Dictate(func(_ charter.ID, said epoch.Statement) epoch.Statement {
					switch said := said.(type) {
					case *closing.Watermark:
						lie := *said
						lie.Time, lies = lie.Time+anHour, lies+1
						return &lie
					case *closing.Report:
						lie := *said
						lie.Watermark = reference.TimeOf(s.Wall()) + anHour
						return &lie
					}
					return said
				})
				for i := 0; lies == 0 || i < 3; i++ {
					if s.expectListing(0, "k=old"); i == 20 {
						s.Fatal("the rogue has given no watermark")
					}
					s.put(alice, "k", "old")
					s.fallAsleep()
				}
				s.Kill(b)
				s.Wait(5 * second)
				s.Start(b)
				s.awaitHome()
				s.put(alice, "k", "new")
				s.expectListing(0, "k=new")
			})
		})
	}
}

// A rogue leader has kept a write back. After a listing it offers that with an old time, in each way that it can.
func TestNoWriteIsSmuggledBelowAWatermark(t *testing.T) {
	for name, prepare := range map[string]func(*scene) (atClosing bool){
		"as an entry": func(*scene) bool { return false },
		"at a closing": func(s *scene) bool {
			s.Kill(c)
			return true
		},
		"to members that have restarted": func(s *scene) bool {
			s.Kill(b, c)
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Shards: 2, Rogue: a}, func(s *scene) {
				key := referencetest.Key(s.Charter(), 0, "late")
				write := referencetest.NewClient(s.Charter(), "c1", 0).Put(key, "smuggled")
				s.fallAsleep()
				sent := s.countEntries()
				revision := s.expectListing(0, "k=old")
				if *sent > 0 {
					s.Fatal("the listing has not rested on a watermark")
				}
				hasTried := s.Smuggle(&frame.Call{Request: write.Request, Value: write.Beside}, prepare(s))
				s.Start(b)
				s.Wait(6 * second) // in which b has only the rogue to close with
				s.Start(c)
				s.put(alice, "k", "new")
				s.put(alice, referencetest.Key(s.Charter(), 0, "other"), "new")
				s.await("the rogue has tried", 30*second, hasTried)
				s.Wait(5 * second)
				s.Kill(a)
				s.expectListing(revision, "k=old")
				if s.Epoch().Watermark < 1 {
					s.Error("the later epochs have not inherited the watermark")
				}
			})
		})
	}
}

// listAroundAWrite gives the rogue an order, and lists often enough before and after a write that it is asked both times.
func (s *scene) listAroundAWrite(order string) {
	s.Order(order)
	for range 12 {
		s.expectListing(0, "k=old")
	}
	s.put(alice, "later", "new")
	for range 12 {
		s.expectListing(0, "k=old later=new")
	}
}

func TestAClaimThatHidesAWriteBehindAWatermarkIsProven(t *testing.T) {
	for _, liar := range (ids{a, c}) {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			play(t, sim.Setting{Rogue: liar}, func(s *scene) {
				s.listAroundAWrite(rogue.ClaimOldLedger)
				s.await("the lie is proven", 10*second, func() bool { return s.Node(b).Docket().IsExposed(liar) })
				s.expectTrusted(b, a+c-liar, x)
			})
		})
	}
}

// The councillors resume from their old numbers, and only then jump to the wall clocks.
func TestARevisionJustAheadIsNotCalledTheFutureAfterAllHaveRestarted(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		all := slices.Concat(union.Councillors(), servers)
		s.Kill(all...)
		s.Wait(30 * second)
		s.Start(all...)
		for range 60 {
			ahead := session.Range{Span: everything, Revision: uint64(reference.TimeOf(s.Wall().Add(moment / 2)))}
			s.Session(bob).Range(ahead, 10*second, func(_ *session.Listing, err error) {
				if err != nil {
					s.Error(err)
				}
			})
			s.Wait(5 * moment)
		}
		s.Wait(11 * second)
	})
}

// A program gets one key, and reads others at the revision of that answer.
func TestAGetFromASleepingShardGivesARecentRevision(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		idle, busy := referencetest.Key(s.Charter(), 0, "idle"), referencetest.Key(s.Charter(), 1, "busy")
		s.put(alice, idle, "old")
		for _, lull := range []time.Duration{8 * second, 12 * second, 20 * second, 40 * second} {
			s.Wait(lull)
			written := s.put(alice, busy, "new")
			s.Wait(3 * second)
			if at := s.must(bob, get(idle)).Index; at < written {
				s.Errorf("after a lull of %v, a get's revision is %v below a write that ended three seconds before it", lull, time.Duration(written-at))
			}
		}
		for range 100 { // they wake it as it falls asleep, but need no entry of their own
			s.Wait(second / 3)
			if r := s.must(bob, get(idle)); !r.Direct {
				s.Wait(2 * second)
				if !s.must(bob, get(idle)).Direct {
					s.Fatal("gets go through the ledger of a shard that is awake")
				}
			}
		}
	})
}

// The liar names a ledger that is followed by more entries with no write than a proof can hold.
func TestAClaimThatHidesAWriteBehindManyReadsIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Order(rogue.ClaimOldLedger)
		for range 12 {
			s.expectListing(0, "k=old")
		}
		s.Wait(second)
		read := get("k")
		read.Ordered = true
		for range evidence.MaxEntries {
			s.must(bob, read)
		}
		s.put(alice, "later", "new")
		for range 12 {
			s.expectListing(0, "k=old later=new")
		}
		s.await("the lie is proven", 60*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
		s.expectTrusted(b, c, x)
	})
}
