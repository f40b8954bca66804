package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/keys"
)

const (
	s1, s2, s3, c1, c2 charter.ID = 1, 2, 3, 5, 6

	patience = time.Minute
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t testing.TB, what string, cond func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !cond(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

// A union's servers listen on any free port, and find each other by routes.
type union struct {
	testing.TB
	charter *charter.Charter
	keys    []*keys.Private
	timing  timing
	routes  string
	where   map[charter.ID]string
}

func newUnion(t testing.TB) *union {
	u := &union{TB: t, timing: defaultTiming, routes: filepath.Join(t.TempDir(), "routes"), where: map[charter.ID]string{}}
	u.charter, u.keys = chartertest.New(4, 4, 2, 1, func(d *charter.Draft) {
		for i := range d.Servers {
			d.Servers[i].Address = fmt.Sprint("127.0.0.1:", 1+i) // where nothing listens
		}
	})
	must(0, os.WriteFile(u.routes, []byte("\ufeff{}"), 0o600))
	return u
}

func (u *union) route(id charter.ID, address string) {
	u.where[id] = address
	var lines []string
	for id, address := range u.where {
		lines = append(lines, fmt.Sprintf("%q: %q", u.charter.Member(id).Name, address))
	}
	if err := os.WriteFile(u.routes, []byte("{"+strings.Join(lines, ",")+"}"), 0o600); err != nil {
		u.Fatal(err)
	}
}

type arrival struct {
	from  Peer
	lane  Lane
	frame []byte
}

type node struct {
	*Transport
	got    chan arrival
	closed chan Peer
}

func (u *union) start(id charter.ID, edit ...func(*Config)) *node {
	n := &node{got: make(chan arrival, 1<<14), closed: make(chan Peer, 1<<14)}
	cfg := Config{
		Charter: u.charter, Key: u.keys[id], Listen: "127.0.0.1:0", Routes: u.routes,
		Receive: func(from Peer, lane Lane, frame []byte) { n.got <- arrival{from, lane, frame} },
		Closed:  func(p Peer) { n.closed <- p },
	}
	for _, e := range edit {
		e(&cfg)
	}
	n.Transport = must(open(cfg, u.timing))
	u.Cleanup(func() { _ = n.Close() })
	if n.Addr() != nil {
		u.route(id, n.Addr().String())
	}
	return n
}

func (n *node) say(to charter.ID, lane Lane, text string) bool {
	return n.Send(Peer{Member: to}, lane, []byte(text), Tally{})
}

// reaches repeats a frame until it arrives.
func (u *union) reaches(from, to *node, text string) {
	u.Helper()
	eventually(u, text, func() bool {
		from.say(to.self.ID, Fast, text)
		for len(to.got) > 0 {
			if string((<-to.got).frame) == text {
				return true
			}
		}
		return false
	})
}

// dial connects as n would, and leaves the bytes to the test.
func (n *node) dial(t testing.TB, to *node, edit ...func(*tls.Config)) *tls.Conn {
	config := n.tlsConfig(n.protocols()[:1], to.self)
	for _, e := range edit {
		e(config)
	}
	return tls.Client(dial(t, to), config)
}

func dial(t testing.TB, to *node) net.Conn {
	c := must(net.Dial("tcp", to.Addr().String()))
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func hangsUp(t testing.TB, c net.Conn, after []byte) {
	t.Helper()
	_ = c.SetDeadline(time.Now().Add(patience))
	_, _ = c.Write(after)
	if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection stayed open")
	}
}

func TestFramesArriveInOrderAndAreCounted(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	noise := make([]byte, MaxFrame+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)

	u := newUnion(t)
	b := u.start(s2)
	a := u.start(s1)
	sizes := []int{0, 1, 127, 128, recordSize, firstStep, firstStep + 1, 4 * firstStep, MaxFrame}
	for range 2000 {
		sizes = append(sizes, random.IntN(1<<random.IntN(16)))
	}
	var want Tally
	var frames [][]byte
	for _, size := range sizes {
		frame := noise[random.IntN(len(noise)-size):][:size]
		tally := Tally{Data: 1, Commitment: 2, Audit: 3 + uint64(size), Ping: 1}
		if !a.Send(Peer{Member: s2}, Bulk, frame, tally) {
			t.Fatal("dropped")
		}
		tally.Audit += uint64(len(binary.AppendUvarint(nil, uint64(size))))
		want.Add(tally)
		frames = append(frames, frame)
	}
	for i, frame := range frames {
		if got := next(t, b.got); got.from != (Peer{Member: s1}) || got.lane != Bulk || !bytes.Equal(got.frame, frame) {
			t.Fatalf("frame %d: %d bytes from %v on lane %d", i, len(got.frame), got.from, got.lane)
		}
	}
	if a.Sent() != want || b.Sent() != (Tally{}) {
		t.Errorf("sent %v and %v, want %v and nothing", a.Sent(), b.Sent(), want)
	}
	if a.Send(Peer{Member: s2}, Fast, noise, Tally{}) || a.say(0, Fast, "") || a.say(c1, Fast, "") || a.say(99, Fast, "") || a.say(s2, lanes, "") {
		t.Error("took a frame that cannot be sent")
	}
	if _ = a.Close(); a.say(s2, Bulk, "") || a.say(s3, Fast, "") {
		t.Error("took a frame after Close")
	}
}

// The receiver reads nothing until all is sent, which is far more than the kernel holds.
func TestBurstsKeepTheirOrderAndNeverWait(t *testing.T) {
	u := newUnion(t)
	u.timing.stall = patience
	got := make(chan []byte)
	u.start(s2, func(cfg *Config) {
		cfg.Receive = func(_ Peer, _ Lane, frame []byte) {
			select {
			case got <- frame:
			case <-t.Context().Done():
			}
		}
	})
	a := u.start(s1)
	a.say(s2, Fast, "connected")
	next(t, got)
	numbered := func(i int) []byte { return bytes.Repeat([]byte{byte(i), byte(i >> 8)}, 1+i*7919%(20<<10)) }
	const frames = 2000
	var burst Burst
	for i := range frames {
		if !a.Add(&burst, Peer{Member: s2}, Fast, numbered(i), Tally{}) {
			t.Fatal("dropped")
		}
		if i%3 != 0 {
			burst.Flush()
		}
	}
	burst.Flush()
	for i := range frames {
		if !bytes.Equal(next(t, got), numbered(i)) {
			t.Fatalf("frame %d is wrong", i)
		}
	}
}

type countedWrites struct {
	net.Conn
	writes, bytes int
}

func (c *countedWrites) Write(p []byte) (int, error) {
	c.writes++
	c.bytes += len(p)
	return c.Conn.Write(p)
}

func TestABatchIsOneWriteOfFullRecords(t *testing.T) {
	u := newUnion(t)
	server, client := u.start(s1), u.start(c1)
	raw := &countedWrites{Conn: dial(t, server)}
	c := &conn{t: client.Transport, socket: &socket{Conn: raw, stall: patience}}
	c.tls = tls.Client(c.socket, client.tlsConfig(client.protocols(), nil))
	if err := c.tls.Handshake(); err != nil {
		t.Fatal(err)
	}
	raw.writes, raw.bytes = 0, 0
	if err := c.writeBatch(slices.Repeat([]outgoing{{make([]byte, 200), Tally{Data: 200}}}, 1000)); err != nil {
		t.Fatal(err)
	}
	const perRecord = 5 + 1 + 16 // header, type and tag
	counted := int(client.Sent().Total())
	if want := counted + perRecord*(counted/recordSize+1); raw.writes != 1 || raw.bytes != want {
		t.Errorf("%d writes of %d bytes in all, want 1 of %d", raw.writes, raw.bytes, want)
	}
}

func TestClientsSharingAKeyGetTheirOwnAnswers(t *testing.T) {
	u := newUnion(t)
	server := u.start(s1)
	clients := []*node{u.start(c1), u.start(c1)}
	var peers []Peer
	for lane, c := range clients {
		c.say(s1, Lane(lane), "")
		peers = append(peers, next(t, server.got).from)
	}
	for lane, c := range clients {
		server.Send(peers[lane], Fast, []byte{byte(lane)}, Tally{})
		if got := next(t, c.got); got.from != (Peer{Member: s1}) || got.lane != Lane(lane) || got.frame[0] != byte(lane) {
			t.Errorf("client %d got %v", lane, got)
		}
	}
	if server.Send(Peer{c2, peers[0].Conn}, Fast, nil, Tally{}) {
		t.Error("sent to one client on another's connection")
	}
	_ = clients[0].Close()
	if got := next(t, server.closed); got != peers[0] || server.Send(got, Fast, nil, Tally{}) {
		t.Errorf("closed %v, or it still takes frames", got)
	}
}

func TestRestartOfThePeer(t *testing.T) {
	u := newUnion(t)
	b := u.start(s2)
	a, client := u.start(s1), u.start(c1)
	u.reaches(a, b, "server")
	u.reaches(client, b, "client")
	_ = b.Close()
	if got := next(t, client.closed); got != (Peer{Member: s2}) {
		t.Fatalf("closed %v", got)
	}
	before := client.Sent()
	client.say(s2, Fast, "lost with the dial")
	eventually(t, "the frame to be dropped", func() bool { return client.link(s2, Fast).queue.account.held.Load() == 0 })
	if next(t, client.closed); client.Sent() != before {
		t.Error("counted a frame that was never written")
	}
	b = u.start(s2, func(c *Config) { c.Listen = b.Addr().String() })
	u.reaches(a, b, "server again")
	u.reaches(client, b, "client again")
}

func TestOpenRefuses(t *testing.T) {
	u := newUnion(t)
	cfg := u.start(s1).cfg
	cfg.Listen = u.where[s1]
	if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), "stop whatever uses that port") {
		t.Errorf("a port in use: %v", err)
	}
	must(0, os.WriteFile(u.routes+".bad", []byte("s1: here"), 0o600))
	for _, cfg.Routes = range []string{u.routes + ".bad", u.routes + ".missing"} {
		if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), "cannot read the routes") {
			t.Errorf("%s: %v", cfg.Routes, err)
		}
	}
	cfg.Key = chartertest.Key("f1")
	if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), "no member") {
		t.Errorf("a firm's key: %v", err)
	}
}

