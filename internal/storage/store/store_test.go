package store_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

func TestWrongCheckpointDiverges(t *testing.T) {
	t.Parallel()
	u := randomTruth(1)
	wrong := u.final(60)
	wrong.Checkpoint.Root[0] ^= 1
	for name, prepare := range map[string]func(*server){
		"before it has run":   func(*server) {},
		"after it has run":    (*server).runAll,
		"after it was stored": func(s *server) { s.Settle(u.final(70)); s.runAll() },
	} {
		s := u.newServer()
		for _, e := range u.entries[1:71] {
			s.Append(e, store.Note{})
		}
		prepare(s)
		s.Settle(wrong)
		s.runAll()
		s.Append(u.entries[71], store.Note{})
		s.commit()
		s.crash()
		if !s.Diverged() || s.Run() != nil {
			t.Errorf("%s: the copy goes on", name)
		}
		s.checkDelete(t)
	}
}

func TestStretchesThatDoNotMeetDiverge(t *testing.T) {
	u := newTruth()
	u.add(time.Second)
	s := u.newServer()
	s.Skip(reference.Point{Index: 1, Hash: [32]byte{1}})
	s.Insert(u.entries[1])
	if !s.Diverged() {
		t.Fatal("two final points at one index went unnoticed")
	}
}

func TestBrokenRuleStopsTheStore(t *testing.T) {
	u := newTruth()
	for range 4 {
		u.add(time.Second)
	}
	for name, call := range map[string]func(*server){
		"append beyond the head":  func(s *server) { s.Append(u.entries[4], store.Note{}) },
		"settle off the line":     func(s *server) { s.Settle(u.final(3)) },
		"set aside what is final": func(s *server) { s.SetAside(1) },
		"insert with no gap":      func(s *server) { s.Insert(u.entries[3]) },
		"skip back":               func(s *server) { s.Skip(u.point(1)) },
	} {
		s := u.newServer().follow(2)
		call(s)
		if s.store.Err() == nil || s.Head() != u.point(2) || s.Final().Point != u.point(2) {
			t.Errorf("%s: the error is %v, and the head %d", name, s.store.Err(), s.Head().Index)
		}
	}
}

func TestUnknownCharterOnlyDelays(t *testing.T) {
	u, unaware := newTruth(), newTruth()
	u.ledger.Charter = chartertest.Amended(u.ledger.Charter, chartertest.AddClient("late", "f1"))
	u.checker.Learn(u.ledger.Charter)
	u.put(0, 5, 10)
	replaying, filled := unaware.newServer(), unaware.newServer()
	replaying.Append(u.entries[1], store.Note{})
	filled.FillTo(u.final(u.last()))
	filled.fetch(u.newServer().follow(u.last()))
	if replaying.Run() != nil || filled.Records() != nil || filled.Ran() != u.point(u.last()) {
		t.Fatal("without the charter a copy should fill, and do no more")
	}
	unaware.checker.Learn(u.ledger.Charter)
	if replaying.Run() == nil || filled.Records().Charter() != 1 {
		t.Fatal("it does not go on once it has the charter")
	}
}

// The disk's checksums would not notice a row that was wrong when it was written.
func TestWrongRowsAreNeverBelieved(t *testing.T) {
	u := newTruth()
	u.put(0, 40, 10)
	for _, kind := range []byte("cbv") {
		s := u.newServer().follow(u.last())
		orPanic(disk.Each(s.disk, kind, func(key, row []byte) error {
			row = []byte(string(row))
			row[20] ^= 1
			s.disk.Set(key, row)
			return nil
		}))
		s.commit()
		for name, read := range map[string]func() bool{
			"cv": func() bool { return s.Entry(1) != nil },
			"b":  func() bool { return s.Records() != nil },
			"v":  func() bool { return s.Value(&u.outcomes[1].Changes[0].Record) != nil },
		} {
			s.crash()
			if strings.Contains(name, string(kind)) && (read() || !errors.Is(s.store.Err(), disk.ErrDamaged)) {
				t.Errorf("a wrong row of kind %c was believed: %v", kind, s.store.Err())
			}
		}
	}
}

