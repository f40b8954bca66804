package transport

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/charter/chartertest"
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

// Each firm's servers and clients leave as much unread as they may.
func TestAccountsOfAllFirmsFitTheLimitOnMemory(t *testing.T) {
	const memory, firms = 384 << 20, 8
	union, _ := chartertest.New(firms, firms, firms, 1)
	server := &Transport{cfg: Config{Charter: union, MemoryBytes: memory}}
	waiting := 0
	for _, id := range slices.Concat(union.Servers()[1:], union.Clients()) {
		for server.accountsOf(union.Member(id)).sending.reserve(1 << 20) {
			waiting += 1 << 20
		}
	}
	if waiting > memory {
		t.Errorf("%d MiB may wait to be sent, with %d MiB of memory", waiting>>20, memory>>20)
	}
}

// fill takes all that an account can have, in the largest pieces first.
func fill(a *account) int {
	for piece := MaxFrame; piece >= 1<<10; piece /= 2 {
		for a.reserve(piece) {
		}
	}
	return int(a.held.Load())
}

// Firm after firm has its servers and its clients take all that they can, of each kind. The last firm then asks.
func TestFirmsThatFillTheirAccountsLeaveRoomForAnother(t *testing.T) {
	const firms = 8
	union, _ := chartertest.New(firms, firms, firms, 1)
	for _, memory := range []int{384 << 20, 1 << 30, 16 << 30} {
		for name, kind := range map[string]func(*accounts) *account{
			"sending":     func(a *accounts) *account { return &a.sending },
			"receiving":   func(a *accounts) *account { return &a.receiving },
			"connections": func(a *accounts) *account { return &a.connections },
		} {
			server, sum := &Transport{cfg: Config{Charter: union, MemoryBytes: memory}}, 0
			of := func(id charter.ID) *account { return kind(server.accountsOf(union.Member(id))) }
			last := of(union.Servers()[firms-1])
			for i, left := range [firms - 1]int{MaxFrame + frameOverhead, 8 << 20, ownHeld, ownHeld, ownHeld, ownHeld, ownHeld} {
				sum += fill(of(union.Servers()[i])) + fill(of(union.Clients()[i]))
				if !last.reserve(left) {
					t.Fatalf("%s, with %d MiB: %d firms have left no room for %d KiB", name, memory>>20, i+1, left>>10)
				}
				last.refund(left)
			}
			if most := max(memory/4, poolAccounts*minHeld) + 2*firms*ownHeld; sum > most {
				t.Errorf("%s, with %d MiB: all firms hold %d MiB, which is over %d", name, memory>>20, sum>>20, most>>20)
			}
		}
	}
}