func TestBuildsThatCannotWorkTogetherAreRefusedAndKnown(t *testing.T) {
	for name, edit := range map[string]func(*program.Build){
		"a later protocol": func(b *program.Build) { b.OldestProtocol, b.Protocol = program.Protocol+1, program.Protocol+1 },
		"earlier rules":    func(b *program.Build) { b.Rules = charter.FirstRules - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			u, odd := newUnion(t), program.This()
			edit(&odd)
			server, other := u.start(s1), u.start(s2, func(c *Config) { c.Build = odd })
			eventually(t, "each to know the other's build", func() bool {
				server.Send(Peer{Member: s2}, Fast, []byte("to the odd one"), Tally{})
				other.Send(Peer{Member: s1}, Fast, []byte("from the odd one"), Tally{})
				theirs, _ := server.BuildOf(s2)
				ours, _ := other.BuildOf(s1)
				return theirs == odd && ours == program.This()
			})
			u.start(s3).Send(Peer{Member: s1}, Fast, []byte("from an equal"), Tally{})
			if got := next(t, server.got); got.from.Member != s3 || len(other.got) > 0 {
				t.Errorf("%q has arrived", got.frame)
			}
		})
	}
}

func TestOnlyMembersGetIn(t *testing.T) {
	u := newUnion(t)
	server, client := u.start(s1), u.start(c1)
	stranger := must(certificate(chartertest.Key("stranger"), program.This()))
	for name, edit := range map[string]func(*tls.Config){
		"stranger":       func(c *tls.Config) { c.Certificates[0] = stranger },
		"borrowed name":  func(c *tls.Config) { c.Certificates[0].PrivateKey = stranger.PrivateKey },
		"no certificate": func(c *tls.Config) { c.Certificates = nil },
		"no union":       func(c *tls.Config) { c.NextProtos, c.VerifyConnection = nil, nil },
		"old TLS":        func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		t.Run(name, func(t *testing.T) { hangsUp(t, client.dial(t, server, edit), []byte{1, 'x'}) })
	}
	hangsUp(t, dial(t, server), []byte("GET / HTTP/1.1\r\n\r\n"))

	foreign := u.start(c1, func(c *Config) { c.Charter, _ = chartertest.New(4, 4, 2, 2) })
	foreign.say(s1, Fast, "the same keys in another union")
	next(t, foreign.closed)

	u.route(s2, u.where[s1])
	misled := u.start(c2)
	misled.say(s2, Fast, "meant for s2")
	next(t, misled.closed)

	client.say(s1, Fast, "member")
	if got := next(t, server.got); string(got.frame) != "member" || len(server.closed) != 0 {
		t.Errorf("let in %q, or reported a stranger's leaving", got.frame)
	}
}

