package dispute

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Evidence spreads by pulling. A member that holds any says whom it is about, when
// that changes and now and then for ever, and the hearers ask for what they lack. So
// it also reaches whoever was away, and travels to each member about once.
//
// Proofs and admissions are for everyone. An overdue challenge is only for those near
// the accused (neighbours.go), since each taker has to deliver it for itself.

const (
	gossipEvery = 2 * time.Second
	// eagerFor is how long after a change a member gossips that often. After that it
	// does so only this often.
	eagerFor = 5 * gossipEvery
)

type gossiping struct {
	gossipAt, eagerUntil time.Duration
	contacts
}

// changed has the member gossip within a delay, and eagerly for a while.
func (d *Tracker) changed(delay time.Duration) {
	now := d.World.Now()
	d.gossipAt, d.eagerUntil = min(d.gossipAt, now+delay), now+eagerFor
}

// Summary lists the servers against which the tracker holds evidence.
func (d *Tracker) Summary() (summary frame.Summary) {
	summary.Charter = d.Checker.Charter().Digest()
	for _, s := range d.accused {
		if line := s.line(); line != (frame.Line{Server: s.server}) {
			summary.Servers = append(summary.Servers, line)
		}
	}
	return summary
}

func (s *dossier) line() frame.Line {
	return frame.Line{Server: s.server, Exposed: s.proof != nil, Suspected: s.overdue > 0, Losses: uint32(len(s.losses))}
}

// gossip sends summaries: of suspicions to those near the suspect, and of proofs, losses
// and news to this member's neighbours.
func (d *Tracker) gossip(now time.Duration) {
	if now < d.gossipAt {
		return
	}
	if d.gossipAt = now + eagerFor; now < d.eagerUntil {
		d.gossipAt = now + gossipEvery
	}
	hearers, alerted := map[charter.ID]bool{}, map[*dossier][]charter.ID{}
	var known []*dossier
	// A server with no seat hears no pings, and nobody gossips to one that has retired.
	self := d.Checker.Charter().Member(d.Signer.Member)
	lasting := now < d.newsUntil || self.Server && len(d.Checker.Charter().ShardsOf(self.ID)) == 0
	for _, s := range d.accused {
		if s.line() != (frame.Line{Server: s.server}) {
			known, alerted[s] = append(known, s), d.toAlert(s)
			// A client hears no pings, and an amendment may have ended what it waits for.
			lasting = lasting || s.proof != nil || len(s.losses) > 0 || !self.Server
		}
		for _, id := range alerted[s] {
			hearers[id] = true
		}
	}
	if lasting {
		for _, id := range d.neighbours(now) {
			hearers[id] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(hearers)) {
		if id == d.Signer.Member || d.Shunned(id) {
			continue
		}
		summary := &frame.Summary{Charter: d.Checker.Charter().Digest()}
		for _, s := range known {
			line := s.line()
			if line.Suspected = slices.Contains(alerted[s], id); line != (frame.Line{Server: s.server}) {
				summary.Servers = append(summary.Servers, line)
			}
		}
		d.World.Send(transport.Peer{Member: id}, summary)
	}
}

// tellRetired answers the gossip of a retired server with the proofs that it lacks.
func (d *Tracker) tellRetired(to transport.Peer, theirs *frame.Summary) {
	c := d.Checker.Charter()
	if !c.Member(to.Member).Server || !c.Retired(to.Member) || d.Shunned(to.Member) {
		return
	}
	summary := &frame.Summary{Charter: c.Digest()}
	for _, s := range d.accused {
		if s.proof != nil && !slices.ContainsFunc(theirs.Servers, func(line frame.Line) bool { return line.Server == s.server && line.Exposed }) {
			summary.Servers = append(summary.Servers, frame.Line{Server: s.server, Exposed: true})
		}
	}
	if len(summary.Servers) > 0 && !c.Retired(d.Signer.Member) {
		d.World.Send(to, summary)
	}
}

// toAlert returns whom to tell that a server is suspected: its fellows, and the outside
// witnesses of the shard in question. That falls to the server that made a challenge and
// to those that had it from its maker.
func (d *Tracker) toAlert(s *dossier) []charter.ID {
	c := d.Checker.Charter()
	i := slices.IndexFunc(s.open, func(p *pending) bool {
		return p.overdue && (p.own || p.challenge.Origin == d.Signer.Member || p.fromOrigin)
	})
	if i < 0 || !c.Member(d.Signer.Member).Server {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(fellows(c, s.server), witnesses(c, s.open[i].challenge.Shard)), func(id charter.ID) bool { return id == s.server })
}

// Consider asks a member for the evidence in its summary that this tracker lacks.
func (d *Tracker) Consider(from transport.Peer, summary *frame.Summary) {
	want, now := new(frame.Want), d.World.Now()
	for _, theirs := range summary.Known(d.Checker.Charter()) {
		s := d.dossier(theirs.Server)
		lack := frame.Line{
			Server:    s.server,
			Exposed:   theirs.Exposed,
			Suspected: theirs.Suspected && s.overdue == 0 && d.concerns(s) && !slices.ContainsFunc(s.open, func(p *pending) bool { return !p.own }),
		}
		if int(theirs.Losses) > len(s.losses) {
			lack.Losses = theirs.Losses
		}
		// Ask one member at a time, but not always the one that speaks first: that
		// may be a rogue that never delivers.
		if s.proof == nil && (lack.Exposed || !d.Ended(s.server)) && lack != (frame.Line{Server: s.server}) && (now >= s.wantAt || d.World.Random()%4 == 0) {
			s.wantAt = now + gossipEvery/4
			want.Servers = append(want.Servers, lack)
		}
	}
	if len(want.Servers) > 0 {
		d.World.Send(from, want)
	}
}

func (d *Tracker) supply(to transport.Peer, want *frame.Want) {
	for _, line := range want.Servers {
		s := d.dossiers[line.Server]
		if s == nil {
			continue
		}
		if line.Exposed && s.proof != nil {
			d.send(to, s.proof.Item)
		}
		if i := slices.IndexFunc(s.open, func(p *pending) bool { return p.overdue }); line.Suspected && i >= 0 {
			if p := d.toSpread(s.open[i]); p != nil {
				d.send(to, p.challenge)
			}
		}
		if line.Losses > 0 {
			for _, f := range s.losses {
				d.send(to, f.Item)
			}
		}
	}
}
