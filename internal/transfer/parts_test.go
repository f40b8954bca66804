package transfer_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/transfer"
)

func numbered(count int, value string) records {
	all := records{}
	for i := range count {
		all[fmt.Sprint("k", i)] = value
	}
	return all
}

// in returns those of some records that are in a part.
func (u *union) in(part export.Part, all records) records {
	some := maps.Clone(all)
	maps.DeleteFunc(some, func(key, _ string) bool { return !part.Has(u.Charter.ShardOf([]byte(key))) })
	return some
}

// loadAll imports some files, none of which may leave a key alone.
func (u *union) loadAll(paths ...string) {
	u.Helper()
	for _, path := range paths {
		if done := must(u.load(path)); done.Kept != 0 {
			u.Errorf("an import has conflicts: %+v", done)
		}
	}
}

func TestPartsOfDifferentTimesAreBroughtToOneRevision(t *testing.T) {
	t.Parallel()
	const parts = 3
	from, to, want := start(t, 5), start(t, 2, only("c1", "")), numbered(100, "first")
	from.write(from.c1, want)
	var full, changes []string
	for number := 1; number <= parts; number++ {
		part := export.Part{Number: number, Of: parts}
		full = append(full, from.export(transfer.ExportOptions{Part: part}))
		from.holds(full[number-1], from.in(part, want))
		later := numbered(30, fmt.Sprint("after part ", number))
		later[fmt.Sprint("k", 50+number)], later[fmt.Sprint("new", number)] = gone, "1"
		from.write(from.c1, later)
		maps.Copy(want, later)
	}
	revision := must(from.c1.Snapshot(from.Context()))
	from.write(from.c1, numbered(100, "too late"))
	for i, path := range full {
		changes = append(changes, from.export(transfer.ExportOptions{Since: path, Revision: revision, Lines: i == 0}))
	}
	to.loadAll(full[2], changes[2], full[0])
	to.refuses(string(must(os.ReadFile(changes[1]))), "import the full export first")
	to.loadAll(full[1], changes[1], changes[0], changes[0])
	to.holds(to.export(transfer.ExportOptions{}), want)
}

func TestAPartIsContinuedAfterItsValuesHaveExpired(t *testing.T) {
	t.Parallel()
	u := startWith(t, 1, func(d *charter.Draft) {
		d.Limits.Retention, d.Limits.History = charter.Duration(time.Second), charter.Duration(2*time.Second)
	})
	// No time is too short for these steps, as each is taken again if its own revision expires.
	take := func(o transfer.ExportOptions) (path string, revision uint64) {
		for o.Path = filepath.Join(t.TempDir(), "export"); ; {
			report, err := u.gateway().Export(u.Context(), o)
			if err == nil {
				return o.Path, report.Revision
			} else if !strings.Contains(err.Error(), "take it in parts") {
				t.Fatal(err)
			}
		}
	}
	u.write(u.c1, records{"same": "1", "changed": "1", "deleted": "1"})
	first, then := take(transfer.ExportOptions{Part: export.Part{Number: 1, Of: 1}})
	u.write(u.c1, records{"deleted": gone})
	for ctx, err := u.Context(), error(nil); !errors.Is(err, client.ErrCompacted); time.Sleep(50 * time.Millisecond) {
		must(u.c1.Put(ctx, []byte("changed"), []byte("2")))
		_, err = u.c1.GetAt(ctx, []byte("changed"), then)
	}
	rest, _ := take(transfer.ExportOptions{Since: first})
	u.holds(rest, records{"changed": "2", "deleted": gone})
}

func TestAUnionIsImportedInOnlyOneDivision(t *testing.T) {
	t.Parallel()
	from := start(t, 3)
	from.write(from.c1, numbered(20, "1"))
	file := func(part export.Part) string {
		return string(must(os.ReadFile(from.export(transfer.ExportOptions{Part: part}))))
	}
	whole, half, third := file(export.Part{}), file(export.Part{Number: 1, Of: 2}), file(export.Part{Number: 1, Of: 3})

	to := start(t, 1, only("c1", ""))
	must(to.gateway().Import(t.Context(), strings.NewReader(half), nil))
	to.refuses(whole, "comes in 2 parts")
	to.refuses(third, "comes in 2 parts")

	to = start(t, 1, only("c1", ""))
	must(to.gateway().Import(t.Context(), strings.NewReader(whole), nil))
	to.refuses(half, "from an export of all shards")
}

// The key has changed back, so the later import finds it the same. Changes from between must not undo that unless it was reported.
func TestOlderChangesOfAnotherPrefixUndoNothingOfAPart(t *testing.T) {
	t.Parallel()
	all := export.Part{Number: 1, Of: 1}
	for name, order := range map[string][2]transfer.ExportOptions{
		"the part is later":   {{Prefix: []byte("a/")}, {Part: all}},
		"the part is earlier": {{Prefix: []byte("a/"), Part: all}, {}},
	} {
		from, to := start(t, 1), start(t, 1, only("c1", ""))
		from.write(from.c1, records{"a/x": "1"})
		early := from.export(order[0])
		from.write(from.c1, records{"a/x": "2"})
		between := from.export(transfer.ExportOptions{Since: early})
		from.write(from.c1, records{"a/x": "1"})
		to.loadAll(early)
		if done := must(to.load(from.export(order[1]))); done.Kept == 0 {
			if _, err := to.load(between); err == nil {
				t.Errorf("%s, and older changes are taken over it", name)
			}
			to.has("a/x", "1")
		}
	}
}

func TestAPartPassesForNoOther(t *testing.T) {
	t.Parallel()
	u, part := start(t, 4), export.Part{Number: 1, Of: 2}
	u.write(u.c1, numbered(20, "1"))
	file := must(os.ReadFile(u.export(transfer.ExportOptions{Part: part})))
	header := must(export.Open(bytes.NewReader(file), u.Charter)).Header
	sections := blocksOf(file)[2:]
	for _, claimed := range []export.Part{part, {}, {Number: 2, Of: 2}, {Number: 1, Of: 1}, {Number: 1, Of: 4}, {Number: 3, Of: 2}, {Number: 1}, {Number: 5, Of: 5}} {
		header.Part = claimed
		r, err := export.Open(bytes.NewReader(forgeAfter(header.Beginning(u.Charter), sections...)), u.Charter)
		if err == nil {
			_, err = r.ReadAll(nil)
		}
		if (err == nil) != (claimed == part) {
			t.Errorf("as part %s, it gives %v", claimed, err)
		}
	}
	for _, bad := range []export.Part{{Number: 1}, {Of: 2}, {Number: 3, Of: 2}, {Number: 1, Of: 5}} {
		if _, err := u.gateway().Export(u.Context(), transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Part: bad}); err == nil {
			t.Errorf("part %s is taken", bad)
		}
	}
}

// A revert deletes what its export lacks.
func TestNothingIsRevertedToAPart(t *testing.T) {
	t.Parallel()
	u := start(t, 2)
	u.write(u.c1, numbered(20, "1"))
	for _, asLines := range []bool{false, true} {
		file := must(os.ReadFile(u.export(transfer.ExportOptions{Part: export.Part{Number: 1, Of: 2}, Lines: asLines})))
		if _, err := u.gateway().PlanRevert(u.Context(), transfer.RevertOptions{Export: bytes.NewReader(file)}); err == nil || !strings.Contains(err.Error(), "only part 1/2") {
			t.Errorf("as lines %v, it gives %v", asLines, err)
		}
	}
}
