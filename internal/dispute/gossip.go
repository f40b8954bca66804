package dispute

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A member that holds any evidence says which servers it is about, when that changes and now
// and then for ever, and the hearers ask for what they lack. So evidence also reaches whoever
// was away, and travels to each member about once.
//
// Proofs and admissions of loss are for every member in good standing. An overdue challenge is only for the servers
// near the accused, since each that takes it has to deliver it for itself.

// wantAnywayOneIn is the chance of asking for evidence that another member has just been asked
// for. The member that always speaks first may be a rogue that never delivers.
const wantAnywayOneIn = 4

func isBlank(standing frame.Standing) bool {
	return standing == frame.Standing{Server: standing.Server}
}

// Summary lists the servers against which the tracker holds evidence.
func (d *Tracker) Summary() (summary frame.Summary) {
	summary.Charter = d.charter().Digest()
	for _, s := range d.servers.sorted {
		if standing := s.standing(); !isBlank(standing) {
			summary.Servers = append(summary.Servers, standing)
		}
	}
	return summary
}

func (d *Tracker) sendSummary(to transport.Peer, standings ...frame.Standing) {
	d.World.Send(to, &frame.Summary{Charter: d.charter().Digest(), Servers: standings})
}

// gossip sends summaries: of suspicions to the servers near the suspect, and of everything
// else to this member's neighbours.
func (d *Tracker) gossip(now time.Duration) {
	standings := d.Summary().Servers
	alerted := map[charter.ID][]charter.ID{} // by suspect
	var hearers []charter.ID
	for _, standing := range standings {
		alerted[standing.Server] = d.toAlert(d.servers.find(standing.Server))
		hearers = append(hearers, alerted[standing.Server]...)
	}
	if d.needsNeighbours(standings, now) {
		hearers = append(hearers, d.neighbours(now)...)
	}
	if now < d.gossipTimer.charterUntil {
		hearers = append(hearers, d.partners.retiredListeners(now)...)
	}
	slices.Sort(hearers)
	for _, hearer := range slices.Compact(hearers) {
		if hearer == d.Signer.Member || d.Shunned(hearer) {
			continue
		}
		var told []frame.Standing
		for _, standing := range standings {
			standing.Suspected = slices.Contains(alerted[standing.Server], hearer)
			if !isBlank(standing) {
				told = append(told, standing)
			}
		}
		d.sendSummary(transport.Peer{Member: hearer}, told...)
	}
}

// needsNeighbours reports whether a member with this summary has reason to gossip beyond the
// servers near its suspects.
func (d *Tracker) needsNeighbours(standings []frame.Standing, now time.Duration) bool {
	switch self := d.Signer.Member; {
	case now < d.gossipTimer.charterUntil:
		return true
	case !d.isServer(self):
		// A client hears no pings, and an amendment may have ended what it waits for.
		return len(standings) > 0
	case len(d.charter().ShardsOf(self)) == 0:
		// A server with no seat hears no pings, and nobody gossips to one that has retired until that has spoken.
		return true
	}
	return slices.ContainsFunc(standings, func(standing frame.Standing) bool { return standing.Exposed || standing.Losses > 0 })
}

// toAlert returns whom to tell that a server is suspected: its peer replicas, and the outside
// witnesses of the shard in question. That falls to the server that signed the challenge, and
// to those that had it from that server.
func (d *Tracker) toAlert(s *serverRecord) []charter.ID {
	self := d.Signer.Member
	p := s.firstOpen(func(p *pending) bool {
		return p.isOverdue() && (p.source != sourceSecondHand || p.challenge.Origin == self)
	})
	if p == nil || !d.isServer(self) {
		return nil
	}
	near := slices.Concat(peerReplicas(d.charter(), s.id), witnesses(d.charter(), p.challenge.Shard))
	return slices.DeleteFunc(near, func(id charter.ID) bool { return id == s.id })
}

