package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An honest server may drop a committed write, by a blank opening, a snapshot or a cut in its log, only while another
// honest server has that write on its disk. Lost disks do not change that: the fewer copies are left, the more it matters.
// These are the only exceptions:
//
//   - It has just heard from a disk that had the write, and cannot know that the disk is lost since.
//   - The write is unconfirmed, a rogue has forked, and an honest server has the other branch. A holder must have the proof.
//   - damage.go concedes the write, and an honest server has gone on without it. If it is unconfirmed, it is also enough that
//     a rogue may claim to have it. But a server that a waiver leaves out waits for grace, as the firms may have named a worse copy.
//   - Two rogue firms have shared the shard, or two failed seats have made rival moves. No holder's word is worth anything then.

// wordLasts is how long a server may go by what a holder has told it, on the slowest clock.
const wordLasts = 7 * sec

// A lostDisk is a disk as it was when a fault took it away.
type lostDisk struct {
	disk *storage.Memory
	at   time.Duration
}

// hearsay is when a server process has learnt of others.
type hearsay struct {
	heardAt map[*process]time.Duration
	rosters map[charter.Shard]knownRoster
	oldLogs map[charter.Shard]*logEntry // that its own disk kept aside, as of its last step
}

type knownRoster struct {
	charter.Roster
	since time.Duration
}

func newHearsay() hearsay {
	return hearsay{heardAt: map[*process]time.Duration{}, rosters: map[charter.Shard]knownRoster{}, oldLogs: map[charter.Shard]*logEntry{}}
}

// fallbackName identifies the records that a server keeps aside, on whichever copy of its disk. It is empty if there are none.
func (p *process) fallbackName(shard charter.Shard, state trie.State) string {
	stored, ok := state.(interface{ Fallback() ([]byte, error) })
	if !ok {
		return ""
	}
	note, err := stored.Fallback()
	if err != nil {
		return ""
	}
	return fmt.Sprint(p.ID, shard, wire.Sum(note))
}

// checkCopies judges a step of an honest replica. A log that a blank opening keeps aside is not erased, so it is judged when it is dropped.
func (p *process) checkCopies(shard charter.Shard, r *replica.Replica, state trie.State, in *replica.Input, before *logEntry) {
	name, was := p.fallbackName(shard, state), p.oldLogs[shard]
	if _, known := p.w.oldLogs[name]; name != "" && !known {
		if p.w.oldLogs[name] = nil; in.Blank() {
			p.w.oldLogs[name] = before
			p.w.count("old logs kept aside")
		}
	}
	if p.oldLogs[shard] = p.w.oldLogs[name]; in.Blank() && !p.seated(shard) {
		p.oldLogs[shard] = nil
	}
	if p.checkErasure(shard, r, before); was != nil && p.oldLogs[shard] == nil {
		p.checkErasure(shard, r, was)
	}
}

// checkErasure judges the loss of a log that an honest server had before a step.
func (p *process) checkErasure(shard charter.Shard, r *replica.Replica, before *logEntry) {
	w, d := p.w, &p.w.damage[shard]
	if roster := p.checker.Charter().Roster(shard); roster != p.rosters[shard].Roster {
		p.rosters[shard] = knownRoster{roster, w.now}
	}
	after := w.logs[shard].learn(r)
	if p.noteCommit(shard, r); after == before || d.twoRogues || d.contested {
		return
	}
	var others []*logEntry
	for e := before; e != nil && !after.includes(e); e = e.parent {
		if e.write.Op == 0 || !w.isCommitted(e) {
			continue
		}
		if others == nil {
			w.count("copies given up")
			others = append(p.otherCopies(shard), after, p.oldLogs[shard])
		}
		if slices.ContainsFunc(others, func(log *logEntry) bool { return log.includes(e) }) {
			return // and so is all that leads up to it
		}
		if slices.ContainsFunc(others, func(log *logEntry) bool { return log.hasWriteOf(e) }) {
			continue
		}
		if !p.mayGiveUp(shard, e) {
			w.logReplicas()
			w.breach(lastCopy, "%s erases the %s of %q at index %d of shard %d, which is on %v", p, e.write.Op, e.write.Key, e.Index, shard, w.seats(shard))
			return
		}
		w.count("committed writes undone")
	}
}

