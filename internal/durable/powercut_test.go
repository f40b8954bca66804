//go:build unix

package durable

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
)

// A platter has, by inode, only what has been synced.
type platter struct {
	bytes map[uint64]string
	names map[uint64]map[string]uint64
}

func inode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (p platter) sync(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if !info.IsDir() {
		content, err := os.ReadFile(f.Name())
		p.bytes[inode(info)] = string(content)
		return err
	}
	infos, err := f.Readdir(0)
	p.names[inode(info)] = map[string]uint64{}
	for _, named := range infos {
		p.names[inode(info)][named.Name()] = inode(named)
	}
	return err
}

// L212.
func TestAPowerCutUndoesNothing(t *testing.T) {
	for name, save := range map[string]func() error{
		"a new file": func() error { return CreateFile("a/b/file", []byte("new"), 0o600) },
		"a replaced file": func() error {
			return errors.Join(WriteFile("a/b/file", []byte("old"), 0o600), WriteFile("a/b/file", []byte("new"), 0o600))
		},
		"another program's folder": func() error {
			return errors.Join(os.RemoveAll("a"), os.MkdirAll("a/b", 0o700), os.WriteFile("a/b/file", []byte("new"), 0o600), SyncTree("a"))
		},
		"a moved file": func() error {
			return errors.Join(CreateFile("draft", []byte("new"), 0o600), Rename("draft", "a/b/file"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			p, usual := platter{map[uint64]string{}, map[uint64]map[string]uint64{}}, sync
			sync = p.sync
			defer func() { sync = usual }()
			root, err := os.Stat(".")
			if err = errors.Join(err, MkdirAll("a/b", 0o700), save()); err != nil {
				t.Fatal(err)
			}
			at := inode(root)
			for part := range strings.SplitSeq("a/b/file", "/") {
				at = p.names[at][part]
			}
			if p.bytes[at] != "new" {
				t.Errorf("a power cut would leave %q", p.bytes[at])
			}
		})
	}
}

// The test may run as root, so the refusal comes from the sync.
func TestAFolderThatMayNotBeReadFailsNoSyncOfATree(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll("data/lost+found", 0o700), os.WriteFile("data/records", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	usual, hasSyncedRecords := sync, false
	defer func() { sync = usual }()
	sync = func(f *os.File) error {
		if hasSyncedRecords = hasSyncedRecords || f.Name() == "data/records"; f.Name() == "data/lost+found" {
			return syscall.EACCES
		}
		return nil
	}
	if err := SyncTree("data"); err != nil || !hasSyncedRecords {
		t.Errorf("the records are synced: %t; the error is %v", hasSyncedRecords, err)
	}
}
