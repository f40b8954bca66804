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
