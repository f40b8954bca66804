package replica

import "slices"

// Scratch is memory that a replica needs only for the length of a step. A server has
// hundreds of replicas, which take turns, so it pays for them to share some.
type Scratch struct {
	out     []Output
	entry   []byte // the one being encoded
	chunk   []byte // the small ones so far, and room for more
	message raftMessage
}

// Share has the replica use s. Its outputs are then valid until the next step of any
// replica that does.
func (r *Replica) Share(s *Scratch) { r.scratch = s }

// keep returns a copy of the entry being encoded.
func (s *Scratch) keep() []byte {
	n := len(s.entry)
	if n > chunkSize/4 {
		return slices.Clone(s.entry)
	}
	if len(s.chunk)+n > cap(s.chunk) {
		s.chunk = make([]byte, 0, chunkSize)
	}
	s.chunk = append(s.chunk, s.entry...)
	return slices.Clip(s.chunk[len(s.chunk)-n:])
}

const chunkSize = 8 << 10

// Reuse says that no entry of an output so far is needed any more.
func (s *Scratch) Reuse() { s.chunk = s.chunk[:0] }
