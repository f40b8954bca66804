package strictjson_test

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/strictjson"
)

type part struct {
	Name string `json:"name" strict:"required"`
}

type whole struct {
	Count uint8             `json:"count,omitzero"`
	Host  netip.Addr        `json:"host"`
	Parts []part            `json:"parts"`
	Spare *part             `json:"spare"`
	Words []string          `json:"words"`
	Notes map[string]string `json:"notes"`
}

var bounds = strictjson.Bounds{Strings: 3, Others: 2}

func TestAGoodFileIsDecoded(t *testing.T) {
	var got whole
	err := strictjson.Decode([]byte("\ufeff{\r\n"+`"count": 7, "host": "::1", "parts": [{"name": ""}], "spare": null, "words": [",", ":"], "notes": {"A": "é"}}`), &got, bounds)
	if want := (whole{7, netip.IPv6Loopback(), []part{{}}, nil, []string{",", ":"}, map[string]string{"A": "é"}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v: %v", got, err)
	}
}

func TestErrorsGiveCauseAndPlace(t *testing.T) {
	for file, want := range map[string]string{
		"":                                   "line 1, column 1: unexpected end",
		"{\r\n \"count\": 1,\r\n}":           "line 3, column 1: invalid character '}'",
		"{}\n{}":                             "line 2, column 1: invalid character '{' after top-level value",
		"{\n“count”: 1}":                     "line 2, column 1: U+201C '“' does not belong",
		"{\"words\": [\"é\", \"\xe9\"]}":     "line 1, column 18: this is not UTF-8",
		"{\x00}\x00":                         "line 1, column 2: this is not UTF-8",
		"{\"count\": 1,\n  \"count\": 2}":    `line 2, column 3: field "count" is repeated`,
		`{"count": 1, "c\u006funt": 2}`:      `column 14: field "count" is repeated`,
		`{"notes": {"a": "", "a": ""}}`:      `column 21: field "a" is repeated`,
		`{"Count": 1}`:                       `column 2: unknown field "Count": the fields here are count, host,`,
		`{"count": 1, "spare": {"count":1}}`: `column 24: unknown field "count": the fields here are name`,
		`{"count": "1"}`:                     `column 11: "count" must be a whole number`,
		`{"count": 256}`:                     `column 11: "count" must be a whole number`,
		`{"host": "x"}`:                      `column 10: ParseAddr`,
		`{"host": 1}`:                        `column 10: "host" must be text`,
		`{"words": "a"}`:                     `column 11: "words" must be a list`,
		`{"words": [[]]}`:                    `column 12: each element of "words" must be text`,
		`{"parts": [{}]}`:                    `column 12: field "name" is missing`,
		`{"parts": [null]}`:                  `column 12: each element of "parts" must be an object`,
		`{"words": ["", "", "", ""]}`:        "column 24: the file has more parts",
		`{"notes": {"a":"","b":"","c":""}}`:  "more parts",
		`null`:                               "the file must be an object",
		strings.Repeat("[", 1<<20):           "exceeded max depth",
	} {
		if err := strictjson.Decode([]byte(file), new(whole), bounds); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %s", file, err, want)
		}
	}
}
