package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// A backup is a copy of a disk that nothing marks as one.
type backup struct {
	disk *disk.Memory
	at   time.Duration
}

// deposits follow the seals that a server leaves with the councillors, and so tell whether it can know that a disk is old.
type deposits struct {
	polledAt    time.Duration
	syncedAfter map[uint64]time.Duration     // by seal
	held        map[charter.ID]time.Duration // that time, for the newest seal that each councillor has synced
	mayBeMissed bool                         // its machine has had a copy of its disk that no councillor's seal need show to be old
	unsynced    []func()                     // at a councillor
}

func (p *process) notePoll(f *frame.Poll) {
	if _, isKnown := p.syncedAfter[f.Newest.Seal.Number]; !isKnown {
		p.syncedAfter[f.Newest.Seal.Number] = p.polledAt
	}
	p.polledAt = p.w.now
}

func (p *process) takeDeposit(from *process, f *frame.Poll) {
	p.unsynced = append(p.unsynced, func() { from.deposits.held[p.ID] = from.syncedAfter[f.Newest.Seal.Number] })
}

func (p *process) syncDeposits() {
	for _, keep := range p.unsynced {
		keep()
	}
	p.unsynced = nil
}

// mayBeMissed returns the processes that may have synced more than a copy of their disk holds, with no seal at the councillors to show it.
func (w *world) mayBeMissed(m *machine, copiedAt time.Duration) (list []*process) {
	for _, p := range w.processes {
		isUnshown := slices.ContainsFunc(w.councillors, func(c *machine) bool { return p.deposits.held[c.ID] <= copiedAt })
		if p.machine == m && (!p.hasEnded || p.endedAt >= copiedAt) && p.began <= copiedAt && isUnshown {
			list = append(list, p)
		}
	}
	return list
}

// noteCopy says that a machine is about to run on a copy of its disk.
func (w *world) noteCopy(m *machine, copiedAt time.Duration) {
	for _, p := range w.mayBeMissed(m, copiedAt) {
		p.mayBeMissed = true
	}
}

func (w *world) someBackup(m *machine) backup {
	return pick(w, m.backups[max(0, len(m.backups)-pick(w, 1, 6, 100)):]...)
}

func (w *world) isHurt(m *machine) bool { return slices.Contains(w.storm.hurt, m) }

// isLost reports whether the member in a seat cannot be counted on to close its epoch.
func (l *ledger) isLost(seat chain.Process) bool {
	w := l.w
	m, p := w.machines[seat.Server], w.processes[seat]
	return m.isGone || slices.Contains(l.discarded, seat) || p != nil && p.diskNumber != m.replaced || m.ID == w.storm.rogue && w.storm.rogueIsLost
}

// mayBeDeceived reports whether a process may be on a disk that is old for an epoch, without knowing it.
func (w *world) mayBeDeceived(p *process, e *epoch.Epoch) bool {
	if !e.Seats.Has(p.ID) {
		return false
	}
	seated := w.processes[e.Seats[e.Seats.Of(p.ID)]]
	return seated != nil && seated != p && seated.mayBeMissed
}

// tendDisks takes backups, and notices when every shard has three full members again.
func (w *world) tendDisks() (isLast bool) {
	for _, m := range w.servers {
		if !w.isCalm() && (w.theme.disks || w.theme.disaster) {
			m.backups = append(m.backups, backup{m.disk.Crash(), w.now})
		}
	}
	hasTwin := slices.ContainsFunc(w.servers, func(m *machine) bool { return len(m.running) > 1 })
	if len(w.storm.hurt) > 0 && !hasTwin && !slices.ContainsFunc(w.ledgers, (*ledger).isShort) {
		w.logf("every shard has three full members")
		w.storm.hurt = nil
	}
	return false
}

// isShort reports whether the shard has fewer than three full members. In epoch 0 it has none.
func (l *ledger) isShort() bool {
	return l.present.Number == 0 || slices.ContainsFunc(l.present.Seats[:], func(seat chain.Process) bool {
		return l.isLost(seat) || !l.isFull(l.w.machines[seat.Server].disk)
	})
}

// hurtDisk empties a disk, takes it back, or starts a second process on a copy. Beside a rogue, the server must be able to know.
func (w *world) hurtDisk(m *machine, d time.Duration) {
	if slices.ContainsFunc(w.storm.hurt, func(other *machine) bool { return other != m }) || len(m.backups) == 0 {
		return
	}
	b, mayBeFaulty := w.someBackup(m), !w.theme.rogue || m.ID == w.storm.rogue
	switch {
	case w.oneIn(3) || !mayBeFaulty && len(w.mayBeMissed(m, b.at)) > 0:
		w.note("empty disks", m)
		w.replaceDisk(m, disk.NewMemory(), d)
	case mayBeFaulty && len(m.running) == 1 && w.oneIn(2):
		w.note("twins", m)
		w.hurt(m)
		w.noteCopy(m, w.now)
		w.after(d, pick(w, m.running[0], w.launch(m, m.disk.Crash())).end)
	default:
		w.note("old disks", m)
		w.takeBack(m, b, d)
	}
}

func (w *world) hurt(m *machine) {
	m.replaced++
	w.storm.hurt = append(w.storm.hurt, m)
}

func (w *world) takeBack(m *machine, b backup, d time.Duration) {
	w.noteCopy(m, b.at)
	w.replaceDisk(m, b.disk.Crash(), d)
}

func (w *world) replaceDisk(m *machine, with *disk.Memory, d time.Duration) {
	w.crash(m, d)
	w.hurt(m)
	m.disk = with
}

// destroy empties the disks of two of a shard's members. In a union of one shard it may take the third back too, so that nobody survives.
func (w *world) destroy(_ *machine, d time.Duration) {
	l := pick(w, w.ledgers...)
	if len(w.storm.hurt) > 0 || l.present.Number == 0 || w.now < time.Second {
		return
	}
	seats, spared := l.present.Seats.Servers(), w.rand.IntN(len(l.present.Seats))
	w.note("disasters", seats, "but for", seats[spared])
	for seat, id := range seats {
		if seat != spared {
			w.replaceDisk(w.machines[id], disk.NewMemory(), w.upTo(d))
		} else if (w.shards == 1 || w.Deals) && w.oneIn(2) {
			w.note("disasters with no survivor")
			w.takeBack(w.machines[id], w.someBackup(w.machines[id]), w.upTo(d))
		}
	}
}