func TestRecordedNodesReplayASegment(t *testing.T) {
	u := randomTruth(2)
	s, at := u.newServer().follow(u.last()), u.final(50).Checkpoint
	replay := func(state trie.State) {
		m := must(reference.Open(u.checker, 0, state, at, epoch.Notarize))
		for _, e := range u.entries[at.Index+1 : 60] {
			if must(m.Run(e)).Root != u.outcomes[e.Index].Root {
				t.Fatalf("entry %d gives another outcome", e.Index)
			}
		}
	}
	nodes := s.Nodes(at)
	recorder := trie.NewRecorder(nodes)
	replay(recorder)
	replay(must(trie.Open(recorder.ProofNodes())))

	s.tidy()
	if _, err := nodes.Load(trie.Ref{Hash: at.Root}); !errors.Is(err, trie.ErrMissing) || s.Nodes(at) != nil || s.store.Err() != nil {
		t.Fatalf("after truncation: %v, %v", err, s.store.Err())
	}
}

func TestHistoryShowsNoOtherKey(t *testing.T) {
	u := newTruth()
	u.put(0, 2, 1)
	s, link := u.newServer().follow(u.last()), u.outcomes[1].Changes[0].Record.Link()
	if own, other := s.History([]byte(keyOf(0)), link, 5), s.History([]byte(keyOf(1)), link, 5); len(own) != 1 || len(other) != 0 {
		t.Fatalf("a link gives %d versions to its own key, and %d to another", len(own), len(other))
	}
}

func TestIndexesAreInOrder(t *testing.T) {
	u := newTruth()
	written := []string{"b", "a\x00", "a\x01", "a", "a\x00\x00", "a\xff", "a"}
	for _, key := range written {
		u.add(time.Minute, u.client.Put(key, ""))
	}
	s := u.newServer().follow(u.last())
	for kind, want := range map[byte]string{'r': "[1 2 3 4 5 6 7]", 'k': "[4 7 2 5 3 6 1]"} {
		var slots []byte
		orPanic(disk.Each(s.disk, kind, func(_, row []byte) error {
			slots = append(slots, row...)
			return nil
		}))
		if fmt.Sprint(slots) != want {
			t.Errorf("index %c lists the writes %v, want %s", kind, slots, want)
		}
	}
}

// The server's own clock is at the end of time throughout.
func TestValuesAndVersionsExpireByTheShardsClock(t *testing.T) {
	u := newTruth()
	u.put(0, 1, 10)
	u.put(0, 1, 10)
	s := u.newServer()
	for _, step := range []struct {
		later            time.Duration
		values, versions int
	}{{58 * time.Minute, 2, 2}, {2 * time.Minute, 1, 2}, {58 * time.Minute, 1, 2}, {2 * time.Minute, 1, 1}} {
		u.add(step.later)
		s.follow(u.last()).tidy()
		if rows := rowsOf(s.disk); strings.Count(rows, "v") != step.values || strings.Count(rows, "w") != step.versions {
			t.Fatalf("after %v the rows are %q", u.now.Sub(founding), rows)
		}
	}
}

func TestSpaceIsFlatUnderSteadyLoad(t *testing.T) {
	t.Parallel()
	u := newTruth()
	s := u.newServer()
	load := func() (rows int, ledger uint64) {
		for range 40 {
			u.put(0, 20, 100)
			u.add(5 * time.Minute)
			s.follow(u.last()).Truncate(u.now - reference.Time(time.Hour))
			s.store.Maintain(u.now)
			s.commit()
		}
		return len(rowsOf(s.disk)), s.store.LedgerBytes()
	}
	rows, ledger := load()
	if laterRows, laterLedger := load(); laterRows > rows+rows/50 || laterLedger != ledger {
		t.Fatalf("%d rows became %d, and %d bytes of ledger %d", rows, laterRows, ledger, laterLedger)
	}
}

func TestValueIsWrittenOnce(t *testing.T) {
	const size = 100 << 10
	u := newTruth()
	u.put(0, 1, size)
	s := u.newServer().follow(u.last())
	s.Truncate(forEver)
	s.store.Maintain(forEver)
	s.store.EndBatch()
	if n := s.disk.Pending(); n < size || n > size+size/20 {
		t.Fatalf("%d bytes were written for a value of %d", n, size)
	}
}

func TestIdleShardWritesLittle(t *testing.T) {
	u := newTruth()
	u.put(0, 300, 10)
	s := u.newServer().follow(u.last())
	s.tidy()
	const ticks = 100
	written := 0
	for range ticks {
		u.add(time.Second)
		s.Append(u.entries[u.last()], store.Note{})
		o := s.Run()
		s.Settle(store.Final{Point: o.Point, Checkpoint: o.Checkpoint, Proof: make([]byte, 2600)})
		s.Truncate(u.now - reference.Time(time.Minute))
		s.store.Maintain(u.now)
		s.store.EndBatch()
		written += s.disk.Pending()
		s.commit()
	}
	t.Logf("%d bytes for each tick", written/ticks)
	if written/ticks > 700 {
		t.Fatal("that is too much")
	}
}

