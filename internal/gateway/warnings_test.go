package gateway_test

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
)

// H3442.
func TestTheStatusWarnsOfEachDiskThatCanTakeNoSeat(t *testing.T) {
	said := strings.Join(gateway.DiskWarnings([]client.ServerStatus{
		{Name: "small", Reachable: true, DiskFree: 12 << 20, DiskSize: 400 << 20},
		{Name: "large", Reachable: true, DiskFree: 900 << 20, DiskSize: 1 << 40},
		{Name: "roomy", Reachable: true, DiskFree: 2 << 30, DiskSize: 1 << 40},
		{Name: "unknown", Reachable: true},
	}), "\n")
	if !strings.Contains(said, ": small has 12 MiB free, large has 900 MiB free. ") {
		t.Errorf("the warning is %q", said)
	}
}
