package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// W3300 and W3380. Any servers stop, and start in any order with any clocks, while others run on, pause or are cut off.
// A put may be refused, but its revision is above all that were answered before it began. In the end every shard takes puts, though a firm stays down.
func TestNoOutageReordersWrites(t *testing.T) {
	eachStorm(t, 5, func(t *testing.T, seed uint64) {
		s := newOutageStorm(t, seed)
		for range 5 {
			s.upset()
		}
		s.stop(s.all()[:1])
		s.start(s.all()[1:])
		for until := s.Wall().Add(time.Minute); s.putEverywhere() < s.Charter().Shards(); {
			if s.Wall().After(until) {
				t.Fatal("not every shard takes puts")
			}
		}
		if err := s.Failure(); err != nil {
			t.Error(err)
		}
		s.End() // whose oracle judges by the true time
	})
}

type outageStorm struct {
	*scene
	rand     *rand.Rand
	answered uint64 // the highest revision
}

func newOutageStorm(t *testing.T, seed uint64) *outageStorm {
	setting := [...]sim.Setting{{Firms: 8}, {Firms: 4}, {Firms: 4, Servers: 8}, {Firms: 8}, {Firms: 6}}[seed%5]
	setting.Shards = 6
	var opts sim.Options
	if os.Getenv("LEDGERWATCH_STORY") != "" {
		opts.Log = t.Output()
	}
	s := &outageStorm{scene: &scene{T: t, Stage: sim.NewStage(seed, setting, opts)}, rand: rand.New(rand.NewPCG(seed, 3300))}
	s.Wait(3 * second)
	return s
}

func (s *outageStorm) all() ids { return slices.Clone(s.Charter().Servers()) }

func (s *outageStorm) allBut(some ids) ids {
	return slices.DeleteFunc(s.all(), func(id charter.ID) bool { return slices.Contains(some, id) })
}

// side returns the members of a shard, which can serve alone, and at times more.
func (s *outageStorm) side() ids {
	seated := s.EpochOf(charter.Shard(s.rand.IntN(s.Charter().Shards()))).Seats.Servers()
	others := s.allBut(seated[:])
	s.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(seated[:], others[:s.rand.IntN(2)*s.rand.IntN(len(others)+1)]...)
}

func (s *outageStorm) tell(what ...any) { s.Log(s.Wall().Format("04:05.000"), what) }

func (s *outageStorm) stop(some ids) {
	s.tell("down go", some)
	s.Kill(some...)
}

func (s *outageStorm) start(some ids) {
	s.tell("up are", some)
	s.Start(some...)
}

// setClocks sets those of some servers, or of one of them. They stop, as real ones do whose clocks jump.
func (s *outageStorm) setClocks(some ids) {
	by := [...]time.Duration{0, -time.Hour, -time.Hour, -3 * second, 3 * second, time.Hour}[s.rand.IntN(6)]
	if s.stop(some); len(some) > 0 && s.rand.IntN(3) == 0 {
		some = some[:1]
	}
	s.tell("clocks", some, by)
	for _, id := range some {
		s.SetClock(id, by)
	}
}

func (s *outageStorm) upset() {
	switch side := s.side(); s.rand.IntN(7) {
	case 0:
		s.tell("an amendment")
		s.Session(s.Charter().Clients()[0]).Publish(chartertest.Propose(s.Charter(), setTerm("absence", fmt.Sprint(11+s.Charter().Version(), "m"))))
		s.setClocks(s.allBut(side[:s.rand.IntN(3)]))
	case 1:
		s.tell("a cut", side)
		s.Cut(side, s.allBut(side))
		s.setClocks(s.allBut(side))
		s.putFor(3 * second)
	case 2:
		s.tell("pauses", side[:3])
		for _, id := range side[:3] {
			s.Pause(id, 3*second)
		}
		s.setClocks(s.allBut(side[:3]))
	default: // one side is down first and back first, but for up to two that stay
		first := side[s.rand.IntN(3):]
		s.setClocks(first)
		s.putFor(8 * second)
		s.stop(s.allBut(side))
		s.start(first)
		s.putFor(4 * second)
	}
	s.start(s.all())
	s.putFor(4 * second)
	s.Heal()
	s.putFor(time.Duration(s.rand.IntN(4)) * second)
}

func (s *outageStorm) putFor(d time.Duration) {
	for until := s.Wall().Add(d); s.Wall().Before(until); {
		s.putEverywhere()
	}
}

// putEverywhere begins a put on each shard in turn, and returns how many are answered.
func (s *outageStorm) putEverywhere() (answers int) {
	for shard := range charter.Shard(s.Charter().Shards()) {
		before := s.answered
		s.Call(s.Charter().Clients()[s.rand.IntN(2)], put(referencetest.Key(s.Charter(), shard, "k"), "v"), second/2, func(r *session.Result, err error) {
			if err != nil {
				return
			}
			if answers, s.answered = answers+1, max(s.answered, r.Index); r.Index < before && !s.Failed() {
				s.tell("the put on shard", shard)
				s.Errorf("a put's revision is %v before an earlier one's", time.Duration(before-r.Index))
			}
		})
		s.Wait(40 * time.Millisecond)
	}
	return answers
}
