package witness

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A bench is a witness on a disk in memory, and a chain of seat 0's that it verifies.
type bench struct {
	t rapid.TB
	*audit
	disk    *storage.Memory
	now     time.Duration
	signer  chain.Signer
	stream  chain.Stream
	heads   []chain.Head   // by position
	streams []chain.Stream // likewise
}

var benchCharter, benchKeys = chartertest.New(4, 4, 1, 1)

func (b *bench) Now() time.Duration             { return b.now }
func (*bench) Random() uint64                   { return 0 }
func (*bench) Go(loop.Payer, func() func())     {}
func (*bench) Send(transport.Peer, frame.Frame) {}

func newBench(t rapid.TB) *bench {
	server := benchCharter.Seats(0)[0]
	b := &bench{t: t, signer: chain.Signer{Member: server, Union: benchCharter.Union(), Key: benchKeys[server]}, heads: []chain.Head{{}}, streams: []chain.Stream{{}}}
	b.stream = chain.Stream{Server: server}
	b.boot(storage.NewMemory())
	b.open(3, beginning)
	b.commit()
	return b
}

func (b *bench) boot(disk *storage.Memory) {
	checker, signer := chain.NewChecker(benchCharter), chain.Signer{Member: benchCharter.Seats(0)[1]}
	w, err := New(Config{
		World: b, Checker: checker, Signer: signer, Disk: disk, Fail: func(err error) { b.t.Fatal(err) },
		Disputes: dispute.NewTracker(dispute.Config{World: b, Checker: checker, Signer: signer}, nil),
	})
	if err != nil {
		b.t.Fatal(err)
	}
	b.disk, b.audit = disk, w.auditOf(b.stream.Server, 0)
}

// write has the server log so many entries, and returns their links and its signature on the last.
func (b *bench) write(n int) (links []evidence.Link, end chain.Authenticator) {
	for range n {
		before := b.heads[len(b.heads)-1]
		digest := wire.Sum(wire.AppendUint(nil, before.Position))
		b.heads, b.streams = append(b.heads, before.Next(digest)), append(b.streams, b.stream)
		links = append(links, evidence.Link{Digest: digest, Hash: b.heads[len(b.heads)-1].Hash})
	}
	last := len(b.heads) - 1
	return links, b.signer.Authenticate(b.stream, uint64(last), b.heads[last-1].Hash, links[n-1].Digest)
}

// open begins another stream, and a run for it, as adopting a segment does.
func (b *bench) open(n int, from origin) *run {
	b.stream.Number++
	first := uint64(len(b.heads))
	links, end := b.write(n)
	r := b.verified.insert(len(b.verified.runs), (&stretch{first, links, &end}).from(first), from)
	b.save()
	return r
}

func (b *bench) verify(n int) {
	links, end := b.write(n)
	b.verified.extend(links, signatureOf(&end), b.now)
}

func (b *bench) commit() {
	b.w.EndBatch()
	synced, err := b.disk.Commit()
	if err = errors.Join(err, synced()); err != nil {
		b.t.Fatal(err)
	}
}

// expectProvable checks that the verified log has a position, and can prove a fork there by itself.
func (b *bench) expectProvable(position uint64) {
	b.t.Helper()
	r := b.verified.covering(b.streams[position], position)
	if r == nil {
		b.t.Fatalf("position %d is not in the verified log", position)
	}
	if hash, _, ok := b.verified.hashAt(r, position); !ok || hash != b.heads[position].Hash {
		b.t.Fatalf("position %d has no hash, or a wrong one", position)
	}
	trail, _ := b.verified.trail(r, position)
	fork := evidence.Fork{A: trail, B: evidence.TrailOf(b.signer.Authenticate(b.streams[position], position, wire.Hash{}, wire.Hash{}))}
	if _, err := fork.Convict(b.w.Checker); err != nil {
		b.t.Fatalf("a fork at position %d cannot be proven: %v", position, err)
	}
}

