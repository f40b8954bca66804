package scenariotest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// K4, W2202, W3003, W3043, H2016, H3001, H3004, H3045, L3000 and L3044. Any clocks are set to anything, while servers stop, start, pause and are cut off, and amendments pass.
// Revisions must follow real time, a read at one must have the put before, a watch must have every put, and nothing may expire.
// In the end payments go on and epochs stay, with the clocks as they are.
func TestWrongClocksGiveNoWrongAnswer(t *testing.T) {
	eachStorm(t, 4, func(t *testing.T, seed uint64) {
		s := newClockStorm(t, seed)
		for range 10 {
			s.upset()
			s.putFor(2 * second)
			if s.rand.IntN(12) == 0 {
				s.Wait(22 * second)
			}
		}
		s.expectService()
		s.expectEveryPut()
		if err := s.Failure(); err != nil {
			t.Error(err)
		}
		s.End() // whose oracle judges by the true time
	})
}

func eachStorm(t *testing.T, seeds uint64, storm func(t *testing.T, seed uint64)) {
	t.Parallel()
	if os.Getenv("LEDGERWATCH_LONG") != "" {
		seeds = 200
	}
	for seed := range labtest.Seeds(seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			storm(t, seed)
		})
	}
}

type clockStorm struct {
	*scene
	rand     *rand.Rand
	down     ids
	mostDown int
	puts     []session.Record // that were answered
}

func newClockStorm(t *testing.T, seed uint64) *clockStorm {
	setting := [...]sim.Setting{{Firms: 4}, {Firms: 8}, {Firms: 5}, {Firms: 4, Servers: 8}}[seed%4]
	setting.Shards = 6
	var opts sim.Options
	if os.Getenv("LEDGERWATCH_STORY") != "" {
		opts.Log = t.Output()
	}
	s := &clockStorm{scene: &scene{T: t, Stage: sim.NewStage(seed, setting, opts)}, rand: rand.New(rand.NewPCG(seed, 50)), mostDown: (setting.Firms - 1) / 2}
	s.Wait(3 * second)
	s.putAndRead()
	return s
}

func (s *clockStorm) client() charter.ID { return s.Charter().Clients()[s.rand.IntN(2)] }

// some returns one server, or any number.
func (s *clockStorm) some() ids {
	all := slices.Clone(s.Charter().Servers())
	s.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:max(1, s.rand.IntN(len(all)+3)-2)]
}

func (s *clockStorm) restart(some ids) {
	some = slices.DeleteFunc(some, func(id charter.ID) bool { return slices.Contains(s.down, id) })
	s.tell("restarts", some)
	s.Kill(some...)
	s.Start(some...)
}

func (s *clockStorm) tell(what ...any) { s.Log(s.Wall().Format("04:05.000"), what) }

func (s *clockStorm) upset() {
	switch some := s.some(); s.rand.IntN(10) {
	case 4:
		s.tell("pauses", some)
		for _, id := range some {
			s.Pause(id, 3*second)
		}
	case 5:
		s.tell("a cut", some)
		s.Cut(some, slices.DeleteFunc(slices.Clone(s.Charter().Servers()), func(id charter.ID) bool { return slices.Contains(some, id) }))
		s.putFor(2 * second)
		s.Heal()
	case 0:
		s.restart(some)
	case 1:
		s.tell("an amendment")
		s.Session(s.client()).Publish(chartertest.Propose(s.Charter(), setTerm("absence", fmt.Sprint(11+s.Charter().Version(), "m"))))
	case 2, 3:
		if len(s.down) < s.mostDown && !slices.Contains(s.down, some[0]) {
			s.tell("down goes", some[0])
			s.down = append(s.down, some[0])
			s.Kill(some[0])
		} else {
			s.tell("back comes", s.down[0])
			s.Start(s.down[0])
			s.down = s.down[1:]
		}
	default:
		by := [...]time.Duration{0, 40 * time.Millisecond, 150 * time.Millisecond, 1200 * time.Millisecond, 5 * second, 2 * time.Hour, 744 * time.Hour}[s.rand.IntN(7)]
		by *= time.Duration(1 - 2*s.rand.IntN(2))
		s.tell("clocks", some, by)
		for _, id := range append(ids{s.client()}, some...) {
			s.SetClock(id, by)
		}
		if s.rand.IntN(3) == 0 { // as a real server does
			s.restart(some)
		}
	}
}

