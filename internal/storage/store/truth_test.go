package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
)

const (
	history  = 2 * time.Hour
	founding = reference.Time(1000 * time.Hour)
	forEver  = reference.EndOfTime - 1
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func orPanic(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	orPanic(err)
	return v
}

// A truth is the final ledger of shard 0, and what the bare reference makes of it.
type truth struct {
	checker  *charter.Checker
	client   *referencetest.Client
	ledger   referencetest.Ledger
	machine  *reference.Machine
	now      reference.Time
	entries  []*reference.Entry // by index
	outcomes []*reference.Outcome
}

func newTruth() *truth {
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Limits.History = charter.Duration(history) })
	u := &truth{
		checker: charter.NewChecker(c), client: referencetest.NewClient(c, "c1", 1), ledger: referencetest.Ledger{Charter: c},
		now: founding, entries: []*reference.Entry{nil}, outcomes: []*reference.Outcome{{}},
	}
	u.machine = must(reference.Open(u.checker, 0, must(trie.Open(nil)), reference.Checkpoint{}, epoch.Notarize))
	return u
}

// add appends an entry. One that comes a minute or more after the last is a checkpoint.
func (u *truth) add(later time.Duration, calls ...referencetest.Call) {
	var at reference.Time
	if later > 0 {
		u.now += reference.Time(later)
		at = u.now
	}
	e := u.ledger.Append(at, calls...)
	u.entries, u.outcomes = append(u.entries, e), append(u.outcomes, must(u.machine.Run(e)))
}

// put writes keys in entries of a hundred, and then adds a checkpoint.
func (u *truth) put(from, to, size int) {
	for from < to {
		var calls []referencetest.Call
		for ; from < to && len(calls) < min(100, reference.MaxValues/(size+reference.SaltSize)); from++ {
			calls = append(calls, u.client.Put(keyOf(from), strings.Repeat("v", size), referencetest.Alone))
		}
		u.add(time.Millisecond, calls...)
	}
	u.add(time.Minute)
}

func keyOf(i int) string { return fmt.Sprint("key", i) }

// randomTruth spans about twice the charter's history, and ends in a checkpoint.
func randomTruth(seed uint64) *truth {
	u, r := newTruth(), rand.New(rand.NewPCG(seed, 0))
	for range 80 {
		var calls []referencetest.Call
		for range r.IntN(2) * r.IntN(14) {
			key, data := keyOf(r.IntN(1+r.IntN(90))), strings.Repeat("x", r.IntN(40))
			switch r.IntN(10) {
			case 0, 1, 2:
				calls = append(calls, u.client.Get(key))
			case 3:
				calls = append(calls, u.client.Delete(key, referencetest.Alone))
			case 4:
				calls = append(calls, u.client.Put(key, data, referencetest.If(0)))
			case 5:
				calls = append(calls, u.client.Put(key, data, referencetest.Idempotent(fmt.Sprint(r.Int()))))
			default:
				calls = append(calls, u.client.Put(key, data))
			}
		}
		u.add([...]time.Duration{0, 0, time.Second, time.Second, 15 * time.Minute}[r.IntN(5)], calls...)
	}
	u.add(time.Minute)
	return u
}

func (u *truth) last() uint64 { return uint64(len(u.entries) - 1) }

func (u *truth) point(index uint64) reference.Point { return u.outcomes[index].Point }

func (u *truth) has(p reference.Point) bool { return p.Index <= u.last() && u.point(p.Index) == p }

func (u *truth) final(index uint64) store.Final {
	if index == 0 {
		return store.Final{}
	}
	return store.Final{Point: u.point(index), Checkpoint: u.outcomes[index].Checkpoint, Proof: fmt.Append(nil, "receipt ", index)}
}

// changes returns each key's changes through an entry, newest first.
func (u *truth) changes(index uint64) map[string][]reference.Change {
	all := map[string][]reference.Change{}
	for _, o := range u.outcomes[:index+1] {
		for _, change := range o.Changes {
			all[string(change.Key)] = append([]reference.Change{change}, all[string(change.Key)]...)
		}
	}
	return all
}