// Machines of other firms have stalled in the largest frames, and nothing else of those firms comes to make them give way.
func TestStalledFirmsDoNotCutOffAnotherForGood(t *testing.T) {
	u := newUnion(t)
	u.timing.stall = 200 * time.Millisecond
	server := u.start(s1, func(c *Config) { c.MemoryBytes = 384 << 20 })
	for _, id := range []charter.ID{c1, c2, s2} {
		beginLargeFrames(t, u.start(id), server, 1)
	}
	eventually(t, "the pool to be full", func() bool { return server.pools.receiving.held.Load() == 3*MaxFrame })
	sender, largest := u.start(s3), make([]byte, MaxFrame)
	eventually(t, "the largest frame to pass", func() bool {
		sender.Send(Peer{Member: s1}, Bulk, largest, Tally{})
		time.Sleep(20 * time.Millisecond)
		return len(server.got) > 0
	})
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

// A frame that is not large is in no account of its own, and one client may make hundreds of connections, each with such a frame.
func TestBugSmallFramesOfManyConnectionsAreInNoAccount(t *testing.T) {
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

// Some of a firm's machines hold all that it may, and stall. One more must get through.
func TestStalledMachinesDoNotCutOffTheirFirmForGood(t *testing.T) {
	for name, stall := range map[string]func(client, server *node) (*account, int){
		"with every connection": func(client, server *node) (*account, int) {
			for range minHeld / connBytes {
				must(client.dial(t, server).Write([]byte{1}))
			}
			return &server.accountsOf(client.self).connections, minHeld / connBytes * connBytes
		},
		"in a large frame": func(client, server *node) (*account, int) {
			beginLargeFrames(t, client, server, 1)
			return &server.accountsOf(client.self).receiving, MaxFrame
		},
	} {
		u := newUnion(t)
		u.timing.stall = 200 * time.Millisecond
		server, client := u.start(s1, func(c *Config) { c.MemoryBytes = 64 << 20 }), u.start(c1)
		firms, full := stall(client, server)
		eventually(t, "the account to be full", func() bool { return firms.held.Load() == int64(full) })
		eventually(t, "a frame past machines that have stalled "+name, func() bool {
			client.Send(Peer{Member: s1}, Fast, make([]byte, 4*firstStep), Tally{})
			time.Sleep(20 * time.Millisecond)
			return len(server.got) > 0
		})
	}
}

func TestConnectionThatIsHeardGivesWayToNoNewcomer(t *testing.T) {
	u := newUnion(t)
	u.timing.stall = time.Hour
	server, client := u.start(s1, func(c *Config) { c.MemoryBytes = 64 << 20 }), u.start(c1)
	var conns []net.Conn
	speak := func(c net.Conn) { must(c.Write([]byte{0})); next(t, server.got) }
	for i := range minHeld / connBytes {
		conns = append(conns, client.dial(t, server))
		speak(conns[i])
	}
	hangsUp(t, client.dial(t, server), []byte{0})
	for _, c := range append(conns, u.start(c2).dial(t, server)) { // the last is another firm's
		speak(c)
	}
}

func memoryInUse() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc + m.StackInuse)
}

// Each connection has a frame held back and another read ahead, and takes no reply. Both ends are counted.
func TestConnectionHoldsNoMoreThanItIsChargedFor(t *testing.T) {
	const conns = 16
	u, free, arrived := newUnion(t), make(chan struct{}), make(chan Peer, 2*conns)
	defer close(free)
	u.timing.stall = time.Hour
	server := u.start(s1, func(c *Config) {
		c.Receive = func(from Peer, _ Lane, frame []byte) { arrived <- from; <-free; runtime.KeepAlive(frame) }
	})
	client, frames := u.start(c1), slices.Repeat(append(binary.AppendUvarint(nil, firstStep), make([]byte, firstStep)...), 2)
	before := memoryInUse()
	for range conns {
		c := client.dial(t, server)
		go func() { _, _ = c.Write(frames) }()
		from := next(t, arrived)
		for range 32 { // more than the kernel takes
			server.Send(from, Fast, frames, Tally{})
		}
	}
	each := (memoryInUse()-before)/conns + ownQueued // here the replies share their bytes
	if t.Logf("a connection holds %d KiB", each>>10); each > connBytes {
		t.Errorf("and is charged for %d", connBytes>>10)
	}
}

// TLS keeps what has come of a certificate until it has all, and a thousand strangers may be in mid-handshake.
func TestHugeCertificateIsNotRead(t *testing.T) {
	u := newUnion(t)
	server, client := u.start(s1), u.start(c1)
	hangsUp(t, client.dial(t, server, func(c *tls.Config) {
		template := must(x509.ParseCertificate(c.Certificates[0].Certificate[0]))
		template.ExtraExtensions = []pkix.Extension{{Id: []int{1, 2, 3}, Value: make([]byte, 200<<10)}}
		c.Certificates[0].Certificate = [][]byte{must(x509.CreateCertificate(nil, template, template, template.PublicKey, c.Certificates[0].PrivateKey))}
	}), []byte{0, 0xff, 0xff, 0xff, 0x7f})
	if len(server.got) > 0 {
		t.Error("the server has read all of the certificate")
	}
}
