package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

var logShards = []charter.Shard{0, 1, 300}

// A chainModel is what one shard's log must be able to give back.
type chainModel struct {
	entries  []modelEntry // position 1 first
	starts   []uint64     // of the retained segments
	openings []Opening
}

type modelEntry struct {
	chain.Point
	bytes  []byte
	sender []byte // encoded, if the entry is a received message
}

type logModel [3]chainModel

// frozen returns a copy that later appends leave alone.
func (m logModel) frozen() logModel {
	for i, c := range m {
		m[i] = chainModel{slices.Clip(c.entries), slices.Clip(c.starts), slices.Clip(c.openings)}
	}
	return m
}

// A logMachine uses a Log in every order that a server might.
type logMachine struct {
	disk   *Memory
	log    *Log
	shards []*ShardLog
	noise  *rand.ChaCha8

	model, durable logModel
	unsynced       []unsyncedBatch
}

type unsyncedBatch struct {
	synced func() error
	model  logModel
}

func (m *logMachine) random(size int) []byte {
	b := make([]byte, size)
	_, _ = m.noise.Read(b)
	return b
}

func (m *logMachine) note(i int, entry, sender []byte) {
	c := &m.model[i]
	point := chain.Point{Shard: logShards[i], Number: uint64(len(c.openings)), Position: uint64(len(c.entries) + 1), Digest: wire.Sum(entry)}
	if len(c.entries) > 0 {
		point.Prev = c.entries[len(c.entries)-1].Hash()
	}
	c.entries = append(c.entries, modelEntry{point, entry, sender})
}

func (m *logMachine) checkpoint(i int) {
	c, entry := &m.model[i], m.random(100)
	m.note(i, entry, nil)
	c.starts = append(c.starts, uint64(len(c.entries)))
	m.shards[i].AppendCheckpoint(entry, uint64(len(c.entries)))
}

// start opens the log, and begins an incarnation with a checkpoint in each shard.
func (m *logMachine) start(t *rapid.T) {
	var err error
	if m.log, m.shards, err = OpenLog(m.disk, logShards); err != nil {
		t.Fatal(err)
	}
	m.Check(t)
	m.readAll(t)
	incarnation := chain.Incarnation(m.random(16))
	for i := range m.model {
		c, entry := &m.model[i], m.random(34)
		opening := Opening{Stream: chain.StreamID{Number: uint64(len(c.openings) + 1), Incarnation: incarnation}, Blank: len(c.entries) == 0}
		if len(c.entries) == 0 {
			c.starts = []uint64{1}
		} else {
			opening.Before = c.entries[len(c.entries)-1].Point
		}
		c.openings = append(c.openings, opening)
		m.note(i, entry, nil)
		m.shards[i].AppendOpening(entry, opening.Stream, opening.Blank, 0)
		m.checkpoint(i)
	}
}

func anyShard(t *rapid.T) int { return rapid.IntRange(0, len(logShards)-1).Draw(t, "shard") }

func (m *logMachine) Append(t *rapid.T) {
	i, size := anyShard(t), rapid.SampledFrom([]int{1, 50, 50, 200, 200, 5000, 70_000, 1 << 20}).Draw(t, "size")
	entry := m.random(size)
	m.note(i, entry, nil)
	m.shards[i].Append(entry, nil)
}

// Receive logs some of a parcel's messages, in any shards.
func (m *logMachine) Receive(t *rapid.T) {
	p := &chain.Parcel{Points: make([]chain.Point, rapid.IntRange(1, 60).Draw(t, "points"))}
	for j := range p.Points {
		p.Points[j] = chain.Point{Position: 1, Digest: wire.Hash(m.random(32))}
	}
	chain.Signer{Member: 1, Key: chartertest.Key("s1")}.Seal(chain.Incarnation{1}, []*chain.Parcel{{Points: p.Points[:1]}, p})
	first, spread := anyShard(t), rapid.IntRange(1, len(logShards)).Draw(t, "spread")
	commitAt := rapid.IntRange(0, 200).Draw(t, "commit at")
	for j := range p.Points {
		i, a, entry := (first+j%spread)%len(logShards), p.Authenticator(j), m.random(90)
		sender := evidence.SenderOf(a)
		if m.note(i, entry, sender.Append(nil)); j%10 == 9 {
			m.shards[i].Append(entry, BesideWhole(sender))
		} else {
			m.shards[i].Append(entry, m.shards[i].Beside(p, j))
		}
		if j == commitAt {
			m.Commit(t)
		}
	}
}

