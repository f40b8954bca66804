// Package textfile reads text as people's editors and shells save it. It does no I/O.
//
// A byte order mark says that a file is in UTF-8 or UTF-16, and is removed. A file without one is left as it is.
// Nothing is ever replaced by U+FFFD, which would pass for the user's own text. What is malformed in UTF-16
// becomes malformed UTF-8, so a reader's one check refuses both, and can name the line.
package textfile

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	utf8Mark  = "\ufeff"
	malformed = 0xff // occurs in no UTF-8
)

// Decode returns a file's text in UTF-8.
func Decode(file []byte) []byte {
	text, _, _ := transform.Bytes(NewDecoder(), file) // which cannot fail
	return text
}

// NewDecoder does the same for a stream.
func NewDecoder() transform.Transformer { return new(decoder) }

// A decoder chooses an encoding by the first bytes.
type decoder struct{ chosen transform.Transformer }

func (d *decoder) Reset() { d.chosen = nil }

func (d *decoder) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	mark := 0
	switch {
	case d.chosen != nil:
	case len(src) < len(utf8Mark) && !atEOF:
		return 0, 0, transform.ErrShortSrc
	case bytes.HasPrefix(src, []byte("\xff\xfe")):
		d.chosen, mark = fromUTF16{order: binary.LittleEndian}, 2
	case bytes.HasPrefix(src, []byte("\xfe\xff")):
		d.chosen, mark = fromUTF16{order: binary.BigEndian}, 2
	case bytes.HasPrefix(src, []byte(utf8Mark)):
		d.chosen, mark = transform.Nop, len(utf8Mark)
	default:
		d.chosen = transform.Nop
	}
	written, read, err = d.chosen.Transform(dst, src[mark:], atEOF)
	return written, mark + read, err
}

// fromUTF16 stands in for the decoder of golang.org/x/text, which cannot be kept from replacing.
type fromUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (f fromUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	const pairSize = 4
	for read < len(src) {
		if len(src)-read < pairSize && !atEOF {
			return written, read, transform.ErrShortSrc
		} else if len(dst)-written < utf8.UTFMax {
			return written, read, transform.ErrShortDst
		}
		r, size, ok := f.first(src[read:])
		if read += size; ok {
			written += utf8.EncodeRune(dst[written:], r)
		} else {
			dst[written] = malformed
			written++
		}
	}
	return written, read, nil
}

// first decodes the first character, and reports whether it is whole.
func (f fromUTF16) first(src []byte) (r rune, size int, ok bool) {
	if len(src) < 2 {
		return 0, 1, false
	}
	if r = rune(f.order.Uint16(src)); len(src) >= 4 {
		if pair := utf16.DecodeRune(r, rune(f.order.Uint16(src[2:]))); pair != utf8.RuneError {
			return pair, 4, true
		}
	}
	return r, 2, !utf16.IsSurrogate(r)
}
