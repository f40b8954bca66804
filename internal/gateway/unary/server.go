// Package unary serves gRPC methods that have one request and one reply.
//
// gRPC's own server gives each call a goroutine, a context and several channels,
// which cost a gateway more than all its own work. Here a connection has two
// goroutines and a call has none: its handler returns at once, and whoever learns
// the answer gives it. Frames and their headers are coded by x/net/http2.
package unary

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
)

// acceptPause is how long to wait for files to be closed, when there are too many.
const acceptPause = 100 * time.Millisecond

// A Server answers unary calls. Its fields are set before it serves.
type Server struct {
	// Methods has a handler for each path, like "/package.Service/Method". It runs on
	// the connection's goroutine, so it must not wait. It sees to it that the call ends.
	Methods map[string]func(*Call)
	// Streams has the paths in Methods whose callers may send many requests, and so never say
	// that the first is their last. The handler gets the first, and its answer ends the stream.
	Streams map[string]bool
	// MetadataPrefix begins the names of the headers that [Call.Metadata] gives.
	MetadataPrefix string
	// Unknown returns the status error for any other path.
	Unknown func(path string) error
	// InDoubt returns the code for a call that was carried out, but whose reply cannot be sent. The caller's
	// library must not repeat a call on it. If it is nil the code is Unknown.
	InDoubt func(*Call) codes.Code
	// Credentials, if set, guard every connection.
	Credentials credentials.TransportCredentials
	// Handshake is how long a caller has to introduce itself.
	Handshake time.Duration
	// MaxRequest bounds a request's bytes, and MaxCalls those under way on a connection.
	MaxRequest, MaxCalls int
	// MaxHeld bounds a connection's bytes of unfinished requests and of large unsent replies.
	// The call that would exceed it fails. It bounds as many again for the calls that handlers have: see [Call.Reserve].
	MaxHeld int
}

// Serve answers calls until ctx ends or the listener fails. Then it takes no more,
// and gives those under way up to patience to finish.
func (s *Server) Serve(ctx context.Context, l net.Listener, patience time.Duration) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			conns.Go(func() { s.serve(ctx, socket, patience) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptPause)
		}
	}
}

func (s *Server) serve(ctx context.Context, socket net.Conn, patience time.Duration) {
	defer socket.Close()
	abort := context.AfterFunc(ctx, func() { _ = socket.Close() })
	c, err := s.greet(socket)
	if !abort() || err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { c.drain(patience) })()
	var writer sync.WaitGroup
	writer.Go(c.write)
	c.hangUp(c.read())
	writer.Wait()
}
