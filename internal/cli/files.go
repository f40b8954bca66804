package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/internal/durable"
)

// ErrTooLarge is wrapped by the error for an input that is over its limit.
var ErrTooLarge = errors.New("too large")

// ReadFile reads a file of at most limit bytes. Errors call it what.
func ReadFile(what, path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w; check the path", what, err)
	}
	defer f.Close()
	return ReadAll(what, f, limit)
}

// ReadAll is [ReadFile] for a stream.
func ReadAll(what string, r io.Reader, limit int) ([]byte, error) {
	b, err := io.ReadAll(io.LimitReader(r, int64(limit)+1))
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", what, err)
	}
	if len(b) > limit {
		return nil, fmt.Errorf("%s is %w: the limit is %d bytes", what, ErrTooLarge, limit)
	}
	return b, nil
}

// WriteFile durably replaces a file, or the one that a link leads to, whole or not at all.
// Charters and evidence are made to be shown, so anyone may read it.
func WriteFile(path string, content []byte) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, 0o644) // a pipe or device must not be replaced
	} else if out, _ := os.Stdout.Stat(); os.SameFile(info, out) {
		_, err := os.Stdout.Write(content) // nor must the file that a shell has opened as /dev/stdout
		return errors.Join(err, os.Stdout.Sync())
	}
	if err := CheckReplace(path, kindOf(content)); err != nil {
		return err
	}
	target, err := followLink(path)
	if err == nil {
		err = durable.WriteFile(target, content, 0o644)
	}
	if err != nil {
		return fmt.Errorf("cannot write %s (%w): choose a directory that you can write to", path, err)
	}
	return nil
}

// followLink returns the file that a path leads to. If a link leads to none yet, it makes that file.
func followLink(path string) (string, error) {
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		return path, nil
	}
	f, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return "", err
	}
	defer f.Close()
	return filepath.EvalSymlinks(path)
}
