package chain

import "quayside.example/ledgerwatch/wire"

// A Table lets the authenticators of one message share their seals. Each seal is then written as a number: 0 and the seal itself
// at its first use, and afterwards its place among those, from 1. The zero Table is empty. With a nil one, seals are written in full and with no number.
type Table struct {
	places map[*Seal]uint64
	seals  []*Seal
}

func (t *Table) append(b []byte, s *Seal) []byte {
	if t == nil {
		return s.Append(b)
	}
	if place := t.places[s]; place != 0 {
		return wire.AppendUint(b, place)
	}
	if t.places == nil {
		t.places = map[*Seal]uint64{}
	}
	t.places[s] = uint64(len(t.places) + 1)
	return s.Append(append(b, 0))
}

func (t *Table) read(r *wire.Reader) *Seal {
	if t != nil {
		if place := r.UintBelow(uint64(len(t.seals) + 1)); place != 0 {
			return t.seals[place-1]
		}
	}
	s := new(Seal)
	if s.Read(r); t != nil {
		t.seals = append(t.seals, s)
	}
	return s
}
