package scenariotest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// underTimelessRogue has the leader hide that it lacks the time, while puts and dated gets keep coming. It returns the epochs, from the present one on.
func (s *scene) underTimelessRogue(lasts time.Duration, eachStep func()) []epoch.Epoch {
	epochs := []epoch.Epoch{s.Epoch()}
	s.Order("freeze-clock")
	for range lasts / (5 * moment) {
		eachStep()
		for _, op := range []session.Op{put("k", "new"), session.Dated(get("k"))} {
			s.Call(alice, op, 30*second, func(*session.Result, error) {})
			if s.Wait(5 * moment / 2); s.Epoch().Number != epochs[len(epochs)-1].Number {
				epochs = append(epochs, s.Epoch())
			}
		}
	}
	return epochs
}

func TestALeaderWithoutTheTimeLosesItsSeatWithTheLead(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		epochs := s.underTimelessRogue(8*second, func() {})
		if len(epochs) < 2 || epochs[1].Seats.Has(a) {
			s.Errorf("the epochs are %v", epochs)
		}
	}, 2, 3)
}

// Gets go on, so the followers see each other's stalls.
func TestFollowersWhoseDisksStallStillReplaceALeaderWithoutTheTime(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		r := rand.New(rand.NewPCG(s.seed, 1))
		epochs := s.underTimelessRogue(20*second, func() {
			for _, id := range (ids{b, c}) {
				s.SetSyncTime(id, time.Duration(r.ExpFloat64()*float64(10*moment)))
			}
		})
		if !slices.ContainsFunc(epochs, func(e epoch.Epoch) bool { return e.Leader() != a }) {
			s.Error("it still leads")
		}
	}, 2, 3)
}
