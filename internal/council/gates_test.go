package council

import (
	"sync"
	"sync/atomic"
	"testing"

	"quayside.example/ledgerwatch/charter"
)

func TestAFirmsServersHoldUpOnlyEachOther(t *testing.T) {
	var g gates
	var servers sync.WaitGroup
	var inside atomic.Int32
	entered, release := make(chan struct{}, 100), make(chan struct{})
	for range cap(entered) {
		servers.Go(func() {
			g.pass(&charter.Member{Role: charter.Server}, func() {
				if inside.Add(1) > 1 {
					t.Error("two servers of one firm are let in at once")
				}
				entered <- struct{}{}
				<-release
				inside.Add(-1)
			})
		})
	}
	<-entered
	for _, other := range []charter.Member{{Role: charter.Councillor}, {Role: charter.Client}, {Role: charter.Server, Firm: 1}} {
		g.pass(&other, func() {}) // which never returns if it waits for them
	}
	close(release)
	servers.Wait()
}