func (m *logMachine) Checkpoint(t *rapid.T) { m.checkpoint(anyShard(t)) }

func (m *logMachine) Flush(t *rapid.T) { m.shards[anyShard(t)].Flush() }

func (m *logMachine) Truncate(t *rapid.T) {
	for i := range m.model {
		if c := &m.model[i]; len(c.starts) > 1 {
			if n := len(c.starts) - 1 - rapid.IntRange(0, len(c.starts)-1).Draw(t, "spared"); n > 0 {
				m.shards[i].DropSegments(n)
				c.starts = c.starts[n:]
			}
		}
	}
	m.log.DropSeals()
}

func (m *logMachine) Commit(*rapid.T) {
	m.log.EndBatch()
	m.unsynced = append(m.unsynced, unsyncedBatch{got(m.disk.Commit()), m.model.frozen()})
}

// Crash loses the open batch, and any number of those that were not synced.
func (m *logMachine) Crash(t *rapid.T) {
	lost := rapid.IntRange(0, len(m.unsynced)).Draw(t, "lost")
	for _, b := range m.unsynced[:len(m.unsynced)-lost] {
		orPanic(b.synced())
		m.durable = b.model
	}
	m.disk, m.model, m.unsynced = m.disk.Crash(), m.durable.frozen(), nil
	m.start(t)
}

func (m *logMachine) Read(t *rapid.T) {
	for _, s := range m.shards {
		s.Flush()
	}
	m.Commit(t)
	m.readAll(t)
}

// readAll reads every retained segment, whole and up to its middle.
func (m *logMachine) readAll(t *rapid.T) {
	for i, c := range m.model {
		for n, first := range c.starts {
			last := append(c.starts[1:len(c.starts):len(c.starts)], uint64(len(c.entries)))[n]
			start, end, ok := m.shards[i].SegmentAt(max(first, last-1))
			if !ok || start.Point != c.entries[first-1].Point || end != c.entries[last-1].Point || first > 1 && start.RootOrdinal != first {
				t.Fatalf("shard %d's segment from %d to %d is given as %+v to %+v", i, first, last, start, end)
			}
			for _, last := range []uint64{last, (first + last) / 2} {
				entries, beside, err := ReadSegment(m.disk, logShards[i], start, last)
				senders, err2 := ReadSenders(m.disk, beside)
				if err = errors.Join(err, err2); err != nil {
					t.Fatalf("shard %d, from %d to %d: %v", i, first, last, err)
				}
				for j, want := range c.entries[first-1 : last] {
					var sender []byte
					if want.sender != nil && len(senders) > 0 {
						sender, senders = senders[0].Append(nil), senders[1:]
					}
					if !bytes.Equal(entries[j], want.bytes) || !bytes.Equal(sender, want.sender) {
						t.Fatalf("shard %d gives another entry or sender at position %d", i, want.Position)
					}
				}
				if len(senders) > 0 {
					t.Fatalf("shard %d gives %d senders too many", i, len(senders))
				}
			}
		}
	}
}

func (m *logMachine) Check(t *rapid.T) {
	for i, c := range m.model {
		s := m.shards[i]
		if len(s.Checkpoints) != len(c.starts) || len(s.Openings) != len(c.openings) || s.Head.Position != uint64(len(c.entries)) {
			t.Fatalf("shard %d has %d segments, %d openings and %d entries", i, len(s.Checkpoints), len(s.Openings), s.Head.Position)
		}
		if len(c.entries) == 0 {
			continue
		}
		last := c.entries[len(c.entries)-1].Point
		if s.Last != last || s.Head.Hash != last.Hash() {
			t.Fatalf("shard %d ends at %+v, want %+v", i, s.Last, last)
		}
		if _, _, ok := s.SegmentAt(c.starts[0] - 1); ok {
			t.Fatalf("shard %d offers a segment that it dropped", i)
		}
		for _, o := range slices.Backward(c.openings) {
			if first, end, ok := s.Span(o.Stream); !ok || first != o.Position() || end != last {
				t.Fatalf("shard %d's incarnation from %d to %d spans %d to %+v", i, o.Position(), last.Position, first, end)
			}
			last = o.Before
		}
	}
}

