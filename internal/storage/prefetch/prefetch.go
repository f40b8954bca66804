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
