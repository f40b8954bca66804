package main

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/pasted"
)

// parseFile reads a file that is no larger than a charter may be.
func parseFile[T any](what, path string, parse func([]byte) (T, error)) (parsed T, err error) {
	file, err := cli.ReadFile(what, path, charter.MaxFile)
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(file); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return parsed, err
}

func readDraft(path string) (*charter.Draft, error) {
	return parseFile("the charter", path, charter.ParseDraft)
}

func readRules(path string) ([]charter.Rule, error) {
	return parseFile("the access rules", path, charter.ParseRules)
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
