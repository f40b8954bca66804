package store_test

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/trie"
)

func TestACopyThatHasRunIntoAMalformedRecordFillsAgain(t *testing.T) {
	knownbug.Open(t, "C1703", "the copy waits for an operator")
	p := newPlot(t)
	p.put(p.key, "1")
	p.fill(p.falsify(func(state []trie.Item) []trie.Item { return []trie.Item{{Key: state[1].Key, Value: []byte{0xff}}} }))
	p.put(p.key, "2")
	p.pass()
	sound := p.falsify(only())
	if p.fill(sound); p.honest.Ran() != sound.Point {
		t.Error("the copy waits for an operator")
	}
}