// tellRetired answers the gossip of a retired server with a summary of the proofs that it lacks. It is told of the next change of the charter at once.
func (d *Tracker) tellRetired(to transport.Peer, theirs *frame.Summary) {
	retiredServer := d.isServer(to.Member) && d.charter().Retired(to.Member)
	if !retiredServer || d.Shunned(to.Member) || d.charter().Retired(d.Signer.Member) {
		return
	}
	d.partners.heardRetired(to.Member, d.World.Now())
	var lacked []frame.Standing
	for _, s := range d.servers.sorted {
		exposes := func(standing frame.Standing) bool { return standing.Server == s.id && standing.Exposed }
		if s.proof != nil && !slices.ContainsFunc(theirs.Servers, exposes) {
			lacked = append(lacked, frame.Standing{Server: s.id, Exposed: true})
		}
	}
	if len(lacked) > 0 {
		d.sendSummary(to, lacked...)
	}
}

// Consider asks a member for the evidence in its summary that this tracker lacks.
func (d *Tracker) Consider(from transport.Peer, summary *frame.Summary) {
	want, now := new(frame.Want), d.World.Now()
	for _, theirs := range summary.Known(d.charter()) {
		s := d.servers.findOrAdd(theirs.Server)
		lacked := d.lackedEvidence(s, theirs)
		if isBlank(lacked) {
			continue
		}
		if now >= s.nextWantAt || d.World.Random()%wantAnywayOneIn == 0 {
			s.nextWantAt = now + wantEvery
			want.Servers = append(want.Servers, lacked)
		}
	}
	if len(want.Servers) > 0 {
		d.World.Send(from, want)
	}
}

// lackedEvidence returns the part of another member's evidence on a server that is of use here.
func (d *Tracker) lackedEvidence(s *serverRecord, theirs frame.Standing) frame.Standing {
	lacked := frame.Standing{Server: s.id}
	if s.proof != nil || !theirs.Exposed && d.Ended(s.id) {
		return lacked
	}
	lacked.Exposed = theirs.Exposed
	alreadyTrying := s.overdue > 0 || s.firstOpen((*pending).isForeign) != nil
	lacked.Suspected = theirs.Suspected && !alreadyTrying && d.relaysFor(s)
	if int(theirs.Losses) > len(s.losses) {
		lacked.Losses = theirs.Losses
	}
	return lacked
}

// A few bytes can ask for megabytes of evidence, again and again. So each firm is sent only so
// many bytes of what it asks for in a second, and may save up so many. The rest it must ask for again.
const gossipBytesPerSecond, gossipBytesSaved = 64 << 20, 32 << 20

func gossipTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / gossipBytesPerSecond
}

// mayOblige reports whether a member's firm has some of its share left.
func (d *Tracker) mayOblige(to transport.Peer) bool {
	return *d.gossipPaidAt.Of(d.shareOf(to.Member)) <= d.World.Now()+gossipTime(gossipBytesSaved)
}

// oblige sends a member what it has asked for, unless its firm has had its share.
func (d *Tracker) oblige(to transport.Peer, f frame.Frame) {
	if d.mayOblige(to) {
		paidAt := d.gossipPaidAt.Of(d.shareOf(to.Member))
		*paidAt = max(*paidAt, d.World.Now()) + gossipTime(frame.Size(f))
		d.World.Send(to, f)
	}
}

// maySee reports whether there is a proof against a server that a member may have. A deviation is a part of a log, with its
// keys and digests. So one that is revoked or evicted gets only forks, unless it must still do without that server as a peer.
func (d *Tracker) maySee(member charter.ID, s *serverRecord) bool {
	out := d.evicted(member) || d.charter().Member(member).Standing == charter.Revoked
	return s.proof != nil && (!out || s.proof.Kind == evidence.KindFork || slices.Contains(peerReplicas(d.charter(), member), s.id))
}

func (d *Tracker) sendWanted(to transport.Peer, want *frame.Want) {
	for _, standing := range want.Servers {
		s := d.servers.find(standing.Server)
		if s == nil {
			continue
		}
		if standing.Exposed && d.maySee(to.Member, s) && d.mayOblige(to) {
			if proof := d.Proof(s.id); proof != nil {
				d.oblige(to, &frame.Evidence{Item: proof})
			}
		}
		if overdue := s.firstOpen((*pending).isOverdue); standing.Suspected && overdue != nil {
			if p := d.chooseForOthers(overdue); p != nil && frame.MayAudit(d.charter(), to.Member, p.challenge.Shard) {
				d.oblige(to, &frame.Evidence{Item: p.challenge})
			}
		}
		if standing.Losses > 0 {
			for _, f := range s.losses {
				d.oblige(to, &frame.Evidence{Item: f.item})
			}
		}
	}
}
