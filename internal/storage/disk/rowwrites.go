package disk

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/RaduBerinde/btreemap"
)

// rowWrites are a layer's writes to the ordinary rows that begin with one byte. Like [bulkWrites] they are only listed as they come.
// The indexes of versions are most of them, and are seldom read before the maintainer has put them in order.
type rowWrites struct {
	list []rowWrite // oldest first
	room []byte     // for the next keys and values

	mu       sync.Mutex
	sorted   *btreemap.BTreeMap[[]byte, int] // each key's newest place in the list
	isSorted int                             // how many of the list
}

type rowWrite struct {
	at         address
	key, value []byte // the value is nil for a deletion
	older      int    // the place of the row's previous write, or -1; set when it is sorted
}

// mostRoom is the most that is allocated for small rows at a time.
const mostRoom = 32 << 10

func (w *rowWrites) add(at address, key, value []byte) {
	if size := len(key) + len(value); size > cap(w.room)-len(w.room) {
		w.room = make([]byte, 0, max(size, min(2*cap(w.room), mostRoom)))
	}
	if key = w.keep(key); value != nil {
		value = w.keep(value)
	}
	if len(w.list) == cap(w.list) {
		w.list = slices.Grow(w.list, len(w.list)) // append alone would copy five times as much
	}
	w.list = append(w.list, rowWrite{at: at, key: key, value: value})
}

func (w *rowWrites) keep(b []byte) []byte {
	w.room = append(w.room, b...)
	return slices.Clip(w.room[len(w.room)-len(b):])
}

// tree sorts what has been added since the last call.
func (w *rowWrites) tree() *btreemap.BTreeMap[[]byte, int] {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sorted == nil {
		w.sorted = btreemap.New[[]byte, int](16, bytes.Compare)
	}
	for ; w.isSorted < len(w.list); w.isSorted++ {
		write := &w.list[w.isSorted]
		_, older, hasOlder := w.sorted.ReplaceOrInsert(write.key, w.isSorted)
		if write.older = -1; hasOlder {
			write.older = older
		}
	}
	return w.sorted
}

// find returns a row's last write before an address, or nil.
func (w *rowWrites) find(key []byte, limit address) *rowWrite {
	_, i, found := w.tree().Get(key)
	for ; found && i >= 0; i = w.list[i].older {
		if w.list[i].at < limit {
			return &w.list[i]
		}
	}
	return nil
}

// newest yields each row's last write, in order of keys. It holds up no reader.
func (w *rowWrites) newest(yield func(*rowWrite) bool) {
	order := make([]*rowWrite, len(w.list))
	for i := range order {
		order[i] = &w.list[i]
	}
	slices.SortFunc(order, func(a, b *rowWrite) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.at, a.at)) })
	for i, write := range order {
		if isOlder := i > 0 && bytes.Equal(write.key, order[i-1].key); !isOlder && !yield(write) {
			return
		}
	}
}
