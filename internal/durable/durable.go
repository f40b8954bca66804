// Package durable writes files and makes folders so that a power cut cannot undo it.
//
// A file survives only if its bytes are synced, and so is the folder that names it, and so is
// the name of each new folder above it. When a function here returns nil, its part of that is done.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// TempPrefix begins the name of a file that [WriteFile] has not yet put in place.
// A crash can leave one behind, so whoever lists a folder should skip these.
const TempPrefix = ".ledgerwatch-"

// sync is a variable so that a test can see what a power cut would leave.
var sync = (*os.File).Sync

// WriteFile makes or replaces a file, whole or not at all. It gets exactly the mode perm.
func WriteFile(path string, content []byte, perm fs.FileMode) error {
	return StreamFile(path, writing(content), perm)
}

// StreamFile is [WriteFile] for content that need not fit in memory.
func StreamFile(path string, write func(io.Writer) error, perm fs.FileMode) error {
	return FillFile(path, func(f *os.File) error { return write(f) }, perm)
}

// FillFile is [StreamFile] for a caller that syncs as it goes. That must not close the file.
func FillFile(path string, fill func(*os.File) error, perm fs.FileMode) error {
	f, err := os.CreateTemp(filepath.Dir(path), TempPrefix+"*")
	if err != nil {
		// The temporary name would mean nothing to whoever reads the error.
		return &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	err = errors.Join(f.Chmod(perm), fill(f), finish(f))
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return SyncDir(filepath.Dir(path))
}

// CreateFile makes a new file. If one exists it is left alone, and the error wraps [fs.ErrExist].
func CreateFile(path string, content []byte, perm fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return err
	}
	if err := errors.Join(writing(content)(f), finish(f), SyncDir(filepath.Dir(path))); err != nil {
		// Half a file would only make the next attempt fail too.
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// finish syncs a file and closes it.
func finish(f *os.File) error { return errors.Join(sync(f), f.Close()) }

func writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

// Rename renames a file or folder, whose content the caller has synced.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	if err := SyncDir(parent(to)); err != nil || parent(from) == parent(to) {
		return err
	}
	return SyncDir(parent(from))
}

// MkdirAll makes a folder and any that is missing above it.
func MkdirAll(path string, perm fs.FileMode) error {
	above := parent(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || above == path {
		return os.MkdirAll(path, perm) // which says why it cannot be used
	}
	if err := MkdirAll(above, perm); err != nil {
		return err
	}
	if err := os.MkdirAll(path, perm); err != nil {
		return err
	}
	return SyncDir(above)
}

// IsAbsent reports whether nothing has some name. It is false for what is there but cannot be read, such as a link to a device
// that is not mounted, which a read reports as [fs.ErrNotExist] too. To take that for nothing is to start afresh, and write over it.
func IsAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// SyncDir syncs the names in a folder. Windows has no way to ask for that, so there it does nothing.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(sync(dir), dir.Close())
}

// SyncTree syncs a folder that other code has written: its files, the folders below it, and its own name.
// It passes over what this process may not read, such as a volume's lost+found, since the process cannot rely on that either.
func SyncTree(path string) error {
	err := fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		switch full := filepath.Join(path, name); {
		case err != nil:
		case entry.IsDir():
			err = SyncDir(full)
		case entry.Type().IsRegular():
			err = syncFile(full)
		}
		return unlessForbidden(err)
	})
	return errors.Join(err, unlessForbidden(SyncDir(parent(path))))
}

func unlessForbidden(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

func syncFile(path string) error {
	mode := os.O_RDONLY
	if runtime.GOOS == "windows" { // which syncs only a file that is open for writing
		mode = os.O_RDWR
	}
	f, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return err
	}
	return finish(f)
}

// parent returns the folder that names path, even if path ends in a slash.
func parent(path string) string { return filepath.Dir(filepath.Clean(path)) }
