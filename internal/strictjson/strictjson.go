// Package strictjson decodes JSON that people write, and refuses what they and the standard decoder would read
// differently. That decoder takes the last of two fields with one name, and matches names in any case, so a firm
// could be led to sign terms other than those that it read. Every error names a line and a column. It does no I/O.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"quayside.example/ledgerwatch/internal/textfile"
)

// Bounds limit the elements of all of a file's lists and maps together, since
// an element can take far more memory than the bytes that stand for it.
type Bounds struct {
	Strings int // in lists of strings
	Others  int
}

// Decode decodes a file, as an editor saved it, into what v points to. Every field of its structs must have a json
// tag, and one that is also tagged strict:"required" must be given. Neither that nor one tagged strict:"nonnull" may be null.
// Elsewhere, null means the zero value.
func Decode(file []byte, v any, bounds Bounds) error {
	s := &scan{text: textfile.Decode(file), room: bounds}
	if err := s.checkSyntax(); err != nil { // which also bounds the depth
		return err
	}
	s.Decoder = json.NewDecoder(bytes.NewReader(s.text))
	if err := s.value(reflect.TypeOf(v), "the file", true); err != nil {
		return err
	}
	return json.Unmarshal(s.text, v)
}

// A scan compares a file with a type, before it is decoded.
type scan struct {
	*json.Decoder
	text []byte
	room Bounds // what is left of them
}

func (s *scan) errorAt(offset int, format string, args ...any) error {
	before := s.text[:offset]
	line, column := bytes.Count(before, []byte("\n")), utf8.RuneCount(before[bytes.LastIndexByte(before, '\n')+1:])
	return fmt.Errorf("line %d, column %d: %w", line+1, column+1, fmt.Errorf(format, args...))
}

func (s *scan) checkSyntax() error {
	for at := 0; at < len(s.text); {
		r, size := utf8.DecodeRune(s.text[at:])
		if r == utf8.RuneError && size == 1 || r == 0 {
			return s.errorAt(at, "this is not UTF-8 text, or a character is cut in half: save the file as UTF-8")
		}
		at += size
	}
	// Only the syntax can be at fault, as it is checked before the type is looked at.
	syntax, bad := errors.AsType[*json.SyntaxError](json.Unmarshal(s.text, new(struct{})))
	if !bad {
		return s.checkEscapes()
	}
	at := max(int(syntax.Offset)-1, 0)
	if r, size := utf8.DecodeRune(s.text[at:]); size > 1 { // the decoder would name its first byte
		return s.errorAt(at, "%#U does not belong here: use plain quotes and spaces", r)
	}
	return s.errorAt(at, "%w", syntax)
}

// checkEscapes refuses half of a surrogate pair, which the decoder would silently replace. The text must be valid JSON.
func (s *scan) checkEscapes() error {
	const size = len(`\u0000`)
	for rest := s.text; ; {
		at := bytes.IndexByte(rest, '\\')
		if at < 0 {
			return nil
		}
		rest = rest[at:]
		switch unit := escapedUnit(rest); {
		case !utf16.IsSurrogate(unit):
			rest = rest[len(`\\`):]
		case utf16.DecodeRune(unit, escapedUnit(rest[size:])) != utf8.RuneError:
			rest = rest[2*size:]
		default:
			return s.errorAt(len(s.text)-len(rest), "%s is half of a surrogate pair, and no character: give bytes that are not text in base64", rest[:size])
		}
	}
}

// escapedUnit returns the value of the \u escape with which valid JSON goes on, or 0 if it goes on otherwise.
func escapedUnit(text []byte) rune {
	digits, ok := bytes.CutPrefix(text, []byte(`\u`))
	if !ok {
		return 0
	}
	unit, _ := strconv.ParseUint(string(digits[:4]), 16, 16)
	return rune(unit)
}

// next returns the offset at which the next token starts.
func (s *scan) next() int {
	return len(s.text) - len(bytes.TrimLeft(s.text[s.InputOffset():], " \t\r\n,:"))
}

