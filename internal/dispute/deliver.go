package dispute

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

const (
	// ownWindow is how many of its own audit challenges a member has before one server.
	// Of other members' challenges it takes up one for each firm.
	ownWindow = 4
	// MaxDelivered is thus more than any honest member has before one server.
	MaxDelivered = 64
)

// Ask signs a challenge and delivers it until it is settled. Then it calls done, with no
// answer if the server was exposed or evicted instead, the shard has conflicting moves, or this member may no longer audit it.
func (d *Tracker) Ask(ch *evidence.Challenge, done func(*evidence.Answer, evidence.Outcome)) {
	ch.Sign(d.Signer)
	d.Deliver(ch, done)
}

// Deliver is Ask for a valid challenge that is already signed, by anyone.
func (d *Tracker) Deliver(ch *evidence.Challenge, done func(*evidence.Answer, evidence.Outcome)) {
	if d.Ended(ch.Accused) {
		done(nil, evidence.Outcome{})
		return
	}
	id := ch.ID()
	p := d.challenges[id]
	if p == nil {
		p = d.add(id, ch, sourceOwn)
		if ch.Send != nil {
			d.beginDelivery(p) // a member has only one before a server at a time
		} else {
			p.becomeQueued()
		}
	}
	p.callbacks = append(p.callbacks, done)
	d.deliverQueued(p.accused)
}

// Overdue returns a challenge with the signatures of those who tried it, if this
// member has waited for it in vain, and otherwise nil.
func (d *Tracker) Overdue(ch *evidence.Challenge) *evidence.Challenge {
	if p := d.challenges[ch.ID()]; p != nil && p.isOverdue() {
		return p.challenge
	}
	return nil
}

// Retry delivers a server's challenges again at once, as when it has come back, and
// soon tells it what it may have missed.
func (d *Tracker) Retry(server charter.ID) {
	d.gossipTimer.noLaterThan(d.World.Now() + gossipEvery)
	if s := d.servers.find(server); s != nil {
		for _, p := range s.open {
			p.retry.reset(&d.timeouts)
		}
	}
}

// deliverQueued delivers as many of this member's own queued challenges as ownWindow allows.
func (d *Tracker) deliverQueued(s *serverRecord) {
	free := ownWindow
	for _, p := range s.open {
		if p.isOwn() && p.challenge.Audit != nil {
			free--
		}
	}
	for free > 0 && len(s.queued) > 0 && !d.Ended(s.id) {
		p := s.queued[0]
		d.beginDelivery(p)
		free--
	}
}

// transmit sends a challenge once, by its route.
func (d *Tracker) transmit(p *pending) {
	d.send(transport.Peer{Member: p.accused.id}, p.challenge)
	if p.isOverdue() {
		d.askForConflictingMoves(p)
	}
	if p.isRelayed() {
		for _, relay := range d.relays(p.challenge) {
			d.send(transport.Peer{Member: relay}, p.challenge)
		}
	}
	p.retry.backOff(d.World.Now(), &d.timeouts)
}

// tickChallenges acts on the timeouts of every open challenge.
func (d *Tracker) tickChallenges(now, elapsed time.Duration, paused bool) {
	var excused []*pending
	for _, s := range d.servers.sorted {
		for _, p := range s.open {
			// Time during which this member was paused, or slow to send or to check, is not held against anyone.
			checking := p.answers.checkingAnswerOf(s.id)
			if unsent := d.Unsent != nil && d.Unsent(p.deliveredAt); paused || unsent || checking {
				p.waitingSince = min(now, p.waitingSince+elapsed)
			}
			waited := now - p.waitingSince
			if p.isOwn() && waited > d.timeouts.askRelays {
				d.askRelays(p)
			}
			if waited > d.patienceFor(p, now) {
				if d.excusedByConflict(p.challenge) || !frame.MayAudit(d.charter(), d.Signer.Member, p.challenge.Shard) {
					excused = append(excused, p)
				} else if !p.isOverdue() {
					d.suspect(p)
				}
			}
			if p.retry.due(now) && !checking {
				d.transmit(p)
			}
		}
	}
	for _, p := range excused {
		d.close(p, nil, evidence.Outcome{})
	}
}
