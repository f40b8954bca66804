package evidence

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxTried bounds the words on a challenge.
const MaxTried = 16

// A Challenge demands that a server show the ledger and state behind one of its vouches, or the [Claim.Head] of one of its claims.
// An honest server can always give an [Answer] or an [Opening].
//
//	challenge = (vouch authenticator) [0 | 1 request: if that is an answer] word, list of words
//	word      = member signature[64]
type Challenge struct {
	Vouch epoch.SignedVouch
	// Get is the read that the vouch answers, if the record is to be borne out too. That shows its key to whoever relays the challenge.
	Get *reference.Request
	Words
}

// A Demand is a [Challenge] or a [Summons].
type Demand interface {
	Item
	// ID names what is demanded. It is the same whoever demands it, so that one answer settles all.
	ID() wire.Hash
	// Accused returns the server that must answer.
	Accused() charter.ID
	Signers() *Words
	// Check is the one test of whether it is valid, for the accused, for whoever relays it, and for the verifier.
	Check(c *charter.Checker) error
	// SettledBy returns an error unless an answer settles the demand, which must be valid.
	SettledBy(c *charter.Checker, answer Item) (Settlement, error)
	asksFor() string
}

var errNoAnswer = errors.New("it does not answer this challenge")

// OpenDemand returns the demand in a file, if it is valid.
func OpenDemand(c *charter.Checker, file []byte) (Demand, error) {
	item, err := Decode(c.Charter().Union(), file)
	if err != nil {
		return nil, err
	}
	d, ok := item.(Demand)
	if !ok {
		return nil, fmt.Errorf("the file is of kind %s, and a challenge is needed", item.Kind())
	}
	return d, d.Check(c)
}

// Words are the signatures on a demand.
type Words struct {
	Origin Word // for [keys.ForChallenge]
	// Tried is the word, for [keys.ForTried], of members who delivered the challenge and waited in vain. It convicts nobody.
	Tried []Word
}

// Signers returns the words of a [Demand].
func (ws *Words) Signers() *Words { return ws }

// AddTried adds the signer's word on the demand with that ID, if it is missing and there is room.
func (ws *Words) AddTried(s charter.Signer, id wire.Hash) {
	if len(ws.Tried) < MaxTried && !slices.ContainsFunc(ws.Tried, func(w Word) bool { return w.Member == s.Member }) {
		ws.Tried = append(ws.Tried, Word{s.Member, s.Sign(keys.ForTried, id)})
	}
}

// A Word is a member's signature on the ID of a challenge.
type Word struct {
	Member    charter.ID
	Signature keys.Signature
}

// Kind returns KindChallenge.
func (*Challenge) Kind() Kind { return KindChallenge }

// ID implements [Demand].
func (ch *Challenge) ID() wire.Hash { return wire.Sum(ch.appendBody(nil)) }

func (ch *Challenge) appendBody(b []byte) []byte {
	if b = ch.Vouch.Append(b); ch.Vouch.Answer == nil {
		return b
	}
	return wire.AppendOptional(b, ch.Get, (*reference.Request).Append)
}

// Accused implements [Demand].
func (ch *Challenge) Accused() charter.ID { return ch.Vouch.By.Seal.Server }

// Check implements [Demand].
func (ch *Challenge) Check(c *charter.Checker) error {
	if err := ch.check(c, ch.ID()); err != nil {
		return err
	}
	if int(ch.Vouch.Shard) >= c.Charter().Shards() {
		return errors.New("the challenge names no shard")
	}
	if ch.Get != nil && !IsAnswerTo(&ch.Vouch.Vouch, ch.Get) {
		return errors.New("the challenge names a read that the server has not answered")
	}
	return ch.Vouch.Check(c)
}

// SettledBy implements [Demand].
func (ch *Challenge) SettledBy(c *charter.Checker, answer Item) (Settlement, error) {
	switch a := answer.(type) {
	case *Answer:
		return a.Settle(c, ch)
	case *Opening:
		return a.Settle(c, ch)
	case *Acknowledgement:
		if e := a.Left; e != nil && e.Shard == ch.Vouch.Shard && e.Number > ch.Vouch.Epoch && !e.Seats.Has(ch.Accused()) {
			means := fmt.Sprintf("its word that it has deleted its copy, and epoch %d, in which it has no seat", e.Number)
			return Settlement{Means: means}, errors.Join(a.Check(c, ch), e.Check(c))
		}
	}
	return Settlement{}, errNoAnswer
}

func (ch *Challenge) asksFor() string {
	if ch.Vouch.Claim != nil {
		return "show the ledger behind its claim at " + describeEntry(&ch.Vouch.Vouch)
	}
	return "show the ledger behind its vouch for " + describeEntry(&ch.Vouch.Vouch)
}

func (ws *Words) check(c *charter.Checker, id wire.Hash) error {
	if err := ws.Origin.check(c, keys.ForChallenge, id); err != nil {
		return err
	}
	for i, w := range ws.Tried {
		if slices.ContainsFunc(ws.Tried[:i], func(v Word) bool { return v.Member == w.Member }) {
			return errors.New("a member's word that it tried the challenge is repeated")
		}
		if err := w.check(c, keys.ForTried, id); err != nil {
			return err
		}
	}
	return nil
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
func (ch *Challenge) Append(b []byte) []byte { return ch.append(ch.appendBody(b)) }

// Read decodes the challenge.
func (ch *Challenge) Read(r *wire.Reader) {
	if readVouchOrClaim(&ch.Vouch, r); ch.Vouch.Answer != nil {
		ch.Get = wire.ReadOptional(r, ReadGet)
	}
	ch.read(r)
}

func (ws *Words) append(b []byte) []byte {
	return wire.AppendList(ws.Origin.append(b), ws.Tried, (*Word).append)
}

func (ws *Words) read(r *wire.Reader) {
	ws.Origin.read(r)
	ws.Tried = wire.ReadList(r, MaxTried, (*Word).read)
}

func (w *Word) append(b []byte) []byte {
	return append(wire.AppendUint(b, w.Member), w.Signature[:]...)
}

func (w *Word) read(r *wire.Reader) {
	w.Member = charter.ID(r.Uint32())
	r.Fill(w.Signature[:])
}
