package share_test

import (
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestLeakedConnectionsGoBeforeOneInUse(t *testing.T) {
	knownbug.Open(t, "H2105", "was closed")
	synctest.Test(t, func(t *testing.T) {
		p := share.NewPool(128, mib)
		used := admit(p, "")
		used.Begin()
		used.End()
		time.Sleep(time.Second)
		for range 300 {
			admit(p, "")
		}
		if isClosed(used) {
			t.Error("a connection in use was closed for those that never made a call")
		}
	})
}

func TestBusyNamelessConnectionsLeaveRoomForALargeCall(t *testing.T) {
	knownbug.Open(t, "H300", "has no room")
	synctest.Test(t, func(t *testing.T) {
		p := share.NewPool(100, 64*mib)
		for range 50 {
			c := admit(p, "")
			c.Begin()
			fill(c)
		}
		if time.Sleep(3 * time.Second); !admit(p, "").Take(mib) {
			t.Error("another program's value has no room")
		}
	})
}
