package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/internal/durable"
)

// A server keeps its files in FolderName within its data directory. A file's name ends in Extension until it is signed off.
const (
	FolderName = "salvage"
	Extension  = ".salvage"
	signedOff  = ".signed-off"
)

// A Folder holds a server's files.
type Folder interface {
	// Keep makes a file, whole and synced, unless it has made one of that name before.
	Keep(name string, write func(io.Writer) error) error
	// Pending returns, in order, the names of those that are not signed off.
	Pending() ([]string, error)
}

// A Dir is a [Folder] at a path. It is made with its first file.
type Dir string

// Keep implements [Folder].
func (d Dir) Keep(name string, write func(io.Writer) error) error {
	names, err := d.names()
	if err != nil {
		return err
	}
	if slices.Contains(names, name) || slices.Contains(names, name+signedOff) {
		return d.sync()
	}
	for _, unfinished := range names {
		if strings.HasPrefix(unfinished, durable.TempPrefix) {
			_ = os.Remove(filepath.Join(string(d), unfinished)) // it only takes room
		}
	}
	if err := durable.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	if err := durable.StreamFile(filepath.Join(string(d), name), write, 0o600); err != nil {
		return err
	}
	return d.sync()
}

// sync makes the names of the folder and its files last. The process that made either may have been killed before it did so.
func (d Dir) sync() error {
	return errors.Join(durable.SyncDir(string(d)), durable.SyncDir(filepath.Dir(filepath.Clean(string(d)))))
}

// Pending implements [Folder].
func (d Dir) Pending() ([]string, error) {
	names, err := d.names()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, Extension) }), err
}

func (d Dir) names() (names []string, err error) {
	files, err := os.ReadDir(string(d))
	if err != nil && durable.IsAbsent(string(d)) {
		return nil, nil
	}
	for _, f := range files {
		names = append(names, f.Name())
	}
	return names, err
}

// SignOff renames a file in a server's [Dir], so that the server lists it no more. It returns the new path.
func SignOff(path string) (string, error) {
	whole, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if filepath.Base(filepath.Dir(whole)) != FolderName || !strings.HasSuffix(path, Extension) {
		return "", fmt.Errorf("%s is not a file that a server lists: give DATA/%s/NAME%s, on the server's machine", path, FolderName, Extension)
	}
	return path + signedOff, durable.Rename(path, path+signedOff)
}

// Memory is a [Folder] for simulations. It has each file's bytes under its name.
type Memory map[string][]byte

// Keep implements [Folder].
func (m Memory) Keep(name string, write func(io.Writer) error) error {
	if m[name] != nil {
		return nil
	}
	var file bytes.Buffer
	if err := write(&file); err != nil {
		return err
	}
	m[name] = file.Bytes()
	return nil
}

// Pending implements [Folder].
func (m Memory) Pending() ([]string, error) { return slices.Sorted(maps.Keys(m)), nil }
