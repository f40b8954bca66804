// Package grpcserver serves gRPC methods.
//
// grpc-go's server gives each call a goroutine, a context and several channels, which
// cost a gateway about as much as all its own work (journal/grpc-server.md). Here a connection has two
// goroutines, and a call with one request has none: its handler returns at once, and whoever learns
// the answer gives it. Only a stream has a goroutine. Frames and their headers are coded by x/net/http2.
package grpcserver

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// OutcomeTrailer is "refused" in a call that the server has ended as Unavailable. A caller's library gives that code
// to a broken connection too, and then the call may have had its effect.
const OutcomeTrailer = "ledgerwatch-outcome"

// A Server answers calls. Its fields are set before it serves.
type Server struct {
	// Methods has a handler for each path, like "/package.Service/Method". It runs on
	// the connection's goroutine, so it must not wait. It sees to it that the call ends.
	Methods map[string]func(*Call)
	// Streams has the handlers of paths whose calls have any number of requests and replies. Each runs on a goroutine
	// of its own, and its error ends the stream. Its context ends when the caller has gone, its deadline passes, or the server stops.
	Streams map[string]func(context.Context, *Stream) error
	// Metadata names the headers that [Call.Metadata] gives.
	Metadata []string
	// Page answers a request that is not gRPC's, by its path and query. It may wait.
	Page func(target string) Page
	// Unknown returns the status error for any other path.
	Unknown func(path string) error
	// InDoubt returns the code for a call that was carried out, but whose reply cannot be sent. The caller's
	// library must not repeat a call on it. If it is nil the code is Unknown.
	InDoubt func(*Call) codes.Code
	// Logger hears of a handler's panic, which fails only its call.
	Logger *slog.Logger
	// Handshake is how long a caller has to introduce itself.
	Handshake time.Duration
	// MaxRequest bounds a request's bytes, and MaxCalls those under way on a connection.
	MaxRequest, MaxCalls int
}

// Serve answers a connection's calls until it or ctx ends. Then it takes no more, ends the streams, and gives other calls
// up to patience to finish. Calls, unfinished requests and large unsent replies are charged to the account,
// and a call that finds no room there fails.
func (s *Server) Serve(ctx context.Context, socket net.Conn, account *share.Conn, patience time.Duration) {
	defer socket.Close()
	abort := context.AfterFunc(ctx, func() { _ = socket.Close() })
	c, err := s.greet(socket, account)
	if !abort() || err != nil {
		return
	}
	c.patience = patience
	defer context.AfterFunc(ctx, c.drain)()
	var writer sync.WaitGroup
	writer.Go(c.write)
	c.hangUp(c.read())
	writer.Wait()
	c.streams.Wait()
}
