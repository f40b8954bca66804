package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"math/big"
	"slices"
	"strconv"
	"unicode/utf8"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// eachRecord visits the records that existed at the last exports' revision, a part at a time.
func (ps parts) eachRecord(c *charter.Charter, visit func(key []byte, row *export.Row) error) error {
	if err := ps.lack(); err != nil {
		return fmt.Errorf("--records and --sum go only with a full export, and any that continue it: %w", err)
	}
	for _, s := range ps {
		if err := s.eachRecord(c, visit); err != nil {
			return err
		}
	}
	return nil
}

// eachRecord merges the files, which are all in the order of shards and then of keys. It holds a few pages of each.
func (s *series) eachRecord(c *charter.Charter, visit func(key []byte, row *export.Row) error) error {
	files := make([]*cursor, len(s.paths))
	for i, path := range s.paths {
		files[i] = openCursor(c, path, len(s.paths))
		defer files[i].stop()
	}
	slices.Reverse(files) // of equal rows, MinFunc then takes the newest
	for {
		for _, f := range files {
			if f.err != nil {
				return f.err
			}
		}
		if files = slices.DeleteFunc(files, func(f *cursor) bool { return f.head.Row == nil }); len(files) == 0 {
			return nil
		}
		least := slices.MinFunc(files, func(a, b *cursor) int { return a.head.compare(b.head) }).head
		if w := &least.Write; w.Op != reference.Delete && !export.IsBookkeeping(w.Key, w.Size) {
			if err := visit(w.Key, least.Row); err != nil {
				return err
			}
		}
		for _, f := range files {
			if f.head.compare(least) == 0 {
				f.head, _ = f.next()
			}
		}
	}
}

type placedRow struct {
	*export.Row
	shard charter.Shard
}

func (a placedRow) compare(b placedRow) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), bytes.Compare(a.Write.Key, b.Write.Key))
}

// A cursor goes through an export's rows. Its head has none at the end, or after an error.
type cursor struct {
	head placedRow
	err  error
	next func() (placedRow, bool)
	stop func()
}

func openCursor(c *charter.Charter, path string, among int) *cursor {
	f := new(cursor)
	f.next, f.stop = iter.Pull(func(yield func(placedRow) bool) {
		_, f.err = readExport(c, path, among, func(r *export.Reader) export.Visitor {
			return func(key []byte, row *export.Row, _ *evidence.History) error {
				if row != nil && !yield(placedRow{row, r.Union().ShardOf(key)}) {
					return io.EOF // nobody looks at the error any more
				}
				return nil
			}
		})
	})
	f.head, _ = f.next()
	return f
}

// printRecords writes a line of JSON for each record.
func (ps parts) printRecords(c *charter.Charter, to io.Writer) error {
	out := bufio.NewWriter(to)
	if err := ps.eachRecord(c, func(key []byte, row *export.Row) error { return printRecord(out, key, row) }); err != nil {
		return err
	}
	return out.Flush()
}

// printSum writes the exact sum of the records' values, which may need over 64 bits. It leaves no record out.
func (ps parts) printSum(c *charter.Charter, to io.Writer) error {
	for _, s := range ps {
		if s.last().Hides {
			return fmt.Errorf("there is no sum, as the access rules hid some keys from the reader of %s: export a prefix that it may read in full", s.lastPath())
		}
	}
	sum := new(big.Int)
	err := ps.eachRecord(c, func(key []byte, row *export.Row) error { return addAmount(sum, key, row) })
	if err == nil {
		_, err = fmt.Fprintln(to, sum)
	}
	return err
}

func addAmount(sum *big.Int, key []byte, row *export.Row) error {
	amount, err := strconv.ParseInt(string(row.Value.Data()), 10, 64)
	if err != nil {
		return fmt.Errorf("there is no sum, as key %q has the value %.40q, which is no whole number of 64 bits: export a prefix that has only accounts", key, row.Value.Data())
	}
	sum.Add(sum, big.NewInt(amount))
	return nil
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
