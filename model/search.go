package model

import (
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A Result is the outcome of a search.
type Result struct {
	States int      // how many were visited
	Broken Property // empty if every property holds in every state
	Trace  string   // a shortest run that breaks it
}

// Search visits every state of a scenario, breadth first, until one breaks a property.
// It remembers states by a 64-bit hash.
func Search(scenario Scenario, faults Faults) Result {
	s := &search{start: begin(&scenario, faults), seed: maphash.MakeSeed()}
	s.visit(s.hash(&s.start.world), 0)
	level := [][]byte{pack(nil, &s.start.world, &s.start.world)}
	for len(level) > 0 && s.failure == nil {
		level = s.expandLevel(level)
	}
	var result Result
	for i := range s.visited {
		result.States += len(s.visited[i].parents)
	}
	if s.failure != nil {
		result.Broken, result.Trace = s.failure.broken, s.trace()
	}
	return result
}

type search struct {
	start   run
	seed    maphash.Seed
	visited [1024]struct {
		sync.Mutex
		parents map[uint64]uint64
	}

	mu      sync.Mutex
	failure *failure
}

// A failure is a state that breaks a property, or from which one step does.
type failure struct {
	state  world
	broken Property
}

func (s *search) hash(w *world) uint64 { return maphash.Bytes(s.seed, w.bytes()) }

// visit reports whether a state is new.
func (s *search) visit(state, parent uint64) bool {
	shard := &s.visited[state%uint64(len(s.visited))]
	shard.Lock()
	defer shard.Unlock()
	if _, seen := shard.parents[state]; seen {
		return false
	}
	if shard.parents == nil {
		shard.parents = map[uint64]uint64{}
	}
	shard.parents[state] = parent
	return true
}

// fail keeps the least failure of a level, so that the outcome does not depend on scheduling.
func (s *search) fail(w *world, broken Property) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.failure
	if f == nil || broken < f.broken || broken == f.broken && slices.Compare(w.bytes(), f.state.bytes()) < 0 {
		s.failure = &failure{*w, broken}
	}
}

// expandLevel takes batches of packed states, and returns the new states that are one step from them.
func (s *search) expandLevel(level [][]byte) [][]byte {
	const batchBytes = 16 << 10
	var (
		following [][]byte
		taken     atomic.Int64
		workers   sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			var batches [][]byte
			var batch []byte
			current, parent := s.start, uint64(0)
			var reached run
			next := func(n run) {
				reached = n
				if reached.broken != "" {
					s.fail(&current.world, reached.broken)
					return
				}
				reached.finishStep()
				if state := s.hash(&reached.world); state == parent || !s.visit(state, parent) {
					return
				}
				if batch = pack(batch, &reached.world, &s.start.world); len(batch) > batchBytes {
					batches, batch = append(batches, slices.Clone(batch)), batch[:0]
				}
			}
			for i := taken.Add(1) - 1; i < int64(len(level)); i = taken.Add(1) - 1 {
				for packed := level[i]; len(packed) > 0; {
					current = s.start
					packed = unpack(packed, &current.world)
					parent = s.hash(&current.world)
					if current.judge(); current.broken != "" {
						s.fail(&current.world, current.broken)
						continue
					}
					current.steps(next)
				}
				level[i] = nil
			}
			if len(batch) > 0 {
				batches = append(batches, batch)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			following = append(following, batches...)
		})
	}
	workers.Wait()
	return following
}

// trace takes the steps to the failure again, this time telling them.
func (s *search) trace() string {
	var path []uint64
	for state := s.hash(&s.failure.state); state != 0; state = s.visited[state%uint64(len(s.visited))].parents[state] {
		path = append(path, state)
	}
	current := s.start
	current.telling = true
	follow := func(wanted func(*run) bool) {
		from, found := current, false
		from.steps(func(n run) {
			if !found && wanted(&n) {
				current, found = n, true
			}
		})
	}
	for _, state := range slices.Backward(path[:len(path)-1]) {
		follow(func(n *run) bool {
			n.finishStep()
			return n.broken == "" && s.hash(&n.world) == state
		})
	}
	if current.judge(); current.broken == "" {
		follow(func(n *run) bool { return n.broken == s.failure.broken })
	}
	return current.story + "BROKEN: " + string(current.broken)
}

// bytes views a world as its memory, which has no pointers and no padding.
func (w *world) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(w)), unsafe.Sizeof(*w)) }

// pack appends a world as its differences from another: for each byte that differs, the distance from
// the last such byte and its value. A distance of zero ends the list.
func pack(packed []byte, w, base *world) []byte {
	last, changed, original := -1, w.bytes(), base.bytes()
	for i := 0; i < len(changed); i++ {
		for i+8 < len(changed) && i+8-last < 255 && [8]byte(changed[i:]) == [8]byte(original[i:]) { // most of it is the same
			i += 8
		}
		if changed[i] != original[i] || i-last == 255 {
			packed = append(packed, byte(i-last), changed[i])
			last = i
		}
	}
	return append(packed, 0)
}

// unpack applies the first list of differences to a world, and returns the rest.
func unpack(packed []byte, w *world) []byte {
	for i, bytes := -1, w.bytes(); packed[0] != 0; packed = packed[2:] {
		i += int(packed[0])
		bytes[i] = packed[1]
	}
	return packed[1:]
}
