package gateway_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// A rawCaller speaks gRPC by hand, as Node, and never takes the body of a reply.
type rawCaller struct {
	*http2.Framer
	calls uint32
}

// rawPatience is long enough to pass half a gibibyte under the race detector.
const rawPatience = 4 * patience

func dialRaw(t *testing.T, g *gateway.Gateway) *rawCaller {
	conn := must(net.Dial("tcp", g.EtcdAddress()))
	t.Cleanup(func() { conn.Close() })
	must(0, conn.SetDeadline(time.Now().Add(rawPatience)))
	must(io.WriteString(conn, http2.ClientPreface))
	c := &rawCaller{Framer: http2.NewFramer(conn, conn)}
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	return c
}

func compressed(request proto.Message) []byte {
	var body bytes.Buffer
	w := gzip.NewWriter(&body)
	must(w.Write(must(proto.Marshal(request))))
	must(0, w.Close())
	return append(binary.BigEndian.AppendUint32([]byte{1}, uint32(body.Len())), body.Bytes()...)
}

func (c *rawCaller) start(method string, body []byte) (id uint32) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, f := range [][2]string{{":method", "POST"}, {":path", method}, {"content-type", "application/grpc"}, {"grpc-encoding", "gzip"}, {"user-agent", "grpc-node-js/1.12"}} {
		must(0, encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true}))
	}
	id, c.calls = 2*c.calls+1, c.calls+1
	must(0, c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true}))
	must(0, c.WriteData(id, true, body))
	return id
}

// call returns the first headers of the answer.
func (c *rawCaller) call(method string, request proto.Message) []hpack.HeaderField {
	for id := c.start(method, compressed(request)); ; {
		if f, ok := must(c.ReadFrame()).(*http2.MetaHeadersFrame); ok && f.StreamID == id {
			return f.Fields
		}
	}
}

// A connection may hold 512 MiB of requests and replies. While a shard is down, calls wait in the gateway until their time is up.
func TestLongOneConnectionCannotFillAGatewaysMemory(t *testing.T) {
	labtest.Long(t)
	const calls, most = 200, 1 << 30
	cfg := silentUnion(t).config(t, "c1")
	cfg.Timeout = 20 * time.Second
	c := dialRaw(t, open(t, cfg))
	compare := &pb.Compare{Key: []byte("k"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: make([]byte, reference.MaxValue)}}
	body := compressed(&pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{compare}, 7)})
	live := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}

	before := live()
	for range calls {
		c.start(pb.KV_Txn_FullMethodName, body)
	}
	c.call(pb.KV_Txn_FullMethodName, new(pb.TxnRequest)) // by now the gateway has taken in the others
	if after := live(); after > before+most {
		t.Fatalf("%d calls of %d bytes each hold %d MiB, and one connection may make 16,384", calls, len(body), (after-before)>>20)
	}
}

// Node's etcd3 repeats any call that ends as Unknown, so a write that has applied must never get that code.
func TestLongNodeIsNotInvitedToRepeatAWriteThatApplied(t *testing.T) {
	labtest.Long(t)
	_, g := serving(t, 1)
	c, node, key := dial(t, g, nil), dialRaw(t, g), []byte("k")
	must(c.Put(t.Context(), "k", strings.Repeat("x", reference.MaxValue-1024)))
	for range 512 {
		node.call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key})
	}
	answer := node.call(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: []byte("v"), PrevKv: true})
	applied := must(c.Get(t.Context(), "k")).Kvs[0].Version == 2
	for _, f := range answer {
		if f.Name == "grpc-status" && f.Value == strconv.Itoa(int(codes.Unknown)) && applied {
			t.Fatalf("the write has applied, and Node gets the code on which it writes again: %v", answer)
		}
	}
}
