package export

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A Part is a share of a union's shards: every Of-th one, beginning with the Number-th, which counts from 1. The zero Part is all of them.
//
// A part's export is checked, continued and imported by itself, so parts can be taken on different machines and at different times.
// Together they split no transaction only once all have been continued to one revision.
type Part struct{ Number, Of int }

// IsWhole reports whether it is the zero Part.
func (p Part) IsWhole() bool { return p == Part{} }

// Has reports whether a shard is in the part.
func (p Part) Has(shard charter.Shard) bool { return p.IsWhole() || int(shard)%p.Of == p.Number-1 }

// IsValid reports whether it is whole, or is one of its count.
func (p Part) IsValid() bool { return p.IsWhole() || 1 <= p.Number && p.Number <= p.Of }

// String spells it as in "2/8".
func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Number, p.Of) }

// MarshalText spells it as String does.
func (p Part) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads what String has spelt of a part that is not whole.
func (p *Part) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d/%d", &p.Number, &p.Of)
	if err != nil || p.String() != string(text) || p.IsWhole() || !p.IsValid() {
		return errors.New("a part is a number from 1 to a count, and that count, as in 2/8")
	}
	return nil
}

func (p Part) append(b []byte) []byte { return wire.AppendCount(wire.AppendCount(b, p.Number), p.Of) }

func (p *Part) read(r *wire.Reader) {
	if *p = (Part{int(r.UintBelow(1 << 31)), int(r.UintBelow(1 << 31))}); p.IsWhole() || !p.IsValid() {
		r.Fail("a part that is not one of its count")
	}
}
