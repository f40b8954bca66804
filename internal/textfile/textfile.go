// Package textfile reads text as people's editors and shells save it. It does no I/O.
package textfile

import (
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns a file's text in UTF-8. A byte order mark says that the file is
// in UTF-8 or UTF-16, and is removed. A file without one is returned as it is.
func Decode(file []byte) []byte {
	// The decoder cannot fail: it gives U+FFFD for what is not UTF-16.
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	return text
}
