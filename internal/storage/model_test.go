package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A model is what a holder's disk must be able to answer.
type model struct {
	kept   []int             // points that are not dropped
	former []int             // those from before a Reset
	swept  int               // values are whole from this point on
	tail   map[uint64][]byte // the log beyond the latest kept root
}

func (m model) clone() model {
	return model{slices.Clone(m.kept), slices.Clone(m.former), m.swept, maps.Clone(m.tail)}
}

// A machine drives one holder through a history in every order allowed, with a
// sender of snapshots that stays ahead of it.
type machine struct {
	model
	durable   model
	r, sender *holder
	fetch     *Fetch
	target    int
}

func (m *machine) noteKept(i int) {
	m.kept = append(m.kept, i)
	maps.DeleteFunc(m.tail, func(index uint64, _ []byte) bool { return index <= m.r.h.at(i).index })
}

func (m *machine) Apply(*rapid.T) {
	next := m.r.position() + 1
	m.r.applyTo(next)
	m.noteKept(next)
}

// Append logs entries that may be truncated later.
func (m *machine) Append(t *rapid.T) {
	first := m.r.latest.index + rapid.Uint64Range(1, 2*m.r.h.stride).Draw(t, "first")
	junk := rapid.Bool().Draw(t, "junk")
	for index := first; index < first+m.r.h.stride; index++ {
		m.r.h.at(int(index/m.r.h.stride) + 1)
		if value := m.r.h.values[index]; junk || value != nil {
			if junk {
				value = fmt.Append(nil, "junk", index)
			}
			m.r.PutValue(index, value)
			m.tail[index] = value
		}
	}
}

// Witness replays from a kept root to a few ahead, and perhaps off the history.
func (m *machine) Witness(t *rapid.T) {
	h, i := m.r.h, rapid.SampledFrom(m.kept).Draw(t, "from")
	if m.fetch != nil && m.fetch.Want() == nil && m.target > m.r.position() && rapid.Bool().Draw(t, "from the snapshot") {
		i = m.target
	}
	for range rapid.IntRange(0, 4).Draw(t, "roots") {
		if root, err := m.r.Advance(h.at(i).root, h.at(i+1).changes); err != nil || root != h.at(i+1).root {
			t.Fatalf("advancing from point %d: %v", i, err)
		}
		i++
	}
	m.r.checkRecords(t, m.r, h.at(i))
	rogue := h.at(rapid.IntRange(0, i).Draw(t, "other changes")).changes
	if root, err := m.r.Advance(h.at(i).root, rogue); err != nil || root != got(h.reference.Advance(h.at(i).root, rogue)) {
		t.Fatalf("leaving the history at point %d: %v", i, err)
	}
}

func (m *machine) DropRoots(t *rapid.T) {
	n := rapid.IntRange(0, len(m.kept)-1).Draw(t, "dropped")
	orPanic(m.r.DropRoots(m.r.Ordinal(m.r.h.at(m.kept[n]).index)))
	m.former = nil
	m.kept = m.kept[n:]
}

func (m *machine) Sweep(t *rapid.T) {
	i := rapid.SampledFrom(m.kept).Draw(t, "swept")
	orPanic(m.r.DropValues(m.r.h.at(i).index + 1))
	m.swept = max(m.swept, i)
}

func (m *machine) Offer(t *rapid.T) {
	m.target = max(m.sender.position(), m.r.position()+1) + rapid.IntRange(0, 3).Draw(t, "ahead")
	p := m.sender.applyTo(m.target).h.at(m.target)
	m.fetch = got(m.r.Fetch(p.index, p.root))
}

func (m *machine) SenderMovesOn(t *rapid.T) {
	m.sender.applyTo(m.sender.position() + 1)
	orPanic(m.sender.DropValues(m.sender.latest.index))
	if rapid.Bool().Draw(t, "drop") {
		orPanic(m.sender.DropRoots(m.sender.latest.index))
	}
}

func (m *machine) Pull(t *rapid.T) {
	if m.fetch == nil {
		m.Offer(t)
	}
	for n := rapid.IntRange(1, 8).Draw(t, "replies"); n > 0 && m.fetch.Want() != nil; n-- {
		reply := Supply(m.sender.disk, testShard, m.fetch.Want())
		for range 2 {
			if err := m.fetch.Receive(reply); err != nil && (!errors.Is(err, ErrGone) || m.sender.position() == m.target) {
				t.Fatalf("receiving: %v", err)
			}
		}
	}
}

func (m *machine) Install(t *rapid.T) {
	if m.Pull(t); m.fetch.Want() != nil || m.target <= m.r.position() {
		return
	}
	p := m.r.h.at(m.target)
	orPanic(m.r.Keep(p.index, p.root, replica.Link{}))
	m.noteKept(m.target)
	m.fetch.Abandon()
	m.fetch = nil
}

func (m *machine) Abandon(*rapid.T) {
	if m.fetch != nil {
		m.fetch.Abandon()
		m.fetch = nil
	}
}

func (m *machine) Reset(t *rapid.T) {
	if rapid.IntRange(0, 2).Draw(t, "reset") > 0 {
		t.Skip("or no history would get far")
	}
	orPanic(m.r.Reset())
	m.model, m.fetch = model{kept: []int{0}, former: append(m.former, m.kept...), tail: map[uint64][]byte{}}, nil
}

func (m *machine) Crash(t *rapid.T) {
	if rapid.IntRange(0, 3).Draw(t, "loss") < 3 {
		m.Commit(t)
	}
	m.r.disk.crash(vfs.CrashCloneCfg{})
	m.r.load()
	m.model, m.fetch = m.durable.clone(), nil
}

