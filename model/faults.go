package model

// faults is what has gone wrong so far.
type faults struct {
	copied              disk
	copyOf              group // the server whose disk that is, if any
	rogues              group
	hurt                group // the servers that have been faulty since the shard was last whole
	crashes, diskFaults uint8
}

// A diskFault is a kind of start on something other than the server's true disk.
type diskFault uint8

const (
	emptyDisk diskFault = 1 << iota
	oldDisk
	secondProcess // on a copy, while the first runs on

	anyDiskFault = emptyDisk | oldDisk | secondProcess
)

func (w *world) maySuffer(kinds diskFault) bool {
	return w.diskFaults < w.maxDiskFaults && w.kinds&kinds != 0
}

func (w *world) roguesIn(e *epoch) (n int) {
	for _, m := range e.seats {
		if w.isRogue(m) {
			n++
		}
	}
	return n
}

// start returns a new process of p's server.
func (w *world) start(p *process, d disk) process {
	started := process{member: p.member, running: true}
	for other := range w.eachProcess {
		if other.server == p.server {
			started.incarnation = max(started.incarnation, other.incarnation+1)
		}
	}
	switch {
	case w.without(newIncarnation):
		started = *p
	case w.without(signAsSelf):
		started.owes = p.owes
	case w.without(syncEpoch) && d.epoch > 0:
		d.epoch--
	}
	if !w.without(syncIncarnation) {
		d.incarnations = d.incarnations.with(started.incarnation)
	}
	started.disk, started.head = d, d.head
	return started
}

// crash includes the restart, because to be down is the same as to take no steps.
func (w *world) crash(p *process) bool {
	p.disk.heirOf = p.disk.heirOf.with(p.incarnation)
	*p = w.start(p, p.disk)
	w.crashes++
	return true
}

func (w *world) copyDisk(p *process) bool {
	w.copied, w.copyOf = p.disk, w.copyOf.with(p.server)
	return true
}

func (w *world) takeCopy() disk {
	d := w.copied
	w.copied, w.copyOf = disk{}, 0
	return d
}

func (w *world) startFaultily(p *process, d disk) process {
	w.diskFaults++
	w.hurt = w.hurt.with(p.server)
	return w.start(p, d)
}

func (w *world) restartEmpty(p *process) bool {
	*p = w.startFaultily(p, disk{})
	return true
}

func (w *world) restartOnCopy(p *process) bool {
	*p = w.startFaultily(p, w.takeCopy())
	return true
}

func (w *world) startTwin(p *process) bool {
	if w.processes[twin].running {
		return false
	}
	d := w.takeCopy()
	if w.without(soundIsAlone) && d == p.disk {
		d.heirOf = d.heirOf.with(p.incarnation)
	}
	w.processes[twin] = w.startFaultily(p, d)
	return true
}

// showSeal shows a member a seal of its server's that seems synced, and that its disk lacks.
func (w *world) showSeal(p *process) bool {
	p.disk.knownOld = true
	e := w.epochOf(p)
	for l := range (e.released[e.seatOf(p.server)] &^ w.prefixes[p.head]).each {
		if !w.isRead(l) || w.without(sealSaysSynced) {
			return true
		}
	}
	if w.without(sealWithNonce) {
		return !w.prefixes[p.head].covers(e.vouched[e.seatOf(p.server)])
	}
	return w.without(sealOfSeat) && p.disk.incarnations.with(p.incarnation).size() <= int(p.incarnation)
}
