package gateway_test

import (
	"testing"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
)

func TestTheCharterBindsTheBranchThatALeasedTxnLeavesButNotARepeat(t *testing.T) {
	t.Parallel()
	everyone := []string{charter.Everyone}
	u, g := serving(t, 1, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "secret/"}, {Prefix: "acct/", Balanced: true, Read: everyone, Write: everyone}}
	})
	kv := dial(t, g, nil)
	leased := etcd.WithLease(must(kv.Grant(t.Context(), 600)).ID)
	for _, barred := range []etcd.Op{etcd.OpPut("secret/z", "1"), etcd.OpGet("secret/z"), etcd.OpDelete("acct/a")} {
		if _, err := kv.Txn(t.Context()).Then(etcd.OpPut("y", "1", leased)).Else(barred).Commit(); status.Code(err) != codes.PermissionDenied {
			t.Errorf("a branch with %s gave %v", barred.KeyBytes(), err)
		}
	}
	create := func() (*etcd.TxnResponse, error) {
		return kv.Txn(t.Context()).If(etcd.Compare(etcd.CreateRevision("pay/1"), "=", 0)).Then(etcd.OpPut("pay/1", "paid", leased)).Else(etcd.OpGet("pay/1")).Commit()
	}
	must(create())
	door{t, g}.amend(u, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "pay/", Read: everyone}}})
	if again, err := create(); err != nil || again.Succeeded {
		t.Errorf("the repeat gave %v, %v", again, err)
	}
}

func TestTheRepeatOfALeasedTxnIsNotDeniedOnceItsRightsAreGone(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "never/"}} })
	d, kv := door{t, g}, dial(t, g, nil)
	leased := etcd.WithLease(must(kv.Grant(t.Context(), 600)).ID)
	want := func(code codes.Code, record string) {
		t.Helper()
		_, err := kv.Txn(t.Context()).If(etcd.Compare(etcd.CreateRevision(record), "=", 0)).
			Then(etcd.OpPut(record, "paid", leased), etcd.OpPut("trade/"+record, "")).Else(etcd.OpGet("trade/" + record)).Commit()
		if status.Code(err) != code {
			t.Errorf("the Txn with %s gave %v, and should give %v", record, err, code)
		}
	}
	bar := func(prefix string) {
		d.amend(u, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "never/"}, {Prefix: prefix}}})
		eventually(t, "the shard has the amendment", func() bool { return d.send("DELETE", "/v1/kv/"+prefix+"0", nil).code == 403 })
	}
	// Without its range this Txn would be allowed, so the look at its record must not make it.
	_, err := kv.Txn(t.Context()).If(etcd.Compare(etcd.CreateRevision("pay/1"), "=", 0)).Then(etcd.OpPut("pay/1", "paid"), etcd.OpGet("never/", etcd.WithPrefix())).Commit()
	if status.Code(err) != codes.PermissionDenied {
		t.Errorf("a Txn with a forbidden range gave %v", err)
	}
	d.want(404, "GET", "/v1/kv/pay/1", "")
	want(codes.OK, "pay/1")
	bar("trade/")
	want(codes.Unknown, "pay/1")
	want(codes.PermissionDenied, "pay/2")
	bar("pay/")
	want(codes.Unknown, "pay/1")
	want(codes.PermissionDenied, "never/1")
}
