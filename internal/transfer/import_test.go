package transfer_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// inventHistory has firm f2 write a key's imported history, with as many versions as fit, in the name of a union.
func (u *union) inventHistory(key string, of *charter.Charter, union wire.Hash) {
	rogue := must(client.Open(client.Config{Charter: u.Charter, Key: chartertest.Key("c2"), Logger: u.logger}))
	defer rogue.Close()
	var invented []*replica.Version
	for revision := range uint64(4000) {
		write := replica.Request{Op: replica.Delete, Client: of.Named("c1").ID, Key: []byte(key), Time: 1 << 46, Signature: make([]byte, 300)}
		invented = append(invented, &replica.Version{Revision: 1000 + revision, Write: write})
	}
	past := export.PastOf(of, invented...)
	past.Union = union
	forged, _ := export.Imported{}.Merge(union, past)
	must(rogue.Put(u.Context(), export.HistoryKey([]byte(key)), forged.File()))
}

func (u *union) importedHistory(key string) export.Imported {
	return must(export.ParseImported(must(u.client.Get(u.Context(), export.HistoryKey([]byte(key)))).Value))
}

// move exports a union, and imports that into another.
func (u *union) move(to *union) *transfer.Imported {
	path, meter := filepath.Join(u.TempDir(), "export"), new(transfer.Meter)
	must(u.gateway("c1").Export(u.Context(), transfer.ExportOptions{Path: path}, meter))
	return must(to.gateway("c1").Import(u.Context(), transfer.ImportOptions{Path: path, Charter: u.Charter}, meter))
}

// Firm f2 may neither read nor write the keys under f1/. But no rule keeps it from writing under .imported/, in either union.
func TestBugAnotherFirmReplacesAKeysImportedHistory(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 2)
	unions := map[string]int{"f1/own": 1, "f1/elsewhere": 1, "f1/waylaid": 1, "open": 1, "open/elsewhere": 2}
	for key := range unions {
		from.put(map[string]string{key: "f2 owes f1"})
	}
	from.inventHistory("f1/own", from.Charter, from.Union())
	from.inventHistory("f1/elsewhere", from.Charter, wire.Hash{1})
	to.inventHistory("f1/waylaid", from.Charter, from.Union())
	// With a right to the key it may say what came before, but may neither add to the exported union's versions nor take their room.
	from.inventHistory("open", from.Charter, from.Union())
	from.inventHistory("open/elsewhere", from.Charter, wire.Hash{1})

	if done := from.move(to); done.Ignored != 3 {
		t.Errorf("the import says that it ignored %d histories", done.Ignored)
	}
	for key, want := range unions {
		history := to.importedHistory(key)
		if past, err := history.Check(from.Charter); err != nil || len(past.Versions) != 1 || len(history) != want {
			t.Errorf("%q was written once, but the importer has stored versions of %d unions; the verifier says: %v", key, len(history), err)
		}
	}

	third := start(t, 3)
	to.move(third)
	for _, of := range []*union{from, to} {
		if _, err := third.importedHistory("f1/own").Check(of.Charter); err != nil {
			t.Errorf("a true history does not go on to a third union: %v", err)
		}
	}
}

// keepingOnly returns a union in which no other keys were ever written.
func (u *union) keepingOnly(keys ...[]byte) *union {
	restored := start(u.T, u.Shards())
	for _, key := range keys {
		must(restored.client.Put(u.Context(), key, must(u.client.Get(u.Context(), key)).Value))
	}
	return restored
}

// A restore can take the records' shards further back than the bookmark's.
func TestABookmarkSaysNothingAfterAWaiver(t *testing.T) {
	t.Parallel()
	from, to, ctx, meter := start(t, 1), start(t, 2), t.Context(), new(transfer.Meter)
	source, target, path := from.gateway("c1"), to.gateway("c1"), filepath.Join(t.TempDir(), "export")
	from.put(map[string]string{"lost": "v"})
	must(source.Export(ctx, transfer.ExportOptions{Path: path}, meter))
	must(source.Export(ctx, transfer.ExportOptions{Path: path + ".2", Since: path}, meter))

	report := must(target.Import(ctx, transfer.ImportOptions{Path: path}, meter)).Export
	to = to.keepingOnly(bookmarkKey(from, report.Scope), export.HistoryKey([]byte("lost")))
	target = to.gateway("c1")
	waived := chartertest.Amended(to.Charter, to.Waiver(0, to.Seats(0)))
	after := meddling(target, "GET", func(_ int64, answer *http.Response) {
		if answer.Request.URL.Path == "/v1/charter" {
			replace(answer, 200, waived.File())
		}
	})
	wantError(t, "import the full export again")(after.Import(ctx, transfer.ImportOptions{Path: path + ".2"}, meter))
	if done := must(after.Import(ctx, transfer.ImportOptions{Path: path}, meter)); done.Already || done.Written != 1 {
		t.Fatalf("%+v", done)
	}
	must(after.Import(ctx, transfer.ImportOptions{Path: path + ".2"}, meter))
	to.holds(target, map[string]string{"lost": "v"})
}

