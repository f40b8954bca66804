package scenariotest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

var everything = reference.Prefix(nil)

// outcomeOf begins one of a session's readings, and waits for its end.
func outcomeOf[A, R any](s *scene, begin func(A, time.Duration, func(R, error)) func(), what A) (result R, err error) {
	s.Helper()
	hasEnded := false
	begin(what, 10*second, func(r R, failure error) { result, err, hasEnded = r, failure, true })
	s.await("the reading has ended", 11*second, func() bool { return hasEnded })
	return result, err
}

func (s *scene) expectListing(revision uint64, want string) uint64 {
	s.Helper()
	l, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: revision})
	if err != nil {
		s.Fatal(err)
	}
	var got []string
	for _, r := range l.Records {
		got = append(got, fmt.Sprintf("%s=%s", r.Key, r.Value))
	}
	if strings.Join(got, " ") != want {
		s.Fatalf("the listing is %q, and should be %q", got, want)
	}
	return l.Revision
}

// A watcher follows some keys through Bob, until that fails.
type watcher struct {
	*scene
	session.Cursor
	seen []string
	err  error
}

func (s *scene) watch(after uint64) *watcher { return s.watchSpan(everything, after) }

func (s *scene) watchSpan(span reference.Span, after uint64) *watcher {
	cursor, err := outcomeOf(s, s.Session(bob).Follow, session.Feed{Span: span, After: after})
	if err != nil {
		s.Fatal(err)
	}
	w := &watcher{scene: s, Cursor: cursor}
	w.next()
	return w
}

func (w *watcher) next() {
	w.Session(bob).Changes(w.Cursor, time.Hour, func(b *session.Batch, err error) {
		if w.err = err; err != nil {
			return
		}
		for _, c := range b.Changes {
			w.seen = append(w.seen, fmt.Sprintf("%s=%s", c.Key, c.Value))
		}
		w.Pass(b)
		w.next()
	})
}

func (w *watcher) expectWithin(limit time.Duration, want string) {
	w.Helper()
	if !w.Await(limit, func() bool { return strings.Join(w.seen, " ") == want }) {
		w.Fatalf("the watcher has seen %q, and should have seen %q (%v)", w.seen, want, w.err)
	}
}

func TestWhoeverLiesToAReaderIsNotBelievedAndIsProvenGuilty(t *testing.T) {
	for _, lie := range slices.DeleteFunc(rogue.LiesToReaders(), func(b rogue.Behaviour) bool { return b.Ends != rogue.Proven }) {
		for _, liar := range (ids{a, c}) {
			for _, how := range []string{"fresh", "old", "changes"} {
				t.Run(fmt.Sprint(lie.Name, "/", liar, "/", how), func(t *testing.T) {
					play(t, sim.Setting{Rogue: liar}, func(s *scene) {
						then := s.expectListing(0, "k=old")
						s.put(alice, "k", "new")
						s.Wait(11 * second) // so that a checkpoint lies between
						s.Order(lie.Name)
						for tries := 0; !s.Session(bob).Docket().IsExposed(liar) && !s.Node(b).Docket().IsExposed(liar); tries++ {
							switch how {
							case "fresh":
								s.expectListing(0, "k=new")
							case "old":
								s.expectListing(then, "k=old")
							default:
								s.watch(then).expectWithin(3*second, "k=new")
							}
							if s.Wait(5 * moment); tries == 30 {
								s.Fatal("the liar is not exposed")
							}
						}
						s.expectListing(0, "k=new")
						s.expectTrusted(b, a+c-liar, x)
					})
				})
			}
		}
	}
}

func TestAQuietWatchCostsNoTickAndStillHearsAtOnce(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		w, entries := s.watch(0), 0
		s.Wait(2 * second)
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if said, ok := f.(*frame.Statements); ok && to == b {
				entries += len(said.Entries)
			}
			return f
		})
		if s.Wait(10 * second); entries > 11 || reference.TimeOf(s.Wall()).Sub(reference.Time(w.After)) > 1200*time.Millisecond {
			s.Fatalf("in 10 s there were %d entries, and the watch has come to %v", entries, reference.Time(w.After).Wall())
		}
		for i := range 5 {
			w.seen = nil
			s.put(alice, "k", fmt.Sprint(i))
			w.expectWithin(250*time.Millisecond, fmt.Sprint("k=", i))
			s.Wait(second + 11*moment)
		}
	})
}

func TestAWatchAndAnOldRevisionOutliveEveryCopy(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		then, w := s.expectListing(0, "k=old"), s.watch(0)
		for i, id := range (ids{a, b, c}) {
			s.Kill(id)
			s.put(alice, "k", fmt.Sprint(i))
			s.Wait(5 * second)
			s.wipe(id)
			s.awaitHome()
			s.Wait(5 * second)
		}
		w.expectWithin(second, "k=0 k=1 k=2")
		s.watch(1).expectWithin(3*second, "k=old k=0 k=1 k=2")
		s.expectListing(then, "k=old")
	})
}

func TestARecoveryCompactsAllBeforeIt(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		then, w := s.expectListing(0, "k=old"), s.watch(0)
		s.wipe(a, b)
		s.recoverAsAdvised()
		_, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: then})
		if s.Wait(3 * second); !errors.Is(err, session.ErrCompacted) || !errors.Is(w.err, session.ErrCompacted) {
			s.Fatalf("an old listing gives %v, and the watch %v", err, w.err)
		}
		s.expectListing(0, "k=old")
	})
}

func TestARevisionAheadIsAwaitedForASecondOnly(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		ahead := func(d time.Duration) uint64 { return uint64(reference.TimeOf(s.Wall().Add(d))) }
		if _, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: ahead(2 * second)}); !errors.Is(err, session.ErrFutureRev) {
			s.Fatal("two seconds ahead gives", err)
		}
		s.Call(alice, put("k", "meanwhile"), second, func(*session.Result, error) {})
		s.expectListing(ahead(second/2), "k=meanwhile")
	})
}

func TestOneMemberCannotTurnAReaderAway(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		for why := frame.Unable; why <= frame.Stirred+1; why++ {
			s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
				claims, ok := f.(*frame.Claims)
				switch {
				case !ok || from != a:
					return f
				case why > frame.Stirred:
					return nil
				}
				return &frame.Claims{ID: claims.ID, Query: claims.Query, Declines: []frame.Decline{{Why: why}, {Why: why}}}
			})
			w := s.watch(s.expectListing(0, "k=old"))
			s.put(alice, "k", "old")
			w.expectWithin(3*second, "k=old")
		}
	})
}

func TestServersMakeNoClaimAboutWhatAClientMayNotRead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		w := s.watch(0)
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if d, ok := f.(*frame.Decisions); ok && to == bob && len(d.Amendments) > 0 { // so that only the servers know
				return nil
			}
			return f
		})
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "own/", Read: []string{"c1"}, Write: []string{"c1"}}}})
		s.Wait(second)
		s.put(alice, "own/k", "secret")
		if s.Wait(2 * second); len(w.seen) > 0 || !errors.Is(w.err, session.ErrDenied) {
			s.Fatalf("the watch has seen %q, and ended with %v", w.seen, w.err)
		}
	})
}
