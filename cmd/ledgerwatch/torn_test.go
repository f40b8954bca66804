package main

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
)

// W2249
func TestTransactionsOfWhichTornIsUnsureAreCountedApart(t *testing.T) {
	one := []charter.Shard{0}
	r := tornReport{Checked: 9, Torn: []tornTxn{{Unsure: one}, {Unsure: one}, {Lost: one}}}
	if text := r.text(); !strings.Contains(text, ", 1 are torn") || !strings.Contains(text, "Of 2 others") {
		t.Error(text)
	}
}
