package archive

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func TestOneArchiveAnswersForAllThatItsShardsHaveDone(t *testing.T) {
	r := newRig(t, 1)
	r.archived(7)
	a := r.open(r.servers...)
	if report := r.expectFindings(a, nil); report.Whole != 2 {
		t.Errorf("%d shards are whole", report.Whole)
	}
	r.expectHistories(a)
	r.expectRestored(a)
	for _, c := range append(r.truth(r.keys[0][0]), r.truth(r.keys[1][2])...) {
		r.expectRecords(a, c.Record.Revision-1)
		r.expectRecords(a, c.Record.Revision)
	}
	if _, err := a.Records(0, nil, must(a.Settled(a.Shards()))+uint64(time.Hour)); err == nil {
		t.Error("it gives the records at a revision that it has not reached")
	}
}

func TestAnArchivedHistoryConvincesTheVerifierAndShowsNoOtherRecord(t *testing.T) {
	r := newRig(t, 1)
	r.work(4)
	r.servers[0].flush()
	key := r.keys[0][1]
	files := r.open(r.servers...).History([]byte(key)).Runs[0].Files()
	v := must(evidence.Judge(r.Charter, files[0]))
	if len(v.Timeline.Writes) != 4 || v.Timeline.Earlier != 0 || !v.Values[3].Matches([]byte("value 4")) {
		t.Errorf("the verdict is %s", v.Text)
	}
	for _, other := range []string{r.keys[0][0], r.keys[0][2]} {
		digest := r.truth(other)[0].Record.Value
		if bytes.Contains(files[0], []byte(other)) || bytes.Contains(files[0], digest[:]) && digest != [32]byte{} {
			t.Errorf("the file shows %s", other)
		}
	}
}

func TestWhatIsUndoneNeverReachesTheArchive(t *testing.T) {
	r := newRig(t, 1)
	s := r.servers[0]
	r.work(2)
	c := s.store.Copy(0)
	rival := referencetest.Ledger{Charter: r.Charter, Head: c.Head()}
	c.Append(rival.Append(r.Now, referencetest.NewClient(r.Charter, "c1", 1).Put(r.keys[0][1], "never final")), store.Note{})
	s.feed.Ran(0, c.Run())
	s.flush()
	c.SetAside(c.Final().Index)
	r.archived(2)
	a := r.open(s)
	r.expectFindings(a, nil)
	r.expectHistories(a)
}

func TestAnArchiveCatchesUpWithNoGap(t *testing.T) {
	for name, interrupt := range map[string]func(*server){
		"after a crash": func(s *server) {
			s.work(3)
			s.kill()
			s.start()
		},
		"after a failure": func(s *server) {
			unblock := s.block()
			s.work(3)
			s.tick()
			unblock()
		},
		"after it is deleted": func(s *server) {
			for os.RemoveAll(s.dir) != nil { // the last tick's file may still be on its way
			}
		},
		"after its storage has hung": func(s *server) {
			until := make(chan struct{})
			s.stalled.Store(&until)
			for range cap(s.writer.batches) + 2 {
				s.tick()
			}
			s.work(3)
			s.tick()
			close(until)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.archived(2)
			interrupt(r.servers[0])
			r.archived(2)
			a := r.open(r.servers...)
			r.expectFindings(a, nil)
			r.expectHistories(a)
			r.expectRestored(a)
		})
	}
}

func TestALongOutageLeavesAReportedGapAndACheckpoint(t *testing.T) {
	r := newRig(t, 2)
	s := r.servers[0]
	r.archived(2)
	unblock := s.block()
	r.work(3)
	// The checkpoint has a transaction that is unfinished, and whose value only the image brings.
	txn := r.payment()
	votes := []reference.Receipt{r.Prepare(txn, 0).Receipt(), r.Prepare(txn, 1).Receipt()}
	r.Pass(11 * time.Second)
	r.Union.Run(0)
	r.Union.Run(1)
	s.follow()
	for shard := range charter.Shard(2) {
		s.store.Copy(shard).Truncate(r.Now + 1)
	}
	s.commit()
	unblock()
	r.Union.Run(0)
	r.Union.Run(1)
	s.follow()
	s.flush()
	decider := txn.Decider(r.Charter)
	r.Ask(txn, 1-decider, r.Ask(txn, decider, votes...).Receipt())
	r.archived(1)
	if status := s.writer.Status(); status.Gaps != 2 {
		t.Errorf("the status is %+v", status)
	}

	a := r.open(s)
	r.expectFindings(a, s, Gap)
	r.expectRestored(a)
	r.expectRecords(a, must(a.Settled(a.Shards())))
	key := r.keys[0][1]
	if runs := a.History([]byte(key)).Runs; len(runs) != 2 || runs[0].Earlier() == 0 || len(runs[1].Versions) != 2 {
		t.Errorf("the history hides its gap: %+v", runs)
	}
	inGap := r.truth(key)[2].Record.Revision
	if _, err := a.Records(0, nil, inGap); err == nil {
		t.Error("it gives the records at a revision in the gap")
	}
	both := r.open(r.servers...)
	r.expectHistories(both)
	r.expectRecords(both, inGap)
}

