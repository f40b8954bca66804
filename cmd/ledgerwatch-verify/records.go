package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strconv"
	"unicode/utf8"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// printRecords writes a line of JSON for each record that existed at the revision of the last of some exports, which are
// known to be genuine. It reads the newest first, and remembers only the keys that have changed since the oldest.
func printRecords(to io.Writer, charterPath string, paths []string, found []*export.Report) error {
	if len(found) == 0 || found[0].Since != "" {
		return errors.New("--records goes only with a full export, and any that continue it")
	}
	c, err := readCharter(charterPath)
	if err != nil {
		return err
	}
	out, isKnown := bufio.NewWriter(to), map[string]bool{}
	for i, path := range slices.Backward(paths) {
		_, err := readExport(c, path, func(*export.Reader) export.Visitor {
			return func(key []byte, row *export.Row, _ *evidence.History) error {
				if row == nil || isKnown[string(key)] {
					return nil
				} else if i > 0 {
					isKnown[string(key)] = true
				}
				return printRecord(out, key, row)
			}
		})
		if err != nil {
			return err
		}
	}
	return out.Flush()
}

func printRecord(to io.Writer, key []byte, row *export.Row) error {
	if row.Write.Op == reference.Delete || export.IsBookkeeping(key, row.Write.Size) {
		return nil
	}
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
