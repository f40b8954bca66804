package labtest

import (
	"os"
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
)

// IsThorough reports whether the simulated tests play all their seeds, which takes half an hour of one core.
// It is off by default, since Go stops a package's tests after ten minutes, and `go test ./...` must suit two cores.
// CI sets LEDGERWATCH_THOROUGH=1, and so should whoever changes a server or a client (journal/tests-on-two-cores.md).
// A known bug may show under only one seed, so its test plays all.
func IsThorough() bool {
	return os.Getenv("LEDGERWATCH_THOROUGH") == "1" || os.Getenv("LEDGERWATCH_LONG") == "1" || os.Getenv(knownbug.Variable) != ""
}

// Seeds returns how many of its seeds a simulated test plays: all if the run [IsThorough], and otherwise a sixth, rounded up.
func Seeds[N int | uint64](all N) N {
	if IsThorough() {
		return all
	}
	return (all + 5) / 6
}

// Thorough skips a simulated test of which even one seed is slow, unless the run [IsThorough].
func Thorough(t testing.TB) {
	t.Helper()
	if !IsThorough() {
		t.Skip("set LEDGERWATCH_THOROUGH=1 to run this")
	}
}
