package sim

import (
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// The promises hold while at most one of a shard's three seats has failed, by being a
// rogue's or by losing its records. This file has all that the oracle concedes beyond
// that, and each concession is a limit that the threat model states:
//
//   - Two failed seats can lose or contradict what has not passed Confirm. Two empty
//     disks cannot: the shard waits instead.
//   - Three failed seats can lose anything, but for what a last copy brings back (lastcopy.go).
//   - With two failed seats, and a new holder of the third that has yet to get the records, no honest
//     disk has them. Even so, only a waiver or two rogue firms can make the shard go on without them.
//   - A shard may wait for an amendment in the cases of [world.whyWait]. The firms then
//     sign it, and the shard must serve.
//
// What is conceded depends only on the faults that the simulator has dealt, and never
// on what a rogue made of them.

// A loss is a way for an honest seat to be without its records.
type loss string

const (
	emptyDisk loss = "an empty disk"
	oldDisk   loss = "an old disk"
	unseated  loss = "its seat taken without its join grant"
)

const forever = time.Duration(math.MaxInt64)

// damage is what has befallen one shard.
type damage struct {
	// These two last until every honest server that has held the shard has caught up.
	losses map[*member]loss
	waived bool

	unfilled []*member // new holders that have yet to get the records

	// lossUntil is when the last of those losses and waivers was made good, or 0 if there has been none.
	lossUntil time.Duration
	leftOutAt map[*member]time.Duration // when a waiver last took each server's seat

	twoRogues bool // two rogue firms have held seats at once
	contested bool // honest servers have stored rival moves

	// Nothing is demanded of the unconfirmed operations that were called before
	// unconfirmedUntil, or of any that were called before allUntil.
	unconfirmedUntil, allUntil time.Duration
}

func (d *damage) lossesBut(m *member) int {
	if _, lost := d.losses[m]; lost {
		return len(d.losses) - 1
	}
	return len(d.losses)
}

// concedes reports whether an operation's answer may have been undone.
func (d *damage) concedes(o *operation) bool {
	return o.Call < d.allUntil || o.Call < d.unconfirmedUntil && !o.confirmed()
}

// lose notes that a holder of a shard is without its records.
func (w *world) lose(shard charter.Shard, m *member, how loss) {
	d := &w.damage[shard]
	if d.losses == nil {
		d.losses = map[*member]loss{}
	}
	d.losses[m] = how
	w.assess(shard)
}

// failedSeats counts a shard's rogues and losses, and those of them that are empty disks.
func (w *world) failedSeats(shard charter.Shard) (failed, empty int) {
	d := &w.damage[shard]
	for _, how := range d.losses {
		if how == emptyDisk {
			empty++
		}
	}
	for _, m := range w.seats(shard) {
		if _, lost := d.losses[m]; m.rogue && !lost {
			failed++
		}
	}
	return failed + len(d.losses), empty
}

// assess is called whenever a shard's seats or losses change.
func (w *world) assess(shard charter.Shard) {
	d := &w.damage[shard]
	rogues := slices.DeleteFunc(w.seats(shard), func(m *member) bool { return !m.rogue })
	if len(d.losses) > 0 || d.waived {
		d.lossUntil = forever
	}
	d.twoRogues = d.twoRogues || len(rogues) >= 2
	failed, empty := w.failedSeats(shard)
	mayLose := failed >= 2 && (empty < failed || d.waived) // two empty disks must wait for the firms
	if mayLose {
		d.unconfirmedUntil = forever
	}
	if failed >= 3 || mayLose && !w.anyHasRecords(shard) && (d.waived || d.twoRogues) {
		d.allUntil = forever
	}
}

// anyHasRecords reports whether some honest holder of a shard has got its records, and not lost them.
func (w *world) anyHasRecords(shard charter.Shard) bool {
	d := &w.damage[shard]
	return slices.ContainsFunc(w.seats(shard), func(m *member) bool { return !m.rogue && d.losses[m] == "" && !slices.Contains(d.unfilled, m) })
}

// recovered notes that a server has caught up, which may make its shards whole again.
func (w *world) recovered(m *member) {
	w.logf("%s has caught up", m)
	m.behind = false
	for _, shard := range w.charter.EverHeld(m.ID) {
		d := &w.damage[shard]
		d.unfilled = slices.DeleteFunc(d.unfilled, func(o *member) bool { return o == m })
		behind := func(o *member) bool { return o.behind && slices.Contains(w.charter.Holders(shard), o.ID) }
		if slices.ContainsFunc(w.honest(w.servers), behind) {
			continue
		}
		d.losses, d.waived, d.lossUntil = nil, false, min(d.lossUntil, w.now)
		if !d.twoRogues { // those two can go on answering a client that knows no better
			d.unconfirmedUntil, d.allUntil = min(d.unconfirmedUntil, w.now), min(d.allUntil, w.now)
		}
	}
}

// outnumbered reports whether a shard has fewer than two honest holders.
func (w *world) outnumbered(shard charter.Shard) bool { return len(w.honest(w.seats(shard))) < 2 }

// whyWait says why a shard may wait for an amendment once every fault has ended, or
// returns "" if it must serve.
func (w *world) whyWait(shard charter.Shard) string {
	d, seats := &w.damage[shard], w.seats(shard)
	honest := w.honest(seats)
	switch failed, _ := w.failedSeats(shard); {
	case w.outnumbered(shard):
		return "it has no two honest replicas"
	case d.contested:
		return "two failed seats have certified rival moves"
	case failed >= 2 || len(d.losses) > 0 && len(honest) < len(seats):
		return "one replica has lost its records, and another has failed too"
	}
	return w.whyHeldUp(shard)
}

// silent reports whether a server may say nothing: it is a rogue, or is evicted and may be switched off.
func (w *world) silent(id charter.ID) bool {
	return !slices.Contains(w.honest(w.servers), w.member(id))
}

// whyHeldUp says what an honest replica of a shard is waiting for from a silent server, without which it cannot serve.
func (w *world) whyHeldUp(shard charter.Shard) string {
	for _, m := range w.honest(w.seats(shard)) {
		if m.process == nil { // an amendment has only just added it
			continue
		}
		withheld := func(wait frame.Wait) bool {
			return wait.Shard == shard && w.silent(wait.For) && !w.member(wait.For).proven // a proof waives the join grant
		}
		if slices.ContainsFunc(m.process.status().Waits, withheld) {
			return "a replica has restarted, and another withholds its join grant"
		}
	}
	if move := w.committedMove(shard); move != nil && slices.ContainsFunc(new(move.Stayers())[:], w.silent) {
		return "a stayer does not certify a committed move"
	}
	return ""
}

// committedMove returns the move that an honest replica of a shard has committed, or nil.
func (w *world) committedMove(shard charter.Shard) *charter.Move {
	for _, m := range w.honest(w.seats(shard)) {
		if m.process != nil && m.process.replicas[shard] != nil && m.process.replicas[shard].Vacating() != nil {
			return m.process.replicas[shard].Vacating()
		}
	}
	return nil
}

// whyNoMove says why a shard's seat may stay where it is until the firms step in. That excuses nothing else.
func (w *world) whyNoMove(shard charter.Shard) string {
	move := w.committedMove(shard)
	if why := w.whyHeldUp(shard); why != "" || move == nil || !w.silent(move.Leaver()) {
		return why
	}
	arbiters := w.charter.Arbiters(shard, move.From)
	proven := func(id charter.ID) bool { return w.member(id).proven }
	if successorMay := proven(move.Leaver()) || slices.ContainsFunc(arbiters, proven); successorMay && !(w.silent(move.To) && w.silent(arbiters[len(arbiters)-1])) {
		return ""
	}
	if slices.ContainsFunc(arbiters, w.silent) {
		return "neither the leaver nor an arbiter approves a move"
	}
	return ""
}
