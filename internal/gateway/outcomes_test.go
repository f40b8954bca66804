package gateway_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// C2006: the outcomes are taken from their declarations, so that a new one cannot be left out.
func TestEveryOutcomeHasItsCountersAndStatuses(t *testing.T) {
	t.Parallel()
	d := lonely(t)
	declared := regexp.MustCompile(`Outcome = "(\w+)"`).FindAllSubmatch(must(os.ReadFile("front/problem.go")), -1)
	if len(declared) < 9 {
		t.Fatalf("only %d outcomes are declared", len(declared))
	}
	for _, match := range declared {
		outcome := gateway.Outcome(match[1])
		d.Count(outcome)
		const series = 2 * 5 // doors and kinds
		if n := strings.Count(d.want(200, "GET", "/metrics", "").body, fmt.Sprintf("outcome=%q} 1\n", outcome)); n != series {
			t.Errorf("%s is counted in %d series of %d", outcome, n, series)
		}
		answer := httptest.NewRecorder()
		front.SendProblem(answer, outcome.Because("why"))
		if code := status.Code(gateway.StatusOf(outcome.Because("why"))); outcome != gateway.OK && (answer.Code < 400 || code == codes.OK) {
			t.Errorf("%s is told as %d and %v", outcome, answer.Code, code)
		}
	}
}

// C2006: these endings run on the goroutine that all calls share.
func TestAPanicFailsOnlyItsCall(t *testing.T) {
	t.Parallel()
	u, sound := serving(t, 1)
	cfg := u.config(t, "c5")
	cfg.Logger = slog.New(slog.DiscardHandler)
	g := must(gateway.Open(cfg))
	g.ForgetCounters()
	labtest.Background(t, g.Run)
	d, c := door{t, g}, dial(t, g, nil)
	d.want(504, "PUT", "/v1/kv/a", "1")
	d.want(504, "POST", gateway.TxnPath, `{"then": [{"put": "b", "value": "2"}]}`)
	_, putErr := c.Put(t.Context(), "c", "3")
	_, txnErr := c.Txn(t.Context()).Then(clientv3.OpPut("d", "4"), clientv3.OpPut("e", "5")).Commit()
	if status.Code(putErr) != codes.Unknown || status.Code(txnErr) != codes.Unknown {
		t.Errorf("etcd's API gave %v and %v", putErr, txnErr)
	}
	door{t, sound}.holds("a", "1", "b", "2", "c", "3", "d", "4")
	d.want(200, "GET", gateway.RangePath, "")
}

// W2088: a broken connection is Unavailable too, but has no trailer.
func TestARefusalHasItsTrailer(t *testing.T) {
	t.Parallel()
	var trailer metadata.MD
	kv := pb.NewKVClient(dial(t, lonely(t).Gateway, nil).ActiveConnection())
	_, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("k")}, grpc.Trailer(&trailer), grpc.WaitForReady(true))
	if status.Code(err) != codes.Unavailable || !slices.Equal(trailer.Get("ledgerwatch-outcome"), []string{"refused"}) {
		t.Errorf("got %v, with the trailer %v", err, trailer)
	}
}

// W2088
func TestToolsTellARefusalFromABrokenConnection(t *testing.T) {
	t.Parallel()
	needLibrary(t, "node", "-e", "require('etcd3')")
	needLibrary(t, python, "-c", "import etcd3")
	for address, want := range map[string]string{lonely(t).EtcdAddress(): "refused\n", labtest.Address(t): "unknown\n"} {
		for tool, script := range map[string]string{"node": "testdata/outcome.js", python: "testdata/outcome.py"} {
			if got := runTool(t, "", tool, script, address); got != want {
				t.Errorf("%s printed %q, and not %q", script, got, want)
			}
		}
	}
}

func TestAnErrorOfNoKnownKindLeavesAWriteInDoubt(t *testing.T) {
	if got := gateway.ExplainSteps(errors.New("something new")); got.Outcome != gateway.Unknown {
		t.Errorf("got %s: %v", got.Outcome, got)
	}
}