// The images are as ead48d02 wrote them: each has only the new values.
func TestDailyCheckpointsThatBuildOnEachOtherSpareTheEarlierEntries(t *testing.T) {
	r := newRig(t, 1)
	s, old := r.servers[0], strings.Repeat("old", 10000)
	s.chainsImages = true
	r.Union.Run(0, r.client.Put(r.keys[0][3], old))
	for day := 1; day <= 3; day++ {
		r.archived(2)
		s.kill()
		s.ahead.Add(int64(imageEvery))
		s.start() // and so begins a volume
		r.archived(1)
		s.await("there is an image", func() bool {
			a := must(Open(r.Charter, s.dir))
			return len(a.shards[0].images) == day && len(a.shards[1].images) == day
		})
	}
	r.archived(1)
	a := r.open(s)
	r.expectFindings(a, nil)
	images := a.shards[0].images
	if newest, first := images[0].parts[0].size, images[2].parts[0].size; first < uint64(len(old)) || newest > uint64(len(old)) {
		t.Errorf("the first image has %d bytes, and the third %d", first, newest)
	}
	r.expectRecords(a, r.truth(r.keys[0][1])[4].Record.Revision)

	for _, c := range r.expectRestored(a) {
		if c.VersionsWant() != nil {
			t.Error("a shard is restored without its old versions")
		}
	}

	a.Within(time.Now().Add(5*imageEvery/2), time.Time{})
	a.Load(nil)
	if first := a.shards[0].sections[0]; first.from.Index < images[1].point().Index {
		t.Errorf("the last day has entry %d", first.from.Index+1)
	}
	r.expectFindings(a, nil)
	r.expectRestored(a)
	r.expectRecords(a, must(a.Settled(a.Shards())))
}

func TestAServerLeavesAnothersArchiveAlone(t *testing.T) {
	r := newRig(t, 2)
	r.archived(1)
	first, second := r.servers[0], r.servers[1]
	first.kill()
	second.kill()
	second.dir = first.dir
	second.start()
	second.await("it refuses", func() bool { return strings.Contains(second.writer.Status().Failure, "archive of server s1") })
	r.expectFindings(r.open(first), nil)
}

// stop is a planned one.
func (s *server) stop() error {
	s.await("it has finished", s.writer.Finish)
	return s.writer.End(s.now)
}

func TestAPlannedStopFinishesAnArchiveThatLags(t *testing.T) {
	r := newRig(t, 2)
	s := r.servers[0]
	r.archived(2)
	s.writer.queued.Add(mostHeld) // so that what comes now is dropped
	r.work(3)
	s.tick()
	s.writer.queued.Add(-mostHeld)
	if err := s.stop(); err != nil {
		t.Error(err)
	}
	r.servers[1].flush()
	r.expectRestored(r.open(s))
	r.expectFindings(r.open(r.servers...), nil)
}

func TestAPlannedStopFailsIfItCannotFinishTheArchive(t *testing.T) {
	r := newRig(t, 1)
	r.archived(1)
	r.servers[0].block()
	r.work(1)
	if err := r.servers[0].stop(); err == nil || !strings.Contains(err.Error(), "lacks up to") {
		t.Errorf("the error is %v", err)
	}
}

func TestACopyIsNeededUntilTheArchiveHasItsEntries(t *testing.T) {
	r := newRig(t, 1)
	s := r.servers[0]
	r.archived(1)
	if s.feed.Awaits(0) {
		t.Error("an archive that is current needs the copy")
	}
	until := make(chan struct{})
	s.stalled.Store(&until)
	r.work(1)
	if s.tick(); !s.feed.Awaits(0) {
		t.Error("an archive that hangs does not need the copy")
	}
	close(until)
	s.await("it can do without", func() bool { return !s.feed.Awaits(0) })
	r.expectHistories(r.open(s))
}

// The server has left its shards, so it runs no entry of theirs after the restart.
func TestARestartedServerArchivesTheShardsThatStandStill(t *testing.T) {
	r := newRig(t, 1)
	s := r.servers[0]
	r.archived(1)
	unblock := s.block()
	r.work(2)
	if unblock(); !s.feed.Awaits(0) {
		t.Error("an archive that is behind does not need the copy")
	}
	s.await("it can do without", func() bool { return !s.feed.Awaits(0) && !s.feed.Awaits(1) })
	r.expectHistories(r.open(s))
}
