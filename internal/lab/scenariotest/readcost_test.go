package scenariotest

import (
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func numberedKey(i int) []byte { return fmt.Appendf(nil, "n%04d", i) }

// writeMany puts or deletes the first numbered keys. Each one's value is its name.
func (s *scene) writeMany(kind reference.Op, keys int) {
	left := keys
	for i := range keys {
		op := session.Op{Kind: kind, Key: numberedKey(i)}
		if kind == reference.Put {
			op.Value = op.Key
		}
		s.Call(alice, op, 20*second, func(_ *session.Result, err error) {
			if left--; err != nil {
				s.Error(err)
			}
		})
	}
	s.await("all are written", 20*second, func() bool { return left == 0 })
}

func TestAShortPageCrossesManyDeletedKeysInFewRounds(t *testing.T) {
	labtest.Thorough(t)
	const deleted, kept = 600, 3
	play(t, sim.Setting{}, func(s *scene) {
		s.writeMany(reference.Put, deleted+kept)
		s.writeMany(reference.Delete, deleted)
		for _, where := range []string{"in memory", "stored"} {
			rounds := map[uint64]bool{}
			s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
				if ask, ok := f.(*frame.ClaimsAsk); ok {
					rounds[ask.ID] = true
				}
				return f
			})
			page, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: reference.Prefix([]byte("n")), Limit: kept - 1})
			if err != nil || len(page.Records) != kept-1 || !page.More || len(rounds) > 8 {
				s.Fatalf("%s, %d rounds gave %+v and %v", where, len(rounds), page, err)
			}
			for i, r := range page.Records {
				if want := string(numberedKey(deleted + i)); string(r.Key) != want || string(r.Value) != want {
					s.Errorf("%s, record %d is %s=%s", where, i, r.Key, r.Value)
				}
			}
			s.Wait(12 * second) // for a checkpoint
		}
	})
}

func TestWatchersThatShareAWalkGetWhatEachAskedFor(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		after := s.put(alice, "k", "first")
		s.put(alice, "k", "second")
		s.Wait(2 * second)
		for _, previous := range []bool{false, false, true, true, false} {
			cursor := session.Cursor{Feed: session.Feed{Span: everything, After: after, Previous: previous}}
			var changes []session.Change
			for len(changes) == 0 {
				batch, err := outcomeOf(s, s.Session(bob).Changes, cursor)
				if err != nil {
					s.Fatal(err)
				}
				cursor.After, changes = batch.Through, batch.Changes
			}
			if got := changes[0]; len(changes) != 1 || string(got.Value) != "second" || (got.Previous != nil) != previous {
				s.Errorf("a watcher with Previous=%v got %+v", previous, changes)
			}
		}
	})
}

func TestAWatcherThatIsBehindGetsEveryStoredChangeOnce(t *testing.T) {
	const changes = 300 // more than are read together
	play(t, sim.Setting{}, func(s *scene) {
		after := s.put(alice, "k", "before")
		s.writeMany(reference.Put, changes)
		s.Wait(12 * second) // for a checkpoint
		w := s.watch(after)
		s.put(alice, "z", "last")
		s.await("the watcher has caught up", 10*second, func() bool { return slices.Contains(w.seen, "z=last") })
		var want []string
		for i := range changes {
			want = append(want, fmt.Sprintf("%s=%[1]s", numberedKey(i)))
		}
		if got := slices.Sorted(slices.Values(w.seen)); !slices.Equal(got, append(want, "z=last")) {
			s.Errorf("the watcher has seen %q", got)
		}
	})
}
