package unary

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// rawCodec leaves the decoding of a request to its handler.
type rawCodec struct{}

func (rawCodec) Name() string                  { return "proto" }
func (rawCodec) Marshal(v any) ([]byte, error) { return proto.Marshal(v.(proto.Message)) }
func (rawCodec) Unmarshal(b []byte, v any) error {
	*v.(*[]byte) = b
	return nil
}

// serveWithGRPC is Serve by gRPC's own server, tuned as well as we know how. It is for
// comparison, and leaves out metadata, trailers and draining.
func (s *Server) serveWithGRPC(ctx context.Context, l net.Listener) error {
	server := grpc.NewServer(
		grpc.ForceServerCodec(rawCodec{}), grpc.NumStreamWorkers(1024), grpc.MaxRecvMsgSize(s.MaxRequest),
		grpc.StaticConnWindowSize(connWindow), grpc.StaticStreamWindowSize(connWindow),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			path, _ := grpc.Method(stream.Context())
			handle, c := s.Methods[path], &Call{ended: make(chan struct{})}
			if handle == nil {
				return s.Unknown(path)
			}
			if err := stream.RecvMsg(&c.Request); err != nil {
				return err
			}
			c.Deadline, _ = stream.Context().Deadline()
			handle(c)
			if <-c.ended; c.err != nil {
				return c.err
			}
			return stream.SendMsg(c.reply)
		}))
	defer context.AfterFunc(ctx, server.Stop)()
	return server.Serve(l)
}
