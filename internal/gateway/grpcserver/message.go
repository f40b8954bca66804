package grpcserver

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// prefixSize is of what goes before a message: whether it is compressed, and its length.
const prefixSize = 5

// encode returns a reply with its prefix, in the space of scratch if it fits.
func encode(scratch []byte, reply proto.Message) ([]byte, error) {
	b, err := proto.MarshalOptions{}.MarshalAppend(append(scratch[:0], make([]byte, prefixSize)...), reply)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-prefixSize))
	return b, nil
}

// measure returns the size, with its prefix, of the request that begins so. If the prefix is not whole, it counts only that.
func (c *Call) measure(beginning []byte) (int, error) {
	if len(beginning) < prefixSize {
		return prefixSize, nil
	}
	switch size := int64(binary.BigEndian.Uint32(beginning[1:])); {
	case beginning[0] != 0 && !c.gzip:
		c.SetTrailer("grpc-accept-encoding", "gzip")
		return 0, status.Error(codes.Unimplemented, "the request's compression is unknown: use gzip, or none")
	case size > int64(c.conn.MaxRequest):
		return 0, status.Errorf(codes.ResourceExhausted, "the request has %d bytes and the limit is %d: send less", size, c.conn.MaxRequest)
	default:
		return prefixSize + int(size), nil
	}
}

// An inflater undoes gzip.
type inflater struct{ gzip.Reader }

// open returns a request without its prefix and its compression, if that leaves no more than limit bytes.
func (f *inflater) open(message []byte, limit int) (request []byte, err error) {
	if message[0] == 0 {
		return message[prefixSize:], nil
	}
	if err = f.Reset(bytes.NewReader(message[prefixSize:])); err == nil {
		request, err = io.ReadAll(io.LimitReader(f, int64(limit)+1))
	}
	switch {
	case err != nil:
		return nil, status.Errorf(codes.Internal, "the request is not valid gzip (%v)", err)
	case len(request) > limit:
		return nil, status.Errorf(codes.ResourceExhausted, "uncompressed, the request is over the limit of %d bytes: send less", limit)
	}
	return request, nil
}