func TestDeleteSparesOtherShards(t *testing.T) {
	u := newTruth()
	u.put(0, 20, 10)
	s := u.newServer().follow(u.last())
	other := s.store.Copy(1)
	e := &reference.Entry{Shard: 1, Index: 1}
	other.Append(e, store.Note{})
	s.store.AppendLog(7, []byte("seal"))
	s.Delete()
	s.commit()
	s.crash()
	if !s.IsEmpty() || !sameEntry(s.store.Copy(1).Entry(1), e) || s.store.ReadLog(7) == nil {
		t.Fatalf("the rows are %q", rowsOf(s.disk))
	}
}

func TestLog(t *testing.T) {
	d := must(disk.Open(t.TempDir(), disk.Options{}))
	defer func() { orPanic(d.Close()) }()
	s := newTruth().serverOn(d, 0)
	for number := range uint64(600) {
		s.store.AppendLog(number, fmt.Append(nil, number))
	}
	s.store.TruncateLog(100, 7, 50)
	s.store.TruncateLog(300, 7, 200, 200, 201, 400)
	s.commit()
	for number, want := range map[uint64]string{0: "", 7: "7", 8: "", 50: "", 199: "", 200: "200", 201: "201", 202: "", 299: "", 300: "300", 399: "399", 599: "599", 600: ""} {
		if row := s.store.ReadLog(number); string(row) != want {
			t.Errorf("row %d is %q", number, row)
		}
	}
}

func TestValueThatIsGoneIsNoFailure(t *testing.T) {
	u, fork := newTruth(), newTruth()
	u.add(time.Second, u.client.Put("key", "true"))
	fork.add(time.Second, fork.client.Put("key", "false")) // at the same revision
	s := u.newServer()
	s.Append(fork.entries[1], store.Note{})
	undone := s.Run().Changes[0].Record
	s.SetAside(0)
	s.follow(1)
	if value := s.Value(&undone); value != nil || s.store.Err() != nil {
		t.Fatalf("an undone record has %q: %v", value, s.store.Err())
	}
	s.Delete()
	if value := s.Value(&u.outcomes[1].Changes[0].Record); value != nil || s.store.Err() != nil {
		t.Fatalf("a deleted copy has %q: %v", value, s.store.Err())
	}
}

// A server that is not seated learns of each receipt first, and then fetches the entries before it.
func TestFollowingFromOutsideKeepsFewReceipts(t *testing.T) {
	u := newTruth()
	s := u.newServer()
	for i := range 20 {
		u.add(200*time.Millisecond, u.client.Put(keyOf(i), ""))
		s.Skip(u.point(u.last()))
		s.Settle(u.final(u.last()))
		s.Insert(u.entries[u.last()])
		s.runAll()
	}
	if n := strings.Count(rowsOf(s.disk), "h"); n != 2 || s.Ran() != u.point(20) || !s.Has(reference.Point{}) {
		t.Fatalf("it keeps %d receipts, and has run %d entries", n, s.Ran().Index)
	}
}

func TestLastFinalOfAStretchOutlivesARestart(t *testing.T) {
	u := newTruth()
	for range 6 {
		u.add(time.Second)
	}
	s := u.newServer().follow(3)
	s.Skip(u.point(6))
	s.Settle(u.final(6))
	s.commit()
	s.crash()
	if f, _ := s.FinalAfter(1); f.Index != 3 || s.Final().Index != 6 {
		t.Fatalf("it keeps the Finals %d and %d", f.Index, s.Final().Index)
	}
}

func TestAStandInKeepsTheReceiptAtWhichEachTurnBegins(t *testing.T) {
	u := newTruth()
	for i := range 9 {
		u.add(time.Millisecond, u.client.Put(keyOf(i), ""))
	}
	s := u.newServer()
	for _, start := range []uint64{3, 7} {
		s.Skip(u.point(start))
		s.Settle(u.final(start))
		s.Append(u.entries[start+1], store.Note{})
		s.Settle(u.final(start + 1))
		s.commit()
		s.crash()
		if f, _ := s.FinalAfter(start - 1); f.Index != start {
			t.Errorf("a turn began at entry %d, and its first receipt is of entry %d", start, f.Index)
		}
	}
}
