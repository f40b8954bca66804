package archive

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// passDays has an archive live through some days, each with an image, and then half a day more. They end about now.
func (s *server) passDays(days int) {
	s.kill()
	s.ahead.Store(-int64(time.Duration(days)*imageEvery + imageEvery/2))
	s.start()
	s.Union.Run(0, s.client.Put(s.keys[0][3], "in the first image alone"))
	for day := 1; day <= days; day++ {
		s.archived(2)
		s.kill()
		s.ahead.Add(int64(imageEvery))
		s.start()
		s.archived(1)
		s.await("there is an image", func() bool {
			a := must(Open(s.Charter, s.dir))
			return len(a.shards[0].images) == day && len(a.shards[1].images) == day
		})
	}
	s.archived(2)
	s.kill()
	s.ahead.Store(0)
	s.start()
	s.archived(2)
	s.kill()
}

// withEitherImages plays a test with today's daily checkpoints, and with ead48d02's, which build on each other.
func withEitherImages(t *testing.T, test func(*testing.T, *rig)) {
	t.Parallel()
	for name, chains := range map[string]bool{"whole": false, "chained": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.servers[0].chainsImages = chains
			test(t, r)
		})
	}
}

func TestAWindowThatBeginsAfterTheLastImageLosesNothing(t *testing.T) {
	withEitherImages(t, readLateWindows)
}

func readLateWindows(t *testing.T, r *rig) {
	r.servers[0].passDays(2)
	for _, since := range []time.Duration{-time.Hour, 3 * imageEvery} {
		a := must(Find(r.Charter, r.dir))
		a.Within(time.Now().Add(since), time.Time{})
		a.LoadEnough(nil)
		r.expectRestored(a)
		r.expectRecords(a, must(a.Settled(a.Shards())))
	}
}

func TestDaysThatHaveBeenMovedAwayAreReadAsOneArchive(t *testing.T) {
	withEitherImages(t, readMovedDays)
}

func readMovedDays(t *testing.T, r *rig) {
	s := r.servers[0]
	s.passDays(3)
	cold := t.TempDir()
	for _, day := range must(listDays(s.dir))[:2] {
		must(0, os.Rename(filepath.Join(s.dir, day), filepath.Join(cold, day)))
	}
	a := must(Find(r.Charter, s.dir, cold))
	a.Within(time.Now().Add(-imageEvery), time.Time{})
	a.LoadEnough(nil)
	r.expectRestored(a)
	r.expectFindings(must(Open(r.Charter, s.dir, cold)), nil)
}

// Three days are kept, so the last 48 hours are whole at any time of day.
func TestTheLastTwoDaysAloneRebuildAShard(t *testing.T) {
	r := newRig(t, 1)
	s := r.servers[0]
	s.passDays(5)
	r.expectRestored(r.open(s))
	days := must(listDays(s.dir))
	for _, day := range days[:len(days)-3] {
		must(0, os.RemoveAll(filepath.Join(s.dir, day)))
	}
	a, d := r.open(s), disk.NewMemory()
	c := must(store.Open(d, charter.NewChecker(r.Charter), 1<<20)).Copy(0)
	if _, err := a.Restore(0, c, func() error { return disk.CommitAndSync(d) }); err != nil || c.Ran() != r.Shards[0].Machine.Point() {
		t.Errorf("the last days are not enough: the rebuild has reached entry %d: %v", c.Ran().Index, err)
	}
	r.expectRecords(a, must(a.Settled(a.Shards())))
}

func TestARestoreIsDatedByTheEntryThatItReaches(t *testing.T) {
	const age = 5 * time.Hour
	r := newRig(t, 1)
	s := r.servers[0]
	for _, ahead := range []time.Duration{40 * imageEvery, -age, 0} { // the first is a wrong clock's
		s.ahead.Store(int64(ahead))
		r.archived(2)
	}
	s.kill()
	sections := s.sections()
	must(0, os.Remove(sections[len(sections)-2]))
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "*", "*", "*.archive"))) {
		if h := must(readHead(path, nil)); time.Since(h.time).Abs() < time.Hour && path < sections[len(sections)-2] || len(h.blocks) > 0 && h.blocks[0].kind == kindImage {
			must(0, os.Remove(path))
		}
	}
	a, d := r.open(s), disk.NewMemory()
	must(a.Restore(0, must(store.Open(d, charter.NewChecker(r.Charter), 1<<20)).Copy(0), func() error { return disk.CommitAndSync(d) }))
	if at := a.LastFile([]charter.Shard{0}); (time.Since(at) - age).Abs() > time.Hour {
		t.Errorf("it is dated %v ago", time.Since(at))
	}
}

func TestAnArchiveIsNotBegunAgainWhereItsDeviceIsMissing(t *testing.T) {
	r := newRig(t, 1)
	s := r.servers[0]
	s.kill()
	s.note = filepath.Join(t.TempDir(), "note")
	s.start()
	r.archived(1)
	s.kill()
	must(0, os.Rename(s.dir, s.dir+"-unmounted"))
	s.start()
	s.follow()
	s.await("it refuses", func() bool { return strings.Contains(s.writer.Status().Failure, "mount its device") })
	if _, err := os.Stat(s.dir); err == nil {
		t.Error("it has made the directory again")
	}
	must(0, os.Remove(s.note))
	r.archived(1)
	r.expectRestored(r.open(s))
}

