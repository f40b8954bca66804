package scenariotest

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // a scene holds little, and drops a great deal
	m.Run()
}
