package pasted_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"mime/quotedprintable"
	"net/url"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/pasted"
)

// sample returns a file that has every byte, and ends in a newline of its own.
func sample(extra int) (file []byte, wellFormed func([]byte) error) {
	file = []byte("ledgerwatch evidence 2\n")
	for i := range 768 + extra {
		file = append(file, byte(i))
	}
	file = append(file, '\n')
	return file, func(b []byte) error {
		if len(b) != len(file) {
			return errors.New("damaged")
		}
		return nil
	}
}

func wrap(text string, width int, between string) string {
	return string(bytes.Join(slices.Collect(slices.Chunk([]byte(text), width)), []byte(between)))
}

func utf16(text string) string { return "\xff\xfe" + wrap(text, 1, "\x00") + "\x00" }

func TestEvidenceIsFoundHoweverItWasKept(t *testing.T) {
	for extra := range 3 { // each length of padding
		file, wellFormed := sample(extra)
		encoded := base64.StdEncoding.EncodeToString(file)
		var mailed strings.Builder
		w := quotedprintable.NewWriter(&mailed)
		w.Write([]byte(encoded))
		w.Close()
		for name, kept := range map[string]string{
			"as it is":              string(file),
			"with a newline":        string(file) + "\n",
			"with CRLF":             string(file) + "\r\n",
			"base64":                encoded,
			"for a URL":             base64.RawURLEncoding.EncodeToString(file),
			"by Notepad":            "\ufeff" + encoded + "\r\n",
			"by PowerShell":         utf16(encoded + "\r\n"),
			"by jq":                 `"` + encoded + "\"\n",
			"by a word processor":   "“" + wrap(encoded, 70, "\u200b") + "\u00a0”",
			"among headers":         "HTTP/1.1 200 OK\r\nLedgerwatch-Receipt: " + encoded + "\r\nContent-Length: 0\r\n\r\n",
			"in JSON":               `{"outcome":"ok","receipt":"` + strings.ReplaceAll(wrap(encoded, 76, `\r\n`), "/", `\/`) + `"}`,
			"escaped (W3123)":       `"` + strings.NewReplacer("+", `\u002B`, "/", `\u002f`, "=", `\u003D`).Replace(encoded) + `"`,
			"wrapped and indented":  "  " + wrap(encoded, 20, " \n\t"),
			"in a quoted letter":    "Dear auditor,\n> " + wrap(encoded, 72, "\r\n> ") + "\n>\n> Kind regards\n> -- \n> Acme",
			"in the source of mail": mailed.String(),
			"in Markdown":           "```\n" + encoded + "\n```\n",
		} {
			if got, err := pasted.Evidence([]byte(kept), wellFormed); err != nil || !bytes.Equal(got, file) {
				t.Errorf("%s: got %d bytes of %d, and %v", name, len(got), len(file), err)
			}
		}
	}
}

func TestWhatCannotBeReadIsRefusedWithItsCause(t *testing.T) {
	file, wellFormed := sample(0)
	encoded := base64.StdEncoding.EncodeToString(file)
	for kept, want := range map[string]string{
		strings.ReplaceAll(string(file), "\n", "\r\n"): "sent as text",
		utf16(string(file)):                            "sent as text",
		encoded + "\n" + encoded:                       "more than one",
		`["` + encoded + `","` + encoded + `"]`:        "more than one",
		"\n" + encoded[:100] + "…":                     "line 2: the base64 stops at '…'",
		url.QueryEscape(encoded):                       "line 1: the base64 stops at '%'",
	} {
		if _, err := pasted.Evidence([]byte(kept), wellFormed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", kept, err, want)
		}
	}
}

func TestDamageIsLeftForTheCallerToJudge(t *testing.T) {
	file, wellFormed := sample(0)
	for kept, want := range map[string]string{
		"":                    "",
		"a shopping list":     "a shopping list",
		string(file) + "\x00": string(file) + "\x00",
		base64.StdEncoding.EncodeToString(file[:100]) + "\n": string(file[:100]),
	} {
		if got, err := pasted.Evidence([]byte(kept), wellFormed); err != nil || string(got) != want {
			t.Errorf("%.40q: got %.40q, and %v", kept, got, err)
		}
	}
}
