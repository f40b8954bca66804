package gateway_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// In these tests a caller writes and reads the key "k", and then another value takes a revision that it was shown.

// showRevision has a client write the key many times, so that another log can catch up, and read it.
func showRevision(t *testing.T, c *client.Client) uint64 {
	for range 30 {
		must(c.Put(t.Context(), []byte("k"), []byte("seen")))
	}
	return must(c.Get(t.Context(), []byte("k"))).Revision
}

// reuseRevision has a client write the key until it is at one of the last revisions that were shown, and returns that.
// An election may take any one index, so it aims a little short.
func reuseRevision(t *testing.T, c *client.Client, revision uint64) (at uint64) {
	eventually(t, "the key is at that revision again", func() bool {
		if r, err := c.Put(t.Context(), []byte("k"), []byte("unseen")); err == nil {
			at = r.Index
		}
		return at >= revision-5
	})
	if at > revision {
		t.Fatalf("the key went past revision %d, to %d", revision, at)
	}
	return at
}

// reuseAfterAWaiver returns the gateway that showed the revision, which has restarted since, and one that did not.
func reuseAfterAWaiver(t *testing.T) (same, other door, revision uint64) {
	same, other, writer, revision := undoByAWaiver(t)
	return same, other, reuseRevision(t, writer, revision)
}

// undoneWrites follow the key's first.
const undoneWrites = 30

// undoByAWaiver is reuseAfterAWaiver up to the waiver. It also returns a client to write with.
func undoByAWaiver(t *testing.T) (same, other door, writer *client.Client, revision uint64) {
	u := newUnion(t, 1)
	u.start(t, u.Servers()...)
	cfg := u.config(t, "c1")
	first := door{t, must(gateway.Open(cfg))}
	stopFirst := labtest.Background(t, first.Gateway.Run)
	first.want(200, "PUT", "/v1/kv/k", "old", gateway.ConfirmHeader, "true")
	goBack := u.copyDisks(t)
	for range undoneWrites {
		first.want(200, "PUT", "/v1/kv/k", "seen")
	}
	revision, _ = gateway.ParseETag(first.want(200, "GET", "/v1/kv/k", "").header.Get("ETag"))
	stopFirst()
	goBack()

	waived := chartertest.Amended(u.Charter, u.Waiver(0, u.Seats(0)))
	same, other = door{t, open(t, cfg)}, door{t, open(t, u.config(t, "c2"))}
	for _, d := range []door{same, other} {
		d.want(200, "POST", "/v1/charter", string(waived.File()))
	}
	writer = must(client.Open(client.Config{Charter: waived, Key: chartertest.Key("c2"), Logger: logger(t, "writer")}))
	t.Cleanup(func() { writer.Close() })
	return same, other, writer, revision
}

func (d door) swapAt(revision uint64) response {
	return d.send("PUT", "/v1/kv/k", strings.NewReader("swapped"), "If-Match", gateway.ETag(revision))
}

func TestRevisionFromBeforeAWaiverMustBeReadAgain(t *testing.T) {
	t.Parallel()
	d, _, revision := reuseAfterAWaiver(t)
	c, put := dial(t, d.Gateway, nil), etcd.OpPut("k", "swapped")
	for range 2 { // no try, nor any read that the gateway makes for one, may clear the way for the next
		if got := d.swapAt(revision); got.code != 503 || got.header.Get("Retry-After") != "" || got.problem().Reason != client.ErrReadAgain.Error() {
			t.Fatalf("the write gets %d %s", got.code, got.body)
		}
		for _, then := range [][]etcd.Op{{put}, {etcd.OpGet("k"), put}} {
			_, err := c.Txn(t.Context()).If(atRevision("k", int64(revision))).Then(then...).Else(etcd.OpGet("k")).Commit()
			if err == nil || !strings.Contains(err.Error(), client.ErrReadAgain.Error()) {
				t.Fatalf("a Txn of %d requests ends with: %v", len(then), err)
			}
		}
	}
	// A Txn on a revision that the key has left fails as usual, and shows its caller the key.
	got := must(c.Txn(t.Context()).If(atRevision("k", int64(revision-1))).Then(put).Else(etcd.OpGet("k")).Commit())
	if got.Succeeded || string(got.Responses[0].GetResponseRange().Kvs[0].Value) != "unseen" {
		t.Fatalf("a Txn on an older revision gets %v", got)
	}
	if got := d.swapAt(revision); got.code != 200 {
		t.Fatalf("after a new read the write gets %d %s", got.code, got.body)
	}
}

