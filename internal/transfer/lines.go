package transfer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/transform"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/strictjson"
	"quayside.example/ledgerwatch/internal/textfile"
	"quayside.example/ledgerwatch/reference"
)

// A line is one line of a file of JSON lines. It gives a key its value, or says that it is deleted, or has only more of its
// history. A file that was exported begins with its origin, and then must have an end too, so that it cannot be cut unnoticed.
type line struct {
	Origin *export.Origin `json:"export,omitempty"`
	End    bool           `json:"end,omitempty"`

	KeyText    *string `json:"key,omitempty"`
	KeyBytes   []byte  `json:"key_base64,omitempty"`
	ValueText  *string `json:"value,omitempty"`
	ValueBytes []byte  `json:"value_base64,omitempty"`
	Deleted    bool    `json:"deleted,omitempty"`
	Leased     bool    `json:"leased,omitempty"` // the value had a lease, which no file carries along
	Past       *Past   `json:"history,omitempty"`
}

// maxLine has room for a value whose every byte is escaped, and for its history.
const maxLine = 8 * reference.MaxValue

func spell(b []byte) (text *string, other []byte) {
	v := gateway.SpellValue(b)
	return v.Text, v.Other
}

func (l *line) key() []byte    { return gateway.Value{Text: l.KeyText, Other: l.KeyBytes}.Bytes() }
func (l *line) value() []byte  { return gateway.Value{Text: l.ValueText, Other: l.ValueBytes}.Bytes() }
func (l *line) hasValue() bool { return l.ValueText != nil || l.ValueBytes != nil }

// check returns an error unless the line says one thing, and says it of one key that a union can hold.
func (l *line) check() error {
	isOfKey := l.KeyText != nil || l.KeyBytes != nil || l.hasValue() || l.Deleted || l.Leased || l.Past != nil
	switch {
	case l.Origin != nil && l.End, isOfKey && (l.Origin != nil || l.End):
		return errors.New(`"export" and "end" each need a line of their own`)
	case l.Origin != nil || l.End:
	case l.KeyText != nil && l.KeyBytes != nil, l.ValueText != nil && l.ValueBytes != nil:
		return errors.New("give the key and the value each as text or in base64, but not as both")
	case len(l.key()) == 0 || len(l.key()) > reference.MaxKey:
		return fmt.Errorf("the key has %d bytes, and must have 1 to %d", len(l.key()), reference.MaxKey)
	case len(l.value()) > reference.MaxValue:
		return fmt.Errorf("the value has %d bytes, and the limit is %d", len(l.value()), reference.MaxValue)
	case l.hasValue() && l.Deleted, !l.hasValue() && !l.Deleted && l.Past == nil:
		return errors.New(`give either "value" or "deleted": true`)
	}
	return nil
}

// takingLines returns a visitor that reads an export as lines, but for its first and last.
func takingLines(r *export.Reader, take func(*line) error) export.Visitor {
	return func(key []byte, row *export.Row, earlier *evidence.History) error {
		if l := lineOf(r.Union(), key, row, earlier.Versions); l != nil {
			return take(l)
		}
		return nil
	}
}

// lineOf returns that of a key's row, or only of some earlier versions. It is nil for what an export leaves out.
func lineOf(c *charter.Charter, key []byte, row *export.Row, versions []*reference.Version) *line {
	l := new(line)
	l.KeyText, l.KeyBytes = spell(key)
	if row != nil {
		versions, l.Deleted = slices.Concat([]*reference.Version{row.Version}, versions), row.Write.Op == reference.Delete
	}
	if row != nil && !l.Deleted {
		l.ValueText, l.ValueBytes = spell(row.Value.Data())
		l.Leased = session.LeaseIn(row.Value.Salt()) != 0
	}
	if !export.IsBookkeeping(key, uint32(len(l.value()))) {
		l.Past = &Past{Name: c.Name(), Union: c.Union().String()}
		for _, v := range versions {
			l.Past.Versions = append(l.Past.Versions, evidence.Show(c, v))
		}
	} else if row == nil || isBookmark(key) { // a bookmark speaks only of the union that it is in
		return nil
	}
	return l
}

// writeBetween writes the lines that each gives, between a file's first and last.
func writeBetween(w io.Writer, origin *export.Origin, each func(take func(*line) error) error) error {
	out := json.NewEncoder(w)
	out.SetEscapeHTML(false)
	if err := out.Encode(line{Origin: origin}); err != nil {
		return err
	}
	if err := each(func(l *line) error { return out.Encode(l) }); err != nil {
		return err
	}
	return out.Encode(line{End: true})
}

func parseLine(text []byte) (*line, error) {
	l := new(line)
	if err := strictjson.Decode(text, l, strictjson.Bounds{Others: evidence.MaxPage}); err != nil {
		reason := strings.TrimPrefix(err.Error(), "line 1, ")
		if !json.Valid(text) || !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
			reason += "; give one whole object on each line, with a line feed after it, and no list around them"
		}
		return nil, errors.New(reason)
	}
	return l, l.check()
}

// readLines gives the lines that are of keys, and returns the file's origin, which is zero if it has none.
func readLines(from io.Reader, take func(*line) error) (origin export.Origin, err error) {
	in := bufio.NewScanner(transform.NewReader(from, textfile.NewDecoder()))
	in.Buffer(nil, maxLine)
	var last *line
	number := 1
	for ; in.Scan(); number++ {
		if len(bytes.TrimSpace(in.Bytes())) == 0 {
			continue
		}
		l, err := parseLine(in.Bytes())
		switch {
		case err != nil:
		case last != nil && (last.End || l.Origin != nil):
			err = errors.New(`"export" must be the first line, and "end" the last`)
		case l.Origin != nil:
			origin, err = *l.Origin, checkOrigin(l.Origin)
		case !l.End:
			err = take(l)
		}
		if last = l; err != nil {
			return origin, fmt.Errorf("line %d: %w", number, err)
		}
	}
	switch {
	case in.Err() != nil:
		err = fmt.Errorf("line %d cannot be read, or has over %d bytes: %w", number, maxLine, in.Err())
	case last == nil:
		err = errors.New("it is empty")
	case origin.ID != "" && !last.End:
		err = errors.New(`it is cut short: its last line is not {"end":true}`)
	}
	return origin, err
}

var isHash = regexp.MustCompile(`^[0-9a-f]{64}$`).MatchString

func checkOrigin(o *export.Origin) error {
	if !isHash(o.ID) || !isHash(o.Union) || o.Since != "" && !isHash(o.Since) || len(o.Prefix) > export.MaxPrefix {
		return errors.New(`"export" is not as it was exported: restore that line, or remove it`)
	}
	return nil
}
