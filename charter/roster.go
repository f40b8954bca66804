package charter

import (
	"cmp"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// A Roster says who holds a shard. Number 0 is the founding placement, a move
// adds one, and a waiver starts again from its version << 32.
type Roster struct {
	Number uint64
	Seats  [Seats]ID
	Mark   wire.Hash // that of the [Move] which made the roster, or zero if none did
}

// Waiver returns the version of the last waiver that the roster comes of, or 0.
func (r Roster) Waiver() uint64 { return r.Number >> 32 }

// spent reports whether only a waiver can follow the roster.
func (r Roster) spent() bool { return uint32(r.Number) >= MaxMoves }

// Append appends the roster's encoding: four numbers and the mark.
func (r Roster) Append(b []byte) []byte {
	b = wire.AppendUint(b, r.Number)
	for _, id := range r.Seats {
		b = wire.AppendUint(b, id)
	}
	return append(b, r.Mark[:]...)
}

// Read decodes a roster.
func (r *Roster) Read(from *wire.Reader) {
	r.Number = from.Uint()
	for i := range r.Seats {
		r.Seats[i] = ID(from.Uint32())
	}
	r.Mark = from.Hash()
}

// rosters are all the known rosters. Charters share the inner slices.
type rosters struct {
	newest   []Roster        // by shard
	history  map[Shard][]era // by number, for the shards that have had more than one
	shardsOf [][]Shard       // by ID
	everHeld [][]Shard       // by ID
	moved    uint64          // the sum of the moves' digests
}

type era struct {
	Roster
	move *Move // that began it, if one did
}

func foundingRosters(home [][Seats]ID, servers int) rosters {
	r := rosters{newest: make([]Roster, len(home)), history: map[Shard][]era{}, shardsOf: make([][]Shard, servers+1)}
	for s, seats := range home {
		r.newest[s].Seats = seats
		for _, id := range seats {
			r.shardsOf[id] = append(r.shardsOf[id], Shard(s))
		}
	}
	r.everHeld = r.shardsOf
	return r
}

// clone returns a copy in which to record rosters.
func (r *rosters) clone(members int) rosters {
	c := rosters{slices.Clone(r.newest), maps.Clone(r.history), make([][]Shard, members+1), make([][]Shard, members+1), r.moved}
	copy(c.shardsOf, r.shardsOf)
	copy(c.everHeld, r.everHeld)
	return c
}

// record adds a roster to a shard's history. It becomes the newest, unless a later
// waiver is known.
func (r *rosters) record(s Shard, next Roster, move *Move) {
	eras := r.history[s]
	if eras == nil {
		eras = []era{{Roster: r.newest[s]}}
	}
	i, _ := find(eras, next.Number)
	r.history[s] = slices.Insert(slices.Clip(eras), i, era{next, move})
	for _, id := range next.Seats {
		r.everHeld[id] = including(r.everHeld[id], s)
	}
	if i < len(eras) { // a waiver has superseded this lineage
		return
	}
	for _, id := range r.newest[s].Seats {
		if !slices.Contains(next.Seats[:], id) {
			r.shardsOf[id] = slices.DeleteFunc(slices.Clone(r.shardsOf[id]), func(held Shard) bool { return held == s })
		}
	}
	for _, id := range next.Seats {
		r.shardsOf[id] = including(r.shardsOf[id], s)
	}
	r.newest[s] = next
}

func find(eras []era, number uint64) (int, bool) {
	return slices.BinarySearchFunc(eras, number, func(e era, n uint64) int { return cmp.Compare(e.Number, n) })
}

func including(shards []Shard, s Shard) []Shard {
	if i, found := slices.BinarySearch(shards, s); !found {
		return slices.Insert(slices.Clip(shards), i, s)
	}
	return shards
}

// left reports whether a move from the roster of that number is known.
func (r *rosters) left(s Shard, number uint64) bool {
	i, found := find(r.history[s], number+1)
	return found && r.history[s][i].move != nil
}

func (c *Charter) has(s Shard) bool { return uint64(s) < uint64(c.shards) }

// Roster returns a shard's newest known roster. Nobody holds a shard that is out
// of range.
func (c *Charter) Roster(s Shard) Roster {
	if !c.has(s) {
		return Roster{}
	}
	return c.newest[s]
}

// Numbered returns a shard's roster of that number, if it is known.
func (c *Charter) Numbered(s Shard, number uint64) (Roster, bool) {
	if i, found := find(c.history[s], number); found {
		return c.history[s][i].Roster, true
	}
	return c.Roster(s), c.has(s) && c.newest[s].Number == number
}

// Knows reports whether a roster is or was a shard's.
func (c *Charter) Knows(s Shard, r Roster) bool {
	known, ok := c.Numbered(s, r.Number)
	return ok && known == r
}

// Seats returns the servers, of three different firms, that hold a shard now.
// Seat 0 is the preferred leader.
func (c *Charter) Seats(s Shard) [Seats]ID { return c.Roster(s).Seats }

// SeatOf returns the seat that a member has in a shard now, if it has one.
func (c *Charter) SeatOf(s Shard, id ID) (seat int, ok bool) { return seatIn(c.Seats(s), id) }

func seatIn(seats [Seats]ID, id ID) (seat int, ok bool) {
	seat = slices.Index(seats[:], id)
	return max(seat, 0), seat >= 0 && id != 0
}

// Held returns the seat that a member has in a shard, or had last.
func (c *Charter) Held(s Shard, id ID) (seat int, ok bool) {
	if seat, ok = c.SeatOf(s, id); ok {
		return seat, true
	}
	for _, e := range slices.Backward(c.history[s]) {
		if seat, ok = seatIn(e.Seats, id); ok {
			return seat, true
		}
	}
	return 0, false
}

// LastHeld returns the last of a shard's rosters, up to some number, that seats a member.
func (c *Charter) LastHeld(s Shard, id ID, upTo uint64) (Roster, bool) {
	for _, e := range slices.Backward(c.history[s]) {
		if _, seated := seatIn(e.Seats, id); seated && e.Number <= upTo {
			return e.Roster, true
		}
	}
	return Roster{}, false
}

// Holders returns who has or had a seat in a shard, the latest first.
func (c *Charter) Holders(s Shard) []ID {
	seats := c.Seats(s)
	holders := seats[:]
	for _, e := range slices.Backward(c.history[s]) {
		for _, id := range e.Seats {
			if !slices.Contains(holders, id) {
				holders = append(holders, id)
			}
		}
	}
	return holders
}

// ShardsOf returns the shards in which a member has a seat now, in order.
func (c *Charter) ShardsOf(id ID) []Shard { return shardsAt(c.shardsOf, id) }

// Retired reports whether a server is no longer active, and has left its last seat.
func (c *Charter) Retired(id ID) bool {
	return c.Member(id).Standing != Active && len(c.ShardsOf(id)) == 0
}

// EverHeld returns the shards in which a member has or had a seat, in order.
func (c *Charter) EverHeld(id ID) []Shard { return shardsAt(c.everHeld, id) }

func shardsAt(lists [][]Shard, id ID) []Shard {
	if uint64(id) >= uint64(len(lists)) {
		return nil
	}
	return slices.Clip(lists[id])
}

// others returns the holders of all seats but one, in seat order.
func others(seats [Seats]ID, seat int) [2]ID {
	switch seat {
	case 0:
		return [2]ID{seats[1], seats[2]}
	case 1:
		return [2]ID{seats[0], seats[2]}
	}
	return [2]ID{seats[0], seats[1]}
}

// fits reports whether a server is of another firm than those who stay.
func (c *Charter) fits(id ID, stay [2]ID) bool {
	firm := c.Member(id).Firm
	return !slices.ContainsFunc(stay[:], func(other ID) bool { return other != 0 && c.Member(other).Firm == firm })
}

// diverse reports whether seats are held by known servers of three firms.
func (c *Charter) diverse(seats [Seats]ID) bool {
	for _, id := range seats {
		if m := c.Member(id); m == nil || !m.Server {
			return false
		}
	}
	return c.fits(seats[0], others(seats, 0)) && c.fits(seats[1], others(seats, 1))
}