func TestOnlyAnAnswerWithTheValueIsANewRead(t *testing.T) {
	t.Parallel()
	d, _, revision := reuseAfterAWaiver(t)
	c, put, at := dial(t, d.Gateway, nil), etcd.OpPut("k", "swapped"), int64(revision)
	mod, wrongValue := etcd.ModRevision("k"), etcd.Compare(etcd.Value("k"), "=", "seen")
	txn := func(conditions ...etcd.Cmp) etcd.Txn { return c.Txn(t.Context()).If(conditions...) }
	created := must(c.Get(t.Context(), "k", etcd.WithKeysOnly())).Kvs[0].CreateRevision
	for name, step := range map[string]func(){
		"HEAD":              func() { d.want(200, "HEAD", "/v1/kv/k", "") },
		"HEAD, if there":    func() { d.send("HEAD", "/v1/kv/k", nil, "If-Match", gateway.ETag(revision)) },
		"GET, if there":     func() { d.want(503, "GET", "/v1/kv/k", "", "If-Match", gateway.ETag(revision)) },
		"GET, if elsewhere": func() { d.want(412, "GET", "/v1/kv/k", "", "If-Match", gateway.ETag(revision-1)) },
		"history":           func() { d.want(200, "GET", "/v1/history/k", "") },
		"count":             func() { must(c.Get(t.Context(), "k", etcd.WithCountOnly())) },
		"older revision":    func() { must(txn(atRevision("k", at-1)).Then(put).Commit()) },
		"wrong value":       func() { must(txn(wrongValue).Then(put).Else(etcd.OpGet("k", etcd.WithKeysOnly())).Commit()) },
		"exists":            func() { must(txn(etcd.Compare(etcd.Version("k"), ">", 0)).Commit()) },
	} {
		if step(); d.swapAt(revision).code != 503 {
			t.Fatalf("after the step %q the old condition is served", name)
		}
	}
	for i, stale := range []etcd.Txn{
		txn(etcd.Compare(mod, "!=", 0), atRevision("k", at)).Then(etcd.OpGet("k"), put),
		txn(etcd.Compare(mod, "!=", at)).Else(put),
		txn(etcd.Compare(mod, "<", at+1)).Then(put),
		txn(etcd.Compare(etcd.Version("k"), ">", 1)).Then(put),
		txn(etcd.Compare(etcd.CreateRevision("k"), "=", created)).Then(put),
		txn(atRevision("k", at)),
	} {
		if _, err := stale.Commit(); err == nil || !strings.Contains(err.Error(), client.ErrReadAgain.Error()) {
			t.Fatalf("Txn %d ends with: %v", i, err)
		}
	}
	if !must(txn(etcd.Compare(etcd.Value("k"), "=", "unseen")).Then(put).Commit()).Succeeded {
		t.Fatal("a Txn that names the value fails")
	}
	must(c.Get(t.Context(), "k"))
	if !must(txn(etcd.Compare(etcd.CreateRevision("k"), "=", created)).Then(put).Commit()).Succeeded {
		t.Fatal("after a new read a Txn on the create revision fails")
	}
}

func TestRevisionFromABranchThatIsGivenUpMustBeReadAgain(t *testing.T) {
	t.Parallel()
	u := startForkable(t)
	c := u.client(t, "c2")
	u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{} })
	revision := reuseRevision(t, u.padder, showRevision(t, c))
	for range 16 { // so that this branch is the longer
		must(u.padder.Put(t.Context(), []byte("other"), nil))
	}
	if value := u.end(t, "k"); value != "unseen" {
		t.Fatalf("the branch with %q was kept", value)
	}
	eventually(t, "the client knows of the fork", func() bool { return c.Status().GivenUp > 0 })

	if _, err := c.CompareAndSwap(t.Context(), []byte("k"), revision, nil); !errors.Is(err, client.ErrReadAgain) {
		t.Fatalf("the write ends with: %v", err)
	}
	if r := must(c.CompareAndSwap(t.Context(), []byte("k"), must(c.Get(t.Context(), []byte("k"))).Revision, nil)); r.Conflict || r.Revision != revision {
		t.Fatalf("after a new read the write finds revision %d", r.Revision)
	}
}

const replacedUnseen = "a conditional write has replaced a value that its caller never saw"

func TestWriteSentDuringAForkReplacesNoUnseenValue(t *testing.T) {
	knownbug.Open(t, "W170", replacedUnseen)
	u := startForkable(t)
	c := u.client(t, "c1")
	var diverted atomic.Bool
	u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{!diverted.Load(), diverted.Load()} })
	revision := reuseRevision(t, u.padder, showRevision(t, c))
	diverted.Store(true)
	c.Start(client.Op{Kind: client.Put, Key: []byte("k"), Value: []byte("swapped"), If: true, Expect: revision}, patience, func(*client.Result, error) {})
	eventually(t, "the write is applied", func() bool { return string(must(u.padder.Get(t.Context(), []byte("k"))).Value) == "swapped" })
	t.Fatal(replacedUnseen)
}

