package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A split says which of a rogue leader's two processes hear a frame, and which one answers a member.
type split struct {
	hears  func(from charter.ID, f frame.Frame) [2]bool
	speaks map[charter.ID]int
}

// A forker is two processes that write the very same stream until they are split.
type forker struct {
	self  charter.ID
	clock dispute.Host
	now   time.Duration
	nodes [2]*server.Node
	hosts [2]*forkHost
	split *atomic.Pointer[split]
}

type forkHost struct {
	now    *time.Duration
	random *rand.Rand
	jobs   []func() func()
}

func (h *forkHost) Now() time.Duration                 { return *h.now }
func (h *forkHost) Random() uint64                     { return h.random.Uint64() }
func (h *forkHost) Go(_ loop.Payer, job func() func()) { h.jobs = append(h.jobs, job) }

func (r *forker) each(do func(i int, n *server.Node)) {
	r.now = r.clock.Now()
	for i, n := range r.nodes {
		do(i, n)
		for h := r.hosts[i]; len(h.jobs) > 0; h.jobs = h.jobs[1:] {
			if then := h.jobs[0](); then != nil {
				then()
			}
		}
	}
}

func (r *forker) Handle(from transport.Peer, f frame.Frame) {
	hears := [2]bool{true, true}
	if by := r.split.Load(); by != nil {
		hears = by.hears(from.Member, f)
	}
	encoded, _ := frame.Encode(r.nodes[0].Checker, f)
	r.each(func(i int, n *server.Node) {
		if own, err := frame.Decode(n.Checker, from.Member, r.self, slices.Clone(encoded)); err == nil && hears[i] {
			n.Handle(from, own)
		}
	})
}

func (r *forker) ServeFull()  { r.each(func(_ int, n *server.Node) { n.ServeFull() }) }
func (r *forker) Tick()       { r.each(func(_ int, n *server.Node) { n.Tick() }) }
func (r *forker) Idle() bool  { return r.nodes[0].Idle() && r.nodes[1].Idle() }
func (r *forker) Leave() bool { return true }

func (r *forker) Audit() (more bool) {
	r.each(func(_ int, n *server.Node) {
		for n.Audit() {
		}
	})
	return false
}

func (r *forker) Seal() (all server.Batch, err error) {
	var speaks map[charter.ID]int
	if by := r.split.Load(); by != nil {
		speaks = by.speaks
	}
	r.each(func(i int, n *server.Node) {
		batch, failed := n.Seal()
		if err = errors.Join(err, failed); failed == nil {
			err = errors.Join(err, batch.Synced())
		}
		all.Frames = append(all.Frames, slices.DeleteFunc(batch.Frames, func(out frame.Outgoing) bool { return speaks[out.To.Member] != i })...)
	})
	all.Synced = func() error { return nil }
	return all, err
}

// A follower is honest, but while the leader is split the network brings it only that leader's frames.
type follower struct {
	*server.Node
	leader charter.ID
	split  *atomic.Pointer[split]
}

func (n follower) Handle(from transport.Peer, f frame.Frame) {
	if n.split.Load() == nil || from.Member == n.leader {
		n.Node.Handle(from, f)
	}
}

// A forkedUnion is a union whose first seat can fork. Branch 0 is with seat 1, and is later given up. Branch 1 is with seat 2.
type forkedUnion struct {
	*union
	split  atomic.Pointer[split]
	padder *client.Client // c4, which only ever writes on branch 1
}

func startForkable(t *testing.T) *forkedUnion {
	u := &forkedUnion{union: newUnionOf(t, 4, 4, 1)}
	leader := u.Seats(0)[0]
	for _, id := range u.Servers() {
		cfg := server.Config{Charter: u.Charter, Key: chartertest.KeyOf(u.Charter, id), Dir: u.dirs[id], Logger: logger(t, u.Member(id).Name)}
		cfg.NewCore = func(c server.NodeConfig) (_ server.Core, err error) {
			if id != leader {
				node, err := server.NewNode(c)
				return follower{node, leader, &u.split}, err
			}
			r := &forker{self: id, clock: c.Host, now: c.Host.Now(), split: &u.split}
			for i := 0; i < len(r.nodes) && err == nil; i++ {
				r.hosts[i] = &forkHost{now: &r.now, random: rand.New(rand.NewPCG(1, 1))}
				disk := storage.NewMemory()
				if err := server.MarkFounder(disk, u.Charter, id); err != nil {
					return nil, err
				}
				r.nodes[i], err = server.NewNode(server.NodeConfig{
					Checker: chain.NewChecker(u.Charter), Key: c.Key, Disk: disk, CacheBytes: 1 << 20, Host: r.hosts[i], Logger: c.Logger,
					Usage: func() (time.Duration, transport.Tally) { return 0, transport.Tally{} },
				})
			}
			return r, err
		}
		u.stop[id] = u.run(t, cfg)
	}
	u.padder = u.client(t, "c4")
	eventually(t, "the first seat leads, and all three confirm", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		r, err := u.padder.Put(ctx, []byte("warm"), nil)
		return err == nil && r.Signed().Authenticator.Stream.Server == leader && u.padder.ConfirmResults(ctx, r) == nil
	})
	return u
}

