package dispute

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// This file holds what only the first design's witness needs: pleas and bearing out, parked
// admissions of loss, detention, and withdrawing a queued challenge. The other files reach it
// through fields named legacy, and through handleLegacy, completeOrPark, withdraw and Succeeded.

// maxFormer bounds the former holders of a shard who are asked to bear out a reply.
const maxFormer = 16

type legacyTracker struct{ amendedAt time.Duration }

func (l *legacyTracker) amended(now time.Duration) { l.amendedAt = now }

type legacyRecord struct {
	detentions int           // streams whose audit the server is dragging out
	answeredAt time.Duration // when it last met any challenge
}

func (l *legacyRecord) detained() bool             { return l.detentions > 0 }
func (l *legacyRecord) answered(now time.Duration) { l.answeredAt = now }

type legacyChallenge struct {
	needless func() bool // if set, asked when the challenge's turn comes
	// admission is the accused's admission of loss, if only a witness's signature is missing.
	admission *evidence.Answer
}

func (l *legacyChallenge) parked() bool    { return l.admission != nil }
func (l *legacyChallenge) withdrawn() bool { return l.needless != nil && l.needless() }
func (l *legacyChallenge) askedAgain()     { l.needless = nil }

// Patience returns how long a challenge may go unanswered.
func (d *Tracker) Patience() time.Duration { return d.timeouts.patience }

// ToResidents sends a frame to the resident witnesses of a stream.
func (d *Tracker) ToResidents(stream chain.Stream, f frame.Frame) { d.sendToResidents(stream, f) }

// Ignores reports whether a server that goes by a version has had time to learn a newer one.
func (d *Tracker) Ignores(version uint64) bool {
	return version < uint64(d.charter().Version()) && d.World.Now()-d.legacy.amendedAt > d.timeouts.patience
}

// SilentSince reports whether a server has a send challenge open, and has answered no
// challenge since a time.
func (d *Tracker) SilentSince(server charter.ID, since time.Duration) bool {
	s := d.servers.find(server)
	return s != nil && s.legacy.answeredAt < since && d.openSendChallenge(s) != nil
}

// WithdrawIf drops a challenge that waits for its turn, if by then it is needless.
// Its done is called with no answer.
func (d *Tracker) WithdrawIf(ch *evidence.Challenge, needless func() bool) {
	if p := d.challenges[ch.ID()]; p != nil && len(p.callbacks) == 1 {
		p.legacy.needless = needless
	}
}

func (d *Tracker) withdraw(p *pending) {
	p.becomeClosed()
	delete(d.challenges, p.id)
	p.callbacks[0](nil, evidence.Outcome{})
}

// Detain suspects a server with no challenge to show for it, until a matching call of
// Undetain. It reports whether the server was not detained before.
func (d *Tracker) Detain(server charter.ID) (first bool) {
	s := d.servers.findOrAdd(server)
	s.legacy.detentions++
	return s.legacy.detentions == 1
}

// Undetain undoes one call of Detain.
func (d *Tracker) Undetain(server charter.ID) { d.servers.findOrAdd(server).legacy.detentions-- }

// Detained counts the servers that are suspected for dragging out an audit. No file
// shows that, so no summary does.
func (d *Tracker) Detained() (n int) {
	for _, s := range d.servers.sorted {
		if s.legacy.detained() && s.proof == nil {
			n++
		}
	}
	return n
}

// Succeeded reports whether a receipt's reply is one that a lost log does not excuse.
func Succeeded(receipt *evidence.Receipt) bool {
	reply, err := replica.ParseReply(receipt.Entry)
	return err == nil && reply.Status.Succeeded()
}

// Admission returns the admission of loss with which an open challenge was answered,
// and which no witness has borne out; or nil.
func (d *Tracker) Admission(ch *evidence.Challenge) *evidence.Answer {
	if p := d.challenges[ch.ID()]; p != nil {
		return p.legacy.admission
	}
	return nil
}

// handleLegacy acts on a plea, and reports whether the frame was one.
func (d *Tracker) handleLegacy(from transport.Peer, f frame.Frame) bool {
	plea, ok := f.(*frame.Plea)
	if !ok {
		return false
	}
	if answer := d.borneOut(plea.Challenge, plea.Answer); answer != nil {
		d.send(from, answer)
	}
	return true
}

// completeOrPark returns an answer that settles the challenge. If this is an admission of
// loss that this member cannot bear out, it asks others to, and returns nil.
func (d *Tracker) completeOrPark(p *pending, answer *evidence.Answer, outcome evidence.Outcome) *evidence.Answer {
	if outcome.Settled {
		return answer
	}
	complete := d.borneOut(p.challenge, answer)
	if complete == nil {
		d.plead(p, answer)
	}
	return complete
}

// borneOut returns an admission of loss with this member's signature on the reply that is owed, or nil.
func (d *Tracker) borneOut(ch *evidence.Challenge, admission *evidence.Answer) *evidence.Answer {
	if d.BearsOut == nil || !d.BearsOut(ch.Audit.Owed) {
		return nil
	}
	answer := *admission
	answer.BorneOut = evidence.BearOut(d.Signer, ch.Audit.Owed)
	return &answer
}

// plead asks those who may have acknowledged a lost reply to bear it out. The challenge
// stays open meanwhile, but makes room for the next.
func (d *Tracker) plead(p *pending, answer *evidence.Answer) {
	p.legacy.admission = answer
	d.deliverQueued(p.accused)
	// Whoever acknowledged the reply may have left the shard since.
	asked, former := d.relays(p.challenge), d.charter().Holders(p.challenge.Shard)[charter.Seats:]
	for _, id := range former[:min(len(former), maxFormer)] {
		thirdParty := id != p.challenge.Accused && id != d.Signer.Member
		if thirdParty && !d.Shunned(id) && !slices.Contains(asked, id) {
			asked = append(asked, id)
		}
	}
	for _, id := range asked {
		d.World.Send(transport.Peer{Member: id}, &frame.Plea{Challenge: p.challenge, Answer: answer})
	}
}
