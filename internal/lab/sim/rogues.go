package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
)

// rogueFirms says how many firms cheat in a seed's run: by its last digit, none
// for 1, 2, 6 and 7, two for 4 and 9, and otherwise one.
func rogueFirms(seed uint64) int { return [...]int{1, 0, 0, 1, 2}[seed%5] }

// A plot is what a rogue server has been told, and has done.
type plot struct {
	core  *rogue.Rogue // of the running process
	order rogue.Behaviour
	// struck lists the behaviours that it has acted on, and acting says that the
	// present one is among them.
	struck []rogue.Behaviour
	acting bool
	// unsealed lists the earlier ones that it has acted on only in its open batch.
	unsealed []rogue.Behaviour
}

// recruit turns whole firms rogue, and gives their servers orders.
func (w *world) recruit() {
	for recruited := 0; recruited < rogueFirms(w.result.Seed); {
		// Most often the holder of a seat 0, since a leader has most to lie about.
		first := w.seats(charter.Shard(w.rand.IntN(w.shards)))[pick(w, 0, 0, 1, 2)]
		if w.chance(0.1) {
			first = pick(w, w.servers...)
		}
		if !first.rogue {
			recruited++
			for _, m := range w.members {
				m.rogue = m.rogue || m.Firm == first.Firm
			}
		}
	}
	behaviours := rogue.Behaviours()
	mutate := behaviours[slices.IndexFunc(behaviours, func(b rogue.Behaviour) bool { return b.Name == "mutate" })]
	for _, m := range w.servers {
		for i := 0; m.rogue && (i == 0 || i < 3 && w.chance(0.25)); i++ {
			b := pick(w, mutate, pick(w, behaviours...), pick(w, behaviours...), pick(w, behaviours...))
			w.after(w.between(0, w.storm*4/5), func() { m.command(b) })
		}
	}
}

var honesty = rogue.Behaviour{Name: rogue.Honest, Ends: rogue.Harmless}

func (m *member) command(b rogue.Behaviour) {
	m.w.logf("%s is ordered: %s", m, b.Name)
	if m.process != nil && m.core.Struck() && !m.acting {
		m.unsealed = append(m.unsealed, m.order)
	}
	m.order, m.acting = b, false
	if m.process != nil {
		if err := m.core.Order(b.Name); err != nil {
			m.w.breach(noError, "%v", err)
		}
	}
}

// standDown ends, at the healing, the orders that have had their chance. Half of
// the others go on.
func (w *world) standDown() {
	for _, m := range w.servers {
		if m.rogue && (!m.acting || w.chance(0.5)) {
			m.command(honesty)
		}
	}
}

func (d *driver) startRogue(cfg server.NodeConfig) error {
	m := d.member
	cfg.Disk = &tappedDisk{Memory: m.disk, m: m}
	core, err := rogue.New(cfg)
	if err != nil {
		d.w.logf("%s cannot continue its own lie, and takes an empty disk: %v", m, err)
		m.disk, m.lostDisk = storage.NewMemory(), true
		d.w.wiped(m)
		cfg.Disk = &tappedDisk{Memory: m.disk, m: m}
		if core, err = rogue.New(cfg); err != nil {
			return err
		}
	}
	m.plot.core, d.core, d.node = core, core, core.Node()
	if m.order.Name == "" || m.order.Ends == rogue.Proven && m.acting {
		m.order = honesty
	}
	m.acting, m.unsealed = false, nil
	return core.Order(m.order.Name)
}

// watchRogue notes what a rogue did in the batch that it has just sealed.
func (d *driver) watchRogue() {
	m := d.member
	m.struck, m.unsealed = append(m.struck, m.unsealed...), nil
	if m.plot.core.Struck() && !m.acting {
		d.w.logf("%s strikes: %s", m, m.order.Name)
		d.w.count("strikes: " + m.order.Name)
		m.acting, m.struck = true, append(m.struck, m.order)
	}
	if node := m.plot.core.Node(); node != d.node {
		d.w.logf("%s has wiped its disk", m)
		d.node, m.lostDisk = node, true
		d.w.wiped(m)
	}
}

// wiped notes that a rogue has lost its disk. Nobody can tell when it has caught
// up again, and it does not wait for the others to.
func (w *world) wiped(m *member) {
	m.behind = true
	for _, shard := range w.charter.ShardsOf(m.ID) {
		if w.secondLoss(m, shard) {
			w.seen.majorityLost[shard] = true
		}
	}
}

// withholds reports whether a rogue has ever kept back what a proof may need.
func (m *member) withholds() bool {
	return m.lostDisk || slices.ContainsFunc(m.struck, func(b rogue.Behaviour) bool {
		return b.Ends == rogue.Suspected || slices.Contains([]string{"lie-then-silent", "fork-offset", "twin"}, b.Name)
	})
}
