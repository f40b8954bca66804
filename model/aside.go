package model

// This file is the logs that a replica keeps aside, and the waiver that brings them back. Only a scenario with Waiver has them.
//
//   - A replica that gives way keeps its log as a fallback, until it has reached its floor. Until then it has lost data.
//   - One that is shown to be old keeps its old log, until it has been refilled with as much. It votes for no log that ends before the old commit.
//   - Neither confirms anything meanwhile, and both go back to that log at a waiver.
//   - A waiver lets each server start from any disk. So a newcomer cuts off an uncommitted tail that has gone past an anchor another way.

// An aside is a log that a replica has given up, and still has on its disk.
type aside struct {
	log     raftLog
	commit  uint8
	gaveWay bool // it is a fallback, and not an old log
}

// waiverNumber is above the number of any stream from before the waiver.
const waiverNumber = 16

// asideOf returns what a process keeps aside, which may be nothing.
func (r *run) asideOf(p process) aside {
	if !r.Waiver || r.isRogue(p) {
		return aside{}
	}
	return r.descents[p].aside
}

// setAside comes before a blank opening. Of two logs the first is kept.
func (r *run) setAside(p process, gaveWay bool) {
	erases := gaveWay && r.has(NoFallback) || !gaveWay && r.has(NoOldLog)
	if me := &r.replicas[p]; r.Waiver && !erases && r.asideOf(p) == (aside{}) && me.log.length() > 0 {
		r.descents[p].aside = aside{me.log, me.commit, gaveWay}
	}
}

// noteRefills ends each loss, and frees each log that is kept aside, once the replica has been refilled far enough.
func (r *run) noteRefills() {
	for _, p := range r.honestHolders() {
		me, kept := &r.replicas[p], r.asideOf(p)
		if !r.Waiver || !me.serving() {
			continue
		}
		atFloor := me.log.last() >= me.floor
		me.lostData = me.lostData && !atFloor
		caughtUp := me.log.termAt(me.commit) == me.term
		replaced := me.log.length() >= kept.log.length() || caughtUp && me.commit >= kept.commit
		if kept.gaveWay {
			replaced = atFloor && me.log.length() > 0
		}
		if replaced {
			r.descents[p].aside = aside{}
		}
	}
}

// fallsShort reports whether a log that ends at a point lacks some of what a replica's old log had committed.
func (r *run) fallsShort(p process, last point) bool {
	kept := r.asideOf(p)
	return !kept.gaveWay && last.index() < kept.commit
}

// mayConfirm is false while a waiver could take either honest replica back to a log without what is confirmed.
func (r *run) mayConfirm() bool {
	return r.has(ConfirmsBesideAside) || r.asideOf(first) == (aside{}) && r.asideOf(second) == (aside{})
}

// reminderSteps has the rogue show an honest replica a signature that it has kept from a disk which was lost long ago.
// The real replica first asks its peers whether they have the records. A rogue can get round that, so the model does not ask.
func (r *run) reminderSteps(next func(run)) {
	for _, p := range r.honestHolders() {
		if me := &r.replicas[p]; r.reminders < r.Reminders && !r.convicted && me.log.length() > 0 {
			n := *r
			n.reminders++
			n.setAside(p, false)
			n.openBlank(p, me.stream.number+1, true)
			n.tell(p, "is shown a signature that the rogue has kept, and opens blank")
			next(n)
		}
	}
}

// waive is an amendment that keeps every seat. Everyone hears of it at once, and starts again from the disk that it has.
func (r *run) waive() {
	r.tell(first, "and the others hear of a waiver")
	for p := range processes {
		r.waivedIn = max(r.waivedIn, r.replicas[p].term, 1)
	}
	for p := range processes {
		me := &r.replicas[p]
		if !me.running() {
			continue
		}
		if kept := r.asideOf(p); kept != (aside{}) {
			me.log, me.commit = kept.log, kept.commit
			r.tell(p, "goes back to %v", me.log)
		}
		r.forgetDescent(p)
		me.term, me.floor, me.lostData, me.lineJoined = r.waivedIn, 0, false, true
		for s := range me.peers {
			me.peers[s] = peer{acked: me.peers[s].acked, verified: everyProcess}
		}
		r.openIntact(p, waiverNumber)
	}
}

// cutTail drops the uncommitted entries of a newcomer's log, if that has gone past its anchor another way.
func (r *run) cutTail(p process) {
	if !r.Waiver || r.isRogue(p) {
		return
	}
	me, anchor := &r.replicas[p], r.descents[p].anchor
	if me.log.extends(anchor) || me.log.last() < anchor.last() {
		return
	}
	underLaterWaiver := r.waivedIn != 0 && me.log.last().term() > r.waivedIn && anchor.last().term() <= r.waivedIn
	committedLess := me.commit < anchor.length() && me.committed().last() < anchor.last()
	if committedLess && !underLaterWaiver && !r.has(NoTailCut) {
		me.log = me.committed()
		r.tell(p, "cuts its log to %v", me.log)
	} else {
		r.descents[p].anchor = raftLog{} // which it can never reach
	}
}
