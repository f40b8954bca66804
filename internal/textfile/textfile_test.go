package textfile_test

import (
	"testing"

	"quayside.example/ledgerwatch/internal/textfile"
)

func TestDecode(t *testing.T) {
	for file, want := range map[string]string{
		"":                        "",
		"a":                       "a",
		"a€\r\n":                  "a€\r\n",
		"\xef\xbb\xbfa€":          "a€",
		"\xff\xfea\x00\xac\x20":   "a€",
		"\xfe\xff\x00a\x20\xac":   "a€",
		"\xff\xfea\x00b":          "a\ufffd",
		"\xff\xfe":                "",
		"binary \x00\xff\xfe\x80": "binary \x00\xff\xfe\x80",
	} {
		if got := string(textfile.Decode([]byte(file))); got != want {
			t.Errorf("%q is read as %q, want %q", file, got, want)
		}
	}
}
