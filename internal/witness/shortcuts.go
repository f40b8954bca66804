package witness

import (
	"slices"
	"sort"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// To look up a reply, a witness walks back through its key's versions. For a busy key's receipts that would cost the square of their
// number, so a walk leaves shortcuts for the next. A link's hash fixes all that lies behind it, so a shortcut is true on any branch, and for ever.

const (
	shortcutLength = 32      // in versions
	shortcutCost   = 2       // in hashes
	maxShortcuts   = 1 << 12 // which take about 4 MB
)

// A writeName is what its client has called a write.
type writeName struct {
	client       charter.ID
	session, seq uint64
}

func nameOf(q *replica.Request) writeName { return writeName{q.Client, q.Session, q.Seq} }

// A shortcut leads from one of a key's versions to an older one.
type shortcut struct {
	from, to replica.Link
	writes   []writeName // of the versions that it passes, from the first up to but not including the last
}

// shortcuts are by the links that they lead from.
type shortcuts map[replica.Link]shortcut

// follow goes on from a link for as long as shortcuts stay at or above a revision, and pass no version that a write may have left.
func (all shortcuts) follow(path *walk, at waypoint, floor uint64, q *replica.Request, budget *int) waypoint {
	for {
		next, ok := all[at.Link]
		if !ok || next.to.Revision < floor || slices.Contains(next.writes, nameOf(q)) {
			return at
		}
		*budget -= shortcutCost
		at = path.pass(at, next.to, shortcutLength)
	}
}

// extend adds a version that a walk has passed to the shortcut that it is making, and keeps that once it is long enough.
// It starts again wherever there is a shortcut already, so that they join up.
func (all shortcuts) extend(making *shortcut, link replica.Link, v *replica.Version) {
	if _, known := all[link]; known || making.to != link {
		*making = shortcut{from: link}
	}
	making.to, making.writes = v.OfKey, append(making.writes, nameOf(&v.Write))
	if len(making.writes) < shortcutLength {
		return
	}
	if len(all) == maxShortcuts {
		clear(all)
	}
	all[making.from] = *making
	*making = shortcut{}
}

// A walk is the links of one key that a report's lookups have passed, newest first. The next lookup begins at the nearest.
type walk []waypoint

type walkKey struct {
	shard charter.Shard
	key   wire.Hash
}

// A waypoint is a link, and how many of its key's versions are newer.
type waypoint struct {
	replica.Link
	depth int
}

// pass returns the waypoint so many versions behind another, and notes it if no lookup has come so far.
func (path *walk) pass(from waypoint, to replica.Link, versions int) waypoint {
	next := waypoint{to, from.depth + versions}
	if next.depth > (*path)[len(*path)-1].depth {
		*path = append(*path, next)
	}
	return next
}

// lastFrom returns the oldest waypoint at or above a revision, or else the newest.
func (path *walk) lastFrom(floor uint64) waypoint {
	below := sort.Search(len(*path), func(i int) bool { return (*path)[i].Revision < floor })
	return (*path)[max(0, below-1)]
}
