package transfer_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/replica"
)

// Each case has a key of its own in one exported union, and its own union in memory to import to.
func TestRulesOfIntents(t *testing.T) {
	t.Parallel()
	from, cases := start(t, 1), map[string]func(*splitStage, *testing.T){
		"a spare proof is forged":                    (*splitStage).spareProofIsForged,
		"a delete finds a key never written":         (*splitStage).deleteFindsNothing,
		"an older put is on its way":                 (*splitStage).olderPutIsOnItsWay,
		"an older put is on its way past a delete":   (*splitStage).olderPutPassesADelete,
		"a request follows another version":          (*splitStage).requestFollowsAnotherVersion,
		"a version comes to stand for a later one":   (*splitStage).versionStandsForALaterRecord,
		"the earlier record is logged first":         func(s *splitStage, t *testing.T) { s.oneRequestForTwoRecords(t, false) },
		"the later record is logged first":           func(s *splitStage, t *testing.T) { s.oneRequestForTwoRecords(t, true) },
		"a restore brings back a pending intent":     (*splitStage).pendingIntentComesBack,
		"a restore comes during an overwrite":        (*splitStage).restoreDuringOverwrite,
		"a sealed intent counts after a restore too": (*splitStage).sealedIntentOutlivesARestore,
	}
	tests := map[string]func(*testing.T){}
	for name, test := range cases {
		s := newSplitStageUnder(from, fmt.Sprintf("%02d/", len(tests)))
		tests[name] = func(t *testing.T) { test(s, t) }
	}
	together(t, tests)
}

// expectValues demands the values that the key has had, oldest first.
func (s *splitStage) expectValues(t *testing.T, want ...string) {
	t.Helper()
	var had []string
	for _, v := range s.keys[s.key] {
		had = append(had, string(v.value))
	}
	if !slices.Equal(had, want) {
		t.Fatalf("the key has held %q, and not %q", had, want)
	}
}

func (s *splitStage) expectKept(t *testing.T, want int64, files ...transfer.ImportOptions) {
	t.Helper()
	if kept := importAll(t, s.target, files...); kept != want {
		t.Fatalf("%d keys are reported, and not %d", kept, want)
	}
}

// swap is a program's conditional put through the importer's client.
func (s *splitStage) swap(value string) {
	q := s.request("c1", s.key, []byte(value))
	q.If, q.Expect = true, s.newest(s.key).Revision
	s.apply(q, []byte(value))
}

// Another firm gives the second version of a true history an unsigned proof, from after a waiver that never was.
func (s *splitStage) spareProofIsForged(t *testing.T) {
	files, name, union := s.exportEach(t, s.key, "1,2", "3,4"), string(export.HistoryKey([]byte(s.key))), s.from.Charter.Union()
	importAll(t, s.target, files[0])
	history := must(export.ParseImported(s.newest(name).value))
	page := must(evidence.Decode(union, history[0].Versions[0].Proof)).(*evidence.History)
	reply := must(replica.ParseReply(page.Receipt.Entry))
	reply.Waiver = 7
	page.Receipt.Entry = reply.Append(nil)
	history[0].Versions[1].Proof = evidence.Encode(union, page)
	s.apply(s.request("c2", name, history.File()), history.File())

	importAll(t, s.target, files[1])
	if past := must(must(export.ParseImported(s.newest(name).value)).Check(s.from.Charter)); len(past.Versions) != 4 {
		t.Fatalf("the history is\n%v", past)
	}
}

func (s *splitStage) deleteFindsNothing(t *testing.T) {
	files := s.exportEach(t, s.key, "older", "")
	s.expectKept(t, 0, s.exportAll(t))
	s.expectKept(t, 1, files...)
	s.expectValues(t)
}

