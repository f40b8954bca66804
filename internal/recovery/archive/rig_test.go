package archive

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is a union of two shards, whose true ledgers some servers follow and archive.
type rig struct {
	*testing.T
	*evidencetest.Union
	dir     string
	client  *referencetest.Client
	keys    [2][]string // by shard; the first of each is an account
	servers []*server
	rounds  int
}

// A server has what a real one has between its disk and its archive.
type server struct {
	*rig
	name    string
	dir     string
	disk    *disk.Memory
	store   *store.Store
	writer  *Writer
	feed    *Feed
	now     time.Duration
	ahead   atomic.Int64 // of its wall clock
	stalled atomic.Pointer[chan struct{}]

	misdating    time.Duration // of the files that it signs again
	note         string        // see [Config.Note]
	chainsImages bool
}

func newRig(t *testing.T, servers int) *rig {
	t.Parallel()
	c, _ := chartertest.New(4, 4, 1, 2, func(d *charter.Draft) { d.Rules = reference.NewestRules })
	r := &rig{T: t, Union: evidencetest.NewUnion(c), dir: t.TempDir(), client: referencetest.NewClient(c, "c1", 0)}
	for s := range r.keys {
		for _, name := range []string{"account", "a", "b", "c"} {
			r.keys[s] = append(r.keys[s], referencetest.Key(c, charter.Shard(s), "k/"+name))
		}
		r.Union.Run(charter.Shard(s), r.client.Put(r.keys[s][0], "1000"))
	}
	for i := range servers {
		s := &server{rig: r, name: fmt.Sprint("s", i+1), disk: disk.NewMemory()}
		s.dir = filepath.Join(r.dir, s.name)
		s.start()
		r.servers = append(r.servers, s)
		t.Cleanup(s.kill)
	}
	return r
}

// work has each shard take puts, a delete and parts of transactions, and pass a checkpoint, and every server follow.
func (r *rig) work(rounds int) {
	for range rounds {
		r.rounds++
		for s, keys := range r.keys {
			r.Union.Run(charter.Shard(s), r.client.Put(keys[1], fmt.Sprint("value ", r.rounds)), r.client.Get(keys[2]))
			if r.rounds%3 == 0 {
				r.Union.Run(charter.Shard(s), r.client.Delete(keys[2]))
			}
		}
		if outcome := r.Commit(r.payment()); outcome.Vote.State != reference.Committed {
			r.Fatalf("the payment has ended as %+v", outcome.Vote)
		}
		r.Wait(11 * time.Second)
		for _, s := range r.servers {
			s.follow()
		}
	}
}

func (r *rig) payment() *reference.Txn {
	return r.Sign("c1", reference.Txn{Actions: []reference.Action{
		evidencetest.Add(r.keys[0][0], 5, 0), evidencetest.Add(r.keys[1][0], -5, 0), r.Put(r.keys[r.rounds%2][2], fmt.Sprint("paid ", r.rounds)),
	}})
}

func (s *server) start() {
	checker := charter.NewChecker(s.Charter)
	s.store = must(store.Open(s.disk, checker, 1<<20))
	s.writer = Start(Config{Dir: s.dir, Note: s.note, Checker: checker, Signer: s.signer(), Logger: slog.New(slog.DiscardHandler), Now: s.wall, chainsImages: s.chainsImages})
	s.feed = s.writer.Feed(s.store, func(shard charter.Shard) uint64 { return s.store.Copy(shard).Settled() }, func() {})
}

func (s *server) signer() charter.Signer {
	return charter.NewSigner(s.Charter, chartertest.Key(s.name))
}

// wall is called before each file is written, and so can stand for storage that hangs.
func (s *server) wall() time.Time {
	if until := s.stalled.Load(); until != nil {
		<-*until
	}
	return time.Now().Add(time.Duration(s.ahead.Load()))
}

func (s *server) kill() {
	if s.writer != nil {
		s.writer.Close()
		s.writer = nil
	}
}

// follow takes what the true ledgers have gained, with a receipt for each entry.
func (s *server) follow() {
	if s.writer == nil {
		return
	}
	for number, p := range s.Shards {
		c := s.store.Copy(charter.Shard(number))
		for _, o := range p.Outcomes[c.Ran().Index:] {
			if c.Head().Index < o.Point.Index {
				c.Append(p.Find(o.Point), store.Note{})
			}
			s.feed.Ran(charter.Shard(number), c.Run())
			f := p.Final(o)
			c.Settle(storeFinal(f, f.Append(nil)))
		}
	}
	s.commit()
}

func (s *server) commit() {
	s.store.EndBatch()
	must(0, disk.CommitAndSync(s.disk))
	must(0, s.store.Err())
}

func (s *server) tick() {
	s.now += fileEvery
	s.feed.Tick(s.now, 0)
	s.commit()
}

// await lets seconds pass until something holds.
func (s *server) await(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("%s: waited in vain until %s, with %+v", s.name, what, s.writer.Status())
		}
		s.tick()
	}
}

// flush returns once the archive lacks nothing.
func (s *server) flush() {
	s.Helper()
	began := time.Now()
	s.await("the archive is current", func() bool { since := time.Since(began); return s.writer.Status().Lag <= since })
}

