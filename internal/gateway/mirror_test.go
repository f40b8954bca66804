package gateway_test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// etcdctl runs a command against the gateway until it or the test ends, and returns its output.
func (d door) etcdctl(format string, args ...any) *bufio.Scanner {
	words := strings.Fields(fmt.Sprintf(format, args...) + " --dial-timeout 1m --command-timeout 1m --endpoints " + d.EtcdAddress())
	cmd := exec.CommandContext(labtest.Context(d), labtest.Tool(d, "etcdctl"), words...)
	out := must(cmd.StdoutPipe())
	cmd.Stderr = d.Output()
	must(0, cmd.Start())
	d.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	return bufio.NewScanner(out)
}

func (d door) prints(out *bufio.Scanner, lines string) {
	d.Helper()
	for line := range strings.SplitSeq(lines, " ") {
		if !out.Scan() || out.Text() != line {
			d.Fatalf("etcdctl printed %q, and not the %q of %q", out.Text(), line, lines)
		}
	}
}

func TestToolsEtcdctlListsWatchesAndMirrors(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "etcdctl")
	mirror := genuineEtcd(t)
	_, g := serving(t, 4)
	d := door{t, g}
	d.inTurn("m/b=1", "m/a=2")
	cut := d.snapshot()
	d.inTurn("m/b=3")
	d.prints(d.etcdctl("get --prefix m/"), "m/a 2 m/b 3")
	d.prints(d.etcdctl("get --rev %d m/b", cut), "m/b 1")
	mirrored := func(want string) {
		eventually(t, "the mirror has "+want, func() bool { return summary(must(mirror.Get(t.Context(), "m/", etcd.WithPrefix()))) == want })
	}
	watch := d.etcdctl("watch --prefix m/ --rev %d", cut+1)
	d.etcdctl("make-mirror %s", mirror.Endpoints()[0])
	mirrored("a=2 b=3 2 false")
	d.inTurn("m/a=", "m/c=4")
	d.prints(watch, "PUT m/b 3 DELETE m/a  PUT m/c 4")
	mirrored("b=3 c=4 2 false")
}

func TestToolsEtcdItselfAnswersRangesAlike(t *testing.T) {
	t.Parallel()
	genuine := genuineEtcd(t)
	_, g := serving(t, 4)
	ours, r := dial(t, g, nil), rand.New(rand.NewPCG(labtest.Seed(t), 0))
	key := func() string { return "r/" + string(rune('a'+r.IntN(12))) }
	for _, i := range r.Perm(20) { // no two values are equal, as etcd leaves the order of those to chance
		key, value := key(), string(rune('A'+i))
		door{t, g}.inTurn(key + "=" + value)
		must(genuine.Put(t.Context(), key, value))
	}
	for range 200 {
		from, to, limit := key(), []string{key(), "r0", "\x00", ""}[r.IntN(4)], r.Int64N(5)
		target := []etcd.SortTarget{etcd.SortByKey, etcd.SortByCreateRevision, etcd.SortByModRevision, etcd.SortByValue}[r.IntN(4)]
		order, only := etcd.SortOrder(1+r.IntN(2)), r.IntN(3)
		options := []etcd.OpOption{etcd.WithRange(to), etcd.WithLimit(limit), etcd.WithSort(target, order), []etcd.OpOption{etcd.WithSerializable(), etcd.WithKeysOnly(), etcd.WithCountOnly()}[only]}
		got, want := must(ours.Get(t.Context(), from, options...)), must(genuine.Get(t.Context(), from, options...))
		if got.More && limit < got.Count && got.Count < want.Count {
			got.Count = want.Count // it is only a lower bound
		}
		if summary(got) != summary(want) {
			t.Fatalf("from %q to %q, limit %d, order %d of %d, only %d: a gateway says %q and etcd %q", from, to, limit, order, target, only, summary(got), summary(want))
		}
	}
}
