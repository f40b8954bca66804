package transfer_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func (s *stage) deleteBookmark(key string) {
	s.to.set(string(bookmarkKey(s.from, fmt.Sprintf("the keys that begin with %q", key))), "")
}

// expectWritten imports some exports, which must leave no key alone.
func (s *stage) expectWritten(t *testing.T, key, value string, files ...transfer.ImportOptions) {
	t.Helper()
	if kept := importAll(t, s.targets[0], files...); kept > 0 || s.to.value(key) != value {
		t.Fatalf("%d keys are left alone, and %q holds %q", kept, key, s.to.value(key))
	}
}

// The second export reads the key, then a batch's worth of other values, and then the key again, which is back at its first value.
func (s *stage) overtakenInAnEarlierBatch(t *testing.T) {
	const key = "overtaken"
	files := s.exportEach(t, key, "open", "held")
	s.expectWritten(t, key, "held", files...)
	for i := range 34 {
		s.from.set(fmt.Sprint(key, "/", i), strings.Repeat("x", 1<<20))
	}
	s.from.set(key, "settled")
	var once sync.Once
	o := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Since: files[1].Path}
	must(meddling(s.source, "POST", func(_ int64, answer *http.Response) {
		editPage(answer, func(e *export.Entry) {
			if bytes.Equal(e.Value, []byte("settled")) { // as if it had been replaced long before the page was read
				e.HasValue, e.Value = false, nil
				once.Do(func() { s.from.set(key, "open") })
			}
		})
	}).Export(t.Context(), o, new(transfer.Meter)))
	s.expectWritten(t, key, "open", transfer.ImportOptions{Path: o.Path, Parallel: 4})
}

func editPage(answer *http.Response, edit func(*export.Entry)) {
	if answer.StatusCode != http.StatusOK {
		return
	}
	page := new(export.Page)
	page.Read(wire.NewReader(must(io.ReadAll(answer.Body))))
	for i := range page.Entries {
		edit(&page.Entries[i])
	}
	replace(answer, http.StatusOK, page.Append(nil))
}

// The first version drops out of the history, as it does after a few thousand more. Its value then recurs.
func (s *stage) historyIsShortened(t *testing.T) {
	const key = "shortened"
	files := s.exportEach(t, key, "a", "b", "a")
	s.expectWritten(t, key, "b", files[:2]...)
	s.shortenHistory(key)
	s.expectWritten(t, key, "a", files[2])
}

// shortenHistory leaves only a key's newest version in its imported history.
func (s *stage) shortenHistory(key string) {
	history := s.to.importedHistory(key)
	history[0].Versions = history[0].Versions[:1]
	s.to.set(string(export.HistoryKey([]byte(key))), string(history.File()))
}

// The history has no room for the version that the key has gone back to.
func (s *stage) writeOfABusyKeyIsLost(t *testing.T) {
	const key = "crowded"
	files := s.exportEach(t, key, "a", "b")
	s.expectWritten(t, key, "a", files[0])
	s.importAndLose(t, s.targets[0], key, files[1])
	s.shortenHistory(key)
	s.expectWritten(t, key, "a", files[0])
	s.shortenHistory(key)
	s.expectWritten(t, key, "b", files[1])
}

func (s *stage) historyIsDeleted(t *testing.T) {
	const key = "tidied"
	values := []string{"a", "b", "a", "a", "b"}
	for i, o := range s.exportEach(t, key, values...) {
		if s.expectWritten(t, key, values[i], o); i < 3 {
			s.to.set(string(export.HistoryKey([]byte(key))), "")
		}
	}
}

// A user has put back the first value. The series is imported again, and nothing but the key's own history tells of the first time.
func (s *stage) historyIsLost(t *testing.T) {
	const key = "forgotten"
	files := s.exportEach(t, key, "a", "b", "", "c")
	s.expectWritten(t, key, "c", files...)
	must(s.user.Put(t.Context(), []byte(key), []byte("a")))
	s.to.set(string(export.HistoryKey([]byte(key))), "")
	s.deleteBookmark(key)
	if importAll(t, s.targets[0], files...); len(s.to.versions(key)) != len(files)+1 {
		t.Fatalf("an import has written the key again, which holds %q", s.to.value(key))
	}
}

