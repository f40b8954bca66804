package evidence

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Summons is the challenge to a server that has left a call or an entry of some shard unanswered.
// It demands an [Acknowledgement], and names no key, so anyone may relay it.
//
//	summons = server shard nonce[16] word, list of words
type Summons struct {
	Server charter.ID
	Shard  charter.Shard
	Nonce  [16]byte // so that no earlier answer fits
	Words
}

// Kind returns KindChallenge.
func (*Summons) Kind() Kind { return KindChallenge }

// ID implements [Demand]. It is the hash of 'U' and all before the words.
func (m *Summons) ID() wire.Hash { return wire.Sum(m.appendBody([]byte{m.tag()})) }

// Accused implements [Demand].
func (m *Summons) Accused() charter.ID { return m.Server }

// Check implements [Demand].
func (m *Summons) Check(c *charter.Checker) error {
	if err := m.check(c, m.ID()); err != nil {
		return err
	}
	switch union := c.Charter(); {
	case union.Member(m.Server) == nil:
		return fmt.Errorf("the challenge names member %d: %w", m.Server, charter.ErrEarly)
	case !union.Is(m.Server, charter.Server) || int(m.Shard) >= union.Shards():
		return errors.New("the challenge names no server, or no shard")
	}
	return nil
}

// SettledBy implements [Demand].
func (m *Summons) SettledBy(c *charter.Checker, answer Item) (Settlement, error) {
	a, ok := answer.(*Acknowledgement)
	if !ok {
		return Settlement{}, errNoAnswer
	}
	return Settlement{Means: "its signed acknowledgement"}, a.Check(c, m)
}

func (m *Summons) asksFor() string {
	return fmt.Sprintf("acknowledge a message, after it had not answered in shard %d", m.Shard)
}

func (m *Summons) appendBody(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendUint(b, m.Server), m.Shard), m.Nonce[:]...)
}

// Append appends the summons's encoding.
func (m *Summons) Append(b []byte) []byte { return m.append(m.appendBody(b)) }

// Read decodes the summons.
func (m *Summons) Read(r *wire.Reader) {
	m.Server, m.Shard = charter.ID(r.Uint32()), epoch.ReadShard(r)
	r.Fill(m.Nonce[:])
	m.read(r)
}

// An Acknowledgement is a server's word that a demand has reached it. That settles a [Summons].
// It settles a [Challenge] only with a later epoch in which the server has no seat, so that it may have deleted its copy.
//
//	acknowledgement = (0 | 1 certified epoch) signature[64]
//
// The server signs the hash of the demand's ID and all before the signature, for [keys.ForAcknowledgement].
type Acknowledgement struct {
	Left      *epoch.Certified
	Signature keys.Signature
}

// Digest returns what the accused signs.
func (a *Acknowledgement) Digest(d Demand) wire.Hash {
	id := d.ID()
	return wire.Sum(wire.AppendOptional(id[:], a.Left, (*epoch.Certified).Append))
}

// Kind returns KindAnswer.
func (*Acknowledgement) Kind() Kind { return KindAnswer }

// Check returns an error unless the accused has signed it for that demand.
func (a *Acknowledgement) Check(c *charter.Checker, d Demand) error {
	if !c.Signed(d.Accused(), keys.ForAcknowledgement, a.Digest(d), a.Signature) {
		return errors.New("the accused has not signed it for this challenge")
	}
	return nil
}

// Append appends the acknowledgement's encoding.
func (a *Acknowledgement) Append(b []byte) []byte {
	return append(wire.AppendOptional(b, a.Left, (*epoch.Certified).Append), a.Signature[:]...)
}

// Read decodes the acknowledgement.
func (a *Acknowledgement) Read(r *wire.Reader) {
	a.Left = wire.ReadOptional(r, (*epoch.Certified).Read)
	r.Fill(a.Signature[:])
}
