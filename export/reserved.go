package export

import (
	"bytes"
	"fmt"
	"regexp"

	"quayside.example/ledgerwatch/wire"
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

// KeptOfKey is how much of a key begins the keys of the records about it. The rest is room for the hashes.
const KeptOfKey = MaxPrefix - 64

// BookkeepingPrefix begins the keys of the records that are kept about a key. They lie in one shard.
func BookkeepingPrefix(key []byte) []byte {
	return fmt.Appendf(nil, "%s%s{%.32s}", key[:min(len(key), KeptOfKey)], Reserved, wire.Sum(key))
}

// BookkeepingKey returns that of one of them, which is named by the hash of some bytes.
func BookkeepingKey(key, name []byte) []byte {
	return fmt.Appendf(BookkeepingPrefix(key), "%.32s", wire.Sum(name))
}
