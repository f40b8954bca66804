package evidence

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Challenge demands something that an honest server can always give (R11).
// Exactly one of Audit and Send is set.
type Challenge struct {
	Origin    charter.ID
	Accused   charter.ID
	Shard     charter.Shard
	Audit     *AuditDemand
	Send      *SendDemand
	Signature keys.Signature // the origin's, on the ID

	// Tried is the word of members who delivered the challenge and waited in vain.
	// It is no part of the ID, and convicts nobody.
	Tried []Word
}

// An AuditDemand asks for the next segment on the way to the accused's own
// authenticator.
type AuditDemand struct {
	Target chain.Authenticator
	// From is the last position that the challenger has audited, or 0. The answer
	// holds it and what follows, or else the stream's opening.
	From uint64
	// Backdated is the origin's word that it was given a result which a server that still has Target cannot have signed. The origin itself
	// then takes no answer but a proof or an admission of loss. To everybody else it changes nothing.
	Backdated bool
}

// A SendDemand asks the accused to log an input from the origin.
type SendDemand struct {
	Entry  []byte   // a receive entry, or one request
	Sender *Sender  // for a receive entry
	Values [][]byte // one for each write; their digests bind them, not the ID
}

// A Word is a member's signature on something that the context names.
type Word struct {
	Member    charter.ID
	Signature keys.Signature
}

// MaxTried bounds the words on a challenge.
const MaxTried = 16

// Say returns the signer's word on a digest.
func Say(s chain.Signer, purpose keys.Purpose, digest wire.Hash) Word {
	return Word{Member: s.Member, Signature: s.Sign(purpose, digest)}
}

func (w *Word) append(b []byte) []byte {
	return append(wire.AppendUint(b, w.Member), w.Signature[:]...)
}

func (w *Word) read(r *wire.Reader) {
	w.Member = charter.ID(r.Uint32())
	r.Fill(w.Signature[:])
}

// Kind returns KindChallenge.
func (*Challenge) Kind() Kind { return KindChallenge }

func (ch *Challenge) appendBody(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, ch.Origin), ch.Accused), ch.Shard)
	b = appendOptional(b, ch.Audit, func(a *AuditDemand, b []byte) []byte {
		return wire.AppendBool(wire.AppendUint(a.Target.Append(b), a.From), a.Backdated)
	})
	return appendOptional(b, ch.Send, func(s *SendDemand, b []byte) []byte {
		return appendOptional(wire.AppendBytes(b, s.Entry), s.Sender, (*Sender).Append)
	})
}

// Append appends the challenge's encoding.
func (ch *Challenge) Append(b []byte) []byte {
	if b = append(ch.appendBody(b), ch.Signature[:]...); ch.Send != nil {
		b = wire.AppendStrings(b, ch.Send.Values)
	}
	return wire.AppendList(b, ch.Tried, (*Word).append)
}

// Read decodes the challenge.
func (ch *Challenge) Read(r *wire.Reader) {
	ch.Origin, ch.Accused, ch.Shard = charter.ID(r.Uint32()), charter.ID(r.Uint32()), charter.Shard(r.Uint32())
	ch.Audit = readOptional(r, func(a *AuditDemand, r *wire.Reader) {
		a.Target.Read(r)
		a.From, a.Backdated = r.Uint(), r.Bool()
	})
	ch.Send = readOptional(r, func(s *SendDemand, r *wire.Reader) {
		s.Entry = r.Bytes(replica.MaxEntry)
		s.Sender = readOptional(r, (*Sender).Read)
	})
	if r.Fill(ch.Signature[:]); ch.Send != nil {
		ch.Send.Values = r.Strings(replica.MaxRequests, replica.MaxValue)
	}
	ch.Tried = wire.ReadList(r, MaxTried, (*Word).read)
}

// ID names the challenge.
func (ch *Challenge) ID() wire.Hash { return wire.Sum(ch.appendBody(nil)) }

// Sign makes the signer the challenge's origin.
func (ch *Challenge) Sign(s chain.Signer) {
	ch.Origin = s.Member
	ch.Signature = s.Sign(keys.ForChallenge, ch.ID())
}

// Check is the one test of whether a challenge is valid, for the accused, for
// whoever relays it, and for the verifier.
func (ch *Challenge) Check(c *chain.Checker) error {
	gate, err := replica.NewGate(c, ch.Shard, ch.Accused)
	if err != nil {
		return err
	}
	id := ch.ID()
	if !c.Signed(ch.Origin, keys.ForChallenge, id, ch.Signature) {
		return errors.New("the challenge is not signed by its origin")
	}
	for i, w := range ch.Tried {
		repeated := slices.ContainsFunc(ch.Tried[:i], func(v Word) bool { return v.Member == w.Member })
		if repeated || !c.Signed(w.Member, keys.ForTried, id, w.Signature) {
			return errors.New("a member's word that it tried the challenge is repeated or not signed")
		}
	}
	switch {
	case (ch.Audit == nil) == (ch.Send == nil):
		return errors.New("a challenge demands either an audit or a send")
	case ch.Audit != nil:
		return ch.checkAudit(c)
	}
	return ch.checkSend(gate)
}

// checkAudit makes sure that the accused has signed what it is asked to show.
func (ch *Challenge) checkAudit(c *chain.Checker) error {
	a := ch.Audit
	if s := a.Target.Stream; s.Server != ch.Accused || s.Shard != ch.Shard {
		return errors.New("the challenge carries another server's or another shard's authenticator")
	}
	if a.From >= a.Target.Position {
		return errors.New("the challenge asks for a range that ends before it begins")
	}
	return a.Target.Check(c)
}

// checkSend makes sure that the accused may log the input, and is given all that it
// needs to.
func (ch *Challenge) checkSend(gate replica.Gate) error {
	s := ch.Send
	in, err := gate.Admit(s.Entry)
	if err != nil {
		return fmt.Errorf("the challenge carries an input that may not be logged: %w", err)
	}
	var requests []replica.Request
	switch {
	case in.Kind == replica.KindRequests && s.Sender == nil && len(in.Requests) == 1 && in.Requests[0].Client == ch.Origin:
		requests = in.Requests // the origin's signature on the challenge signs even a read
	case in.Verified:
		return errors.New("the challenge demands that a message be logged as verified, which only its receiver can decide")
	case in.Kind == replica.KindReceive && s.Sender != nil && in.From == ch.Origin:
		roster, known := gate.Checker.Charter().Numbered(ch.Shard, in.Message.Roster)
		if !known || roster.Seats[in.Seat] != ch.Origin || roster.Seats[in.Message.Seat] != ch.Accused {
			return errors.New("the challenge carries a message that may not be logged, as it is not between these two in the roster that it names")
		}
		if _, err := gate.Sender(in, s.Sender.Path, s.Sender.Signature); err != nil {
			return err
		}
		requests = in.Message.Writes()
	default:
		return errors.New("the challenge does not carry one request or message of its origin")
	}
	if !replica.Accompany(requests, s.Values) {
		return errors.New("the values beside the challenge do not match their digests")
	}
	return nil
}
