package disk

// varints reads formats that are only ever on a disk. They have a checksum and need no
// single accepted encoding, so it is laxer and faster than a wire.Reader.
type varints struct {
	Rest   []byte
	Failed bool
}

// Uint reads a number.
func (r *varints) Uint() (v uint64) {
	for i, b := range r.Rest {
		if v |= uint64(b&0x7f) << (7 * i & 63); b < 0x80 {
			r.Rest = r.Rest[i+1:]
			return v
		}
	}
	r.Rest, r.Failed = nil, true
	return 0
}

// Take reads n bytes, without copying them.
func (r *varints) Take(n uint64) (b []byte) {
	if n > uint64(len(r.Rest)) {
		r.Rest, r.Failed = nil, true
		return nil
	}
	b, r.Rest = r.Rest[:n:n], r.Rest[n:]
	return b
}

// Byte reads one byte.
func (r *varints) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}