// A server is a Store, and its copy of shard 0.
type server struct {
	*store.Copy
	truth      *truth
	disk       disk.Disk
	store      *store.Store
	cacheBytes int
}

func (u *truth) newServer() *server { return u.serverOn(disk.NewMemory(), 1<<20) }

func (u *truth) serverOn(d disk.Disk, cacheBytes int) *server {
	s := must(store.Open(d, u.checker, cacheBytes))
	s.Upgrade()
	return &server{s.Copy(0), u, d, s, cacheBytes}
}

// follow appends, runs and settles each entry through an index.
func (s *server) follow(index uint64) *server {
	for i := s.Head().Index + 1; i <= index; i++ {
		s.Append(s.truth.entries[i], store.Note{})
		s.runAll()
		s.Settle(s.truth.final(i))
	}
	return s
}

func (s *server) runAll() {
	for more := true; more; {
		more = s.Run() != nil
	}
}

func (s *server) commit() {
	s.store.EndBatch()
	orPanic(s.store.Err())
	orPanic(disk.CommitAndSync(s.disk))
}

func (s *server) crash() { *s = *s.truth.serverOn(s.disk.(*disk.Memory).Crash(), s.cacheBytes) }

// fill ends the fill, if there is one, and returns the size of each reply.
func (s *server) fill(from *server) (sizes []int) {
	for want := s.FillWant(); want != nil; want = s.FillWant() {
		reply := from.Supply(want)
		sizes = append(sizes, len(reply))
		orPanic(s.FillTake(reply))
	}
	return sizes
}

// fetch is fill, and then takes the old versions.
func (s *server) fetch(from *server) []int {
	sizes := s.fill(from)
	for want := s.VersionsWant(); want != nil; want = s.VersionsWant() {
		orPanic(s.VersionsTake(from.Supply(want), store.NoSecondOpinion))
	}
	return sizes
}

// tidy truncates all that it can, and frees all the garbage that is due.
func (s *server) tidy() {
	for busy := true; busy; {
		s.commit()
		before := len(rowsOf(s.disk))
		s.Truncate(forEver)
		s.store.Maintain(forEver)
		busy = s.disk.Pending() > 0 || len(rowsOf(s.disk)) != before
	}
}

// rowsOf returns the first byte of each key on a disk.
func rowsOf(d disk.Reader) string {
	var kinds []byte
	orPanic(d.Scan([]byte{1}, []byte{0xfe}, func(key, _ []byte) bool {
		kinds = append(kinds, key[0])
		return true
	}))
	return string(kinds)
}

// checkCheckpoint reads all of a checkpoint's records and values, and returns the number of its nodes.
func (s *server) checkCheckpoint(t failer, at reference.Checkpoint) int {
	t.Helper()
	src := countingSource{Source: s.Nodes(at)}
	if src.Source == nil {
		t.Fatalf("the checkpoint at %d is not kept", at.Index)
	}
	must(triewalk.From(&src, trie.Ref{Hash: at.Root}, [32]byte{}, func(item *trie.Item) bool {
		if reference.IsRecordKey(item.Key) {
			s.checkValue(t, must(reference.ParseRecord(item.Value)))
		}
		return true
	}))
	return src.loaded
}

type countingSource struct {
	trie.Source
	loaded int
}

func (s *countingSource) Load(ref trie.Ref) (*trie.Node, error) {
	s.loaded++
	return s.Source.Load(ref)
}

func (s *server) checkValue(t failer, r reference.Record) {
	t.Helper()
	if value := s.Value(&r); r.Exists() != r.Holds(value) {
		t.Fatalf("the value of revision %d is %q: %v", r.Revision, value, s.store.Err())
	}
}

func (s *server) checkSalt(t failer, r reference.Record) {
	t.Helper()
	if salt, ok := s.Salt(r.Link()); !ok || salt != s.truth.entries[r.Index].Values[r.Position].Salt() {
		t.Fatalf("the salt of revision %d is %x, %v", r.Revision, salt, ok)
	}
}

