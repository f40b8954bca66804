package front

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// admit gives each connection a place, shakes hands, and passes it on to be served, until the listener is closed.
func (d *Doors) admit(ctx context.Context, l net.Listener, serve func(net.Conn)) {
	var conns sync.WaitGroup
	defer conns.Wait()
	for {
		socket, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		account := d.cfg.Pool.Admit(socket)
		if d.cfg.TLS != nil { // until it has shown a certificate, it counts with all others that come from its host
			host, _, _ := net.SplitHostPort(account.RemoteAddr().String())
			account.Identify(host)
		}
		conns.Go(func() {
			if conn, err := d.secure(ctx, account); err == nil {
				serve(conn)
			} else {
				d.turnAway(account, err)
			}
		})
	}
}

// secure learns who a caller is.
func (d *Doors) secure(ctx context.Context, account *share.Conn) (net.Conn, error) {
	if d.cfg.TLS == nil {
		return account, nil
	}
	ctx, cancel := context.WithTimeout(ctx, GreetTimeout)
	defer cancel()
	conn := tls.Server(account, d.cfg.TLS)
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	cert := conn.ConnectionState().PeerCertificates[0]
	account.Identify(string(cert.RawSubjectPublicKeyInfo))
	account.SetName(nameIn(cert))
	return conn, nil
}

func (d *Doors) turnAway(conn net.Conn, why error) {
	defer conn.Close()
	if errors.Is(why, io.EOF) || errors.Is(why, context.Canceled) {
		return // a load balancer has checked the port, or the gateway is stopping
	}
	if now := time.Now().UnixNano() / int64(warnEvery); d.warned.Swap(now) != now {
		d.cfg.Logger.Warn("a caller's TLS handshake failed", "from", conn.RemoteAddr().String(), "error", why)
	}
	tellOfTLS(conn, why)
}

// accountOf returns the account beneath a connection that was admitted.
func accountOf(conn net.Conn) *share.Conn {
	switch c := conn.(type) {
	case *tls.Conn:
		return accountOf(c.NetConn())
	case *gathering:
		return accountOf(c.Conn)
	case *peeked:
		return accountOf(c.Conn)
	}
	return conn.(*share.Conn)
}

// A peeked connection gives its first bytes again.
type peeked struct {
	net.Conn
	first []byte
}

// choseHTTP2 reports whether a caller has chosen HTTP/2 in its handshake. The server must then see its TLS.
func choseHTTP2(conn net.Conn) bool {
	secure, ok := conn.(*tls.Conn)
	return ok && secure.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS
}

// peek waits for a connection's first bytes, and tells HTTP/2 from any other protocol, or none.
func peek(ctx context.Context, conn net.Conn) (_ net.Conn, isHTTP2 bool) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	first := make([]byte, len("PRI "))
	n, err := io.ReadFull(conn, first)
	return &peeked{conn, first[:n]}, err == nil && strings.HasPrefix(http2.ClientPreface, string(first))
}

func (p *peeked) Read(b []byte) (int, error) {
	if len(p.first) == 0 {
		return p.Conn.Read(b)
	}
	n := copy(b, p.first)
	p.first = p.first[n:]
	return n, nil
}

// A queue is the listener through which an HTTP server gets connections that have been admitted.
type queue struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func newQueue(address net.Addr) *queue {
	return &queue{address: address, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *queue) push(conn net.Conn) {
	select {
	case q.conns <- conn:
	case <-q.closed:
		_ = conn.Close()
	}
}

func (q *queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *queue) Close() error {
	q.closing.Do(func() { close(q.closed) })
	return nil
}

func (q *queue) Addr() net.Addr { return q.address }
