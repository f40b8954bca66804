package textfile_test

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/transform"

	"quayside.example/ledgerwatch/internal/textfile"
)

func TestDecode(t *testing.T) {
	for file, want := range map[string]string{
		"":                                 "",
		"a":                                "a",
		"a€\r\n":                           "a€\r\n",
		"\xef\xbb\xbfa€":                   "a€",
		"\xff\xfea\x00\xac\x20":            "a€",
		"\xfe\xff\x00a\x20\xac":            "a€",
		"\xff\xfea\x00b":                   "a\xff",
		"\xff\xfe\x3d\xd8\x00\xde":         "😀",
		"\xff\xfe\xfd\xff":                 "\ufffd",
		"\xff\xfe\x3d\xd8a\x00":            "\xffa",
		"\xff\xfea\x00\x3d\xd8":            "a\xff",
		"\xfe\xff\xde\x00\xd8\x3d\xde\x00": "\xff😀",
		"\xef\xbb\xbfa\x80":                "a\x80",
		"\xff\xfe":                         "",
		"binary \x00\xff\xfe\x80":          "binary \x00\xff\xfe\x80",
	} {
		if got := string(textfile.Decode([]byte(file))); got != want {
			t.Errorf("%q is read as %q, want %q", file, got, want)
		}
		stream := transform.NewReader(iotest.OneByteReader(strings.NewReader(file)), textfile.NewDecoder())
		if got, err := io.ReadAll(stream); err != nil || string(got) != want {
			t.Errorf("%q is streamed as %q (%v), want %q", file, got, err, want)
		}
	}
}
