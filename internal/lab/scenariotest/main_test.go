package scenariotest

import (
	"runtime/debug"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestMain(m *testing.M) {
	// A small scene holds little and drops a great deal. A thorough run has large ones too, many at once, and memory to save.
	if !labtest.IsThorough() {
		debug.SetGCPercent(400)
	}
	m.Run()
}
