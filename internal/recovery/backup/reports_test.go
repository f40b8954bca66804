package backup_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/reference"
)

func TestABackupHasTheSalvageFilesAndTheLabelsOfItsRows(t *testing.T) {
	s := newScene(t, 4, 4)
	own := salvage.Dir(filepath.Join(s.DataDir(s.a), salvage.FolderName))
	for _, name := range []string{"done.salvage", "open.salvage"} {
		s.must(own.Keep(name, func(w io.Writer) error {
			_, err := io.WriteString(w, name)
			return err
		}))
	}
	_, err := salvage.SignOff(filepath.Join(string(own), "done.salvage"))
	s.must(err)
	dir := s.backUp(s.a)
	s.must(backup.BeginUse(dir))
	for _, name := range []string{"salvage/open.salvage", "salvage/done.salvage.signed-off", store.Format} {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Error(err)
		}
	}
}

// The archive is begun after the restore, once the era's first entries have expired, so nothing in it says when that began.
func TestNoArchiveIsExportedAtALostRevisionWhileTheTimeIsAhead(t *testing.T) {
	archives := t.TempDir() // which must outlast the servers
	s := newScene(t, 4, 4)
	s.Amend(charter.Change{Kind: charter.SetTerm, Name: "start", Term: time.Now().Add(3 * time.Hour).UTC().Format(time.RFC3339)})
	for start := uint64(reference.TimeOf(s.Charter.StartOfTime())); s.put("kept") < start; {
	}
	old := s.backUp(s.b)
	lost := s.put("lost")
	s.lose(s.a, s.b, s.c)
	s.must(os.Rename(old, s.DataDir(s.b)))
	s.Start(s.a, s.b, s.c)
	s.follow(s.advice("," + s.c))
	s.AwaitHome()
	s.Await(func(client.Status) error {
		if revision := s.put("other"); revision < lost+uint64(25*time.Second) { // so that a refill begins from a checkpoint of the new era
			return errors.New("too early")
		}
		return nil
	})
	s.wipe(s.a)
	s.Archives = map[string]string{s.a: archives}
	s.Start(s.a)
	s.AwaitHome()
	export := func(revision uint64) error {
		a, err := archive.Find(s.Charter, archives)
		if err == nil {
			_, err = transfer.ExportArchives(labtest.Context(t), io.Discard, a, []byte("lost"), revision)
		}
		return err
	}
	since := s.put("other")
	s.Await(func(status client.Status) error {
		s.write("other")
		if slices.ContainsFunc(status.Servers, func(h client.ServerStatus) bool { return h.Archive != nil && h.Archive.Behind > 0 }) {
			return errors.New("the archive is behind")
		}
		return export(since)
	})
	if err := export(lost); err == nil || !strings.Contains(err.Error(), "GIVEN UP") {
		t.Errorf("the error is %v", err)
	}
}

func TestNoArchiveIsExportedAtARevisionThatARestoreHasLost(t *testing.T) {
	archives := t.TempDir() // which must outlast the servers
	s := newScene(t, 4, 4)
	s.Stop(s.a)
	s.Archives = map[string]string{s.a: archives}
	s.Start(s.a)
	s.AwaitHome()
	export := func(revision uint64) error {
		a, err := archive.Find(s.Charter, archives)
		if err == nil {
			_, err = transfer.ExportArchives(labtest.Context(t), io.Discard, a, nil, revision)
		}
		return err
	}
	awaitExport := func(revision uint64) {
		s.Await(func(client.Status) error {
			s.write("last")
			return export(revision)
		})
	}
	awaitExport(0)
	kept := s.put("kept")
	awaitExport(kept)
	old := s.backUp(s.b)
	lost := s.put("lost")
	awaitExport(lost)
	s.lose(s.a, s.b, s.c)
	s.must(os.Rename(old, s.DataDir(s.b)))
	s.Start(s.a, s.b, s.c)
	s.follow(s.advice("," + s.c))
	s.AwaitHome()
	awaitExport(s.put("since"))
	if err := export(lost); err == nil || !strings.Contains(err.Error(), "GIVEN UP") {
		t.Errorf("the error is %v", err)
	}
	s.must(export(kept))
	s.Await(func(status client.Status) error { // or the server's stop might fail
		s.write("last")
		if slices.ContainsFunc(status.Servers, func(h client.ServerStatus) bool { return h.Archive != nil && h.Archive.Behind > 0 }) {
			return errors.New("the archive is behind")
		}
		return nil
	})
}