// race has one series bring a key's last value, which it holds already, while another's put of the one before is on its way.
func (s *splitStage) race(t *testing.T, value string) (kept int64) {
	s.from.set(s.key, "old")
	s.from.set(s.key, value)
	wider := s.exportAll(t)
	files := s.exportEach(t, s.key, "old,"+value, "between", value)
	next := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Prefix: []byte(s.prefix), Since: wider.Path}
	must(s.source.Export(t.Context(), next, new(transfer.Meter)))
	importAll(t, s.target, wider, files[0])
	defer s.interrupt(t, files[1])()
	return importAll(t, s.target, transfer.ImportOptions{Path: next.Path})
}

func (s *splitStage) olderPutIsOnItsWay(t *testing.T) {
	if kept := s.race(t, "a"); kept != 0 || string(s.newest(s.key).value) != "a" {
		t.Fatalf("%d keys are reported, and the key holds %q", kept, s.newest(s.key).value)
	}
}

func (s *splitStage) olderPutPassesADelete(t *testing.T) {
	if kept := s.race(t, ""); kept == 0 && len(s.newest(s.key).value) > 0 {
		t.Fatal("the key is not deleted, and nothing says so")
	}
}

// A fork gives the revision of an import's write to a user's. A program then sends the request that an interrupted import had logged.
func (s *splitStage) requestFollowsAnotherVersion(t *testing.T) {
	files := s.exportEach(t, s.key, "a", "b", "c")
	importAll(t, s.target, files[0])
	s.interrupt(t, files[1])
	s.keys[s.key], s.revisions[s.shardOf(s.key)] = nil, s.newest(s.key).Revision-1
	s.swap("the user's")
	s.swap("b")
	s.expectKept(t, 1, files[1:]...)
	s.expectValues(t, "the user's", "b")
}

func (s *splitStage) versionStandsForALaterRecord(t *testing.T) {
	files := s.exportEach(t, s.key, "a", "b", "a")
	s.expectKept(t, 0, files[0], s.exportAll(t))
	s.expectKept(t, 1, files[1:]...)
	s.expectValues(t, "a")
}

// Two interrupted imports have logged the same request, for the first record and for the third. That for the third is made.
func (s *splitStage) oneRequestForTwoRecords(t *testing.T, laterFirst bool) {
	files := s.exportEach(t, s.key, "a", "b", "a")
	if !laterFirst {
		s.interrupt(t, files[0])
	}
	arrive := s.interrupt(t, s.exportAll(t))
	if laterFirst {
		s.interrupt(t, files[0])
	}
	arrive()
	s.expectKept(t, 1, files...)
	s.expectValues(t, "a")
}

// The copy of the intents is from the middle of an import that ended well. A program repeats its lost write.
func (s *splitStage) pendingIntentComesBack(t *testing.T) {
	files := s.exportEach(t, s.key, "a", "b", "c")
	importAll(t, s.target, files[0])
	s.interrupt(t, files[1])
	copied := slices.Clone(s.revisions)
	importAll(t, s.target, files[1])
	s.restore(copied)
	s.swap("b")
	s.expectKept(t, 2, files...)
	s.expectValues(t, "a", "b")
}

func (s *splitStage) sealedIntentOutlivesARestore(t *testing.T) {
	files := s.exportEach(t, s.key, "a", "b")
	importAll(t, s.target, files[0])
	restore := s.backUp(s.key)
	importAll(t, s.target, files[1])
	restore()
	s.expectKept(t, 0, files...)
	s.expectValues(t, "a", "b")
}

// The user's write comes after the import has begun, but has a revision from before.
func (s *splitStage) restoreDuringOverwrite(t *testing.T) {
	s.overtakeByRestore(t, s.exportEach(t, s.key, "imported")[0])
}

func (s *splitStage) overtakeByRestore(t *testing.T, file transfer.ImportOptions) {
	restore := s.backUp(s.key)
	s.swap("lost")
	overtaken := &transfer.Gateway{URL: s.target.URL, Patience: s.target.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == gateway.HistoryPath+s.key && string(s.newest(s.key).value) == "lost" {
			restore()
			s.swap("the user's")
		}
		return s.target.Transport.RoundTrip(r)
	})}
	_, err := overtaken.Import(t.Context(), transfer.ImportOptions{Path: file.Path, Overwrite: true}, new(transfer.Meter))
	s.expectValues(t, "the user's")
	wantError(t, "a restore came during the import")(nil, err)
	wantError(t, "again without --overwrite")(nil, err)
}