// checkNothingLeaks drops all that may go, and then only the last checkpoints may remain.
func (m *logMachine) checkNothingLeaks(t *rapid.T) {
	for i, s := range m.shards {
		m.checkpoint(i)
		s.DropSegments(len(s.Checkpoints) - 1)
	}
	m.log.EndBatch()
	m.log.DropSeals()
	for kind, want := range map[byte]int{rowSeals: 0, rowPiece: len(logShards), rowCheckpoint: len(logShards)} {
		if rows := len(contents(m.disk, string(kind), string(kind+1), 1000)); rows != want {
			t.Fatalf("%d rows of kind %c are left, want %d", rows, kind, want)
		}
	}
	if size := m.log.Bytes(); size < 300 || size > 400 {
		t.Fatalf("three checkpoints of 100 bytes count as %d", size)
	}
}

func TestLogAgainstModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &logMachine{disk: NewMemory(), noise: rand.NewChaCha8([32]byte{})}
		m.start(t)
		for range 3 {
			t.Repeat(rapid.StateMachineActions(m))
		}
		m.Read(t)
		m.checkNothingLeaks(t)
	})
}

// A log with a hole must not be continued, or be given out as if it were whole.
func TestLogNoticesMissingRows(t *testing.T) {
	disk := NewMemory()
	log, shards, _ := OpenLog(disk, logShards[:1])
	s := shards[0]
	s.AppendOpening([]byte("opening"), chain.StreamID{Number: 1}, true, 0)
	for range 6 {
		s.Append([]byte("entry"), nil)
		log.EndBatch()
	}
	flush(disk)
	if other, _, err := OpenLog(disk.Clone(), logShards[1:]); err != nil {
		t.Fatalf("with other seats: %v", err)
	} else if other.byShard[0] == nil || got(other.Add(0)).Last != s.Last {
		t.Errorf("with other seats, the chain of the former one is not whole")
	}
	unopened := disk.Clone()
	unopened.Delete(positionRow(rowOpening, 0, 1))
	if _, _, err := OpenLog(unopened, logShards[:1]); !errors.Is(err, errHole) {
		t.Errorf("without its opening: %v", err)
	}

	holed := disk.Clone()
	holed.Delete(positionRow(rowPiece, 0, 6))
	if _, _, err := OpenLog(holed, logShards[:1]); !errors.Is(err, errHole) {
		t.Errorf("without a late piece: %v", err)
	}
	disk.Delete(positionRow(rowPiece, 0, 3))
	if _, _, err := ReadSegment(disk, 0, s.Checkpoints[0], 4); !errors.Is(err, errHole) {
		t.Errorf("reading across a missing piece: %v", err)
	}
	if _, _, err := OpenLog(disk, logShards[:1]); !errors.Is(err, errHole) {
		t.Errorf("without a piece: %v", err)
	}
	if _, err := ReadSenders(disk, [][]byte{{besidePointer, 1, 0, 0}}); !errors.Is(err, errHole) {
		t.Errorf("a pointer into missing seals: %v", err)
	}
}

// The second blank opening is cut off before its piece is written, and its positions are then used again.
func TestChainGoesOnFromBeforeABlankOpeningThatIsCutOff(t *testing.T) {
	for _, files := range []bool{false, true} {
		disk := newTestDisk(files)
		log, shards, err := OpenLog(disk, logShards)
		orPanic(err)
		s := shards[0]
		s.AppendOpening([]byte("first"), chain.StreamID{Number: 1}, true, 0)
		s.Append([]byte("kept"), nil)
		end, pin := s.Last, s.NextPin()
		s.SetPin(pin)
		for number := range uint64(2) {
			log.EndBatch()
			flush(disk)
			s.AppendOpening([]byte("blank"), chain.StreamID{Number: 2 + number}, true, 0)
			s.Append([]byte("cut off"), nil)
		}
		if s.DropSegments(2); s.Checkpoints[0].Position <= pin.Opening {
			t.Fatal("the pin keeps later segments from being dropped")
		}
		if orPanic(s.CutToPin()); s.Last != end {
			t.Fatalf("the chain ends at %v, and not at %v", s.Last, end)
		}
		s.AppendOpening([]byte("resumed"), chain.StreamID{Number: 4}, false, 0)
		log.EndBatch()
		flush(disk)
		disk.crash(vfs.CrashCloneCfg{})
		_, shards, err = OpenLog(disk, logShards)
		orPanic(err)
		entries, _, err := ReadSegment(disk, logShards[0], shards[0].Checkpoints[0], shards[0].Head.Position)
		if orPanic(err); shards[0].Last != s.Last || string(bytes.Join(entries, []byte(" "))) != "first kept resumed" {
			t.Fatalf("after a restart the chain is %q", entries)
		}
		orPanic(disk.Close())
	}
}
