package replica

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A replica goes by the charter as its own stream names it, and never by what
// whoever replays it happens to know. So a later amendment or move changes no
// verdict (R6), and a verifier that lacks one can only say so.

// An Edition names a charter's amendments and one shard's roster.
type Edition struct {
	Version uint64
	Hash    wire.Hash
	Roster  charter.Roster
}

// ErrUnknownCharter reports a stream that goes by amendments or moves which the
// charter at hand lacks.
var ErrUnknownCharter = errors.New("the charter is too old")

// EditionOf returns the newest edition that a charter has for a shard.
func EditionOf(c *charter.Charter, shard charter.Shard) Edition {
	return Edition{Version: uint64(c.Version()), Hash: c.Hash(), Roster: c.Roster(shard)}
}

// Terms returns the charter as of the edition's amendments, if c has them and its roster.
func (e *Edition) Terms(c *charter.Charter, shard charter.Shard) (*charter.Charter, error) {
	terms := c.At(int(e.Version))
	if terms == nil || terms.Hash() != e.Hash {
		return nil, fmt.Errorf("%w: it lacks amendment %d (%s); get the newest from a gateway", ErrUnknownCharter, e.Version, e.Hash.Short())
	}
	if !c.Knows(shard, e.Roster) {
		return nil, fmt.Errorf("%w: it lacks roster %d of shard %d; get the newest from a gateway", ErrUnknownCharter, e.Roster.Number, shard)
	}
	return terms, nil
}

func (e *Edition) append(b []byte) []byte {
	return e.Roster.Append(append(wire.AppendUint(b, e.Version), e.Hash[:]...))
}

func (e *Edition) read(r *wire.Reader) {
	e.Version, e.Hash = uint64(r.Uint32()), r.Hash()
	e.Roster.Read(r)
}

// Edition returns the edition that the replica goes by.
func (r *Replica) Edition() Edition { return r.edition }

// Gate returns the gate that the replica's next input must pass.
func (r *Replica) Gate() Gate { return r.gate }

// goBy derives what follows from an edition.
func (r *Replica) goBy(e Edition) {
	terms, err := e.Terms(r.gate.Checker.Charter(), r.gate.Shard)
	if err != nil {
		r.fail(err)
		return
	}
	r.edition, r.gate.terms, r.seat, r.seated = e, terms, 0, false
	for seat, id := range e.Roster.Seats {
		if id == r.gate.Server {
			r.seat, r.seated = Seat(seat), true
		}
	}
}

// adopt moves on to whatever is newer in an edition.
func (r *Replica) adopt(e Edition) {
	was, seat, seated := r.edition, r.seat, r.seated
	if e.Version <= was.Version {
		e.Version, e.Hash = was.Version, was.Hash
	}
	if e.Roster.Number <= was.Roster.Number {
		e.Roster = was.Roster
		r.goBy(e)
		return
	}
	// Only a replica that keeps its seat through one certified move knows that it has
	// all that was committed. Any other starts again as after a restart.
	stays := seated && e.Roster.Seats[seat] == r.gate.Server
	fresh := !stays || e.Roster.Number != was.Roster.Number+1 || r.waiting()
	// A waiver may give all three another seat, and they must not all give up their records.
	waived := e.Roster.Waiver() != was.Roster.Waiver()
	leaves := seated && !stays && (!waived || !slices.Contains(e.Roster.Seats[:], r.gate.Server))
	// But one that slept through a waiver, to a later move, may hold a history which it gave up.
	leaves = leaves || seated && waived && e.Roster.Number != e.Roster.Waiver()<<32
	if fresh {
		r.standDown()
	}
	if leaves {
		r.discard()
	}
	if r.goBy(e); r.err != nil {
		return
	}
	if waived {
		r.floor = logPoint{} // the firms accept that it may be out of reach
	}
	if waived && e.Roster.Seats != was.Roster.Seats { // any seat may now stand for the one that it acknowledged
		acked := r.peers[0].acked.orLater(r.peers[1].acked).orLater(r.peers[2].acked)
		r.peers[0].acked, r.peers[1].acked, r.peers[2].acked = acked, acked, acked
	}
	r.reseat(was.Roster, stays, fresh)
	if leaves {
		r.checkpoint() // so that nothing replays from the records that it gave up
	} else {
		r.rebuild()
	}
}

// reseat treats a seat's new holder as that seat come back with an empty disk. Its
// floor covers all that was acknowledged to the old one, who is heard no more (R14).
func (r *Replica) reseat(was charter.Roster, stays, fresh bool) {
	for _, seat := range r.others() {
		p := &r.peers[seat]
		changed := !stays || was.Seats[seat] != r.edition.Roster.Seats[seat]
		if changed {
			*p = peer{acked: p.acked, vouched: p.vouched}
			if r.lead == seat {
				r.lead = NoSeat
			}
			if r.offer != nil && r.offer.Seat == seat {
				r.offer = nil
			}
		}
		if fresh {
			p.vouched = false
		}
		if r.seated && (changed || fresh) {
			r.hail(seat)
		}
	}
}

// standDown makes the replica a follower of nobody. Raft learns of it by the next rebuild.
func (r *Replica) standDown() {
	led := r.leads()
	if r.lead, r.offer = NoSeat, nil; led {
		r.resign()
	}
}

// discard gives up the log and the records, as a lost disk would, but keeps a floor
// at all that was committed with their help. A checkpoint must end the step.
func (r *Replica) discard() {
	r.standDown()
	r.floor = r.floorFor(r.others()[0]).orLater(r.floorFor(r.others()[1]))
	r.log, r.commit, r.table = raftLog{}, 0, table{}
	r.rootIndex, r.root, r.rootTable = 0, wire.Hash{}, r.table.encode()
	if r.keeper != nil {
		if err := r.keeper.Discarded(); err != nil {
			r.fail(err)
		}
	}
}