func TestRecordProvesAForkAtAnyPositionThatWasActedOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBench(t)
		oldest, acted := uint64(1), uint64(3)
		last := func() uint64 { return uint64(len(b.heads) - 1) }
		t.Repeat(map[string]func(*rapid.T){
			"verify": func(t *rapid.T) { b.verify(rapid.SampledFrom([]int{1, 1, 2, 30, maxUnstored - 1}).Draw(t, "entries")) },
			"act": func(*rapid.T) {
				b.w.journal.note(b.audit)
				b.commit()
				acted = last()
			},
			"open": func(t *rapid.T) { b.open(rapid.IntRange(1, 5).Draw(t, "entries"), joined) },
			"chores": func(*rapid.T) {
				b.now += choresEvery
				b.save()
				b.verified.trim(b.now)
				b.w.trimJournal(b.now)
			},
			"release": func(t *rapid.T) {
				oldest = rapid.Uint64Range(oldest, max(oldest, acted)).Draw(t, "up to")
				b.verified.dropBefore(b.verified.covering(b.streams[oldest], oldest), oldest)
				b.save()
			},
			"crash": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "after a batch") {
					b.commit()
				}
				b.boot(b.disk.Crash())
				tip := b.verified.tip().last
				if tip.Position < acted {
					t.Fatalf("it acted on position %d, and has verified up to %d", acted, tip.Position)
				}
				b.heads, b.streams, b.stream = b.heads[:tip.Position+1], b.streams[:tip.Position+1], tip.stream
			},
			"compare": func(t *rapid.T) { b.expectProvable(rapid.Uint64Range(oldest, last()).Draw(t, "position")) },
		})
		b.expectProvable(oldest)
		b.expectProvable(last())
	})
}

func TestSkippedHistoryIsFilledInBackwards(t *testing.T) {
	b := newBench(t)
	b.verify(10)
	all, _ := b.write(40)
	links, end := b.write(5)
	r := b.verified.insert(1, (&stretch{54, links, &end}).from(54), skipped)
	all = slices.Concat([]evidence.Link{{Hash: b.heads[13].Hash}}, all, links[:1]) // from position 13 on
	for _, span := range [][2]uint64{{40, 54}, {25, 40}, {13, 25}} {
		if !r.incomplete() {
			t.Fatal("the gap is closed too soon")
		}
		links := all[span[0]-13 : span[1]-12]
		end := b.signer.Authenticate(b.stream, span[1], b.heads[span[1]-1].Hash, links[len(links)-1].Digest)
		b.lengthen(r, &stretch{span[0], links, &end})
	}
	b.save()
	b.commit()
	if b.boot(b.disk.Crash()); b.verified.tip().incomplete() {
		t.Fatal("the gap is still open")
	}
	for position := range uint64(58) {
		b.expectProvable(position + 1)
	}
}

func TestCommitReachesBackOnlyOverRunsThatAreJoined(t *testing.T) {
	b := newBench(t)
	first, second, third := b.verified.tip(), b.open(4, skipped), b.open(4, joined)
	if b.verified.commitThrough(third, third.first, 0); second.committed != second.last.Position || first.committed != 0 {
		t.Errorf("the runs before are committed up to %d and %d", first.committed, second.committed)
	}
}

func TestCommitReachesBackPastARunThatIsCommittedAlready(t *testing.T) {
	b := newBench(t)
	first, second, third := b.verified.tip(), b.open(4, joined), b.open(4, joined)
	second.committed = second.last.Position
	if b.verified.commitThrough(third, third.first, 0); first.committed != first.last.Position {
		t.Errorf("the first run is committed up to %d of %d", first.committed, first.last.Position)
	}
}

func (b *bench) rows(kind byte) (n int) {
	if err := storage.Each(b.disk, kind, func(_, _ []byte) error { n++; return nil }); err != nil {
		b.t.Fatal(err)
	}
	return n
}

func TestRecordOfEverMoreStreamsIsBounded(t *testing.T) {
	b := newBench(t)
	for range maxRuns + 20 {
		b.open(1, joined)
	}
	b.commit()
	if b.boot(b.disk.Crash()); len(b.verified.runs) != maxRuns || b.rows(storage.RowDigests) != maxRuns {
		t.Errorf("it has %d runs in %d rows", len(b.verified.runs), b.rows(storage.RowDigests))
	}
}

func TestJournalIsEmptiedOnceTheRecordsHaveCaughtUp(t *testing.T) {
	b := newBench(t)
	for range 5 {
		b.verify(2)
		b.w.journal.note(b.audit)
		b.commit()
	}
	if b.boot(b.disk.Crash()); b.rows(storage.RowVerified) != 5 {
		t.Fatalf("five batches have left %d rows", b.rows(storage.RowVerified))
	}
	for range 5 {
		b.now += choresEvery
		b.save()
		b.w.trimJournal(b.now)
		b.commit()
	}
	if b.boot(b.disk.Crash()); b.rows(storage.RowVerified) > 0 {
		t.Error("the journal is kept")
	}
	b.expectProvable(13)
}

