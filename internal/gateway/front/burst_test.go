package front

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// A burst is a listener whose connections are all waiting. It then ends.
type burst struct {
	net.Listener
	left int
	end  func()
}

func (b *burst) Accept() (net.Conn, error) {
	if b.left--; b.left < 0 {
		b.end()
		return nil, net.ErrClosed
	}
	conn, _ := net.Pipe()
	return stranger{conn}, nil
}

type stranger struct{ net.Conn }

func (stranger) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }

// H2227: on one processor, all are accepted before any handshake begins.
func TestABurstOfStrangersClosesNoCertifiedConnection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	d := &Doors{cfg: Config{TLS: new(tls.Config), Pool: share.NewPool(8, 1<<20), Logger: slog.New(slog.DiscardHandler)}}
	certified, _ := net.Pipe()
	d.cfg.Pool.Admit(certified).Identify("a certificate")
	ctx, end := context.WithCancel(t.Context())
	d.admit(ctx, &burst{left: 100, end: end}, func(net.Conn) {})
	if certified.SetDeadline(time.Time{}) != nil {
		t.Error("it was closed")
	}
}
