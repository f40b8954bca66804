package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/program/programtest"
)

// TestVectors shows that the program writes these files, and judges them. This keeps them from being written afresh
// in another format, so that evidence which was once saved verifies for ever.
func TestEvidenceOfTheFirstRulesIsKept(t *testing.T) {
	const kept = `charter-firms-changed.json charter-moved.json fork-moved.evidence deviation.evidence receipt.evidence history.evidence
		challenge-audit.evidence challenge-message.evidence loss.evidence logged.answer releases.answer segment.answer`
	var sample []byte
	for name := range strings.FieldsSeq(kept) {
		sample = append(sample, must(os.ReadFile(filepath.Join(vectorsDir, name)))...)
	}
	programtest.Pin(t, "evidence", charter.FirstRules, sample)
}