// archived does some rounds of work, each of which goes into a file of its own.
func (r *rig) archived(rounds int) {
	for range rounds {
		r.work(1)
		for _, s := range r.servers {
			if s.writer != nil {
				s.flush()
			}
		}
	}
}

// block makes the archive's directory unusable, until the function that it returns is called.
func (s *server) block() (unblock func()) {
	must(0, os.Rename(s.dir, s.dir+"-away"))
	for os.WriteFile(s.dir, nil, 0o600) != nil { // the writer has made it anew
		_ = os.RemoveAll(s.dir)
	}
	s.await("the failure is reported", func() bool { return s.writer.Status().Failure != "" })
	return func() {
		s.kill()
		must(0, os.Remove(s.dir))
		must(0, os.Rename(s.dir+"-away", s.dir))
		s.start()
		s.follow()
	}
}

// open stops some servers, and opens their archives.
func (r *rig) open(servers ...*server) *Archives {
	var dirs []string
	for _, s := range servers {
		s.kill()
		dirs = append(dirs, s.dir)
	}
	return must(Open(r.Charter, dirs...))
}

// sections returns the paths of the files that have a section, in order.
func (s *server) sections() (paths []string) {
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "*", "*", "*.archive"))) {
		if h := must(readHead(path, nil)); len(h.blocks) > 0 && h.blocks[len(h.blocks)-1].kind == kindSection {
			paths = append(paths, path)
		}
	}
	return paths
}

// truth returns a key's versions, newest first.
func (r *rig) truth(key string) (changes []reference.Change) {
	for _, o := range r.Shards[r.Charter.ShardOf([]byte(key))].Outcomes {
		for _, c := range o.Changes {
			if string(c.Key) == key {
				changes = append([]reference.Change{c}, changes...)
			}
		}
	}
	return changes
}

func isVersion(v Version, c reference.Change) bool {
	return bytes.Equal(v.Append(nil), c.Version) && (c.Record.Holds(v.Value) || c.Record.Deleted() && v.Value == nil)
}

// expectHistories demands every version of every key, proven.
func (r *rig) expectHistories(a *Archives) {
	r.Helper()
	for _, key := range append(r.keys[0][:3:3], r.keys[1][:3]...) {
		h, want := a.History([]byte(key)), r.truth(key)
		if len(h.Runs) != 1 || !h.Runs[0].IsProven() || len(h.Runs[0].Versions) != len(want) {
			r.Fatalf("%s has %d versions, and the archives give %+v", key, len(want), h.Runs)
		}
		for i, v := range h.Runs[0].Versions {
			if !isVersion(v, want[i]) {
				r.Errorf("%s has another version or value at revision %d", key, v.Revision)
			}
		}
	}
}

// expectRecords demands those of both shards at a revision.
func (r *rig) expectRecords(a *Archives, revision uint64) {
	r.Helper()
	for shard, keys := range r.keys {
		got := map[string]Version{}
		for _, v := range must(a.Records(charter.Shard(shard), []byte("k/"), revision)) {
			got[string(v.Write.Key)] = v
		}
		for _, key := range keys {
			changes := r.truth(key)
			for len(changes) > 0 && changes[0].Record.Revision > revision {
				changes = changes[1:]
			}
			if v, has := got[key]; has != (len(changes) > 0) || has && !isVersion(v, changes[0]) {
				r.Errorf("at revision %d, %s is wrong", revision, key)
			}
		}
	}
}

// expectRestored demands that the archives give both shards as they are now.
func (r *rig) expectRestored(a *Archives) (copies []*store.Copy) {
	r.Helper()
	d := disk.NewMemory()
	s := must(store.Open(d, charter.NewChecker(r.Charter), 1<<20))
	for number, p := range r.Shards {
		c := s.Copy(charter.Shard(number))
		f := must(a.Restore(charter.Shard(number), c, func() error { return disk.CommitAndSync(d) }))
		if end := p.Machine.Point(); f.Vouches.Agreed().Point != end || c.Ran() != end || c.Held().Point != end {
			r.Fatalf("shard %d is restored to entry %d of %d", number, c.Ran().Index, end.Index)
		}
		for _, key := range r.keys[number] {
			want := must(p.Machine.Lookup([]byte(key)))
			if got := must(c.Records().Lookup([]byte(key))); got != want || want.Exists() && !want.Holds(c.Value(&got)) {
				r.Errorf("%s is restored wrongly", key)
			}
		}
		copies = append(copies, c)
	}
	return copies
}

// expectFindings demands that the archives have just some kinds of them, all in one server's.
func (r *rig) expectFindings(a *Archives, of *server, kinds ...string) *Report {
	r.Helper()
	report, seen := a.Verify(nil), map[string]bool{}
	for _, f := range report.Findings {
		if seen[f.Kind] = true; of == nil || f.Archive != of.dir {
			r.Errorf("found %+v", f)
		}
	}
	for _, kind := range kinds {
		if !seen[kind] {
			r.Errorf("nothing is %s among %+v", kind, report.Findings)
		}
	}
	if len(seen) > len(kinds) {
		r.Errorf("want only %q, and found %+v", kinds, report.Findings)
	}
	return report
}
