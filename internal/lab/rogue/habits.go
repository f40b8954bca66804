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
	"quayside.example/ledgerwatch/wire"
)

// These are the habits of a [Random] rogue that change what it says, and sign that anew.

// ghosts returns what names an invented incarnation, which is another in each period.
func (g gambler) ghosts() func() chain.Incarnation {
	var ghost chain.Incarnation
	renew := g.every(g.period(), func() { ghost = g.randomIncarnation() })
	return func() chain.Incarnation {
		renew()
		return ghost
	}
}

func alterPings(g gambler) conduct {
	isVictim, ghost, period := g.victims(), g.ghosts(), g.period()
	haunt := func(p *frame.Ping) {
		p.Newest.Seal = new(*p.Newest.Seal)
		p.Newest.Seal.Incarnation = ghost()
	}
	isOn := func() bool { return g.now()/period%2 == 0 }
	change := oneOf(g, haunt, haunt, haunt,
		func(p *frame.Ping) { p.Leaving = isOn() },
		func(p *frame.Ping) { p.LacksTime = isOn() },
		func(p *frame.Ping) { p.Seldom, p.SyncTime = true, period },
	)
	return conduct{send: rewriteEach(g.Rogue, func(to charter.ID, p *frame.Ping) {
		if isVictim(to) {
			change(p)
		}
	})}
}

// A story is how a rogue changes its reports to one peer.
type story func(*closing.Report)

func (g gambler) story() story {
	flag := oneOf(g, closing.Full, closing.Stopped, closing.Stopped|closing.Alone, closing.Lost, closing.HasEnd)
	isNamed, marked := some[charter.ID](g, 3), oneOf(g, uint64(1), 1<<60)
	named := func(r *closing.Report) []charter.ID {
		return slices.DeleteFunc(slices.Clone(g.charter().Candidates(r.Shard)), func(id charter.ID) bool { return !isNamed(id) })
	}
	return oneOf[story](g,
		func(*closing.Report) {},
		func(r *closing.Report) { r.Flags |= flag },
		func(r *closing.Report) { r.Flags &^= flag },
		func(r *closing.Report) { r.Complains = named(r) },
		func(r *closing.Report) { r.Complains, r.Marks = nil, nil },
		func(r *closing.Report) { r.Asks = named(r) },
		func(r *closing.Report) { r.Wishes = nil },
		func(r *closing.Report) {
			r.End = reference.Point{Index: r.End.Index + g.Uint64N(2), Hash: g.randomHash()}
		},
		func(r *closing.Report) { r.Watermark = reference.TimeOf(g.setup.Wall()) },
		func(r *closing.Report) {
			r.Marks = nil
			for _, id := range named(r) {
				r.Marks = append(r.Marks, closing.Mark{Server: id, Epoch: marked})
			}
		},
	)
}

// alterReports tells each peer a story of its own, or two by turns, and keeps telling it.
func alterReports(g gambler) conduct {
	stories, turns, period := map[charter.ID][]story{}, oneOf(g, 1, 1, 2), g.period()
	return conduct{say: func(to charter.ID, s epoch.Statement) epoch.Statement {
		for len(stories[to]) < turns {
			stories[to] = append(stories[to], g.story())
		}
		return rewrite(stories[to][int(g.now()/period)%turns])(to, s)
	}, tick: g.every(g.period(), g.reportAgain)}
}

// divideMembers does no work, and tells each of the other members that it cannot work with that one, or else with the other.
// Each report has a later seal than the last, so that one which a member passes on is soon out of date.
func divideMembers(g gambler) conduct {
	const stopped = closing.Stopped | closing.Alone
	blamesHearer, flags := g.IntN(4) > 0, oneOf(g, 0, stopped, stopped, stopped)
	complain := func(r *closing.Report, id charter.ID) { r.Complains = []charter.ID{id} }
	blame := oneOf(g, complain, complain, complain, func(r *closing.Report, id charter.ID) { r.Marks = []closing.Mark{{Server: id, Epoch: 1 << 60}} })
	return conduct{say: func(to charter.ID, s epoch.Statement) epoch.Statement {
		r, isReport := s.(*closing.Report)
		switch {
		case is[*epoch.Vouch](s):
			return nil
		case !isReport || g.seats[r.Shard].epoch == nil:
			return s
		}
		story := &closing.Report{Shard: r.Shard, Epoch: r.Epoch, Flags: closing.Full | flags}
		for _, id := range g.peers(g.seats[r.Shard].epoch) {
			if (id == to) == blamesHearer {
				blame(story, id)
			}
		}
		g.inventions += 2 // so that no two seals seem to be neighbours
		consent := &closing.Consent{Shard: r.Shard, Number: r.Epoch + 1}
		g.tell(to, &frame.Statements{Parcel: g.sealAs(g.self.Incarnation, 1<<40+uint64(g.inventions), story, consent)})
		return nil
	}, lead: func(offer) bool { return true }, tick: g.every(20*time.Millisecond, g.reportAgain)}.then(closeNoEpoch(g))
}