func (u *forkedUnion) client(t *testing.T, name string) *client.Client {
	c := must(client.Open(client.Config{Charter: u.Charter, Key: chartertest.Key(name), Logger: logger(t, name)}))
	t.Cleanup(func() { c.Close() })
	return c
}

// fork splits the leader. Client c1's calls go where hears says, and those of c2 and c3 to branch 0.
func (u *forkedUnion) fork(t *testing.T, hears func(*frame.Requests) [2]bool) {
	speaks := map[charter.ID]int{u.Seats(0)[2]: 1, u.Named("c4").ID: 1}
	u.split.Store(&split{speaks: speaks, hears: func(from charter.ID, f frame.Frame) (by [2]bool) {
		switch f := f.(type) {
		case *frame.Requests:
			if from == u.Named("c1").ID {
				return hears(f)
			}
		case *frame.Relay, *frame.Evidence:
			return by
		}
		by[speaks[from]] = true
		return by
	}})
	for i := range 8 {
		must(u.padder.Put(t.Context(), fmt.Append(nil, "padding ", i), nil))
	}
}

// end stops the rogue, and returns a key's value once the honest replicas serve again.
func (u *forkedUnion) end(t *testing.T, key string) (value string) {
	u.stop[u.Seats(0)[0]]()
	u.split.Store(nil)
	reader := u.client(t, "c3")
	eventually(t, "the shard serves again", func() bool {
		r, err := reader.Get(t.Context(), []byte(key))
		if err == nil {
			value = string(r.Value)
		}
		return err == nil
	})
	return value
}

// Two parts of a program share a client, as its documents say. Each writes, and calls Confirm before it acts.
func TestBugConfirmPassesAnUndoneWriteOnASharedClient(t *testing.T) {
	t.Parallel()
	u := startForkable(t)
	shared := u.client(t, "c2")
	u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{} })
	must(shared.Put(t.Context(), []byte("first part"), []byte("v")))
	must(shared.Put(t.Context(), []byte("second part"), []byte("v")))
	value := u.end(t, "second part")

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	first := shared.Confirm(ctx)
	if second := shared.Confirm(ctx); second == nil && value != "v" {
		t.Fatalf("the second part's write is undone, and its Confirm succeeds; the first part's said: %v", first)
	}
}

// A program writes, and is restarted before it has called Confirm. Its directory has kept the receipt, and Confirm waits for that.
func TestBugConfirmPassesAnUndoneWriteAfterARestart(t *testing.T) {
	t.Parallel()
	u := startForkable(t)
	cfg := client.Config{Charter: u.Charter, Key: chartertest.Key("c2"), Dir: t.TempDir(), Logger: logger(t, "c2")}
	earlier := must(client.Open(cfg))
	u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{} })
	must(earlier.Put(t.Context(), []byte("k"), []byte("v")))
	must(0, earlier.Close())
	value := u.end(t, "k")

	later := must(client.Open(cfg))
	defer later.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := later.Confirm(ctx); err == nil && value != "v" {
		t.Fatalf("the write is undone and %d receipts were given up, but Confirm succeeds", later.Status().GivenUpEarlier)
	}
}

// putAndCrash has a client write a key, and returns its directory as it was when the result was handed out.
func putAndCrash(t *testing.T, c *client.Client, dir, key, value string) (left string) {
	left, outcome := t.TempDir(), make(chan error)
	c.Start(client.Op{Kind: client.Put, Key: []byte(key), Value: []byte(value)}, patience, func(_ *client.Result, err error) {
		for copied := os.ErrNotExist; err == nil && errors.Is(copied, os.ErrNotExist); { // a file may be deleted meanwhile
			copied = errors.Join(os.RemoveAll(left), os.CopyFS(left, os.DirFS(dir)))
		}
		outcome <- err
	})
	must(0, errors.Join(<-outcome, c.Close()))
	return left
}

