package model

import (
	"fmt"
	"strings"
)

// A value is what an entry holds. Clients' writes are numbered from 1.
type value uint8

const (
	noValue   value = 0  // a new leader's first entry
	moveOrder value = 11 // vacates the first seat, and the next two values the others
	moveMark  value = 14 // follows a committed order, and is never sent to the leaver
	madeUp    value = 15 // written by no client
)

// An entry is a term in the high four bits and a value in the low four. Terms start at 1.
type entry uint8

func (e entry) term() uint8  { return uint8(e) >> 4 }
func (e entry) value() value { return value(e) & 15 }

// A point is a term in the high four bits and an index in the low four, so points compare as in Raft.
type point uint8

func (p point) term() uint8  { return uint8(p) >> 4 }
func (p point) index() uint8 { return uint8(p) & 15 }

// A raftLog is its entries, followed by zeros. Comparing entries stands for comparing running hashes.
type raftLog [6]entry

func (l raftLog) length() uint8 {
	var n uint8
	for int(n) < len(l) && l[n] != 0 {
		n++
	}
	return n
}

func (l raftLog) with(term uint8, v value) raftLog {
	l[l.length()] = entry(term<<4 | uint8(v))
	return l
}

func (l raftLog) upTo(index uint8) raftLog {
	clear(l[index:])
	return l
}

func (l raftLog) termAt(index uint8) uint8 {
	if index == 0 {
		return 0
	}
	return l[index-1].term()
}

func (l raftLog) pointAt(index uint8) point { return point(l.termAt(index)<<4 | index) }
func (l raftLog) last() point               { return l.pointAt(l.length()) }
func (l raftLog) extends(o raftLog) bool    { return l.shared(o) == o.length() }

// shared returns the length of the prefix that two logs have in common.
func (l raftLog) shared(o raftLog) uint8 {
	var n uint8
	for int(n) < len(l) && l[n] != 0 && l[n] == o[n] {
		n++
	}
	return n
}

func (l raftLog) has(v value) bool {
	for _, e := range l {
		if e != 0 && e.value() == v {
			return true
		}
	}
	return false
}

func orderFor(s seat) value { return moveOrder + value(s) }

// vacates returns the seat that a log's order names, or noSeat. A log has at most one order.
func (l raftLog) vacates() seat {
	for _, e := range l {
		if v := e.value(); v >= orderFor(firstSeat) && v <= orderFor(thirdSeat) {
			return seat(v - moveOrder)
		}
	}
	return noSeat
}

// through returns a log up to its first entry with a value, or an empty log if it has none.
func (l raftLog) through(v value) raftLog {
	for i, e := range l {
		if e != 0 && e.value() == v {
			return l.upTo(uint8(i) + 1)
		}
	}
	return raftLog{}
}

// records returns what a client can see of a log: its writes in order, without their terms.
// An order to move counts as a write.
func (l raftLog) records() raftLog {
	var seen raftLog
	for _, e := range l {
		if v := e.value(); v != noValue && v != moveMark {
			seen = seen.with(0, v)
		}
	}
	return seen
}

func (l raftLog) String() string {
	var words []string
	for _, e := range l[:l.length()] {
		word, named := map[value]string{noValue: "-", moveOrder: "move-A", moveOrder + 1: "move-B", moveOrder + 2: "move-R", moveMark: "mark", madeUp: "INVENTED"}[e.value()]
		if !named {
			word = fmt.Sprint("w", e.value())
		}
		if e.term() > 0 {
			word = fmt.Sprint(e.term(), ":", word)
		}
		words = append(words, word)
	}
	return "[" + strings.Join(words, " ") + "]"
}

func (p point) String() string { return fmt.Sprintf("(%d,%d)", p.term(), p.index()) }
