// Package unary serves gRPC methods that have one request and one reply.
//
// gRPC's own server gives each call a goroutine, a context and several channels,
// which cost a gateway more than all its own work. Here a connection has two
// goroutines and a call has none: its handler returns at once, and whoever learns
// the answer gives it. Frames and their headers are coded by x/net/http2.
package unary

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// A Server answers unary calls. Its fields are set before it serves.
type Server struct {
	// Methods has a handler for each path, like "/package.Service/Method". It runs on
	// the connection's goroutine, so it must not wait. It sees to it that the call ends.
	Methods map[string]func(*Call)
	// Streams has the paths in Methods whose callers may send many requests, and so never say
	// that the first is their last. The handler gets the first, and its answer ends the stream.
	Streams map[string]bool
	// Metadata names the headers that [Call.Metadata] gives.
	Metadata []string
	// Page answers a request that is not gRPC's, by its path and query. It may wait.
	Page func(target string) Page
	// Unknown returns the status error for any other path.
	Unknown func(path string) error
	// InDoubt returns the code for a call that was carried out, but whose reply cannot be sent. The caller's
	// library must not repeat a call on it. If it is nil the code is Unknown.
	InDoubt func(*Call) codes.Code
	// Handshake is how long a caller has to introduce itself.
	Handshake time.Duration
	// MaxRequest bounds a request's bytes, and MaxCalls those under way on a connection.
	MaxRequest, MaxCalls int
}

// Serve answers a connection's calls until it or ctx ends. Then it takes no more, and gives those under way
// up to patience to finish. Calls, unfinished requests and large unsent replies are charged to the account,
// and a call that finds no room there fails.
func (s *Server) Serve(ctx context.Context, socket net.Conn, account *share.Conn, patience time.Duration) {
	defer socket.Close()
	abort := context.AfterFunc(ctx, func() { _ = socket.Close() })
	c, err := s.greet(socket, account)
	if !abort() || err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { c.drain(patience) })()
	var writer sync.WaitGroup
	writer.Go(c.write)
	c.hangUp(c.read())
	writer.Wait()
}
