package rogue

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A host stands between one Node and the network. Jobs that outlive their Node come to nothing.
type host struct {
	loop.Host
	r      *Rogue
	tenure *tenure
}

func (h host) Send(to transport.Peer, f frame.Frame) {
	if f = h.r.screen(to, f); f != nil {
		h.Host.Send(to, f)
	}
}

func (h host) SendAll(frames []frame.Outgoing) {
	var leaving []frame.Outgoing
	for _, out := range frames {
		if out.Frame = h.r.screen(out.To, out.Frame); out.Frame != nil {
			leaving = append(leaving, out)
		}
	}
	h.Host.SendAll(leaving)
}

func (h host) Go(payer loop.Payer, job func() func()) {
	h.Host.Go(payer, func() func() {
		then := job()
		return func() {
			if then != nil && h.tenure == h.r.tenure {
				then()
			}
		}
	})
}

// screen returns what leaves in place of one of the Node's frames, or nil.
func (r *Rogue) screen(to transport.Peer, f frame.Frame) frame.Frame {
	if s, ok := f.(*frame.Statements); ok && to.Member == r.self.Server {
		r.collect(s.Parcel)
		return nil
	}
	r.isAnswering = r.isAnswering || r.answered != nil && is[*frame.Answers](f)
	if r.conduct.send != nil {
		return r.conduct.send(to, f)
	}
	return f
}

// sign has a statement put under the Node's own next seal, by addressing it to the rogue itself. So a lie forks no chain of seals.
func (r *Rogue) sign(s epoch.Statement, then func(chain.Authenticator)) {
	encoded := string(s.Append(nil))
	r.signing[encoded] = append(r.signing[encoded], then)
	r.out.Say(r.self.Server, s)
}

func (r *Rogue) collect(p *sealing.Parcel) {
	for i, encoded := range p.Statements {
		waiting := r.signing[string(encoded)]
		delete(r.signing, string(encoded))
		for _, then := range waiting {
			then(p.Authenticator(i))
		}
	}
}

// sealAs seals statements apart from the Node's chain, as any incarnation and with any number.
func (r *Rogue) sealAs(i chain.Incarnation, number uint64, statements ...epoch.Statement) *sealing.Parcel {
	var nonce chain.Nonce
	r.setup.Random(nonce[:])
	var encoded [][]byte
	for _, s := range statements {
		encoded = append(encoded, s.Append(nil))
	}
	return &sealing.NewSealer(r.signer, i, number).Seal(nonce, encoded).Revealed()[0]
}

// An outbox stands between a Node's shards and its seals.
type outbox struct {
	member.Outbox
	r *Rogue
}

// An offer is an entry on its way from a leader to its followers.
type offer struct {
	followers [2]charter.ID
	entry     *reference.Entry
	vouch     epoch.Vouch
	isNew     bool // it has not been sent before
}

// An answer is a true result on its way to a caller.
type answer struct {
	frame.Answer
	to      transport.Peer
	vouches *epoch.Vouches
	call    *frame.Call // nil unless the rogue leads, and remembers it from its client
}

func (o outbox) Lead(followers [2]charter.ID, e *reference.Entry, v epoch.Vouch) {
	s := &o.r.seats[v.Shard]
	led := offer{followers, e, v, s.noteVouch(v) && e != s.led.entry}
	if led.isNew {
		s.led = led
	}
	if o.r.conduct.lead == nil || !o.r.conduct.lead(led) {
		o.Outbox.Lead(followers, e, v)
	}
}

// leadOne sends an entry to one follower only.
func (r *Rogue) leadOne(follower int, o offer) {
	r.out.Lead([2]charter.ID{o.followers[follower], r.self.Server}, o.entry, o.vouch)
}

func (o outbox) Say(to charter.ID, s epoch.Statement) {
	switch said := s.(type) {
	case *epoch.Vouch:
		o.r.seats[said.Shard].noteVouch(*said)
		s = new(*said) // a conduct may keep it
	case *closing.Report:
		o.r.seats[said.Shard].report = said
	}
	if o.r.conduct.say != nil {
		s = o.r.conduct.say(to, s)
	}
	if s != nil {
		o.Outbox.Say(to, s)
	}
}

func (o outbox) Answer(to transport.Peer, v *epoch.Vouches, a frame.Answer, load func(*reference.Record) reference.Value) {
	r, given := o.r, answer{Answer: a, to: to, vouches: v}
	if s := &r.seats[v[0].Shard]; v[0].By.Seal.Process == r.self { // otherwise it only passes the leader's answer back
		s.receipt = v
		if s.leads() && r.charter().Is(to.Member, charter.Client) {
			given.call = r.requests[a.Result.Request]
		}
	}
	if r.conduct.answer == nil || !r.conduct.answer(given) {
		o.Outbox.Answer(to, v, a, load)
	}
}
