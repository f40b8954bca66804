package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/pasted"
)

// readAll reads the charter and the evidence, however that was saved or pasted. It reads each file once, so any may be a pipe.
func readAll(charterPath string, paths []string) (c *charter.Charter, files [][]byte, err error) {
	files = make([][]byte, len(paths))
	for i, path := range paths {
		if files[i], err = read(path, pasted.Growth*evidence.MaxFile); err != nil {
			return nil, nil, err
		}
	}
	// This comes first, since such a file goes with a charter that this program cannot read either.
	if isSecondDesign(files[0]) {
		return nil, nil, evidence.ErrSecondDesign
	}
	if c, err = readCharter(charterPath); err != nil {
		return nil, nil, err
	}
	wellFormed := func(b []byte) error {
		_, _, err := evidence.Open(c, b)
		return err
	}
	for i, path := range paths {
		if files[i], err = pasted.Evidence(files[i], wellFormed); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(files) > 2 && evidence.KindOf(files[0]) != evidence.KindHistory {
		return nil, nil, errors.New("only a history takes more than two files")
	}
	return c, files, nil
}

func isSecondDesign(file []byte) bool {
	found, err := pasted.Evidence(file, func([]byte) error { return nil }) // only its beginning matters here
	return err == nil && evidence.IsSecondDesign(found)
}

func readCharter(path string) (*charter.Charter, error) {
	text, err := read(path, charter.MaxFile)
	if err != nil {
		return nil, err
	}
	c, err := charter.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// read returns at most one byte more than limit, which is enough for the parser to refuse a larger file.
func read(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w; check the path", err)
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit+1))
}
