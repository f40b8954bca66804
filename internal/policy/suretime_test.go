package policy_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/policy"
	"quayside.example/ledgerwatch/reference"
)

// W3300 and W3380, with only the clocks. That allows for more firms, drifting timers, and older builds, which are upgraded on the way.
// Any three newer servers of different firms may make a write. Older builds go by their clocks, so until they are gone only one firm's are wrong.
func TestASureTimeIsNeverBeforeAnAnsweredOne(t *testing.T) {
	seeds := uint64(30)
	if os.Getenv("LEDGERWATCH_LONG") != "" {
		seeds = 3000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			if bug := map[uint64]string{452: "H3460", 1520: "W2940"}[seed]; bug != "" {
				t.Skip("it fails by", bug)
			}
			t.Parallel()
			w := newClockwork(t, seed)
			for range 25 {
				w.upset()
				w.run(time.Duration(w.rand.Int64N(int64(3 * time.Second))))
			}
			w.Log("all but one firm return")
			w.lostAt = w.now
			for _, s := range w.servers {
				if s.side = 0; w.firmOf(s) == 0 {
					s.peers = nil
				} else if s.peers == nil {
					w.start(s)
				}
			}
			for until := w.now + 2*time.Minute; w.now < until; {
				if w.run(time.Second); !slices.ContainsFunc(w.servers, func(s *ticker) bool { return s.runsNewer() && !w.read(s).IsSure }) {
					return
				}
			}
			t.Error("a server stays unsure")
		})
	}
}

// W2940. Three servers are cut off just as the others' clocks jump, so those cannot know that they must not follow them.
func TestALeapAsACutBeginsReordersNoWrite(t *testing.T) {
	knownbug.Open(t, "W2940", "before an answered one")
	w := newClockwork(t, 0)
	for _, s := range w.servers[3:] {
		s.side, s.skew = 1, 900*time.Millisecond
	}
	w.run(3 * time.Second)
}

type clockwork struct {
	*testing.T
	rand     *rand.Rand
	union    *charter.Charter
	servers  []*ticker
	now      time.Duration
	lostAt   time.Duration // when servers last stopped or were cut off
	hasRaced bool          // the time has leapt before that could be noticed
	answered reference.Time
	held     map[time.Duration]reference.Time // by when they are answered
}

// A ticker is a server that does nothing but keep the time.
type ticker struct {
	id          charter.ID
	peers       *policy.Peers // nil while it is down
	clock       policy.UnionClock
	incarnation chain.Incarnation
	kept        reference.Time
	began, skew time.Duration
	drift       float64 // in millionths
	side        int     // of a cut
	isOlder     bool
}

func (s *ticker) runsNewer() bool { return s.peers != nil && !s.isOlder }

func newClockwork(t *testing.T, seed uint64) *clockwork {
	shape := [...][2]int{{8, 8}, {4, 4}, {8, 16}, {5, 5}, {10, 10}, {4, 20}, {7, 7}}[seed%7]
	w := &clockwork{T: t, rand: rand.New(rand.NewPCG(seed, 3380)), held: map[time.Duration]reference.Time{}}
	w.union, _ = chartertest.New(shape[0], shape[1], 1, 1)
	for _, id := range w.union.Servers() {
		s := &ticker{id: id, drift: float64(w.rand.IntN(100) - 50), isOlder: seed%2 == 1 && w.rand.IntN(3) == 0}
		w.servers = append(w.servers, s)
		w.start(s)
	}
	if w.run(3 * time.Second); w.answered == 0 && seed%2 == 0 {
		t.Fatal("no write is made")
	}
	return w
}

func (w *clockwork) firmOf(s *ticker) charter.Firm { return w.union.Member(s.id).Firm }

func (w *clockwork) timer(s *ticker) time.Duration {
	return w.now - s.began + time.Duration(float64(w.now-s.began)*s.drift/1e6)
}

func (w *clockwork) wall(s *ticker) reference.Time {
	return reference.Time(1000*time.Hour + s.skew + s.began + w.timer(s))
}

func (w *clockwork) read(s *ticker) policy.Reading { return s.clock.Read(w.wall(s), w.timer(s)) }

func (w *clockwork) start(s *ticker) {
	s.peers = &policy.Peers{FirmOf: func(id charter.ID) charter.Firm { return w.union.Member(id).Firm }}
	s.clock, s.began = policy.UnionClock{}, w.now
	s.incarnation[0]++
	s.clock.Resume(s.kept, 0)
	s.clock.Follow(w.union, s.id, s.peers, 0)
}

