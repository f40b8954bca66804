package closing

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/wire"
)

// ParseStatement decodes a statement of any type.
func ParseStatement(b []byte) (s epoch.Statement, err error) {
	switch wire.NewReader(b).Byte() {
	case epoch.VouchTag, epoch.AnswerTag:
		s = new(epoch.Vouch)
	case epoch.SuccessorTag:
		s = new(epoch.Successor)
	case epoch.ConsentTag:
		s = new(Consent)
	case epoch.ReportTag:
		s = new(Report)
	case epoch.WatermarkTag:
		s = new(Watermark)
	default:
		return nil, fmt.Errorf("%w: an unknown statement", wire.ErrMalformed)
	}
	r := wire.NewReader(b)
	s.Read(r)
	return s, r.Done()
}

// A Consent says that a process will sit in a shard's epoch of that number. Without it, a rogue closer could name an incarnation that never ran.
type Consent struct {
	Shard  charter.Shard
	Number uint64
}

// Within implements [epoch.Statement].
func (c *Consent) Within() (charter.Shard, uint64) { return c.Shard, c.Number - 1 }

// Append implements [epoch.Statement].
func (c *Consent) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(append(b, epoch.ConsentTag), c.Shard), c.Number)
}

// Read implements [epoch.Statement].
func (c *Consent) Read(r *wire.Reader) {
	epoch.ReadTag(r, epoch.ConsentTag)
	if c.Shard, c.Number = epoch.ReadShard(r), r.Uint(); c.Number == 0 {
		r.Fail("a consent to epoch 0")
	}
}
