// Package policy says which member of a shard is replaced, and by whom. Nothing here bears on safety: a wrong choice only costs time.
//
// A member never acts on its own finding. It complains of a server, and all members then choose the same line-up from the same
// complaints ([Decide]). Nobody can tell which end of a failing pair is at fault, so a pair that has failed is marked ([Mark]),
// and line-ups are tried in the order of their marks. [Peers] holds what a server knows of others at first hand.
package policy

import (
	"cmp"
	"iter"
	"math/bits"

	"quayside.example/ledgerwatch/charter"
)

// MaxPlaces bounds the servers that concern one shard. Each has a place: first come the charter's candidates in their order,
// so that 0 is the home leader and 1 and 2 are the home followers, and then any members that are candidates no longer, any that a `recover` names, and one reserve.
const MaxPlaces = charter.MaxCandidates + 2*charter.Seats + 1

// A Set is a set of places.
type Set uint16

// Home is the places of a shard's home.
const Home Set = 1<<charter.Seats - 1

// Only returns the set of one place.
func Only(place int) Set { return 1 << place }

// Has reports whether a place is in the set.
func (s Set) Has(place int) bool { return s&Only(place) != 0 }

// Len returns the number of places in the set.
func (s Set) Len() int { return bits.OnesCount16(uint16(s)) }

// All yields the places in order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(s.first()); s &= s - 1 {
		}
	}
}

func (s Set) first() int { return bits.TrailingZeros16(uint16(s)) }
func (s Set) last() int  { return bits.Len16(uint16(s)) - 1 }

// A Lineup is three servers, one of which leads.
type Lineup struct {
	Seats  Set
	Leader int
}

// away is the distance from home. The lead counts only once all seats are home.
func (l Lineup) away() int {
	if l.Seats == Home {
		return min(l.Leader, 1)
	}
	return 1 + (l.Seats &^ Home).Len()
}

// IsNearerHome reports whether it is a line-up, and nearer home than another.
func (l Lineup) IsNearerHome(other Lineup) bool { return l.Seats != 0 && l.away() < other.away() }

// A View is what one member knows of its shard. Both tables are symmetric.
type View struct {
	Firms   []charter.Firm // by place
	Sites   []string       // likewise, or nil
	Now     Lineup
	Stopped bool // some member has stopped or restarted
	Closers Set  // the members that can close the epoch
	// Recovering says that the firms have named the one closer as the survivor, who closes alone and leads.
	Recovering bool
	Full       Set                          // full members, and other servers that have caught up
	Draining   Set                          // servers that the firms want gone
	Failing    [MaxPlaces]Set               // pairs in which one has complained of the other within [FailingFor]
	Marks      [MaxPlaces][MaxPlaces]uint64 // the epoch of a pair's last complaint, while either keeps its mark; otherwise 0
}

// A Choice is what [Decide] says to do.
type Choice int

// The choices.
const (
	Stay   Choice = iota
	Change        // close the epoch, for the line-up that is given
	Fill          // the shard is broken, and no line-up will do until a stand-in has the records
)

// Broken reports whether the present line-up cannot serve.
func (v *View) Broken() bool {
	return v.Stopped || v.Recovering || v.Failing[v.Now.Leader]&v.Now.Seats != 0
}

// Decide is the policy. A broken shard takes the line-up whose newest mark is oldest, among those the one nearest home, and then the one in most sites.
// A shard that works only moves nearer home, and only to pairs that have no mark.
//
// Attack: a home server marks all its pairs, so that a draining server can never leave. Defence: no mark bars the move that unseats one.
// If the pair does fail, a stand-in follows, since a draining server is no candidate.
func Decide(v *View) (next Lineup, choice Choice) {
	broken := v.Broken()
	if broken {
		choice = Fill
	} else if v.Now.away() == 0 {
		return next, Stay
	}
	var best rank
	for l := range v.lineups() {
		mark, failing := v.judge(l, broken)
		isAllowed := mark == 0 || v.Now.Seats&^l.Seats&v.Draining != 0
		isWorthIt := broken || isAllowed && l.IsNearerHome(v.Now) && l.Seats&^v.Now.Seats&^v.Full == 0
		r := rank{mark, l.away(), v.crowding(l), (l.Seats &^ v.Now.Seats).Len()}
		if !failing && isWorthIt && (choice != Change || r.isBefore(best)) {
			next, choice, best = l, Change, r
		}
	}
	return next, choice
}

type rank struct {
	mark                      uint64
	away, crowding, newcomers int
}

func (r rank) isBefore(s rank) bool {
	return cmp.Or(cmp.Compare(r.mark, s.mark), r.away-s.away, r.crowding-s.crowding, r.newcomers-s.newcomers) < 0
}

func (v *View) crowding(l Lineup) int {
	if v.Sites == nil {
		return 0
	}
	sites := make([]string, 0, charter.Seats)
	for place := range l.Seats.All() {
		sites = append(sites, v.Sites[place])
	}
	return charter.Crowding(sites...)
}

// lineups yields those that the closers could sign and that could serve, in the charter's order.
func (v *View) lineups() iter.Seq[Lineup] {
	needed, leaders := 2, v.Full
	if v.Recovering {
		needed, leaders = 1, v.Full&v.Closers
	}
	return func(yield func(Lineup) bool) {
		for c := range v.Firms {
			for b := range c {
				for a := range b {
					seats := Only(a) | Only(b) | Only(c)
					sharesFirm := v.Firms[a] == v.Firms[b] || v.Firms[a] == v.Firms[c] || v.Firms[b] == v.Firms[c]
					if sharesFirm || (seats&v.Closers).Len() < needed || (seats&v.Full).Len() < needed {
						continue
					}
					for leader := range (seats & leaders).All() {
						if !yield(Lineup{seats, leader}) {
							return
						}
					}
				}
			}
		}
	}
}

// judge looks at the pairs that a line-up needs, which are its leader's two and the closers', and returns their newest mark.
// While the shard works, the pairs in use count as unmarked.
func (v *View) judge(l Lineup, broken bool) (mark uint64, failing bool) {
	for third := range l.Seats.All() {
		if third == l.Leader && v.Closers.Has(l.Leader) {
			continue
		}
		pair := l.Seats &^ Only(third)
		a, b := pair.first(), pair.last()
		failing = failing || v.Failing[a].Has(b)
		if inUse := pair&^v.Now.Seats == 0 && pair.Has(v.Now.Leader); broken || !inUse {
			mark = max(mark, v.Marks[a][b])
		}
	}
	return mark, failing
}
