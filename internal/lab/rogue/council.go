package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// falseProposals asks the council again and again to end its epochs at their bases. It signs them as incarnations that have vouched for nothing, which is no deviation.
func falseProposals(r *Rogue) conduct {
	return conduct{tick: func() {
		for _, s := range r.held() {
			next, ghost := s.epoch.Epoch, chain.Process{Server: r.self.Server, Incarnation: r.randomIncarnation()}
			next.Number++
			next.Seats[next.Seats.Of(ghost.Server)] = ghost
			r.proposeAlone(next, r.sealAs(ghost.Incarnation, 1, &epoch.Successor{Next: next}).Authenticator(0))
			next.Seats = epoch.Seats{ghost, ghost, ghost}
			r.proposeAlone(next, r.sealAs(ghost.Incarnation, 2, &epoch.Successor{Next: next}).Authenticator(0))
			r.struck = true
		}
	}}
}

func (r *Rogue) randomIncarnation() (i chain.Incarnation) {
	r.setup.Random(i[:])
	return i
}

// falseDecisions tells everyone of epochs that begin with an empty ledger, under the certificates of true ones.
func falseDecisions(r *Rogue) conduct {
	var callers []transport.Peer
	return conduct{
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			if r.charter().Is(from.Member, charter.Client) && !slices.Contains(callers, from) {
				callers = append(callers, from)
			}
			return f
		},
		tick: r.every(200*time.Millisecond, func() {
			f := &frame.Decisions{Polled: true, Voting: true, Height: 1 << 40}
			for _, s := range r.held() {
				e := *s.epoch
				e.Number, e.Base = e.Number+1, reference.Point{}
				f.Epochs, r.struck = append(f.Epochs, &e), true
			}
			for _, id := range slices.Concat(r.others(), r.charter().Councillors()) {
				r.tell(id, f)
			}
			for _, caller := range callers {
				r.setup.Send(caller, f)
			}
			callers = nil
		}),
	}
}
