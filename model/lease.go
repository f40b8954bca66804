package model

// This file has the wait before an era that begins at a named base. The firms may be wrong that the old members are gone.

// The council that grants leases. Its rogues grant them to anyone, and tell the named servers whatever suits them.
const councillors, rogueCouncillors = 8, 2

// letLapse has a member's lease run out, or has it hear of the `recover`. Either way it stops.
func (w *world) letLapse(p *process) bool {
	wasStopped := p.stopped
	p.stopped = true
	return !wasStopped
}

// mayRenewUnaware reports whether enough councillors for a lease can lack the `recover` when the named servers begin to wait.
func (w *world) mayRenewUnaware() bool {
	unaware := councillors - w.quorum(councillors-rogueCouncillors, waitFromQuorum)
	return unaware+rogueCouncillors >= w.quorum(2*rogueCouncillors+1, leaseOfFive)
}

// hasWaited reports whether an honest server that the `recover` names may sign.
func (w *world) hasWaited() bool {
	e, stopped := &w.epochs[w.last], 0
	for _, m := range e.seats {
		if p := w.processOf(m); p == nil || p.stopped {
			stopped++ // as a rogue says that it has
		}
	}
	haveLeasesEnded := stopped == len(e.seats) || w.mayRenewUnaware() || w.without(outlastLease)
	return haveLeasesEnded || stopped >= w.quorum(2, twoHaveStopped)
}

// beginAfterWait yields the epochs that two of their members may sign. One rogue does not wait.
func (w *world) beginAfterWait(yield func(epoch)) {
	hasWaited := w.hasWaited()
	w.nameBases(func(next epoch) {
		if hasWaited || w.isRogue(next.seats[leader]) && w.without(twoNamedSign) {
			yield(next)
		}
	})
}
