package storage

import (
	"bytes"
	"slices"
)

// pending lets a Disk read the writes that it has not committed. Nearly every
// write is never read back, so a hash map that is sorted on demand is cheaper
// than the skip list of an indexed batch.
type pending struct {
	writes map[string]pendingWrite
	ranges []keyRange // deleted, in order
}

type pendingWrite struct {
	value  []byte // nil for a deletion
	ranges int    // how many ranges had been deleted before this write
}

type keyRange struct{ lo, hi []byte }

func covered(ranges []keyRange, key []byte) bool {
	return slices.ContainsFunc(ranges, func(r keyRange) bool {
		return bytes.Compare(r.lo, key) <= 0 && bytes.Compare(key, r.hi) < 0
	})
}

// write notes a value without copying it.
func (p *pending) write(key, value []byte) {
	if p.writes == nil {
		p.writes = map[string]pendingWrite{}
	}
	p.writes[string(key)] = pendingWrite{value, len(p.ranges)}
}

func (p *pending) reset() {
	if len(p.writes) > 4096 {
		p.writes = nil // or every later clear and scan would pay for its size
	}
	clear(p.writes)
	p.ranges = nil
}

// get returns what the pending writes make of key, if they touch it.
func (p *pending) get(key []byte) (value []byte, touched bool) {
	w, touched := p.writes[string(key)]
	if covered(p.ranges[w.ranges:], key) {
		return nil, true
	}
	return w.value, touched
}

// scan scans under with the pending writes laid over it.
func (p *pending) scan(under Reader, lo, hi []byte, each func(key, value []byte) bool) error {
	type entry struct{ key, value []byte }
	var over []entry
	for k := range p.writes {
		if k >= string(lo) && k < string(hi) {
			key := []byte(k)
			value, _ := p.get(key)
			over = append(over, entry{key, value})
		}
	}
	slices.SortFunc(over, func(a, b entry) int { return bytes.Compare(a.key, b.key) })

	ranges, more := p.ranges, true
	// upTo emits the pending writes up to key, and reports whether one is for key.
	upTo := func(key []byte) (replaced bool) {
		for ; more && len(over) > 0 && bytes.Compare(over[0].key, key) <= 0; over = over[1:] {
			replaced = bytes.Equal(over[0].key, key)
			more = over[0].value == nil || each(over[0].key, over[0].value)
		}
		return replaced
	}
	err := under.Scan(lo, hi, func(key, value []byte) bool {
		if !upTo(key) && more && !covered(ranges, key) {
			more = each(key, value)
		}
		return more
	})
	if err == nil {
		upTo(hi)
	}
	return err
}
