// Package pasted recovers an evidence file from the forms in which people keep one. It does no I/O.
//
// A receipt reaches its holder in base64, in a header or in JSON, and then goes through editors,
// shells and mail. None of that may make a genuine one look forged. Every evidence file begins
// with the same words, so its base64 can be found in any text. Nothing here is trusted:
// whatever it finds must still pass every check of its signatures.
package pasted

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"quayside.example/ledgerwatch/internal/textfile"
)

// title begins every evidence file. Its length is a multiple of three, so its base64 does not depend on what follows.
const title = "ledgerwatch evidence "

// Growth is how many times larger than the evidence a file may be. Wrapped base64 in UTF-16 comes to nearly three.
const Growth = 3

// maxEnds is how many places are tried as the end of the evidence. It bounds the work on a large file.
const maxEnds = 64

var (
	// encodedTitle matches the title in base64, even across a line break.
	encodedTitle = regexp.MustCompile(strings.Join(strings.Split(base64.StdEncoding.EncodeToString([]byte(title)), ""), `\W*`))
	crlfTitle    = regexp.MustCompile(`^` + title + `\d+\r`)
	// jsonEscape matches a character of ASCII, as some encoders of JSON write the signs of base64.
	jsonEscape = regexp.MustCompile(`\\u00[0-7][[:xdigit:]]`)
	// otherTitle begins the binary files that are no evidence, but whose records may hold receipts.
	otherTitle = regexp.MustCompile(`^ledgerwatch (export|imported history) \d+\n`)

	errSavedAsText = errors.New("this is binary evidence that was saved or sent as text, which has changed its bytes: get it again as it was, or in base64")
	errSeveral     = errors.New("there is more than one receipt or other piece of evidence here: give each in a file of its own")
)

// Evidence returns the evidence in a file. That is the file itself, or its base64 anywhere in a text.
// wellFormed says why some bytes are not exactly one evidence file, and so shows where the evidence ends.
//
// An error means that the evidence could not be read, and not that it is invalid.
// What is no evidence at all, or is damaged within, is returned for the caller to refuse.
func Evidence(file []byte, wellFormed func([]byte) error) ([]byte, error) {
	if bytes.HasPrefix(file, []byte(title)) && !crlfTitle.Match(file) {
		return withoutFinalNewline(file, wellFormed), nil
	}
	text := string(textfile.Decode(file))
	if strings.HasPrefix(text, title) {
		return nil, errSavedAsText
	}
	if otherTitle.MatchString(text) {
		return file, nil
	}
	text = jsonEscape.ReplaceAllStringFunc(text, func(escape string) string {
		plain, _ := strconv.Unquote(`"` + escape + `"`) // the pattern matches only valid ones
		return plain
	})
	if at := encodedTitle.FindStringIndex(text); at != nil {
		return decode(text, at[0], wellFormed)
	}
	return file, nil
}

// withoutFinalNewline drops the line ending that an editor adds to a file.
func withoutFinalNewline(file []byte, wellFormed func([]byte) error) []byte {
	for _, ending := range []string{"\n", "\r\n"} {
		if shorter, ok := bytes.CutSuffix(file, []byte(ending)); ok && wellFormed(file) != nil && wellFormed(shorter) == nil {
			return shorter
		}
	}
	return file
}

// decode returns the evidence whose base64 begins at an offset of a text.
func decode(text string, start int, wellFormed func([]byte) error) ([]byte, error) {
	decoded, ends, stop := scan(text, start)
	// Words that follow the evidence look like more base64, so it ends at the last place that makes it whole.
	slices.Reverse(ends)
	whole := slices.IndexFunc(ends, func(e end) bool { return wellFormed(decoded[:e.size]) == nil })
	chosen := ends[max(whole, 0)]
	if encodedTitle.MatchString(text[chosen.offset:]) {
		return nil, errSeveral
	}
	found := decoded[:chosen.size]
	next, _ := utf8.DecodeRuneInString(text[stop:])
	if brokenOff := stop < len(text) && next != '"' && next != '\''; brokenOff && whole < 0 {
		return nil, fmt.Errorf("line %d: the base64 stops at %q, and what comes before cannot be read (%w): check the charter, or copy the evidence again with nothing else",
			1+strings.Count(text[:stop], "\n"), next, wellFormed(found))
	}
	return found, nil
}

// An end is where a stretch of base64 ends in a text, and how many bytes are encoded up to there.
type end struct{ offset, size int }

// scan decodes base64 of either alphabet, across gaps, until some other character stops it. It returns the last few ends.
func scan(text string, start int) (decoded []byte, ends []end, stop int) {
	var digits []byte
	rest := text[start:]
	for {
		after := strings.TrimLeftFunc(rest, isDigit)
		if len(after) == len(rest) {
			break
		}
		digits = append(digits, standardAlphabet.Replace(rest[:len(rest)-len(after)])...)
		ends = append(ends[max(0, len(ends)+1-maxEnds):], end{len(text) - len(after), base64.RawStdEncoding.DecodedLen(len(digits))})
		rest = skipGap(after)
	}
	for len(digits)%4 != 0 {
		digits = append(digits, 'A')
	}
	decoded, _ = base64.StdEncoding.AppendDecode(nil, digits) // these are whole groups of digits
	return decoded, ends, len(text) - len(rest)
}

var standardAlphabet = strings.NewReplacer("-", "+", "_", "/")

// skipGap skips padding, and what wrapping, quoting in a reply or escaping in a string puts within base64.
func skipGap(text string) string {
	var previous rune
	return strings.TrimLeftFunc(text, func(r rune) bool {
		escaped := previous == '\\' && (r == 'n' || r == 'r')
		previous = r
		return escaped || strings.ContainsRune(` =>\`, r) || !unicode.IsPrint(r)
	})
}

func isDigit(r rune) bool {
	return r < utf8.RuneSelf && (unicode.IsLetter(r) || unicode.IsDigit(r) || strings.ContainsRune("+/-_", r))
}
