package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A rogue that wants epochs to close is deaf to one server's pings for quarrelFor, and then to the next's.
// Time-outs grow on a busy machine, so it waits up to longestQuarrel for its Node to complain.
const quarrelFor, longestQuarrel = 2 * time.Second, 10 * time.Second

// quarrel returns a conduct under which the Node complains of one server after another, and so takes part in closings.
func (r *Rogue) quarrel() conduct {
	began, turn := r.now(), 0
	return conduct{hear: func(from transport.Peer, f frame.Frame) frame.Frame {
		if !is[*frame.Ping](f) {
			return f
		}
		if neighbours := r.neighbours(); len(neighbours) == 0 || from.Member != neighbours[turn%len(neighbours)] {
			return f
		}
		complains := slices.ContainsFunc(r.seats, func(s seat) bool { return s.report != nil && slices.Contains(s.report.Complains, from.Member) })
		if lasted := r.now() - began; complains && lasted >= quarrelFor || lasted >= longestQuarrel {
			began, turn = r.now(), turn+1
		}
		return nil
	}}
}

// quarrelAsLeader is deaf to one follower of a shard that the Node leads. While it leads none it is honest, so that its marks lapse, and it leads again.
func (r *Rogue) quarrelAsLeader() conduct {
	return conduct{hear: func(from transport.Peer, f frame.Frame) frame.Frame {
		led := slices.IndexFunc(r.seats, func(s seat) bool { return s.leads() })
		if is[*frame.Ping](f) && led >= 0 && from.Member == r.seats[led].epoch.Seats[2].Server {
			return nil
		}
		return f
	}}
}

// neighbours returns the servers with which the rogue shares a home.
func (r *Rogue) neighbours() (ids []charter.ID) {
	for shard := range charter.Shard(len(r.seats)) {
		if home := r.charter().Home(shard); slices.Contains(home[:], r.self.Server) {
			ids = append(ids, home[:]...)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id charter.ID) bool { return id == r.self.Server })
}

// untilStruck ends a conduct's quarrel with its strike.
func (r *Rogue) untilStruck(c conduct) conduct {
	hear := c.hear
	c.hear = func(from transport.Peer, f frame.Frame) frame.Frame {
		if r.struck {
			return f
		}
		return hear(from, f)
	}
	return c
}

// without returns a hook that drops the frames of one type.
func without[F frame.Frame](_ transport.Peer, f frame.Frame) frame.Frame {
	if is[F](f) {
		return nil
	}
	return f
}

// withhold returns a hook that drops the statements of one type.
func withhold[S epoch.Statement](r *Rogue) func(charter.ID, epoch.Statement) epoch.Statement {
	return func(_ charter.ID, s epoch.Statement) epoch.Statement {
		if !is[S](s) {
			return s
		}
		r.struck = true
		return nil
	}
}

func shortBase(r *Rogue) conduct {
	c := r.quarrel()
	c.say = rewrite(func(next *epoch.Successor) {
		s := &r.seats[next.Next.Shard]
		if !r.struck && s.epoch != nil && s.vouch.Epoch == s.epoch.Number && s.vouch.Point.Index > s.epoch.Base.Index+1 {
			next.Next.Base, r.struck = s.epoch.Base, true
		}
	})
	return r.untilStruck(c)
}

func lateVouch(r *Rogue) conduct {
	c := r.quarrel()
	c.say = func(to charter.ID, s epoch.Statement) epoch.Statement {
		shard, number := s.Within()
		if v := r.seats[shard].vouch; !r.struck && is[*epoch.Successor](s) && v.Epoch == number {
			r.struck = true
			r.sign(s, func(chain.Authenticator) { r.out.Say(to, &v) })
		}
		return s
	}
	return r.untilStruck(c)
}

