package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// named routes to a server by a name, and returns its port.
func (u *union) named(n *node) string {
	_, port, _ := net.SplitHostPort(n.Addr().String())
	u.route(n.self.ID, "server.test:"+port)
	return port
}

func TestALookUpMayOutlastTheTimeForAHandshake(t *testing.T) {
	t.Parallel()
	u := newUnion(t)
	u.timing.handshake = time.Second
	u.timing.lookUp = func(ctx context.Context, _ string) ([]string, error) {
		time.Sleep(u.timing.handshake * 5 / 4) // as while the first name server is silent
		return []string{"127.0.0.1"}, ctx.Err()
	}
	server := u.start(s1)
	u.named(server)
	u.reaches(u.start(c1), server, "hello")
}

func TestKnownAddressesOutliveTheNameServers(t *testing.T) {
	t.Parallel()
	u := newUnion(t)
	var lookUps atomic.Int32
	u.timing.lookUp = func(ctx context.Context, _ string) ([]string, error) {
		switch lookUps.Add(1) {
		case 1:
			return []string{"127.0.0.1"}, nil
		case 3:
			<-ctx.Done()
		}
		return nil, errors.New("no name server answers")
	}
	client := u.start(c1)
	for range 4 {
		server := u.start(s1)
		u.named(server)
		u.reaches(client, server, "hello")
		must(0, server.Close())
	}
}

func TestEachAddressOfANameIsTried(t *testing.T) {
	t.Parallel()
	u := newUnion(t)
	u.timing.handshake = time.Second
	u.timing.lookUp = func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.3", "127.0.0.2", "127.0.0.1"}, nil
	}
	server := u.start(s1)
	mute, err := net.Listen("tcp", "127.0.0.2:"+u.named(server)) // it connects, and never shakes hands
	if err != nil {
		t.Skip("this machine has one loopback address:", err)
	}
	defer mute.Close()
	u.reaches(u.start(c1), server, "hello")
}

// A hangingProxy goes on reading the connections that it had when it was told to hang, and passes nothing on.
type hangingProxy struct{ generation atomic.Int32 }

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func (p *hangingProxy) serve(l net.Listener, to string) {
	for in, err := l.Accept(); err == nil; in, err = l.Accept() {
		out, born := must(net.Dial("tcp", to)), p.generation.Load()
		for _, ends := range [][2]net.Conn{{in, out}, {out, in}} {
			go func() {
				defer ends[0].Close()
				_, _ = io.Copy(writerFunc(func(b []byte) (int, error) {
					if p.generation.Load() != born {
						return len(b), nil
					}
					return ends[1].Write(b)
				}), ends[0])
			}()
		}
	}
}

func TestAConnectionThroughAHungProxyIsReplaced(t *testing.T) {
	t.Parallel()
	u := newUnion(t)
	u.timing.beat = 100 * time.Millisecond
	server, listener := u.start(s1), must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var proxy hangingProxy
	go proxy.serve(listener, server.Addr().String())
	u.route(s1, listener.Addr().String())
	for _, from := range []*node{u.start(c1), u.start(s2)} {
		u.reaches(from, server, "before")
		proxy.generation.Add(1)
		u.reaches(from, server, "after")
	}
}

func TestBeatsKeepAConnectionWhoseEndsAreBusy(t *testing.T) {
	t.Parallel()
	u := newUnion(t)
	u.timing.beat = 400 * time.Millisecond
	got, isFree := make(chan arrival, 8), make(chan struct{})
	busy := func(cfg *Config) {
		cfg.Receive = func(from Peer, lane Lane, frame []byte) { got <- arrival{from, lane, frame}; <-isFree }
	}
	server, client := u.start(s1, busy), u.start(c1, busy)
	client.say(s1, Fast, "ask")
	caller := next(t, got).from
	server.Send(caller, Fast, []byte("first"), Tally{})
	next(t, got)
	time.Sleep(2 * mostBeatsMissed * u.timing.beat)
	close(isFree)
	server.Send(caller, Fast, []byte("second"), Tally{})
	if text := string(next(t, got).frame); text != "second" || len(client.closed) > 0 {
		t.Errorf("the client got %q, and lost %d connections", text, len(client.closed))
	}
}
