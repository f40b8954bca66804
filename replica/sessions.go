package replica

import (
	"cmp"
	"slices"
	"sort"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// sessions is the table by which a signed write takes effect at most once, ever
// (R3). A write is either remembered with its result, or refused: because its
// session said that it was done with it, because the session is closed, or because it is from before a waiver.
// Forgetting only ever closes sessions, so the table is bounded and stays safe.
// Every list is in ascending order.
type sessions struct {
	clients []clientSessions
	size    int // sessions and results
}

type clientSessions struct {
	id     charter.ID
	closed uint64 // this session and all below it
	open   []session
}

type session struct {
	id, done uint64
	results  []result
}

type result struct {
	seq    uint64
	write  fingerprint
	status Status
	index  uint64
	before uint64 // the key's revision
}

// A fingerprint tells a write from another of the same name. A client names each write once, unless its memory is rolled
// back with its machine. Only that client can sign such a write, so the fingerprint need be safe only against chance.
type fingerprint [8]byte

func fingerprintOf(q *Request) fingerprint {
	var body [160]byte
	sum := wire.Sum(q.AppendBody(body[:0]))
	return fingerprint(sum[:])
}

// find returns the element of a sorted list that has the key, inserting fresh if
// there is none.
func find[T any, K cmp.Ordered](list *[]T, key func(T) K, fresh T) (element *T, found bool) {
	k := key(fresh)
	i := sort.Search(len(*list), func(i int) bool { return key((*list)[i]) >= k })
	if found = i < len(*list) && key((*list)[i]) == k; !found {
		*list = slices.Insert(*list, i, fresh)
	}
	return &(*list)[i], found
}

// FirstSeq returns the lowest number that a write may have under a roster. After a waiver the table may have
// forgotten writes that were applied, so none that was numbered before it is applied any more.
func FirstSeq(r charter.Roster) uint64 { return r.Waiver() << 40 }

// WaiverOfSeq returns the last waiver from before a write's number.
func WaiverOfSeq(seq uint64) uint64 { return seq >> 40 }

// once returns the write's result, calling apply only if it has none yet.
func (t *sessions) once(q *Request, firstSeq uint64, apply func() result) result {
	if q.Seq < firstSeq && !t.spent(q) { // so it has left no effect here, and never will
		return result{status: Expired, before: firstSeq}
	}
	c, _ := find(&t.clients, func(c clientSessions) charter.ID { return c.id }, clientSessions{id: q.Client})
	if q.Session <= c.closed {
		return c.expired()
	}
	s, found := find(&c.open, func(s session) uint64 { return s.id }, session{id: q.Session})
	if !found {
		t.size++
	}
	if q.Seq < s.done {
		return c.expired()
	}
	slot, found := find(&s.results, func(r result) uint64 { return r.seq }, result{seq: q.Seq})
	write := fingerprintOf(q)
	if found && slot.write != write {
		return c.expired()
	}
	if !found {
		*slot = apply()
		slot.seq, slot.write = q.Seq, write
		t.size++
	}
	res := *slot

	s.done = max(s.done, q.Done)
	old := 0
	for s.results[old].seq < s.done {
		old++
	}
	s.results, t.size = slices.Delete(s.results, 0, old), t.size-old
	if len(c.open) > maxSessions {
		t.closeOldest(c)
	}
	for t.size > maxTable {
		t.closeOldest(t.heaviest())
	}
	return res
}

// expired refuses a write, and names the client's highest session. The lowest is closed first, so a
// new one must be above that, or its own first write could close it.
func (c *clientSessions) expired() result {
	highest := c.closed
	if len(c.open) > 0 {
		highest = c.open[len(c.open)-1].id
	}
	return result{status: Expired, index: highest}
}

// spent reports whether once would no longer apply a write.
func (t *sessions) spent(q *Request) bool {
	i := slices.IndexFunc(t.clients, func(c clientSessions) bool { return c.id == q.Client })
	return i >= 0 && (q.Session <= t.clients[i].closed || slices.ContainsFunc(t.clients[i].open, func(s session) bool {
		return s.id == q.Session && (q.Seq < s.done || slices.ContainsFunc(s.results, func(r result) bool { return r.seq == q.Seq }))
	}))
}

// conflicted reports whether the table remembers that a write met a conflict.
func (t *sessions) conflicted(q *Request) bool {
	i := slices.IndexFunc(t.clients, func(c clientSessions) bool { return c.id == q.Client })
	return i >= 0 && slices.ContainsFunc(t.clients[i].open, func(s session) bool {
		return s.id == q.Session && slices.ContainsFunc(s.results, func(r result) bool {
			return r.seq == q.Seq && r.status == Conflict && r.write == fingerprintOf(q)
		})
	})
}

func (t *sessions) closeOldest(c *clientSessions) {
	c.closed = c.open[0].id
	t.size -= 1 + len(c.open[0].results)
	c.open = c.open[1:]
}

// heaviest returns the client that takes most of the table, so that a flood of
// sessions closes the flooder's own.
func (t *sessions) heaviest() (heaviest *clientSessions) {
	most := 0
	for i := range t.clients {
		size := 0
		for _, s := range t.clients[i].open {
			size += 1 + len(s.results)
		}
		if size > most {
			heaviest, most = &t.clients[i], size
		}
	}
	return heaviest
}

func (t *sessions) append(b []byte) []byte {
	return wire.AppendList(b, t.clients, func(c *clientSessions, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(b, c.id), c.closed)
		return wire.AppendList(b, c.open, func(s *session, b []byte) []byte {
			b = wire.AppendUint(wire.AppendUint(b, s.id), s.done)
			return wire.AppendList(b, s.results, func(res *result, b []byte) []byte {
				b = append(wire.AppendUint(b, res.seq-s.done), res.write[:]...)
				b = append(b, byte(res.status))
				return wire.AppendUint(wire.AppendUint(b, res.index), res.before)
			})
		})
	})
}

// maxMembers bounds clients' IDs, and not just their number, so that a table from
// a rogue's snapshot still has room for every real client.
const maxMembers = 1 << 14

const _ = uint(maxMembers - 1 - charter.MaxServers - charter.MaxClients)

func (t *sessions) read(r *wire.Reader) {
	// rising reads a number that must be at least *next, and moves next past it.
	rising := func(next *uint64, limit uint64) uint64 {
		v := r.UintBelow(limit)
		if v < *next {
			r.Fail("a list out of order")
		}
		*next = v + 1
		return v
	}
	var nextClient uint64
	t.clients = wire.ReadList(r, maxMembers, func(c *clientSessions, r *wire.Reader) {
		c.id = charter.ID(rising(&nextClient, maxMembers))
		var nextSession uint64
		c.closed = rising(&nextSession, maxNumber)
		c.open = wire.ReadList(r, maxSessions, func(s *session, r *wire.Reader) {
			s.id, s.done = rising(&nextSession, maxNumber), r.UintBelow(maxNumber)
			var nextSeq uint64
			s.results = wire.ReadList(r, Window, func(res *result, r *wire.Reader) {
				res.seq = s.done + rising(&nextSeq, Window)
				r.Fill(res.write[:])
				if res.status = Status(r.Byte()); !res.status.Succeeded() {
					r.Fail("a result that is a refusal")
				}
				res.index, res.before = r.UintBelow(maxNumber), r.Uint()
			})
			t.size += 1 + len(s.results)
		})
	})
	if t.size > maxTable {
		r.Fail("too many sessions")
	}
}
