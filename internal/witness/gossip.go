package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Evidence spreads by pulling. A member that holds any tells its neighbours whom
// it is about, when that changes and every few seconds for ever, and they ask for
// what they lack. So a proof also reaches whoever was away, and travels to each
// member about once.

const gossipEvery = 2 * time.Second

// Summary lists the servers against which the docket holds evidence.
func (d *Docket) Summary() (summary frame.Summary) {
	summary.Charter = d.Checker.Charter().Digest()
	for _, s := range d.accused {
		if rec := s.record(); rec != (frame.Record{Server: s.server}) {
			summary.Servers = append(summary.Servers, rec)
		}
	}
	return summary
}

func (s *dossier) record() frame.Record {
	return frame.Record{Server: s.server, Exposed: s.proof != nil, Suspected: s.overdue > 0, Losses: uint32(len(s.losses))}
}

func (d *Docket) gossip(now time.Duration) {
	if now < d.gossipAt {
		return
	}
	d.gossipAt = now + gossipEvery
	if summary := d.Summary(); len(summary.Servers) > 0 || now < d.newsUntil {
		for _, id := range d.neighbours() {
			d.World.Send(transport.Peer{Member: id}, &summary)
		}
	}
}

// neighbours returns the servers 1, 2, 3, 6, 12... places on in the charter's
// list, and one at random. That reaches everyone in a few hops, and no firm or
// two can stand in the way for long.
func (d *Docket) neighbours() []charter.ID {
	servers := d.Checker.Charter().Servers()
	list := []charter.ID{servers[d.World.Random()%uint64(len(servers))]}
	for step := 1; step < len(servers); step += max(1, step/3*3) {
		list = append(list, servers[(int(d.Signer.Member)-1+step)%len(servers)])
	}
	slices.Sort(list)
	return slices.DeleteFunc(slices.Compact(list), func(id charter.ID) bool { return id == d.Signer.Member || d.Shunned(id) })
}

// Consider asks a member for the evidence in its summary that this docket lacks.
func (d *Docket) Consider(from transport.Peer, summary *frame.Summary) {
	want, now := new(frame.Want), d.World.Now()
	for _, theirs := range summary.Servers {
		s := d.dossier(theirs.Server)
		lack := frame.Record{
			Server:    s.server,
			Exposed:   theirs.Exposed,
			Suspected: theirs.Suspected && s.overdue == 0 && s.server != d.Signer.Member && !slices.ContainsFunc(s.open, func(p *pending) bool { return !p.own }),
		}
		if int(theirs.Losses) > len(s.losses) {
			lack.Losses = theirs.Losses
		}
		// Ask one member at a time, but not always the one that speaks first: that
		// may be a rogue that never delivers.
		if s.proof == nil && (lack.Exposed || !d.Ended(s.server)) && lack != (frame.Record{Server: s.server}) && (now >= s.wantAt || d.World.Random()%4 == 0) {
			s.wantAt = now + gossipEvery/4
			want.Servers = append(want.Servers, lack)
		}
	}
	if len(want.Servers) > 0 {
		d.World.Send(from, want)
	}
}

func (d *Docket) supply(to transport.Peer, want *frame.Want) {
	for _, rec := range want.Servers {
		s := d.dossiers[rec.Server]
		if s == nil {
			continue
		}
		if rec.Exposed && s.proof != nil {
			d.send(to, s.proof.Item)
		}
		if i := slices.IndexFunc(s.open, func(p *pending) bool { return p.overdue }); rec.Suspected && i >= 0 {
			d.send(to, s.open[i].challenge)
		}
		if rec.Losses > 0 {
			for _, f := range s.losses {
				d.send(to, f.Item)
			}
		}
	}
}
