package model

import (
	"math/bits"
	"slices"
	"strings"
)

// A ledger is a sequence of distinct inputs, each written as a letter. The requests x and y write the
// one key, and r reads it. The amendment that begins the second era is e, and z is a write that names that era.
// The same number stands for the ledger, for its hash and for its last entry. A longer ledger has a higher number.
type ledger uint8

// To hold the empty ledger is to hold the shard's first records.
const empty ledger = 0

const maxLedgers = 16

// A set holds ledgers, or their last entries.
type set uint16

func only(l ledger) set { return 1 << l }

func (s set) has(l ledger) bool { return s&only(l) != 0 }

func (s set) covers(other set) bool { return other&^s == 0 }

func (s set) shortest() ledger { return ledger(bits.TrailingZeros16(uint16(s))) }

func (s set) each(yield func(ledger) bool) {
	for s != 0 && yield(s.shortest()) {
		s &= s - 1
	}
}

// A tree has all the ledgers of a scenario, and how they are related.
type tree struct {
	all      set
	text     []string
	parent   [maxLedgers]ledger
	version  [maxLedgers]ledger // the prefix that ends with the newest write
	toSync   [maxLedgers]ledger // the prefix that ends with the newest entry that needs a sync
	prefixes [maxLedgers]set    // itself included
	forks    [maxLedgers]set    // neither a prefix nor an extension
	rivals   [maxLedgers]set    // another hash at the same index
	era      [maxLedgers]uint8
	revision [maxLedgers]int // of the newest write
}

func newTree(inputs string, depth int, off *rule) *tree {
	t := &tree{text: []string{""}}
	for i := 0; i < len(t.text) && len(t.text[i]) < depth; i++ {
		for _, input := range inputs {
			if applies(input, t.text[i], off) {
				t.text = append(t.text, t.text[i]+string(input))
			}
		}
	}
	if len(t.text) > maxLedgers {
		panic("a scenario has too many ledgers")
	}
	for l := range ledger(len(t.text)) {
		t.relate(l)
	}
	return t
}

// applies reports whether an input has an effect after others. A refusal changes nothing, so the model leaves it out.
func applies(input rune, after string, off *rule) bool {
	inNewEra := strings.ContainsAny(after, "ez")
	switch {
	case strings.ContainsRune(after, input):
		return false
	case input == 'r':
		return true
	case input == 'z':
		return inNewEra || off == eraEntry
	case input == 'e':
		return !inNewEra
	}
	return !inNewEra || off == requestEra
}

func (t *tree) relate(l ledger) {
	text := t.text[l]
	find := func(text string) ledger { return ledger(slices.Index(t.text, text)) }
	t.all |= only(l)
	t.parent[l] = find(text[:max(len(text)-1, 0)])
	t.version[l] = find(strings.TrimRight(text, "re"))
	t.toSync[l] = find(strings.TrimRight(text, "r"))
	if strings.ContainsAny(text, "ez") {
		t.era[l] = 1
	}
	for _, input := range t.text[t.version[l]] {
		switch input {
		case 'e': // it sets the clock above all that the first era has reached
			t.revision[l] = maxLedgers
		case 'x', 'y', 'z':
			t.revision[l]++
		}
	}
	for i, other := range t.text {
		switch m := ledger(i); {
		case strings.HasPrefix(text, other):
			t.prefixes[l] |= only(m)
		case len(other) == len(text):
			t.rivals[l] |= only(m)
			t.forks[l] |= only(m)
		case !strings.HasPrefix(other, text):
			t.forks[l] |= only(m)
		}
	}
}

// extends reports whether a ledger has another as a prefix, or is the same.
func (t *tree) extends(l, prefix ledger) bool { return t.prefixes[l].has(prefix) }

// beyond returns the entries of a ledger that another lacks.
func (t *tree) beyond(l, other ledger) set { return t.prefixes[l] &^ t.prefixes[other] }

func (t *tree) index(l ledger) int { return len(t.text[l]) }

func (t *tree) isRead(l ledger) bool { return t.toSync[l] != l }

func (t *tree) isWrite(l ledger) bool { return l != empty && t.version[l] == l }

func (t *tree) lastInput(l ledger) byte { return t.text[l][len(t.text[l])-1] }
