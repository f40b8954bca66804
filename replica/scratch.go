package replica

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
)

// Scratch is memory that a replica needs only for the length of a step. A server has
// hundreds of replicas, which take turns, so it pays for them to share some.
type Scratch struct {
	out     []Output
	entry   []byte  // the one being encoded
	version []byte  // the one being hashed
	chunk   []byte  // the small ones so far, and room for more
	replies []Reply // likewise
	results results
	sent    chain.Tree // of the results that the step has sent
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

// newReply returns an empty one.
func (s *Scratch) newReply() *Reply {
	if len(s.replies) == cap(s.replies) {
		s.replies = make([]Reply, 0, 16)
	}
	s.replies = append(s.replies, Reply{})
	return &s.replies[len(s.replies)-1]
}

// Reuse says that no entry or reply of an output so far is needed any more.
func (s *Scratch) Reuse() { s.chunk, s.replies = s.chunk[:0], s.replies[:0] }