func (w *clockwork) upset() {
	kind, share := w.rand.IntN(5), w.rand.Float64()
	skew := [...]time.Duration{0, -time.Hour, -time.Hour, -2 * time.Second, 2 * time.Second, time.Hour}[w.rand.IntN(6)]
	if kind == 4 {
		w.run(2 * time.Second)
		defer w.run(time.Second)
	}
	if kind/2 != 1 {
		w.lostAt = w.now
	}
	var chosen []charter.ID
	for _, s := range w.servers {
		if kind == 4 {
			s.side = 0
		}
		if w.rand.Float64() > share || kind/2 == 1 && s.peers != nil {
			continue
		}
		switch chosen = append(chosen, s.id); kind / 2 {
		case 0:
			s.peers = nil
		case 1:
			if w.firmOf(s) == 1 || !slices.ContainsFunc(w.servers, func(o *ticker) bool { return o.isOlder }) {
				s.skew = skew
			}
			s.isOlder = s.isOlder && w.rand.IntN(4) > 0
			w.start(s)
		default:
			s.side = 1
		}
	}
	w.Log(w.now, [...]string{"stop", fmt.Sprint("start at ", skew), "cut off"}[kind/2], chosen)
}

func (w *clockwork) run(d time.Duration) {
	const step = 20 * time.Millisecond
	for until := w.now + d; w.now < until; {
		w.now += step
		for i, s := range w.servers {
			if s.peers == nil {
				continue
			}
			if s.peers.Tick(w.timer(s)); (w.now+time.Duration(i)*step)%policy.PingEvery == 0 {
				w.ping(s)
			}
		}
		before := max(w.answered, w.held[w.now])
		w.answered = before
		for range 4 {
			w.write(before)
		}
	}
}

func (w *clockwork) ping(from *ticker) {
	var report *policy.TimeReport
	if !from.isOlder {
		report = new(w.read(from).TimeReport)
		if w.now%time.Second < policy.PingEvery { // an idle shard's sync
			from.kept = w.read(from).ToKeep
		}
	}
	for _, to := range w.servers {
		if to != from && to.peers != nil && to.side == from.side {
			p := to.peers.Watch(from.id, w.timer(to))
			p.StartedAt(w.wall(from) - reference.Time(w.timer(from)))
			p.Pinged(w.timer(to), from.incarnation, w.wall(from), false)
			p.Reported(w.wall(from), report, from.isOlder)
		}
	}
}

// trio returns a leader and two followers that it hears, if it finds them.
func (w *clockwork) trio() (trio []*ticker) {
	for _, i := range w.rand.Perm(len(w.servers)) {
		s := w.servers[i]
		if s.runsNewer() && w.timer(s) > policy.PingEvery && !slices.ContainsFunc(trio, func(o *ticker) bool { return o.side != s.side || w.firmOf(o) == w.firmOf(s) }) {
			if trio = append(trio, s); len(trio) == charter.Seats {
				return trio
			}
		}
	}
	return nil
}

func (w *clockwork) write(before reference.Time) {
	trio := w.trio()
	if trio == nil {
		return
	}
	leader, now, r := trio[0], w.timer(trio[0]), w.read(trio[0])
	if r.IsListening || !leader.clock.IsSureBeside(nil, false, now) {
		return
	}
	for _, s := range trio[1:] {
		if !leader.clock.IsSureBeside(leader.peers.Watch(s.id, now), false, now) || r.Agreed.Sub(w.read(s).Announced) > 100*time.Millisecond {
			return
		}
	}
	if before.Sub(r.Agreed) > 2*time.Millisecond { // no answer and call take less
		if w.hasRaced {
			w.Skip("this is W2940")
		}
		w.Fatalf("at %v, %d, %d and %d make a write %v before an answered one", w.now, trio[0].id, trio[1].id, trio[2].id, before.Sub(r.Agreed))
	}
	for _, s := range trio {
		s.clock.Use(r.Agreed, w.timer(s))
		s.kept = w.read(s).ToKeep
	}
	if at := w.now + policy.SpreadsWithin; r.Agreed > r.Spread {
		w.held[at], w.hasRaced = max(w.held[at], r.Agreed), w.hasRaced || w.lostAt > 0 && w.now-w.lostAt < time.Second
	} else {
		w.answered = max(w.answered, r.Agreed)
	}
}

// W3560. One amendment replaces three servers of four. Two of the new ones start, one with a slow clock.
func TestNewServersTakeTheTimeFromThoseThatDrain(t *testing.T) {
	w := newClockwork(t, 8)
	w.replace(w.servers[:3])
	for i, skew := range []time.Duration{-10 * time.Minute, 0} {
		w.servers = append(w.servers, &ticker{id: w.union.Servers()[4+i], skew: skew})
		w.start(w.servers[4+i])
	}
	w.run(25 * time.Second)
	w.expectTrueTime()
}

// W3561. Three firms are down, and the only upgraded server restarts.
func TestAServerThatRestartsAmongOlderOnesTakesTheirTime(t *testing.T) {
	w := newClockwork(t, 0)
	for i, s := range w.servers[1:] {
		if s.isOlder = true; i < 3 {
			s.peers = nil
		}
	}
	w.servers[0].peers = nil
	w.run(2 * time.Second)
	w.start(w.servers[0])
	w.run(2 * time.Second)
	w.expectTrueTime()
}

