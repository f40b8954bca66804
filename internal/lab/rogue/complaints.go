package rogue

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// dragFor is just short of the time after which a leader complains of one vouch.
const dragFor = 300 * time.Millisecond

func slander(r *Rogue) conduct {
	return conduct{say: rewrite(func(report *closing.Report) {
		report.Complains, report.Marks, r.struck = r.charter().Candidates(report.Shard), nil, true
		for _, id := range report.Complains {
			report.Marks = append(report.Marks, closing.Mark{Server: id, Epoch: 1 << 60})
		}
	})}
}

func stopAlone(r *Rogue) conduct {
	stopped := rewrite(func(report *closing.Report) {
		report.Flags, r.struck = report.Flags|closing.Stopped|closing.Alone, true
	})
	return conduct{say: stopped}
}

// feignStop is stopAlone, but for the flag that would give its peers a ground.
func feignStop(r *Rogue) conduct {
	return conduct{say: rewrite(func(report *closing.Report) {
		report.Flags, r.struck = report.Flags&^closing.Alone|closing.Stopped, true
	})}
}

func withholdConsent(r *Rogue) conduct {
	c := r.quarrel()
	c.say = withhold[*closing.Consent](r)
	return c
}

func drag(r *Rogue) conduct {
	return conduct{send: func(to transport.Peer, f frame.Frame) frame.Frame {
		if !is[*frame.Statements](f) && !is[*frame.Finals](f) {
			return f
		}
		r.struck = true
		r.after(dragFor, func() { r.setup.Send(to, f) })
		return nil
	}}
}

// rewriteEach returns a hook that changes a copy of each frame of one kind.
func rewriteEach[F any](r *Rogue, change func(peer charter.ID, f *F)) func(transport.Peer, frame.Frame) frame.Frame {
	return func(peer transport.Peer, f frame.Frame) frame.Frame {
		original, ok := any(f).(*F)
		if !ok {
			return f
		}
		changed := *original
		change(peer.Member, &changed)
		r.struck = true
		return any(&changed).(frame.Frame)
	}
}

// freezeClock keeps the councillors' replies from its Node, and hides that and the complaints that follow.
func freezeClock(r *Rogue) conduct {
	return conduct{
		hear: rewriteEach(r, func(_ charter.ID, f *frame.Time) { f.Reply = clock.Reply{} }),
		send: rewriteEach(r, func(_ charter.ID, p *frame.Ping) { p.LacksTime = false }),
		say:  rewrite(func(report *closing.Report) { report.Complains, report.Marks = nil, nil }),
	}
}

func wrongClock(r *Rogue) conduct {
	const ahead = reference.Time(time.Hour)
	return conduct{hear: rewriteEach(r, func(_ charter.ID, f *frame.Time) { f.Number, f.Reserve = f.Number+ahead, f.Reserve+ahead })}
}

func falseAge(*Rogue) conduct {
	const secondsInADay = 24 * 60 * 60
	return conduct{gain: func(passed time.Duration) time.Duration { return passed * secondsInADay }}
}

func stopAge(*Rogue) conduct {
	return conduct{gain: func(passed time.Duration) time.Duration { return -passed }}
}

// feignLeaving announces a planned stop in every other second, since those leave no mark.
func feignLeaving(r *Rogue) conduct {
	return conduct{send: rewriteEach(r, func(_ charter.ID, p *frame.Ping) { p.Leaving = r.now()/time.Second%2 == 0 })}
}

// zombie shows one peer in each shard a new incarnation each second, which consents to a seat and never takes it.
// Clients hear from such incarnations too.
func zombie(r *Rogue) conduct {
	haunt := func(a reading) bool {
		r.setup.Send(a.to, &frame.Answers{Parcel: r.sealAs(r.randomIncarnation(), 1, &a.Vouch), Shown: []*frame.Shown{a.shown}})
		return false
	}
	return conduct{direct: haunt, tick: r.every(time.Second, func() {
		for _, s := range r.held() {
			e, victim := s.epoch, r.peers(s.epoch)[0]
			restarted := &closing.Report{Shard: e.Shard, Epoch: e.Number, Flags: closing.Full | closing.Stopped | closing.Alone | closing.HasEnd, End: e.Base}
			p := r.sealAs(r.randomIncarnation(), 1, restarted, &closing.Consent{Shard: e.Shard, Number: e.Number + 1})
			r.tell(victim, &frame.Ping{Charter: r.charter().Version(), Newest: p.Head()})
			r.tell(victim, &frame.Statements{Parcel: p})
			r.struck = true
		}
	})}
}

// shun returns a conduct under which nothing passes to or from some members.
func (r *Rogue) shun(isShunned func(charter.ID) bool) conduct {
	drop := func(peer transport.Peer, f frame.Frame) frame.Frame {
		d, isDemand := f.(*frame.Demand)
		isRelayed := isDemand && d.Demand != nil && isShunned(d.Demand.Signers().Origin.Member)
		if !isShunned(peer.Member) && !isRelayed {
			return f
		}
		r.struck = true
		return nil
	}
	return conduct{hear: drop, send: drop}
}

func silent(r *Rogue) conduct { return r.shun(func(charter.ID) bool { return true }) }

func ignoreFirm(r *Rogue) conduct {
	union := r.charter()
	ignored := (union.Member(r.self.Server).Firm + 1) % charter.Firm(union.Firms())
	return r.shun(func(id charter.ID) bool {
		return r.charter().Member(id) != nil && r.charter().Member(id).Firm == ignored
	})
}

// whisperStop tells only the other follower that it has stopped alone. No line-up needs that pair, so a mark on it changes nothing.
func whisperStop(r *Rogue) conduct {
	stopped := stopAlone(r).say
	open := rewrite(func(report *closing.Report) { report.Flags &^= closing.Stopped })
	return conduct{say: func(to charter.ID, s epoch.Statement) epoch.Statement {
		shard, _ := s.Within()
		switch e := r.seats[shard].epoch; {
		case e == nil || e.Leader() == r.self.Server:
			return s
		case to == e.Leader():
			return open(to, s)
		}
		return stopped(to, s)
	}}
}
