package bench

import "sync/atomic"

const pageSize = 1 << 14

// A table is an array that takes memory only for the pages in use, and needs no lock.
type table[T any] []atomic.Pointer[[pageSize]T]

func newTable[T any](capacity int) table[T] { return make(table[T], capacity/pageSize+1) }

func (t table[T]) at(i uint64) *T {
	page := &t[i/pageSize]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([pageSize]T))
	}
	return &page.Load()[i%pageSize]
}
