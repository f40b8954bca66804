package lab

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestRoutes(t *testing.T) {
	dir, err := Prepare(t.TempDir(), Terms{Firms: 4, Servers: 8, Shards: 4})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		rtt    time.Duration
		names  []string
		oneWay bool
		want   map[[2]string]string
	}{
		{want: map[[2]string]string{{"s1", "s2"}: "direct", {"c1", "s2"}: "direct"}},
		{rtt: time.Millisecond, names: []string{"s3"}, want: map[[2]string]string{
			{"s1", "s2"}: "relay", {"s1", "s5"}: "direct", {"c1", "s1"}: "direct", {"c2", "s1"}: "relay", {"s7", "s3"}: "hole", {"gateway-f3", "s3"}: "hole",
			{"s1", "council-f1"}: "direct", {"council-f2", "council-f1"}: "relay", {"council-f3", "s3"}: "hole"}},
		{names: []string{"f1", "s2"}, want: map[[2]string]string{
			{"s1", "s2"}: "direct", {"s5", "s3"}: "hole", {"s3", "s5"}: "hole", {"s3", "s4"}: "direct",
			{"council-f1", "council-f2"}: "hole", {"s3", "council-f1"}: "hole", {"s5", "council-f1"}: "direct",
			{"gateway-f1", "s5"}: "direct", {"gateway-f1", "s3"}: "hole", {"c5", "s3"}: "hole", {"c2", "s2"}: "hole", {Observer, "s3"}: "direct"}},
		{names: []string{"s1"}, oneWay: true, want: map[[2]string]string{{"s1", "s2"}: "hole", {"s2", "s1"}: "direct", {"c2", "s1"}: "hole"}},
	} {
		n, err := newNetwork(t.Context(), dir, c.rtt)
		if err != nil {
			t.Fatal(err)
		}
		partition, err := newCut(dir, c.names, c.oneWay)
		if err != nil {
			t.Fatal(err)
		}
		if err := n.apply(partition); err != nil {
			t.Fatal(err)
		}
		for pair, want := range c.want {
			var routes map[string]string
			file, _ := os.ReadFile(dir.RoutesFile(pair[0]))
			_ = json.Unmarshal(file, &routes) // no file means no routes
			if address := map[string]string{"hole": n.hole(dir.Charter.Named(pair[1]).ID), "relay": n.relays[dir.Charter.Named(pair[1]).ID]}[want]; routes[pair[1]] != address {
				t.Errorf("with %v cut off, the route from %s to %s should be %s, but is %q", c.names, pair[0], pair[1], want, routes[pair[1]])
			}
		}
	}
}

func TestRelayDelaysAndKeepsOrder(t *testing.T) {
	const rtt = 20 * time.Millisecond
	ended := make(chan struct{})
	echo, err := listen(t.Context(), func(c net.Conn) { _, _ = io.Copy(c, c); close(ended) })
	if err != nil {
		t.Fatal(err)
	}
	join, err := newDelay(t.Context(), rtt/2)
	if err != nil {
		t.Fatal(err)
	}
	address, err := relay(t.Context(), echo, join)
	if err != nil {
		t.Fatal(err)
	}
	c, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{1, 8 << 20} {
		sent, got := make([]byte, size), make([]byte, size)
		_, _ = rand.Read(sent)
		began := time.Now()
		go func() { _, _ = c.Write(sent) }()
		if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) || time.Since(began) < rtt {
			t.Fatalf("%d bytes came back changed or early, after %v: %v", size, time.Since(began), err)
		}
	}
	_ = c.Close()
	<-ended
}

func TestPortsAreReservedWithoutListening(t *testing.T) {
	var ours, theirs ports
	defer theirs.free()
	port, err := ours.pick()
	if err != nil {
		t.Fatal(err)
	}
	if theirs.reserve(port) == nil {
		t.Error("two labs hold one port")
	}
	l, err := net.Listen("tcp", onLoopback(port))
	if err != nil {
		t.Fatalf("a server cannot use its own port: %v", err)
	}
	defer l.Close()
	if ours.free(); theirs.reserve(port) == nil {
		t.Error("a lab took a port that is in use")
	}
}

func TestThePortsOfAStoppedLabAreTakenLast(t *testing.T) {
	if low, high := outgoing(); max(low-firstPort, 0)+endPort-1-high < 10_000 {
		t.Skip("outgoing connections may take most ports")
	}
	if _, err := os.UserCacheDir(); err != nil {
		t.Skip(err)
	}
	seen := map[int]bool{}
	for range 600 {
		var stopped ports
		port, err := stopped.pick()
		if stopped.free(); err != nil || seen[port] {
			t.Fatalf("after %d others, port %d is picked again (%v)", len(seen), port, err)
		}
		seen[port] = true
	}
}
