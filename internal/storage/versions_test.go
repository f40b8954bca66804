package storage

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A writer is a holder that makes real chains of versions, with a root after every call of write.
type writer struct {
	*holder
	branch   string
	versions map[uint64][]byte
}

func newWriter(t *testing.T) *writer {
	return &writer{holder: newHolder(t, nil, false), versions: map[uint64][]byte{}}
}

// write puts each key of one letter, or deletes it if the letter is a capital.
func (w *writer) write(keys string) *writer {
	index, newest, changes := w.latest.index, w.newest, map[wire.Hash]trie.Record{}
	for _, letter := range []byte(keys) {
		index++
		key, value := []byte{letter | 0x20}, fmt.Append(nil, w.branch, index)
		old, changed := changes[wire.Sum(key)]
		if !changed {
			old = got(w.Get(w.latest.Hash, wire.Sum(key)))
		}
		v := replica.Version{Revision: index, OfKey: replica.Newest(&old), OfShard: newest, Write: replica.Request{Op: replica.Delete, Key: key}}
		c := trie.Record{Key: wire.Sum(key), Revision: index}
		if key[0] == letter {
			v.Write.Op, v.Write.Value, c.Value, c.Version = replica.Put, wire.Sum(value), wire.Sum(value), 1
			w.PutValue(index, value)
		}
		newest, w.versions[index] = v.Link(), v.Append(nil)
		c.History = newest.Hash
		changes[c.Key] = c
		w.PutVersion(index, old.Revision, w.versions[index])
	}
	orPanic(w.Keep(index, got(w.Advance(w.latest.Hash, slices.SortedFunc(maps.Values(changes), trie.Compare))), newest))
	return w
}

func (w *writer) installFrom(from *writer) {
	got(pull(got(w.Fetch(from.Latest())), from.disk))
	orPanic(w.Keep(from.latest.index, from.latest.Hash, from.newest))
}

// page returns what an honest sender would supply of what w lacks.
func (w *writer) page(from *writer, limit int) map[wire.Hash][]byte {
	next, above := w.Missing()
	page := map[wire.Hash][]byte{}
	for _, b := range got(Versions(from.disk, testShard, next, replica.AlongShard, above, limit, true)) {
		page[wire.Sum(b)] = b
	}
	return page
}

func (w *writer) fillFrom(from *writer) {
	for got(w.FillGap(w.page(from, 2))) > 0 {
		flush(w.disk)
		w.disk.crash(vfs.CrashCloneCfg{})
		w.load()
	}
}

// holds demands that the stored versions are those of a writer's at exactly these revisions.
func (w *writer) holds(t *testing.T, of *writer, want ...uint64) {
	t.Helper()
	var have []uint64
	orPanic(w.scanSlots(rowVersion, 0, 1<<62, func(revision uint64, version []byte) {
		if have = append(have, revision); !bytes.Equal(version, of.versions[revision]) {
			t.Errorf("the version at revision %d is another", revision)
		}
	}))
	if !slices.Equal(have, want) {
		t.Fatalf("it has the versions %v, not %v", have, want)
	}
}

func (w *writer) after(elapsed, term time.Duration) *writer {
	w.store.Age(elapsed)
	orPanic(w.ExpireVersions(term))
	return w
}

func TestAVersionIsKeptForTheTermAfterItIsReplaced(t *testing.T) {
	const term = 10 * time.Hour
	w := newWriter(t).write("aabc")
	w.after(9*time.Hour, term).write("Bd").holds(t, w, 1, 2, 3, 4, 5, 6)
	flush(w.disk)
	w.load() // and keeps its age
	root := w.latest.Hash
	w.after(2*time.Hour, term).holds(t, w, 2, 3, 4, 5, 6)
	w.after(9*time.Hour, term).holds(t, w, 2, 4, 5, 6)
	if w.latest.Hash != root {
		t.Fatal("expiry has changed the state")
	}
	orPanic(w.Reset())
	w.holds(t, w)
}

func TestASnapshotBringsTheNewestVersionsAndTheRestFollow(t *testing.T) {
	sender, r := newWriter(t).write("aab").write("aBc"), newWriter(t).write("aab")
	r.installFrom(sender)
	r.installFrom(sender.write("ccb")) // a second gap
	r.holds(t, sender, 1, 2, 3, 4, 5, 6, 8, 9)

	blank := newWriter(t)
	blank.installFrom(sender)
	blank.holds(t, sender, 4, 8, 9)
	for _, w := range []*writer{r, blank} {
		w.fillFrom(sender)
		if w.holds(t, sender, 1, 2, 3, 4, 5, 6, 7, 8, 9); len(w.gaps) > 0 {
			t.Fatalf("gaps are left: %v", w.gaps)
		}
		w.after(2*time.Hour, time.Hour).holds(t, sender, 4, 8, 9)
	}
}

