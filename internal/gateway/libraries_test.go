package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// dialAs returns a connection with gRPC's usual limits, which names itself as a library does.
func dialAs(t *testing.T, g *gateway.Gateway, agent string, options ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient(g.EtcdAddress(), append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent(agent))...))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// rawWatches is a stream that nothing resumes.
type rawWatches struct{ pb.Watch_WatchClient }

func watchAs(t *testing.T, g *gateway.Gateway, agent string) rawWatches {
	return rawWatches{must(pb.NewWatchClient(dialAs(t, g, agent)).Watch(labtest.Context(t)))}
}

func (s rawWatches) ask(q *pb.WatchCreateRequest) {
	s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: q}})
}

func (s rawWatches) create(q *pb.WatchCreateRequest) (*pb.WatchResponse, error) {
	s.ask(q)
	return s.Recv()
}

// H2096 and H2401. The shards serve, but give no watch its first revision.
func TestAWatchThatCannotBeginEndsNoOther(t *testing.T) {
	t.Parallel()
	u := union{labtest.InProcess(t, 4, 4, 5, 1)}
	cfg := u.config(t, "c1")
	cfg.Timeout = 100 * time.Millisecond
	g := open(t, cfg)
	u.Lose(func(_ string, f frame.Frame) bool {
		_, isLost := f.(*frame.ClaimsAsk)
		return isLost
	})
	var s rawWatches
	eventually(t, "a watch is refused, and its stream stays", func() bool { // which takes a look at the shards
		s = watchAs(t, g, "")
		got, _ := s.create(&pb.WatchCreateRequest{Key: []byte("k")})
		return got.GetCanceled()
	})
	if got, err := s.create(&pb.WatchCreateRequest{Key: []byte("k"), StartRevision: 5}); err != nil || got.Canceled {
		t.Errorf("one that resumes got %v, %v", got, err)
	}
	if got, err := watchAs(t, g, "grpc-node-js/1.12").create(&pb.WatchCreateRequest{Key: []byte("k")}); !got.GetCanceled() { // H2723
		t.Errorf("Node, whose later watches would wait behind it, got %v, %v", got, err)
	}
}

// H2401. The libraries try again when their stream breaks.
func TestAWatchThatIsBegunWhileNoShardServesIsNotCancelled(t *testing.T) {
	t.Parallel()
	if got, err := watchAs(t, lonely(t).Gateway, "").create(&pb.WatchCreateRequest{Key: []byte("k")}); status.Code(err) != codes.Unavailable {
		t.Errorf("it got %v, %v", got, err)
	}
}

// H2096 and W2521.
func TestEachLibraryHearsThatAWatchIsDenied(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	node, desk := watchAs(t, g, "grpc-node-js/1.12"), &pb.WatchCreateRequest{Key: []byte("desk")}
	isCancelled := func(created *pb.WatchResponse) {
		t.Helper()
		if got, err := node.Recv(); created.Canceled || got.GetWatchId() != created.WatchId || !strings.Contains(got.GetCancelReason(), "access rules") {
			t.Fatalf("Node got %v, and then %v, %v", created, got, err)
		}
	}
	running := must(node.create(desk))
	must(node.create(&pb.WatchCreateRequest{Key: []byte("pay")}))
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "desk", Read: []string{"c2"}}}})
	isCancelled(running)
	eventually(t, "the gateway has the amendment", func() bool { return door{t, g}.status().Version == u.Charter.Version() })
	door{t, g}.put("pay", "1")
	if got := must(node.Recv()); len(got.Events) != 1 {
		t.Errorf("its other watch got %v", got)
	}
	if got, err := node.create(desk); !got.GetCreated() || !strings.Contains(got.GetCancelReason(), "access rules") {
		t.Errorf("Node's new watch got %v, %v", got, err)
	} else if got, err := node.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("Node, which creates no further watch on that stream, got %v, %v", got, err)
	}
	if got, err := watchAs(t, g, "grpc-python/1.51").create(desk); status.Code(err) != codes.PermissionDenied {
		t.Errorf("Python got %v, %v", got, err)
	}
}

// H2096. To go on from where it is told loses nothing, and brings the true reason.
func TestPythonsOtherWatchesOutlastOneThatIsDenied(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	s := watchAs(t, g, "grpc-python/1.51")
	desk := must(s.create(&pb.WatchCreateRequest{Key: []byte("desk")}))
	must(s.create(&pb.WatchCreateRequest{Key: []byte("pay")}))
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "desk", Read: []string{"c2"}}}})
	ended, err := s.Recv()
	if err != nil || ended.WatchId != desk.WatchId || ended.CompactRevision != ended.Header.Revision+1 {
		t.Fatalf("the denied watch got %v, %v", ended, err)
	}
	door{t, g}.put("pay", "1")
	if got, err := s.Recv(); len(got.GetEvents()) != 1 {
		t.Errorf("the other got %v, %v", got, err)
	}
	eventually(t, "the gateway has the amendment", func() bool { return door{t, g}.status().Version == u.Charter.Version() })
	if got, err := s.create(&pb.WatchCreateRequest{Key: []byte("desk"), StartRevision: ended.CompactRevision}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("going on got %v, %v", got, err)
	}
}