// The last record is made up for whatever becomes of those before it, and only once.
func (s *stage) severalWritesAreLost(t *testing.T) {
	const key = "lost"
	files := s.exportEach(t, key, "a", "b", "c", "a")
	s.expectWritten(t, key, "b", files[:2]...)
	s.importAndLose(t, s.targets[0], key, files[2:]...)
	importAll(t, s.targets[0], files[:3]...)
	s.expectWritten(t, key, "a", files[3])

	must(s.user.Put(t.Context(), []byte(key), []byte("b")))
	s.deleteBookmark(key)
	if importAll(t, s.targets[0], files...); s.to.value(key) != "b" {
		t.Fatal("the user's write is undone")
	}
}

// An earlier import has left a version that the exported union no longer has. The key has not been written there since, or has.
func (s *stage) versionIsUndone(t *testing.T, key string, since ...string) {
	full := s.exportEach(t, key, "kept")
	s.expectWritten(t, key, "kept", full...)
	s.from.set("beside "+key, "x")
	undone := relisted(s.from.Charter, s.from.versions(key), s.from.refusedWrite(key))
	s.to.set(string(export.HistoryKey([]byte(key))), string(undone.File()))
	for range 2 {
		s.from.set("beside "+key, "x")
	}
	for _, value := range since {
		s.from.set(key, value)
	}
	o := transfer.ExportOptions{Path: full[0].Path + ".2", Prefix: []byte(key)}
	must(s.source.Export(t.Context(), o, new(transfer.Meter)))
	importAll(t, s.targets[0], transfer.ImportOptions{Path: o.Path, Overwrite: true})
	if past, err := s.to.importedHistory(key).Check(s.from.Charter); err != nil || len(past.Versions) != 1+len(since) {
		t.Fatalf("the history is\n%v%v", past, err)
	}
}

// overlapping has two series of other prefixes hold a key at "a" and then at "b". It imports both but for the second's last export, which it returns.
func (s *stage) overlapping(t *testing.T, key string) transfer.ImportOptions {
	exports := []transfer.ExportOptions{{Prefix: []byte(key)}, {Prefix: []byte(key[:len(key)-1])}}
	var files []transfer.ImportOptions
	for _, value := range []string{"a", "b"} {
		s.from.set(key, value)
		for i := range exports {
			o := &exports[i]
			o.Since, o.Path = o.Path, filepath.Join(t.TempDir(), "export")
			must(s.source.Export(t.Context(), *o, new(transfer.Meter)))
			files = append(files, transfer.ImportOptions{Path: o.Path})
		}
	}
	s.expectWritten(t, key, "b", files[:3]...)
	return files[3]
}

// The second series is unbroken, but the first has written its record already, and a user has written since.
func (s *stage) seriesOverlap(t *testing.T) {
	const key = "twofold"
	last := s.overlapping(t, key)
	must(s.user.Put(t.Context(), []byte(key), []byte("the user's")))
	s.to.set(string(export.HistoryKey([]byte(key))), "")
	if importAll(t, s.targets[0], last); s.to.value(key) != "the user's" {
		t.Fatal("the user's write is undone")
	}
}

// As in seriesOverlap, but the write is conditional and by the importer's own client, as an import's is.
func TestOverlappingSeriesWriteARecordOnceWithoutItsHistory(t *testing.T) {
	t.Parallel()
	const key = "twofold"
	s := newStage(t)
	last := s.overlapping(t, key)
	must(s.to.client.CompareAndSwap(t.Context(), []byte(key), must(s.to.client.Get(t.Context(), []byte(key))).Revision, []byte("later")))
	s.to.set(string(export.HistoryKey([]byte(key))), "")
	if importAll(t, s.targets[0], last); s.to.value(key) != "later" {
		t.Fatal("the record is written again")
	}
}

