package rogue

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// garbledCopies is how many altered copies follow each frame or statement.
const garbledCopies = 4

// garble sends altered copies beside its frames and reports. Those that no longer decode would test nothing, and are left out.
func garble(r *Rogue) conduct {
	return conduct{
		send: func(to transport.Peer, f frame.Frame) frame.Frame {
			if is[*frame.Statements](f) {
				return f
			}
			encoded, _ := frame.Encode(f)
			if altered, err := frame.Decode(r.setup.Checker, r.self.Server, r.spoil(encoded)); err == nil {
				r.setup.Send(to, altered)
				r.struck = true
			}
			return f
		},
		tick: func() {
			for _, s := range r.held() {
				if s.report != nil {
					r.sayGarbled(s.epoch, r.busyReport(s))
				}
			}
		},
	}
}

// busyReport returns one with something in every field.
func (r *Rogue) busyReport(s *seat) *closing.Report {
	chance, others := r.randomHash(), r.others()
	pick := func(i int) charter.ID { return others[int(chance[i])%len(others)] }
	return &closing.Report{
		Shard: s.epoch.Shard, Epoch: s.epoch.Number, Flags: closing.Flags(chance[0]) % (2 * closing.HasEnd), End: s.vouch.Point,
		Complains: []charter.ID{pick(1)}, Asks: []charter.ID{pick(2), pick(3)}, Marks: []closing.Mark{{Server: pick(4), Epoch: s.epoch.Number}},
		Wishes: append([]epoch.Seats{s.epoch.Seats}, s.report.Wishes[:min(len(s.report.Wishes), closing.MaxWishes-1)]...),
	}
}

func (r *Rogue) sayGarbled(in *epoch.Certified, s epoch.Statement) {
	for range garbledCopies {
		altered, err := closing.ParseStatement(r.spoil(s.Append(nil)))
		if err != nil {
			continue
		}
		if shard, _ := altered.Within(); int(shard) < len(r.seats) { // or its whole frame would be dropped
			for _, id := range r.peers(in) {
				r.out.Say(id, altered)
			}
		}
	}
}

// babbleFor is how long the one strike of babble lasts.
const babbleFor = 3 * time.Second

// babble signs altered copies of its vouches and of successors too, which soon convicts it.
func babble(r *Rogue) conduct {
	end := r.now() + babbleFor
	return conduct{tick: func() {
		for _, s := range r.held() {
			if r.struck && r.now() > end {
				return
			}
			next := s.epoch.Epoch
			next.Number, next.Base = next.Number+1, s.vouch.Point
			r.sayGarbled(s.epoch, &s.vouch)
			r.sayGarbled(s.epoch, &epoch.Successor{Next: next})
			r.struck = true
		}
	}}
}
