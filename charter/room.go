package charter

import (
	"bytes"
	"errors"
	"slices"
)

// A charter's file keeps every amendment, and its readers refuse one beyond [MaxFile] or fileBounds. These ration the room.
const (
	reservedPart = 8  // one part in so many is kept for recoveries and successions
	mostPart     = 16 // any other amendment may take one part in so many of the rest, so that smaller ones can follow
)

var errNoRoom = errors.New("the charter's file keeps every amendment, and has too little room left for this one: " +
	"make it smaller, as with fewer access rules, or export the records and import them into a new union")

// A bulk is what a file takes of its readers' limits.
type bulk struct{ bytes, elements int }

// bulkOf errs on the large side.
func bulkOf(d *Draft) bulk {
	file := d.Encode()
	b := bulk{len(file), bytes.Count(file, []byte("{")) + len(d.Signatures)}
	for _, a := range d.Amendments {
		b.elements += len(a.Signatures)
	}
	return b
}

// CheckRoom returns an error if the next amendment would leave the charter's file unreadable, or too little room in it for later ones.
// The council does not check this, so firms must before they sign.
func (c *Charter) CheckRoom(next *Amendment) error {
	own, need := bulkOf(&Draft{Amendments: []Amendment{*next}}), bulkOf(c.Draft())
	need.bytes, need.elements = need.bytes+4*MaxDecision, need.elements+MaxFirms // its decision and signatures, in hexadecimal
	times := 1
	if next.Succession == nil && !slices.ContainsFunc(next.Changes, func(ch Change) bool { return ch.Kind == Recover }) {
		times, need = mostPart, bulk{need.bytes + MaxFile/reservedPart, need.elements + fileBounds.Others/reservedPart}
	}
	if need.bytes+times*own.bytes > MaxFile || need.elements+times*own.elements > fileBounds.Others {
		return errNoRoom
	}
	return nil
}