func TestDamagedRowsStopTheWitnessFromStarting(t *testing.T) {
	for name, kind := range map[string]byte{"the journal": storage.RowVerified, "an audit": storage.RowAudit} {
		b := newBench(t)
		b.verify(2)
		b.w.journal.note(b.audit)
		b.commit()
		err := storage.Each(b.disk.Clone(), kind, func(key, row []byte) error {
			b.disk.Set(slices.Clone(key), slices.Clone(row[:len(row)-1]))
			return nil
		})
		b.commit()
		if _, refused := New(b.w.Config); err != nil || refused == nil {
			t.Errorf("it starts with a damaged row of %s (%v)", name, err)
		}
	}
}

func TestAnOldHashIsWorkedOutOnceForAllWhoAskAndNotKeptForEver(t *testing.T) {
	b := newBench(t)
	for range 8 {
		links, end := b.write(maxUnstored)
		b.verified.extend(links, signatureOf(&end), b.now)
	}
	b.commit()
	b.boot(b.disk.Crash())
	costOfAll := func() (total int) {
		for position := b.verified.tip().first; position < uint64(len(b.heads)); position += 100 {
			hash, cost, _ := b.verified.hashAt(b.verified.tip(), position)
			if total += cost; hash != b.heads[position].Hash {
				t.Fatalf("position %d has another hash", position)
			}
		}
		return total
	}
	first, second := costOfAll(), costOfAll()
	b.w.oldHashes.forget(b.now + 2*oldHashesFor)
	if first == 0 || second > 0 || b.w.oldHashes.count > 0 || len(b.verified.tip().spans) > 0 {
		t.Errorf("they cost %d and then %d, and %d are kept", first, second, b.w.oldHashes.count)
	}
}

// afterCrashLoop returns a holder that has verified a stream of 43 entries, and then more streams of some length than it can keep.
func afterCrashLoop(t *testing.T, length int) *bench {
	b := newBench(t)
	b.shard.seated, b.shard.seat = true, 1
	b.verify(40)
	for range maxRuns + maxOverflow + 10 {
		b.open(length, joined)
	}
	b.commit()
	return b
}

// judgeReceipt returns the verdict on a client's receipt for a position.
func (b *bench) judgeReceipt(position uint64, hash wire.Hash) (frame.Verdict, frame.Span) {
	sighting := &frame.Sighting{Stream: b.streams[position], Positions: []uint64{position}, Digest: frame.DigestOf(0, []wire.Hash{hash})}
	return b.judge(benchCharter.Clients()[0], 0, sighting, new(reportBudget), true)
}

// A crash loop fills the overflow too. The run that had served outlasts the others there, and a restart, and is never confirmed by itself.
func TestOverflowIsBoundedAndKeepsItsLongestRun(t *testing.T) {
	b := afterCrashLoop(t, 2)
	b.boot(b.disk.Crash())
	for hash, want := range map[wire.Hash]frame.Verdict{b.heads[20].Hash: frame.Found, {}: frame.Differs} {
		if verdict, span := b.judgeReceipt(20, hash); verdict != want || span.Roster != frame.AnyRoster {
			t.Errorf("the verdict is %d for %v, and not %d", verdict, span, want)
		}
	}
	if len(b.overflow.runs) != maxOverflow {
		t.Fatalf("the overflow has %d runs", len(b.overflow.runs))
	}
	for len(b.overflow.runs) > 0 {
		b.dropFromOverflow(b.overflow.runs[0])
	}
	b.save()
	if b.commit(); b.rows(storage.RowDigests) != maxRuns || b.rows(storage.RowOverflow) != 0 {
		t.Fatalf("%d rows of digests are left", b.rows(storage.RowDigests))
	}
}

// No time passes, so the receipt is well within `retention`.
func TestReceiptIsFoundBehindHundredsOfLongerStreams(t *testing.T) {
	knownbug.Open(t, "H228", "a true receipt is no longer found")
	b := afterCrashLoop(t, 50)
	if verdict, _ := b.judgeReceipt(20, b.heads[20].Hash); verdict != frame.Found {
		t.Fatalf("a true receipt is no longer found: the verdict is %d", verdict)
	}
}
