package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/reference"
)

func TestASuccessorStartsAboveTheWritesThatItsBackupLacks(t *testing.T) {
	s := newScene(t, 4, 4)
	s.Amend(charter.Change{Kind: charter.SetTerm, Name: "start", Term: time.Now().Add(time.Hour).UTC().Format(time.RFC3339)})
	start, kept := uint64(reference.TimeOf(s.Charter.StartOfTime())), uint64(0)
	for kept < start {
		kept = s.put("kept")
	}
	dir := s.backUp(s.a)
	m, err := backup.ReadManifest(dir)
	s.must(err)
	lost := s.put("lost")
	for first := lost; lost < first+uint64(4*time.Second); { // more than the start is rounded up by
		lost = s.put("lost")
	}
	s.wipe(s.councillors()...)
	s.wipe("s1", "s2", "s3", "s4")
	s.must(os.Rename(dir, s.DataDir(s.a)))
	s.succeed([]*backup.Manifest{m})
	if start := reference.TimeOf(s.Charter.StartOfTime()); uint64(start) <= lost {
		t.Fatalf("the successor starts %v below a lost revision", reference.Time(lost).Sub(start))
	}
}

// The disk has lain for two hours, in which the union went on.
func TestAKeptDiskIsDatedByWhenItsServerStopped(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("kept")
	s.Stop(s.a)
	stopped := time.Now().Add(-2 * time.Hour)
	logs, err := filepath.Glob(filepath.Join(s.DataDir(s.a), "*.batches"))
	s.must(err)
	for _, path := range logs {
		s.must(os.Chtimes(path, stopped, stopped))
	}
	for _, name := range []string{"first", "again"} {
		m, err := backup.Describe(s.DataDir(s.a), filepath.Join(t.TempDir(), name))
		if s.must(err); m.Time.Sub(stopped).Abs() > time.Second {
			t.Errorf("it is dated %v after its server stopped", m.Time.Sub(stopped))
		}
	}
}

func TestAKeptDiskIsNotDatedByALaterStart(t *testing.T) {
	succeedFromARestartedDisk(t, func(*backup.Manifest) {})
}

// Earlier releases store no lead.
func TestAnEarlierReleasesDiskIsNotDatedByALaterStart(t *testing.T) {
	knownbug.Open(t, "restarted-kept-disk-reuses-revisions with no stored lead", "below what the union's time would have reached")
	succeedFromARestartedDisk(t, func(m *backup.Manifest) { m.Lead = 0 })
}

// succeedFromARestartedDisk starts a server once after its union has stopped. The manifest's date is moved on, to stand for a long wait before that.
func succeedFromARestartedDisk(t *testing.T, edit func(*backup.Manifest)) {
	s := newScene(t, 4, 4)
	s.Amend(charter.Change{Kind: charter.SetTerm, Name: "start", Term: time.Now().Add(time.Hour).UTC().Format(time.RFC3339)})
	for start := uint64(reference.TimeOf(s.Charter.StartOfTime())); s.put("kept") < start; {
	}
	s.put("kept")
	s.Stop(slices.Concat(s.councillors(), []string{"s1", "s2", "s3", "s4"})...)
	time.Sleep(2 * time.Second)
	s.Start(s.a)
	time.Sleep(3 * time.Second)
	s.Stop(s.a)
	m, err := backup.Describe(s.DataDir(s.a), filepath.Join(t.TempDir(), "kept"))
	s.must(err)
	m.Time = m.Time.Add(10 * time.Minute)
	edit(m)
	others := slices.DeleteFunc([]string{"s1", "s2", "s3", "s4"}, func(name string) bool { return name == s.a })
	s.wipe(slices.Concat(s.councillors(), others)...)
	reached := time.Now().Add(time.Hour)
	s.succeed([]*backup.Manifest{m})
	if start := s.Charter.StartOfTime(); start.Before(reached) {
		t.Errorf("the successor starts %v below what the union's time would have reached", reached.Sub(start))
	}
}