// speakAsGhosts keeps repeating its last report and consent to each peer, one or both as invented processes.
func speakAsGhosts(g gambler) conduct {
	type words struct {
		to     charter.ID
		report *closing.Report
	}
	var last []words
	ghost, isVictim, pings, manner := g.ghosts(), g.victims(), g.IntN(3) == 0, oneOf(g, 0, 0, 1, 2)
	return conduct{say: func(to charter.ID, s epoch.Statement) epoch.Statement {
		if r, ok := s.(*closing.Report); ok && isVictim(to) {
			last = append(slices.DeleteFunc(last, func(w words) bool { return w.to == to && w.report.Shard == r.Shard }), words{to, r})
		}
		if is[*closing.Consent](s) && isVictim(to) {
			return nil
		}
		return s
	}, tick: g.every(g.period(), func() {
		for _, w := range last {
			said := []epoch.Statement{&closing.Consent{Shard: w.report.Shard, Number: w.report.Epoch + 1}, w.report}
			parcel := g.sealAs(ghost(), 1, said[:max(manner, 1)]...)
			if pings {
				g.tell(w.to, &frame.Ping{Charter: g.charter().Version(), Newest: parcel.Head()})
			}
			if g.tell(w.to, &frame.Statements{Parcel: parcel}); manner == 0 {
				g.out.Say(w.to, w.report)
			}
		}
	})}
}

func shifted(t reference.Time, by time.Duration) reference.Time {
	return reference.Time(max(time.Duration(t)+by, 0))
}

// alterPromises gives each peer other times in its watermarks and successors, and at times another base.
func alterPromises(g gambler) conduct {
	isHit, shift := g.aim(1), oneOf(g, -g.period(), g.period())
	watermark := rewrite(func(w *closing.Watermark) { w.Time = shifted(w.Time, shift) })
	successor := rewrite(func(s *epoch.Successor) {
		if s.Next.Watermark = shifted(s.Next.Watermark, shift); g.IntN(2) == 0 {
			s.Next.Base = g.seats[s.Next.Shard].vouch.Point
		}
	})
	return conduct{say: func(to charter.ID, s epoch.Statement) epoch.Statement {
		if !isHit(to, s) {
			return s
		}
		return successor(to, watermark(to, s))
	}}
}

// giveWatermarks gives some peers watermarks that nobody has asked for, and that it does not keep.
func giveWatermarks(g gambler) conduct { return g.giveWatermarksTo(g.victims(), g.period()) }

// settleAboveWrites gives one peer watermarks in place of its entries, and leaves the closing to them.
func settleAboveWrites(g gambler) conduct {
	var victim charter.ID
	if held := g.held(); len(held) > 0 {
		victim = oneOf(g, g.peers(held[0].epoch)...)
	}
	isVictim := func(id charter.ID) bool { return id == victim }
	return g.withholdEntriesFrom(isVictim).then(g.giveWatermarksTo(isVictim, g.period()/8)).then(closeNoEpoch(g))
}

// closeNoEpoch leaves the others to close with each other.
func closeNoEpoch(g gambler) conduct {
	return conduct{say: withhold[*epoch.Successor](g.Rogue), send: func(_ transport.Peer, f frame.Frame) frame.Frame {
		if is[*frame.Propose](f) {
			return nil
		}
		return f
	}}
}

func (g gambler) giveWatermarksTo(isVictim func(charter.ID) bool, period time.Duration) conduct {
	return conduct{tick: g.every(period, func() {
		for _, s := range g.held() {
			var crew []byte
			for _, other := range g.held() {
				if other.epoch.Seats == s.epoch.Seats {
					crew = wire.AppendUint(wire.AppendUint(crew, other.epoch.Shard), other.epoch.Number)
				}
			}
			for _, id := range g.peers(s.epoch) {
				if isVictim(id) {
					g.out.Say(id, &closing.Watermark{Shard: s.epoch.Shard, Epoch: s.epoch.Number, Epochs: wire.Sum(crew), Time: reference.TimeOf(g.setup.Wall())})
				}
			}
		}
	})}
}

func withholdEntries(g gambler) conduct { return g.withholdEntriesFrom(g.victims()) }

func (g gambler) withholdEntriesFrom(isVictim func(charter.ID) bool) conduct {
	return conduct{lead: func(o offer) bool {
		for i, id := range o.followers {
			if !isVictim(id) {
				g.leadOne(i, o)
			}
		}
		return true
	}}
}

// sendDecoys sends an altered vouch for each entry before the true one.
func sendDecoys(g gambler) conduct {
	change := oneOf(g,
		func(v *epoch.Vouch) { v.Epoch-- }, func(v *epoch.Vouch) { v.Epoch++ }, dropResults, func(v *epoch.Vouch) { v.NeedsNonce = !v.NeedsNonce })
	return conduct{lead: func(o offer) bool {
		change(&o.vouch)
		g.out.Lead(o.followers, o.entry, o.vouch)
		return false
	}}
}

// splitEntries shows one follower an entry of its own making, dated a little in the past. It may send that one a decoy first.
func splitEntries(g gambler) conduct {
	follower, oneIn, age, decoys := g.IntN(2), oneOf(g, 1, 10), g.period(), sendDecoys(g)
	return conduct{lead: func(o offer) bool {
		if !o.isNew || g.seats[o.vouch.Shard].epoch == nil || g.IntN(oneIn) != 0 {
			return false
		}
		rival := g.invent(o, o.entry.Before()).bare()
		e := rival.entry
		rival.entry = &reference.Entry{
			Shard: e.Shard, Index: e.Index, Prev: e.Prev, Time: max(e.Time, shifted(o.entry.Time, -age)), Charter: e.Charter, CharterHash: e.CharterHash, Era: e.Era,
			Requests: o.entry.Requests, Values: o.entry.Values,
		}
		rival.vouch.Point = rival.entry.Point()
		for i, side := range []offer{o, rival} {
			side.followers = [2]charter.ID{o.followers[(follower+i)%2], g.self.Server}
			decoys.lead(side)
			g.leadOne(0, side)
		}
		return true
	}}
}
