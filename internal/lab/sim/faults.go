package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/rogue"
)

// A storm is the time in which things go wrong. Every fault ends with it.
type storm struct {
	faults []fault // those that this run draws from
	aimed  [moments]int

	rogue             charter.ID // or 0
	habits            []rogue.Behaviour
	discardedAt       time.Duration // when an operator last had to help
	rogueWaits        bool          // it has no habits until the storm is over, so that it then has its place and no marks
	rogueIsLost       bool          // it has done what it cannot come back from
	rogueHasFalseTime bool          // it has fed itself one, which it keeps until it restarts
	hurt              []*machine    // whose disks are lost, old or doubled, since every shard last had three full members
}

// A fault befalls a server, or begins there, and lasts for d.
type fault struct {
	name   string
	strike func(w *world, m *machine, d time.Duration)
}

// A moment is a step of the protocol at which a fault does most harm.
type moment int

const (
	consenting moment = iota
	stopping
	signing
	certifying
	opening
	supplying
	answering
	moments
)

// beginStorm leaves some kinds of fault out, and doubles others, since a run that has them all gets deep into none.
func (w *world) beginStorm() {
	crash := fault{"crashes", (*world).crash}
	w.storm.faults = []fault{crash}
	for _, f := range []fault{
		crash, {"pauses", (*world).pause}, {"planned stops", (*world).leave}, {"power cuts", (*world).cutPower},
		{"isolations", (*world).isolate}, {"cut pairs", (*world).cutPair}, {"partitions", (*world).partition},
		{"lossy links", (*world).loseFrames}, {"slow links", (*world).delayFrames}, {"wrong clocks", (*world).skewClock},
		{"slow disks", func(w *world, m *machine, d time.Duration) { m.slowUntil = w.now + d }},
		{"full disks", func(w *world, m *machine, d time.Duration) { m.fullUntil = w.now + d }},
		{"faults of councillors", (*world).hitCouncil}, {"faults of clients", (*world).hitClient},
		{"changes of members", (*world).changeMembers}, {"late recovers", (*world).recoverLate},
	} {
		w.storm.faults = append(w.storm.faults, slices.Repeat([]fault{f}, pick(w, 0, 0, 1, 2))...)
	}
	for i := 0; i < len(upheavals) && w.Deals; i++ {
		w.storm.faults = append(w.storm.faults, slices.Repeat(upheavals[i:i+1], pick(w, 0, 1, 2, 4))...)
	}
	often := func(isWanted bool, f fault) {
		if isWanted {
			w.storm.faults = append(w.storm.faults, slices.Repeat([]fault{f}, 1+len(w.storm.faults)/3)...)
		}
	}
	often(w.theme.disks, fault{"threats to a disk", (*world).hurtDisk})
	often(w.theme.disaster, fault{"threats of disaster", (*world).destroy})
	often(w.theme.rogue, fault{"orders to the rogue", (*world).orderRogue})
	often(w.theme.rogue && (w.theme.disks || w.oneIn(3)), fault{"conspiracies", (*world).conspire})
	if w.storm.rogueWaits = w.RandomRogue && w.oneIn(2); w.RandomRogue && !w.storm.rogueWaits && !w.oneIn(3) { // from the founding on
		w.after(0, func() { w.drawHabits(false) })
	}
	w.until(500*time.Millisecond, w.tendDisks)
	w.until(time.Second, w.recoverShards)
	for range w.stormFor / w.faultEvery {
		w.after(w.upTo(w.stormFor), func() {
			w.strike(w.victim(pick(w, w.ledgers...).shard))
			w.storm.aimed[w.rand.IntN(int(moments))] += pick(w, 0, 1, 1, 2)
		})
	}
	w.after(w.stormFor+time.Millisecond, w.heal)
}

func (w *world) isCalm() bool { return w.now >= w.stormFor }

// victim returns a server, which is most often one of a shard's members.
func (w *world) victim(s charter.Shard) *machine {
	if w.oneIn(5) {
		return pick(w, w.servers...)
	}
	return w.machines[pick(w, w.ledgers[s].present.Seats[:]...).Server]
}

// reach says that a server has come to a moment, and lets loose a fault that waits for it.
func (w *world) reach(at moment, m *machine, s charter.Shard) {
	if w.storm.aimed[at] > 0 && w.oneIn(2) {
		w.storm.aimed[at]--
		w.after(pick(w, 0, w.upTo(2*w.latency+w.syncIn)), func() { w.strike(pick(w, m, w.victim(s))) })
	}
}

