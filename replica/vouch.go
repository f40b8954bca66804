package replica

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
)

// A server cannot know that its disk is an old copy, so every start is treated
// as if it might be (R13, R14). The new incarnation takes no part in Raft until
// both other seats have vouched for it. From their vouchers it learns every term
// that it may have voted in, and a floor: a point in the log at or beyond every
// entry that was committed with its help. From then on the issuers ignore its predecessor.

// open starts an incarnation, as a follower with no vouchers.
func (r *Replica) open(in *Input) {
	if in.Continues != r.incarnation || in.Incarnation == r.incarnation || in.Incarnation == (chain.Incarnation{}) {
		r.err = ErrOutOfTurn
		return
	}
	r.incarnation, r.opened = in.Incarnation, r.position
	r.lead, r.quick, r.offer = NoSeat, NoSeat, nil
	r.reads, r.readBytes, r.writes = nil, 0, nil
	for _, seat := range r.others() {
		p := &r.peers[seat]
		p.knowsUsAs, p.vouched, p.match, p.commit = in.Continues, false, 0, 0
	}
	r.checkpoint()
}

func (r *Replica) waiting() bool {
	others := r.others()
	return !r.seated || !r.peers[others[0]].vouched || !r.peers[others[1]].vouched
}

func (r *Replica) belowFloor(candidate logPoint) bool { return candidate.behind(r.floor) }

func (r *Replica) hail(seat Seat) {
	r.tell(seat, &Message{Type: Hail, Other: r.peers[seat].knowsUsAs, Flag: r.log.lastIndex() == 0})
}

// sayCurrent tells a sender that is not current whom it would have to displace.
// One that was itself displaced is dead, or ought to be, and is told nothing.
func (r *Replica) sayCurrent(in *Input) {
	if p := &r.peers[in.Seat]; !slices.Contains(p.displaced, in.Incarnation) {
		r.tell(in.Seat, &Message{Type: Current, To: in.Incarnation, Answers: in.Position, Other: p.current})
	}
}

// introduce handles a hail, or an answer to one.
func (r *Replica) introduce(in *Input) {
	m, p := in.Message, &r.peers[in.Seat]
	switch {
	case m.Type == Hail:
		r.hailed(in)
	case !r.asked(m):
		r.refuse(Unasked)
	case m.Type == Current:
		p.knowsUsAs = m.Other
		r.hail(in.Seat)
	case m.LogTerm > m.Term:
		r.refuse(Unsound)
	case !p.vouched:
		// The voucher answers this incarnation's own hail, so it is fresh whichever
		// incarnation issued it.
		p.vouched, p.knowsUsAs = true, r.incarnation
		r.term, r.vote = max(r.term, m.Term), r.seat // no vote is left in that term
		r.floor = r.floor.orLater(logPoint{m.LogTerm, m.Index})
		r.rebuild()
		fallthrough
	default:
		// A proof waives its server's voucher. It is too large to log, so it takes the
		// word of both other seats that they hold one.
		if third := &r.peers[r.seat.Third(in.Seat)]; m.Flag && third.condemned {
			third.vouched = true
		}
	}
}

// hailed issues a voucher, unless the hail is a late one from a dead incarnation.
func (r *Replica) hailed(in *Input) {
	p := &r.peers[in.Seat]
	if in.Incarnation != p.current {
		if in.Message.Other != p.current || slices.Contains(p.displaced, in.Incarnation) {
			r.refuse(NotCurrent)
			r.sayCurrent(in)
			return
		}
		if p.current != (chain.Incarnation{}) {
			p.displaced = append(p.displaced[max(0, len(p.displaced)+1-maxDisplaced):], p.current)
		}
		p.current, p.match, p.commit = in.Incarnation, 0, 0
		if r.offer != nil && r.offer.Seat == in.Seat {
			r.offer = nil
		}
		if r.lead == in.Seat {
			r.forget()
		} else if r.leads() {
			defer r.rebuild() // after the voucher, which the newcomer needs first
		}
	} else if in.Message.Flag && p.match > 0 {
		p.match, p.commit = 0, 0
		defer r.rebuild()
	} else if in.Message.Flag && r.lead == in.Seat {
		r.forget()
	}
	shown := r.floorFor(in.Seat)
	r.tell(in.Seat, &Message{
		Type: Voucher, Answers: in.Position, Term: r.term, Index: shown.index, LogTerm: shown.term, Flag: r.peers[r.seat.Third(in.Seat)].condemned,
	})
}

// floorFor returns a point at or beyond every entry that this seat and another
// committed together. If this one led, that is within its commit index; if the
// other led, within what this one acknowledged to it; and if this one has lost its
// own disk since, within its floor.
//
// The end of the log would be safe too, but it may be an entry that no other disk
// holds. With this disk lost, nobody could ever reach that floor again.
func (r *Replica) floorFor(seat Seat) logPoint {
	acked := r.peers[seat].acked
	if last := r.log.last(); last.behind(acked) {
		acked = last // what was overwritten was never committed
	}
	return r.log.point(r.commit).orLater(acked).orLater(r.floor)
}
