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
//	absence, list of rules (prefix, list of readers, list of writers)
//	history
//
// Keys are fixed fields, times are in nanoseconds, and defaults are filled in. The last
// line is left out if it is the default, and then so is the one before if absence is too and there are no rules.
// That hash names the union, however the file is laid out and whichever firms
// signed it. The 1 also stands for the rule that places shards.
//
// Two things happen to a union afterwards. Its firms sign an [Amendment], which
// changes its firms, members or terms and so where shards belong; and a shard's
// replicas certify a [Move], which changes who holds it now.
package charter

import (
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// An ID names a member. Members are numbered from 1 in the order listed,
// servers first, and then in the order that amendments add them; 0 is nobody. An
// ID has one key for ever.
type ID uint32

// A Firm is numbered from 0 in the order listed.
type Firm uint32

// A Shard is a part of the key space, numbered from 0.
type Shard uint32

// Seats is the number of replicas of a shard.
const Seats = 3

// A Standing is what the amendments have made of a member.
type Standing uint8

// The standings. Nobody becomes Active again.
const (
	Active   Standing = iota
	Draining          // a server that serves until its seats have moved
	Evicted           // a server that is no longer listened to
	Revoked           // a client that may do nothing
)

func (s Standing) String() string { return [...]string{"active", "draining", "evicted", "revoked"}[s] }

// A Member is a server or a client.
type Member struct {
	ID       ID
	Name     string
	Firm     Firm
	Server   bool
	Key      *keys.Public
	Address  string // a server's host:port
	Standing Standing
}

// Limits are the times that a union has agreed on.
type Limits struct {
	Retention time.Duration // how long after auditing a segment a resident witness releases it
	Grace     time.Duration // how long before an outside witness may release in a resident's stead
	Patience  time.Duration // how long a challenger waits before it suspects
	Absence   time.Duration // how long a server may be unheard before its seats move
	History   time.Duration // how long a record's version is kept after it has been replaced
}

// A Charter is a valid, signed charter. It never changes: learning of an amendment
// or a move returns another. It is safe for concurrent use; callers must not
// modify the members and slices it returns.
type Charter struct {
	terms
	servers, clients []ID
	founding         []byte     // the signed terms as a file
	past             []*Charter // by version, without this one
	hash             wire.Hash
	signed           []byte  // the last amendment
	layout           *layout // shared by versions that do not differ in it
	restoredTo       time.Time
	restoredAt       int              // the version of the last restore
	replaced         map[Shard]uint64 // the rosters that the last amendment's waivers are meant to replace
	countsOn         map[Shard][]ID
	rosters
}

// Parse returns the charter in file, if its terms are valid and a quorum of
// its firms has signed them, and its amendments and moves are valid too.
func Parse(file []byte) (*Charter, error) {
	d, err := ParseDraft(file)
	if err != nil {
		return nil, err
	}
	return d.Charter()
}

func newCharter(t *terms) *Charter {
	c := &Charter{terms: *t, hash: t.union}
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
	home := deal(rings, len(staff), t.shards)
	orderSeats(home, len(c.servers))
	c.layout = &layout{home: home, ring: rings[0], nearest: rings[0].nearest(len(staff))}
	c.rosters = foundingRosters(home, len(c.servers))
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

// Named returns the member with that name, or nil. If its key has been
// rotated, that is the newest.
func (c *Charter) Named(name string) *Member { return c.Member(c.named[name]) }

// WithKey returns the member with that public key, or nil.
func (c *Charter) WithKey(key [32]byte) *Member { return c.Member(c.withKey[key]) }

// Owner returns the member whose private key that is, or nil.
func (c *Charter) Owner(key *keys.Private) *Member { return c.WithKey(key.Public().Bytes()) }

// Servers returns every server ever enrolled, in order.
func (c *Charter) Servers() []ID { return slices.Clip(c.servers) }

// Clients returns every client ever enrolled, in order.
func (c *Charter) Clients() []ID { return slices.Clip(c.clients) }

// Limits returns the union's time limits.
func (c *Charter) Limits() Limits { return c.limits }

// FirstRules is the version of the rules that a union goes by until an amendment names a later one.
const FirstRules = 10

// Rules returns the version of the rules that the union goes by.
func (c *Charter) Rules() int { return c.rules }

// RestoredTo returns the time that the last [Restore] names, or the zero time.
func (c *Charter) RestoredTo() time.Time { return c.restoredTo }

// RestoredAt returns the number of the amendment with the last [Restore], or 0.
func (c *Charter) RestoredAt() int { return c.restoredAt }

// Shards returns the number of shards.
func (c *Charter) Shards() int { return c.shards }

// ShardOf returns the shard of the key whose [wire.Sum] is keyHash. It uses the
// last bytes, so that the first, which a shard's trie branches on, stay uniform.
func (c *Charter) ShardOf(keyHash wire.Hash) Shard {
	return Shard(binary.BigEndian.Uint64(keyHash[len(keyHash)-8:]) % uint64(c.shards))
}