// The client crashes at the very moment at which its caller hears of the write.
func TestConfirmTellsOfAWriteFromJustBeforeACrash(t *testing.T) {
	t.Parallel()
	u := startForkable(t)
	cfg := client.Config{Charter: u.Charter, Key: chartertest.Key("c2"), Dir: t.TempDir(), Logger: logger(t, "c2")}
	earlier := must(client.Open(cfg))
	u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{} })
	cfg.Dir = putAndCrash(t, earlier, cfg.Dir, "k", "v")
	value := u.end(t, "k")

	later := must(client.Open(cfg))
	defer later.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := later.Confirm(ctx); value == "v" || !errors.Is(err, client.ErrUnconfirmed) {
		t.Fatalf("the key holds %q after the fork, and Confirm ends with: %v", value, err)
	}
}

// The receipt is given up, and so leaves the directory, in a run that never calls Confirm.
func TestConfirmTellsOfWhatAnEarlierRunGaveUp(t *testing.T) {
	t.Parallel()
	u := startForkable(t)
	cfg := client.Config{Charter: u.Charter, Key: chartertest.Key("c2"), Dir: t.TempDir(), Logger: logger(t, "c2")}
	first := must(client.Open(cfg))
	u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{} })
	must(first.Put(t.Context(), []byte("k"), []byte("v")))
	u.end(t, "k")
	eventually(t, "the receipt is given up", func() bool { s := first.Status(); return s.GivenUp > 0 && s.Receipts == 0 })
	must(0, first.Close())

	for _, want := range []error{client.ErrUnconfirmed, nil} {
		next := must(client.Open(cfg))
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		err := errors.Join(next.Confirm(ctx), next.Close())
		if cancel(); !errors.Is(err, want) {
			t.Fatalf("Confirm returns %v, and should return %v", err, want)
		}
	}
}

// The Txn's write conflicts on one branch and applies on the other, and the read after it gets no answer.
func TestBugTxnIsCalledRefusedThoughItsWriteApplied(t *testing.T) {
	t.Parallel()
	t.Run("with confirmation", func(t *testing.T) { forkATxn(asking(t.Context(), gateway.ConfirmMetadata), t) })
	t.Run("without", func(t *testing.T) { forkATxn(t.Context(), t) })
}

func forkATxn(ctx context.Context, t *testing.T) {
	t.Parallel()
	u := startForkable(t)
	cfg := u.config(t, "c1")
	cfg.Timeout = 2 * time.Second
	d := door{t, open(t, cfg)}
	c := dial(t, d.Gateway, nil)
	eventually(t, "the gateway serves", func() bool { return d.status().Serving == 1 && d.send("PUT", "/v1/kv/k", nil).code == 200 })
	revision := must(c.Get(t.Context(), "k")).Kvs[0].ModRevision

	written := false
	u.fork(t, func(f *frame.Requests) [2]bool {
		isWrite := f.Calls[0].Request.Op == replica.Put
		heard := isWrite || !written
		written = written || isWrite
		return [2]bool{heard, heard}
	})
	must(u.client(t, "c2").Put(t.Context(), []byte("k"), []byte("a rival's")))
	_, err := c.Txn(ctx).If(atRevision("k", revision)).Then(etcd.OpPut("k", "the Txn's")).Else(etcd.OpGet("k")).Commit()
	if err == nil {
		t.Fatal("a Txn was answered, though the leader had forked and ignored its read")
	}
	if value := u.end(t, "k"); value == "the Txn's" && strings.Contains(err.Error(), "no effect") {
		t.Fatalf("the key holds %q, but the caller was told: %v", value, err)
	}
}

// A gate holds back the puts of one key until it is opened.
type gate struct {
	http.RoundTripper
	key            string
	reached, opens chan struct{}
}

func (g gate) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut && r.URL.Path == gateway.KeyPath+g.key {
		select {
		case g.reached <- struct{}{}:
			<-g.opens
		case <-g.opens:
		}
	}
	return g.RoundTripper.RoundTrip(r)
}

