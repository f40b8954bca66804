package session_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
)

// A sharedMachine runs all of a union's shards, and answers their calls in order. A third of its load is on one key, which moves every 2 s.
type sharedMachine struct {
	*world
	keys      []string
	draw      *rand.Rand
	queue     []frame.Call
	started   []*outcome
	isStopped func(charter.Shard) bool
}

func noShard(charter.Shard) bool { return false }

func newSharedMachine(t *testing.T) *sharedMachine {
	t.Helper()
	m := &sharedMachine{world: newWorld(t, 8), draw: rand.New(rand.NewPCG(1, 1)), isStopped: noShard}
	m.keys = m.keysOnOneLineup()
	for shard := range charter.Shard(len(m.keys)) {
		m.succeed(shard, m.union.Charter().Home(shard))
	}
	m.onCalls(func(to charter.ID, calls []frame.Call) bool {
		m.queue = append(m.queue, slices.DeleteFunc(calls, func(c frame.Call) bool { return to != m.members(c.Shard)[0] || m.isStopped(c.Shard) })...)
		return true
	})
	return m
}

// offer starts so many calls at each tick, and answers so many.
func (m *sharedMachine) offer(d time.Duration, calls, answers int) {
	for range d / session.TickEvery {
		for i := range calls {
			shard := m.draw.IntN(len(m.keys))
			if i%3 == 0 {
				shard = int(m.now/(2*time.Second)) % len(m.keys)
			}
			m.started = append(m.started, m.start(get(m.keys[shard])))
		}
		m.run(session.TickEvery)
		n := min(len(m.queue), answers)
		for _, leader := range m.union.Charter().Servers() {
			m.serveCalls(leader, slices.DeleteFunc(slices.Clone(m.queue[:n]), func(c frame.Call) bool { return m.members(c.Shard)[0] != leader }))
		}
		m.queue = m.queue[n:]
	}
}

// resume gives each stopped shard a new epoch.
func (m *sharedMachine) resume() {
	for shard := range charter.Shard(len(m.keys)) {
		if m.isStopped(shard) {
			m.replaceLeader(shard)
		}
	}
	m.isStopped = noShard
}

func (m *sharedMachine) expectAllServed() {
	m.tb.Helper()
	total := len(m.started)
	if failed := slices.DeleteFunc(m.started, func(o *outcome) bool { return o.ended && o.err == nil }); len(failed) > 0 {
		m.tb.Errorf("%d of %d calls failed, such as after %v with: %v", len(failed), total, failed[0].took, failed[0].err)
	}
}

// H1503. Servers that have just started are slow at first, at all their shards.
func TestNothingIsRefusedWhenManyStoppedShardsComeBack(t *testing.T) {
	const load = 60
	m := newSharedMachine(t)
	m.offer(2*time.Second, load, 2*load)
	m.isStopped = func(shard charter.Shard) bool { return shard%4 != 2 }
	m.offer(time.Second, load, 2*load)
	m.resume()
	m.offer(3*time.Second, load, load/2)
	m.offer(5*time.Second, load, 2*load)
	m.expectAllServed()
}

// H1561. The machines have a fifth to spare, and changing the epochs takes more than that for two seconds.
func TestNothingIsRefusedOnNearlyFullMachinesAfterAFirmFreezes(t *testing.T) {
	const load, capacity = 60, 75
	m := newSharedMachine(t)
	m.offer(2*time.Second, load, capacity)
	m.isStopped = func(shard charter.Shard) bool { return shard < 3 }
	m.offer(time.Second, load, capacity)
	m.resume()
	m.offer(2*time.Second, load, capacity/2)
	m.offer(8*time.Second, load, capacity)
	m.expectAllServed()
}

// The load stays what was carried before, so only its lasting shows this to be an overload.
func TestALastingLossOfCapacityShortensTheQueuesToo(t *testing.T) {
	const load = 60
	m := newSharedMachine(t)
	m.offer(2*time.Second, load, 2*load)
	m.offer(12*time.Second, load, load/2)
	m.started = nil
	m.offer(3*time.Second, load, load/2)
	m.offer(time.Second, load, 2*load)
	for _, o := range m.started {
		if !o.ended || o.took > 2*time.Second || o.err != nil && o.took > 0 {
			t.Fatalf("a call took %v: %v", o.took, o.err)
		}
	}
	m.started = nil
	m.offer(time.Second, load, 2*load)
	m.expectAllServed()
}

// H3242 and H3369. A flood lets in far more than can be served, before it is found.
func TestRefusalsArePromptAsAFloodBegins(t *testing.T) {
	const capacity = 20
	m := newSharedMachine(t)
	m.offer(2*time.Second, capacity/2, capacity)
	m.offer(5*time.Second, 8*capacity, capacity)
	refused := slices.DeleteFunc(m.started, func(o *outcome) bool { return o.err == nil })
	if len(refused) == 0 {
		t.Fatal("none was refused")
	}
	for _, o := range refused {
		if o.took > 2*time.Second {
			t.Fatalf("a refusal took %v: %v", o.took, o.err)
		}
	}
}

func TestRefusalsArePromptAsAnOverloadBegins(t *testing.T) {
	const load = 60
	m := newSharedMachine(t)
	m.offer(2*time.Second, load, 2*load)
	m.offer(8*time.Second, load, load/3)
	for _, o := range m.started {
		if o.err != nil && o.took > 2*time.Second {
			t.Fatalf("a refusal took %v", o.took)
		}
	}
}