func (s *clockStorm) putFor(atMost time.Duration) {
	for until := s.Wall().Add(time.Duration(s.rand.Int64N(int64(atMost)))); s.Wall().Before(until); {
		s.putAndRead()
	}
}

// putAndRead lets either be refused.
func (s *clockStorm) putAndRead() {
	key, value := referencetest.Key(s.Charter(), charter.Shard(s.rand.IntN(s.Charter().Shards())), "k"), fmt.Sprint(s.Wall().UnixNano())
	r, err := s.try(s.client(), put(key, value), 2*second)
	if err != nil {
		s.Wait(moment)
		return
	}
	if s.puts = append(s.puts, session.Record{Key: []byte(key), Value: []byte(value), Revision: r.Index}); len(s.puts) == 1 {
		return
	}
	before := s.puts[len(s.puts)-2]
	if r.Index < before.Revision {
		s.tell("the put")
		s.Fatalf("a put's revision is %v before the last one's", time.Duration(before.Revision-r.Index))
	}
	if s.rand.IntN(8) == 0 {
		s.readAt(r.Index, before, second)
	}
}

// readAt reports whether it has had an answer. A put that was given up may have followed the one that is expected.
func (s *clockStorm) readAt(revision uint64, want session.Record, timeout time.Duration) (isAnswered bool) {
	hasEnded := false
	s.Do(s.client(), func(c *session.Session) {
		c.Range(session.Range{Span: reference.Only(want.Key), Revision: revision}, timeout, func(l *session.Listing, err error) {
			hasEnded, isAnswered = true, err == nil
			if errors.Is(err, session.ErrCompacted) || isAnswered && (len(l.Records) == 0 || l.Records[0].Revision < want.Revision) {
				s.Errorf("a read at %d misses the put at %d: %+v, %v", revision, want.Revision, l, err)
			}
		})
	})
	s.await("the read has ended", timeout+second, func() bool { return hasEnded })
	return isAnswered
}

func (s *clockStorm) epochs() (sum uint64) {
	for shard := range charter.Shard(s.Charter().Shards()) {
		sum += s.EpochOf(shard).Number
	}
	return sum
}

func (s *clockStorm) expectService() {
	s.Start(s.down[min(len(s.down), 1):]...) // no shard serves without two of its members
	s.Wait(12 * second)                      // for a checkpoint, at which things expire
	var payment session.Txn
	for shard := range charter.Shard(s.Charter().Shards()) {
		payment.Then = append(payment.Then, session.Action{Kind: reference.Put, Key: []byte(referencetest.Key(s.Charter(), shard, "paid"))})
	}
	before, failure := s.epochs(), errors.New("no answer")
	payer := s.client()
	s.put(payer, "k", "new") // so that it has heard of any leap
	s.Do(payer, func(c *session.Session) {
		c.StartTxn(payment, 4*second, func(_ *session.TxnResult, err error) { failure = err })
	})
	if s.Wait(5 * second); failure != nil {
		s.Error("a transaction fails:", failure)
	}
	if passed := s.epochs() - before; passed > 2*uint64(s.Charter().Shards()) { // each may still be on its way home
		s.Error(passed, "epochs have passed")
	}
}

func (s *clockStorm) expectEveryPut() {
	first, missing := s.puts[0], slices.Clone(s.puts[1:])
	if !s.readAt(first.Revision, first, 5*second) {
		s.Error("the first put cannot be read")
	}
	cursor := session.Cursor{Feed: session.Feed{Span: reference.Prefix(nil), After: first.Revision}}
	for len(missing) > 0 {
		batch, err := outcomeOf(s.scene, s.Session(s.client()).Changes, cursor)
		if err != nil {
			s.Fatal("the watch fails:", err)
		}
		missing = slices.DeleteFunc(missing, func(r session.Record) bool {
			return slices.ContainsFunc(batch.Changes, func(c session.Change) bool { return c.Revision == r.Revision && string(c.Value) == string(r.Value) })
		})
		if cursor.Pass(batch); len(missing) > 0 && missing[0].Revision <= cursor.After {
			s.Fatal("the watch skips the put at", missing[0].Revision)
		}
	}
}