func TestAGapTakesNothingThatIsThinnedOut(t *testing.T) {
	sender, r := newWriter(t).write("abbbbA"), newWriter(t)
	r.installFrom(sender)
	for _, withheld := range []uint64{6, 1} { // the delete, and what it replaced
		page := r.page(sender, 3)
		if delete(page, wire.Sum(sender.versions[withheld])); got(r.FillGap(page)) != 0 {
			t.Fatalf("it went on without the version at revision %d", withheld)
		}
	}
	r.holds(t, sender, 5, 6)
}

// The version that a recent delete replaced is older than all that is left of the shard's chain.
func TestAGapIsFilledBeyondWhatHasExpired(t *testing.T) {
	const term = 10 * time.Hour
	sender, r := newWriter(t).write("abbb").after(2*term, term).write("A"), newWriter(t)
	r.installFrom(sender)
	r.fillFrom(sender)
	r.holds(t, sender, 1, 4, 5)
	if next, _ := r.Missing(); next.Revision != 4 {
		t.Fatalf("it lacks the versions from %d", next.Revision)
	}
	if next, _ := r.after(2*term, term).Missing(); next.Revision != 0 {
		t.Fatal("it looks for versions for longer than they are kept")
	}
}

func TestASnapshotOfAnotherBranchReplacesTheHistory(t *testing.T) {
	sender, r := newWriter(t).write("ab"), newWriter(t).write("ab")
	r.branch = "given up"
	r.write("aa")
	r.installFrom(sender.write("bb").write("bb"))
	r.fillFrom(sender)
	r.holds(t, sender, 1, 2, 3, 4, 5, 6)
	r.hasDiscarded(t, r.versions[4], r.versions[3])
	r.after(2*time.Hour, time.Hour).holds(t, sender, 1, 6) // though the other branch had replaced 1
	r.hasDiscarded(t)
}

func (w *writer) hasDiscarded(t *testing.T, want ...[]byte) {
	t.Helper()
	if have := got(Discarded(w.disk, testShard, 0, 10)); !slices.EqualFunc(have, want, bytes.Equal) {
		t.Fatalf("it lists %d discarded versions, and not the %d of the branch", len(have), len(want))
	}
}

func TestABranchThatIsGivenUpIsListedFromWhereItParted(t *testing.T) {
	sender, r := newWriter(t).write("aab").write("c"), newWriter(t).write("aab")
	r.branch = "given up"
	orPanic(r.write("bA").SetAsideVersions(MaxDiscarded))
	orPanic(r.Reset())
	r.installFrom(sender)
	r.hasDiscarded(t, r.versions[5], r.versions[4])
}

func TestALaterLogThatIsGivenUpHidesNoBranch(t *testing.T) {
	sender, r := newWriter(t).write("ab"), newWriter(t).write("a")
	r.branch = "given up"
	r.write("b")
	for range 2 { // at the same age, but for the first's own
		orPanic(r.SetAsideVersions(MaxDiscarded))
		orPanic(r.Reset())
		r.installFrom(sender)
		flush(r.disk)
		r.load()
	}
	r.hasDiscarded(t, r.versions[2])
}

func TestOnlyTheEndOfALongBranchIsSetAside(t *testing.T) {
	const last = 3 * MaxDiscarded
	sender, r := newWriter(t).write("ab"), newWriter(t)
	orPanic(r.GiveWay(nil)) // so that its rows are in the second half
	r.write("ab")
	for revision := uint64(3); revision <= last; revision++ {
		r.PutVersion(revision, 0, []byte("of the branch"))
	}
	r.installFrom(sender.write("bb"))
	got(r.FillGap(r.page(sender, 2)))
	r.holds(t, sender, 1, 2, 3, 4)
	setAside := 0
	orPanic(Each(r.disk, rowDiscarded, func(_, _ []byte) error { setAside++; return nil }))
	if left := got(Version(r.disk, testShard, last/2)); setAside < MaxDiscarded || setAside > MaxDiscarded+2 || left != nil {
		t.Fatalf("one batch sets %d versions aside, and leaves %q", setAside, left)
	}
}

func TestATailThatASnapshotHasTooIsNotListed(t *testing.T) {
	sender, r := newWriter(t).write("ab"), newWriter(t)
	r.SetAsideWrite(2, &got(replica.ParseVersion(sender.versions[2])).Write)
	r.installFrom(sender)
	r.hasDiscarded(t)
}
