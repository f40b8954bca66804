package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strconv"
	"unicode/utf8"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// A series is some exports that are known to be genuine, and to continue each other.
type series struct {
	charterPath string
	paths       []string
	found       []*export.Report
}

// eachRecord visits the records that existed at the last export's revision.
// It reads the newest first, and remembers only the keys that have changed since the oldest.
func (s series) eachRecord(visit func(key []byte, row *export.Row) error) error {
	if len(s.found) == 0 || s.found[0].Since != "" {
		return errors.New("--records and --sum go only with a full export, and any that continue it")
	}
	c, err := readCharter(s.charterPath)
	if err != nil {
		return err
	}
	isKnown := map[string]bool{}
	for i, path := range slices.Backward(s.paths) {
		_, err := readExport(c, path, func(*export.Reader) export.Visitor {
			return func(key []byte, row *export.Row, _ *evidence.History) error {
				if row == nil || isKnown[string(key)] {
					return nil
				} else if i > 0 {
					isKnown[string(key)] = true
				}
				if row.Write.Op == reference.Delete || export.IsBookkeeping(key, row.Write.Size) {
					return nil
				}
				return visit(key, row)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// printRecords writes a line of JSON for each record.
func (s series) printRecords(to io.Writer) error {
	out := bufio.NewWriter(to)
	if err := s.eachRecord(func(key []byte, row *export.Row) error { return printRecord(out, key, row) }); err != nil {
		return err
	}
	return out.Flush()
}

// printSum writes the exact sum of the records' values, which may need over 64 bits. It leaves no record out.
func (s series) printSum(to io.Writer) error {
	sum := new(big.Int)
	err := s.eachRecord(func(key []byte, row *export.Row) error {
		amount, err := strconv.ParseInt(string(row.Value.Data()), 10, 64)
		if err != nil {
			return fmt.Errorf("there is no sum, as key %q has the value %.40q, which is no whole number of 64 bits: export a prefix that has only accounts", key, row.Value.Data())
		}
		sum.Add(sum, big.NewInt(amount))
		return nil
	})
	if err == nil {
		_, err = fmt.Fprintln(to, sum)
	}
	return err
}

func printRecord(to io.Writer, key []byte, row *export.Row) error {
	line := map[string]any{"revision": strconv.FormatUint(row.Revision, 10)}
	for name, b := range map[string][]byte{"key": key, "value": row.Value.Data()} {
		if utf8.Valid(b) {
			line[name] = string(b)
		} else {
			line[name+"_base64"] = b
		}
	}
	return json.NewEncoder(to).Encode(line)
}
