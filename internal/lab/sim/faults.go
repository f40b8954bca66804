package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
)

// A fault strikes once, and arranges its own end.
type fault struct {
	name   string
	strike func(*world)
}

var faults = []fault{
	{"partition", func(w *world) { w.partition(true, true) }},
	{"one-way partition", func(w *world) { out := w.chance(0.5); w.partition(out, !out) }},
	{"broken connections", (*world).breakConnections},
	{"stalled connection", (*world).stall},
	{"pause", (*world).pause},
	{"slow disk", func(w *world) { pick(w, w.servers...).slowUntil = w.now + w.spell() }},
	{"crash", func(w *world) { w.crash(pick(w, w.servers...), w.spell()) }},
	{"blackout", (*world).blackout},
	{"marooned leader", (*world).maroon},
	{"client crash", func(w *world) { w.crash(pick(w, w.clients...), w.spell()) }},
}

// diskFaults strike only in a scenario with losses.
var diskFaults = []fault{
	{"old disk", func(w *world) { w.loseDisk(w.anyHolder(), true, w.spell()) }},
	{"empty disk", func(w *world) { w.loseDisk(w.anyHolder(), false, w.spell()) }},
	{"ambush", (*world).ambush},
	{"two empty disks", (*world).wipeTwo},
}

// spell is how long a fault lasts: from a blink to longer than a short retention.
func (w *world) spell() time.Duration {
	return w.between(0, pick(w, 100*ms, 2*sec, 2*sec, 6*sec, 20*sec))
}

func (w *world) anyShard() charter.Shard { return charter.Shard(w.rand.IntN(w.shards)) }
func (w *world) anyHolder() *member      { return pick(w, w.seats(w.anyShard())...) }

func (w *world) scheduleFaults() {
	for at := sec; len(w.faults) > 0; {
		if at += w.between(0, 2*w.faultGap); at >= w.storm {
			break
		}
		f := pick(w, w.faults...)
		w.after(at, func() { f.strike(w) })
	}
	if w.splits {
		w.after(w.between(sec, splitBy), w.split)
	}
	if w.saga != nil {
		w.after(w.between(sec, 4*sec), func() { w.saga.strike(w) })
	}
	for at := sec; at < w.storm; at += w.between(0, sec) {
		w.after(at, func() {
			if m := w.anyHolder(); m.process != nil {
				m.backups = append(m.backups, m.process.disk.Clone())
			}
		})
	}
}

func (w *world) partition(out, in bool) {
	c := &cut{out: out, in: in}
	first, shape := pick(w, w.servers...), w.rand.IntN(3)
	for _, m := range w.members {
		if m == first || shape == 1 && m.Firm == first.Firm || shape == 2 && w.chance(0.4) {
			c.inside = append(c.inside, m)
		}
	}
	w.sunder(c, w.spell())
}

// halve returns a cut that leaves each side able to move a seat. Each gets one of two replicas,
// and its share of the spare servers and the clients.
func (w *world) halve(a, b, third *member) *cut {
	c := &cut{inside: []*member{a}, out: true, in: true}
	others := slices.DeleteFunc(shuffled(w, w.members), func(m *member) bool { return m == a || m == b || m == third })
	for _, dealt := range [][]*member{w.servers, w.clients} {
		inside := w.chance(0.5)
		for _, m := range others {
			if slices.Contains(dealt, m) && !m.rogue {
				if inside = !inside; inside {
					c.inside = append(c.inside, m)
				}
			}
		}
	}
	return c
}

// longPartition halves the union for longer than a short absence. A shard's third replica may reach both sides.
func (w *world) longPartition() {
	seats := shuffled(w, w.seats(w.anyShard()))
	c := w.halve(seats[0], seats[1], seats[2])
	if w.chance(0.5) {
		c.bridge = seats[2]
	}
	w.sunder(c, w.between(6*sec, 18*sec))
}

// splitBy is the latest that a split begins.
const splitBy = 3 * sec

// split is a long partition between the honest replicas of a shard whose third is a rogue, which forks across it.
func (w *world) split() {
	for _, n := range w.rand.Perm(w.shards) {
		shard := charter.Shard(n)
		seats := shuffled(w, w.seats(shard))
		if i := slices.IndexFunc(seats, func(m *member) bool { return m.rogue }); i >= 0 {
			c, d := w.halve(seats[(i+1)%3], seats[(i+2)%3], seats[i]), w.between(8*sec, 20*sec)
			c.bridge = seats[i]
			seats[i].twins.straddle(c.inside, d)
			w.sunder(c, d)
			if arbiter := w.charter.Arbiter(shard, w.charter.Roster(shard)); w.chance(0.3) { // then only a leaver can approve a move
				w.crash(w.member(arbiter), d+w.spell())
			}
			return
		}
	}
}

