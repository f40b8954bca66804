package main

import (
	"fmt"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/pasted"
	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/evidence"
)

func readDraft(path string) (*charter.Draft, error) {
	file, err := cli.ReadFile("the charter", path, charter.MaxFile)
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

// readEvidence reads evidence of c's union, however it was saved or pasted.
func readEvidence(c *charter.Charter, what, path string) ([]byte, error) {
	file, err := cli.ReadFile(what, path, pasted.Growth*evidence.MaxFile)
	if err != nil {
		return nil, err
	}
	file, err = pasted.Evidence(file, func(b []byte) error {
		_, err := evidence.Decode(c.Union(), b)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}