func closingFork(r *Rogue) conduct {
	c := r.quarrelAsLeader()
	c.say = rewrite(func(report *closing.Report) {
		if s := &r.seats[report.Shard]; !r.struck && s.leads() && s.led.entry != nil && len(report.Asks) > 0 && !report.Is(closing.Stopped) {
			r.struck = true
			r.leadOne(0, r.invent(s.led, s.led.entry.Point()).bare())
			r.leadOne(1, r.invent(s.led, s.led.entry.Point()).bare())
		}
	})
	return r.untilStruck(c)
}

func renege(r *Rogue) conduct {
	c := r.quarrel()
	c.say, c.send = withhold[*epoch.Successor](r), without[*frame.Propose]
	return c
}

// longerLedger gives each closing a ledger with one more entry, which it supplies. By turns that entry has
// a time far ahead, an invented charter, an invented era, or nothing wrong with it but that nobody has seen it.
func longerLedger(r *Rogue) conduct { return r.lengthenLedgers(r.badEntry) }

// lengthenLedgers has epochs closed, and reports and supplies a ledger that ends with one more entry.
func (r *Rogue) lengthenLedgers(last func(in *epoch.Certified, after reference.Point) *reference.Entry) conduct {
	tails := make([]*reference.Entry, len(r.seats))
	c := r.quarrel()
	c.say = rewrite(func(report *closing.Report) {
		if s := &r.seats[report.Shard]; report.Is(closing.HasEnd) && s.epoch != nil {
			if tail := tails[report.Shard]; tail == nil || tail.Before() != report.End {
				tails[report.Shard] = last(s.epoch, report.End)
			}
			report.End, r.struck = tails[report.Shard].Point(), true
		}
	})
	quarrel := c.hear
	c.hear = func(from transport.Peer, f frame.Frame) frame.Frame {
		if w, ok := f.(*frame.Want); ok && w.Need == frame.NeedEntries && tails[w.Shard] != nil && tails[w.Shard].Point() == w.To {
			r.setup.Send(from, &frame.Supply{Shard: w.Shard, ID: w.ID, Urgent: w.Urgent, Entries: []*reference.Entry{tails[w.Shard]}})
			return nil
		}
		return quarrel(from, f)
	}
	return c
}

func (r *Rogue) badEntry(in *epoch.Certified, after reference.Point) *reference.Entry {
	e := &reference.Entry{Shard: in.Shard, Index: after.Index + 1, Prev: after.Hash, Time: 1, Charter: r.charter().Version(), CharterHash: r.charter().Hash(), Era: in.Era}
	switch r.inventions++; r.inventions % 4 {
	case 1:
		e.Time = reference.EndOfTime - 1
	case 2:
		e.CharterHash = r.randomHash()
	case 3:
		e.Era++
	}
	return e
}

func eraseShard(r *Rogue) conduct {
	return conduct{tick: func() {
		seats := r.held()
		if r.struck || len(seats) == 0 {
			return
		}
		r.struck = true
		for _, s := range seats {
			next := s.epoch.Epoch
			next.Number, next.Base = next.Number+1, reference.Point{}
			peers := r.peers(s.epoch)
			for _, id := range peers {
				r.out.Say(id, &closing.Report{Shard: next.Shard, Epoch: s.epoch.Number, Flags: closing.Full | closing.Stopped | closing.HasEnd, Asks: peers, Wishes: []epoch.Seats{next.Seats}})
				r.out.Say(id, &epoch.Successor{Next: next})
			}
			r.sign(&epoch.Successor{Next: next}, func(by chain.Authenticator) { r.proposeAlone(next, by) })
		}
	}}
}

// proposeAlone asks the council for an epoch, with one signature of the rogue's in the place of all three.
func (r *Rogue) proposeAlone(next epoch.Epoch, by chain.Authenticator) {
	p := &closing.Proposal{Next: next}
	for i := range p.Backers {
		seal := *by.Seal
		seal.Process = next.Seats[i]
		p.Backers[i] = closing.Backer{Closes: true, By: chain.Authenticator{Seal: &seal, Path: by.Path}}
	}
	for _, id := range r.charter().Councillors() {
		r.tell(id, &frame.Propose{Proposals: []*closing.Proposal{p}})
	}
}