func (w *world) sunder(c *cut, d time.Duration) {
	if w.healedAt != 0 {
		return
	}
	w.logf("%v are cut off: out %t, in %t, only from %v", c.inside, c.out, c.in, c.only)
	w.count("partitions")
	w.net.cuts = append(w.net.cuts, c)
	w.after(d, func() {
		w.logf("%v are no longer cut off", c.inside)
		w.net.cuts = slices.DeleteFunc(w.net.cuts, func(o *cut) bool { return o == c })
	})
}

func (w *world) breakConnections() {
	w.logf("connections break")
	for _, c := range slices.Clone(w.net.all) {
		if w.chance(0.3) {
			w.sever(c)
		}
	}
}

func (w *world) stall() {
	until := w.now + w.spell()/2
	w.logf("connections stall until %v", until)
	for _, c := range w.net.all {
		if way := w.rand.IntN(2); w.chance(0.2) {
			c.clearAt[way] = max(c.clearAt[way], min(until, w.storm))
		}
	}
}

func (w *world) pause() {
	if p := pick(w, w.members...).process; p != nil && !p.paused {
		w.logf("%s pauses", p.member)
		w.count("pauses")
		p.paused = true
		w.after(w.spell(), func() {
			w.logf("%s resumes", p.member)
			p.resume()
		})
	}
}

// crash ends a member's process, and starts another after a while.
func (w *world) crash(m *member, down time.Duration) {
	p := m.process
	if p == nil {
		return
	}
	w.logf("%s crashes", m)
	w.count("crashes")
	w.checkEvidence(p)
	m.process, p.ended = nil, true
	// What was written and not synced survives a kill, but not a loss of power.
	if m.Server && w.chance(0.7) {
		m.nextDisk, m.stamp, m.lostPower = p.disk.Crash(), "", true
		m.forget()
	} else if m.Server {
		m.nextDisk = p.disk.Clone()
	}
	for _, c := range slices.Clone(w.net.all) {
		if (c.dialler == p || c.listener == p) && w.chance(0.5) {
			w.sever(c)
		}
	}
	w.after(down, m.start)
}

func (w *world) blackout() {
	for _, m := range w.servers {
		if w.chance(0.8) {
			w.crash(m, w.spell()/4)
		}
	}
}

// loseDisk gives an honest server an old copy of its disk, or an empty one. Seldom is
// that a second loss for one of its shards, and never a third.
func (w *world) loseDisk(m *member, old bool, down time.Duration) {
	w.loseDiskBeside(pick(w, 0, 0, 0, 1), m, old, down)
}

// loseDiskBeside is loseDisk if no shard of the server's has more than so many other losses.
func (w *world) loseDiskBeside(tolerated int, m *member, old bool, down time.Duration) {
	tooMany := func(shard charter.Shard) bool { return w.damage[shard].lossesBut(m) > tolerated }
	if !w.losses || m.rogue || m.retired || slices.ContainsFunc(w.charter.EverHeld(m.ID), tooMany) {
		return
	}
	w.crash(m, down)
	cause := w.replaceDisk(m, old)
	m.behind = true
	for _, shard := range w.charter.EverHeld(m.ID) {
		w.lose(shard, m, cause)
	}
}

// replaceDisk has a server that is down start again on an empty disk, or on an old one if it has any.
func (w *world) replaceDisk(m *member, old bool) loss {
	m.lost = append(m.lost, lostDisk{m.nextDisk, w.now})
	cause := emptyDisk
	m.nextDisk, m.lostDisk = storage.NewMemory(), true
	m.forget()
	if old && len(m.backups) > 0 {
		cause, m.nextDisk = oldDisk, pick(w, m.backups...).Clone()
	}
	w.logf("%s gets %s", m, cause)
	w.count("lost disks: " + string(cause))
	return cause
}

// ambush aims at a moment that chance seldom hits. Two replicas
// commit without the third, and one of them loses its disk. As soon as it has its
// join grants, the only replica that still holds those writes is cut off.
func (w *world) ambush() {
	seats := shuffled(w, w.seats(w.anyShard()))
	victim, holder, laggard := seats[0], seats[1], seats[2]
	apart := w.between(sec, 3*sec)
	w.sunder(&cut{inside: []*member{laggard}, out: true, in: true}, apart)
	w.sunder(&cut{inside: []*member{laggard}, only: holder, out: true, in: true}, apart+2*sec)
	w.after(apart, func() {
		if w.healedAt == 0 {
			w.loseDisk(victim, w.chance(0.5), 0)
			w.onceJoined(victim, func() { w.sunder(&cut{inside: []*member{holder}, out: true, in: true}, w.between(2*sec, 6*sec)) })
		}
	})
}

