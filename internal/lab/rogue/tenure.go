package rogue

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// keptRequests bounds those that a rogue remembers.
const keptRequests = 1 << 12

// A tenure is one Node, and what its owner has seen pass in and out of it.
type tenure struct {
	node *server.Node
	self chain.Process
	out  member.Outbox // the real one

	seats    []seat                                 // by shard
	requests map[wire.Hash]*frame.Call              // of late, by digest
	signing  map[string][]func(chain.Authenticator) // by statement
}

// A seat is the newest of what the Node has heard and said of one shard.
type seat struct {
	epoch   *epoch.Certified
	report  *closing.Report
	vouch   epoch.Vouch
	led     offer
	receipt *epoch.Vouches
}

// noteVouch reports whether a vouch is for the newest entry so far.
func (s *seat) noteVouch(v epoch.Vouch) bool {
	isNewest := v.Epoch > s.vouch.Epoch || v.Point.Index >= s.vouch.Point.Index
	if isNewest {
		s.vouch = v
	}
	return isNewest
}

// leads reports whether the Node has given a receipt in the newest epoch.
func (s *seat) leads() bool {
	return s.epoch != nil && s.receipt != nil && s.receipt[0].Epoch == s.epoch.Number
}

func (r *Rogue) observe(from transport.Peer, f frame.Frame) {
	switch f := f.(type) {
	case *frame.Decisions:
		for _, e := range f.Epochs {
			if s := &r.seats[e.Shard]; (s.epoch == nil || e.Number > s.epoch.Number) && e.Check(r.setup.Checker) == nil {
				s.epoch = e
			}
		}
	case *frame.Requests:
		if r.conduct.answer == nil && r.conduct.direct == nil || !r.charter().Is(from.Member, charter.Client) {
			return
		}
		if len(r.requests) > keptRequests {
			clear(r.requests)
		}
		for i := range f.Calls {
			r.requests[f.Calls[i].Request.Digest()] = &f.Calls[i]
		}
	}
}

// held returns the seats in whose newest epoch the Node has vouched.
func (r *Rogue) held() (seats []*seat) {
	for i := range r.seats {
		if s := &r.seats[i]; s.epoch != nil && s.vouch.Epoch == s.epoch.Number {
			seats = append(seats, s)
		}
	}
	return seats
}

// peers returns the other members of an epoch.
func (r *Rogue) peers(e *epoch.Certified) []charter.ID {
	servers := e.Seats.Servers()
	return slices.DeleteFunc(servers[:], func(id charter.ID) bool { return id == r.self.Server })
}

// reportAgain puts the Node's reports through a new conduct, since a quiet shard seldom repeats them.
func (r *Rogue) reportAgain() {
	for _, s := range r.held() {
		for _, id := range r.peers(s.epoch) {
			if s.report != nil {
				outbox{r.out, r}.Say(id, s.report)
			}
		}
	}
}
