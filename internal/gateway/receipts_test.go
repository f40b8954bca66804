package gateway_test

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// signed returns what three firms have signed in a receipt, which is in base64.
func (u union) signed(t *testing.T, text string) (*reference.Request, *reference.Result) {
	t.Helper()
	item, err := evidence.Decode(u.Charter.Union(), must(base64.StdEncoding.DecodeString(text)))
	receipt, ok := item.(*evidence.Receipt)
	if !ok {
		t.Fatalf("not a receipt: %v", err)
	}
	return &receipt.Request, must(receipt.Open(charter.NewChecker(u.Charter)))
}

func TestEtcdsAPIGivesAReceiptWhenAsked(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	kv, ctx, key := pb.NewKVClient(dial(t, g, nil).ActiveConnection()), metadata.AppendToOutgoingContext(t.Context(), gateway.ReceiptMetadata, "true"), []byte("k")
	var trailer metadata.MD
	signed := func(op reference.Op, header *pb.ResponseHeader) {
		t.Helper()
		request, result := u.signed(t, strings.Join(trailer.Get(gateway.ReceiptMetadata), ""))
		if request.Op != op || string(request.Key) != "k" || cmp.Or(result.Revision, uint64(result.Clock)) != uint64(header.Revision) {
			t.Errorf("the receipt of a %v at %d is for %+v: %+v", op, header.Revision, request, result)
		}
	}
	receipt := func() evidence.Item {
		return must(evidence.Decode(u.Charter.Union(), must(base64.StdEncoding.DecodeString(trailer.Get(gateway.ReceiptMetadata)[0]))))
	}
	signedAsTxn := func(header *pb.ResponseHeader) {
		t.Helper()
		if outcome, _, err := receipt().(*evidence.TxnReceipt).Open(charter.NewChecker(u.Charter)); err != nil || outcome.Revision != uint64(header.Revision) {
			t.Errorf("the receipt of a Txn at %d says %+v (%v)", header.Revision, outcome, err)
		}
	}
	signed(reference.Put, must(kv.Put(ctx, &pb.PutRequest{Key: key}, grpc.Trailer(&trailer))).Header)
	signedAsTxn(must(kv.Put(ctx, &pb.PutRequest{Key: key, PrevKv: true}, grpc.Trailer(&trailer))).Header)
	signed(reference.Get, must(kv.Range(ctx, &pb.RangeRequest{Key: key}, grpc.Trailer(&trailer))).Header)
	eventually(t, "a Txn that only reads has a snapshot for its receipt", func() bool {
		read := must(kv.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}}, grpc.Trailer(&trailer))).Header
		snapshot, ok := receipt().(*evidence.Snapshot)
		if !ok { // the third member was late, so the shard has voted
			signedAsTxn(read)
		} else if _, err := snapshot.Open(charter.NewChecker(u.Charter)); err != nil || uint64(snapshot.Txn.Deadline) != uint64(read.Revision) || len(snapshot.Keys[0].Rows) != 1 {
			t.Errorf("the receipt of a Txn that reads at %d says %+v (%v)", read.Revision, snapshot, err)
		}
		return ok
	})
	signed(reference.Delete, must(kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key}, grpc.Trailer(&trailer))).Header)
	if must(kv.Put(t.Context(), &pb.PutRequest{Key: key}, grpc.Trailer(&trailer))); len(trailer.Get(gateway.ReceiptMetadata)) > 0 {
		t.Error("a receipt came unasked")
	}
	for _, slip := range []string{"ture", ""} {
		if _, err := kv.Put(metadata.AppendToOutgoingContext(t.Context(), gateway.ReceiptMetadata, slip), &pb.PutRequest{Key: key}); status.Code(err) != codes.InvalidArgument {
			t.Errorf("the wish %q: %v", slip, err)
		}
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
	put := must(c.Put(named(t, "once"), "a/k", "v")).Header.Revision
	must(c.Put(named(t, "once"), "a/k", "v"))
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
			if request, result := u.signed(t, base64.StdEncoding.EncodeToString(k.Receipt)); result.Revision != k.Revision || result.Repeated || string(request.Key) != "a/k" {
				t.Errorf("at revision %d: %+v", k.Revision, result)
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