// wipeTwo lets two replicas commit without the third, and then empties both their disks.
func (w *world) wipeTwo() {
	seats, apart := shuffled(w, w.seats(w.anyShard())), w.between(sec, 3*sec)
	if !w.chance(0.3) { // the shard then waits for the rest of the storm
		return
	}
	w.sunder(&cut{inside: seats[:1], out: true, in: true}, apart)
	w.after(apart, func() {
		for _, m := range seats[1:] {
			if w.healedAt == 0 {
				w.loseDiskBeside(1, m, false, w.between(0, sec))
			}
		}
	})
}

// onceJoined acts as soon as a server has its join grants, if that is before the healing.
func (w *world) onceJoined(m *member, act func()) {
	w.after(2*ms, func() {
		if m.process != nil && m.process.status().Waiting == 0 {
			act()
		} else if w.healedAt == 0 && !m.rogue {
			w.onceJoined(m, act)
		}
	})
}

// maroon cuts a leader off with one client, which only reads meanwhile. With no
// write to fail, nothing but the quorum round tells it that it has been replaced.
func (w *world) maroon() {
	for _, m := range w.seats(w.anyShard()) {
		if m.process != nil && m.process.status().Leads > 0 {
			reader, d := pick(w, w.clients...), w.between(3*sec, 7*sec)
			reader.readsUntil = w.now + d
			w.after(300*ms, func() { w.sunder(&cut{inside: []*member{m, reader}, out: true, in: true}, d) })
			return
		}
	}
}

// absent keeps a server that holds a seat away for long enough to lose it.
func (w *world) absent() {
	m, d := w.anyHolder(), w.between(3*sec, 12*sec)
	if w.chance(0.5) && !m.rogue {
		w.crash(m, d)
	} else {
		w.sunder(&cut{inside: []*member{m, pick(w, w.clients...)}, out: true, in: true}, d)
	}
}

// stop stops a server gracefully, and starts it again.
func (w *world) stop() {
	p := pick(w, w.servers...).process
	if p == nil {
		return
	}
	w.logf("%s is asked to stop", p.member)
	w.count("graceful stops")
	down := w.spell()
	p.leaving = true
	p.every(server.TickEvery, func() {
		if p.core.Leave() {
			w.crash(p.member, down)
		}
	})
}

// waylay aims a fault at a move that has just been committed or certified.
func (w *world) waylay(move *charter.Move) {
	if w.healedAt != 0 || !w.chance(w.waylaying) {
		return
	}
	stayers, leaver := move.Stayers(), w.member(move.From.Seats[move.Seat])
	stayer := w.member(pick(w, stayers[:]...))
	victim := pick(w, stayer, stayer, leaver, w.member(move.To))
	w.after(w.between(0, pick(w, ms, 30*ms, 500*ms)), func() {
		if w.healedAt != 0 {
			return
		}
		switch w.count("moves waylaid"); w.rand.IntN(5) {
		case 0:
			w.crash(victim, w.spell())
		case 1:
			w.sunder(&cut{inside: []*member{victim}, out: true, in: true}, w.spell())
		case 2:
			w.loseDisk(victim, w.chance(0.7), w.spell()/4)
		case 3: // the successor is left with nobody who remembers the move
			for _, id := range stayers {
				w.forget(w.member(id))
			}
		default: // a stayer forgets the move, and meets only the old holder and a client
			w.loseDisk(stayer, true, 0)
			leaver.start()
			w.sunder(&cut{inside: []*member{stayer, leaver, pick(w, w.clients...)}, out: true, in: true}, w.between(2*sec, 6*sec))
		}
	})
}

// forget has a server start again on an old or an empty disk. A rogue does that of its own accord.
func (w *world) forget(m *member) {
	if m.twins != nil {
		m.twins.restart(m.twins.anyPastDisk())
	} else {
		w.loseDiskBeside(1, m, w.chance(0.3), w.spell()/4)
	}
}

// heal ends every fault.
func (w *world) heal() {
	w.logf("everything is healed")
	w.healedAt, w.net.cuts = w.now, nil
	for _, m := range w.members {
		if m.slowUntil = 0; m.process != nil && m.process.leaving {
			w.crash(m, 0)
		}
		if m.start(); m.process != nil {
			m.process.resume()
		}
		if m.twins != nil {
			m.twins.chooseEnding()
		}
	}
	w.demandRecovery()
}
