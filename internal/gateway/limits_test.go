package gateway_test

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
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

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
)

// A rawCaller speaks gRPC by hand, as Node, and never takes the body of a reply.
type rawCaller struct {
	*http2.Framer
	calls    uint32
	metadata [][2]string // for every call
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
	for _, f := range append([][2]string{{":method", "POST"}, {":path", method}, {"content-type", "application/grpc"}, {"grpc-encoding", "gzip"}, {"user-agent", "grpc-node-js/1.12"}}, c.metadata...) {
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
func TestBugOneConnectionFillsAGatewaysMemory(t *testing.T) {
	const calls, most = 200, 1 << 30
	cfg := newUnion(t, 1).config(t, "c1")
	cfg.Timeout = 20 * time.Second
	c := dialRaw(t, open(t, cfg))
	compare := &pb.Compare{Key: []byte("k"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: make([]byte, replica.MaxValue)}}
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

// A read that waits for confirmation keeps its value, and while a replica is down it waits until its time is up.
func TestWaitingReadsHoldOnlySoManyValues(t *testing.T) {
	const calls = 520
	u := newUnion(t, 1)
	u.start(t, u.Servers()...)
	cfg := u.config(t, "c1")
	cfg.Timeout = rawPatience
	g := open(t, cfg)
	other := dial(t, g, nil)
	must(other.Put(t.Context(), "k", strings.Repeat("x", replica.MaxValue)))
	u.stop[u.Seats(0)[2]]()
	c := dialRaw(t, g)
	c.metadata = [][2]string{{gateway.ConfirmMetadata, "true"}}
	for range calls {
		c.start(pb.KV_Range_FullMethodName, compressed(&pb.RangeRequest{Key: []byte("k")}))
		must(other.Get(t.Context(), "none")) // at the leader's pace, or on a slow machine that would be the first to refuse
	}
	for {
		if f, ok := must(c.ReadFrame()).(*http2.MetaHeadersFrame); ok {
			if answer := fmt.Sprint(f.Fields); !strings.Contains(answer, "hold too many values") {
				t.Fatalf("%d reads of a mebibyte each were left to wait, and the first answer is %s", calls, answer)
			}
			return
		}
	}
}

// Node's etcd3 repeats any call that ends as Unknown, so a write that has applied must never get that code.
func TestBugNodeIsInvitedToRepeatAWriteThatApplied(t *testing.T) {
	_, g := serving(t, 1)
	c, node, key := dial(t, g, nil), dialRaw(t, g), []byte("k")
	must(c.Put(t.Context(), "k", strings.Repeat("x", replica.MaxValue-1024)))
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

// Each time that a server is away for ten minutes, its seats move twice. Node takes 16 KiB of headers, and nginx 4 or 8.
func TestBugAnswersOutgrowHTTPClientsAsSeatsMove(t *testing.T) {
	t.Parallel()
	const absences, nodesLimit, proxysLimit = 30, 16 << 10, 4 << 10
	u := newUnionOf(t, 4, 4, 1)
	home, spare := u.Seats(0)[2], u.Outside(0)[0]
	for range absences {
		u.Charter = chartertest.Moved(chartertest.Moved(u.Charter, 0, 2, spare), 0, 2, home)
	}
	u.Charter = chartertest.Amended(u.Charter, u.Waiver(0, u.Seats(0))) // so that empty servers may start
	u.start(t, u.Servers()...)
	d := door{t, open(t, u.config(t, "c1"))}
	d.want(200, "PUT", "/v1/kv/k", "v")

	caller := &http.Transport{MaxResponseHeaderBytes: nodesLimit, DisableKeepAlives: true}
	got, err := caller.RoundTrip(must(http.NewRequestWithContext(t.Context(), "GET", "http://"+d.HTTPAddress()+"/v1/kv/k", nil)))
	if err != nil {
		t.Fatalf("after %d absences, a caller can read no key of the shard: %v", absences, err)
	}
	got.Body.Close()
	receipt := got.Header.Get(gateway.ReceiptHeader)
	fetched := must(charter.Parse([]byte(d.want(200, "GET", "/v1/charter", "").body)))
	if _, err := evidence.Judge(fetched, must(base64.StdEncoding.DecodeString(receipt)), nil); err != nil || len(receipt) > proxysLimit {
		t.Fatalf("the receipt has %d bytes, and with the gateway's charter the verdict is: %v", len(receipt), err)
	}
}
