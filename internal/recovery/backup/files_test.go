package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// L2242
func TestACopyAmongAnotherDisksFilesIsRefused(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("kept")
	sound := filepath.Join(t.TempDir(), "copy")
	_, err := backup.Take(t.Context(), s.DataDir(s.a), sound, 1<<30)
	s.must(err)
	for name, isRefused := range map[string]bool{"00000098.batches": true, "marker.manifest.000009.MANIFEST-000099": true, "notes.txt": false, ".DS_Store": false} {
		for _, wasUsed := range []bool{false, true} {
			dir := t.TempDir()
			if s.must(os.CopyFS(dir, os.DirFS(sound))); wasUsed {
				s.must(errors.Join(backup.BeginUse(dir), os.WriteFile(filepath.Join(dir, "0-backup"), nil, 0o600), store.LabelCopy(dir, true))) // as copying it again would
			}
			s.must(os.WriteFile(filepath.Join(dir, name), nil, 0o600))
			if err := backup.BeginUse(dir); (err != nil) != isRefused {
				t.Errorf("beside %s, over a used copy: %v; the error is %v", name, wasUsed, err)
			}
		}
	}
}

func TestACopyThatHasLostBothMarkersIsRefused(t *testing.T) {
	s := newScene(t, 4, 4)
	s.put("kept")
	sound := s.backUp(s.a)
	for _, wasUsed := range []bool{false, true} {
		dir := t.TempDir()
		if s.must(os.CopyFS(dir, os.DirFS(sound))); wasUsed {
			s.must(backup.BeginUse(dir))
		}
		for _, name := range []string{backup.ManifestFile, "0-backup", "backup-in-use"} {
			s.must(os.RemoveAll(filepath.Join(dir, name)))
		}
		if err := backup.BeginUse(dir); (err == nil) != wasUsed {
			t.Errorf("a server has used it: %v; the error is %v", wasUsed, err)
		}
	}
}

func TestACopyIsSyncedWhenItIsMadeAndBeforeItsFirstUse(t *testing.T) {
	s := newScene(t, 4, 4)
	made, placed := s.backUp(s.a), t.TempDir()
	s.must(errors.Join(os.CopyFS(placed, os.DirFS(made)), backup.BeginUse(placed)))
	if !backup.WasSyncedUnused(made) || !backup.WasSyncedUnused(placed) {
		t.Errorf("the backup is synced: %t, and its copy: %t", backup.WasSyncedUnused(made), backup.WasSyncedUnused(placed))
	}
}