func TestBadLengths(t *testing.T) {
	u := newUnion(t)
	server, client := u.start(s1), u.start(c1)
	hangsUp(t, client.dial(t, server), binary.AppendUvarint(nil, MaxFrame+1))
	hangsUp(t, client.dial(t, server), bytes.Repeat([]byte{0xff}, 11))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c := &conn{account: new(account), in: bufio.NewReader(strings.NewReader("a few bytes"))}
	_, err := c.largeFrame(MaxFrame)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > MaxFrame/16 || c.account.held.Load() != 0 {
		t.Errorf("a claimed length cost %d bytes; error %v", spent, err)
	}
}

func TestSilentStrangers(t *testing.T) {
	u := newUnion(t)
	u.timing.handshake = time.Hour
	server := u.start(s1)
	oldest := dial(t, server)
	for range maxHandshakes {
		dial(t, server)
	}
	hangsUp(t, oldest, nil)
	u.reaches(u.start(c1), server, "a member")

	u.timing.handshake = 50 * time.Millisecond
	hangsUp(t, dial(t, u.start(s2)), nil)
}

func TestSilentServer(t *testing.T) {
	u := newUnion(t)
	u.timing.handshake = 50 * time.Millisecond
	hole := must(net.Listen("tcp", "127.0.0.1:0"))
	defer hole.Close()
	u.route(s1, hole.Addr().String())
	client := u.start(c1)
	client.say(s1, Fast, "")
	next(t, client.closed)
}