// The leader forks once an import has written its bookmark, which so outlives the fork. The records go to the branch that is given up.
func TestImportDoesNotSucceedWithWritesThatAForkUndoes(t *testing.T) {
	t.Parallel()
	web := &http.Transport{}
	defer web.CloseIdleConnections()
	through := func(g *gateway.Gateway) *transfer.Gateway {
		return &transfer.Gateway{URL: "http://" + g.HTTPAddress(), Transport: web, Patience: patience}
	}
	_, source := serving(t, 1)
	door{t, source}.want(200, "PUT", "/v1/kv/k", "v")
	o, meter := transfer.ImportOptions{Path: filepath.Join(t.TempDir(), "export")}, new(transfer.Meter)
	must(through(source).Export(t.Context(), transfer.ExportOptions{Path: o.Path}, meter))

	u := startForkable(t)
	target, onLostBranch, outcome := through(open(t, u.config(t, "c2"))), u.client(t, "c3"), make(chan error, 1)
	record := gate{web, "k", make(chan struct{}), make(chan struct{})}
	target.Transport = record
	go func() {
		_, err := target.Import(t.Context(), o, meter)
		outcome <- err
	}()
	select {
	case err := <-outcome:
		t.Fatalf("before its first record, the import ends with: %v", err)
	case <-record.reached:
	}
	u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{} })
	close(record.opens)
	for _, key := range [][]byte{[]byte("k"), export.HistoryKey([]byte("k"))} {
		eventually(t, "the import has written", func() bool { r, err := onLostBranch.Get(t.Context(), key); return err == nil && r.Found })
	}
	select {
	case err := <-outcome:
		t.Fatalf("while the fork lasts, the import ends with: %v", err)
	case <-time.After(time.Second):
	}
	if value := u.end(t, "k"); value != "" {
		t.Fatal("the fork has undone nothing")
	}
	if err := <-outcome; err == nil || !strings.Contains(err.Error(), "known to be confirmed") {
		t.Fatalf("its record is undone, and the import ends with: %v", err)
	}
	if done := must(target.Import(t.Context(), o, meter)); done.Already || done.Written != 1 || u.end(t, "k") != "v" {
		t.Fatalf("the next run does not write the record: %+v", done)
	}
	if !must(target.Import(t.Context(), o, meter)).Already {
		t.Error("a fork from before an import voids its bookmark")
	}
}

// A hook is called before each request.
type hook struct {
	http.RoundTripper
	before func(*http.Request)
}

func (h hook) RoundTrip(r *http.Request) (*http.Response, error) {
	h.before(r)
	return h.RoundTripper.RoundTrip(r)
}

// Two exports have been imported, and the first is to overwrite the second. The fork lasts just while that is noted in the bookmark.
func TestImportWritesNothingUnderABookmarkThatAForkUndoes(t *testing.T) {
	t.Parallel()
	web := &http.Transport{}
	defer web.CloseIdleConnections()
	_, source := serving(t, 1)
	u, meter, path := startForkable(t), new(transfer.Meter), filepath.Join(t.TempDir(), "export")
	from := &transfer.Gateway{URL: "http://" + source.HTTPAddress(), Transport: web, Patience: patience}
	target := &transfer.Gateway{URL: "http://" + open(t, u.config(t, "c2")).HTTPAddress(), Transport: web, Patience: patience}
	since := ""
	for _, value := range []string{"old", "new"} {
		door{t, source}.want(200, "PUT", "/v1/kv/k", value)
		must(from.Export(t.Context(), transfer.ExportOptions{Path: path + value, Since: since}, meter))
		since = path + value
		must(target.Import(t.Context(), transfer.ImportOptions{Path: since}, meter))
	}

	var begins, ends sync.Once
	var forked atomic.Bool
	target.Transport = hook{web, func(r *http.Request) {
		if ofBookmark := strings.Contains(r.URL.Path, export.ReservedPrefix+"from/"); ofBookmark && r.Method == http.MethodPut {
			begins.Do(func() { u.fork(t, func(*frame.Requests) [2]bool { return [2]bool{} }); forked.Store(true) })
		} else if !ofBookmark && forked.Load() {
			ends.Do(func() { u.end(t, "k") })
		}
	}}
	if _, err := target.Import(t.Context(), transfer.ImportOptions{Path: path + "old", Overwrite: true}, meter); err == nil {
		t.Fatal("the import succeeds, although a fork has undone its bookmark")
	}
	done := must(target.Import(t.Context(), transfer.ImportOptions{Path: path + "new"}, meter))
	if value := u.end(t, "k"); value != "new" {
		t.Fatalf("the key holds %q after an import of the second export, which was done already: %t", value, done.Already)
	}
}
