package dispute

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A challengeState is how far a challenge has come. The package comment has a diagram.
type challengeState byte

const (
	stateNew        challengeState = iota // only until it is queued or delivered, in the same call
	stateQueued                           // it waits for room among the member's own audit challenges
	stateDelivering                       // it is sent again and again, and its server still has time
	stateOverdue                          // it is still sent, and its server is suspected
	stateClosed
)

// A source is how a challenge came to this member.
type source byte

const (
	sourceOwn        source = iota // through Ask or Deliver
	sourceOrigin                   // the member that signed it has asked this one to relay it
	sourceSecondHand               // only by gossip, or from the store
)

// A route is where a challenge is sent.
type route byte

const (
	routeDirect  route = iota // to the accused alone
	routeRelayed              // to witnesses as well, who deliver it in their turn
)

// A pending challenge is one that this member is delivering, or soon will.
type pending struct {
	id        wire.Hash
	challenge *evidence.Challenge // replaced and never changed, since frames hold it
	accused   *serverRecord
	state     challengeState
	source    source
	route     route

	callbacks  []func(*evidence.Answer, evidence.Outcome)
	requesters []transport.Peer // who handed it over, and is to have its answer
	answers    answerInbox

	retry           retryTimer
	deliveredAt     time.Duration // for the first time
	waitingSince    time.Duration // less any time that is not the accused's fault
	answeredOtherAt time.Duration // when the accused first answered another challenge, or 0
	movesCompared   int           // how many of the shard's moves the accused has been asked for

	// reloaded says that an earlier run had found it overdue. It stays in the store until it is closed.
	reloaded bool
}

func (p *pending) isOverdue() bool { return p.state == stateOverdue }
func (p *pending) isClosed() bool  { return p.state == stateClosed }
func (p *pending) isOwn() bool     { return p.source == sourceOwn }
func (p *pending) isForeign() bool { return p.source != sourceOwn }
func (p *pending) isRelayed() bool { return p.route == routeRelayed }

func (p *pending) isForeignAudit() bool { return p.isForeign() && p.challenge.Audit != nil }

func (p *pending) file() File {
	return File{ID: fileID(p.id), Server: p.challenge.Accused, Kind: evidence.KindChallenge, item: p.challenge}
}

func (p *pending) becomeQueued() {
	p.state = stateQueued
	p.accused.queued = append(p.accused.queued, p)
}

// becomeDelivering is for a new challenge, or for the first in the queue.
func (p *pending) becomeDelivering(now time.Duration) {
	if p.state == stateQueued {
		p.accused.queued[0] = nil
		p.accused.queued = p.accused.queued[1:]
	}
	p.state = stateDelivering
	p.accused.open = append(p.accused.open, p)
	p.deliveredAt, p.waitingSince = now, now
}

func (p *pending) becomeOverdue() {
	p.state = stateOverdue
	p.accused.overdue++
}

func (p *pending) becomeClosed() {
	s, same := p.accused, func(q *pending) bool { return q == p }
	switch p.state {
	case stateQueued:
		s.queued = slices.DeleteFunc(s.queued, same)
	case stateDelivering:
		s.open = slices.DeleteFunc(s.open, same)
	case stateOverdue:
		s.open = slices.DeleteFunc(s.open, same)
		s.overdue--
	}
	p.state = stateClosed
}

// add registers a challenge, which the caller then queues or begins to deliver.
func (d *Tracker) add(id wire.Hash, ch *evidence.Challenge, from source) *pending {
	p := &pending{id: id, challenge: ch, accused: d.servers.findOrAdd(ch.Accused), source: from}
	d.challenges[id] = p
	return p
}

func (d *Tracker) beginDelivery(p *pending) {
	p.becomeDelivering(d.World.Now())
	p.retry.reset(&d.timeouts)
	d.transmit(p)
}

// suspect makes a challenge overdue. This member signs that it has tried it in vain.
func (d *Tracker) suspect(p *pending) {
	p.becomeOverdue()
	if p.accused.overdue == 1 {
		d.Logger.Warn("a server is suspected", "server", d.name(p.accused.id), "challenge", fileID(p.id))
	}
	d.gossipTimer.evidenceChanged(d.World.Now())
	d.addTried(p, evidence.Say(d.Signer, keys.ForTried, p.id))
	d.Store.Keep(fileID(p.id), evidence.File(d.charter(), p.challenge))
	for _, peer := range p.requesters {
		d.send(peer, p.challenge)
	}
}

// close ends a challenge. The answer is nil if there is no longer any point in waiting for one.
func (d *Tracker) close(p *pending, answer *evidence.Answer, outcome evidence.Outcome) {
	wasOverdue := p.isOverdue()
	p.becomeClosed()
	delete(d.challenges, p.id)
	if wasOverdue || p.reloaded {
		d.Store.Drop(fileID(p.id))
	}
	if wasOverdue {
		if answer != nil {
			d.cleared.add(p.file(), answer)
			d.noteLateAnswer(p)
		}
		if d.State(p.accused.id) == Trusted {
			d.Logger.Info("a suspected server has cleared itself", "server", d.name(p.accused.id))
		}
	}
	if answer != nil {
		for _, peer := range p.requesters {
			d.send(peer, answer)
		}
	}
	d.deliverQueued(p.accused)
	for _, done := range p.callbacks {
		done(answer, outcome)
	}
}

func (d *Tracker) closeAll(s *serverRecord) {
	for _, p := range slices.Concat(s.queued, s.open) {
		d.close(p, nil, evidence.Outcome{})
	}
}