func TestAnExportIsNotResumedSinceAnother(t *testing.T) {
	t.Parallel()
	u, ctx, meter := start(t, 1), t.Context(), new(transfer.Meter)
	g, path := u.gateway("c1"), filepath.Join(t.TempDir(), "export")
	for i := range 2 {
		must(g.Export(ctx, transfer.ExportOptions{Path: fmt.Sprint(path, i)}, meter))
		u.put(map[string]string{"k": "v"})
	}
	wantError(t, "--resume")(failing(g, "POST", 0).Export(ctx, transfer.ExportOptions{Path: path, Since: path + "1"}, meter))
	wantError(t, "another --prefix or --since")(g.Export(ctx, transfer.ExportOptions{Path: path, Since: path + "0", Resume: true}, meter))
	must(g.Export(ctx, transfer.ExportOptions{Path: path, Since: path + "1", Resume: true}, meter))
}

// No rule keeps firm f2 from writing under .imported/. It has seen an import begin, and says in its bookmark that it is further on.
func TestAnotherFirmsBookmarkLeavesNoRecordOut(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(mark map[string]any){
		"it is complete":   func(mark map[string]any) { mark["complete"] = true },
		"it is at the end": func(mark map[string]any) { mark["offset"] = 1 << 30 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to, ctx, meter := start(t, 1), start(t, 2), t.Context(), new(transfer.Meter)
			target, o := to.gateway("c1"), transfer.ImportOptions{Path: filepath.Join(t.TempDir(), "export")}
			records := map[string]string{"f1/own": "f2 owes f1"}
			from.put(records)
			report := must(from.gateway("c1").Export(ctx, transfer.ExportOptions{Path: o.Path}, meter))
			wantError(t, "run the same command again")(failing(target, "PUT", 0).Import(ctx, o, meter))
			to.forgeBookmark(from, report, forge)

			if done := must(target.Import(ctx, o, meter)); done.Already || done.Written != 1 {
				t.Fatalf("the import succeeds with %d records written; it was done already: %t", done.Written, done.Already)
			}
			to.holds(target, records)
		})
	}
}

// The import of a full export is interrupted. Firm f2 says in the bookmark that it is complete. The export that continues
// it has no key that f2 may not write, so only the bookmark's scope shows that f2 could not have done that import.
func TestAnotherFirmsBookmarkLetsNoExportBeSkipped(t *testing.T) {
	t.Parallel()
	from, to, ctx, meter := start(t, 1), start(t, 2), t.Context(), new(transfer.Meter)
	source, target, path := from.gateway("c1"), to.gateway("c1"), filepath.Join(t.TempDir(), "export")
	from.put(map[string]string{"f1/own": "f2 owes f1"})
	full := must(source.Export(ctx, transfer.ExportOptions{Path: path}, meter))
	from.put(map[string]string{"open": "v"})
	must(source.Export(ctx, transfer.ExportOptions{Path: path + ".2", Since: path}, meter))
	wantError(t, "run the same command again")(failing(target, "PUT", 0).Import(ctx, transfer.ImportOptions{Path: path}, meter))
	to.forgeBookmark(from, full, func(mark map[string]any) { mark["complete"] = true })

	wantError(t, "import that first")(target.Import(ctx, transfer.ImportOptions{Path: path + ".2"}, meter))
	must(target.Import(ctx, transfer.ImportOptions{Path: path}, meter))
	must(target.Import(ctx, transfer.ImportOptions{Path: path + ".2"}, meter))
	to.holds(target, map[string]string{"f1/own": "f2 owes f1", "open": "v"})
}

func bookmarkKey(from *union, scope string) []byte {
	return fmt.Appendf(nil, ".imported/from/%s/%s", from.Union().Short(), wire.Sum([]byte(scope)).Short())
}

// forgeBookmark has firm f2 alter the bookmark of an export's import.
func (u *union) forgeBookmark(from *union, of *export.Report, forge func(mark map[string]any)) {
	u.forgeBookmarkAs("c2", from, of, forge)
}

