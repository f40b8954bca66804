// Ledgerwatch-convert checks an export of the second design, and prints it as the JSON lines that the third imports:
// records, deleted keys and each key's history. So the third design needs no code for the old formats.
package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
)

// versionsInLine keeps a line's history well within a value.
const versionsInLine = 1024

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "Usage: ledgerwatch-convert OLD_CHARTER OLD_EXPORT > FILE")
		os.Exit(2)
	}
	out := bufio.NewWriter(os.Stdout)
	if err := errors.Join(convert(out, os.Args[1], os.Args[2]), out.Flush()); err != nil {
		fmt.Fprintln(os.Stderr, "ledgerwatch-convert:", err)
		os.Exit(1)
	}
}

// convert reads the export twice, since the first line needs its ID. Without the last line, an import takes nothing.
func convert(out io.Writer, charterPath, path string) error {
	text, err := os.ReadFile(charterPath)
	if err != nil {
		return err
	}
	trusted, err := charter.Parse(text)
	if err != nil {
		return fmt.Errorf("%s: %w", charterPath, err)
	}
	c := &converter{out: json.NewEncoder(out), open: map[charter.Shard]map[string]*record{}}
	report, err := c.read(path, trusted, export.Visitor{})
	if err != nil {
		return err
	}
	origin := fields{"id": report.ID, "since": report.Since, "name": report.Name, "union": report.Union, "prefix_base64": c.Header.Scope.Prefix}
	if err := c.out.Encode(fields{"export": origin}); err != nil {
		return err
	}
	again, err := c.read(path, trusted, export.Visitor{Version: c.take})
	if err != nil || again.ID != report.ID {
		return cmp.Or(err, errors.New("the export has changed meanwhile"))
	}
	if err := c.flush(); err != nil {
		return err
	}
	return c.out.Encode(fields{"end": true})
}

type fields = map[string]any

// A converter holds the shards that the export has begun and not finished.
type converter struct {
	*export.Reader
	out  *json.Encoder
	open map[charter.Shard]map[string]*record
}

// A record is a key's versions, in any order, and the value of the newest.
type record struct {
	versions []*replica.Version
	newest   uint64
	value    []byte
}

func (c *converter) read(path string, trusted *charter.Charter, visitor export.Visitor) (*export.Report, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if c.Reader, err = export.Open(bufio.NewReader(f), trusted); err != nil {
		return nil, err
	}
	c.Visitor = visitor
	return c.ReadAll()
}

func (c *converter) take(shard charter.Shard, e *export.Entry, _ bool) error {
	if c.open[shard] == nil {
		if err := c.flush(); err != nil {
			return err
		}
		c.open[shard] = map[string]*record{}
	}
	r := cmp.Or(c.open[shard][string(e.Write.Key)], new(record))
	v, err := replica.ParseVersion(bytes.Clone(e.Encoded))
	r.versions, c.open[shard][string(e.Write.Key)] = append(r.versions, v), r
	if e.HasValue && e.Revision >= r.newest {
		r.newest, r.value = e.Revision, bytes.Clone(e.Value)
	}
	return err
}

// flush prints the shards that are finished.
func (c *converter) flush() error {
	for _, shard := range slices.Sorted(maps.Keys(c.open)) {
		if !c.Sections[shard].Complete() {
			continue
		}
		for _, key := range slices.Sorted(maps.Keys(c.open[shard])) {
			if err := c.print([]byte(key), c.open[shard][key]); err != nil {
				return err
			}
		}
		delete(c.open, shard)
	}
	return nil
}

func (c *converter) print(key []byte, r *record) error {
	slices.SortFunc(r.versions, func(a, b *replica.Version) int { return cmp.Compare(b.Revision, a.Revision) })
	line, last := fields{"key_base64": key, "deleted": true}, &r.versions[0].Write
	switch {
	case last.Op == replica.Put && !last.Carries(r.value):
		return fmt.Errorf("the export lacks the value of key %q", key)
	case export.IsReserved(key):
		return c.printImported(key, last, r.value)
	case last.Op == replica.Put:
		line = fields{"key_base64": key, "value_base64": append([]byte{}, r.value...)}
	}
	return errors.Join(c.out.Encode(line), c.printPast(export.PastOf(c.Charter(), r.versions...)))
}

// printImported carries on the histories that imports have left, if `history` would show them. Their intents and notes mean nothing now.
func (c *converter) printImported(name []byte, last *replica.Request, value []byte) (err error) {
	history, notHistory := export.ParseImported(value)
	if last.Op == replica.Put && notHistory == nil && history.WrittenByRight(c.Charter(), c.Charter().Member(last.Client).Name, name) {
		for _, past := range history {
			err = cmp.Or(err, c.printPast(past))
		}
	}
	return err
}

// A version has its revisions as strings, as the third design has.
type version struct {
	evidence.SignedWrite
	Revision uint64  `json:"revision,string"`
	If       *uint64 `json:"if_revision,omitempty,string"`
}

func (c *converter) printPast(p export.Past) error {
	for some := range slices.Chunk(p.Versions, versionsInLine) {
		var versions []version
		for _, v := range some {
			w := evidence.ShowAs(v.Writer, v.Firm, v.Version)
			versions = append(versions, version{w, w.Revision, w.If})
		}
		history := fields{"name": p.Name, "union": p.Union.String(), "unsalted": true, "versions": versions}
		if err := c.out.Encode(fields{"key_base64": some[0].Write.Key, "history": history}); err != nil {
			return err
		}
	}
	return nil
}
