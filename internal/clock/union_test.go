package clock_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/reference"
)

const (
	ms  = time.Millisecond
	day = 24 * time.Hour
)

var dawn = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

// A union runs keepers and readers in simulated time. It fails the test as soon as a latest is below an earlier earliest.
type union struct {
	*rand.Rand
	t       *testing.T
	now     time.Duration
	events  []event // the last comes first
	charter *charter.Charter
	keepers []*keeper
	readers []*reader
	passed  reference.Time
}

type event struct {
	at time.Duration
	do func()
}

// A machine has a timer at one end of what is allowed, and its own delays.
type machine struct {
	*union
	rate      float64
	began     time.Duration
	out, back time.Duration
	isCutFrom map[charter.ID]bool
}

type reader struct {
	machine
	*clock.Reader
}

type keeper struct {
	machine
	*clock.Keeper // nil while it is down
	id            charter.ID
	knows         *charter.Charter
	disk          clock.Record
	skew, sync    time.Duration
	isRogue       bool
}

func newUnion(t *testing.T, seed uint64, firms int) *union {
	u := &union{Rand: rand.New(rand.NewPCG(seed, 0)), t: t}
	u.charter, _ = chartertest.New(firms, firms, 1, 1, func(d *charter.Draft) { d.Rules = charter.FifthRules })
	u.startNewKeepers()
	for _, pace := range []time.Duration{clock.GatewayPace, clock.ServerPace, clock.ServerPace} {
		r := &reader{u.newMachine(), clock.NewReader(u.charter, pace, u.Uint64())}
		u.readers = append(u.readers, r)
		r.tick()
	}
	return u
}

func (u *union) newMachine() machine {
	return machine{union: u, rate: 0.999 + 0.002*float64(u.IntN(2)), isCutFrom: map[charter.ID]bool{}}
}

func (u *union) startNewKeepers() {
	for _, id := range u.charter.Councillors() {
		if u.keeper(id) == nil {
			k := &keeper{machine: u.newMachine(), id: id, knows: u.charter, sync: ms}
			u.keepers = append(u.keepers, k)
			k.start()
		}
	}
}

func (u *union) keeper(id charter.ID) *keeper {
	if i := slices.IndexFunc(u.keepers, func(k *keeper) bool { return k.id == id }); i >= 0 {
		return u.keepers[i]
	}
	return nil
}

func (u *union) upTo(d time.Duration) time.Duration { return time.Duration(u.Int64N(int64(d) + 1)) }

func (u *union) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(u.events, u.now+d, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	u.events = slices.Insert(u.events, i, event{u.now + d, do})
}

func (u *union) play(d time.Duration) {
	end := u.now + d
	for last := len(u.events) - 1; u.events[last].at <= end; last = len(u.events) - 1 {
		e := u.events[last]
		u.now, u.events = e.at, u.events[:last]
		e.do()
		u.check()
	}
	u.now = end
}

func (u *union) check() {
	for _, r := range u.readers {
		u.passed = max(u.passed, r.Earliest(r.timer()))
	}
	for i, r := range u.readers {
		if latest, ok := r.Latest(r.timer()); ok && latest < u.passed && r.began == 0 {
			u.t.Fatalf("at %v the latest of reader %d is %v below an earliest", u.now, i, u.passed.Sub(latest))
		}
	}
}

func (u *union) hasTime() bool {
	return !slices.ContainsFunc(u.readers, func(r *reader) bool { _, ok := r.Latest(r.timer()); return !ok })
}

// awaitTime plays until every reader has a latest.
func (u *union) awaitTime(limit time.Duration) {
	u.t.Helper()
	for end := u.now + limit; !u.hasTime(); u.play(ms) {
		if u.now > end {
			u.t.Fatalf("at %v a reader has had no latest for %v", u.now, limit)
		}
	}
}

// ahead returns by how much the highest earliest is ahead of a true wall clock.
func (u *union) ahead() time.Duration { return u.passed.Wall().Sub(dawn.Add(u.now)) }

// amend changes the charter. Each machine hears of that within some time.
func (u *union) amend(within time.Duration, changes ...charter.Change) {
	c := chartertest.Amended(u.charter, changes...)
	for _, r := range u.readers {
		u.after(u.upTo(within), func() { r.Follow(c) })
	}
	for _, k := range u.keepers {
		u.after(u.upTo(within), func() {
			if c.Version() > k.knows.Version() {
				k.knows = c
			}
		})
	}
	u.charter = c
	u.startNewKeepers()
}

func (u *union) rotation(id charter.ID) charter.Change {
	return chartertest.RotateKey(u.charter, u.charter.Member(id).Name)
}

func (m *machine) timer() time.Duration { return time.Duration(float64(m.now-m.began) * m.rate) }

func (m *machine) send(ask clock.Ask, to []charter.ID, hear func(charter.ID, clock.Reply)) {
	for _, id := range to {
		m.after(m.out+m.upTo(ms), func() {
			if k := m.keeper(id); k.Keeper != nil && !m.isCutFrom[id] {
				reply := k.answer(ask)
				m.after(m.back+m.upTo(ms), func() { hear(id, reply) })
			}
		})
	}
}

func (r *reader) tick() {
	ask, to := r.Poll(r.timer())
	r.send(ask, to, func(from charter.ID, reply clock.Reply) { r.Hear(r.timer(), from, reply) })
	r.after(10*ms, r.tick)
}

func (k *keeper) wall() time.Time { return dawn.Add(k.now + k.skew) }

func (k *keeper) answer(ask clock.Ask) clock.Reply {
	reply := k.Answer(k.timer(), k.wall(), ask)
	if k.isRogue {
		lie := []time.Duration{-day, -clock.Span / 4, 0, clock.Span / 4, 1000 * day}[k.IntN(5)]
		reply = clock.Exactly(ask, k.charter.At(k.IntN(k.charter.Version()+1)), reference.TimeOf(reply.Number.Wall().Add(lie)))
		reply.Reserve += reference.Time(day)
		reply.State = []clock.State{clock.Serving, clock.Serving, clock.Left}[k.IntN(3)]
	}
	return reply
}

func (k *keeper) kill() { k.Keeper = nil }

func (k *keeper) start() {
	k.began = k.now
	k.Keeper = clock.NewKeeper(k.knows, k.id, k.disk, k.Uint64(), 0)
	k.later(0, k.tick)
}

// later does something after a while, unless the process has ended.
func (k *keeper) later(d time.Duration, do func()) {
	process := k.Keeper
	k.after(d, func() {
		if k.Keeper == process {
			do()
		}
	})
}

func (k *keeper) tick() {
	k.step()
	ask, to := k.Poll(k.timer())
	k.send(ask, to, func(from charter.ID, reply clock.Reply) {
		if k.Keeper != nil {
			k.Hear(k.timer(), from, reply)
		}
	})
	k.later(k.NextStep(k.timer())-k.timer()+ms, k.tick)
}

func (k *keeper) step() {
	k.Follow(k.knows)
	record := k.Step(k.timer(), k.wall())
	if record == nil {
		return
	}
	k.later(k.upTo(k.sync), func() { k.disk, _ = clock.ParseRecord(record.Encode()) })
	k.later(k.sync+1, func() {
		k.Saved()
		k.step()
	})
}
