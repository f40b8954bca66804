// Package prefetch asks the processor for memory ahead of its use. That changes nothing but speed.
//
// A server's hundreds of shards take turns, so a call finds its shard's state in no cache, and follows a chain of pointers to it.
// Each link takes 100 ns or more. Asked for together, those of many calls take little longer than one's (journal/a-call-in-parts.md).
package prefetch

import "unsafe"

// Of begins to fetch what p points to, and does not wait for it. p may be nil.
func Of[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// mostBytes bounds what is fetched of a slice. The processor goes on by itself with one that is read in order.
const mostBytes = 2 << 10

// Start is [Of] for the first elements of a slice.
func Start[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}

// First is [Of] for the first element of a slice, if it has one.
func First[T any](s []T) {
	if len(s) > 0 {
		Of(&s[0])
	}
}

// Next is [Of] for the element that an append would write, if there is room for it.
func Next[T any](s []T) { First(s[len(s):cap(s)]) }

// Last is [Of] for the last element of a slice, if it has one.
func Last[T any](s []T) { First(s[max(len(s)-1, 0):]) }
