package scenariotest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// retardOneShard sets back the clocks of the members in some seats of one of two shards, and returns a key of each shard.
func (s *scene) retardOneShard(seats ...int) (slow, prompt string) {
	for _, seat := range seats {
		s.SetClock(s.Charter().Home(0)[seat], -300*time.Millisecond)
	}
	s.Wait(5 * second)
	return referencetest.Key(s.Charter(), 0, "slow"), referencetest.Key(s.Charter(), 1, "prompt")
}

// misleadOneShard is retardOneShard for all seats, which also take the other clocks to be as slow.
func (s *scene) misleadOneShard() (slow, prompt string) {
	for _, id := range s.Charter().Home(0) {
		s.Mislead(id, 300*time.Millisecond)
	}
	return s.retardOneShard(0, 1, 2)
}

// W2090
func TestAWatchFromAPutsRevisionHasEveryLaterWrite(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		reply, request := s.misleadOneShard()
		cursor, err := outcomeOf(s, s.Session(bob).Follow, session.Feed{Span: reference.Only([]byte(reply)), After: s.put(bob, request, "asked")})
		if err != nil {
			s.Fatal(err)
		}
		s.put(alice, reply, "answered")
		w := &watcher{scene: s, Cursor: cursor}
		w.next()
		w.expectWithin(3*second, reply+"=answered")

		began := s.Wall()
		if s.watch(w.After + uint64(time.Hour)); s.Wall().Sub(began) > second {
			s.Errorf("a watch of the future took %v to begin", s.Wall().Sub(began))
		}
	})
}

// A transaction has the revision of its latest shard, which the others' clocks may not have reached.
func TestAPutFollowsATransactionThatItsShardsClockHasNotReached(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		s.Mislead(s.Charter().Home(0)[0], 100*time.Millisecond)
		s.Wait(2 * second)
		putOn := func(shard charter.Shard) session.Action {
			return session.Action{Kind: reference.Put, Key: []byte(referencetest.Key(s.Charter(), shard, "deal"))}
		}
		answer := s.beginTxn(session.Txn{Then: []session.Action{putOn(0), putOn(1)}})
		s.await("it is prepared", second, func() bool { return s.HasLocks(0) })
		s.await("it is committed", second, func() bool { return !s.HasLocks(0) })
		later, failure := s.beginTxn(session.Txn{Then: []session.Action{putOn(0)}})()
		first, err := answer()
		if err := errors.Join(err, failure); err != nil {
			s.Fatal(err)
		}
		if later.Revision <= first.Revision {
			s.Fatalf("the revision %d follows the transaction's, %d", later.Revision, first.Revision)
		}
	})
}

// H2095
func TestAFeedBesideAKeyNeedsOnlyThatShard(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(s *scene) {
		key, members := referencetest.Key(s.Charter(), 0, "own"), s.Charter().Home(0)
		for _, id := range s.Charter().Home(1) {
			if !slices.Contains(members[:], id) {
				s.Kill(id)
			}
		}
		w := &watcher{scene: s, Cursor: session.Cursor{Feed: session.Feed{Span: everything, Beside: key, After: s.put(alice, key, "v") - 1}}}
		w.next()
		w.expectWithin(3*second, key+"=v")
	})
}
