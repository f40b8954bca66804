package export

import "bytes"

// Reserved is within the keys that imports write for themselves. It follows the key or prefix that such a record
// is about, so the same access rule guards both.
const Reserved = "\x00imported "

// IsReserved reports whether a key is one that imports write for themselves.
func IsReserved(key []byte) bool { return bytes.Contains(key, []byte(Reserved)) }