// value checks the next value, which errors call by that name, against a type.
func (s *scan) value(t reflect.Type, name string, required bool) error {
	if t.Kind() == reflect.Pointer {
		return s.value(t.Elem(), name, required)
	}
	at := s.next()
	switch first, kind := s.text[at], t.Kind(); {
	case t == reflect.TypeFor[json.RawMessage](): // whoever decodes that must check it
		return s.Decoder.Decode(new(json.RawMessage))
	case first == '{' && (kind == reflect.Struct || kind == reflect.Map):
		return s.object(t)
	case first == '[' && kind == reflect.Slice:
		return s.list(t.Elem(), name)
	case first == '{' || first == '[' || first == 'n' && required:
	default:
		err := s.Decoder.Decode(reflect.New(t).Interface())
		if err == nil {
			return nil
		}
		if _, mistyped := errors.AsType[*json.UnmarshalTypeError](err); !mistyped {
			return s.errorAt(at, "%w", err)
		}
	}
	return s.errorAt(at, "%s must be %s", name, describe(t))
}

func (s *scan) list(element reflect.Type, name string) error {
	room, name := &s.room.Others, "each element of "+name
	if element.Kind() == reflect.String {
		room = &s.room.Strings
	}
	_, required := fieldsOf(element)
	return s.each(func() error {
		if err := s.take(room); err != nil {
			return err
		}
		return s.value(element, name, len(required) > 0)
	})
}

func (s *scan) object(t reflect.Type) error {
	start, seen := s.next(), map[string]bool{}
	known, required := fieldsOf(t)
	err := s.each(func() error {
		at := s.next()
		token, err := s.Token()
		if err != nil {
			return err
		}
		field, _ := token.(string) // the syntax has been checked
		name := fmt.Sprintf("%.64q", field)
		if seen[field] {
			return s.errorAt(at, "field %s is repeated: write it once", name)
		}
		seen[field] = true
		if t.Kind() == reflect.Map {
			if err := s.take(&s.room.Others); err != nil {
				return err
			}
			return s.value(t.Elem(), name, false)
		}
		i := slices.Index(known, field)
		if i < 0 {
			return s.errorAt(at, "unknown field %s: the fields here are %s", name, strings.Join(known, ", "))
		}
		refusesNull := t.Field(i).Tag.Get("strict") != ""
		if strings.HasSuffix(t.Field(i).Tag.Get("json"), ",string") {
			return s.value(reflect.TypeFor[string](), name, refusesNull)
		}
		return s.value(t.Field(i).Type, name, refusesNull)
	})
	if err != nil {
		return err
	}
	for _, field := range required {
		if !seen[field] {
			return s.errorAt(start, "field %q is missing", field)
		}
	}
	return nil
}

// each reads a list's or an object's brackets, and calls read for each thing between them.
func (s *scan) each(read func() error) error {
	_, err := s.Token()
	for err == nil && s.More() {
		err = read()
	}
	if err == nil {
		_, err = s.Token()
	}
	return err
}

func (s *scan) take(room *int) error {
	if *room--; *room < 0 {
		return s.errorAt(s.next(), "the file has more parts than any of its kind can")
	}
	return nil
}

// fieldsOf returns the names of a struct's fields in order, and of those that are required.
func fieldsOf(t reflect.Type) (all, required []string) {
	if t.Kind() != reflect.Struct {
		return nil, nil
	}
	for field := range t.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		all = append(all, name)
		if field.Tag.Get("strict") == "required" {
			required = append(required, name)
		}
	}
	return all, required
}

// describe says how a value of a type is written.
func describe(t reflect.Type) string {
	_, isText := reflect.New(t).Interface().(interface{ UnmarshalText([]byte) error })
	switch kind := t.Kind(); {
	case isText || kind == reflect.String:
		return "text in double quotes"
	case kind == reflect.Slice:
		return "a list in [ ]"
	case kind == reflect.Struct || kind == reflect.Map:
		return "an object in { }"
	case kind == reflect.Bool:
		return "true or false"
	}
	return "a whole number in range, without quotes"
}
