package epoch

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A Statement is what a server says under a seal: a *[Vouch], *[Successor], *[Consent] or *[Report].
type Statement interface {
	// Within returns the shard, and the number of the epoch in which the statement is made.
	Within() (charter.Shard, uint64)
	// Append appends the statement's encoding, whose first byte tells its type.
	Append(b []byte) []byte
	// Read decodes the statement.
	Read(r *wire.Reader)
}

const (
	vouchTag     = 'V'
	answerTag    = 'A'
	successorTag = 'S'
	consentTag   = 'C'
	reportTag    = 'R'
)

// ParseStatement decodes a statement of any type.
func ParseStatement(b []byte) (s Statement, err error) {
	switch wire.NewReader(b).Byte() {
	case vouchTag, answerTag:
		s = new(Vouch)
	case successorTag:
		s = new(Successor)
	case consentTag:
		s = new(Consent)
	case reportTag:
		s = new(Report)
	default:
		return nil, fmt.Errorf("%w: an unknown statement", wire.ErrMalformed)
	}
	r := wire.NewReader(b)
	s.Read(r)
	return s, r.Done()
}

func readTag(r *wire.Reader, tag byte) {
	if r.Byte() != tag {
		r.Fail("a statement of another type")
	}
}
