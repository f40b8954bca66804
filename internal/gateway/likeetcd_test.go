package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func realEtcd(t *testing.T) *etcd.Client {
	clients, peers := "http://"+labtest.Address(t), "http://"+labtest.Address(t)
	cmd := exec.CommandContext(t.Context(), labtest.Tool(t, "etcd"), "--data-dir", t.TempDir(), "--listen-client-urls", clients, "--advertise-client-urls", clients,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default="+peers)
	must(0, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	c := must(etcd.New(etcd.Config{Endpoints: []string{clients}, Logger: zap.NewNop()}))
	t.Cleanup(func() { c.Close() })
	eventually(t, "etcd serves", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Get(ctx, "k")
		return err == nil
	})
	return c
}

func TestToolsRandomProgramsWithLeasesAndRangesGetEtcdsAnswers(t *testing.T) {
	t.Parallel()
	theirs := realEtcd(t)
	_, g := serving(t, 4)
	seed := labtest.Seed(t)
	a, b := newRandomProgram(t, dial(t, g, nil), seed), newRandomProgram(t, theirs, seed)
	for i := range 300 {
		call, got := a.step()
		if _, want := b.step(); got != want {
			t.Fatalf("seed %d, call %d: %s\n got %s\nwant %s", seed, i, call, got, want)
		}
	}
}

// A randomProgram puts answers into words, with each revision numbered as it first appears.
type randomProgram struct {
	*rand.Rand
	ctx       context.Context
	kv        pb.KVClient
	leases    pb.LeaseClient
	revisions map[int64]int
}

func newRandomProgram(t *testing.T, c *etcd.Client, seed uint64) *randomProgram {
	return &randomProgram{rand.New(rand.NewPCG(seed, 0)), t.Context(), pb.NewKVClient(c.ActiveConnection()), pb.NewLeaseClient(c.ActiveConnection()), map[int64]int{}}
}

func (p *randomProgram) step() (call, answer string) {
	id, err := 1+p.Int64N(3), error(nil)
	switch kind := p.IntN(16); kind {
	case 0, 1, 2:
		var got *pb.LeaseGrantResponse
		got, err = p.leases.LeaseGrant(p.ctx, &pb.LeaseGrantRequest{ID: id, TTL: anHour})
		call, answer = "grant", fmt.Sprint(got.GetID(), got.GetTTL())
	case 3:
		_, err = p.leases.LeaseRevoke(p.ctx, &pb.LeaseRevokeRequest{ID: id})
		call = "revoke"
	case 4:
		var got *pb.LeaseTimeToLiveResponse
		got, err = p.leases.LeaseTimeToLive(p.ctx, &pb.LeaseTimeToLiveRequest{ID: id, Keys: true})
		slices.SortFunc(got.GetKeys(), slices.Compare)
		call, answer = "time to live", fmt.Sprintf("%d %t %q", got.GetGrantedTTL(), got.GetTTL() < 0, got.GetKeys())
	default:
		q := p.txn()
		var got *pb.TxnResponse
		got, err = p.kv.Txn(p.ctx, q)
		call, answer = q.String(), fmt.Sprint(got.GetSucceeded())
		for _, r := range got.GetResponses() {
			listed, deleted := r.GetResponseRange(), r.GetResponseDeleteRange()
			answer += fmt.Sprint("; ", listed.GetMore(), deleted.GetDeleted(), p.show(slices.Concat(listed.GetKvs(), deleted.GetPrevKvs(), []*mvccpb.KeyValue{r.GetResponsePut().GetPrevKv()})))
		}
	}
	all := must(p.kv.Range(p.ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
	return fmt.Sprint(call, " ", id), fmt.Sprint(answer, " ", err, " leaves ", p.show(all.Kvs))
}

func (p *randomProgram) show(kvs []*mvccpb.KeyValue) (text string) {
	number := func(revision int64) int {
		if p.revisions[revision] == 0 {
			p.revisions[revision] = len(p.revisions) + 1
		}
		return p.revisions[revision]
	}
	for _, kv := range kvs {
		if kv != nil {
			text += fmt.Sprintf("(%s=%s %d %d v%d lease %d)", kv.Key, kv.Value, number(kv.CreateRevision), number(kv.ModRevision), kv.Version, kv.Lease)
		}
	}
	return text
}

func (p *randomProgram) key() []byte { return []byte{byte('a' + p.IntN(2)), byte('0' + p.IntN(3))} }

func (p *randomProgram) txn() *pb.TxnRequest {
	q := new(pb.TxnRequest)
	for range p.IntN(2) {
		c := &pb.Compare{Key: p.key(), Result: pb.Compare_CompareResult(p.IntN(4)), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: p.Int64N(3)}}
		if p.IntN(2) == 0 {
			c.Target, c.TargetUnion = pb.Compare_LEASE, &pb.Compare_Lease{Lease: p.Int64N(4)}
		}
		q.Compare = append(q.Compare, c)
	}
	for range 1 + p.IntN(2) {
		q.Success = append(q.Success, p.request())
	}
	q.Failure = []*pb.RequestOp{p.request()}
	return q
}

func (p *randomProgram) request() *pb.RequestOp {
	key, end, showsPrevious := p.key(), []byte(nil), p.IntN(2) == 0
	if p.IntN(2) == 0 {
		end = []byte{key[0] + 1}
	}
	switch p.IntN(7) {
	case 0:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: showsPrevious}}}
	case 1, 2:
		get := &pb.RangeRequest{Key: key, RangeEnd: end, Limit: p.Int64N(3), SortOrder: pb.RangeRequest_ASCEND, SortTarget: pb.RangeRequest_SortTarget(2 * p.IntN(2))}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: get}}
	}
	put := &pb.PutRequest{Key: key, PrevKv: showsPrevious, IgnoreValue: p.IntN(8) == 0, IgnoreLease: p.IntN(8) == 0}
	if !put.IgnoreValue {
		put.Value = fmt.Append(nil, p.IntN(100))
	}
	if !put.IgnoreLease {
		put.Lease = p.Int64N(4)
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}