// interruptWiderImport has an import of a prefix end between its key's record and that key's first history.
func (s *stage) interruptWiderImport(t *testing.T, g *transfer.Gateway, prefix string) {
	wider := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Prefix: []byte(prefix)}
	must(s.source.Export(t.Context(), wider, new(transfer.Meter)))
	interruptBeforeHistory(t, g, transfer.ImportOptions{Path: wider.Path})
}

// interruptBeforeHistory has an import end between a key's record and that key's history.
func interruptBeforeHistory(t *testing.T, g *transfer.Gateway, file transfer.ImportOptions) {
	ending := &transfer.Gateway{URL: g.URL, Patience: g.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, export.HistoryPrefix) {
			return answering(http.StatusBadRequest, `{"outcome": "invalid", "error": "interrupted"}`)
		}
		return g.Transport.RoundTrip(r)
	})}
	wantError(t, "interrupted")(hasty(ending).Import(t.Context(), file, new(transfer.Meter)))
}

// The user's write is older than the second import, which replaces it only with Overwrite. Nobody but the imports writes the key after that.
func TestSeriesGoesOnAfterAResumedImportOfAKeyThatAUserHadWritten(t *testing.T) {
	t.Parallel()
	const key = "resumed"
	s := newStage(t)
	files := s.exportEach(t, key, "a", "b", "c", "d")
	s.expectWritten(t, key, "a", files[0])
	must(s.user.Put(t.Context(), []byte(key), []byte("the user's")))
	s.expectLeftAlone(t, key, "the user's", files[1])
	interruptBeforeHistory(t, s.targets[0], transfer.ImportOptions{Path: files[1].Path, Overwrite: true})
	s.expectWritten(t, key, "c", files[1:3]...)

	// Overwrite was for that export alone.
	must(s.user.Put(t.Context(), []byte(key), []byte("the user's")))
	s.expectLeftAlone(t, key, "the user's", files[3])
}

func (s *stage) expectLeftAlone(t *testing.T, key, value string, file transfer.ImportOptions) {
	t.Helper()
	if kept := importAll(t, s.targets[0], file); kept != 1 || s.to.value(key) != value {
		t.Fatalf("%d keys are left alone, and %q holds %q", kept, key, s.to.value(key))
	}
}

// Firm f2 may not write the key, but no rule keeps it from writing its intents. It copies true ones, which would do if they were believed.
func (s *stage) intentsAreAStrangers(t *testing.T) {
	const key = "f1/guarded"
	files, name := s.exportEach(t, key, "a", "b"), ".imported/intents/"+wire.Sum([]byte(key)).String()
	s.expectWritten(t, key, "a", files[0])
	rogue := must(client.Open(client.Config{Charter: s.to.Charter, Key: chartertest.Key("c2"), Logger: s.to.logger}))
	defer rogue.Close()
	must(rogue.Put(t.Context(), []byte(name), []byte(s.to.value(name))))
	s.expectLeftAlone(t, key, "a", files[1])
}

// The export has a version that a restore has undone since. Another series has brought the one that took its place.
func (s *stage) exportIsFromBeforeARestore(t *testing.T) {
	const key = "outdated"
	stale, c := s.exportEach(t, key, "kept,undone"), s.from.Charter
	history := relisted(c, s.from.versions(key)[:1], s.from.refusedWrite(key))
	newest := &history[0].Versions[0]
	read := replica.Request{Op: replica.Get, Heads: true, Client: c.Clients()[0], Key: []byte(key)}
	reply := &replica.Reply{Request: read, Status: replica.OK, Heads: &replica.Heads{OfKey: newest.Link()}, Index: newest.Revision, Waiver: 1}
	newest.Proof = evidence.File(c, &evidence.History{Receipt: signedByTwo(c, 0, reply)})
	s.to.set(key, "after the restore")
	s.to.set(string(export.HistoryKey([]byte(key))), string(history.File()))

	s.expectLeftAlone(t, key, "after the restore", stale[0])
	if past, err := s.to.importedHistory(key).Check(c); err != nil || len(past.Versions) != 2 || past.Versions[0].Link() != newest.Link() {
		t.Fatalf("the history is\n%v%v", past, err)
	}
}

