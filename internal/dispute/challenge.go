package dispute

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Suspicion is first-hand and harmless (R12). A member suspects a server only
// after it has itself delivered a valid challenge and waited, and stops as soon
// as the answer arrives, by any route.

const (
	// ownWindow is how many of its own audit challenges a member has before one server.
	// Of other members' it takes up one for each firm.
	ownWindow = 4
	// MaxDelivered is thus more than any honest member has before one server.
	MaxDelivered = 64
	// OutsideRelays is how many outside witnesses are asked to relay a challenge.
	// They are also the ones with which residents lodge their releases.
	OutsideRelays = 2
	maxInterested = 16
	maxFormer     = 16 // holders of a shard who are asked to bear out a reply
)

// A pending challenge is one that this member is delivering, or soon will.
type pending struct {
	id        wire.Hash
	challenge *evidence.Challenge // replaced and never changed, since frames hold it
	dossier   *dossier
	own       bool
	done      []func(*evidence.Answer, evidence.Outcome)
	needless  func() bool // if set, asked when its turn comes

	interested []transport.Peer // who handed it over, and is to have its answer
	fromOrigin bool             // its maker was among them
	arrived    []arrival        // answers that are being checked, or wait for that

	waitingSince, retryAt, backoff time.Duration
	stirredAt                      time.Duration // when the accused first answered another challenge
	relayed                        bool          // this member has asked others to try too
	overdue, misanswered           bool
	compared                       int // of the shard's moves: see rivals.go
	// admission is the accused's of a loss, if only a witness's word is missing.
	admission *evidence.Answer
}

func (p *pending) parked() bool { return p.admission != nil }

func (p *pending) file() File {
	return File{ID: fileID(p.id), Server: p.challenge.Accused, Item: p.challenge}
}

// Ask signs a challenge and delivers it until it is settled. Then it calls done,
// with no answer if the server was exposed or evicted instead, or the shard is contested.
func (d *Tracker) Ask(ch *evidence.Challenge, done func(*evidence.Answer, evidence.Outcome)) {
	ch.Sign(d.Signer)
	d.Deliver(ch, done)
}

// Deliver is Ask for a valid challenge that is already signed, by anyone.
func (d *Tracker) Deliver(ch *evidence.Challenge, done func(*evidence.Answer, evidence.Outcome)) {
	s, id := d.dossier(ch.Accused), ch.ID()
	if d.Ended(s.server) {
		done(nil, evidence.Outcome{})
		return
	}
	p := d.cases[id]
	if p == nil {
		p = &pending{id: id, challenge: ch, dossier: s, own: true}
		if d.cases[id] = p; ch.Send != nil {
			d.begin(p) // it is answered out of turn
		} else {
			s.queued = append(s.queued, p)
		}
	}
	p.done, p.needless = append(p.done, done), nil
	d.dequeue(s)
}

// Overdue returns a challenge with the words of those who tried it, if this
// member has waited for it in vain, and otherwise nil.
func (d *Tracker) Overdue(ch *evidence.Challenge) *evidence.Challenge {
	if p := d.cases[ch.ID()]; p != nil && p.overdue {
		return p.challenge
	}
	return nil
}

// dequeue delivers as many of this member's own waiting challenges as ownWindow allows.
func (d *Tracker) dequeue(s *dossier) {
	room := ownWindow
	for _, p := range s.open {
		if p.own && p.challenge.Audit != nil && !p.parked() {
			room--
		}
	}
	for room > 0 && len(s.queued) > 0 && !d.Ended(s.server) {
		p := s.queued[0]
		if s.queued[0], s.queued = nil, s.queued[1:]; p.needless != nil && p.needless() {
			delete(d.cases, p.id)
			p.done[0](nil, evidence.Outcome{})
			continue
		}
		d.begin(p)
		room--
	}
}

func (d *Tracker) begin(p *pending) {
	p.dossier.open = append(p.dossier.open, p)
	p.waitingSince, p.backoff = d.World.Now(), d.patience/5
	d.deliver(p)
}

func (d *Tracker) deliver(p *pending) {
	d.send(transport.Peer{Member: p.challenge.Accused}, p.challenge)
	if p.overdue && !p.parked() {
		d.askForRivals(p)
	}
	if p.relayed {
		for _, relay := range d.relays(p.challenge) {
			d.send(transport.Peer{Member: relay}, p.challenge)
		}
	}
	p.retryAt = d.World.Now() + p.backoff
	p.backoff = min(p.backoff*3/2, d.patience)
}

// toSpread returns the challenge that others should try because p goes unanswered, or nil
// if it is too soon. The answer to an audit is a segment, which each of them would have
// to replay. A server that answers nothing is shown up as well by a send challenge, whose
// answer is one signature. Once it answers anything, it has a moment to answer p too.
func (d *Tracker) toSpread(p *pending) *pending {
	switch send := d.sendChallenge(p.dossier); {
	case p.challenge.Send != nil:
	case p.stirredAt == 0 && send != nil:
		return send
	case p.stirredAt != 0 && d.World.Now() < p.stirredAt+d.patience/2:
		return nil
	}
	return p
}

// sendChallenge returns one that the server has yet to answer, or nil. Its own firm's do
// not count, since it can keep others from taking those up.
func (d *Tracker) sendChallenge(s *dossier) *pending {
	for _, p := range s.open {
		if p.challenge.Send != nil && !d.sameFirm(p.challenge.Origin, s.server) {
			return p
		}
	}
	return nil
}

