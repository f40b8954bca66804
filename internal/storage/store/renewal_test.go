package store_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// A machine runs a server on files.
type machine struct {
	*server
	fs *vfs.MemFS
}

// boot cuts the power of the last server, if there is one, and starts another with nothing cached.
func (m *machine) boot(u *truth) {
	if m.server != nil {
		m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
		orPanic(m.disk.Close())
	}
	d := must(disk.Open("/data", disk.Options{FS: m.fs, Logger: slog.New(slog.DiscardHandler)}))
	s := must(store.Open(d, u.checker, 64<<10))
	m.server = &server{s.Copy(0), u, d, s, 64 << 10}
}

func newMachine(t *testing.T, u *truth) *machine {
	m := &machine{fs: vfs.NewCrashableMem()}
	m.boot(u)
	t.Cleanup(func() { orPanic(m.disk.Close()) })
	return m
}

// getAllCold returns how many hints are stale or missing for a get of each key, after a restart.
func (m *machine) getAllCold(t *testing.T, keys int) uint64 {
	t.Helper()
	m.commit()
	m.boot(m.truth)
	m.Records()
	before := m.StaleHints()
	for i := range keys {
		m.checkValue(t, m.Current([]byte(keyOf(i))).Record)
	}
	return m.StaleHints() - before
}

// renew takes a step, with whatever else is to be done while that reads.
func (s *server) renew(meanwhile func()) (hasStepped bool) {
	r, done := s.store.BeginRenewal(), make(chan struct{})
	if r == nil {
		return false
	}
	go func() {
		defer close(done)
		r.Read()
	}()
	meanwhile()
	<-done
	s.store.EndRenewal(r)
	return true
}

func TestAGetNeedsNoIndex(t *testing.T) {
	t.Parallel()
	const keys = 3000
	u := newTruth()
	u.put(0, keys, 50)
	ran, lagged, filled := newMachine(t, u), newMachine(t, u), newMachine(t, u)
	machines := map[string]*machine{"ran": ran, "lagged": lagged, "filled": filled}
	for _, m := range machines {
		m.store.Upgrade()
	}
	ran.follow(u.last())
	for i := uint64(1); i <= u.last(); i++ { // its checkpoints are final only once it has made later ones
		lagged.Append(u.entries[i], store.Note{})
		lagged.runAll()
		lagged.Settle(u.final(i - min(i, 15)))
	}
	lagged.Settle(u.final(u.last()))
	filled.FillTo(ran.Final())
	filled.fetch(ran.server)
	for name, m := range machines {
		if reads := m.getAllCold(t, keys); reads > 0 {
			t.Errorf("the copy that %s has read the index %d times", name, reads)
		}
	}
}

func TestTheEarlierFormatIsConvertedAmidWritesAndPowerCuts(t *testing.T) {
	t.Parallel()
	const keys = 5000
	u := newTruth()
	u.put(0, keys, 50)
	m := newMachine(t, u)
	m.follow(u.last())
	if m.getAllCold(t, keys) == 0 || m.store.BeginRenewal() != nil {
		t.Fatal("the store has left the earlier format by itself")
	}
	m.store.Upgrade()
	m.commit()
	steps := 0
	for ; m.renew(func() {
		u.put(steps, steps+3, 60)
		m.follow(u.last())
	}); steps++ {
		if steps > 20 {
			t.Fatal("it never ends")
		}
		if steps%3 != 0 {
			m.commit()
		}
		m.boot(u)
		m.runAll()
		m.follow(u.last()).checkCheckpoint(t, m.Final().Checkpoint)
		m.commit()
	}
	if format := must(m.disk.Get([]byte{'x'})); steps < 5 || string(format) != store.Format {
		t.Errorf("after %d steps the disk has %s", steps, format)
	}
	m.checkHistories(t, 0)
	m.checkNothingLeaks(t)
}

// A backup has the rows of another disk, and so hints that lead to the wrong places.
func TestStaleHintsAreRenewedOnceReadersHaveMetThem(t *testing.T) {
	t.Parallel()
	const keys = 3000
	u := newTruth()
	u.put(0, keys, 50)
	original, m := newMachine(t, u), newMachine(t, u)
	original.store.Upgrade()
	original.follow(u.last()).commit()
	orPanic(disk.EachIn(original.disk, []byte{1}, []byte{0xfe}, func(key, row []byte) error {
		m.disk.Set(key, row)
		return nil
	}))
	orPanic(disk.CommitAndSync(m.disk))
	if m.boot(u); m.store.Renewing() > 0 || m.getAllCold(t, keys) == 0 || m.store.Renewing() != 1 {
		t.Fatal("a renewal should follow the reads of stale hints")
	}
	for m.renew(func() {}) {
	}
	if reads := m.getAllCold(t, keys); reads > 0 || m.store.Renewing() > 0 {
		t.Errorf("the index is still read %d times", reads)
	}
	m.checkNothingLeaks(t)
}

func TestARenewalBringsBackNothingThatWasFreedMeanwhile(t *testing.T) {
	for name, meanwhile := range map[string]func(*server){
		"truncated": func(s *server) {
			s.truth.put(0, 300, 9)
			s.follow(s.truth.last()).tidy()
		},
		"deleted": func(s *server) {
			s.Delete()
			s.follow(s.truth.last())
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newTruth()
			u.put(0, 300, 8)
			s := u.newServer()
			s.store.Downgrade()
			s.follow(u.last()).store.Upgrade()
			s.commit()
			if !s.renew(func() { meanwhile(s) }) {
				t.Fatal("no step is taken")
			}
			for s.commit(); s.renew(func() {}); {
			}
			s.checkNothingLeaks(t)
		})
	}
}

func TestNodesThatHaveMovedAreFoundAgainWithNoRecordRead(t *testing.T) {
	t.Parallel()
	const keys = 6000
	u := newTruth()
	u.put(0, keys, 50)
	m := newMachine(t, u)
	m.store.Upgrade()
	m.follow(u.last()).commit()
	m.MisplaceNodes()
	if m.getAllCold(t, keys) == 0 || !m.renew(func() {}) || m.store.Renewing() > 0 {
		t.Fatal("one step should pass all the branches")
	}
	if written := m.disk.Pending(); written > 40*keys {
		t.Errorf("it has written %d bytes", written)
	}
	if stale := m.getAllCold(t, keys); stale > 0 {
		t.Errorf("%d hints are still stale", stale)
	}
}

// A deleted copy's rows had the same numbers, and the disk's older views still show them.
func TestARenewalTakesNoAddressFromADeletedCopy(t *testing.T) {
	t.Parallel()
	const keys = 300
	u := newTruth()
	u.put(0, keys, 50)
	supplier, m := u.newServer().follow(u.last()), newMachine(t, u)
	m.FillTo(supplier.Final()) // which gives out the slots in another order
	m.fetch(supplier)
	m.commit()
	m.disk.View().Close()
	m.Delete()
	m.follow(u.last()).store.Upgrade()
	for range 2 {
		m.renew(func() {})
		m.commit()
	}
	if m.store.Renewing() > 0 {
		t.Fatal("the renewal has not ended")
	}
	u.put(0, keys/2, 60)
	u.add(2 * history)
	m.follow(u.last()).tidy()
	m.checkHistories(t, forEver)
	if stale := m.getAllCold(t, keys); stale > 0 {
		t.Errorf("%d hints are stale", stale)
	}
}
