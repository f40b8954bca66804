package storage

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A shard's rows of prints are kept for good, by the index at which they end. Each is of the committed log.
// The row at index 0 says up to where none is missing.

// PutPrints stores the row that ends at an index.
func (s *State) PutPrints(end uint64, row replica.PrintRow) {
	s.disk.Set(slotRow(rowPrints, s.volume, end), row)
	if end == s.printedTo+replica.RootEvery {
		s.SetPrintedTo(end)
	}
}

// Prints returns the row that ends at an index, or nil.
func (s *State) Prints(end uint64) (replica.PrintRow, error) {
	return s.disk.Get(slotRow(rowPrints, s.volume, end))
}

// LinkedPrints returns the row that a link names, or nil. One that only a spare has is stored anew.
func (s *State) LinkedPrints(link replica.RowLink) (replica.PrintRow, error) {
	row, err := s.Prints(link.End)
	for i := 0; err == nil; i++ {
		if _, ok := link.Before(row); ok {
			if i > 0 {
				s.PutPrints(link.End, row)
			}
			return row, nil
		} else if i == len(s.spares) {
			break
		}
		row, err = s.disk.Get(slotRow(rowPrints, s.spares[i].volume, link.End))
	}
	return nil, err
}

// PrintedTo returns an index up to which no row is missing.
func (s *State) PrintedTo() uint64 { return s.printedTo }

// SetPrintedTo says that no row is missing up to an index.
func (s *State) SetPrintedTo(end uint64) {
	s.printedTo = end
	s.disk.Set(slotRow(rowPrints, s.volume, 0), wire.AppendUint(nil, end))
}

func (s *State) loadPrintedTo() error {
	s.printedTo = 0
	_, err := decode(s.disk, slotRow(rowPrints, s.volume, 0), func(r *wire.Reader) { s.printedTo = r.Uint() })
	return err
}

// Passed reports whether the committed log of the shard's own replica passes through a point. That is not known
// if the replica has not committed so far, or has yet to fetch the row.
func (s *State) Passed(own *replica.Replica, p replica.ShortPoint) (passed, known bool, err error) {
	if committed, ok := own.CommittedAt(p.Index); ok {
		return committed.Short() == p, true, nil
	} else if p.Index == 0 || p.Index > own.Committed().Index {
		return false, false, nil
	}
	row, err := s.Prints((p.Index + replica.RootEvery - 1) / replica.RootEvery * replica.RootEvery)
	known = len(row) == replica.PrintRowSize
	return known && row.Has(p), known, err
}

// PrintRows returns up to limit of a shard's rows, from the root at one index back to that at another, as far as they are stored.
func PrintRows(r Reader, shard charter.Shard, from, to uint64, limit int) ([][]byte, error) {
	return rowsBack(r, rowPrints, shard, from, to, limit)
}
