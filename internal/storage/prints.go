package storage

import (
	"bytes"
	"time"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A print is the first bytes of the log's running hash at one index. By its prints a replica can tell, long after it has
// dropped the entries and their strides, whether its log passed through a point. There is a row for each stride that was ever stored:
//
//	row = age, in seconds, and then a print[8] for each entry
const printSize = 8

func (s *State) putPrints(end uint64, stride replica.Stride) {
	row := wire.AppendUint(make([]byte, 0, (2+replica.RootEvery)*printSize), uint64(s.store.age/time.Second))
	for hash := range stride.Hashes() {
		row = append(row, hash[:printSize]...)
	}
	s.disk.Set(slotRow(rowPrints, s.volume, end), row)
}

// Passed reports whether the log passed through a point, if its print is still kept. The point's index must be above 0, and
// at or before the latest root: later rows may be of any branch.
func (s *State) Passed(p replica.Point) (passed, known bool, err error) {
	end := (p.Index + replica.RootEvery - 1) / replica.RootEvery * replica.RootEvery
	known, err = decode(s.disk, slotRow(rowPrints, s.volume, end), func(r *wire.Reader) {
		r.Uint()
		if prints := r.Fixed(replica.RootEvery * printSize); r.Err() == nil {
			passed = bytes.HasPrefix(prints[(p.Index-1)%replica.RootEvery*printSize:], p.Hash[:printSize])
		}
	})
	return passed, known, err
}

// expirePrints deletes the oldest rows, if they were written before an age.
func (s *State) expirePrints(cutoff time.Duration) error {
	budget := maxPart
	return s.disk.Scan(slotRow(rowPrints, s.volume, s.printsFrom), beyond(Row(rowPrints, s.volume)), func(key, row []byte) bool {
		if wire.NewReader(row).Uint() >= uint64(cutoff/time.Second) {
			return false
		}
		s.disk.Delete(key)
		s.printsFrom = lastNumber(key) + 1
		budget--
		return budget > 0
	})
}
