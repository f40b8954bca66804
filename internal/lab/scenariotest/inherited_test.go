package scenariotest

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// startTimeBehindAWrite founds a successor whose time starts below the revision of an answered write, which it returns.
func (s *scene) startTimeBehindAWrite(by time.Duration) (revision uint64) {
	setClocks := func(ahead time.Duration) {
		for _, id := range servers {
			s.SetClock(id, ahead)
		}
	}
	setClocks(by)
	s.Wait(8 * second)
	revision = s.put(alice, "k", "new")
	s.Kill(servers...)
	setClocks(0)
	disks := map[charter.ID]*disk.Memory{}
	for _, id := range servers {
		disks[id] = s.Image(id)
	}
	successor := s.successorAt(s.Charter(), s.successorsBase(disks[a], disks[b], disks[c]))
	s.Found(successor)
	for _, id := range servers {
		s.adopt(successor, disks[id])
		s.StartOn(id, disks[id])
	}
	return revision
}

// The listing begins while the shard is ahead, and no member sees it until it no longer is.
func TestASnapshotMissesNoWriteOfAShardThatWasAhead(t *testing.T) {
	for _, ahead := range []time.Duration{4 * second, 7 * second} {
		t.Run(ahead.String(), func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				written := s.startTimeBehindAWrite(ahead)
				for _, id := range servers {
					s.Pause(id, ahead+second)
				}
				if listed := s.expectListing(0, "k=new"); listed < written {
					s.Errorf("the listing is %v before an answered write", time.Duration(written-listed))
				}
			})
		})
	}
}

func TestAShardThatIsAheadWaitsForTheTimeAndSaysSo(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		written := s.startTimeBehindAWrite(time.Minute)
		for range 2 {
			s.Wait(5 * second)
			if l, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything}); !errors.Is(err, session.ErrRefused) {
				s.Fatalf("a listing gives %+v, %v", l, err)
			}
			if _, err := s.try(alice, put("other", "early"), 2*second); err == nil {
				s.Fatal("a put is answered")
			}
			for _, v := range s.status().Servers {
				if s.isSeated(v.ID) && v.ShardAhead < 10*second {
					s.Errorf("%s says that its shards are %v ahead", v.Name, v.ShardAhead)
				}
			}
			s.Kill(servers...)
			s.Start(servers...)
		}
		s.Wait(30 * second)
		s.expectListing(0, "k=new")
		if later := s.put(alice, "k", "newer"); later <= written {
			s.Errorf("a write is %v before an answered one", time.Duration(written-later))
		}
	})
}
