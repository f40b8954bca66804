package model

import (
	"cmp"
	"fmt"
	"math/bits"
)

const (
	maxServers, maxEpochs, maxSignatures = 5, 7, 4
	// twin is the place among the processes for a second one of some server.
	twin = maxServers

	leader, noSeat = 0, -1

	// No process draws these incarnations.
	invented, forgotten = 7, 99
)

// A group holds small numbers: servers, seats or incarnations.
type group uint8

const allSeats group = 0b111

func (g group) has(n uint8) bool { return g>>n&1 != 0 }

func (g group) with(n uint8) group { return g | 1<<n }

func (g group) size() int { return bits.OnesCount8(uint8(g)) }

// A member is one process of a server.
type member struct{ server, incarnation uint8 }

func (m member) String() string { return fmt.Sprintf("%c%d", 'A'+m.server, m.incarnation) }

func byServer(a, b member) int { return cmp.Compare(a.server, b.server) }

// A disk is what a process has synced. Here and below, a ghost is known to the checker only.
type disk struct {
	entries      set    // there may be gaps among them
	head         ledger // the base, or the last entry vouched for since
	epoch        uint8  // the newest that it knows
	incarnations group
	heirOf       group // ghost: ended incarnations whose every synced write is here
	corrupt      bool  // ghost: its records are false
	knownOld     bool  // for this epoch
	frozen       set   // kept for an operator, and never used
}

// A process is an honest one. A rogue has no state: it is taken to have signed
// and to hold everything, and no step depends on its keeping quiet.
type process struct {
	member
	disk             disk
	head             ledger // ahead of the disk's by the entries that are not synced
	running, stopped bool
	taken            set // the entries of peers that it has taken since a restart, and owes to every base

	// Ghosts: what a proof could quote.
	signedSuccessor   bool
	said, owes, bases set
}

// An epoch is a certified one, with all that its honest members have signed in it, by seat.
type epoch struct {
	seats        [3]member
	vouched      [3]set
	right, wrong [3]set // those vouches that have a true result, and a false one
	released     [3]set // those whose nonce is revealed, or that need none
	base         ledger
	accepted     ledger // the longest that a client relies on
	full         group  // the seats that have signed that they are full
	era          uint8
}

func (e *epoch) seatOf(server uint8) int {
	for seat := range e.seats {
		if e.seats[seat].server == server {
			return seat
		}
	}
	return noSeat
}

func (e *epoch) has(server uint8) bool { return e.seatOf(server) != noSeat }

// A signature is a closer's. It names only the base, and so stands for every choice of seats.
type signature struct {
	member
	base  ledger
	sound bool // ghost
}

// A state is all that changes. It has no pointers and no padding, so it is quick to copy and to hash.
type state struct {
	processes  [maxServers + 1]process
	epochs     [maxEpochs]epoch
	signatures [maxSignatures]signature // on successors of the last epoch, in order
	signed     uint8                    // how many of those there are
	last       uint8                    // the newest certified epoch
	clients
	faults
	violation violation // the first
	// silent is set while the search looks for a way out. Rogues then do nothing, and old messages are gone.
	silent bool
}

// A world is a state with the search that it belongs to.
type world struct {
	*search
	state
}

func (w *world) without(r *rule) bool { return w.off == r }

// quorum is n, or one less without the rule.
func (w *world) quorum(n int, r *rule) int {
	if w.without(r) {
		return n - 1
	}
	return n
}

func (w *world) isRogue(m member) bool { return w.rogues.has(m.server) }

// processOf returns nil if the member is a rogue, or has ended.
func (w *world) processOf(m member) *process {
	for _, i := range [...]uint8{m.server, twin} {
		if p := &w.processes[i]; p.running && p.member == m {
			return p
		}
	}
	return nil
}

func (w *world) eachProcess(yield func(*process) bool) {
	for i := range w.processes {
		if p := &w.processes[i]; p.running && !yield(p) {
			return
		}
	}
}

func (w *world) epochOf(p *process) *epoch { return &w.epochs[p.disk.epoch] }

func (w *world) holds(p *process) set { return p.disk.entries | w.beyond(p.head, p.disk.head) }

func (w *world) isFull(p *process) bool { return w.holds(p).covers(w.prefixes[p.head]) }

func (w *world) heldByHonest() (all set) {
	for p := range w.eachProcess {
		all |= w.holds(p)
	}
	return all
}

// isSound reports whether p is that member, or began after its end with all that it had synced.
func (p *process) isSound(seated member) bool {
	return p.running && p.server == seated.server && p.disk.heirOf.with(p.incarnation).has(seated.incarnation)
}
