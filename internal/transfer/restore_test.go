package transfer_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/wire"
)

// A splitStage imports into a union in memory, where a key and its intents are in two shards.
type splitStage struct {
	stage
	*memoryUnion
	prefix, key, intents string
	target               *transfer.Gateway
}

func newSplitStage(from *union) *splitStage { return newSplitStageUnder(from, "") }

func newSplitStageUnder(from *union, prefix string) *splitStage {
	c, _ := chartertest.New(4, 4, 2, 2)
	s := &splitStage{stage: stage{from: from}, memoryUnion: newMemoryUnion(c), prefix: prefix}
	for i := 0; s.shardOf(s.key) == s.shardOf(s.intents); i++ {
		s.key = fmt.Sprint(prefix, "key", i)
		s.intents = ".imported/intents/" + wire.Sum([]byte(s.key)).String()
	}
	s.source = s.from.gateway("c1")
	s.target = &transfer.Gateway{URL: "http://memory", Patience: time.Minute, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		answer, _ := s.serve("c1", r)
		return answer, nil
	})}
	return s
}

// backUp returns a function that restores one key's shard to the present moment, and leaves the other as it is then.
func (s *splitStage) backUp(key string) (restore func()) {
	shard := s.shardOf(key)
	copied := s.revisions[shard]
	return func() {
		revisions := slices.Clone(s.revisions)
		revisions[shard] = copied
		s.restore(revisions)
	}
}

// exportAll begins a series that overlaps that of exportEach.
func (s *splitStage) exportAll(t *testing.T) transfer.ImportOptions {
	o := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Prefix: []byte(s.prefix)}
	must(s.source.Export(t.Context(), o, new(transfer.Meter)))
	return transfer.ImportOptions{Path: o.Path}
}

// interrupt ends an import between its intent and its put. That is still on its way, and arrives when the result is called.
func (s *splitStage) interrupt(t *testing.T, file transfer.ImportOptions) (arrive func()) {
	ending := &transfer.Gateway{URL: s.target.URL, Patience: s.target.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.Method != http.MethodPut || r.URL.Path != gateway.KeyPath+s.key {
			return s.target.Transport.RoundTrip(r)
		}
		r.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
		arrive = func() { s.serveWrite(httptest.NewRecorder(), r, "c1", s.key) }
		return answering(http.StatusBadRequest, `{"outcome": "invalid", "error": "interrupted"}`)
	})}
	wantError(t, "interrupted")(ending.Import(t.Context(), file, new(transfer.Meter)))
	return arrive
}

// The second import ends well, and a restore then loses its write but not its intent. A program makes that change itself, through the importer's client.
func TestUsersWriteStaysAlthoughAFinishedImportHadMadeItBeforeARestore(t *testing.T) {
	t.Parallel()
	s := newSplitStage(start(t, 1))
	files := s.exportEach(t, s.key, "open", "settled", "reopened")
	importAll(t, s.target, files[0])
	restore := s.backUp(s.key)
	importAll(t, s.target, files[1])
	restore()

	swap := s.request("c1", s.key, []byte("settled"))
	swap.If, swap.Expect = true, s.newest(s.key).Revision
	users := s.apply(swap, []byte("settled"))
	if users == nil {
		t.Fatal("the test needs a write that takes effect")
	}
	if kept := importAll(t, s.target, files...); s.newest(s.key) != users {
		t.Fatalf("the user's write is undone: the key holds %q, and was left alone %d times", s.newest(s.key).value, kept)
	}
}

// One series logs the intent to write its first record, and is interrupted. Another writes the third, which has the same value.
// A restore loses the second intent, and keeps the write.
func TestRecordIsWrittenOnceAlthoughARestoreBringsBackAnEarlierIntent(t *testing.T) {
	t.Parallel()
	s := newSplitStage(start(t, 1))
	files := s.exportEach(t, s.key, "a", "b", "a")
	wider := s.exportAll(t)
	s.interrupt(t, files[0])
	restore := s.backUp(s.intents)
	importAll(t, s.target, wider)
	restore()

	if importAll(t, s.target, files...); len(s.keys[s.key]) > 1 {
		t.Fatalf("the third record is written again: the key has %d versions", len(s.keys[s.key]))
	}
}

// The old union goes back to its beginning, under a waiver. The key is then too busy for its export to get a proof.
func TestUnprovenHistoryOutlivesAnExportFromBeforeARestore(t *testing.T) {
	t.Parallel()
	c, stale := newCharter(t, 1), transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export")}
	var s *splitStage
	t.Run("before the restore", func(t *testing.T) { // so that none of its clients tells the restored servers of what they have lost
		s = newSplitStage(startEmpty(t, c))
		s.from.set(s.key, "undone")
		stale.Prefix = []byte(s.key)
		must(s.source.Export(t.Context(), stale, new(transfer.Meter)))
	})
	restored := startEmpty(t, c)
	restored.Charter = chartertest.Amended(c, c.Waiver(0, c.Seats(0)))
	must(0, restored.client.Learn(restored.Charter))
	restored.set(s.key, "true")
	source := restored.gateway("c1")
	busy := &transfer.Gateway{URL: source.URL, Patience: source.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if strings.HasPrefix(r.URL.Path, gateway.HistoryPath) { // as if hundreds of writes had come between
			restored.set(s.key, "later")
			restored.set(s.key, "later")
			r.URL.RawQuery = "limit=1"
		}
		return source.Transport.RoundTrip(r)
	})}
	full := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export")}
	must(busy.Export(t.Context(), full, new(transfer.Meter)))
	if must(s.target.Import(t.Context(), transfer.ImportOptions{Path: full.Path, Overwrite: true}, new(transfer.Meter))).Unproven != 1 {
		t.Fatal("the test needs a key with no proof")
	}

	if kept := importAll(t, s.target, transfer.ImportOptions{Path: stale.Path}); kept != 2 {
		t.Errorf("%d are reported, and not the key and its history", kept)
	}
	history := must(export.ParseImported(s.newest(string(export.HistoryKey([]byte(s.key)))).value))
	if history[0].Versions[0].Write.Value != wire.Sum([]byte("true")) {
		t.Fatalf("the undone version has taken the place of the true one:\n%v", &history[0])
	}
}