// hasWriteOf reports whether a log has an entry's signed write, at that index or before. A client sends a write again until it is
// answered. So both branches of a fork may have it, and a log may have it twice, of which only the first applies.
func (e *logEntry) hasWriteOf(other *logEntry) bool {
	body := other.write.AppendBody(nil)
	for at := e.upTo(other.Index); at != nil && at.Index <= other.Index; at = at.parent {
		if at.write.Op != 0 && bytes.Equal(at.write.AppendBody(nil), body) {
			return true
		}
	}
	return false
}

// checkDescent demands that a step keeps all that was committed before it, unless it is an opening that says otherwise.
func (p *process) checkDescent(shard charter.Shard, r *replica.Replica, in *replica.Input, before replica.Point) {
	if startsOver := in.Blank() || in.GivesWay || in.Fallback != nil; startsOver || before.Index == 0 || before == r.Committed() {
		return
	}
	if logs := p.w.logs[shard]; !logs[r.Committed()].includes(logs[before]) {
		p.w.breach(onlyGrows, "%s had committed index %d of shard %d, and goes on from index %d of another log", p, before.Index, shard, r.Committed().Index)
	}
}

// otherCopies returns the logs that the other honest servers would still have after a loss of power.
func (p *process) otherCopies(shard charter.Shard) (logs []*logEntry) {
	for _, m := range p.w.servers {
		if m == p.member || m.rogue {
			continue
		}
		logs = append(logs, m.lastingLog(shard))
		for _, lost := range m.lost {
			if p.reliesOn(m, lost, shard) {
				logs = append(logs, m.logOn(lost.disk, shard))
			}
		}
	}
	return logs
}

// lastingLog returns the part of a server's log that is on its disk, and that it is not about to erase.
func (m *member) lastingLog(shard charter.Shard) *logEntry {
	p := m.process
	if p == nil {
		return m.logOn(m.nextDisk, shard)
	}
	if p.replicas[shard] == nil {
		return nil
	}
	log, synced := m.w.logs[shard][p.replicas[shard].End()], m.logOn(p.disk.Crash(), shard)
	for synced != nil && !log.includes(synced) {
		synced = synced.parent
	}
	return synced
}

// reliesOn reports whether a process has heard from a disk that is now lost, both lately and under the roster that it goes by.
func (p *process) reliesOn(m *member, lost lostDisk, shard charter.Shard) bool {
	for sender, at := range p.heardAt {
		if sender.member == m && sender.born < lost.at && at > max(p.w.now-wordLasts, p.rosters[shard].since) {
			return true
		}
	}
	return false
}

// mayGiveUp reports whether a server may erase the last honest copy of a write.
func (p *process) mayGiveUp(shard charter.Shard, e *logEntry) bool {
	w, d := p.w, &p.w.damage[shard]
	if at, leftOut := d.leftOutAt[p.member]; leftOut && !p.seated(shard) && w.now-at < w.limits.Grace*4/5 { // by the fastest clock
		return false
	}
	onAnotherBranch := func(m *member) bool { return m != p.member && !m.rogue && m.lastingLog(shard).partsFrom(e) }
	wentOn := slices.ContainsFunc(w.servers, onAnotherBranch)
	if o := w.confirmedAs(shard, e); o != nil {
		return wentOn && d.concedes(o)
	}
	if d.unconfirmedUntil != 0 {
		return wentOn || w.rogueHasHeld(shard)
	}
	// A leaver goes by the word of the holders, who may have yet to prove the fork.
	explains := func(m *member) bool {
		return m.rogue && (!p.seated(shard) || p.node != nil && p.disputes().Proof(m.ID) != nil)
	}
	return wentOn && slices.ContainsFunc(w.holders(shard), explains)
}

func (p *process) seated(shard charter.Shard) bool {
	return slices.Contains(p.checker.Charter().ShardsOf(p.ID), shard)
}

// confirmedAs returns the operation that an entry is the write of, if it has passed Confirm.
func (w *world) confirmedAs(shard charter.Shard, e *logEntry) *operation {
	for _, o := range w.load.operations {
		same := o.shard == shard && o.Index == e.Index && o.deed() == deedOf(&e.write) && o.sentAs == nameOf(&e.write)
		if same && o.wrote() && o.confirmed() {
			return o
		}
	}
	return nil
}
