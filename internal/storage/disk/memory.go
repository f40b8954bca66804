package disk

import (
	"bytes"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"
)

// Memory is a Disk for simulations: deterministic, and without goroutines. Its
// trees share structure, so commits, views and crashes cost no copying.
type Memory struct {
	tree      // with the pending writes
	committed tree
	durable   atomic.Pointer[tree]
	dirty     bool
	pending   int // bytes

	// Slow is what [Memory.ReadsWait] says.
	Slow bool
}

type tree struct {
	m *btreemap.BTreeMap[[]byte, []byte]
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory { return memoryOf(tree{btreemap.New[[]byte, []byte](8, bytes.Compare)}) }

func memoryOf(t tree) *Memory {
	m := &Memory{tree: tree{t.m.Clone()}, committed: t}
	m.durable.Store(&t)
	return m
}

// Crash returns the disk as a power failure would leave it, with only the
// commits whose synced was called. The receiver is unchanged.
func (m *Memory) Crash() *Memory { return memoryOf(*m.durable.Load()) }

// Clone returns a backup of all that is committed.
func (m *Memory) Clone() *Memory { return memoryOf(m.committed) }

// Set implements [Disk].
func (m *Memory) Set(key, value []byte) {
	b := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	m.m.ReplaceOrInsert(b[:len(key):len(key)], b[len(key):])
	m.dirty, m.pending = true, m.pending+len(b)
}

// Put implements [Disk].
func (m *Memory) Put(k BulkKey, value []byte, _ Life) Hint {
	m.Set(k.Append(make([]byte, 0, 16)), value)
	return 0
}

// Delete implements [Disk].
func (m *Memory) Delete(key []byte) {
	m.m.Delete(key)
	m.dirty = true
}

// DeleteRange implements [Disk].
func (m *Memory) DeleteRange(lo, hi []byte) {
	for key := range m.m.Clone().Ascend(btreemap.GE(lo), btreemap.LT(hi)) {
		m.Delete(key)
	}
}

// Scan implements [Disk].
func (m *Memory) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	return tree{m.m.Clone()}.Scan(lo, hi, each)
}

// Pending implements [Disk].
func (m *Memory) Pending() int { return m.pending }

// Commit implements [Disk].
func (m *Memory) Commit() (func() error, error) {
	if !m.dirty {
		return nothingToSync, nil
	}
	t := tree{m.m.Clone()}
	m.committed, m.dirty, m.pending = t, false, 0
	return func() error {
		m.durable.Store(&t)
		return nil
	}, nil
}

// View implements [Disk].
func (m *Memory) View() View { return memoryView{m.committed} }

// Older implements [Disk].
func (m *Memory) Older() View { return m.View() }

// ReadsWait implements [Disk].
func (m *Memory) ReadsWait() bool { return m.Slow }

// IsBehind implements [Disk].
func (m *Memory) IsBehind() bool { return false }

// Close implements [Disk].
func (m *Memory) Close() error { return nil }

type memoryView struct{ tree }

func (memoryView) Close() {}

func (t tree) Get(key []byte) ([]byte, error) {
	if _, value, ok := t.m.Get(key); ok {
		return owned(value), nil
	}
	return nil, nil
}

func (t tree) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	t.m.AscendFunc(btreemap.GE(lo), btreemap.LT(hi), each)
	return nil
}

// Tend has nothing to do.
func (m *Memory) Tend() error { return nil }