func (d *Tracker) sameFirm(a, b charter.ID) bool {
	return d.Checker.Charter().Member(a).Firm == d.Checker.Charter().Member(b).Firm
}

// relays returns the witnesses that are asked to try a challenge too.
func (d *Tracker) relays(ch *evidence.Challenge) []charter.ID {
	all := slices.DeleteFunc(witnesses(d.Checker.Charter(), ch.Shard), func(id charter.ID) bool {
		return id == ch.Accused || id == d.Signer.Member || d.Shunned(id)
	})
	return all[:min(len(all), charter.Seats-1+OutsideRelays)]
}

// relay takes up another member's valid challenge.
func (d *Tracker) relay(from transport.Peer, ch *evidence.Challenge) {
	s, id := d.dossier(ch.Accused), ch.ID()
	// By handing on another firm's challenges, the accused could fill that firm's one place here,
	// or the list of those who are to have the answer.
	if d.Ended(s.server) || from != (transport.Peer{}) && d.sameFirm(from.Member, s.server) && !d.sameFirm(ch.Origin, s.server) {
		return
	}
	p := d.cases[id]
	if p == nil {
		if i := slices.IndexFunc(d.cleared, func(c clearance) bool { return c.ID == fileID(id) }); i >= 0 {
			d.send(from, d.cleared[i].answer)
			return
		}
		firm := d.Checker.Charter().Member(ch.Origin).Firm
		taken := slices.ContainsFunc(s.open, func(p *pending) bool {
			return !p.own && d.Checker.Charter().Member(p.challenge.Origin).Firm == firm
		})
		if taken || d.World.Now() < s.relayAt[firm] {
			return
		}
		s.relayAt[firm] = d.World.Now() + d.patience/2
		p = &pending{id: id, challenge: ch, dossier: s}
		d.cases[id] = p
		d.begin(p)
		if a := ch.Audit; a != nil && d.Compare != nil {
			d.Compare(&a.Target)
		}
	}
	d.addWords(p, ch.Tried...)
	// Or a server could answer a send challenge to all but those who spread it in place of an audit.
	wanted := from.Member == ch.Origin || ch.Send != nil && from != transport.Peer{}
	p.fromOrigin = p.fromOrigin || from.Member == ch.Origin
	if wanted && !slices.Contains(p.interested, from) && len(p.interested) < maxInterested {
		p.interested = append(p.interested, from)
	}
}

// addWords adds to a challenge the word of members who tried it, one for each firm.
func (d *Tracker) addWords(p *pending, words ...evidence.Word) {
	firm := func(w evidence.Word) charter.Firm { return d.Checker.Charter().Member(w.Member).Firm }
	ch := *p.challenge
	ch.Tried = slices.Clip(ch.Tried)
	for _, w := range words {
		if len(ch.Tried) < evidence.MaxTried && !slices.ContainsFunc(ch.Tried, func(v evidence.Word) bool { return firm(v) == firm(w) }) {
			ch.Tried = append(ch.Tried, w)
		}
	}
	p.challenge = &ch
}

// Tick retries challenges, forms suspicion and gossips. Call it every few tens of
// milliseconds.
func (d *Tracker) Tick() {
	now := d.World.Now()
	// Time during which this member was itself paused, or slow to check, is not held against anyone.
	passed := now - d.lastTick
	paused := d.lastTick != 0 && passed > d.patience/5
	d.lastTick = now
	var moot []*pending
	for _, s := range d.accused {
		for _, p := range s.open {
			if paused || p.examining() {
				p.waitingSince = min(now, p.waitingSince+passed)
			}
			waited := now - p.waitingSince
			if p.own && waited > d.patience/2 && !slices.ContainsFunc(s.open, func(q *pending) bool { return q.relayed }) {
				if q := d.toSpread(p); q != nil {
					q.relayed, q.retryAt = true, now
				}
			}
			if waited > d.patience && d.moot(p.challenge) {
				moot = append(moot, p)
			} else if waited > d.patience && !p.overdue {
				d.suspect(p)
			}
			if now >= p.retryAt && !p.examining() {
				d.deliver(p)
			}
		}
	}
	for _, p := range moot {
		d.close(p, nil, evidence.Outcome{})
	}
	d.gossip(now)
}

func (d *Tracker) suspect(p *pending) {
	p.overdue = true
	if p.dossier.overdue++; p.dossier.overdue == 1 {
		d.Logger.Warn("a server is suspected", "server", d.name(p.challenge.Accused), "challenge", fileID(p.id))
	}
	d.changed(0)
	d.addWords(p, evidence.Say(d.Signer, keys.ForTried, p.id))
	d.Store.Keep(fileID(p.id), evidence.File(d.Checker.Charter(), p.challenge))
	for _, peer := range p.interested {
		d.send(peer, p.challenge)
	}
}

// Retry delivers a server's challenges again at once, as when it has come back, and
// soon tells it what it may have missed.
func (d *Tracker) Retry(server charter.ID) {
	d.gossipAt = min(d.gossipAt, d.World.Now()+gossipEvery)
	if s := d.dossiers[server]; s != nil {
		for _, p := range s.open {
			p.retryAt, p.backoff = 0, d.patience/5
		}
	}
}
