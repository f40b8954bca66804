package dispute

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A server may be unreachable for one member only, or may ignore it. So a member that gets no
// answer asks the shard's witnesses to relay its challenge: each delivers it as its own, and passes
// the answer back or else suspects the server too.

const (
	// OutsideRelays is how many outside witnesses are asked to relay a challenge.
	OutsideRelays = 2
	maxRequesters = 16 // of one challenge
)

// fromStore stands for the sender of a challenge that an earlier run had kept.
var fromStore transport.Peer

// A relayPolicy limits which of other members' challenges to one server are taken up.
type relayPolicy struct {
	nextAt       map[charter.Firm]time.Duration // when another of a firm's challenges may be
	invitedUntil time.Duration
	// lenientUntil is, for each firm, until when its audit challenges are given longer: see patienceFor.
	lenientUntil charter.PerFirm[time.Duration]
	// declined is, for each firm, the last audit challenge that it handed this client with too few words.
	declined charter.PerFirm[declinedAudit]
}

// A declinedAudit has the words that came with a challenge.
type declinedAudit struct {
	id    wire.Hash
	tried []evidence.Word
}

func (r *relayPolicy) allows(firm charter.Firm, now time.Duration) bool { return now >= r.nextAt[firm] }

func (r *relayPolicy) holdOff(firm charter.Firm, until time.Duration) {
	if r.nextAt == nil {
		r.nextAt = map[charter.Firm]time.Duration{}
	}
	r.nextAt[firm] = until
}

// patienceFor returns how long a challenge may go unanswered. A firm can hand an audit challenge to every witness at
// once, each for another segment, which may be more than an honest server can build in time. So once one of a firm's
// has been overdue here and was then answered, that server is given longer for the next ones.
func (d *Tracker) patienceFor(p *pending, now time.Duration) time.Duration {
	if p.isForeignAudit() && now < *p.accused.relay.lenientUntil.Of(d.firm(p.challenge.Origin)) {
		return d.timeouts.lenience
	}
	return d.timeouts.patience
}

func (d *Tracker) noteLateAnswer(p *pending) {
	if p.isForeignAudit() {
		*p.accused.relay.lenientUntil.Of(d.firm(p.challenge.Origin)) = d.World.Now() + d.charter().Limits().Grace
	}
}

// relaysFor reports whether this member takes up others' challenges to a server. A server
// does if it is a witness of any shard that the other has ever held. A client does for any server: but see triedByEnough.
func (d *Tracker) relaysFor(s *serverRecord) bool {
	return s.witnessed.refresh(d.Signer.Member, s.id, d.charter()) || d.World.Now() < s.relay.invitedUntil
}

// triedByEnough reports whether servers of more than a third of the firms, or of three, have waited for a challenge in
// vain. A client takes up no other audit challenge. The charter bounds a server's witnesses, but not the clients, and
// one firm could have each of those ask for another segment, which is more than an honest server can build in time.
// Servers see each other's words only through the challenge's origin, which may have gone, so those of all copies count.
func (d *Tracker) triedByEnough(s *serverRecord, id wire.Hash) bool {
	firms := map[charter.Firm]bool{}
	for _, declined := range s.relay.declined {
		for _, w := range declined.tried {
			if declined.id == id && d.isServer(w.Member) {
				firms[d.firm(w.Member)] = true
			}
		}
	}
	return len(firms) >= min(d.charter().Firms()/3+1, charter.Seats)
}

// Invited has this member relay challenges to a successor for a while. The two replicas that stay
// must choose the same successor, so if the other suspects it, this one must try the challenge too.
func (d *Tracker) Invited(server charter.ID) {
	d.servers.findOrAdd(server).relay.invitedUntil = d.World.Now() + d.timeouts.invitation
}

// PassedOver tells the other replica that stays of a challenge that a successor has left unanswered.
func (d *Tracker) PassedOver(server, stayer charter.ID) {
	if s := d.servers.find(server); s != nil && s.overdue > 0 && s.proof == nil {
		d.sendSummary(transport.Peer{Member: stayer}, s.standing())
	}
}

// askRelays has witnesses try a challenge because p goes unanswered, unless they are already
// trying one to that server.
func (d *Tracker) askRelays(p *pending) {
	if p.accused.firstOpen((*pending).isRelayed) != nil {
		return
	}
	if chosen := d.chooseForOthers(p); chosen != nil {
		chosen.route = routeRelayed
		chosen.retry.expire()
	}
}

// chooseForOthers returns the challenge that others should try because p goes unanswered, or nil
// if it is too soon.
//
// The answer to an audit challenge is a segment, which each of them would have to replay. A server
// that answers nothing is shown up as well by a send challenge, whose answer is one signature.
// Once it answers anything, it has a moment to answer p too, and then p itself is passed on.
func (d *Tracker) chooseForOthers(p *pending) *pending {
	switch {
	case p.challenge.Send != nil:
		return p
	case p.answeredOtherAt == 0:
		return cmp.Or(d.openSendChallenge(p.accused), p)
	case d.World.Now() < p.answeredOtherAt+d.timeouts.nextAnswer:
		return nil
	}
	return p
}

