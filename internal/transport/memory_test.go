package transport

import (
	"encoding/binary"
	"fmt"
	"net"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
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
