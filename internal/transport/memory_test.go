package transport

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// The rogue's servers ask for much, and read none of it.
func TestOneFirmsServersShareWhatMayWaitForThem(t *testing.T) {
	deaf := must(net.Listen("tcp", "127.0.0.1:0"))
	defer deaf.Close()
	u := newUnion(t)
	u.charter, u.keys = chartertest.New(4, 120, 1, 1, func(d *charter.Draft) {
		for i := range d.Servers {
			d.Servers[i].Address = fmt.Sprint("127.0.0.1:", 1+i)
		}
	})
	u.timing.handshake *= 1000
	var rogues []charter.ID
	for _, id := range u.charter.Servers() {
		if u.charter.Member(id).Firm == u.charter.Member(s2).Firm {
			rogues = append(rogues, id)
			u.route(id, deaf.Addr().String())
		}
	}
	u.route(s3, deaf.Addr().String())
	victim, frame, waiting := u.start(s1), make([]byte, 1<<20), 0
	for _, id := range rogues[1:] {
		for lane := range lanes {
			for victim.Send(Peer{Member: id}, lane, frame, Tally{}) {
				waiting += len(frame)
			}
		}
	}
	if waiting > maxHeld {
		t.Errorf("%d MiB wait for one firm", waiting>>20)
	}
	// The firm may be honest, and only some of its machines have stalled.
	if !victim.Send(Peer{Member: rogues[0]}, Fast, frame[:64<<10], Tally{}) || !victim.Send(Peer{Member: s3}, Fast, frame, Tally{}) {
		t.Error("a server that has nothing waiting is sent nothing")
	}
}

// A server holds a firm's frames back by not returning from Receive, and a client may have hundreds of connections.
func TestLargeFramesThatAreHeldBackTakeBoundedMemory(t *testing.T) {
	const conns = 2 * maxHeld / MaxFrame
	u, free, ended := newUnion(t), make(chan struct{}), make(chan int, conns)
	defer close(free)
	server := u.start(s1, func(c *Config) {
		c.Receive = func(_ Peer, _ Lane, frame []byte) { ended <- len(frame); <-free }
		c.Closed = func(Peer) { ended <- 0 }
	})
	client, held := u.start(c1), 0
	frame := append(binary.AppendUvarint(nil, MaxFrame), make([]byte, MaxFrame)...)
	for range conns {
		_, _ = client.dial(t, server).Write(frame)
		held += next(t, ended)
	}
	if held == 0 || held > maxHeld {
		t.Errorf("one client has a server hold %d MiB", held>>20)
	}
}

// beginLargeFrames has a client announce so many of the largest frames, each on a connection of its own, and send no more.
func beginLargeFrames(t *testing.T, client, server *node, frames int) {
	for range frames {
		_, _ = client.dial(t, server).Write(binary.AppendUvarint(nil, MaxFrame))
	}
}

func TestOneFirmsAccountsFollowTheLimitOnMemory(t *testing.T) {
	const memory, conns = 1 << 30, maxHeld / MaxFrame
	u := newUnion(t)
	server := u.start(s1, func(c *Config) { c.MemoryBytes = memory })
	beginLargeFrames(t, u.start(c1), server, conns)
	for range conns - memory/accountsPart/MaxFrame {
		next(t, server.closed)
	}
	small := u.start(s2, func(c *Config) { c.MemoryBytes = 64 << 20 })
	u.start(s3).Send(Peer{Member: s2}, Bulk, make([]byte, MaxFrame), Tally{})
	if next(t, small.got); !small.Send(Peer{Member: s3}, Bulk, make([]byte, MaxFrame), Tally{}) {
		t.Error("a server with little memory cannot send the largest frame")
	}
}

// A thief has filled its firm's account with frames that it never finishes. Then the key is revoked, and it tries again.
func TestRevokedKeyKeepsNothingOfItsFirmsAccounts(t *testing.T) {
	const conns = maxHeld / MaxFrame
	u := newUnion(t)
	var amended atomic.Pointer[charter.Charter]
	amended.Store(u.charter)
	server := u.start(s1, func(c *Config) {
		c.Amended = amended.Load
		c.PutOut = func(id charter.ID) bool { return amended.Load().Member(id).Standing == charter.Revoked }
	})
	thief, stolen := u.start(c1), u.charter.Member(c1)
	firms := &server.accountsOf(stolen).receiving
	beginLargeFrames(t, thief, server, conns)
	eventually(t, "the firm's account to be full", func() bool { return firms.held.Load() == maxHeld })
	amended.Store(chartertest.Amended(u.charter, charter.Change{Kind: charter.RevokeClient, Name: stolen.Name}))
	eventually(t, "the firm to have its account back", func() bool { return firms.held.Load() == 0 })
	beginLargeFrames(t, thief, server, conns)
	eventually(t, "the thief to have filled an account", func() bool { return server.accountsOf(stolen).receiving.held.Load() == maxHeld })
	if held := firms.held.Load(); held != 0 {
		t.Errorf("a revoked key holds %d MiB of its firm's account", held>>20)
	}
}

// A frame that is not large is in no account, and one client may have hundreds of connections, each with such a frame.
func TestBugSmallFramesOfManyConnectionsAreInNoAccount(t *testing.T) {
	knownbug.Open(t, "H18", "which is more than its firm's account")
	const memory = 512 << 20
	u, free, arrived := newUnion(t), make(chan struct{}), make(chan int, maxClientConns)
	defer close(free)
	server := u.start(s1, func(c *Config) {
		c.MemoryBytes = memory
		c.Receive = func(_ Peer, _ Lane, frame []byte) { arrived <- len(frame); <-free }
		c.Closed = func(Peer) { arrived <- 0 }
	})
	client, held := u.start(c1), 0
	frame := append(binary.AppendUvarint(nil, firstStep), make([]byte, firstStep)...)
	for range maxClientConns {
		_, _ = client.dial(t, server).Write(frame)
		held += next(t, arrived)
	}
	if held > minHeld {
		t.Errorf("one client has a server hold %d MiB, which is more than its firm's account", held>>20)
	}
}
