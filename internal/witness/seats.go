package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// A server that takes a seat is to its witnesses as a new incarnation of that seat.
// The one that left is still audited, by the other two seats, to the end of its log.

// Reseat follows a change in who holds a shard.
func (w *Witness) Reseat(id charter.Shard) error {
	seat, seated := w.Checker.Charter().SeatOf(id, w.Signer.Member)
	if s := w.shards[id]; s != nil && (!seated || s.seat != replica.Seat(seat)) {
		delete(w.shards, id)
	}
	if seated && w.shards[id] == nil {
		state, err := w.Store.State(id)
		if err != nil {
			return err
		}
		w.shards[id] = &shard{seat: replica.Seat(seat), state: state}
	}
	for _, t := range w.tracks {
		if t.stream.Shard != id {
			continue
		}
		if s, seat := w.placeOf(t.stream); s != t.shard || seat != t.seat {
			t.detain(false)
			t.sleep()
			t.shard, t.seat = s, seat
		}
	}
	return nil
}

// placeOf returns the seat that a stream's server has or last had, and the shard
// if this server is one of its residents.
func (w *Witness) placeOf(stream chain.Stream) (*shard, replica.Seat) {
	seat, _ := w.Checker.Charter().Held(stream.Shard, stream.Server)
	if s := w.shards[stream.Shard]; s != nil && s.seat != replica.Seat(seat) {
		return s, replica.Seat(seat)
	}
	return nil, replica.Seat(seat)
}

// current reports whether this server's replica counts the stream's messages for its seat.
func (t *track) current() bool {
	return t.shard != nil && t.w.Own(t.stream.Shard).Current(t.seat) == t.stream.Incarnation
}

// standsIn reports whether this server compares a stream's receipts as an outside witness,
// in place of a resident that is shunned.
func (w *Witness) standsIn(stream chain.Stream) bool {
	c := w.Checker.Charter()
	residents := c.Residents(stream.Shard, stream.Server)
	return slices.ContainsFunc(residents[:], func(id charter.ID) bool {
		return w.Docket.Shunned(id) && slices.Contains(c.StandIns(stream.Shard, id), w.Signer.Member)
	}) && w.independent(stream)
}

// independent reports whether this server's word counts for a stream. It does not
// for a former holder of its own firm, nor while it is only learning the shard.
func (w *Witness) independent(stream chain.Stream) bool {
	c := w.Checker.Charter()
	return c.Member(w.Signer.Member).Firm != c.Member(stream.Server).Firm && c.MayRelease(stream.Shard, w.Signer.Member)
}

// Study audits a stream up to a genuine authenticator, for a server that is about
// to become its resident witness.
func (w *Witness) Study(a *chain.Authenticator) {
	if t := w.track(a.Stream); t != nil {
		t.studied = true
		t.expect(claimOf(a, nil, w.World.Now()))
	}
}

// Studied reports whether the audit has reached an authenticator given to Study, or
// need not, as the log of a shard that has long been idle is released to its end.
func (w *Witness) Studied(a *chain.Authenticator) bool {
	t := w.byName[a.Stream]
	return !chain.Accountable || t != nil && max(t.confirmed.position, t.horizon) >= a.Position
}

// Audited returns a stream's replica, if all that was replayed of it is signed.
func (w *Witness) Audited(stream chain.Stream) *replica.Replica {
	if t := w.byName[stream]; t != nil && t.head.Position == t.confirmed.position && len(t.disputed) == 0 {
		return t.replica
	}
	return nil
}
