package gateway_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/replica"
)

// signedReply returns what two firms have signed in a receipt.
func (u *union) signedReply(t *testing.T, file []byte) *replica.Reply {
	t.Helper()
	body, _, err := evidence.Open(u.Charter, file)
	receipt, ok := body.(*evidence.Receipt)
	if !ok || receipt.Ack == nil {
		t.Fatalf("not a receipt by two firms: %v", err)
	}
	return must(receipt.Check(chain.NewChecker(u.Charter)))
}

func asking(ctx context.Context, names ...string) context.Context {
	for _, name := range names {
		ctx = metadata.AppendToOutgoingContext(ctx, name, "true")
	}
	return ctx
}

func TestEtcdsAPIGivesAReceiptWhenAsked(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	kv, ctx, key := pb.NewKVClient(dial(t, g, nil).ActiveConnection()), asking(t.Context(), gateway.ReceiptMetadata), []byte("k")
	var trailer metadata.MD
	signed := func(op replica.Op, header *pb.ResponseHeader) {
		t.Helper()
		reply := u.signedReply(t, must(base64.StdEncoding.DecodeString(strings.Join(trailer.Get(gateway.ReceiptMetadata), ""))))
		if reply.Request.Op != op || string(reply.Request.Key) != "k" || reply.Index != uint64(header.Revision) {
			t.Errorf("the receipt of a %v at %d is %+v", op, header.Revision, reply)
		}
	}
	signed(replica.Put, must(kv.Put(ctx, &pb.PutRequest{Key: key}, grpc.Trailer(&trailer))).Header)
	signed(replica.Put, must(kv.Put(ctx, &pb.PutRequest{Key: key, PrevKv: true}, grpc.Trailer(&trailer))).Header)
	signed(replica.Get, must(kv.Range(ctx, &pb.RangeRequest{Key: key}, grpc.Trailer(&trailer))).Header)
	signed(replica.Get, must(kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}}, grpc.Trailer(&trailer))).Header)
	signed(replica.Delete, must(kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key}, grpc.Trailer(&trailer))).Header)
	if must(kv.Put(t.Context(), &pb.PutRequest{Key: key}, grpc.Trailer(&trailer))); len(trailer.Get(gateway.ReceiptMetadata)) > 0 {
		t.Error("a receipt came unasked")
	}
	if _, err := kv.Put(metadata.AppendToOutgoingContext(ctx, gateway.ConfirmMetadata, "ture"), &pb.PutRequest{Key: key}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a wish that is misspelt: %v", err)
	}
}

func TestAConfirmedAnswerNeedsAllThreeReplicas(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	cfg := u.config(t, "c2")
	cfg.Timeout = 5 * time.Second
	hasty, ctx := open(t, cfg), asking(t.Context(), gateway.ConfirmMetadata)
	door{t, g}.want(400, "PUT", "/v1/kv/http", "v", gateway.ConfirmHeader, "please")
	var wg sync.WaitGroup
	wg.Go(func() { must(dial(t, g, nil).Put(ctx, "etcd", "v", etcd.WithPrevKV())) })
	door{t, g}.want(200, "PUT", "/v1/kv/http", "v", gateway.ConfirmHeader, "true")
	wg.Wait()

	eventually(t, "the first seat leads", func() bool { return door{t, hasty}.status().Servers[u.Seats(0)[0]-1].Leads == 1 })
	u.stop[u.Seats(0)[2]]()
	wg.Go(func() {
		if _, err := dial(t, hasty, nil).Put(ctx, "etcd", "w"); status.Code(err) != codes.Unknown {
			t.Errorf("an unconfirmed write: %v", err)
		}
	})
	wg.Go(func() {
		if got := (door{t, hasty}).send("GET", "/v1/kv/http", nil, gateway.ConfirmHeader, "true"); got.code != 503 {
			t.Errorf("an unconfirmed read: %v", got)
		}
	})
	got := door{t, hasty}.want(504, "PUT", "/v1/kv/http", "w", gateway.ConfirmHeader, "true")
	wg.Wait()
	u.signedReply(t, must(base64.StdEncoding.DecodeString(got.header.Get(gateway.ReceiptHeader))))
	if kv := must(dial(t, g, nil).Get(t.Context(), "etcd")).Kvs[0]; kv.Version != 2 {
		t.Errorf("the unconfirmed write did not apply exactly once: %v", kv)
	}
}

