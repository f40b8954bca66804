package share_test

import (
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// H300. A call to etcd's API cannot wait, and these connections give nothing back.
func TestBusyNamelessConnectionsLeaveRoomForALargeCall(t *testing.T) {
	knownbug.Open(t, "H300", "has no room")
	synctest.Test(t, func(t *testing.T) {
		p := share.NewPool(100, 64*mib)
		for range 50 {
			c := admit(p, "")
			c.Begin()
			fill(c)
		}
		if time.Sleep(3 * time.Second); !take(admit(p, ""), mib) {
			t.Error("another program's value has no room")
		}
	})
}
