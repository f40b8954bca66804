package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

const (
	oneRoster   = "no honest members hold conflicting rosters"
	sameCharter = "everyone ends with the same charter"
	refilled    = "every seat that should move does"
	lawful      = "nothing forbidden is done once its rule is enacted"
)

// A sighting is the first of a certified move at an honest server.
type sighting struct {
	next charter.Roster
	by   *member
	// only is the process in whose memory it is, until it is on a disk or another knows it.
	only *process
}

// vanished reports whether a move ended with the one process that knew it. No frame can
// have told of it, since those leave only once their batch is on disk. What a rogue knows
// is never sighted, but the simulator's checker is taught it at once.
func (w *world) vanished(shard charter.Shard, s sighting) bool {
	taught, _ := w.checker.Charter().Numbered(shard, s.next.Number)
	return s.only != nil && s.by.process != s.only && taught != s.next
}

// learn takes note of the moves that a server knows. One counts as made when a second
// server knows it, since the first may yet lose it with its disk.
func (w *world) learn(p *process) {
	c := p.checker.Charter()
	if c == p.noted {
		return
	}
	if p.noted = c; p.rogue {
		w.teachChecker(c)
		return
	}
	for _, shard := range c.MovedShards() {
		for _, move := range c.Moves(shard) {
			from, stayers := shardIndex{shard, move.From.Number}, move.Stayers()
			first, seen := w.seen.certified[from]
			if seen && first.next != move.Next() && w.vanished(shard, first) {
				w.logf("the move of shard %d to %v never left the memory of %s", shard, first.next.Seats, first.by)
				w.count("moves: replaced, after one was lost before it was synced or sent")
				seen = false
			}
			if !seen {
				first = sighting{move.Next(), p.member, p}
				w.moved(move)
			} else if first.only != p {
				first.only = nil
			}
			w.seen.certified[from] = first
			if first.next != move.Next() {
				w.breach(oneRoster, "%s has shard %d on %v, and %s had it on %v", p.member, shard, move.Next(), first.by, first.next)
			} else if first.by != p.member || !slices.Contains(stayers[:], p.ID) {
				next, _ := w.charter.Moved(move) // an honest member has checked it
				w.adopt(next)
			}
		}
	}
}

// synced takes note that a server's charter is on its disk, and that frames may tell of it.
func (w *world) synced(p *process, c *charter.Charter) {
	if c == p.saved {
		return
	}
	p.saved = c
	w.teachChecker(c)
	for _, shard := range c.MovedShards() {
		for _, move := range c.Moves(shard) {
			from := shardIndex{shard, move.From.Number}
			if first := w.seen.certified[from]; first.next == move.Next() {
				first.only = nil
				w.seen.certified[from] = first
			}
		}
	}
}

// teachChecker gives the simulator's own checker a charter's moves, which it cannot unlearn.
func (w *world) teachChecker(c *charter.Charter) {
	for _, shard := range c.MovedShards() {
		all, _ := w.checker.Charter().Moved(c.Moves(shard)...) // it has every amendment
		w.checker.Learn(all)
	}
}

// A tenure is a server's unbroken time in one seat. It begins where the one before ends.
type tenure struct {
	holder *member
	until  time.Duration
}

// adopt makes a charter the union's, and notes whose tenure that ends.
func (w *world) adopt(next *charter.Charter) {
	for shard := range charter.Shard(w.shards) {
		for i, m := range w.seats(shard) {
			if at := (shardIndex{shard, uint64(i)}); next.Seats(shard)[i] != m.ID {
				w.seen.tenures[at] = append(w.seen.tenures[at], tenure{m, w.now})
			}
		}
	}
	w.charter = next
}

// vacating reports whether a replica is the first seen to have committed a move.
func (w *world) vacating(r *replica.Replica) bool {
	move := r.Vacating()
	if move == nil || w.seen.vacated[shardIndex{move.Shard, move.From.Number}] != nil {
		return false
	}
	w.seen.vacated[shardIndex{move.Shard, move.From.Number}] = move
	w.logf("shard %d vacates seat %d of %v for %s", move.Shard, move.Seat, move.From, w.member(move.To))
	return true
}

