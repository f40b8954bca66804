package charter

import (
	"maps"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/wire"
)

// extras are the fields that were added after the first encoding was released, as lists of texts by name:
//
//	list of (name, list of texts), in the order of the names
//
// A field that is not used is left out, and so is an empty list of them. So whatever uses none keeps its bytes and its hash.
type extras map[string][]string

// extrasFollow ends the first text of a change or rule that is followed by extras. No valid kind or prefix contains it.
const extrasFollow = "\x00"

// with adds a field, unless all its texts are empty.
func (x extras) with(name string, texts ...string) extras {
	if !slices.ContainsFunc(texts, func(text string) bool { return text != "" }) {
		return x
	}
	if x == nil {
		x = extras{}
	}
	x[name] = texts
	return x
}

// announce returns the first text of an encoding, as it is written.
func (x extras) announce(first string) string {
	if len(x) == 0 {
		return first
	}
	return first + extrasFollow
}

func (x extras) append(b []byte) []byte {
	if len(x) == 0 {
		return b
	}
	return wire.AppendList(b, slices.Sorted(maps.Keys(x)), func(name *string, b []byte) []byte { return appendTexts(appendText(name, b), x[*name]) })
}

// readExtras reads those that the first text has announced, and gives that its own value back. They must have known names.
func readExtras(r *wire.Reader, first *string, known ...string) (x extras) {
	var areAnnounced bool
	if *first, areAnnounced = strings.CutSuffix(*first, extrasFollow); !areAnnounced {
		return nil
	}
	count, last := r.Count(len(known)), ""
	for range count {
		var name string
		if readText(&name, r); name <= last || !slices.Contains(known, name) {
			r.Fail("a field that is unknown, or out of order")
		}
		x, last = x.with(name, readTexts(r)...), name
	}
	if count == 0 || len(x) != count {
		r.Fail("an empty field")
	}
	return x
}

// text returns a field that has one text, or "" if it is left out.
func (x extras) text(r *wire.Reader, name string) string {
	if len(x[name]) > 1 {
		r.Fail("a list in place of a text")
	}
	return strings.Join(x[name], "")
}
