package share_test

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

const mib = 1 << 20

type socket struct {
	net.Conn
	closed bool
}

func (s *socket) Close() error {
	s.closed = true
	return nil
}

func admit(p *share.Pool, name string) *share.Conn {
	c := p.Admit(new(socket))
	if name != "" {
		c.Identify(name)
	}
	time.Sleep(time.Millisecond) // of the bubble's time, so that no two are of one age
	return c
}

func isClosed(c *share.Conn) bool { return c.Conn.(*socket).closed }

func take(c *share.Conn, bytes int) bool { return new(c.Claim()).Grow(bytes) }

// fill takes all that a connection can get, in ever smaller pieces.
func fill(c *share.Conn) (held int) {
	for piece := mib; piece > 0; piece /= 2 {
		for take(c, piece) {
			held += piece
		}
	}
	return held
}

func TestTheCallerWithTheMostConnectionsLosesOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := share.NewPool(8, mib)
		modest, working := admit(p, "modest"), admit(p, "leaky")
		working.Begin()
		for range 100 {
			admit(p, "leaky")
		}
		if u := p.Usage(); isClosed(modest) || isClosed(working) || u.Connections != 8 || u.Evicted != 94 {
			t.Errorf("closed: the modest one %v, the working one %v; %+v", isClosed(modest), isClosed(working), u)
		}
	})
}

func TestOneCallerGetsHalfOverAnyNumberOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, held := share.NewPool(100, 64*mib), 0
		for range 16 {
			held += fill(admit(p, "greedy"))
		}
		if other := fill(admit(p, "other")); held < 32*mib || held > 33*mib || other < 15*mib {
			t.Errorf("of 64 MiB one caller got %d bytes, and the next %d", held, other)
		}
	})
}

func TestNamelessConnectionsCannotKeepOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := share.NewPool(100, 64*mib)
		working := admit(p, "")
		working.Begin()
		fill(working)
		for range 50 {
			fill(admit(p, ""))
		}
		other := admit(p, "")
		if !take(other, share.CallBytes+1024) || take(other, mib) {
			t.Fatal("in a full pool a small call must have room, and a large one none")
		}
		time.Sleep(3 * time.Second)
		if !take(other, mib) || isClosed(working) {
			t.Error("the connections that stalled must make room, and no other")
		}
	})
}

func TestHangingUpFreesNothingUntilTheCallsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := share.NewPool(8, 8*mib)
		c := admit(p, "")
		c.Begin()
		claim := c.Claim()
		claim.Grow(4 * mib)
		c.Close()
		during := p.Usage().FreeBytes
		c.End()
		claim.Release()
		if after := p.Usage(); during != 4*mib || after.FreeBytes != 8*mib || after.Connections != 0 {
			t.Errorf("%d bytes were free during the call, and then: %+v", during, after)
		}
	})
}

func afterCalls(p *share.Pool, calls int) *share.Conn {
	c := admit(p, "")
	for range calls {
		c.Begin()
		c.End()
	}
	return c
}

// H2105. One that has made no call yet is a newcomer.
func TestLeakedConnectionsGoBeforeOneInUse(t *testing.T) {
	for _, calls := range []struct{ used, leaked int }{{1, 0}, {5, 0}, {5, 1}, {0, 1}, {0, 5}} {
		synctest.Test(t, func(t *testing.T) {
			p := share.NewPool(128, mib)
			used := afterCalls(p, calls.used)
			time.Sleep(time.Second)
			for range 300 {
				afterCalls(p, calls.leaked)
			}
			if isClosed(used) {
				t.Errorf("a connection with %d calls was closed for those with %d", calls.used, calls.leaked)
			}
		})
	}
}

// H300. One program's connections want four times the pool, and each asks again as soon as it can.
func TestALargeCallGetsItsTurnAmongBusyNamelessConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, end := share.NewPool(1000, 64*mib), time.Now().Add(10*time.Second)
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 256 {
			c := admit(p, "")
			c.Begin()
			flood.Go(func() {
				for time.Now().Before(end) {
					claim := c.Claim()
					claim.GrowInTurn(mib)
					time.Sleep(200 * time.Millisecond)
					claim.Release()
				}
			})
		}
		for other := new(admit(p, "").Claim()); time.Now().Before(end); other.Release() {
			if time.Sleep(333 * time.Millisecond); !other.GrowInTurn(mib) {
				t.Fatal("another program's value has no room")
			}
		}
	})
}
