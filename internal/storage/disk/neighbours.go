package disk

import (
	"cmp"
	"slices"
)

// A system call costs about as much as copying mostGap bytes, so small rows that lie no further apart are read with
// one, of up to mostSpan. The versions of a shard's segment lie so, and the values of an entry.
const mostGap, mostSpan = 2 << 10, 32 << 10

// A neighbourhood is a stretch of a file that holds several rows which are wanted.
type neighbourhood struct {
	from, to address
	bytes    []byte // nil until the first of them is read
}

func (e extent) end() address { return e.at + address(e.size) + checksumSize }

// neighbourhoodsOf returns each extent's, which is nil if it lies alone, or was not written below an address.
func neighbourhoodsOf(extents []extent, below address) []*neighbourhood {
	order, list := make([]int, 0, len(extents)), make([]*neighbourhood, len(extents))
	for i, e := range extents {
		if e.at != 0 && e.size <= rowBufferSize && e.when < below {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(extents[a].at, extents[b].at) })
	for k := 1; k < len(order); k++ {
		before, e, n := extents[order[k-1]], extents[order[k]], list[order[k-1]]
		if e.at.file() != before.at.file() || e.at > before.end()+mostGap || n != nil && e.end() > n.from+mostSpan {
			continue
		}
		if n == nil {
			n = &neighbourhood{from: before.at}
		}
		n.to, list[order[k-1]], list[order[k]] = max(n.to, before.end(), e.end()), n, n
	}
	return list
}

// loadFrom is load for a row that may have a neighbourhood.
func (r *reading) loadFrom(n *neighbourhood, k BulkKey, e extent, buf []byte) (value []byte, slow bool, err error) {
	if n == nil {
		return r.load(k, e, buf)
	}
	if n.bytes == nil {
		read := make([]byte, n.to-n.from)
		if slow, err = r.d.readFile(n.from, read); err != nil {
			return nil, false, err
		}
		n.bytes = read
	}
	value, err = k.checked(e, n.bytes[e.at-n.from:e.end()-n.from])
	return value, slow, err
}