// checkHistories wants only true versions, and all of those that were replaced at or after a time.
func (s *server) checkHistories(t failer, since reference.Time) {
	t.Helper()
	for key, changes := range s.truth.changes(s.Ran().Index) {
		if record := must(s.Records().Lookup([]byte(key))); record != changes[0].Record {
			t.Fatalf("%s has the record %+v, want %+v", key, record, changes[0].Record)
		}
		if current := s.Current([]byte(key)); current != nil && current.Record != changes[0].Record {
			t.Fatalf("%s has the cached record %+v, want %+v", key, current.Record, changes[0].Record)
		}
		s.checkValue(t, changes[0].Record)
		s.checkSalt(t, changes[0].Record)
		list := s.History([]byte(key), changes[0].Record.Link(), len(changes)+1)
		for i, encoded := range list {
			if string(encoded) != string(changes[i].Version) {
				t.Fatalf("version %d of %s is wrong", i, key)
			}
		}
		if n := len(list); n == 0 || n < len(changes) && changes[n-1].Record.Revision >= uint64(since) {
			t.Fatalf("%s has only %d versions of %d", key, n, len(changes))
		}
		s.checkVersionsAfter(t, key, changes[0].Record.Link(), list)
		s.checkOvertaken(t, key, changes)
	}
}

// checkOvertaken wants no false record, at the first or the last entry at which each was the key's.
func (s *server) checkOvertaken(t failer, key string, changes []reference.Change) {
	t.Helper()
	for _, change := range changes {
		from, until := change.Old.Index, change.Record.Index
		for _, index := range []uint64{from, until - 1} {
			if got, ok := s.Overtaken([]byte(key), index); ok && from < until && got != change.Old {
				t.Fatalf("after entry %d, %s had the record %+v, want %+v", index, key, got, change.Old)
			}
		}
	}
}

// checkVersionsAfter wants each kept version to be found from the entry of the one that it replaced.
func (s *server) checkVersionsAfter(t failer, key string, newest reference.Link, kept [][]byte) {
	t.Helper()
	for _, encoded := range kept {
		want := must(reference.ParseVersion(encoded))
		if want.OfKey.Index == want.Index {
			continue
		}
		if got := s.VersionAfter([]byte(key), want.OfKey.Index, newest); got == nil || got.Link() != want.Link() {
			t.Fatalf("after entry %d, %s has the version %+v, want %+v", want.OfKey.Index, key, got, want)
		}
	}
}

// checkNothingLeaks lets all history expire, and wants just the rows of the live records. Then it deletes those.
// The copy must have run the whole ledger.
func (s *server) checkNothingLeaks(t failer) {
	t.Helper()
	ledger := s.truth.ledger
	s.Append(ledger.Append(s.truth.now+reference.Time(2*history)), store.Note{})
	o := s.Run()
	s.Settle(store.Final{Point: o.Point, Checkpoint: o.Checkpoint})
	s.tidy()

	keys, values := 0, 0
	for _, changes := range s.truth.changes(s.truth.last()) {
		keys++
		if changes[0].Record.Exists() {
			values++
		}
	}
	// The one list of garbage names the one Final.
	want := map[rune]int{'x': 1, 's': 1, 'h': 1, 'g': 1, 't': 1, 'b': s.checkCheckpoint(t, o.Checkpoint), 'v': values, 'w': keys, 'r': keys, 'k': keys}
	for _, kind := range rowsOf(s.disk) {
		want[kind]--
	}
	for kind, n := range want {
		if n != 0 {
			t.Fatalf("there are %d rows too many of kind %c", -n, kind)
		}
	}
	if n := s.store.LedgerBytes(); n != 0 {
		t.Fatalf("a ledger with no entries counts as %d bytes", n)
	}
	s.checkDelete(t)
}

func (s *server) checkDelete(t failer) {
	t.Helper()
	s.Delete()
	s.store.EndBatch()
	if rows := rowsOf(s.disk); rows != "x" || !s.IsEmpty() || s.store.LedgerBytes() != 0 {
		t.Fatalf("a deleted copy leaves the rows %q", rows)
	}
}
