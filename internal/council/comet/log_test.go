package comet_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/council/comet"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/keys"
)

const seats = 4

// A bench is four logs on a network in memory. It fails the test if two of them ever decide differently.
type bench struct {
	t       *testing.T
	dir     string
	members []*charter.Member
	failed  func(...any) // hears why a log has stopped
	logger  *slog.Logger // or nil

	mu      sync.Mutex
	random  *rand.Rand
	loss    float64
	running [seats]*process
	decided map[[2]uint64][]byte                                // by term and index
	times   map[uint64]time.Time                                // by index
	rewrite [seats]func(to charter.ID, message []byte) [][]byte // what a rogue sends in its place
}

type process struct {
	*comet.Log
	inboxes [seats]chan []byte
	last    councillor.Value
	stop    func()
}

func key(seat int) *keys.Private { return keys.FromSeed([32]byte{byte(seat)}) }

func newBench(t *testing.T) *bench {
	seed := rand.Uint64()
	t.Log("seed", seed)
	b := &bench{t: t, failed: t.Error, dir: t.TempDir(), random: rand.New(rand.NewPCG(seed, 0)), decided: map[[2]uint64][]byte{}, times: map[uint64]time.Time{}}
	for seat := range seats {
		b.members = append(b.members, &charter.Member{ID: charter.ID(seat), Key: key(seat).Public()})
	}
	return b
}

func (b *bench) term(number uint64) councillor.Term {
	return councillor.Term{Number: number, Councillors: b.members}
}

func (b *bench) folder(seat int) string { return filepath.Join(b.dir, fmt.Sprint(seat)) }