// etcd's recipes are to watch from the revision that "compacted" names, or to list at it and watch after it.
func TestADeniedPythonWatchGoesOnWithNoChangeSkippedOrRepeated(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	writer, s := u.Client("c2"), watchAs(t, g, "grpc-python/1.51")
	var written, heard []int64
	write := func() {
		written = append(written, int64(must(writer.Put(labtest.Context(t), []byte("desk"), nil)).Index))
	}
	hear := func() *pb.WatchResponse {
		got := must(s.Recv())
		for _, event := range got.Events {
			heard = append(heard, event.Kv.ModRevision)
		}
		return got
	}
	must(s.create(&pb.WatchCreateRequest{Key: []byte("desk")}))
	must(s.create(&pb.WatchCreateRequest{Key: []byte("pay")}))
	write()
	ended := hear()
	write()
	u.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "desk", Write: []string{"c2"}}}})
	for ended.CompactRevision == 0 {
		write()
		ended = hear()
	}
	write()
	u.Amend(charter.Change{Kind: charter.SetAccess})
	eventually(t, "the revision can be listed at", func() bool {
		d := door{t, g}
		return d.status().Version == u.Charter.Version() && d.send("GET", fmt.Sprint("/v1/kv/desk?revision=", ended.CompactRevision), nil).code == 200
	})
	must(s.create(&pb.WatchCreateRequest{Key: []byte("desk"), StartRevision: ended.CompactRevision}))
	for !slices.Contains(heard, written[len(written)-1]) {
		if got := hear(); got.CompactRevision != 0 { // by members that have yet to hear of the amendment
			s.ask(&pb.WatchCreateRequest{Key: []byte("desk"), StartRevision: got.CompactRevision})
		}
	}
	if !slices.Equal(heard, written) {
		t.Errorf("it heard %d of %d", heard, written)
	}
}

// H2099
func TestAWatchThatRequiresALeaderEndsAtAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	got := <-dial(t, lonely(t).Gateway, nil).Watch(etcd.WithRequireLeader(labtest.Context(t)), "k", etcd.WithRev(5))
	if !errors.Is(got.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("the watch gave %v", got.Err())
	}
}

// H2100
func TestALargeRevisionComesInFragments(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	var deletes []etcd.Op
	for i := range 5 {
		door{t, g}.put(fmt.Sprint("k", i), strings.Repeat("v", reference.MaxValue-1))
		deletes = append(deletes, etcd.OpDelete(fmt.Sprint("k", i)))
	}
	s := watchAs(t, g, "")
	must(s.create(&pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: true}))
	must(dial(t, g, nil).Txn(t.Context()).Then(deletes...).Commit())
	keys := ""
	for hasMore := true; hasMore; {
		got, err := s.Recv()
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range got.Events {
			keys += string(e.PrevKv.Key)
		}
		hasMore = got.Fragment
	}
	if keys != "k0k1k2k3k4" {
		t.Errorf("the fragments have %s", keys)
	}
}

// W2520.
func TestNothingComesBetweenTheFragmentsOfAResponse(t *testing.T) {
	t.Parallel()
	const watches, keys = 4, 3
	_, g := serving(t, 1)
	s := watchAs(t, g, "")
	for range watches {
		must(s.create(&pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), Fragment: true}))
	}
	var puts []etcd.Op
	for i := range keys {
		puts = append(puts, etcd.OpPut(fmt.Sprint("k", i), strings.Repeat("v", 600<<10)))
	}
	must(dial(t, g, nil).Txn(t.Context()).Then(puts...).Commit())
	for events, last := 0, new(pb.WatchResponse); events < watches*keys; {
		got := must(s.Recv())
		if last.Fragment && got.WatchId != last.WatchId {
			t.Fatalf("watch %d comes between the fragments of watch %d", got.WatchId, last.WatchId)
		}
		events, last = events+len(got.Events), got
	}
}

// K4.
func TestTheFirstReadOfAnSTMHasTheWritesOfEveryShard(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 2)
	key := referencetest.Key(u.Charter, 0, "k")
	door{t, g}.put(key, "v")
	c := dial(t, g, nil)
	for range 20 {
		wrote := must(c.Put(t.Context(), referencetest.Key(u.Charter, 1, "other"), "v")).Header.Revision
		if got := must(c.Txn(t.Context()).Then(etcd.OpGet(key)).Commit()); len(got.Responses[0].GetResponseRange().Kvs) != 1 || got.Header.Revision < wrote {
			t.Fatalf("after a write at %d in the other shard, it got %v", wrote, got)
		}
	}
}