func (u *union) forgeBookmarkAs(name string, from *union, of *export.Report, forge func(mark map[string]any)) {
	rogue := must(client.Open(client.Config{Charter: u.Charter, Key: chartertest.Key(name), Logger: u.logger}))
	defer rogue.Close()
	key, mark := bookmarkKey(from, of.Scope), map[string]any{}
	must(0, json.Unmarshal(must(rogue.Get(u.Context(), key)).Value, &mark))
	forge(mark)
	must(rogue.Put(u.Context(), key, must(json.Marshal(mark))))
}

// Both firms could write the keys under later/ until a rule shut them out. Firm f1 had imported two by then. Firm f2 now invents
// the history of one. For a voucher it has only the true history's, and a put of its own from when it had the right.
func TestAFirmThatHasLostItsRightCannotInventAHistory(t *testing.T) {
	t.Parallel()
	first, second, third := start(t, 1), start(t, 2), start(t, 3)
	first.put(map[string]string{"later/true": "v", "later/invented": "v"})
	first.move(second)
	rogue := must(client.Open(client.Config{Charter: second.Charter, Key: chartertest.Key("c2"), Logger: second.logger}))
	defer rogue.Close()
	old := must(rogue.CompareAndSwap(t.Context(), []byte("later/invented"), 1<<40, nil))

	rules := append(slices.Clone(second.Access()), charter.Rule{Prefix: "later/", Read: []string{"f1"}})
	second.Charter = chartertest.Amended(second.Charter, charter.Change{Kind: charter.SetAccess, Rules: rules})
	must(0, second.client.Learn(second.Charter))
	invented, name := second.importedHistory("later/invented"), export.HistoryKey([]byte("later/invented"))
	invented[0].Name = "invented"
	for _, voucher := range [][]byte{nil, invented[0].Voucher, old.Receipt()} {
		if invented[0].Voucher = voucher; invented.WrittenByRight(second.Charter, "c2", name) || invented.WrittenByRight(second.Charter, "c1", name) {
			t.Errorf("it is believed with a voucher of %d bytes", len(voucher))
		}
	}
	must(rogue.Put(t.Context(), name, invented.File()))

	if done := second.move(third); done.Ignored != 1 || len(third.importedHistory("later/invented")) != 1 {
		t.Errorf("the import ignores %d histories, and stores %v", done.Ignored, third.importedHistory("later/invented"))
	}
	if _, err := third.importedHistory("later/true").Check(first.Charter); err != nil {
		t.Errorf("the true history, whose importer has lost its right too, does not go on: %v", err)
	}
}

// A rule lets one client alone write some keys. Another of its firm says in the bookmark that their interrupted import is complete.
func TestAColleaguesBookmarkLeavesNoRecordOut(t *testing.T) {
	t.Parallel()
	from, to, ctx, meter := start(t, 1), start(t, 2), t.Context(), new(transfer.Meter)
	o := transfer.ImportOptions{Path: filepath.Join(t.TempDir(), "export")}
	from.put(map[string]string{"books/own": "v"})
	report := must(from.gateway("c1").Export(ctx, transfer.ExportOptions{Path: o.Path}, meter))
	to.Charter = chartertest.Amended(to.Charter,
		charter.Change{Kind: charter.AddClient, Name: "colleague", Firm: "f1", Key: chartertest.Key("colleague").Public().String()},
		charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "books/", Read: []string{"f1"}, Write: []string{"c1"}}}})
	must(0, to.client.Learn(to.Charter))
	target := to.gateway("c1")
	wantError(t, "run the same command again")(failing(target, "PUT", 0).Import(ctx, o, meter))
	to.forgeBookmarkAs("colleague", from, report, func(mark map[string]any) { mark["complete"] = true })

	if done := must(target.Import(ctx, o, meter)); done.Already || done.Written != 1 {
		t.Fatalf("the import succeeds with %d records written; it was done already: %t", done.Written, done.Already)
	}
}

// In the importing union, firm f2 may write the key. It has left thousands of versions there, in the name of the exported union.
func TestInventedVersionsOfTheExportedUnionAreNotMergedWithTrueOnes(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 2)
	from.put(map[string]string{"open": "f2 owes f1"})
	to.inventHistory("open", from.Charter, from.Union())
	done, history := from.move(to), to.importedHistory("open")
	if past, err := history.Check(from.Charter); err != nil || len(past.Versions) != 1 || done.Ignored != 1 {
		t.Fatalf("the importer has stored %d versions, and ignored %d histories; the verifier says: %v", len(history[0].Versions), done.Ignored, err)
	}
}
