package sim

import (
	"time"

	"quayside.example/ledgerwatch/internal/lab/rogue"
)

// orderRogue most often gives one of a few orders, so that each meets many states of the union.
func (w *world) orderRogue(*machine, time.Duration) {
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
