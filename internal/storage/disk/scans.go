package disk

import "github.com/cockroachdb/pebble/v2"

// A spareIterator is kept from one scan to the next. Opening one is most of the cost of a short scan.
type spareIterator struct{ it *pebble.Iterator } // nil while a scan has it

// ScanMany gives use a Reader on which many short scans are cheap, above all in ascending order. It need not show what is written meanwhile.
func ScanMany(from Reader, use func(Reader)) error {
	ok, err := withReading(from, func(r *reading) error {
		scanning := *r
		scanning.spare = new(spareIterator)
		if use(&scanning); scanning.spare.it == nil {
			return nil
		}
		return scanning.spare.it.Close()
	})
	if !ok {
		use(from)
	}
	return err
}

// iterate returns an iterator on the index, and what to call once the scan is over.
func (r *reading) iterate(lo, hi []byte) (it *pebble.Iterator, done func() error, err error) {
	if r.spare != nil && r.spare.it != nil {
		it, r.spare.it = r.spare.it, nil
		it.SetBounds(lo, hi)
	} else if it, err = r.index.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi}); err != nil {
		return nil, nil, err
	}
	return it, func() error {
		if r.spare == nil || r.spare.it != nil || it.Error() != nil {
			return it.Close()
		}
		r.spare.it = it
		return nil
	}, nil
}
