package loopback_test

import (
	"testing"

	"quayside.example/ledgerwatch/internal/loopback"
)

func TestOnlyThisMachine(t *testing.T) {
	for address, want := range map[string]bool{"127.0.0.1:80": true, "[::1]:80": true, "localhost:80": true, ":80": false, "0.0.0.0:80": false, "192.0.2.1:80": false, "": false} {
		if _, err := loopback.Resolve(address); (err == nil) != want || loopback.IsHost(address) != want {
			t.Errorf("%q: Resolve gives %v, and IsHost %v", address, err, loopback.IsHost(address))
		}
	}
}
