package unary

import (
	"context"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// Trial is true if TRIAL_GRPC is set, to a number of stream workers. gRPC's own server then serves the same methods.
var Trial = os.Getenv("TRIAL_GRPC") != ""

// An Accounted connection gives its account as its remote address, which is all of it that gRPC shows to a handler.
type Accounted struct {
	net.Conn
	Account *share.Conn
}

type accountAddr struct {
	net.Addr
	conn *conn
}

// RemoteAddr returns the caller's address, with its account.
func (a Accounted) RemoteAddr() net.Addr {
	return accountAddr{a.Conn.RemoteAddr(), &conn{account: a.Account}}
}

// rawCodec hands over a request's bytes without copying them.
type rawCodec struct{ encoding.CodecV2 }

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*mem.Buffer) = data.MaterializeToBuffer(mem.DefaultBufferPool())
	return nil
}

var endings = sync.Pool{New: func() any { return make(chan struct{}, 1) }}

// Library returns gRPC's server for the same methods, tuned. It charges nothing for unfinished requests or unsent replies.
func (s *Server) Library() *grpc.Server {
	workers, _ := strconv.Atoi(os.Getenv("TRIAL_GRPC"))
	options := []grpc.ServerOption{grpc.ForceServerCodecV2(rawCodec{encoding.GetCodecV2("proto")}), grpc.MaxRecvMsgSize(s.MaxRequest), grpc.MaxConcurrentStreams(uint32(s.MaxCalls))}
	if workers > 0 {
		options = append(options, grpc.NumStreamWorkers(uint32(workers)), grpc.StaticConnWindowSize(connWindow), grpc.StaticStreamWindowSize(connWindow),
			grpc.ReadBufferSize(readSize), grpc.WriteBufferSize(writeSize))
	}
	server, services := grpc.NewServer(options...), map[string][]grpc.MethodDesc{}
	for path, handle := range s.Methods {
		service, name, _ := strings.Cut(path[1:], "/")
		services[service] = append(services[service], grpc.MethodDesc{MethodName: name, Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return s.serveByLibrary(ctx, decode, handle)
		}})
	}
	for service, methods := range services {
		server.RegisterService(&grpc.ServiceDesc{ServiceName: service, Methods: methods}, nil)
	}
	return server
}

func (s *Server) serveByLibrary(ctx context.Context, decode func(any) error, handle func(*Call)) (any, error) {
	var request mem.Buffer
	if err := decode(&request); err != nil {
		return nil, err
	}
	from, _ := peer.FromContext(ctx)
	call := &Call{Request: request.ReadOnlyData(), conn: from.Addr.(accountAddr).conn, ended: endings.Get().(chan struct{})}
	call.Deadline, _ = ctx.Deadline()
	for _, name := range s.Metadata {
		for _, value := range metadata.ValueFromIncomingContext(ctx, name) {
			call.metadata = append(call.metadata, hpack.HeaderField{Name: name, Value: value})
		}
	}
	if !call.reserve(share.CallBytes + len(call.Request)) {
		return nil, errCrowded
	}
	call.conn.account.Begin()
	handle(call)
	request.Free()
	<-call.ended
	endings.Put(call.ended)
	call.release()
	call.conn.account.End()
	for _, f := range call.trailer {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(f.Name, f.Value))
	}
	return call.reply, call.err
}
