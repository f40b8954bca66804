package replica

// Scratch is memory that a replica needs only for the length of a step. A server has
// hundreds of replicas, which take turns, so it pays for them to share some.
type Scratch struct {
	out   []Output
	entry []byte  // the one being encoded
	spare []byte  // from which small entries are cut
	ahead overlay // see Foresee
}

// Share has the replica use s. Its outputs are then valid until the next step of any
// replica that does.
func (r *Replica) Share(s *Scratch) { r.scratch = s }

// keep returns a copy of the entry being encoded.
func (s *Scratch) keep() []byte {
	const chunk = 4 << 10
	n := len(s.entry)
	if n > chunk/4 {
		return append([]byte(nil), s.entry...)
	}
	if n > len(s.spare) {
		s.spare = make([]byte, chunk)
	}
	kept := s.spare[:n:n]
	s.spare = s.spare[copy(kept, s.entry):]
	return kept
}
