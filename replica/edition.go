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
	if err := Knows(terms.Rules()); err != nil {
		return nil, err
	}
	if !c.Knows(shard, e.Roster) {
		return nil, fmt.Errorf("%w: it lacks roster %d of shard %d; get the newest from a gateway", ErrUnknownCharter, e.Roster.Number, shard)
	}
	if e.Roster.Waiver() > e.Version { // a leader could otherwise serve under a waiver, and never enact it
		return nil, fmt.Errorf("%w: roster %d of shard %d comes after amendment %d", ErrUnknownCharter, e.Roster.Number, shard, e.Version)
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
	r.edition, r.gate.terms = e, terms
	r.seat = Seat(max(0, slices.Index(e.Roster.Seats[:], r.gate.Server)))
}

// adopt moves on to whatever is newer in an edition.
func (r *Replica) adopt(e Edition) {
	was := r.edition
	if e.Version <= was.Version {
		e.Version, e.Hash = was.Version, was.Hash
	}
	if e.Roster.Number <= was.Roster.Number {
		e.Roster = was.Roster
		r.goBy(e)
		return
	}
	next, seat := r.membershipUnder(e.Roster), r.seat
	if next != joined {
		r.standDown()
	}
	if r.goBy(e); r.err != nil {
		return
	}
	r.membership, r.farewell = next, NoSeat
	r.candidacy, r.transfer = notStanding, transfer{} // they were among the old holders
	waived := e.Roster.Waiver() != was.Roster.Waiver()
	if waived {
		r.acceptLoss()
	}
	for _, other := range r.others() {
		if waived || r.seat != seat || was.Roster.Seats[other] != e.Roster.Seats[other] {
			r.reseat(other)
		}
		if r.peers[other].grant = nil; next == joining {
			r.requestJoin(other)
		}
	}
	r.rebuild()
}

// membershipUnder returns what a newer roster makes of this replica.
func (r *Replica) membershipUnder(next charter.Roster) membership {
	switch {
	case !slices.Contains(next.Seats[:], r.gate.Server):
		return outside
	case next.Number == next.Waiver()<<32:
		return joining // a waiver's own roster: the firms have named this server, whatever log it has
	case next.Number == r.edition.Roster.Number+1 && next.Seats[r.seat] == r.gate.Server && next.Mark == r.orders.markHash:
		return r.membership
	}
	// A stayer has committed the move's mark, or it would not have certified it. So this log is an
	// old copy, or a rogue's side branch, which must not be handed on to the successor.
	return outside
}

// acceptLoss obeys a waiver, by which the firms accept that the shard may have lost writes.
func (r *Replica) acceptLoss() {
	r.floor, r.lost = logPoint{}, false
	// Any seat may now stand for the one that this replica acknowledged.
	acked := r.peers[0].acked.orLater(r.peers[1].acked).orLater(r.peers[2].acked)
	r.peers[0].acked, r.peers[1].acked, r.peers[2].acked = acked, acked, acked
}

// reseat treats a seat's new holder as that seat come back with an empty disk. Its
// floor covers all that was acknowledged to the old one, who is heard no more.
func (r *Replica) reseat(seat Seat) {
	r.peers[seat] = peer{acked: r.peers[seat].acked}
	if r.lead == seat {
		r.lead = NoSeat
	}
	if r.offer != nil && r.offer.Seat == seat {
		r.offer = nil
	}
}

// standDown makes the replica a follower of nobody. Raft learns of it by the next rebuild.
func (r *Replica) standDown() {
	led := r.leads()
	if r.lead, r.offer, r.candidacy = NoSeat, nil, notStanding; led {
		r.resign()
	}
}
