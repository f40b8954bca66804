package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// usedFile is in a copy from when a server first opens it, and so begins to change its files.
// It is empty until copyFile has been removed. If that is there later, a copy has been put on top of the used one.
const usedFile = "backup-in-use"

// copyFile tells a copy that has lost its manifest from a server's own disk. Its name sorts first, so a transfer that is cut short has it.
const copyFile = "0-backup"

// syncTree is a variable so that a test can see what is synced.
var syncTree = durable.SyncTree

// A File is one file of a copy, as it was when the copy was made.
type File struct {
	Name   string `json:"name"` // within the copy, with slashes
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// listFiles describes every file in a directory and below it.
func listFiles(dir string) (files []File, err error) {
	tree := os.DirFS(dir)
	err = fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := describeFile(tree, name)
		files = append(files, file)
		return err
	})
	return files, err
}

func describeFile(tree fs.FS, name string) (File, error) {
	// Another firm may have sent the directory, and a device or pipe in it would never end.
	if info, err := fs.Stat(tree, name); err == nil && !info.Mode().IsRegular() {
		return File{}, fmt.Errorf("%s is not a plain file", name)
	}
	f, err := tree.Open(name)
	if err != nil {
		return File{}, err
	}
	defer f.Close()
	sum := sha256.New()
	size, err := io.Copy(sum, f)
	return File{name, size, hex.EncodeToString(sum.Sum(nil))}, err
}

// checkFiles reads a whole copy, and names the first file that is not as it was made.
func (m *Manifest) checkFiles(dir string) error {
	for _, want := range m.Files {
		got, err := describeFile(os.DirFS(dir), want.Name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			err = fmt.Errorf("%s is missing", want.Name)
		case err != nil:
		case got.Size != want.Size:
			err = fmt.Errorf("%s has %d bytes, and had %d", want.Name, got.Size, want.Size)
		case got != want:
			err = fmt.Errorf("the bytes of %s have changed", want.Name)
		}
		if err != nil {
			return fmt.Errorf("the copy in %s is damaged: %w. Fetch it again from where it is kept, or use another copy", dir, err)
		}
	}
	return m.checkNoOthers(dir)
}

// checkNoOthers refuses the files of another disk among a copy's. The store would take those for the newer, and pass over the copy's records.
func (m *Manifest) checkNoOthers(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := entry.Name()
		isListed := slices.ContainsFunc(m.Files, func(f File) bool { return f.Name == name })
		if len(m.Files) > 0 && !isListed && (disk.IsDataFile(name) || indexFile.MatchString(name)) {
			return fmt.Errorf("the copy in %s is mixed with another disk's files, such as %s: put it in an empty directory", dir, name)
		}
	}
	return err
}

// indexFile matches the names of the files from which Pebble takes rows.
var indexFile = regexp.MustCompile(`^(marker\..+|MANIFEST-\d+|\d+\.(sst|log))$`)

func isUsed(dir string) bool {
	mark, err := os.Stat(filepath.Join(dir, usedFile))
	return err == nil && (mark.Size() == 0 || !exists(dir, copyFile))
}

// markUsed leaves a directory that counts as used, or else passes its check, wherever it is interrupted.
func markUsed(dir string) error {
	mark := filepath.Join(dir, usedFile)
	if isUsed(dir) && !exists(dir, copyFile) {
		return store.LabelCopy(dir, false)
	}
	if err := durable.WriteFile(mark, nil, 0o600); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(dir, copyFile)), store.LabelCopy(dir, false), durable.SyncDir(dir)); err != nil {
		return err
	}
	return durable.WriteFile(mark, []byte("A server has changed this copy.\n"), 0o600)
}

// CheckCopy refuses a damaged copy, given the path from which its manifest was read.
// A manifest that has come with none of the copy's files passes, since firms send each other only that.
func (m *Manifest) CheckCopy(path string) error {
	dir := filepath.Dir(manifestPath(path))
	isThere := func(f File) bool { return exists(dir, f.Name) }
	if isUsed(dir) || !slices.ContainsFunc(m.Files, isThere) {
		return nil
	}
	return m.checkFiles(dir)
}

// IsUnused reports whether a directory is a copy that no server or command has opened. To open it would spoil the hashes in its manifest.
func IsUnused(dir string) bool { return isCopy(dir) && !isUsed(dir) }

func isCopy(dir string) bool {
	return exists(dir, ManifestFile) || exists(dir, copyFile) || store.IsLabelledCopy(dir)
}

// BeginUse must be called before a server opens a data directory. It refuses a copy that is damaged, which could
// pass for a sound disk with fewer writes, and a directory that [Describe] has made, which would pass for an empty one.
func BeginUse(dir string) error {
	if !isCopy(dir) {
		return nil
	}
	if isUsed(dir) {
		return markUsed(dir) // an earlier release has left copyFile
	}
	m, err := ReadManifest(dir)
	if err != nil {
		return err
	}
	if m.Kept {
		return fmt.Errorf("%s only describes the disk of %s, and has no records: start from that disk", dir, m.Server)
	}
	if err := m.checkFiles(dir); err != nil {
		return err
	}
	if err := store.ClaimFolder(dir); err != nil { // a copy of another format must stay as it is
		return err
	}
	if err := syncTree(dir); err != nil { // `cp` has not, and the server is about to sign on top of these files
		return err
	}
	return markUsed(dir)
}

// exists is true of a file that cannot be read, so that whoever goes on to read it says why.
func exists(dir, name string) bool { return !durable.IsAbsent(filepath.Join(dir, name)) }
