package wire

// AppendOptional encodes a pointer as a flag and then its value.
func AppendOptional[T any](b []byte, v *T, each func(*T, []byte) []byte) []byte {
	if b = AppendBool(b, v != nil); v == nil {
		return b
	}
	return each(v, b)
}

// ReadOptional decodes what [AppendOptional] wrote.
func ReadOptional[T any](r *Reader, each func(*T, *Reader)) *T {
	if !r.Bool() {
		return nil
	}
	v := new(T)
	each(v, r)
	return v
}