func TestOnlyTheLastSecondsBeforeACrashAreExcused(t *testing.T) {
	for rounds, kinds := range map[int][]string{1: nil, 2: {Short}} {
		t.Run(fmt.Sprint(rounds), func(t *testing.T) {
			r := newRig(t, 2)
			crashed, other := r.servers[0], r.servers[1]
			r.archived(2)
			crashed.kill()
			r.archived(rounds) // for which it has vouched, and which are 11 s apart
			other.ahead.Add(int64(2 * slack))
			other.flush()
			r.expectFindings(r.open(r.servers...), crashed, kinds...)
		})
	}
}

func TestAHomeOwesNothingForTheTimeInWhichItsSeatWasElsewhere(t *testing.T) {
	first, _ := chartertest.New(4, 4, 1, 32)
	added := chartertest.Amended(first, chartertest.AddServer("s5", "f1"))
	back, moved := chartertest.Amended(added, charter.Change{Kind: charter.DrainServer, Name: "s5"}), 0
	for shard := range charter.Shard(32) {
		for _, id := range first.Home(shard) {
			name, keys := first.Member(id).Name, []charter.ID{id}
			if isAway := !isHomeOf(added, keys, shard); wasAway(back, keys, shard, gap{firstCharter: 1, lastCharter: 2}) != isAway {
				t.Errorf("the seat of %s in shard %d has moved: %t", name, shard, isAway)
			} else if isAway {
				moved++
			}
			if isHomeOf(back, keys, shard) && wasAway(back, keys, shard, gap{firstCharter: 2, lastCharter: 2}) {
				t.Errorf("%s is excused a gap after its return to shard %d", name, shard)
			}
		}
	}
	if moved == 0 {
		t.Error("no seat has moved")
	}
}

func TestTheFilesOfAnAbandonedSuccessorAreNoDamage(t *testing.T) {
	r := newRig(t, 1)
	s := r.servers[0]
	r.archived(1)
	s.kill()
	var bases []string
	for _, p := range r.Shards {
		bases = append(bases, charter.FormatBase(p.Machine.Point().Index, p.Machine.Point().Hash))
	}
	succeed := func(at time.Time) *charter.Charter {
		return must(r.Charter.Succeed(chartertest.Succession(r.Charter, at, bases)))
	}
	abandoned, kept := succeed(r.Now.Wall()), succeed(r.Now.Wall().Add(time.Minute))
	runIn := func(c *charter.Charter) {
		w := Start(Config{Dir: s.dir, Checker: charter.NewChecker(c), Signer: charter.NewSigner(c, chartertest.Key(s.name)), Logger: slog.New(slog.DiscardHandler)})
		defer w.Close()
		w.Feed(s.store, nil, nil)
		must(0, w.End(0))
	}
	runIn(abandoned)
	r.expectFindings(must(Open(kept, s.dir)), s, Damaged) // as yet, the reader may be the one with the wrong charter
	runIn(kept)
	r.expectFindings(must(Open(kept, s.dir)), nil)
}

// The other archive shows vouches by s1's first key, which the archive of its next key does not owe. Nor would the first key's owe the next one's.
func TestAnArchiveOwesOnlyWhatItsOwnKeyHasVouchedFor(t *testing.T) {
	r := newRig(t, 2)
	r.archived(4)
	first, other := r.servers[0], r.servers[1]
	first.kill()
	other.ahead.Add(int64(2 * slack))
	other.flush()
	other.kill()
	rotation := chartertest.RotateKey(r.Charter, first.name)
	rotation.Address = "127.0.0.1:1"
	rotated, dir := chartertest.Amended(r.Charter, rotation), t.TempDir()
	next := charter.NewSigner(rotated, chartertest.KeyOf(rotated, rotated.Named(first.name).ID))
	later := func() time.Time { return time.Now().Add(time.Minute) }
	w := Start(Config{Dir: dir, Checker: charter.NewChecker(rotated), Signer: next, Now: later, Logger: slog.New(slog.DiscardHandler)})
	w.Feed(must(store.Open(disk.NewMemory(), charter.NewChecker(rotated), 1<<20)), nil, nil)
	must(0, w.End(0))
	w.Close()
	r.expectFindings(must(Open(rotated, first.dir, other.dir, dir)), nil)
}

func TestNoDamageHidesAVersionInSilence(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"its keys": func(path string) error {
			content := must(os.ReadFile(path))
			clear(content[preamble:][:len(must(readKeys(path)))])
			return os.WriteFile(path, content, 0o600)
		},
		"removed": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.archived(3)
			s, key := r.servers[0], []byte(r.keys[0][1])
			must(0, s.writer.End(s.now)) // so that a later file follows
			s.kill()
			must(0, spoil(slices.Max(s.sections())))
			if h := must(Find(r.Charter, s.dir)).History(key); !h.MayBeShort {
				t.Errorf("it does not tell of the damage, and has %d versions of 3", len(h.Runs[0].Versions))
			}
			if h := r.open(r.servers...).History(key); h.MayBeShort || len(h.Runs[0].Versions) != 3 {
				t.Errorf("a sound archive does not make up for it: %+v", h)
			}
		})
	}
}
