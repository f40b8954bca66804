package main

import (
	"testing"
)

func TestClearDeletesAPrefixInBatches(t *testing.T) {
	sh := gatewayShell(t)
	for i := range 130 {
		sh.ok("put job/%d v", i)
	}
	sh.ok("put kept v")
	sh.want(2, "clear", "give --prefix")
	sh.want(0, "clear --prefix job/", "Deleted 130 keys")
	if left := sh.want(0, "list", ""); left != "kept\n" {
		t.Errorf("these are left: %q", left)
	}
}

func TestAnImportSkipsLeases(t *testing.T) {
	sh := gatewayShell(t)
	sh.stdin = `{"key": "ledgerwatch:leases/f2/{leases.1}term/0000000000000001", "value": "60"}` + "\n" + `{"key": "k", "value": "1"}`
	sh.want(0, "import -", "Wrote 1 records")
}