func TestConnectionsPerMember(t *testing.T) {
	u := newUnion(t)
	server, client, other := u.start(s1), u.start(c1), u.start(s2)
	admit := func(from *node) net.Conn {
		c := from.dial(t, server)
		must(c.Write([]byte{0}))
		next(t, server.got)
		return c
	}
	for range maxClientConns {
		admit(client)
	}
	hangsUp(t, client.dial(t, server), []byte{0})
	admit(u.start(c2))

	old := admit(other)
	admit(other)
	hangsUp(t, old, nil)
}

func TestStalledLane(t *testing.T) {
	u := newUnion(t)
	u.timing.stall = time.Hour
	free, fast := make(chan struct{}), make(chan struct{}, 1)
	defer close(free)
	u.start(s2, func(c *Config) {
		c.Receive = func(_ Peer, lane Lane, _ []byte) {
			if lane == Bulk {
				<-free
			}
			signal(fast)
		}
	})
	a := u.start(s1)
	frame := make([]byte, 1<<20)
	for taken := 0; a.Send(Peer{Member: s2}, Bulk, frame, Tally{}); taken += len(frame) {
		if taken > 2*maxQueued { // the kernel holds some too
			t.Fatal("the queue has no bound")
		}
	}
	a.say(s2, Fast, "overtakes")
	next(t, fast)
}

func TestStalledConnectionIsDropped(t *testing.T) {
	u := newUnion(t)
	u.timing.stall = 200 * time.Millisecond
	server := u.start(s1)
	must(u.start(c1).dial(t, server).Write([]byte{0}))
	deaf := next(t, server.got).from
	server.Send(deaf, Fast, make([]byte, MaxFrame), Tally{})
	if got := next(t, server.closed); got != deaf || server.accountsOf(u.charter.Member(c1)).sending.held.Load() != 0 {
		t.Errorf("closed %v, or its memory is still held", got)
	}
}

func TestIdleBulkIsClosedAndRedialled(t *testing.T) {
	u := newUnion(t)
	u.timing.bulkIdle = 200 * time.Millisecond
	server := u.start(s1)
	client := u.start(c1)
	for range 2 {
		client.say(s1, Bulk, "")
		from := next(t, server.got).from
		eventually(t, "the connection to close", func() bool {
			_, open := server.inbound.replies.Load(from)
			return !open
		})
	}
	if len(server.closed)+len(client.closed) != 0 {
		t.Error("reported the end of a Bulk connection")
	}
}

func TestIdleLinkBetweenServersIsClosedAndRedialled(t *testing.T) {
	u := newUnion(t)
	u.timing.fastIdle = 200 * time.Millisecond
	to, from := u.start(s2), u.start(s1)
	for range 2 {
		u.reaches(from, to, "hello")
		eventually(t, "the connection to close", func() bool {
			caller := to.inbound.caller(s1)
			to.inbound.mu.Lock()
			defer to.inbound.mu.Unlock()
			return caller.slots[Fast][0].end == nil
		})
	}
	if len(from.closed)+len(to.closed) != 0 {
		t.Error("reported the end of an idle connection")
	}
}

func TestRouteChange(t *testing.T) {
	u := newUnion(t)
	a := u.start(s1) // before there is a route to s2
	first := u.start(s2)
	u.reaches(a, first, "first")
	second := u.start(s2)
	u.reaches(a, second, "second")

	if err := os.WriteFile(u.routes, []byte(`{"s2": `), 0o600); err != nil {
		t.Fatal(err)
	}
	(&routesFile{t: a.Transport}).poll()
	u.reaches(a, second, "still second")
	if err := os.Remove(u.routes); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the charter's address", func() bool { return a.route(second.self) == second.self.Address })
}

