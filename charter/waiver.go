package charter

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// ErrLate reports a waiver that was proposed before its shard's seats moved.
var ErrLate = errors.New("it would take the shard from its present holders, and back to older records or none")

// Waiver returns the change that reseats a shard with those servers, in place of its newest known roster.
func (c *Charter) Waiver(s Shard, seats [Seats]ID) Change {
	ch := Change{Kind: WaiveGrant, Shard: s}
	if replaced := c.Roster(s).Number; replaced != 0 {
		ch.Term = strconv.FormatUint(replaced, 10)
	}
	for _, id := range seats {
		if m := c.Member(id); c.Named(m.Name) == m {
			ch.Seats = append(ch.Seats, m.Name)
		} else {
			ch.Seats = append(ch.Seats, byNumber(id))
		}
	}
	return ch
}

// WaiverInRestore is like [Charter.Waiver], and names the servers whose copies it counts on.
// It calls all servers by number, so that thousands fit in one amendment.
func (c *Charter) WaiverInRestore(s Shard, seats [Seats]ID, countsOn []ID) Change {
	numbers := func(ids []ID) (list []string) {
		for _, id := range ids {
			list = append(list, byNumber(id))
		}
		return list
	}
	ch := c.Waiver(s, seats)
	ch.Seats, ch.Name = numbers(seats[:]), strings.Join(numbers(countsOn), ",")
	return ch
}

// Refilled returns some seats with one of them given to the first candidate that a waiver may seat there, if there is any.
func (c *Charter) Refilled(seats [Seats]ID, seat int, candidates []ID) [Seats]ID {
	for _, id := range candidates {
		if c.Member(id).Standing != Evicted && c.fits(id, others(seats, seat)) {
			seats[seat] = id
			break
		}
	}
	return seats
}

func byNumber(id ID) string { return fmt.Sprint("#", id) }

// ServerCalled returns the server that a waiver means by a name, a key, or # and an ID. It returns 0 if there is none.
func (c *Charter) ServerCalled(text string) ID {
	m := c.Named(text)
	if key := [32]byte{}; unhex(key[:], text) { // no name is that long
		m = c.WithKey(key)
	} else if id, err := strconv.ParseUint(strings.TrimPrefix(text, "#"), 10, 32); err == nil && text == byNumber(ID(id)) {
		m = c.Member(ID(id))
	}
	if m == nil || !m.Server {
		return 0
	}
	return m.ID
}

// CountsOn reports whether a shard's last waiver relies on a server to bring a log of it. A restore says so
// of the copies of servers that may since have left the shard, and so have none on their present disks.
func (c *Charter) CountsOn(s Shard, id ID) bool { return slices.Contains(c.countsOn[s], id) }

// replaced returns the number of the roster that a waiver is meant to replace.
func (ch *Change) replaced() (uint64, error) {
	number, err := strconv.ParseUint(cmp.Or(ch.Term, "0"), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not the number of a roster", ch.Term)
	}
	return number, nil
}

func (r *amending) waive(ch Change) error {
	var seats [Seats]ID
	for i := range min(Seats, len(ch.Seats)) {
		seats[i] = r.ServerCalled(ch.Seats[i])
	}
	if _, twice := r.waived[ch.Shard]; twice || !r.has(ch.Shard) || len(ch.Seats) != Seats || !r.diverse(seats) {
		return fmt.Errorf("name a shard below %d, once, and three servers of different firms", r.shards)
	}
	r.waived[ch.Shard] = seats
	for text := range strings.FieldsFuncSeq(ch.Name, func(c rune) bool { return c == ',' }) {
		id := r.ServerCalled(text)
		if !slices.Contains(seats[:], id) {
			return fmt.Errorf("it counts on the copy of %q, which it does not seat", text)
		}
		r.counted[ch.Shard] = append(r.counted[ch.Shard], id)
	}
	replaced, err := ch.replaced()
	r.replaced[ch.Shard] = replaced
	return err
}

// recordWaivers gives each waived shard its new roster.
func (r *amending) recordWaivers() {
	r.rosters = r.clone(len(r.members))
	for s, seats := range r.waived {
		r.record(s, Roster{Number: uint64(r.Version()) << 32, Seats: seats}, nil)
	}
	for s, ids := range r.countsOn {
		if _, waived := r.waived[s]; !waived {
			r.counted[s] = ids
		}
	}
	r.countsOn = r.counted
}

// CheckTimely returns an error if a shard has moved since the next amendment's waiver for it was proposed.
//
// It is for whoever signs or publishes. Adopting an amendment cannot depend on it: members
// learn of moves at different times, and all must agree on which amendments are in force.
func (c *Charter) CheckTimely(a *Amendment) error {
	late, restores := map[Shard]bool{}, false
	for _, ch := range a.Changes {
		if restores = restores || ch.Kind == Restore; ch.Kind == WaiveGrant {
			replaced, _ := ch.replaced() // an amendment with a bad one cannot be adopted
			late[ch.Shard] = c.Roster(ch.Shard).Number > replaced
		}
	}
	for s := Shard(0); restores && c.has(s); s++ {
		if _, named := late[s]; !named { // so it was at home
			late[s] = c.Seats(s) != c.Home(s)
		}
	}
	for _, s := range slices.Sorted(maps.Keys(late)) {
		if late[s] {
			return fmt.Errorf("shard %d has moved since amendment %d was proposed: %w", s, a.Number, ErrLate)
		}
	}
	return nil
}
