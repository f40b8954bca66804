package storage

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// A shard's strides are kept by the index at which they end. Those beyond the latest root are of a snapshot that
// is being checked, and may be of any branch. So whoever reads one checks it against the point that it should lead to.

// PutStride stores the stride that ends at an index.
func (s *State) PutStride(end uint64, stride replica.Stride) {
	s.disk.Set(slotRow(rowStride, s.volume, end), stride)
}

// Stride returns the stride that ends at an index, or nil.
func (s *State) Stride(end uint64) (replica.Stride, error) {
	return s.disk.Get(slotRow(rowStride, s.volume, end))
}

// DropStrides deletes the strides that end at or before an index.
func (s *State) DropStrides(through uint64) {
	s.disk.DeleteRange(Row(rowStride, s.volume), slotRow(rowStride, s.volume, through+1))
}

// Strides returns up to limit of a shard's strides, from the root at one index back to that at another, as far as they are stored.
func Strides(r Reader, shard charter.Shard, from, to uint64, limit int) ([][]byte, error) {
	return rowsBack(r, rowStride, shard, from, to, limit)
}

// rowsBack reads rows of a kind that has one for each root.
func rowsBack(r Reader, kind byte, shard charter.Shard, from, to uint64, limit int) (list [][]byte, err error) {
	volume, err := volumeOf(r, shard)
	if err != nil {
		return nil, err
	}
	for end := from; end > to && end >= replica.RootEvery && len(list) < limit; end -= replica.RootEvery {
		row, err := r.Get(slotRow(kind, volume, end))
		if row == nil {
			return list, err
		}
		list = append(list, row)
	}
	return list, nil
}
