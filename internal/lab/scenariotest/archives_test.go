package scenariotest

import (
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// archives are those of a scene's servers. A writer goes by the real clock, so it is run on an image of a disk while the scene stands still.
type archives struct {
	*scene
	dir string
}

func (s *scene) keepArchives() *archives { return &archives{s, s.TempDir()} }

// write brings a full member's archive up to its newest receipt, which is from after all earlier writes.
func (s *archives) write(id charter.ID) {
	if !s.tryToWrite(id) {
		s.Fatalf("%d has nothing to archive", id)
	}
}

func (s *archives) tryToWrite(id charter.ID) bool {
	for range 3 {
		s.put(alice, "archived", "")
		s.Wait(3 * second)
		if d, unreceipted := s.snapshot(id); unreceipted == nil && s.isSeated(id) && s.append(id, d) {
			return true
		}
	}
	return false
}

// append reports whether the disk has any entry with a receipt to run, without which a writer learns nothing.
func (s *archives) append(id charter.ID, d *disk.Memory) bool {
	opened := s.openStore(d)
	held := opened.Copy(0)
	if held.HeldIndex() <= held.Ran().Index {
		return false
	}
	w := s.startWriter(s.Charter(), id)
	defer w.Close()
	feed, now := w.Feed(opened, func(charter.Shard) uint64 { return held.Settled() }, func() {}), time.Duration(0)
	for o := held.Run(); o != nil; o = held.Run() {
		feed.Ran(0, o)
	}
	s.flush(w, func() {
		opened.EndBatch()
		if err := disk.CommitAndSync(d); err != nil {
			s.Fatal(err)
		}
		now += second
		feed.Tick(now, 0)
	})
	return true
}

func (s *archives) startWriter(c *charter.Charter, id charter.ID) *archive.Writer {
	return archive.Start(archive.Config{
		Dir: filepath.Join(s.dir, c.Member(id).Name), Checker: charter.NewChecker(c), Signer: charter.NewSigner(c, chartertest.KeyOf(c, id)), Logger: slog.New(slog.DiscardHandler),
	})
}

// flush ticks a writer's feed until the archive lacks nothing.
func (s *archives) flush(w *archive.Writer, tick func()) {
	for began := time.Now(); time.Since(began) < w.Status().Lag; time.Sleep(5 * time.Millisecond) {
		if tick(); w.Status().Failure != "" || time.Since(began) > 2*time.Minute {
			s.Fatalf("the archive is %+v", w.Status())
		}
	}
}

// rebuild returns the disk that `archive rebuild` makes for a server from all the archives.
func (s *archives) rebuild(id charter.ID) *disk.Memory {
	d := disk.NewMemory()
	all, err := archive.Open(s.Charter(), s.dir)
	if err != nil {
		s.Fatal(err)
	}
	_, err = server.Rebuild(d, all, id, []charter.Shard{0})
	if err = errors.Join(err, server.WithOfflineDisk(d, func(o *server.Offline) error { o.MarkOld(); return nil })); err != nil {
		s.Fatal(err)
	}
	return d
}

// restore destroys the three disks, and recovers the shard from the archives.
func (s *archives) restore() {
	s.wipe(a, b, c)
	s.StartOn(b, s.rebuild(b))
	s.recoverAsAdvised()
	s.expectWhole()
}

// expectHistory demands a key's values, newest first, and those that were given up. It reads them as `archive history` does.
func (s *archives) expectHistory(key string, kept, givenUp []string) {
	s.Helper()
	all, err := archive.Find(s.Charter(), s.dir)
	if err != nil {
		s.Fatal(err)
	}
	valuesOf := func(versions []archive.Version) (values []string) {
		for _, v := range versions {
			values = append(values, string(v.Value.Data()))
		}
		return values
	}
	h := all.History([]byte(key))
	var runs [][]string
	for _, r := range h.Runs {
		runs = append(runs, valuesOf(r.Versions))
	}
	if len(runs) != 1 || !slices.Equal(runs[0], kept) || !slices.Equal(valuesOf(h.GivenUp), givenUp) {
		s.Fatalf("%q has had %q, and %q are given up", key, runs, valuesOf(h.GivenUp))
	}
}

func TestAnAbandonedRestoreHidesNothingInTheArchives(t *testing.T) {
	play(t, sim.Setting{}, func(scene *scene) {
		s := scene.keepArchives()
		s.put(alice, "k", "new")
		s.write(b)
		s.amend(s.emptying())
		s.expectHistory("k", []string{"new", "old"}, nil)
		s.put(alice, "k", "newer")
		s.awaitHome()
		s.write(b)
		s.restore()
		s.expect(bob, "k", "newer")
		s.write(b)
		s.expectHistory("k", []string{"newer", "new", "old"}, nil)
	})
}

// The firms have signed a restore from an old backup when they find the archives.
func TestArchivesOvertakeARestoreThatIsSigned(t *testing.T) {
	play(t, sim.Setting{}, func(scene *scene) {
		s, old := scene.keepArchives(), scene.backUp(c)
		s.put(alice, "k", "new")
		s.write(b)
		s.wipe(a, b, c)
		s.StartOn(c, old)
		changes := s.advice()
		s.holdProposals()
		s.amend(changes...)
		s.StartOn(b, s.rebuild(b))
		s.Wait(5 * second)
		s.Tamper(nil)
		s.Wait(5 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}

func TestArchivesReviveNothingThatARestoreGaveUp(t *testing.T) {
	play(t, sim.Setting{}, func(scene *scene) {
		s := scene.keepArchives()
		s.loseAllSince(func() {
			for range 20 {
				s.put(alice, "given up", "1")
			}
			s.put(alice, "k", "lost")
			s.write(a)
		})
		s.expectWhole()
		s.write(c)
		s.put(alice, "k", "new")
		s.write(c)
		s.expectHistory("k", []string{"new", "old"}, []string{"lost"})
		s.restore()
		s.expect(bob, "k", "new")
		s.expect(bob, "given up", "")
	})
}

// The successor's disks are lost before any archive has a receipt of it.
func TestAPredecessorsArchivesRestoreItsSuccessor(t *testing.T) {
	play(t, sim.Setting{}, func(scene *scene) {
		s, q := scene.keepArchives(), &sequence{scene: scene}
		s.put(alice, "k", "new")
		s.write(b)
		s.Kill(servers...)
		left := map[charter.ID]*disk.Memory{b: s.rebuild(b)}
		s.Found(q.propose(s.Charter(), []*backup.Manifest{s.manifest(left[b])}))
		q.startAdopted(left)
		s.expect(bob, "k", "new")
		s.expectWhole()
		s.wipe(a, b, c)
		s.StartOn(b, s.rebuild(b))
		s.amend(s.adviceWithin(15 * second)...)
		s.awaitEra()
		s.expect(bob, "k", "new")
	})
}

func TestTheAdviceSaysFromWhenWritesAreInDoubt(t *testing.T) {
	play(t, sim.Setting{}, func(scene *scene) {
		s := scene.keepArchives()
		s.put(alice, "k", "new")
		kept := s.Wall()
		s.write(b)
		s.put(alice, "k", "lost")
		lost := s.Wall()
		s.wipe(a, b, c)
		rebuilt := s.rebuild(b)
		forSuccessor := s.successorsBase(rebuilt.Crash()).WholeUntil
		s.StartOn(b, rebuilt)
		s.Wait(5 * second)
		for _, from := range []time.Time{s.advise().InDoubt[0], forSuccessor} {
			if from.Before(kept.Add(-second)) || !from.Before(lost) {
				s.Errorf("writes are in doubt from %v; one at %v is kept, and one at %v is lost", from, kept, lost)
			}
		}
	})
}

func TestSequencesOfDisastersLoseNothingThatTheArchivesHold(t *testing.T) {
	playSequences(t, func(q *sequence) { q.findsDisks, q.archives = q.oneIn(2), q.keepArchives() })
}

// archive has a full member append to its archive, if there are any.
func (q *sequence) archive(id charter.ID) {
	if q.archives != nil && q.archives.tryToWrite(id) {
		q.archived = maps.Clone(q.live)
	}
}

// rebuilt returns what the archives make for a server, or at times nil.
func (q *sequence) rebuilt(id charter.ID) *relic {
	if q.archives == nil || q.archived == nil || q.oneIn(3) {
		return nil
	}
	r := q.newRelic(id, q.archives.rebuild(id), true)
	q.Logf("%d is rebuilt from the archives", id)
	maps.DeleteFunc(r.holds, func(key string, _ bool) bool { return !q.archived[key] })
	return r
}

// evictGone evicts a server that is gone for good, as the guide says. Where an archive begins at a checkpoint, the members wait for it to supply the older versions.
func (q *sequence) evictGone() {
	for _, id := range q.gone {
		if m := q.Charter().Member(id); m.Standing != charter.Evicted {
			q.amend(charter.Change{Kind: charter.EvictServer, Name: m.Name, Key: m.Key.String()})
		}
	}
}

// It names no revision, and so must not be told that one is compacted.
func TestATransactionThatOnlyReadsOutlastsARecovery(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.wipe(a, b)
		s.Cut(ids{bob}, servers)
		var result *session.TxnResult
		var failure error
		s.Transact(bob, session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte("k")}}}, time.Minute, func(r *session.TxnResult, err error) { result, failure = r, err })
		s.recoverAsAdvised()
		s.Heal()
		if s.await("it has ended", time.Minute, func() bool { return result != nil || failure != nil }); failure != nil || string(result.Effects[0].Value) != "old" {
			s.Fatalf("it gives %+v, %v", result, failure)
		}
	})
}

// H3445. The server has run in a successor that the firms then propose again.
func TestAnArchiveGoesOnAfterAnAbandonedSuccessor(t *testing.T) {
	play(t, sim.Setting{}, func(scene *scene) {
		s, q := scene.keepArchives(), &sequence{scene: scene}
		s.write(b)
		s.Kill(servers...)
		left := map[charter.ID]*disk.Memory{b: s.Image(b)}
		abandoned := q.propose(s.Charter(), nil)
		w := s.startWriter(abandoned, b)
		feed, now := w.Feed(s.openStore(disk.NewMemory()), nil, nil), time.Duration(0)
		for range 3 {
			s.flush(w, func() {
				now += second
				feed.Tick(now, 0)
			})
		}
		w.Close()
		s.Found(q.propose(s.Charter(), []*backup.Manifest{s.manifest(left[b])}))
		s.expectHistory("k", []string{"old"}, nil)
		q.startAdopted(left)
		s.put(alice, "k", "new")
		s.write(b)
		s.expectHistory("k", []string{"new", "old"}, nil)
	})
}
