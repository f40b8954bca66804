package store

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A stretch is a part of the line with no gap: the entries in (after, last]. It may have none.
type stretch struct {
	after, last reference.Point
	settled     mark
}

func (s *stretch) append(b []byte) []byte { return s.settled.append(s.last.Append(s.after.Append(b))) }

func (s *stretch) read(r *wire.Reader) {
	s.after.Read(r)
	s.last.Read(r)
	s.settled.read(r)
}

func (c *Copy) top() *stretch { return &c.line[len(c.line)-1] }

// locate returns the first stretch that ends at or above an index, and whether it has a point at that index.
func (c *Copy) locate(index uint64) (i int, found bool) {
	for i < len(c.line) && c.line[i].last.Index < index {
		i++
	}
	return i, i < len(c.line) && c.line[i].after.Index <= index
}

// Head returns the end of the line.
func (c *Copy) Head() reference.Point { return c.top().last }

// Floor returns the point after which the line has every entry.
func (c *Copy) Floor() reference.Point { return c.top().after }

// finalIndex returns the index through which the line is known to be final.
func (c *Copy) finalIndex() uint64 { return max(c.final.Index, c.skippedTo, c.stored.Index) }

// Fixed returns the point through which nothing can be set aside. That is beyond [Copy.Final] if the receipt that showed it is forgotten.
func (c *Copy) Fixed() reference.Point {
	p, _ := c.PointAt(c.finalIndex())
	return p
}

// Has reports whether a point is on the line, which the point before each stretch is too.
func (c *Copy) Has(p reference.Point) bool {
	own, ok := c.PointAt(p.Index)
	return ok && own == p
}

// PointAt returns the line's point at an index.
func (c *Copy) PointAt(index uint64) (reference.Point, bool) {
	switch i, found := c.locate(index); {
	case !found:
		return reference.Point{}, false
	case index == c.line[i].after.Index:
		return c.line[i].after, true
	case index == c.line[i].last.Index:
		return c.line[i].last, true
	}
	if e := c.recent.at(index); e != nil && c.hasEntry(index) {
		return e.Point, true
	}
	if hash, _, ok := c.entryHead(index); ok {
		return reference.Point{Index: index, Hash: hash}, true
	}
	return reference.Point{}, false
}

// Append adds the entry that follows the head, with its values. Nobody may change it afterwards.
func (c *Copy) Append(e *reference.Entry, note Note) {
	if c.require(e.Before() == c.Head(), "an entry follows the head") && c.writeEntry(e, note) {
		c.top().last = e.Point()
	}
	if e.Index%stateEvery == 1 {
		c.touch()
	}
}

// stateEvery bounds the entries that are appended without the copy's state being written. That row is as dear as an entry.
const stateEvery = 64

// loadAppended takes in the entries that were appended after the state was last written. No other entry has a row above the head.
func (c *Copy) loadAppended() {
	for b := c.get(rowEntry, c.Head().Index+1); b != nil; b = c.get(rowEntry, c.Head().Index+1) {
		row := c.decodeEntry(b)
		if row == nil || row.Before() != c.Head() {
			c.damaged("the end of the ledger")
			return
		}
		c.top().last, c.bytes = row.Point(), c.bytes+uint64(row.Size())
		for _, slot := range row.slots() {
			c.lastSlot = max(c.lastSlot, slot)
		}
	}
}

// Skip leaves a gap: the head and the floor become p, which is final and above the head. Entries that
// are not known to be final may not lead to p, so they are set aside.
func (c *Copy) Skip(p reference.Point) {
	if c.require(p.Index > c.finalIndex(), "a gap follows all that is final") {
		c.SetAside(c.finalIndex())
		c.KeepNewestFinal()
		c.line, c.skippedTo = append(c.line, stretch{after: p, last: p}), p.Index
		c.touch()
	}
}

// Gap returns the lowest gap at or after [Copy.Ran]. The entries in (after, to] are missing.
func (c *Copy) Gap() (after, to reference.Point, ok bool) {
	if i, _ := c.locate(c.ran.Index); i+1 < len(c.line) {
		return c.line[i].last, c.line[i+1].after, true
	}
	return after, to, false
}

// Insert adds the first entry that [Copy.Gap] lacks, which must be final.
func (c *Copy) Insert(e *reference.Entry) {
	after, to, ok := c.Gap()
	if !c.require(ok && e.Before() == after, "an inserted entry begins a gap") {
		return
	}
	closes := e.Index == to.Index
	if closes && e.Point() != to {
		c.diverge(errors.New("two final stretches of the ledger do not meet"))
		return
	}
	if !c.writeEntry(e, Note{}) {
		return
	}
	i, _ := c.locate(after.Index)
	lower, upper := &c.line[i], c.line[i+1]
	lower.last = e.Point()
	c.touch()
	if closes {
		lower.last = upper.last
		c.raiseMark(lower, upper.settled)
		c.line = slices.Delete(c.line, i+1, i+2)
	}
}

// SetAside takes the entries after an index off the line, and undoes their effects, so [Copy.Ran] may fall
// back to a checkpoint. [Copy.Find] still has them until truncation passes them. What is final stays.
func (c *Copy) SetAside(after uint64) {
	if !c.require(after >= c.final.Index, "no settled entry is set aside") {
		return
	}
	head, ok := c.PointAt(max(after, c.finalIndex()))
	if !ok || head == c.Head() {
		return
	}
	for index := head.Index + 1; index <= c.Head().Index; index++ {
		c.moveAside(index)
	}
	c.top().last = head
	c.touch()
	if c.ran.Index > head.Index {
		c.undoAfter(head.Index)
	}
}

// join puts a final point on the line, and reports whether that agrees with all that is final already.
func (c *Copy) join(p reference.Point) bool {
	switch i, found := c.locate(p.Index); {
	case c.Has(p):
	case p.Index > c.finalIndex():
		c.Skip(p)
	case found:
		return false
	default:
		c.line = slices.Insert(c.line, i, stretch{after: p, last: p})
	}
	return true
}
