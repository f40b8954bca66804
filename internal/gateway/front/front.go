// Package front is the side of a gateway that faces its callers, and knows nothing of the store.
// It listens at the two doors (listen.go), checks and renews certificates (tls.go), holds each
// caller to its share (admit.go, exchange.go), reads requests strictly (request.go), serves plain ones quickly (lane.go), and knows those that may be old (pauses.go).
//
// Whoever reaches a gateway acts as its client. So it listens on loopback only,
// unless its callers must show a certificate.
//
// No clock closes an idle connection: a call may be on its way, and its caller could not tell
// whether it had applied. Package share closes one when its place is needed.
package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/internal/gateway/grpcserver"
	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/openfiles"
)

const (
	leastConnections = 8
	maxConnections   = 1 << 14 // at both doors together
	maxHeld          = 1 << 30 // bytes of all callers' requests and replies
	maxHeader        = 64 << 10

	// GreetTimeout is for a caller's handshake, and again for a request's headers once they have begun.
	GreetTimeout = 10 * time.Second
	// TransferTimeout is for a value to come in over HTTP, or a file to go out.
	TransferTimeout = time.Minute
	// acceptPause is how long to wait for files to be closed, when there are too many.
	acceptPause = 100 * time.Millisecond
	// warnEvery keeps a caller whose handshakes fail from filling the log.
	warnEvery = 10 * time.Second
)

// Config says where a gateway listens.
type Config struct {
	// Etcd and HTTP are the addresses of the two doors.
	Etcd, HTTP string
	// TLS, if set, guards both doors and must verify callers: see [ServerTLS].
	TLS *tls.Config
	// Timeout is the longest that the gateway works on a call.
	Timeout time.Duration
	// Pool is what the callers share. If it is nil they have 1 GiB and 16,384 connections, or half
	// as many as the process may open files, or what OwnFiles leaves of those.
	Pool *share.Pool
	// OwnFiles is how many the gateway needs for its disk and its connections to the union.
	OwnFiles int
	Logger   *slog.Logger
	// Now is the clock by which pauses are noticed. If it is nil, that is [time.Now].
	Now func() time.Time
}

// Doors are the two addresses of a gateway.
type Doors struct {
	cfg        Config
	etcd, http net.Listener
	warned     atomic.Int64 // when a failed handshake was last logged, in units of warnEvery
}

// Open claims the addresses. [Doors.Serve] or [Doors.Close] gives them back.
func Open(cfg Config) (*Doors, error) {
	secure := cfg.TLS != nil
	if secure && (cfg.TLS.ClientAuth != tls.RequireAndVerifyClientCert || cfg.TLS.ClientCAs == nil) {
		return nil, errors.New("TLS alone would let anyone act as this firm: also give the authority that signs callers' certificates")
	}
	spare, err := openfiles.Beyond(cfg.OwnFiles, leastConnections)
	if err != nil {
		return nil, err
	}
	cfg.Pool = cmp.Or(cfg.Pool, share.NewPool(min(spare, openfiles.Share(2), maxConnections), maxHeld))
	etcd, err := listen("etcd's API", cfg.Etcd, secure)
	if err != nil {
		return nil, err
	}
	web, err := listen("HTTP", cfg.HTTP, secure)
	if err != nil {
		return nil, errors.Join(err, etcd.Close())
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	paused := &pauses{now: cfg.Now, awake: cfg.Now()}
	return &Doors{cfg: cfg, etcd: &datingListener{TCPListener: etcd, pauses: paused}, http: &datingListener{TCPListener: web, pauses: paused}}, nil
}

// Close gives back the addresses of doors that will not serve.
func (d *Doors) Close() error { return errors.Join(d.etcd.Close(), d.http.Close()) }

// EtcdAddress returns where the gateway serves etcd's API.
func (d *Doors) EtcdAddress() string { return d.etcd.Addr().String() }

// HTTPAddress returns where the gateway serves HTTP.
func (d *Doors) HTTPAddress() string { return d.http.Addr().String() }

// Usage returns how much the callers hold.
func (d *Doors) Usage() share.Usage { return d.cfg.Pool.Usage() }

// Web is what answers at the HTTP door.
type Web struct {
	http.Handler
	// Quick begins the paths that may be served in the fast lane (lane.go). They must answer with no body, or by [Send] and its like.
	Quick string
}

// Serve answers at both doors until ctx ends, and then lets the calls under way finish.
func (d *Doors) Serve(ctx context.Context, etcd *grpcserver.Server, web Web) {
	// A write that was cut off would leave its caller not knowing the outcome, so each gets its full time.
	patience := d.cfg.Timeout + time.Second
	var running sync.WaitGroup
	requests, probes := newQueue(d.http.Addr()), newQueue(d.etcd.Addr())
	web.Handler = d.guard(web.Handler)
	running.Go(func() { d.serveHTTP(ctx, requests, web, patience) })
	running.Go(func() { d.serveHTTP(ctx, probes, d.guard(pageHandler(etcd.Page)), patience) })
	running.Go(func() {
		d.admit(ctx, d.http, func(conn net.Conn) {
			if !choseHTTP2(conn) {
				conn = d.serveInLane(ctx, conn, web, patience)
			}
			if conn != nil {
				requests.push(conn)
			}
		})
	})
	running.Go(func() {
		d.admit(ctx, d.etcd, func(conn net.Conn) {
			if peeked, isHTTP2 := peek(ctx, conn); isHTTP2 {
				etcd.Serve(ctx, peeked, accountOf(conn), patience)
			} else {
				probes.push(peeked)
			}
		})
	})
	<-ctx.Done()
	_ = d.Close() // nothing has closed them before
	running.Wait()
}

// guard puts before a handler what every request must pass.
func (d *Doors) guard(handler http.Handler) http.Handler {
	if d.cfg.TLS == nil {
		handler = loopbackHosts(handler)
	}
	return metered(handler)
}

func (d *Doors) serveHTTP(ctx context.Context, l net.Listener, handler http.Handler, patience time.Duration) {
	server := &http.Server{
		Handler:           handler,
		ConnContext:       withConn,
		MaxHeaderBytes:    maxHeader,
		IdleTimeout:       -1,
		ReadHeaderTimeout: GreetTimeout,
		ReadTimeout:       TransferTimeout + d.cfg.Timeout,
		WriteTimeout:      2*TransferTimeout + d.cfg.Timeout,
		ErrorLog:          slog.NewLogLogger(d.cfg.Logger.Handler(), slog.LevelWarn),
	}
	// These errors can only say that the queue is closed.
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(l) })
	<-ctx.Done()
	drained, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if server.Shutdown(drained) != nil {
		_ = server.Close()
	}
	serving.Wait()
}
