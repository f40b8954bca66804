package transfer_test

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// Each test runs a union or two in this process, and a union has about 500 files open.
// With a test for each core, a large machine would run out of them.
func TestMain(m *testing.M) {
	must(0, flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), 12))))
	m.Run()
}
