//go:build linux

package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"
)

// sweepAll sweeps until the test ends, taking the frames that want accepts.
func (n *node) sweepAll(t *testing.T, want func([]byte) bool) (sweeps, taken *atomic.Int64) {
	sweeps, taken = new(atomic.Int64), new(atomic.Int64)
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		defer n.sweeper.End()
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			var heard []arrival
			n.sweeper.Sweep(everyPeer, func(from Peer, frame []byte) bool {
				if !want(frame) {
					return false
				}
				heard = append(heard, arrival{from, Fast, frame})
				return true
			}, func() {
				for _, a := range heard {
					n.got <- a
				}
			})
			if taken.Add(int64(len(heard))); sweeps.Add(1)%100 == 0 {
				n.sweeper.End()
			}
		}
	}()
	return sweeps, taken
}

func TestSweptFramesKeepTheirOrder(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, u := rand.New(rand.NewPCG(seed, 0)), newUnion(t)
	server := u.start(s1)
	_, taken := server.sweepAll(t, func(frame []byte) bool { return len(frame)%7 != 0 })
	conn := u.start(c1).dial(t, server)
	for round := 0; round < 100 || taken.Load() < 100; round++ {
		var frames [][]byte
		var stream []byte
		for range 1 + random.IntN(4) {
			frame := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(1<<random.IntN(21)))
			frames, stream = append(frames, frame), append(binary.AppendUvarint(stream, uint64(len(frame))), frame...)
		}
		// A sweep may find any part of a frame, or of its length.
		cut := random.IntN(min(len(stream), 1<<random.IntN(20)))
		must(conn.Write(stream[:cut]))
		time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
		must(conn.Write(stream[cut:]))
		for i, want := range frames {
			if got := next(t, server.got).frame; !bytes.Equal(got, want) {
				t.Fatalf("round %d, frame %d: got %d bytes for %d", round, i, len(got), len(want))
			}
		}
	}
	must(0, conn.Close())
	next(t, server.closed)
}

// A bad record makes TLS send an alert, which would wait behind a write that is stuck.
func TestASweepNeverWaitsForAPeer(t *testing.T) {
	u := newUnion(t)
	u.timing.stall = 2 * patience
	server := u.start(s1)
	sweeps, taken := server.sweepAll(t, func([]byte) bool { return true })
	conn := u.start(c1).dial(t, server)
	var peer Peer
	eventually(t, "a frame to be swept", func() bool {
		must(conn.Write([]byte{0}))
		peer = next(t, server.got).from
		return taken.Load() > 0
	})
	server.Send(peer, Fast, make([]byte, MaxFrame), Tally{}) // never read
	for range 20 {
		must(conn.Write([]byte{0}))
		next(t, server.got)
	}
	must(conn.NetConn().Write(append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...)))
	since := sweeps.Load()
	eventually(t, "more sweeps", func() bool { return sweeps.Load() > since+50 })
}

func TestFramesBehindOneThatIsNotTakenWaitForNoFurtherSweep(t *testing.T) {
	u := newUnion(t)
	server := u.start(s1)
	sweeper := server.sweeper
	defer sweeper.End()
	conn := u.start(c1).dial(t, server)
	offered := 0
	sweep := func() { sweeper.Sweep(everyPeer, func(Peer, []byte) bool { offered++; return false }, func() {}) }
	sweep()
	const frames = 200
	for i := range frames {
		must(conn.Write([]byte{1, byte(i)}))
	}
	came := 0
	eventually(t, "all the frames", func() bool {
		for sweep(); len(server.got) > 0; came++ {
			if got := (<-server.got).frame[0]; got != byte(came) {
				t.Fatalf("frame %d came in place of %d", got, came)
			}
		}
		return came == frames
	})
	if offered > frames/2 {
		t.Errorf("%d frames took %d sweeps", frames, offered)
	}
}

func everyPeer(Peer) bool { return true }

// lentTo returns a connection to a server that its sweeps read.
func lentTo(t *testing.T, server, client *node) (conn *tls.Conn, sweep func() (heard int)) {
	t.Cleanup(server.sweeper.End)
	conn, taken := client.dial(t, server), 0
	sweep = func() (heard int) {
		hears := func(Peer) bool { heard++; return true }
		server.sweeper.Sweep(hears, func(Peer, []byte) bool { taken++; return true }, func() {})
		return heard
	}
	eventually(t, "a frame to be swept", func() bool {
		before := taken
		must(conn.Write([]byte{0}))
		eventually(t, "the frame", func() bool { sweep(); return taken > before || len(server.got) > 0 })
		for len(server.got) > 0 {
			<-server.got
		}
		return taken > 0
	})
	return conn, sweep
}

func TestSweepsPassOverIdleConnectionsAndKeepThem(t *testing.T) {
	u := newUnion(t)
	server := u.start(s1)
	conn, sweep := lentTo(t, server, u.start(c1))
	for range 1000 {
		if sweep() != 0 {
			t.Fatal("a sweep looked at a connection on which nothing had come")
		}
	}
	must(conn.Write([]byte{0}))
	eventually(t, "a sweep to find the next frame", func() bool { return sweep() == 1 })
}

func TestASweepGivesBackAnIdleConnectionThatThisEndCloses(t *testing.T) {
	u := newUnion(t)
	server := u.start(s1)
	_, sweep := lentTo(t, server, u.start(c1))
	server.inbound.caller(c1).endStanding()
	eventually(t, "its end", func() bool { sweep(); return len(server.closed) > 0 })
}