func (w *world) moved(move charter.Move) {
	w.logf("shard %d moves from %v to %v", move.Shard, move.From, move.Next().Seats)
	switch leaver := w.member(move.From.Seats[move.Seat]); {
	case w.exposed(leaver):
		w.count("moves: from an exposed server")
	case leaver.standing() != charter.Active:
		w.count("moves: from a server that is " + leaver.standing().String())
	case move.To == w.charter.Home(move.Shard)[move.Seat]:
		w.count("moves: home")
	default:
		w.count("moves: from an absent server")
	}
	if i := slices.IndexFunc(w.seen.waivers[move.Shard], func(r rupture) bool { return r.waiver > move.From.Waiver() }); i >= 0 {
		next := w.seen.waivers[move.Shard][i]
		w.mayLose(move.Shard, overtaken, next.at, next.waiver)
	}
	w.waylay(&move)
}

const overtaken = "a seat moved while a waiver was being signed and published"

// checkCharters demands that amendments and moves have reached everyone. A client
// that does not poll hears only of the rosters that it uses.
func (r *reckoning) checkCharters(owed []int) {
	servers := r.honest(r.servers)
	for _, m := range r.honest(r.members) {
		c, polls := m.process.checker.Charter(), m.Server || m.watches()
		if polls && (c.Version() != r.charter.Version() || c.Digest() != servers[0].process.checker.Charter().Digest()) {
			r.lacks(sameCharter, "%s has version %d of %d, or other moves than %s", m, c.Version(), r.charter.Version(), servers[0])
		}
		for shard := range charter.Shard(r.shards) {
			roster := r.charter.Roster(shard)
			if polls && c.Roster(shard) != roster || r.seen.encored[seat{m.ID, shard}] == roster && c.Seats(shard) != roster.Seats {
				r.lacks(sameCharter, "%s has shard %d on %v, not %v", m, shard, c.Roster(shard), roster)
			}
			if v := m.view(shard); m.Server && slices.Contains(r.seats(shard), m) && r.serves(owed, shard) && int(v.Enacted) != r.charter.Version() {
				r.lacks(sameCharter, "%s has enacted amendment %d of %d on shard %d", m, v.Enacted, r.charter.Version(), shard)
			}
		}
	}
}

// serves reports whether a shard has answered its probes, and has no excuse to stop.
func (r *reckoning) serves(owed []int, shard charter.Shard) bool {
	return owed[shard] == 0 && r.mustWait(shard) == ""
}

// checkRefills demands that a seat moves if it should, if the two that stay are
// honest, and if an honest server could take it.
func (r *reckoning) checkRefills(owed []int) {
	honest := r.honest(r.servers)
	for shard := range charter.Shard(r.shards) {
		seats := r.seats(shard)
		for i, holder := range seats {
			stayers := r.honest(slices.Delete(slices.Clone(seats), i, i+1))
			if len(stayers) < 2 || !r.serves(owed, shard) {
				continue
			}
			due := holder.standing() != charter.Active || r.exposed(holder)
			for _, m := range honest {
				fits := m.Firm != stayers[0].Firm && m.Firm != stayers[1].Firm && m != holder && m.standing() == charter.Active
				home := m.ID == r.charter.Home(shard)[i] && !holder.rogue
				if fits && (due || home) && !r.onFile(r.members, m, evidence.KindChallenge) {
					r.lacks(refilled, "%s, which is %s, keeps seat %d of shard %d, on %v, though %s could take it", holder, holder.standing(), i, shard, seats, m)
				}
			}
		}
	}
}

// enacted notes when a shard first applied each amendment.
func (w *world) enacted(shard charter.Shard, version uint64) {
	for uint64(len(w.seen.enactedAt[shard])) < version {
		w.seen.enactedAt[shard] = append(w.seen.enactedAt[shard], w.now)
	}
}

// forbidden reports whether every version forbids an operation, from the one that
// its shard had enacted at its call to the newest so far.
func (w *world) forbidden(o *operation) bool {
	first, _ := slices.BinarySearch(w.seen.enactedAt[o.shard], o.Call)
	for v := first; v <= w.charter.Version(); v++ {
		if w.charter.At(v).May(charter.ID(o.Client), o.Kind != replica.Get, []byte(o.Key)) {
			return false
		}
	}
	return true
}
