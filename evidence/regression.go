package evidence

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Regression proves that a stream acknowledged results after it had left their term, for a higher one or by
// its farewell. It needs no log, so it holds against a follower that gives a client an acknowledgement at a
// position which its log never reaches, and then admits losing the rest.
type Regression struct {
	Left Ack // any message, and not only an acknowledgement
	Ack  Ack
}

// Kind returns KindRegression.
func (*Regression) Kind() Kind { return KindRegression }

// Append appends the proof's encoding.
func (p *Regression) Append(b []byte) []byte { return p.Ack.Append(p.Left.Append(b)) }

// Read decodes the proof.
func (p *Regression) Read(r *wire.Reader) { p.Left.Read(r, replica.MaxEntry); p.Ack.Read(r, MaxAck) }

// Regresses reports whether one stream cannot send an acknowledgement after a message. A waiver
// revives a stream that has said farewell, and its number is the high half of a roster's.
func Regresses(left, ack *replica.Message) bool {
	retired := left.Type == replica.FarewellNotice && left.Roster>>32 == ack.Roster>>32
	return ack.Type.Acknowledges() && ack.Results != (wire.Hash{}) && (retired || left.ShowsTerm() && left.Term > ack.Term)
}

// Convict returns the guilt that the two messages prove.
func (p *Regression) Convict(c *chain.Checker) (*Guilt, error) {
	left, errLeft := p.Left.message(c)
	ack, errAck := p.Ack.message(c)
	if err := errors.Join(errLeft, errAck); err != nil {
		return nil, err
	}
	a, b := &p.Left.Authenticator, &p.Ack.Authenticator
	if a.Stream != b.Stream || a.Position >= b.Position || !Regresses(left, ack) {
		return nil, errors.New("the acknowledgement does not follow the end of its term in one stream")
	}
	return &Guilt{
		Stream: b.Stream, Position: b.Position,
		After:    fmt.Sprintf("its message at position %d, %s", a.Position, replica.Describe(c.Charter(), a.Stream.Shard, p.Left.Entry)),
		Signed:   replica.Describe(c.Charter(), b.Stream.Shard, p.Ack.Entry),
		Required: "no acknowledgement in a term that it had left",
	}, nil
}