func (m *machine) Commit(*rapid.T) {
	flush(m.r.disk)
	m.durable = m.clone()
}

func (m *machine) Check(t *rapid.T) {
	for _, i := range []int{rapid.SampledFrom(m.kept).Draw(t, "checked"), m.r.position()} {
		m.r.checkRecords(t, m.r, m.r.h.at(i))
		if i >= m.swept {
			m.r.checkValues(t, m.r.h.at(i))
		}
	}
	if len(m.former) > 0 {
		p := m.r.h.at(rapid.SampledFrom(m.former).Draw(t, "former"))
		m.r.checkRecords(t, m.r, p)
		m.r.checkRecords(t, Recorder(m.r.disk, testShard), p)
	}
	for index, want := range m.tail {
		if value := got(m.r.Value(index)); !bytes.Equal(value, want) {
			t.Fatalf("the log's value at %d is %q, not %q", index, value, want)
		}
	}
}

func TestStateAgainstModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom([]int{90, 30, 300, 3}).Draw(t, "keys"), 32)
		m := &machine{r: newHolder(t, h, rapid.IntRange(0, 3).Draw(t, "disk") == 3), sender: newHolder(t, h, false)}
		m.model = model{kept: []int{0}, tail: map[uint64][]byte{}}
		m.durable = m.clone()
		t.Repeat(rapid.StateMachineActions(m))
		m.Abandon(t)
		orPanic(m.r.store.AbandonLeftFetches())
		for _, i := range m.kept {
			m.r.checkRecords(t, Recorder(m.r.disk, testShard), h.at(i))
		}
		m.r.checkNothingLeaks(t, m.tail)
	})
}

// A power failure that keeps a random part of the unsynced blocks must leave the
// state of some whole batch, at least the last synced one.
func TestTornCrash(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng, h := rand.New(rand.NewPCG(seed, 2)), newHistory(seed, 300, 32)
			h.valueSize = 1024
			r := newHolder(t, h, true)
			for range 4 {
				var syncs []func() error
				start := r.position()
				for i := range 20 {
					r.applyTo(start + i + 1)
					orPanic(errors.Join(r.DropRoots(r.latest.index-h.stride), r.DropValues(r.latest.index)))
					syncs = append(syncs, got(r.disk.Commit()))
				}
				synced := rng.IntN(len(syncs))
				for _, wait := range syncs[:synced] {
					orPanic(wait())
				}
				r.disk.crash(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(101), RNG: rng})
				if r.load(); r.position() < start+synced {
					t.Fatalf("point %d was synced, but the disk holds %d", start+synced, r.position())
				}
				r.checkRecords(t, r, h.at(r.position()))
				r.checkValues(t, h.at(r.position()))
			}
			r.checkNothingLeaks(t, nil)
		})
	}
}

func TestUnkeptRootsAreBounded(t *testing.T) {
	r := newHolder(t, newHistory(1, 300, 32), false).applyTo(5)
	change := func(i int) []trie.Record { return []trie.Record{{Key: testKey(i), Revision: 1000}} }
	root := r.latest.Hash
	for i := range maxAhead {
		root = got(r.Advance(root, change(i)))
	}
	_, err := r.Advance(root, change(maxAhead))
	wantError(t, "too far ahead", err, trie.ErrMissing)

	for i := range 200 {
		got(r.Advance(r.latest.Hash, change(i)))
	}
	_, err = r.Get(root, testKey(0))
	wantError(t, "crowded out", err, trie.ErrMissing)
	if len(r.steps) > maxSteps || len(r.memos) > maxMemos {
		t.Fatalf("%d steps and %d memos", len(r.steps), len(r.memos))
	}
	wantError(t, "keeping an unknown root", r.Keep(1000, root, replica.Link{}), trie.ErrMissing)
	r.applyTo(9).checkNothingLeaks(t, nil)
	if len(r.fresh) > 0 {
		t.Fatalf("%d nodes stay in memory", len(r.fresh))
	}
	_, err = r.Get(r.h.at(5).root, testKey(0))
	wantError(t, "dropped", err, trie.ErrMissing)
}

func TestRecorderOpensAViewForTheVerifier(t *testing.T) {
	h := newHistory(2, 300, 32)
	r := newHolder(t, h, true).applyTo(12)
	flush(r.disk)
	view := r.disk.View()
	defer view.Close()
	r.checkNothingLeaks(t, nil)
	flush(r.disk)

	replay := func(s trie.State) {
		for i := 8; i < 14; i++ {
			got(s.Get(h.at(i).root, testKey(i)))
			if got(s.Advance(h.at(i).root, h.at(i+1).changes)) != h.at(i+1).root {
				t.Fatalf("wrong root after point %d", i)
			}
		}
	}
	recorder, reference := Recorder(view, testShard), trie.RecordOpened(h.reference)
	replay(recorder)
	replay(reference)
	replay(got(trie.Open(recorder.ProofNodes())))
	if !slices.EqualFunc(recorder.ProofNodes(), reference.ProofNodes(), bytes.Equal) {
		t.Fatal("the proof nodes depend on how the trie is stored")
	}
	_, err := Recorder(view, testShard+1).Get(h.at(8).root, testKey(0))
	wantError(t, "another shard's root", err, trie.ErrMissing)
}

func TestDamagedNodeIsNotBelieved(t *testing.T) {
	r := newHolder(t, newHistory(3, 300, 32), false).applyTo(5)
	b := got(r.disk.Get(nodeKey(r.latest.Place)))
	b[10] ^= 1
	r.disk.Set(nodeKey(r.latest.Place), b)
	r.load()
	if _, err := r.Get(r.latest.Hash, testKey(0)); err == nil {
		t.Fatal("read through a damaged node")
	}
}
