package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// needLibrary skips a test unless a command that loads the library succeeds.
func needLibrary(t *testing.T, tool string, args ...string) {
	if out, err := exec.Command(labtest.Tool(t, tool), args...).CombinedOutput(); err != nil && os.Getenv("LEDGERWATCH_TOOLS") == "1" {
		t.Fatalf("%s", out)
	} else if err != nil {
		t.Skipf("install etcd3 for %s, as .ci/run does, to run this test", tool)
	}
}

func TestToolsNodesEtcdClient(t *testing.T) {
	t.Parallel()
	needLibrary(t, "node", "-e", "require('etcd3')")
	_, g := serving(t, 4)
	runTool(t, "", "node", "testdata/client.js", g.EtcdAddress())
}

const python = "/usr/bin/python3" // the one that sees Debian's packages

func TestToolsPythonsEtcdClient(t *testing.T) {
	t.Parallel()
	needLibrary(t, python, "-c", "import etcd3")
	u, g := serving(t, 4)
	host, port, _ := net.SplitHostPort(g.EtcdAddress())
	if out := runTool(t, "", python, "testdata/client.py", host, port); !t.Failed() {
		u.signed(t, out)
	}
}

func TestToolsEtcdctlSeesACluster(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "etcdctl")
	_, g := serving(t, 1)
	door{t, g}.want(200, "PUT", "/v1/kv/warm", "")
	for command, want := range map[string]string{"endpoint status": g.EtcdAddress(), "endpoint health --cluster": "is healthy", "member list": "started, c1"} {
		if out := runTool(t, "", "etcdctl", append(strings.Fields(command), "--endpoints", g.EtcdAddress())...); !strings.Contains(out, want) {
			t.Errorf("etcdctl %s: %s", command, out)
		}
	}
}

// genuineEtcd starts etcd itself, and returns a client of it.
func genuineEtcd(t *testing.T) *etcd.Client {
	clients, peers := "http://"+labtest.Address(t), "http://"+labtest.Address(t)
	cmd := exec.CommandContext(t.Context(), labtest.Tool(t, "etcd"), "--data-dir", t.TempDir(), "--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	genuine := must(etcd.New(etcd.Config{Endpoints: []string{clients}, DialTimeout: patience, Logger: zap.NewNop()}))
	t.Cleanup(func() { genuine.Close() })
	return genuine
}

func TestToolsEtcdItselfAnswersTxnsAlike(t *testing.T) {
	t.Parallel()
	genuine := genuineEtcd(t)
	_, g := serving(t, 4)
	seed := rand.Uint64()
	ours, theirs := randomTxns(t, dial(t, g, nil), seed), randomTxns(t, genuine, seed)
	for i := range ours {
		if ours[i] != theirs[i] {
			t.Fatalf("seed %d, Txn %d: a gateway says\n%s\nand etcd\n%s", seed, i, ours[i], theirs[i])
		}
	}
}

// randomTxns returns the answers to some Txns on a few keys, with revisions numbered in order of appearance.
func randomTxns(t *testing.T, c *etcd.Client, seed uint64) (answers []string) {
	r, revisions := rand.New(rand.NewPCG(seed, 0)), map[int64]int{0: 0}
	past := map[string][]int64{} // by key, as the revisions of unrelated writes need not follow each other
	describe := func(records ...*mvccpb.KeyValue) (text string) {
		for _, kv := range records {
			for _, revision := range []int64{kv.GetCreateRevision(), kv.GetModRevision()} {
				if _, seen := revisions[revision]; !seen {
					revisions[revision] = len(revisions)
				}
			}
			past[string(kv.GetKey())] = append(past[string(kv.GetKey())], kv.GetModRevision(), kv.GetModRevision()-1)
			text += fmt.Sprintf("%s %q %d %d %d", kv.GetKey(), kv.GetValue(), kv.GetVersion(), revisions[kv.GetCreateRevision()], revisions[kv.GetModRevision()])
		}
		return text
	}
	value := func() string { return []string{"", "a", "b"}[r.IntN(3)] }
	near := func(n int64) int64 { return []int64{n, n, n, n + 1, n - 1, 0}[r.IntN(6)] }
	key := func() string { return fmt.Sprint("k", r.IntN(6)) }
	branch := func() (ops []etcd.Op) {
		for range r.IntN(5) {
			k := key()
			then := append([]int64{0}, past[k]...)[r.IntN(1+len(past[k]))]
			ops = append(ops, []etcd.Op{
				etcd.OpGet(k), etcd.OpGet(k, etcd.WithRev(then)), etcd.OpGet(k, etcd.WithKeysOnly()), etcd.OpGet(k, etcd.WithCountOnly()),
				etcd.OpPut(k, value()), etcd.OpPut(k, value()), etcd.OpPut(k, value(), etcd.WithPrevKV()), etcd.OpDelete(k), etcd.OpDelete(k, etcd.WithPrevKV()),
			}[r.IntN(9)])
		}
		return ops
	}
	for range 400 {
		var compares []etcd.Cmp
		var answer string
		for range r.IntN(3) {
			var now *mvccpb.KeyValue
			k, operator := key(), []string{"=", "=", "=", "!=", "<", ">"}[r.IntN(6)]
			for _, kv := range must(c.Get(t.Context(), k)).Kvs {
				now = kv
			}
			answer += describe(now)
			compares = append(compares, []etcd.Cmp{
				etcd.Compare(etcd.Value(k), operator, value()),
				etcd.Compare(etcd.Version(k), operator, near(now.GetVersion())),
				etcd.Compare(etcd.ModRevision(k), operator, near(now.GetModRevision())),
				etcd.Compare(etcd.CreateRevision(k), operator, near(now.GetCreateRevision())),
				etcd.Compare(etcd.LeaseValue(k), operator, near(0)),
			}[r.IntN(5)])
		}
		got, err := c.Txn(t.Context()).If(compares...).Then(branch()...).Else(branch()...).Commit()
		if err != nil { // a key is written twice
			answers = append(answers, err.Error())
			continue
		}
		answer += fmt.Sprint(" ", got.Succeeded)
		for _, a := range got.Responses {
			get, deleted := a.GetResponseRange(), a.GetResponseDeleteRange()
			answer += fmt.Sprintln(";", get.GetCount(), describe(get.GetKvs()...), describe(a.GetResponsePut().GetPrevKv()), deleted.GetDeleted(), describe(deleted.GetPrevKvs()...))
		}
		answers = append(answers, answer)
	}
	return answers
}
