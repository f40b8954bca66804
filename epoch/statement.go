package epoch

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A Statement is what a server says under a seal: a *[Vouch], a *[Successor], or package closing's consent, report or watermark.
type Statement interface {
	// Within returns the shard, and the number of the epoch in which the statement is made.
	Within() (charter.Shard, uint64)
	// Append appends the statement's encoding, whose first byte tells its type.
	Append(b []byte) []byte
	// Read decodes the statement.
	Read(r *wire.Reader)
}

// The first bytes of the statements differ, so that none can pass for one of another type.
const (
	VouchTag     = 'V'
	AnswerTag    = 'A'
	SuccessorTag = 'S'
	ConsentTag   = 'C'
	ReportTag    = 'R'
	ClaimTag     = 'L'
	WatermarkTag = 'W'
)

// ReadTag reads the first byte of a statement, which must be that tag.
func ReadTag(r *wire.Reader, tag byte) {
	if r.Byte() != tag {
		r.Fail("a statement of another type")
	}
}