// W2091
func TestAReceiptThatIsTooLongFailsNoCall(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	ctx := metadata.AppendToOutgoingContext(t.Context(), gateway.ReceiptMetadata, "true")
	for room, want := range map[uint32]string{1 << 10: "ledgerwatch-receipt-omitted", 64 << 10: gateway.ReceiptMetadata} {
		var trailer metadata.MD
		_, err := pb.NewKVClient(dialAs(t, g, "", grpc.WithMaxHeaderListSize(room))).Put(ctx, &pb.PutRequest{Key: []byte("k")}, grpc.Trailer(&trailer))
		if err != nil || len(trailer.Get(want)) != 1 {
			t.Errorf("with room for %d bytes, a put gave %v and %.200v", room, err, trailer)
		}
	}
}

// C2092: a Txn has read a large value at a revision, again and again, and now waits for a shard that has stopped.
func TestWhatATxnHasReadCountsTowardsItsShare(t *testing.T) {
	t.Parallel()
	const reads = 4
	u, g := serving(t, 1)
	d := door{t, g}
	ops := []etcd.Op{etcd.OpPut("other", "v")}
	for revision := d.put("k", strings.Repeat("v", reference.MaxValue)); len(ops) <= reads; {
		ops = append(ops, etcd.OpGet("k", etcd.WithRev(int64(revision))))
	}
	d.snapshot()
	u.Lose(func(_ string, f frame.Frame) bool {
		_, isRequest := f.(*frame.Requests)
		return isRequest
	})
	defer u.Lose(func(string, frame.Frame) bool { return false })
	go dial(t, g, nil).Txn(t.Context()).Then(ops...).Commit()
	free := regexp.MustCompile(`\nledgerwatch_caller_free_bytes (.*)`)
	eventually(t, "the values count", func() bool {
		return must(strconv.ParseFloat(free.FindStringSubmatch(d.want(200, "GET", "/metrics", "").body)[1], 64)) < 1<<30-reads*reference.MaxValue
	})
}

// H2104
func TestATxnIsNotFailedByTheBranchThatItLeaves(t *testing.T) {
	t.Parallel()
	_, g := serving(t, 1)
	future := int64(door{t, g}.put("k", "1")) + int64(time.Hour)
	if _, err := dial(t, g, nil).Txn(t.Context()).Then(etcd.OpPut("k", "2")).Else(etcd.OpGet("k", etcd.WithRev(future))).Commit(); err != nil {
		t.Error(err)
	}
	if _, err := dial(t, g, nil).Txn(t.Context()).Then(etcd.OpPut("k", "3"), etcd.OpGet("k", etcd.WithRev(future))).Commit(); !errors.Is(err, rpctypes.ErrFutureRev) {
		t.Errorf("the branch that is taken gave %v", err)
	}
	door{t, g}.holds("k", "2")
}

// W2222 and W2400: the caller gives up on a watch while its shard stalls, and asks for another. After a pause both come together.
func TestPythonIsNotToldLateThatAWatchIsCreated(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	door{t, g}.put("k", "v")
	var isStalled atomic.Bool
	u.Lose(func(_ string, f frame.Frame) bool {
		_, isLost := f.(*frame.ClaimsAsk)
		isStalled.CompareAndSwap(false, isLost)
		return isLost
	})
	conn := dialAs(t, g, "grpc-python/1.51")
	s := rawWatches{must(pb.NewWatchClient(conn).Watch(labtest.Context(t)))}
	patient := rawWatches{must(pb.NewWatchClient(conn).Watch(labtest.Context(t)))}
	patient.ask(&pb.WatchCreateRequest{Key: []byte("trades")})
	patient.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 7}}})
	s.ask(&pb.WatchCreateRequest{Key: []byte("trades")})
	eventually(t, "the first watch waits", isStalled.Load)
	s.ask(&pb.WatchCreateRequest{Key: []byte("limits")})
	for range 2 { // after which the gateway has surely heard that
		must(pb.NewClusterClient(conn).MemberList(t.Context(), new(pb.MemberListRequest)))
	}
	u.Lose(func(string, frame.Frame) bool { return false })
	if got, err := s.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("it is told %v, %v", got, err)
	}
	if got, err := patient.Recv(); !got.GetCreated() || got.GetCanceled() { // H2525
		t.Errorf("a caller that has only cancelled another watch is told %v, %v", got, err)
	}
}

// C2223: JSON has six bytes for each of these. It runs alone, as it counts all that the process allocates.
func TestAnAnswerThatHasNoRoomIsNeverEncoded(t *testing.T) {
	_, g := serving(t, 1)
	d := door{t, g}
	d.put("zeros", string(make([]byte, reference.MaxValue)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	d.want(503, "POST", gateway.TxnPath, `{"then": [`+strings.Repeat(`{"get": "zeros"}, `, 99)+`{"get": "zeros"}]}`)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 512<<20 {
		t.Errorf("the refusal took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