// The rogue shows the gateway one branch, and would apply its writes on the other.
func TestConfirmedWriteDuringAForkReplacesNoUnseenValue(t *testing.T) {
	t.Parallel()
	u := startForkable(t)
	cfg := u.config(t, "c1")
	cfg.Timeout = 2 * time.Second
	d := door{t, open(t, cfg)}
	c := dial(t, d.Gateway, nil)
	eventually(t, "the gateway serves", func() bool { return d.status().Serving == 1 && d.send("PUT", "/v1/kv/k", nil).code == 200 })
	u.fork(t, func(f *frame.Requests) [2]bool {
		diverted := slices.ContainsFunc(f.Calls, func(c frame.Call) bool { return c.Request.If })
		return [2]bool{!diverted, diverted}
	})
	var shown uint64
	for range 30 {
		shown, _ = gateway.ParseETag(d.want(200, "PUT", "/v1/kv/k", "seen").header.Get("ETag"))
	}
	revision, put := reuseRevision(t, u.padder, shown), etcd.OpPut("k", "swapped")

	var writes sync.WaitGroup
	for _, condition := range []etcd.Cmp{
		atRevision("k", int64(revision)), etcd.Compare(etcd.ModRevision("k"), "<", int64(shown+1)), etcd.Compare(etcd.Value("k"), "=", "seen"),
	} {
		writes.Go(func() {
			_, err := c.Txn(asking(t.Context(), gateway.ConfirmMetadata)).If(condition).Then(put).Commit()
			if err == nil || !strings.Contains(err.Error(), client.ErrRefused.Error()) {
				t.Errorf("a Txn ends with: %v", err)
			}
		})
	}
	got := d.send("PUT", "/v1/kv/k", strings.NewReader("swapped"), "If-Match", gateway.ETag(revision), gateway.ConfirmHeader, "true")
	writes.Wait()
	if value := must(u.padder.Get(t.Context(), []byte("k"))).Value; got.code != 503 || string(value) != "unseen" {
		t.Fatalf("the write gets %d %s, and the other branch has %q", got.code, got.body, value)
	}
}

func TestAnotherCallersReadLetsNoOldConditionPass(t *testing.T) {
	knownbug.Open(t, "W171", replacedUnseen)
	d, _, revision := reuseAfterAWaiver(t)
	if d.want(200, "GET", "/v1/kv/k", ""); d.swapAt(revision).code == 200 {
		t.Fatal(replacedUnseen)
	}
}

func TestAnotherGatewayLetsNoOldConditionPass(t *testing.T) {
	knownbug.Open(t, "W172", replacedUnseen)
	if _, other, revision := reuseAfterAWaiver(t); other.swapAt(revision).code == 200 {
		t.Fatal(replacedUnseen)
	}
}

func TestVersionThatRepeatsLetsNoOldConditionPass(t *testing.T) {
	knownbug.Open(t, "W185", replacedUnseen)
	d, _, writer, revision := undoByAWaiver(t)
	eventually(t, "the shard is past the revisions that were shown", func() bool {
		r, err := writer.Put(t.Context(), []byte("other"), nil)
		return err == nil && r.Index > revision
	})
	for range undoneWrites {
		must(writer.Put(t.Context(), []byte("k"), []byte("unseen")))
	}
	asShown := etcd.Compare(etcd.Version("k"), "=", 1+undoneWrites)
	if got, err := dial(t, d.Gateway, nil).Txn(t.Context()).If(asShown).Then(etcd.OpPut("k", "swapped")).Commit(); err == nil && got.Succeeded {
		t.Fatal(replacedUnseen)
	}
}

// rewrite puts back the value that the key has, by a Txn that compares it.
func rewrite(ctx context.Context, c *etcd.Client) error {
	_, err := c.Txn(ctx).If(etcd.Compare(etcd.Value("k"), "=", "open")).Then(etcd.OpPut("k", "open")).Commit()
	return err
}

func TestHeldTxnHoldsUpNoPlainTxn(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 1)
	cfg := u.config(t, "c2")
	cfg.Timeout = time.Minute
	d := door{t, open(t, cfg)}
	c := dial(t, d.Gateway, nil)
	d.want(200, "PUT", "/v1/kv/k", "open", gateway.ConfirmHeader, "true") // a new shard begins only once all three have met
	u.stop[u.Seats(0)[2]]()
	eventually(t, "two replicas serve", func() bool { return d.send("PUT", "/v1/kv/k", strings.NewReader("open")).code == 200 })

	go func() { _ = rewrite(asking(t.Context(), gateway.ConfirmMetadata), c) }()
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err := rewrite(ctx, c)
		if cancel(); err != nil {
			t.Fatalf("a plain Txn waits behind one that cannot be confirmed: %v", err)
		}
	}
}

const starves = "a confirmed Txn does not apply, although its comparison always holds"

func TestConfirmedTxnOnTheValueOfABusyKeyApplies(t *testing.T) {
	knownbug.Open(t, "H291", starves)
	_, g := serving(t, 1)
	c := dial(t, g, nil)
	must(c.Put(t.Context(), "k", "open"))
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, _ = c.Put(ctx, "k", "open")
		}
	}()
	if err := rewrite(asking(ctx, gateway.ConfirmMetadata), c); err != nil {
		t.Fatalf("%s: %v", starves, err)
	}
}
