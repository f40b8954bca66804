package main

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
)

var errTooLarge = errors.New("too large")

func readFile(what, path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w; check the path", what, err)
	}
	defer f.Close()
	return readAll(what, f, limit)
}

func readAll(what string, r io.Reader, limit int) ([]byte, error) {
	b, err := io.ReadAll(io.LimitReader(r, int64(limit)+1))
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", what, err)
	}
	if len(b) > limit {
		return nil, fmt.Errorf("%s is %w: the limit is %d bytes", what, errTooLarge, limit)
	}
	return b, nil
}

func readDraft(path string) (*charter.Draft, error) {
	file, err := readFile("the charter", path, charter.MaxFile)
	if err != nil {
		return nil, err
	}
	d, err := charter.ParseDraft(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

// readInForce reads a charter that must be in force.
func readInForce(path string) (*charter.Draft, *charter.Charter, error) {
	d, err := readDraft(path)
	if err != nil {
		return nil, nil, err
	}
	c, err := d.Charter()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, c, nil
}

func readCharter(path string) (*charter.Charter, error) {
	_, c, err := readInForce(path)
	return c, err
}

// readEvidence also takes base64, in which HTTP gives receipts.
func readEvidence(what, path string) ([]byte, error) {
	file, err := readFile(what, path, evidence.MaxFile)
	if err != nil {
		return nil, err
	}
	if decoded, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(file)); err == nil {
		return decoded, nil
	}
	return file, nil
}

// writeFile replaces a file whole or not at all. Charters and evidence are made
// to be shown, so anyone may read it.
func writeFile(path string, content []byte) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, 0o644) // a link, pipe or device must not be replaced
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".ledgerwatch-*")
	if err != nil {
		return fmt.Errorf("cannot write %s (%w): choose a directory that you can write to", path, errors.Unwrap(err))
	}
	_, err = f.Write(content)
	if err = errors.Join(err, f.Chmod(0o644), f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Join(err, os.Remove(f.Name())))
	}
	return nil
}
