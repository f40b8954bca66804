package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// keepWriting puts a new key every two moments, and calls each after it has sent one.
func (s *scene) keepWriting(length time.Duration, written *int, each func()) {
	for range length / (2 * moment) {
		*written++
		s.Call(alice, session.Op{Kind: reference.Put, Key: fmt.Append(nil, "key", *written), Value: []byte("v")}, 10*second, func(*session.Result, error) {})
		s.Wait(2 * moment)
		each()
	}
}

func TestAWatcherWhoseBatchesTakeLongerThanAStepKeepsUp(t *testing.T) {
	play(t, sim.Setting{Shards: 16}, func(s *scene) {
		cursor, err := outcomeOf(s, s.Session(bob).Follow, session.Feed{Span: everything})
		if err != nil {
			s.Fatal(err)
		}
		var written, seen, looks int
		var lags time.Duration
		var dueAt time.Time
		isAsking := false
		s.keepWriting(12*second, &written, func() {
			if isAsking || s.Wall().Before(dueAt) {
				return
			}
			isAsking = true
			s.Session(bob).Changes(cursor, time.Hour, func(b *session.Batch, err error) {
				if err != nil {
					s.Fatal(err)
				}
				cursor.Pass(b)
				seen, looks, lags = seen+len(b.Changes), looks+1, lags+reference.TimeOf(s.Wall()).Sub(reference.Time(b.Through))
				isAsking, dueAt = false, s.Wall().Add(250*time.Millisecond)
			})
		})
		if lag := lags / time.Duration(looks); lag > 250*time.Millisecond || seen < written*9/10 {
			s.Fatalf("it has seen %d changes of %d, and its batches ended %v before they came", seen, written, lag)
		}
	})
}

func TestALateWatcherGetsWhatLiesBeforeALock(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		before := s.expectListing(0, "k=old")
		s.put(alice, "k", "new")
		s.Wait(400 * time.Millisecond)
		lock := uint64(reference.TimeOf(s.Wall()))
		s.Wait(3 * second)
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			switch f := f.(type) {
			case *frame.ClaimsAsk:
				if f.Query.Through > lock {
					return nil
				}
			case *frame.Claims:
				held := *f
				held.Claims = slices.Clone(f.Claims)
				for i := range held.Claims {
					held.Claims[i].Settled = lock
				}
				return &held
			}
			return f
		})
		s.watch(before).expectWithin(8*second, "k=new")
	})
}
