package scenariotest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// A scarce union's four servers are so slow that together they answer about scarceCapacity calls a second.
type scarce struct {
	*testing.T
	*sim.Stage
	draw *rand.Rand
}

const slowness, scarceCapacity, scarceTimeout = 20, 2100, 5 * second

func newScarce(t *testing.T) *scarce {
	s := &scarce{t, sim.NewStage(1, sim.Setting{Firms: 4, Shards: 16}, storyOf(t)), rand.New(rand.NewPCG(1, 1))}
	s.Wait(3 * second)
	s.slowDown(1)
	for _, id := range s.Charter().Clients() {
		s.SetSlowness(id, 0) // so that calls which begin together share frames
	}
	return s
}

func (s *scarce) slowDown(times float64) {
	for _, id := range s.Charter().Servers() {
		s.SetSlowness(id, times*slowness)
	}
}

// A stream is one client's calls at some rate, and what has come of them. Four in five are gets.
type stream struct {
	client            string
	rate              int
	answered, refused []time.Duration // how long each took
	answeredInTime    int             // before the offer ended
	failed            []error         // in any other way
	gets, direct      int
}

// offer runs some streams for a while. Their last calls may end later.
func (s *scarce) offer(d time.Duration, streams ...*stream) {
	const step = 5 * time.Millisecond
	end := s.Wall().Add(d)
	for i := range int(d / step) {
		for _, m := range streams {
			n := m.rate*(i+1)/int(second/step) - m.rate*i/int(second/step)
			for range n {
				s.start(m, end)
			}
		}
		s.Wait(step)
	}
}

func (s *scarce) start(m *stream, end time.Time) {
	key, isGet, began := fmt.Sprint(m.client, "/", s.draw.IntN(1+s.draw.IntN(200))), s.draw.IntN(5) > 0, s.Wall()
	op := put(key, fmt.Sprint(s.draw.Uint64()))
	if isGet {
		op = get(key)
	}
	s.Call(s.Charter().Named(m.client).ID, op, scarceTimeout, func(r *session.Result, err error) {
		took := s.Wall().Sub(began)
		switch {
		case errors.Is(err, session.ErrOverloaded):
			m.refused = append(m.refused, took)
		case err != nil:
			m.failed = append(m.failed, err)
		default:
			m.answered = append(m.answered, took)
			m.answeredInTime, m.gets, m.direct = m.answeredInTime+count(s.Wall().Before(end)), m.gets+count(isGet), m.direct+count(r.Direct)
		}
	})
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

func percentile(took []time.Duration, percent int) time.Duration {
	if slices.Sort(took); len(took) == 0 {
		return 0
	}
	return took[(len(took)-1)*percent/100].Round(time.Millisecond)
}

func (m *stream) String() string {
	return fmt.Sprintf("of %d a second, %d were answered (median %v, p99 %v), %d of %d gets directly; %d were refused (p99 %v, at worst %v), and %d failed %v",
		m.rate, len(m.answered), percentile(m.answered, 50), percentile(m.answered, 99), m.direct, m.gets,
		len(m.refused), percentile(m.refused, 99), percentile(m.refused, 100), len(m.failed), m.failed[:min(1, len(m.failed))])
}

// floodAndRecover has Alice offer more than the union can answer, beside Bob's few calls, and then go back to two thirds of its capacity.
func (s *scarce) floodAndRecover(rate int, times float64) (flood *stream) {
	s.offer(second, &stream{client: "c1", rate: scarceCapacity * 2 / 3})
	s.slowDown(times)
	const lasts = 8
	flood, other := &stream{client: "c1", rate: rate}, &stream{client: "c2", rate: 20}
	s.offer(lasts*second, flood, other)
	s.slowDown(1)
	s.offer(2*second, &stream{client: "c1", rate: scarceCapacity * 2 / 3})
	after := &stream{client: "c1", rate: scarceCapacity * 2 / 3}
	s.offer(second, after)
	s.Wait(second)
	s.Logf("the flood: %v\nthe other firm: %v\nafterwards: %v", flood, other, after)

	if can := lasts * scarceCapacity / times; float64(flood.answeredInTime) < 0.9*can || len(flood.failed) > 0 || flood.direct < flood.gets*9/10 {
		s.Errorf("the union can answer %.0f, and has answered %d", can, flood.answeredInTime)
	}
	if len(other.answered) != lasts*other.rate || percentile(other.answered, 100) > second {
		s.Error("the other firm has paid for the flood")
	}
	if len(after.answered) != after.rate || percentile(after.answered, 99) > 300*time.Millisecond {
		s.Error("service is not normal 2 s after the end")
	}
	for shard := range charter.Shard(s.Charter().Shards()) {
		if number := s.EpochOf(shard).Number; number > 1 {
			s.Errorf("shard %d is in epoch %d", shard, number)
		}
	}
	if breach := s.End(); breach != nil {
		s.Error(breach)
	}
	return flood
}

func (m *stream) expectPromptRefusals(t *testing.T) {
	t.Helper()
	if len(m.refused) == 0 || percentile(m.refused, 90) > 100*time.Millisecond {
		t.Errorf("the excess was not refused promptly: %v", m)
	}
}

// Without this, the tests below could pass by a capacity that is set too low.
func TestAScarceUnionCarriesItsCapacityAndNotMuchMore(t *testing.T) {
	labtest.Thorough(t)
	t.Parallel()
	s := newScarce(t)
	full, over := &stream{client: "c1", rate: scarceCapacity}, &stream{client: "c1", rate: scarceCapacity * 3 / 2}
	s.offer(3*second, full)
	s.offer(3*second, over)
	if len(full.answered) != 3*full.rate || over.answeredInTime > 3*scarceCapacity*6/5 {
		t.Errorf("the capacity is not about %d a second:\n%v\n%v", scarceCapacity, full, over)
	}
}

func TestThreeTimesTheCapacityIsShedAndEnds(t *testing.T) {
	labtest.Thorough(t)
	t.Parallel()
	newScarce(t).floodAndRecover(3*scarceCapacity, 1).expectPromptRefusals(t)
}

func TestHalfOfTheProcessorsAnswerHalfOfTheCalls(t *testing.T) {
	labtest.Thorough(t)
	t.Parallel()
	newScarce(t).floodAndRecover(scarceCapacity*2/3, 2)
}

func TestRefusalsArePromptInAMildOverload(t *testing.T) {
	newScarce(t).floodAndRecover(scarceCapacity*2/3, 2).expectPromptRefusals(t)
}

func TestNoCallIsAdmittedOnlyToBeRefused(t *testing.T) {
	knownbug.Open(t, "H3242", "a refusal took")
	if worst := percentile(newScarce(t).floodAndRecover(scarceCapacity*2/3, 2).refused, 100); worst > 2*second {
		t.Errorf("a refusal took %v", worst)
	}
}
