package evidence

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/epoch"
	"quayside.example/ledgerwatch/wire"
)

// MaxTried bounds the words on a challenge.
const MaxTried = 16

// A Challenge demands that a server show the ledger and state behind one of its vouches. An honest server can always give an [Answer].
//
//	challenge = (vouch authenticator) word, list of words
//	word      = member signature[64]
type Challenge struct {
	Vouch  epoch.SignedVouch
	Origin Word // for [keys.ForChallenge]
	// Tried is the word, for [keys.ForTried], of members who delivered the challenge and waited in vain. It convicts nobody.
	Tried []Word
}

// A Word is a member's signature on the ID of a challenge.
type Word struct {
	Member    charter.ID
	Signature keys.Signature
}

// NewChallenge returns the signer's challenge of a vouch.
func NewChallenge(s charter.Signer, v *epoch.SignedVouch) *Challenge {
	ch := &Challenge{Vouch: *v}
	ch.Origin = Word{s.Member, s.Sign(keys.ForChallenge, ch.ID())}
	return ch
}

// TriedBy returns the signer's word that it has delivered the challenge, and has waited in vain.
func (ch *Challenge) TriedBy(s charter.Signer) Word {
	return Word{s.Member, s.Sign(keys.ForTried, ch.ID())}
}

// Kind returns KindChallenge.
func (*Challenge) Kind() Kind { return KindChallenge }

// ID names what is demanded. It is the same whoever demands it, so that one answer settles all.
func (ch *Challenge) ID() wire.Hash { return wire.Sum(ch.Vouch.Append(nil)) }

// Accused returns the server that must answer.
func (ch *Challenge) Accused() charter.ID { return ch.Vouch.By.Seal.Server }

// Check is the one test of whether a challenge is valid, for the accused, for whoever relays it, and for the verifier.
func (ch *Challenge) Check(c *charter.Checker) error {
	id := ch.ID()
	if err := ch.Origin.check(c, keys.ForChallenge, id); err != nil {
		return err
	}
	for i, w := range ch.Tried {
		if slices.ContainsFunc(ch.Tried[:i], func(v Word) bool { return v.Member == w.Member }) {
			return errors.New("a member's word that it tried the challenge is repeated")
		}
		if err := w.check(c, keys.ForTried, id); err != nil {
			return err
		}
	}
	return ch.Vouch.Check(c)
}

func (w *Word) check(c *charter.Checker, purpose keys.Purpose, id wire.Hash) error {
	switch {
	case c.Charter().Member(w.Member) == nil:
		return fmt.Errorf("the challenge names member %d: %w", w.Member, charter.ErrEarly)
	case !c.Signed(w.Member, purpose, id, w.Signature):
		return fmt.Errorf("the challenge is not signed by %s", describeMember(c.Charter(), w.Member))
	}
	return nil
}

// Append appends the challenge's encoding.
func (ch *Challenge) Append(b []byte) []byte {
	return wire.AppendList(ch.Origin.append(ch.Vouch.Append(b)), ch.Tried, (*Word).append)
}

// Read decodes the challenge.
func (ch *Challenge) Read(r *wire.Reader) {
	ch.Vouch.Read(r)
	ch.Origin.read(r)
	ch.Tried = wire.ReadList(r, MaxTried, (*Word).read)
}

func (w *Word) append(b []byte) []byte {
	return append(wire.AppendUint(b, w.Member), w.Signature[:]...)
}

func (w *Word) read(r *wire.Reader) {
	w.Member = charter.ID(r.Uint32())
	r.Fill(w.Signature[:])
}