func (b *bench) start(seat int, term councillor.Term) *process {
	p := new(process)
	p.Log = comet.New(comet.Config{
		Dir: b.folder(seat), Key: key(seat), Logger: cmp.Or(b.logger, slog.New(slog.DiscardHandler)),
		Propose: func(uint64, int) []byte { return fmt.Append(nil, seat, " at ", time.Now()) },
		Send: func(to charter.ID, message []byte) {
			b.mu.Lock()
			defer b.mu.Unlock()
			messages := [][]byte{message}
			if rewrite := b.rewrite[seat]; rewrite != nil {
				messages = rewrite(to, message)
			}
			for _, message := range messages {
				if other := b.running[to]; other != nil && b.random.Float64() >= b.loss {
					select {
					case other.inboxes[seat] <- message:
					default:
					}
				}
			}
		},
		Decide: func(v councillor.Value) {
			b.mu.Lock()
			defer b.mu.Unlock()
			place := [2]uint64{v.Term, v.Index}
			if known, ok := b.decided[place]; ok && !bytes.Equal(known, v.Bytes) {
				b.t.Errorf("at %v, %q was decided and then %q", place, known, v.Bytes)
			}
			if v.Index != 1 && v.Index != p.last.Index+1 {
				b.t.Errorf("index %d came after %d", v.Index, p.last.Index)
			}
			b.decided[place], b.times[v.Index], p.last = v.Bytes, v.Time, v
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var parts sync.WaitGroup
	for from := range seats {
		p.inboxes[from] = make(chan []byte, 4096)
		parts.Go(func() {
			for ctx.Err() == nil {
				select {
				case message := <-p.inboxes[from]:
					p.Receive(charter.ID(from), message)
				case <-ctx.Done():
				}
			}
		})
	}
	b.locked(func() { b.running[seat] = p })
	parts.Go(func() {
		if err := p.Run(ctx); err != nil {
			b.failed(err)
		}
	})
	p.stop = func() { cancel(); parts.Wait() }
	b.t.Cleanup(p.stop)
	p.Begin(term)
	return p
}

func (b *bench) startAll(n int) (all []*process) {
	for seat := range n {
		all = append(all, b.start(seat, b.term(0)))
	}
	return all
}

func (b *bench) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *bench) count() (n uint64) {
	b.locked(func() { n = uint64(len(b.decided)) })
	return n
}

func (b *bench) await(what string, holds func() bool) {
	b.t.Helper()
	for end, done := time.Now().Add(time.Minute), false; !done; time.Sleep(5 * time.Millisecond) {
		if b.locked(func() { done = holds() }); !done && time.Now().After(end) {
			b.t.Fatal("waited in vain for", what)
		}
	}
}

func (b *bench) awaitIndex(term, index uint64, all ...*process) {
	b.t.Helper()
	for _, p := range all {
		b.await(fmt.Sprint("index ", index, " of term ", term), func() bool { return p.last.Term == term && p.last.Index >= index })
	}
}

func TestLogsAgreeThroughLossesAndRestarts(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.loss = 0.005
	all := b.startAll(seats)
	for seat := range seats {
		for _, p := range all {
			p.Want(true)
		}
		all[seat].stop()
		b.awaitIndex(0, b.count()+2, all[(seat+1)%seats])
		all[seat] = b.start(seat, b.term(0))
	}
	b.awaitIndex(0, b.count()+1, all...)
}

func TestOneCouncillorWithWorkGetsItsTurn(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	all := b.startAll(seats - 1)
	b.awaitIndex(0, 1, all...)
	all[2].Want(true)
	b.await("a value of that councillor", func() bool {
		for place, value := range b.decided {
			if place[1] > 1 && value[0] == '2' {
				return true
			}
		}
		return false
	})
}

func TestACouncillorDoesNotVoteWhereTheLogIsKnownToBeDecided(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	all := b.startAll(2)
	behind := b.term(0)
	behind.Decided = 1
	all = append(all, b.start(2, behind))
	time.Sleep(1500 * time.Millisecond) // many rounds, if the three were a quorum
	if b.count() != 0 {
		t.Fatal("the third councillor has voted")
	}
	fourth := b.start(3, b.term(0))
	b.awaitIndex(0, 1, all...)
	fourth.stop()
	all[0].Want(true)
	b.awaitIndex(0, 2, all...)
}

func TestATermLeavesNothingBehind(t *testing.T) {
	before := runtime.NumGoroutine()
	b := newBench(t)
	all := b.startAll(seats)
	for term := uint64(1); term <= 3; term++ {
		for _, p := range all {
			p.Begin(b.term(term))
		}
		b.awaitIndex(term, 1, all...)
	}
	for seat, p := range all {
		p.stop()
		if folders, _ := os.ReadDir(b.folder(seat)); len(folders) != 1 {
			t.Errorf("the log's folder holds %v", folders)
		}
	}
	b.await("the library's goroutines to end", func() bool { return runtime.NumGoroutine() <= before })
}

func TestNonsenseFromOneCouncillorStopsNobody(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	all := b.startAll(seats - 1)
	b.awaitIndex(0, 1, all...)
	for field := range byte(11) {
		for seat, p := range all {
			p.Want(true)
			channel := byte(0x20 + seat)
			p.Receive(3, []byte{0, 1, 0})                        // hello
			p.Receive(3, []byte{0, 2, channel, field<<3 | 2, 0}) // an empty message of each type
			p.Receive(3, []byte{0, 3, channel, field})
		}
		b.awaitIndex(0, b.count()+1, all...)
	}
}

// H2063. The library opens its write-ahead log afresh each second, and cannot once a folder has taken its place.
func TestAFailureOfTheWriteAheadLogEndsTheLog(t *testing.T) {
	t.Parallel()
	b, hasEnded := newBench(t), false
	b.failed = func(...any) { b.locked(func() { hasEnded = true }) }
	b.awaitIndex(0, 1, b.startAll(seats-1)...)
	file := filepath.Join(b.folder(0), "0", "wal", "wal")
	b.await("a folder in its place", func() bool { return os.Remove(file) == nil && os.Mkdir(file, 0o700) == nil })
	b.await("the end of a log that cannot vote", func() bool { return hasEnded })
}
