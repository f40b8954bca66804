package storage

// varints reads this package's own formats. They have a checksum and need no
// single accepted encoding, so it is laxer and faster than a wire.Reader.
type varints struct {
	rest   []byte
	failed bool
}

func (r *varints) uint() (v uint64) {
	for i, b := range r.rest {
		if v |= uint64(b&0x7f) << (7 * i & 63); b < 0x80 {
			r.rest = r.rest[i+1:]
			return v
		}
	}
	r.rest, r.failed = nil, true
	return 0
}

func (r *varints) take(n uint64) (b []byte) {
	if n > uint64(len(r.rest)) {
		r.rest, r.failed = nil, true
		return nil
	}
	b, r.rest = r.rest[:n:n], r.rest[n:]
	return b
}

func (r *varints) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}