// The operator runs the same command again.
func TestOverwriteThatARestoreStoppedLeavesLaterWritesAlone(t *testing.T) {
	knownbug.Open(t, "W182", `the key has held ["the user's" "imported"]`)
	s := newSplitStage(start(t, 1))
	file := s.exportEach(t, s.key, "imported")[0]
	file.Overwrite = true
	s.overtakeByRestore(t, file)
	importAll(t, s.target, file)
	s.expectValues(t, "the user's")
}

// The put of the third record is on its way when its intent is deleted. Another series logs the same request for the first.
func TestRecordIsWrittenOnceAlthoughItsPendingIntentIsDeleted(t *testing.T) {
	knownbug.Open(t, "W152", `the key has held ["a" "b" "a"]`)
	s := newSplitStage(start(t, 1))
	files := s.exportEach(t, s.key, "a", "b", "a")
	arrive := s.interrupt(t, s.exportAll(t))
	s.apply(s.request("c1", s.intents, nil), nil)
	s.interrupt(t, files[0])
	arrive()
	importAll(t, s.target, files...)
	s.expectValues(t, "a")
}

// An import finds its value in the key. Before it reads the intents, another series writes the record before its own, and seals that.
func TestNewerRecordStaysAlthoughAnOlderIsWrittenBetweenTwoReads(t *testing.T) {
	t.Parallel()
	s := newSplitStage(start(t, 1))
	s.from.set(s.key, "a")
	wider := s.exportAll(t)
	files := s.exportEach(t, s.key, "a", "b", "a")
	next := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Since: wider.Path}
	must(s.source.Export(t.Context(), next, new(transfer.Meter)))
	importAll(t, s.target, wider, files[0])
	var once sync.Once
	slow := &transfer.Gateway{URL: s.target.URL, Patience: s.target.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == gateway.KeyPath+s.intents {
			once.Do(func() { importAll(t, s.target, files[1]) })
		}
		return s.target.Transport.RoundTrip(r)
	})}
	if kept, value := importAll(t, slow, transfer.ImportOptions{Path: next.Path}), string(s.newest(s.key).value); kept == 0 && value != "a" {
		t.Fatalf("nothing is reported, and the key holds %q", value)
	}
}

// The first batch leaves alone a key that a user has just written. The import is interrupted in the second, and run again.
func TestResumedOverwriteLeavesAloneWhatItsFirstRunDid(t *testing.T) {
	t.Parallel()
	s := newSplitStage(start(t, 1))
	for i := range 40 {
		s.from.set(fmt.Sprint("large", i), strings.Repeat("x", 1<<20))
	}
	file, written, bookmarks := transfer.ImportOptions{Path: s.exportAll(t).Path, Overwrite: true}, "", 0
	ending := &transfer.Gateway{URL: s.target.URL, Patience: s.target.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		switch key, looks := strings.CutPrefix(r.URL.Path, gateway.HistoryPath); {
		case r.Method == http.MethodPut && strings.Contains(r.URL.Path, ".imported/from/"):
			bookmarks++
		case looks && written == "":
			written = key
			s.apply(s.request("c2", key, []byte("the user's")), []byte("the user's"))
		case looks && bookmarks == 2:
			return answering(http.StatusBadRequest, `{"outcome": "invalid", "error": "interrupted"}`)
		}
		return s.target.Transport.RoundTrip(r)
	})}
	wantError(t, "interrupted")(ending.Import(t.Context(), file, new(transfer.Meter)))
	if importAll(t, s.target, file); string(s.newest(written).value) != "the user's" {
		t.Fatal("the user's write is undone")
	}
}