func TestKeptReceiptsOutliveTheGateway(t *testing.T) {
	t.Parallel()
	u, forgetful := serving(t, 2)
	door{t, forgetful}.want(400, "GET", "/v1/receipts/k", "")
	cfg := u.config(t, "c2")
	dir := t.TempDir()
	kept := must(archive.Open(dir, time.Hour, cfg.Logger))
	cfg.Archive = kept
	first := must(gateway.Open(cfg))
	stop, c := labtest.Background(t, first.Run), dial(t, first, nil)
	put := must(c.Put(t.Context(), "a/k", "v")).Header.Revision
	must(c.Put(t.Context(), "other", "v"))
	door{t, first}.want(412, "PUT", "/v1/kv/a/k", "lost", "If-None-Match", "*")
	door{t, first}.want(200, "GET", "/v1/kv/a/k", "")
	door{t, first}.want(200, "DELETE", "/v1/kv/a/k", "")
	door{t, first}.want(404, "DELETE", "/v1/kv/a/k", "")
	must(c.Put(t.Context(), "/", "v"))
	stop()
	kept.Close()

	kept = must(archive.Open(dir, time.Hour, cfg.Logger))
	t.Cleanup(func() { kept.Close() })
	cfg.Archive = kept
	d := door{t, open(t, cfg)}
	find := func(query string) (ops []string) {
		var list []gateway.KeptReceipt
		if err := json.Unmarshal([]byte(d.want(200, "GET", "/v1/receipts/a%2Fk"+query, "").body), &list); err != nil {
			t.Fatal(err)
		}
		for _, k := range list {
			if reply := u.signedReply(t, k.Receipt); reply.Index != k.Revision || string(reply.Request.Key) != "a/k" {
				t.Errorf("at revision %d: %+v", k.Revision, reply)
			}
			ops = append(ops, k.Op)
		}
		return ops
	}
	if got := fmt.Sprint(find(""), find(fmt.Sprint("?before=", put+1)), find(fmt.Sprint("?before=", put))); got != "[delete put] [put] []" {
		t.Error(got)
	}
	d.want(400, "GET", "/v1/receipts/k?before=then", "")
	d.want(200, "HEAD", "/v1/receipts/%2F", "")
	if body := d.want(200, "GET", "/v1/receipts/%2F", "").body; !strings.Contains(body, "put") {
		t.Errorf("the receipts of the key / are %s", body)
	}
}

func TestAWishForConfirmationIsNeverIgnored(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d := door{t, g}
	d.want(200, "PUT", "/v1/kv/k", "v")
	d.want(200, "GET", "/v1/history/k", "", gateway.ConfirmHeader, "true")
	d.want(400, "GET", "/v1/history/k", "", gateway.ConfirmHeader, "please")
	d.want(400, "GET", "/v1/shards/0/heads", "", gateway.ConfirmHeader, "true")

	u.stop[u.Seats(0)[2]]()
	cfg := u.config(t, "c2")
	cfg.Timeout = 3 * time.Second
	door{t, open(t, cfg)}.want(503, "GET", "/v1/history/k", "", gateway.ConfirmHeader, "true")
}

// With a replica down, no answer may be a plain success.
func TestWishForConfirmationIsNeverDropped(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 1)
	cfg := u.config(t, "c2")
	cfg.Timeout = 3 * time.Second
	g := open(t, cfg)
	eventually(t, "the first seat leads", func() bool { return door{t, g}.status().Servers[u.Seats(0)[0]-1].Leads == 1 })
	u.stop[u.Seats(0)[2]]()

	var different []string
	for i := range 8 {
		different = append(different, gateway.ReceiptMetadata, strings.Repeat("x", i))
	}
	for want, earlier := range map[codes.Code][][]string{
		codes.Unknown:         {slices.Repeat([]string{gateway.ReceiptMetadata, "true"}, 20)},
		codes.InvalidArgument: {different, {gateway.ConfirmMetadata, "false"}},
	} {
		for _, pairs := range earlier {
			ctx := asking(metadata.AppendToOutgoingContext(t.Context(), pairs...), gateway.ConfirmMetadata)
			if _, err := dial(t, g, nil).Put(ctx, "k", "v"); status.Code(err) != want {
				t.Errorf("after %q: got %v, want %v", pairs, err, want)
			}
		}
	}
	door{t, g}.want(400, "PUT", "/v1/kv/k", "v", gateway.ConfirmHeader, "false", gateway.ConfirmHeader, "true")
}

// Such a path comes of an address that ends in a slash. A redirect would escape the key again.
func TestUntidyPathIsNotRedirectedToAnotherKey(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	for _, path := range []string{"//v1/kv/acme%2Ftrade", "//v1/kv/a//b", "/./v1/history/a%2Fb", "/v1/receipts/a//b", "//"} {
		got, err := new(http.Transport).RoundTrip(must(http.NewRequestWithContext(t.Context(), "GET", "http://"+g.HTTPAddress()+path, nil)))
		if err != nil {
			t.Fatal(err)
		}
		if body := must(io.ReadAll(got.Body)); got.Body.Close() != nil || got.StatusCode != 400 || !strings.Contains(string(body), "doubled slash") {
			t.Errorf("%s: got %d %s", path, got.StatusCode, body)
		}
	}
}