// W3564. Three servers run on alone, and one then stays down. Another restarts while the rest wait out the time that it has used.
func TestASecondRestartForgetsNoUsedTime(t *testing.T) {
	w := newClockwork(t, 0)
	for _, s := range w.servers[3:] {
		s.peers, s.skew = nil, -time.Hour
	}
	w.run(time.Minute)
	w.servers[0].peers = nil
	for _, s := range w.servers[1:] {
		w.start(s)
	}
	w.run(25 * time.Second)
	w.start(w.servers[1])
	before := w.answered
	if w.run(70 * time.Second); w.answered == before {
		t.Error("no write is made")
	}
}

// W3565.
func TestAnEmptyDiskHidesNoOutageThatClocksShow(t *testing.T) { returnWithAnEmptyDisk(t, 2) }

// W3565.
func TestAnEmptyDiskHidesNoOutageBesideSlowClocks(t *testing.T) {
	knownbug.Open(t, "W3565", "before an answered one")
	returnWithAnEmptyDisk(t, 5)
}

// returnWithAnEmptyDisk has three servers run on alone. The others return with only one of them, which has lost its disk.
func returnWithAnEmptyDisk(t *testing.T, slow int) {
	w := newClockwork(t, 0)
	for i, s := range w.servers[3:] {
		if s.peers = nil; i < slow {
			s.skew = -time.Hour
		}
	}
	w.run(30 * time.Second)
	w.servers[0].peers, w.servers[1].peers, w.servers[2].kept = nil, nil, 0
	for _, s := range w.servers[2:] {
		w.start(s)
	}
	w.run(20 * time.Second)
	w.start(w.servers[0])
	w.run(3 * time.Second)
	w.expectTrueTime()
}

// W3566. Of four firms with two servers each, one firm and one more server are down. The others are upgraded in turn.
func TestAnUpgradeBesideThreeDeadServersKeepsTheTime(t *testing.T) { upgradeWithout(t, 3, 4, 7) }

// H3580.
func TestAnUpgradeBesideUnstartedServersKeepsTheTime(t *testing.T) {
	knownbug.Open(t, "H3580", "it is sure: false")
	upgradeWithout(t, 4, 5, 6, 7)
}

func upgradeWithout(t *testing.T, down ...int) {
	w := newClockwork(t, 0)
	w.union, _ = chartertest.New(4, 8, 1, 1)
	for i, s := range w.servers {
		s.id, s.isOlder, s.kept = w.union.Servers()[i], true, 0
		if w.start(s); slices.Contains(down, i) {
			s.peers = nil
		}
	}
	for _, s := range w.servers {
		if s.peers != nil {
			s.isOlder = false
			w.start(s)
			w.run(2 * time.Second)
			w.expectTrueTime()
		}
	}
}

// H3460.
func TestALeapThatTwoServersHaveKeptStopsNoWrite(t *testing.T) {
	knownbug.Open(t, "H3460", "it is sure: false")
	w := newClockwork(t, 0)
	w.servers[0].peers = nil
	for i, s := range w.servers[1:] {
		if i < 2 {
			s.kept += reference.Time(time.Hour)
		}
		w.start(s)
	}
	w.run(time.Minute)
	w.expectTrueTime()
}

func (w *clockwork) expectTrueTime() {
	for _, s := range w.servers {
		if !s.runsNewer() {
			continue
		}
		if r := w.read(s); !r.IsSure || (w.wall(s).Sub(r.Agreed)-s.skew).Abs() > 10*time.Millisecond {
			w.Errorf("server %d is behind by %v; it is sure: %v", s.id, w.wall(s).Sub(r.Agreed)-s.skew, r.IsSure)
		}
	}
}

// W3582. Each firm has a fifth server. A server that goes back to 13fd760d would go by its clock, and so backdate its writes.
func TestQuickRestartsTakeTheTimeNoFurtherAhead(t *testing.T) {
	w := newClockwork(t, 12)
	for range 3 {
		for _, s := range w.servers {
			w.start(s)
		}
		w.run(2500 * time.Millisecond)
	}
	w.run(30 * time.Second)
	w.expectTrueTime()
}

// H3581.
func TestServersThatAllDrainAreSureAfterARollingRestart(t *testing.T) {
	knownbug.Open(t, "H3581", "it is sure: false")
	w := newClockwork(t, 8)
	w.replace(w.servers)
	for _, s := range w.servers {
		w.start(s)
		w.run(8 * time.Second)
	}
	w.expectTrueTime()
}

// replace drains some servers, and adds one for each, which it does not start.
func (w *clockwork) replace(old []*ticker) {
	var changes []charter.Change
	for i, s := range old {
		changes = append(changes, chartertest.AddServer(fmt.Sprint("new", i), w.union.FirmName(w.firmOf(s))), charter.Change{Kind: charter.DrainServer, Name: w.union.Member(s.id).Name})
	}
	w.union = chartertest.Amended(w.union, changes...)
	for _, s := range w.servers {
		s.clock.Follow(w.union, s.id, s.peers, w.timer(s))
	}
	w.run(time.Second)
}