// openSendChallenge returns one that the server has yet to answer, or nil. Its own firm's do
// not count, since that firm can keep others from taking those up.
func (d *Tracker) openSendChallenge(s *serverRecord) *pending {
	return s.firstOpen(func(p *pending) bool { return p.challenge.Send != nil && !d.sameFirm(p.challenge.Origin, s.id) })
}

// relays returns the witnesses that are asked to try a challenge too.
func (d *Tracker) relays(ch *evidence.Challenge) []charter.ID {
	all := slices.DeleteFunc(witnesses(d.charter(), ch.Shard), func(id charter.ID) bool {
		return id == ch.Accused || id == d.Signer.Member || d.Shunned(id)
	})
	return all[:min(len(all), charter.Seats-1+OutsideRelays)]
}

// relay takes up another member's valid challenge.
func (d *Tracker) relay(from transport.Peer, ch *evidence.Challenge) {
	if d.Ended(ch.Accused) || d.handedOnByAccused(from, ch) {
		return
	}
	id := ch.ID()
	p := d.challenges[id]
	if p == nil {
		if cleared := d.cleared.find(fileID(id)); cleared != nil {
			d.oblige(from, &frame.Evidence{Item: cleared.answer})
			return
		}
		if p = d.beginRelaying(from, id, ch); p == nil {
			return
		}
	}
	d.addTried(p, ch.Tried...)
	fromOrigin := from.Member == ch.Origin
	if fromOrigin && p.isForeign() {
		p.source = sourceOrigin
	}
	// The answer to a send challenge goes to whoever passed that on. Otherwise a server could answer
	// it to all but those who spread it in place of an audit challenge.
	wantsAnswer := fromOrigin || ch.Send != nil && from != fromStore
	if wantsAnswer && !slices.Contains(p.requesters, from) && len(p.requesters) < maxRequesters {
		p.requesters = append(p.requesters, from)
	}
}

// handedOnByAccused reports whether the accused's firm is passing on another firm's challenge. By
// doing so it could fill that firm's one place here, or the list of those who are to have the answer.
func (d *Tracker) handedOnByAccused(from transport.Peer, ch *evidence.Challenge) bool {
	return from != fromStore && d.sameFirm(from.Member, ch.Accused) && !d.sameFirm(ch.Origin, ch.Accused)
}

// beginRelaying starts to deliver another member's challenge. It returns nil if that member's firm
// has one open against the server already, or had one too recently, or if the sender's has handed on too many audits.
func (d *Tracker) beginRelaying(from transport.Peer, id wire.Hash, ch *evidence.Challenge) *pending {
	s, firm, now := d.servers.findOrAdd(ch.Accused), d.firm(ch.Origin), d.World.Now()
	ofThatFirm := func(p *pending) bool { return p.isForeign() && d.firm(p.challenge.Origin) == firm }
	if s.firstOpen(ofThatFirm) != nil || !s.relay.allows(firm, now) {
		return nil
	}
	if ch.Audit != nil && from != fromStore {
		if !d.isServer(d.Signer.Member) {
			*s.relay.declined.Of(d.firm(from.Member)) = declinedAudit{id, ch.Tried}
			if !d.triedByEnough(s, id) {
				return nil
			}
			s.relay.declined = nil
		}
		paidAt := d.auditsPaidAt.Of(d.firm(from.Member))
		if *paidAt >= now+auditsSaved*auditEvery {
			return nil
		}
		*paidAt = max(*paidAt, now) + auditEvery
	}
	s.relay.holdOff(firm, now+d.timeouts.relayEvery)
	p := d.add(id, ch, sourceSecondHand)
	d.beginDelivery(p)
	if ch.Audit != nil && d.Compare != nil {
		d.Compare(&ch.Audit.Target)
	}
	return p
}

// addTried adds to a challenge the signatures of members who tried it in vain, one for each firm.
// A server's takes the place of a client's, as only those count in triedByEnough.
func (d *Tracker) addTried(p *pending, signatures ...evidence.Word) {
	ch := *p.challenge
	ch.Tried = slices.Clone(ch.Tried)
	for _, added := range signatures {
		sameFirm := func(held evidence.Word) bool { return d.sameFirm(held.Member, added.Member) }
		switch i := slices.IndexFunc(ch.Tried, sameFirm); {
		case i < 0 && len(ch.Tried) < evidence.MaxTried:
			ch.Tried = append(ch.Tried, added)
		case i >= 0 && d.isServer(added.Member) && !d.isServer(ch.Tried[i].Member):
			ch.Tried[i] = added
		}
	}
	p.challenge = &ch
}