func TestBrokenConnectionsNeverReorder(t *testing.T) {
	u := newUnion(t)
	var last [4]uint64 // unguarded, so that the race detector sees overlapping calls
	var received atomic.Int64
	u.start(s2, func(c *Config) {
		c.Receive = func(_ Peer, _ Lane, frame []byte) {
			n := binary.BigEndian.Uint64(frame[1:])
			if n <= last[frame[0]] {
				t.Errorf("frame %d after %d", n, last[frame[0]])
			}
			last[frame[0]] = n
			received.Add(1)
		}
	})
	a := u.start(s1)
	var senders sync.WaitGroup
	var stop atomic.Bool
	defer senders.Wait()
	defer stop.Store(true)
	for i := range last {
		senders.Go(func() {
			for n := uint64(1); !stop.Load(); n++ {
				a.Send(Peer{Member: s2}, Fast, binary.BigEndian.AppendUint64([]byte{byte(i)}, n), Tally{})
				if n%256 == 0 {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	for range 30 {
		goal := received.Load() + 2000
		eventually(t, "frames", func() bool { return received.Load() > goal })
		l := a.link(s2, Fast)
		l.mu.Lock()
		l.abort(errRerouted)
		l.mu.Unlock()
	}
}

// BenchmarkBursts sends bursts of frames, each once the last has arrived.
func BenchmarkBursts(b *testing.B) {
	for _, test := range []struct{ size, burst int }{{200, 1}, {200, 256}, {1024, 256}, {1 << 20, 4}} {
		b.Run(fmt.Sprintf("%dx%dB", test.burst, test.size), func(b *testing.B) {
			u := newUnion(b)
			arrived, n := make(chan struct{}, 1), 0
			u.start(s2, func(c *Config) {
				c.Receive = func(Peer, Lane, []byte) {
					if n++; n%test.burst == 0 {
						arrived <- struct{}{}
					}
				}
			})
			a, frame := u.start(s1), make([]byte, test.size)
			b.SetBytes(int64(test.size))
			b.ReportAllocs()
			for i := 1; b.Loop(); i++ {
				if a.Send(Peer{Member: s2}, Fast, frame, Tally{}); i%test.burst == 0 {
					<-arrived
				}
			}
		})
	}
}

// BenchmarkIdle reports the memory of both ends of a connection that has been used.
func BenchmarkIdle(b *testing.B) {
	for _, size := range []int{1 << 10, 100 << 10} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) { benchmarkIdle(b, size) })
	}
}

func benchmarkIdle(b *testing.B, size int) {
	u := newUnion(b)
	server := u.start(s1)
	inUse := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	answered := make(chan struct{}, 1)
	cfg := Config{Charter: u.charter, Key: u.keys[c1], Routes: u.routes, Receive: func(Peer, Lane, []byte) { signal(answered) }}
	for b.Loop() {
		var clients []*Transport
		before := inUse()
		for range 100 {
			c := must(Open(cfg))
			c.Send(Peer{Member: s1}, Fast, make([]byte, size), Tally{})
			got := next(b, server.got)
			server.Send(got.from, Fast, got.frame, Tally{})
			next(b, answered)
			clients = append(clients, c)
		}
		b.ReportMetric((inUse()-before)/100/1024, "KiB/conn")
		for _, c := range clients {
			_ = c.Close()
		}
	}
}

type countedRecords struct {
	slog.Handler
	atomic.Int64
}

func (c *countedRecords) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (c *countedRecords) Handle(context.Context, slog.Record) error {
	c.Add(1)
	return nil
}

// A member chooses the build that it names, and can name another each time that it connects.
func TestChangingBuildsDoNotFillTheLog(t *testing.T) {
	u, logged := newUnion(t), &countedRecords{Handler: slog.DiscardHandler}
	server, rogue := u.start(s1, func(c *Config) { c.Logger = slog.New(logged) }), u.start(s2)
	for i := range 20 {
		cert := must(certificate(u.keys[s2], program.Build{Version: fmt.Sprint(i), Commit: "unknown"}))
		hangsUp(t, rogue.dial(t, server, func(c *tls.Config) { c.Certificates = []tls.Certificate{cert} }), nil)
	}
	if n := logged.Load(); n == 0 || n > 2 { // an hour may end meanwhile
		t.Errorf("it has logged %d lines", n)
	}
}
