package backup_test

import (
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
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
