package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A lease is this process's leave to vouch and to answer, in all of its shards.
//
// Attack: the firms take three members for gone, and begin a new era. The three are only cut off, and go on serving a client.
// Defence: a lease is renewed only by councillors whose amendments the server has too, and a member that has the `recover` stops.
// The named servers wait from when a quorum has it. The others, with the rogues in that quorum, are too few to renew one.
// Limit: timers must run at about the true rate. journal/leases.md has the argument.
type lease struct {
	n      *Node
	grants map[charter.ID]grant
	since  time.Duration // when it asked for the grants that it goes by, or 0
	isHeld bool          // when it last looked
	// shown is the newest version of the charter that each server has said it has.
	shown map[charter.ID]int
}

// A grant is a councillor's newest answer.
type grant struct {
	askedAt         time.Duration
	version, oldest int
}

func newLease(n *Node) *lease {
	return &lease{n: n, grants: map[charter.ID]grant{}, shown: map[charter.ID]int{}, isHeld: !n.charter().HasLeases()}
}

// ask asks each councillor whose grant is ageing, or is of an older charter.
func (l *lease) ask() {
	c, now := l.n.charter(), l.n.setup.Now()
	if !c.HasLeases() {
		return
	}
	ask := &frame.LeaseAsk{Incarnation: l.n.shared.Self.Incarnation, At: now}
	for _, id := range c.Councillors() {
		if g := l.grants[id]; g.askedAt == 0 || g.version < c.Version() || now-g.askedAt > c.Limits().Lease/renewalsInLease {
			l.n.setup.Send(transport.Peer{Member: id}, ask)
		}
	}
}

func (l *lease) hear(from charter.ID, f *frame.Lease) {
	if f.Ask.Incarnation == l.n.shared.Self.Incarnation && f.Ask.At <= l.n.setup.Now() && f.Ask.At >= l.grants[from].askedAt {
		l.grants[from] = grant{f.Ask.At, f.Charter, f.Oldest}
		l.renew()
	}
}

// renew counts the grants whose versions the server has. Call it also when that has learnt another.
func (l *lease) renew() {
	c := l.n.charter()
	var asked []time.Duration
	for _, id := range c.Councillors() {
		if g := l.grants[id]; g.version <= c.Version() {
			asked = append(asked, g.askedAt)
		}
	}
	if slices.Sort(asked); len(asked) >= c.LeaseQuorum() {
		l.since = max(l.since, asked[len(asked)-c.LeaseQuorum()])
	}
	l.look()
}

func (l *lease) holds() bool {
	c := l.n.charter()
	return !c.HasLeases() || l.since > 0 && l.n.setup.Now()-l.since < c.Limits().Lease
}

// leftIfOverdue returns how long the lease still holds, or nil while it is renewed in time.
func (l *lease) leftIfOverdue() *time.Duration {
	c, age := l.n.charter(), l.n.setup.Now()-l.since
	switch length := c.Limits().Lease; {
	case !c.HasLeases() || !l.n.shards.haveStarted():
	case !l.holds():
		return new(time.Duration)
	case age > length/renewalsInLease+renewalGrace:
		return new(length - age)
	}
	return nil
}

// look tells the operator of a lease that has run out, and has the shards go on once there is one again.
func (l *lease) look() {
	was := l.isHeld
	switch l.isHeld = l.holds(); {
	case l.isHeld && !was:
		l.n.shards.amended()
	case was && !l.isHeld && l.since > 0:
		l.n.setup.Logger.Error("this server's lease has run out, so it serves no shard: start or reconnect councillors", "needed", l.n.charter().LeaseQuorum())
	}
}

func (h host) HasLease() bool { return h.n.lease.holds() }

// ofQuorum returns the highest version that a quorum of councillors has given, or a later one.
func (l *lease) ofQuorum(given func(grant) int) int {
	var versions []int
	for _, id := range l.n.charter().Councillors() {
		versions = append(versions, given(l.grants[id]))
	}
	slices.Sort(versions)
	return versions[len(versions)-l.n.charter().Quorum()]
}

func (h host) CouncilHas(version int) bool {
	return h.n.lease.ofQuorum(func(g grant) int { return g.version }) >= version
}

// OldestLease takes the word of a quorum of councillors, or of two members. One of those two is honest, and every receipt needs it.
func (h host) OldestLease(members [charter.Seats]charter.ID) int {
	l := h.n.lease
	shown := []int{l.shown[members[0]], l.shown[members[1]], l.shown[members[2]]}
	slices.Sort(shown)
	return max(shown[1], l.ofQuorum(func(g grant) int { return g.oldest }))
}

func (h host) HasTakenOver(earlier charter.ID) bool { return h.n.rows.earlierKeys[earlier] }