// After such an import a program swaps the key through the importer's client, and then that record comes in this series too.
func (s *stage) overlappingImportEnds(t *testing.T) {
	const key = "overlapping"
	files, g := s.exportEach(t, key, "", "imported"), s.targets[0]
	s.expectWritten(t, key, "", files[0])
	s.interruptWiderImport(t, g, "overlap")
	must(s.to.client.CompareAndSwap(t.Context(), []byte(key), must(s.to.client.Get(t.Context(), []byte(key))).Revision, []byte("the user's")))
	if kept := importAll(t, g, files[1]); kept != 1 || s.to.value(key) != "the user's" {
		t.Fatalf("%d keys are left alone, and the key holds %q", kept, s.to.value(key))
	}
}

// After such an import a user writes the key. This series then brings an older record, and that one.
func (s *stage) olderRecordFollowsAnImportThatEnded(t *testing.T, interrupted *transfer.Gateway) {
	const key = "preceded"
	files := s.exportEach(t, key, "", "older", "imported")
	s.expectWritten(t, key, "", files[0])
	s.interruptWiderImport(t, interrupted, "preced")
	must(s.user.Put(t.Context(), []byte(key), []byte("the user's")))
	if kept := importAll(t, s.targets[0], files[1:]...); kept != 2 || s.to.value(key) != "the user's" {
		t.Fatalf("%d keys are left alone, and the key holds %q", kept, s.to.value(key))
	}
}

func TestOlderRecordDoesNotFollowAnotherClientsUnfinishedImport(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.olderRecordFollowsAnImportThatEnded(t, s.targets[1])
}

// The second export's record needs no write, since the key is so already.
func (s *stage) recordNeededNoWrite(t *testing.T, key string, values ...string) {
	s.repeatAfterUnevenRestore(t, s.targets[0], key, values, func(second transfer.ImportOptions) { s.expectWritten(t, key, values[0], second) }, false)
}

// The second export's record is left alone, since a user writes the key once that import has begun.
func (s *stage) recordWasLeftAlone(t *testing.T, again *transfer.Gateway) {
	const key = "passed"
	s.repeatAfterUnevenRestore(t, again, key, []string{"a", "b", "c"}, func(second transfer.ImportOptions) {
		g, once := s.targets[0], new(sync.Once)
		overtaken := &transfer.Gateway{URL: g.URL, Patience: g.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == gateway.HistoryPath+key {
				once.Do(func() { must(s.user.Put(t.Context(), []byte(key), []byte("meanwhile"))) })
			}
			return g.Transport.RoundTrip(r)
		})}
		if importAll(t, overtaken, second) != 1 {
			t.Fatal("the test needs a key that is left alone")
		}
	}, true)
}

func TestRecordThatWasLeftAloneIsNotWrittenThroughAnotherClient(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.recordWasLeftAlone(t, s.targets[1])
}

// repeatAfterUnevenRestore imports three exports, and a user writes the key. A restore takes the history back to the first, and not the key.
// All three are then imported again, through some gateway.
func (s *stage) repeatAfterUnevenRestore(t *testing.T, again *transfer.Gateway, key string, values []string, importSecond func(transfer.ImportOptions), thirdOverwrites bool) {
	files, name := s.exportEach(t, key, values...), string(export.HistoryKey([]byte(key)))
	s.expectWritten(t, key, values[0], files[0])
	early := s.to.value(name)
	importSecond(files[1])
	s.expectWritten(t, key, values[2], transfer.ImportOptions{Path: files[2].Path, Overwrite: thirdOverwrites})
	must(s.user.Put(t.Context(), []byte(key), []byte("the user's")))
	s.to.set(name, early)
	s.deleteBookmark(key)
	if importAll(t, again, files...); s.to.value(key) != "the user's" {
		t.Fatalf("an import has written the key again, which holds %q", s.to.value(key))
	}
}
