package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
)

// Attack: a rogue forks just before one witness goes down, and shows the other a second branch until that has dropped its verified log.
//
// Defence: that log cannot be kept whole for as long as a witness is away. But the branches part within what the absent one
// has verified, and differ at every position from there on. So the first part that it has yet to match is enough.
// That part is shelved: it joins the inheritance, and waits there until the witness has compared it, or is evicted.

// A shelf is added to until it has minShelved positions, as the first grace of an idle log has few. It takes at most maxShelvedRuns.
const minShelved, maxShelvedRuns = 1 << 20, maxRuns / 4

// maxRunsForFormer is how many runs may be shelved for one witness that has left. Only those from before then wait for it,
// so there is room for all of them: a full verified log, and a full shelf.
const maxRunsForFormer = maxRuns + maxShelvedRuns

// shelve keeps the verified log up to a position of a run for the witnesses that are away, unless they have enough kept already.
// Nothing is copied: a shelved run has the id, and so the rows, of the verified one.
func (a *audit) shelve(last *run, position uint64, away []charter.ID) {
	away = slices.DeleteFunc(slices.Clone(away), func(id charter.ID) bool { return a.w.Disputes.Shunned(id) || a.inherited.shelvedFor(id) >= minShelved })
	a.verified.flush()
	for _, r := range a.verified.runs[:slices.Index(a.verified.runs, last)+1] {
		end := r.last
		if t, found := a.verified.readRow(r, position); r == last && found {
			end = signatureOf(&t.To)
		}
		end.detach()
		for _, id := range away {
			if slices.Contains(a.witnessesOf(r), id) && r.swapWith(id).matched < end.Position {
				a.shelveRun(r, end, id, maxShelvedRuns-len(a.inherited.runs))
			}
		}
	}
	a.saveInherited()
}

// shelveCrowdedOut keeps the oldest run for the witnesses that have left, or have been away too long to hold up newer ones: see [audit.hasRoom].
// The former have all of it kept, however much is shelved already, as they may be back within grace.
func (a *audit) shelveCrowdedOut(r *run) {
	end := r.last
	end.detach()
	for _, id := range a.holdingUp(r) {
		if !slices.Contains(a.otherWitnesses(), id) {
			a.shelveRun(r, end, id, a.inherited.roomForFormer(id))
		}
	}
	a.shelve(r, r.last.Position, slices.DeleteFunc(a.unmatchedBy(r, r.last.Position), func(id charter.ID) bool { return !a.outlasted(r, id) }))
}

// makeRoomUnderWaiver stops waiting for former witnesses if the verified log is filling up. One that is gone for good would
// keep it from taking the next stream. Otherwise they are waited for as after a move, since they may only have been cut off.
func (a *audit) makeRoomUnderWaiver() {
	if !a.fillsUp() {
		return
	}
	tip, present := a.verified.tip(), a.otherWitnesses()
	a.shelve(tip, tip.last.Position, slices.DeleteFunc(a.unmatchedBy(tip, tip.last.Position), func(id charter.ID) bool { return slices.Contains(present, id) }))
	a.forgetFormerWitnesses()
}

// shelveRun keeps a run up to a signature for a witness. If it is not on the shelf yet, there must be room for one more.
func (a *audit) shelveRun(r *run, end signature, witness charter.ID, room int) {
	h := &a.inherited
	i := slices.IndexFunc(h.runs, func(kept *run) bool { return kept.id == r.id && kept.last.Position >= r.first })
	if i < 0 {
		if room <= 0 {
			return
		}
		i, h.runs = 0, slices.Insert(h.runs, 0, &run{id: r.id, first: r.first, origin: shelved})
	}
	kept := h.runs[i]
	kept.last, kept.movedAt, h.changed = end, a.w.World.Now(), true
	kept.swapWith(witness)
	h.restartMemory()
}

// roomForFormer returns how many more runs may be shelved for a witness that has left.
func (h *inheritance) roomForFormer(witness charter.ID) int {
	return maxRunsForFormer - h.count(func(r *run) bool { return r.origin == shelved && h.audit.awaits(r, witness) })
}

func (h *inheritance) count(matches func(*run) bool) (n int) {
	for _, r := range h.runs {
		if matches(r) {
			n++
		}
	}
	return n
}

// shelvedFor returns how many positions are shelved for a witness to compare.
func (h *inheritance) shelvedFor(witness charter.ID) (positions uint64) {
	for _, r := range h.runs {
		if r.origin == shelved && h.audit.awaits(r, witness) {
			positions += r.last.Position - r.first
		}
	}
	return positions
}

// deleteRows deletes a run's trails and pieces below two positions, but for those that are on the shelf or in the overflow.
func (c *verifiedLog) deleteRows(r *run, trailsBelow, piecesBelow uint64) {
	if slices.ContainsFunc(c.audit.overflow.runs, func(kept *run) bool { return kept.id == r.id }) {
		return
	}
	var from uint64
	for _, kept := range c.audit.inherited.runs {
		if kept.id == r.id && kept.origin == shelved {
			from = max(from, kept.last.Position+1)
		}
	}
	if from < trailsBelow {
		c.w.Disk.DeleteRange(r.row(from), r.row(trailsBelow))
	}
	if from < piecesBelow {
		c.w.Disk.DeleteRange(r.piece(from), r.piece(piecesBelow))
	}
}

// free deletes the rows of a run that has left the inheritance or the overflow. Those that it shares with the verified log go with that.
func (h *inheritance) free(r *run) {
	if !slices.ContainsFunc(h.audit.verified.runs, func(other *run) bool { return other.id == r.id }) {
		h.deleteRows(r, chain.MaxPosition, chain.MaxPosition)
	}
}
