package export

import (
	"bytes"
	"regexp"
)

// Reserved is within the keys that imports write for themselves. It follows the key or prefix that such a record
// is about, so the same access rule guards both.
const Reserved = "\x00imported "

// IsReserved reports whether a key has those bytes. Clients refuse to put it, but a firm that signs its own requests can.
func IsReserved(key []byte) bool { return bytes.Contains(key, []byte(Reserved)) }

// ownEnding is that of the key of an imported history, or of a bookmark.
var ownEnding = regexp.MustCompile(Reserved + `(\{[0-9a-f]{32}\}[0-9a-f]{32}|bookmark [0-9a-f]{64})$`)

// IsBookkeeping reports whether a key, with a value of a size, is as imports write them for themselves. Listings, watches and sums
// leave those out. A value that is as long as some amount is never one, so no money can be hidden there.
func IsBookkeeping(key []byte, size uint32) bool {
	const longestAmount = uint32(len("-9223372036854775808"))
	return IsReserved(key) && (size == 0 || size > longestAmount) && ownEnding.Match(key)
}
