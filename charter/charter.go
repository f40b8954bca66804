// Package charter says who is in a union, and which servers hold and witness
// each shard.
//
// A charter is a JSON file (see [Draft]) signed by more than two thirds of its
// firms. They sign the hash of the terms in the encoding of package wire:
//
//	"ledgerwatch charter 1" name
//	list of firms    (name, key)
//	list of servers  (name, firm's number, key, address)
//	list of clients  (name, firm's number, key)
//	shards scatter retention grace patience
//
// Keys are fixed fields, times are in nanoseconds, and defaults are filled in.
// That hash names the union, however the file is laid out and whichever firms
// signed it. The 1 also stands for the rule that places shards.
package charter

import (
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// An ID names a member. Members are numbered from 1 in the order listed,
// servers first; 0 is nobody.
type ID uint32

// A Firm is numbered from 0 in the order listed.
type Firm uint32

// A Shard is a part of the key space, numbered from 0.
type Shard uint32

// Seats is the number of replicas of a shard.
const Seats = 3

// A Member is a server or a client.
type Member struct {
	ID      ID
	Name    string
	Firm    Firm
	Server  bool
	Key     *keys.Public
	Address string // a server's host:port
}

// Limits are the times that a union has agreed on.
type Limits struct {
	Retention time.Duration // how long after auditing a segment a resident witness releases it
	Grace     time.Duration // how long before an outside witness may release in a resident's stead
	Patience  time.Duration // how long a challenger waits before it suspects
}

// A Charter is a valid, signed charter. It never changes, and is safe for
// concurrent use; callers must not modify the members and slices it returns.
type Charter struct {
	terms
	servers, clients []ID
	seats            [][Seats]ID
	shardsOf         [][]Shard // by ID
	nearest          [][]ID    // by ID: the next server of each other firm
}

// Parse returns the charter in file, if its terms are valid and a quorum of
// its firms has signed them.
func Parse(file []byte) (*Charter, error) {
	d, err := ParseDraft(file)
	if err != nil {
		return nil, err
	}
	return d.Charter()
}

func newCharter(t *terms) *Charter {
	c := &Charter{terms: *t}
	staff := make([][]ID, len(t.firms))
	for _, m := range t.members {
		if m.Server {
			c.servers = append(c.servers, m.ID)
			staff[m.Firm] = append(staff[m.Firm], m.ID)
		} else {
			c.clients = append(c.clients, m.ID)
		}
	}
	rings := makeRings(staff, t.shards, t.scatter)
	c.seats = deal(rings, len(staff), t.shards)
	orderSeats(c.seats, len(c.servers))
	c.nearest = rings[0].nearest(len(staff))
	c.shardsOf = make([][]Shard, len(c.servers)+1)
	for s, seats := range c.seats {
		for _, id := range seats {
			c.shardsOf[id] = append(c.shardsOf[id], Shard(s))
		}
	}
	return c
}

// Union returns the hash of the terms, which names the union in every signature.
func (c *Charter) Union() wire.Hash { return c.union }

// Name returns the union's name for people.
func (c *Charter) Name() string { return c.name }

// Member returns the member with that ID, or nil.
func (c *Charter) Member(id ID) *Member {
	if id == 0 || uint64(id) > uint64(len(c.members)) {
		return nil
	}
	return &c.members[id-1]
}

// Named returns the member with that name, or nil.
func (c *Charter) Named(name string) *Member { return c.Member(c.named[name]) }

// WithKey returns the member with that public key, or nil.
func (c *Charter) WithKey(key [32]byte) *Member { return c.Member(c.withKey[key]) }

// Servers returns every server, in order.
func (c *Charter) Servers() []ID { return slices.Clip(c.servers) }

// Clients returns every client, in order.
func (c *Charter) Clients() []ID { return slices.Clip(c.clients) }

// Firms returns the number of firms.
func (c *Charter) Firms() int { return len(c.firms) }

// FirmName returns a firm's name, or "" if there is no such firm.
func (c *Charter) FirmName(f Firm) string {
	if uint64(f) >= uint64(len(c.firms)) {
		return ""
	}
	return c.firms[f].name
}

// Limits returns the union's time limits.
func (c *Charter) Limits() Limits { return c.limits }

// Shards returns the number of shards.
func (c *Charter) Shards() int { return c.shards }

// ShardOf returns the shard of the key whose [wire.Sum] is keyHash. It uses the
// last bytes, so that the first, which a shard's trie branches on, stay uniform.
func (c *Charter) ShardOf(keyHash wire.Hash) Shard {
	return Shard(binary.BigEndian.Uint64(keyHash[len(keyHash)-8:]) % uint64(c.shards))
}

// Seats returns the servers, of three different firms, that hold a shard. Seat 0
// is the preferred leader. Nobody holds a shard that is out of range.
func (c *Charter) Seats(s Shard) [Seats]ID {
	if uint64(s) >= uint64(c.shards) {
		return [Seats]ID{}
	}
	return c.seats[s]
}

// SeatOf returns the seat that a member has in a shard, if it has one.
func (c *Charter) SeatOf(s Shard, id ID) (seat int, ok bool) {
	for seat, holder := range c.Seats(s) {
		if holder == id && id != 0 {
			return seat, true
		}
	}
	return 0, false
}

// Outside returns a shard's outside witnesses in the order in which they are
// called on: one server of each firm that has no seat in it.
func (c *Charter) Outside(s Shard) []ID {
	seats := c.Seats(s)
	return slices.DeleteFunc(slices.Clone(c.nearest[seats[0]]), func(id ID) bool {
		firm := c.Member(id).Firm
		return firm == c.Member(seats[1]).Firm || firm == c.Member(seats[2]).Firm
	})
}

// ShardsOf returns the shards in which a member has a seat, in order.
func (c *Charter) ShardsOf(id ID) []Shard {
	if uint64(id) >= uint64(len(c.shardsOf)) {
		return nil
	}
	return slices.Clip(c.shardsOf[id])
}
