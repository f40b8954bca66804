package thrift

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

// A Warmer asks the processor to fetch memory that will soon be needed. A server's
// hundreds of replicas take turns, so each is cold when its turn comes, and a step would
// otherwise wait for some thirty lines of memory, one after the other. Fetched ahead
// they come together. It only reads, on the goroutine that owns what it reads.
type Warmer[T any] struct {
	hops []hop // nearest first; the first is the T itself
	at   []unsafe.Pointer
}

// A hop leads from one object to another, through a pointer or a slice in it.
type hop struct {
	from, depth   int
	offset        uintptr // of the pointer or slice
	element, size uintptr // of a slice's elements, and of what is fetched
	choice        byte    // of element, or 0 for a pointer
}

const (
	// Group is as many as are worth warming at once.
	Group = 8

	maxFetched = 2 << 10
	line       = 64
)

// NewWarmer returns a Warmer for a T and for what lies on some paths from it. A path is
// the names of fields, or an array's indexes, with dots between. After a slice comes
// "first", "last" or "next", which is where an append would go. It panics at a wrong path.
func NewWarmer[T any](paths ...string) *Warmer[T] {
	root := reflect.TypeFor[T]()
	w := &Warmer[T]{hops: []hop{{size: root.Size()}}}
	for _, path := range paths {
		t, here := root, hop{}
		follow := func(choice byte) {
			t, here.choice = t.Elem(), choice
			here.element, here.size, here.depth = t.Size(), min(max(t.Size(), line), maxFetched), w.hops[here.from].depth+1
			i := slices.Index(w.hops, here)
			if i < 0 {
				i, w.hops = len(w.hops), append(w.hops, here)
			}
			here = hop{from: i}
		}
		for name := range strings.SplitSeq(path, ".") {
			switch {
			case t.Kind() == reflect.Slice && (name == "first" || name == "last" || name == "next"):
				follow(name[0])
			case t.Kind() == reflect.Array && len(name) == 1 && int(name[0]-'0') < t.Len():
				t = t.Elem()
				here.offset += uintptr(name[0]-'0') * t.Size()
			default:
				field, ok := t.FieldByName(name)
				if !ok || len(field.Index) > 1 {
					panic(fmt.Sprintf("thrift: in the path %s, %v has no field %s", path, t, name))
				}
				t, here.offset = field.Type, here.offset+field.Offset
			}
			if t.Kind() == reflect.Pointer {
				follow(0)
			}
		}
	}
	w.at = make([]unsafe.Pointer, Group*len(w.hops))
	return w
}

// Warm fetches for the first [Group] of a list, in which some may be nil.
func (w *Warmer[T]) Warm(list ...*T) {
	n := min(len(list), Group)
	for i, t := range list[:n] {
		if w.at[i] = unsafe.Pointer(t); t != nil {
			prefetch(w.at[i], w.hops[0].size)
		}
	}
	// One depth is on its way while the next is asked for.
	for depth, more := 1, true; more; depth++ {
		more = false
		for k := range w.hops {
			if h := &w.hops[k]; h.depth == depth {
				more = true
				for i := range n {
					w.at[k*Group+i] = h.take(w.at[h.from*Group+i])
				}
			}
		}
	}
	clear(w.at)
}

func (h *hop) take(from unsafe.Pointer) (to unsafe.Pointer) {
	if from == nil {
		return nil
	}
	if field := unsafe.Add(from, h.offset); h.choice == 0 {
		to = *(*unsafe.Pointer)(field)
	} else {
		s, i := *(*[]struct{})(field), 0
		switch h.choice {
		case 'l':
			i = len(s) - 1
		case 'n':
			i = len(s)
		}
		if i < 0 || i >= cap(s) {
			return nil
		}
		to = unsafe.Add(*(*unsafe.Pointer)(field), uintptr(i)*h.element)
	}
	if to != nil {
		prefetch(to, h.size)
	}
	return to
}