func (w *world) strike(m *machine) {
	if !w.isCalm() {
		f, d := pick(w, w.storm.faults...), min(w.spread(12*time.Second, 8), w.stormFor-w.now)
		w.note(f.name, m, d)
		f.strike(w, m, d)
	}
}

func (w *world) everyone() []*machine { return slices.Concat(w.servers, w.clients, w.councillors) }

func (w *world) crash(m *machine, d time.Duration) {
	m.isDark = w.oneIn(3)
	m.kill()
	w.after(d, func() { w.start(m) })
}

func (*world) pause(m *machine, d time.Duration) {
	for _, p := range m.running {
		p.pause(d)
	}
}

func (w *world) leave(m *machine, d time.Duration) {
	for _, p := range m.running {
		p.do(p.server.Leave)
		deadline := w.now + 5*time.Second
		w.until(20*time.Millisecond, func() bool {
			if !p.hasEnded && (w.now >= deadline || w.isCalm() || !p.isPaused() && p.server.HasLeft()) {
				p.end()
				w.after(max(0, min(d, w.stormFor-w.now)), func() { w.start(m) })
			}
			return p.hasEnded
		})
	}
}

func (w *world) cutPower(_ *machine, d time.Duration) {
	for _, m := range pick(w, w.servers, slices.Concat(w.servers, w.councillors)) {
		w.crash(m, w.spread(d, 4))
	}
}

// cut loses or holds what goes from some machines to others, or what comes back, or both.
func (w *world) cut(some, others []*machine, d time.Duration) {
	ways, holds := pick(w, "out", "in", "both", "both"), w.oneIn(3)
	w.logf("cut %v from %v: %s, holding=%t", some, others, ways, holds)
	for _, a := range some {
		for _, b := range others {
			if l := w.link(a.ID, b.ID); ways != "in" {
				l.cutUntil, l.holds = w.now+d, holds
			}
			if l := w.link(b.ID, a.ID); ways != "out" {
				l.cutUntil, l.holds = w.now+d, holds
			}
		}
	}
}

func (w *world) isolate(m *machine, d time.Duration) {
	w.cut([]*machine{m}, pick(w, w.everyone(), slices.Concat(w.servers, w.councillors), w.servers, w.councillors, w.clients), d)
}

func (w *world) cutPair(m *machine, d time.Duration) {
	w.cut([]*machine{m}, []*machine{w.victim(0)}, d)
}

func (w *world) partition(_ *machine, d time.Duration) {
	var sides [2][]*machine
	for _, m := range w.everyone() {
		side := w.rand.IntN(2)
		sides[side] = append(sides[side], m)
	}
	w.cut(sides[0], sides[1], d)
}

// linksOf returns the links to and from one server, or now and then all of them.
func (w *world) linksOf(m *machine) (links []*link) {
	for _, a := range pick(w, []*machine{m}, []*machine{m}, w.servers) {
		for _, b := range w.everyone() {
			links = append(links, w.link(a.ID, b.ID), w.link(b.ID, a.ID))
		}
	}
	return links
}

func (w *world) loseFrames(m *machine, d time.Duration) {
	for _, l := range w.linksOf(m) {
		l.lossyUntil = w.now + d
	}
}

func (w *world) delayFrames(m *machine, d time.Duration) {
	delay := w.spread(2*time.Second, 6)
	for _, l := range w.linksOf(m) {
		l.slowUntil, l.delay = w.now+d, delay
	}
}

func (w *world) skewClock(m *machine, d time.Duration) {
	off := pick(w, w.spread(4*time.Second, 6), w.upTo(3*time.Hour))
	w.setClock(m, pick(w, off, -off))
	w.logf("the clock of %v is off by %v", m, m.skew)
	w.after(d, func() { w.setClock(m, 0) })
}

// setClock sets a server's firm's councillor's too, since only councillors' clocks steer the union's time.
func (w *world) setClock(m *machine, ahead time.Duration) {
	m.skew = ahead
	for _, c := range w.councillors {
		if c.Firm == m.Firm && m.Role == charter.Server {
			c.skew = ahead
		}
	}
}

// hitCouncil strikes any number of councillors, so the rest are often no quorum.
func (w *world) hitCouncil(_ *machine, d time.Duration) {
	for range 1 + w.rand.IntN(w.firms) {
		pick(w, w.crash, w.pause, w.isolate, w.skewClock)(pick(w, w.councillors...), d)
	}
}

func (w *world) hitClient(_ *machine, d time.Duration) {
	pick(w, w.crash, w.pause, w.isolate, w.skewClock)(pick(w, w.clients...), d)
}
