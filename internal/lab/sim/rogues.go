package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/rogue"
)

// orderRogue most often gives one of a few orders, so that each meets many states of the union.
func (w *world) orderRogue(*machine, time.Duration) {
	if w.RandomRogue {
		if !w.storm.rogueWaits {
			w.drawHabits(w.oneIn(20))
		}
		return
	}
	b := pick(w, rogue.Behaviours()...)
	if w.Payments && w.oneIn(4) {
		b = pick(w, rogue.LiesToPayers()...)
	}
	if len(w.storm.habits) < 3 {
		w.storm.habits = append(w.storm.habits, b)
	} else if !w.oneIn(3) {
		b = pick(w, w.storm.habits...)
	}
	w.storm.rogueIsLost = w.storm.rogueIsLost || b.Ends == rogue.Proven
	w.storm.rogueHasFalseTime = w.storm.rogueHasFalseTime || b.Name == "wrong-clock"
	w.order(b.Name)
}

// habitsAfterStorm is how many sets of habits the shards must serve beside, one after another, once nothing else is wrong.
const habitsAfterStorm = 5

// drawHabits gives the rogue new ones. Bold ones most often convict it, and it then gets no seat again.
func (w *world) drawHabits(areBold bool) {
	w.note("random habits")
	if w.storm.rogueIsLost = true; areBold {
		w.order(rogue.RandomAndBold)
	} else {
		w.order(rogue.Random)
	}
}

// tryHabits demands service beside so many sets of habits. Before each the rogue is honest for a while, to get its seat back.
func (w *world) tryHabits(sets int, then func()) {
	if sets == 0 {
		then()
		return
	}
	w.order(rogue.Honest)
	patience := w.now + time.Minute
	w.until(500*time.Millisecond, func() bool {
		if w.now < patience && w.ledgers[0].isAway() && !w.isRogueExposed() {
			return false
		}
		w.drawHabits(sets == 1 || w.oneIn(5))
		mend := w.crashBesideCandidate()
		w.cutBesideMember()
		w.after(pick(w, 0, w.upTo(3*time.Second)), func() {
			w.demandService(w.now, func() {
				mend()
				w.tryHabits(sets-1, then)
			})
		})
		return true
	})
}

// crashBesideCandidate takes a member away if the rogue has no seat, so that it may be asked to stand in. Some other firm must be able to.
func (w *world) crashBesideCandidate() (mend func()) {
	l, firms := w.ledgers[0], map[charter.Firm]bool{}
	for _, id := range w.charter.Candidates(l.shard) {
		firms[w.charter.Member(id).Firm] = true
	}
	if w.shards > 1 || l.isAway() || l.present.Seats.Has(w.storm.rogue) || len(firms) < charter.Seats+2 {
		return func() {}
	}
	m := w.machines[pick(w, l.present.Seats[:]...).Server]
	w.note("crashes beside a rogue candidate", m)
	m.kill()
	for _, id := range w.charter.Candidates(l.shard) { // or one that ranks higher would most often be asked
		if id != w.storm.rogue && !l.present.Seats.Has(id) {
			w.cut([]*machine{w.machines[id]}, w.servers, time.Second)
		}
	}
	return func() { w.start(m) }
}

// cutBesideMember at times parts the rogue's fellow members for a second. Their pair then has a mark, so it is not simply the best.
func (w *world) cutBesideMember() {
	seats := w.ledgers[0].present.Seats
	if seat := seats.Of(w.storm.rogue); seat >= 0 && w.oneIn(3) {
		w.note("cuts beside a rogue member")
		w.cut([]*machine{w.machines[seats[(seat+1)%3].Server]}, []*machine{w.machines[seats[(seat+2)%3].Server]}, time.Second)
	}
}

func (w *world) isRogueExposed() bool {
	return slices.ContainsFunc(w.servers, func(m *machine) bool {
		return len(m.running) > 0 && m.running[0].node().Docket().IsExposed(w.storm.rogue)
	})
}

func (w *world) order(behaviour string) {
	for _, p := range w.machines[w.storm.rogue].running {
		w.logf("%v is ordered: %s", p, behaviour)
		p.do(func() { p.must(p.server.(*rogue.Rogue).Order(behaviour)) })
	}
}

// conspire is the attack that needs no script. The rogue goes back to an old disk, and will not be told so.
// One of its peers is cut off, and the other, to which something else happens, is left to close the epoch with it.
func (w *world) conspire(_ *machine, d time.Duration) {
	m, seats := w.machines[w.storm.rogue], w.ledgers[0].present.Seats
	seat := seats.Of(m.ID)
	if seat < 0 || len(m.backups) == 0 {
		return
	}
	turn := 1 + w.rand.IntN(2)
	victim, third := w.machines[seats[(seat+turn)%3].Server], w.machines[seats[(seat+3-turn)%3].Server]
	d = min(d+2*time.Second, w.stormFor-w.now)
	w.storm.rogueIsLost = true
	w.cut([]*machine{third}, w.servers, d)
	w.crash(m, w.upTo(d/4))
	m.disk = w.someBackup(m).disk.Crash()
	if w.theme.disks {
		w.hurtDisk(victim, w.upTo(d/4))
	} else {
		pick(w, w.crash, w.pause, w.loseFrames)(victim, w.upTo(d/4))
	}
}
