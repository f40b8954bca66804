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

// WithdrawIf drops a challenge that waits for its turn, if by then it is needless.
// Its done is called with no answer.
func (d *Tracker) WithdrawIf(ch *evidence.Challenge, needless func() bool) {
	if p := d.cases[ch.ID()]; p != nil && len(p.done) == 1 {
		p.needless = needless
	}
}

// Admission returns the admission of loss with which an open challenge was answered,
// and which no witness has borne out; or nil.
func (d *Tracker) Admission(ch *evidence.Challenge) *evidence.Answer {
	if p := d.cases[ch.ID()]; p != nil {
		return p.admission
	}
	return nil
}

// Detained counts the servers that are suspected for dragging out an audit. No file
// shows that, so no summary does.
func (d *Tracker) Detained() (n int) {
	for _, s := range d.accused {
		if s.detained > 0 && s.proof == nil {
			n++
		}
	}
	return n
}

// Ignores reports whether a server that goes by a version has had time to learn a newer one.
func (d *Tracker) Ignores(version uint64) bool {
	return version < uint64(d.Checker.Charter().Version()) && d.World.Now()-d.amendedAt > d.patience
}

func (d *Tracker) bearOut(ch *evidence.Challenge) *evidence.Word {
	if d.BearsOut == nil || !d.BearsOut(ch.Audit.Owed) {
		return nil
	}
	return evidence.BearOut(d.Signer, ch.Audit.Owed)
}

// plead asks those who may have acknowledged a lost reply to bear it out. The challenge
// stays open meanwhile, but makes room for the next.
func (d *Tracker) plead(p *pending, answer *evidence.Answer) {
	p.admission = answer
	d.dequeue(p.dossier)
	// Whoever acknowledged the reply may have left the shard since.
	asked, former := d.relays(p.challenge), d.Checker.Charter().Holders(p.challenge.Shard)[charter.Seats:]
	for _, id := range former[:min(len(former), maxFormer)] {
		if id != p.challenge.Accused && id != d.Signer.Member && !d.Shunned(id) && !slices.Contains(asked, id) {
			asked = append(asked, id)
		}
	}
	for _, id := range asked {
		d.World.Send(transport.Peer{Member: id}, &frame.Plea{Challenge: p.challenge, Answer: answer})
	}
}

// ToResidents sends a frame to the resident witnesses of a stream.
func (d *Tracker) ToResidents(stream chain.Stream, f frame.Frame) {
	for _, id := range d.Checker.Charter().Residents(stream.Shard, stream.Server) {
		if id != d.Signer.Member {
			d.World.Send(transport.Peer{Member: id}, f)
		}
	}
}

// Patience returns how long a challenge may go unanswered.
func (d *Tracker) Patience() time.Duration { return d.patience }

// Detain suspects a server with no challenge to show for it, until a matching call of
// Undetain. It reports whether the server was not detained before.
func (d *Tracker) Detain(server charter.ID) (first bool) {
	s := d.dossier(server)
	s.detained++
	return s.detained == 1
}

// Undetain undoes one call of Detain.
func (d *Tracker) Undetain(server charter.ID) { d.dossier(server).detained-- }

// SilentSince reports whether a server has a send challenge open, and has answered no
// challenge since a time.
func (d *Tracker) SilentSince(server charter.ID, since time.Duration) bool {
	s := d.dossiers[server]
	return s != nil && s.answeredAt < since && d.sendChallenge(s) != nil
}

// Succeeded reports whether a receipt's reply is one that a lost log does not excuse.
func Succeeded(receipt *evidence.Receipt) bool {
	reply, err := replica.ParseReply(receipt.Entry)
	return err == nil && reply.Status.Succeeded()
}
