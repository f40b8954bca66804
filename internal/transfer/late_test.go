package transfer_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
)

func answering(code int, body string) (*http.Response, error) {
	return &http.Response{StatusCode: code, Body: io.NopCloser(strings.NewReader(body))}, nil
}

// hasty returns a gateway that does not wait for confirmation, for tests in which nobody forks.
func hasty(g *transfer.Gateway) *transfer.Gateway {
	return &transfer.Gateway{URL: g.URL, Patience: g.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == gateway.SettledPath {
			return answering(http.StatusOK, "{}")
		}
		return g.Transport.RoundTrip(r)
	})}
}

// exportEach gives a key some values, of which the empty one is a delete, and takes an export of that key after each.
// Values that are joined by a comma go in one export.
func (s *stage) exportEach(t *testing.T, key string, values ...string) (files []transfer.ImportOptions) {
	o := transfer.ExportOptions{Prefix: []byte(key)}
	for i, value := range values {
		for value := range strings.SplitSeq(value, ",") {
			s.from.set(key, value)
		}
		o.Since, o.Path = o.Path, filepath.Join(t.TempDir(), fmt.Sprint(i))
		must(s.source.Export(t.Context(), o, new(transfer.Meter)))
		files = append(files, transfer.ImportOptions{Path: o.Path})
	}
	return files
}

func (u *union) set(key, value string) {
	if value == "" {
		must(u.client.Delete(u.Context(), []byte(key)))
	} else {
		must(u.client.Put(u.Context(), []byte(key), []byte(value)))
	}
}

func (u *union) value(key string) string {
	return string(must(u.client.Get(u.Context(), []byte(key))).Value)
}

func importAll(t *testing.T, through *transfer.Gateway, files ...transfer.ImportOptions) (kept int64) {
	for _, o := range files {
		kept += must(hasty(through).Import(t.Context(), o, new(transfer.Meter))).Kept
	}
	return kept
}

func TestImportsOfKeysThatComeAndGo(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	together(t, map[string]func(*testing.T){
		"a series goes on after a restore":    s.goesOnAfterARestore,
		"values recur":                        s.valuesRecur,
		"a write is late for a new key":       func(t *testing.T) { s.lateWrite(t, "new", "v") },
		"a write is late for a deleted key":   func(t *testing.T) { s.lateWrite(t, "deleted", "old", "", "v") },
		"a key is written during its export":  s.writtenDuringExport,
		"a key is overtaken in its export":    s.overtakenInAnEarlierBatch,
		"a history is shortened":              s.historyIsShortened,
		"a history is deleted":                s.historyIsDeleted,
		"a history is lost with the bookmark": s.historyIsLost,
		"two series overlap":                  s.seriesOverlap,
		"an overlapping import ends":          s.overlappingImportEnds,
		"a value needed no write":             func(t *testing.T) { s.recordNeededNoWrite(t, "steady", "a", "a", "b") },
		"a delete needed no write":            func(t *testing.T) { s.recordNeededNoWrite(t, "fleeting", "", "a,", "b") },
		"a record was left alone":             func(t *testing.T) { s.recordWasLeftAlone(t, s.targets[0]) },
		"an older record follows an import":   func(t *testing.T) { s.olderRecordFollowsAnImportThatEnded(t, s.targets[0]) },
		"intents are a stranger's":            s.intentsAreAStrangers,
		"an export is from before a restore":  s.exportIsFromBeforeARestore,
		"several writes are lost":             s.severalWritesAreLost,
		"a write of a busy key is lost":       s.writeOfABusyKeyIsLost,
		"a version is undone":                 func(t *testing.T) { s.versionIsUndone(t, "undone") },
		"a version is undone and replaced":    func(t *testing.T) { s.versionIsUndone(t, "redone", "new") },
	})
}

// Nobody else writes the key, so every export must be written.
func (s *stage) valuesRecur(t *testing.T) {
	values := []string{"a", "b", "a", "a", "", "a", "", "b", "", "b", "a"}
	for i, o := range s.exportEach(t, "recurs", values...) {
		if kept := importAll(t, s.targets[0], o); kept > 0 || s.to.value("recurs") != values[i] {
			t.Fatalf("after export %d the key holds %q", i, s.to.value("recurs"))
		}
	}
	if past := must(s.to.importedHistory("recurs").Check(s.from.Charter)); len(past.Versions) != len(values) {
		t.Fatalf("its history is\n%v", past)
	}
}

// The last export's put is held up on its way, and its import ends. Another gateway's import
// writes the key, and a user deletes it. Only then does the first put arrive.
func (s *stage) lateWrite(t *testing.T, key string, values ...string) {
	files, first := s.exportEach(t, key, values...), s.targets[0]
	last := files[len(files)-1]
	importAll(t, first, files[:len(files)-1]...)
	var late *http.Request
	holding := &transfer.Gateway{URL: first.URL, Patience: first.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.Method != http.MethodPut || r.URL.Path != gateway.KeyPath+key {
			return first.Transport.RoundTrip(r)
		}
		late = must(http.NewRequestWithContext(t.Context(), r.Method, r.URL.String(), bytes.NewReader(must(io.ReadAll(r.Body)))))
		late.Header = r.Header
		return answering(http.StatusBadRequest, `{"outcome": "invalid", "error": "interrupted"}`)
	})}
	wantError(t, "interrupted")(hasty(holding).Import(t.Context(), last, new(transfer.Meter)))
	if importAll(t, s.targets[1], last); s.to.value(key) != "v" {
		t.Fatal("the second import has not written the key")
	}
	must(s.user.Delete(t.Context(), []byte(key)))

	answer, err := first.Transport.RoundTrip(late)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if got := s.to.value(key); got != "" || answer.StatusCode != http.StatusPreconditionFailed {
		t.Fatalf("the late put gets %s, and the deleted key holds %q", answer.Status, got)
	}
}

// importAndLose stands for imports after which a restore loses their writes to a key, and the bookmark, but not that key's
// imported history. Those writes are answered with a revision that the shard has not reached, and never sent.
func (s *stage) importAndLose(t *testing.T, g *transfer.Gateway, key string, files ...transfer.ImportOptions) {
	importAll(t, &transfer.Gateway{URL: g.URL, Patience: g.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		condition, _ := gateway.ParseETag(r.Header.Get("If-Match"))
		if voucher := condition >= 1<<62; r.URL.Path == gateway.KeyPath+key && r.Method != http.MethodGet && !voucher {
			answer, err := answering(http.StatusOK, "")
			answer.Header = http.Header{"Etag": {gateway.ETag(1 << 20)}}
			return answer, err
		}
		return g.Transport.RoundTrip(r)
	})}, files...)
	s.deleteBookmark(key)
}

// The series is imported again after a restore, and goes on. Those writes are newer than the history, and must not be taken for the next export's.
func (s *stage) goesOnAfterARestore(t *testing.T) {
	files := s.exportEach(t, "restored", "a", "", "b", "")
	s.importAndLose(t, s.targets[0], "restored", files[:3]...)
	if kept := importAll(t, s.targets[0], files...); kept > 0 || len(s.to.versions("restored")) != len(files) {
		t.Fatalf("it was left alone %d times, and has %d versions", kept, len(s.to.versions("restored")))
	}
}

// A restore loses only the last export's delete.
func TestLostDeleteOfAKeyThatWasDeletedBeforeIsMadeUpFor(t *testing.T) {
	t.Parallel()
	s := &stage{from: start(t, 1), to: start(t, 2)}
	s.source = s.from.gateway("c1")
	files, target := s.exportEach(t, "k", "a", "", "b", ""), s.to.gateway("c1")
	importAll(t, target, files[:3]...)
	s.importAndLose(t, target, "k", files[3])

	importAll(t, target, files[:3]...)
	if kept := importAll(t, target, files[3]); s.to.value("k") != "" && kept == 0 {
		t.Fatal("the key is not deleted, and nothing says so")
	} else if kept > 0 {
		t.Fatal("the key stays")
	}
}

// The key is written thrice between its page and the read of its heads. Its proof must reach back past those.
func (s *stage) writtenDuringExport(t *testing.T) {
	s.from.set("busy", "exported")
	o := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Prefix: []byte("busy")}
	writes := 0
	must(meddling(s.source, "POST", func(_ int64, answer *http.Response) {
		page := must(io.ReadAll(answer.Body))
		for replace(answer, answer.StatusCode, page); writes < 3 && bytes.Contains(page, []byte("exported")); writes++ {
			s.from.set("busy", "later")
		}
	}).Export(t.Context(), o, new(transfer.Meter)))
	importAll(t, s.targets[2], transfer.ImportOptions{Path: o.Path})
	if past := must(s.to.importedHistory("busy").Check(s.from.Charter)); writes != 3 || !leaves(s.to.value("busy"))(past.Versions[0].Version) {
		t.Fatalf("after %d writes its history is\n%v", writes, past)
	}
}

// The gateway refuses one of two keys for good.
func TestImportThatGivesUpHalfwayIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.from.set("half/a", "v")
	o := s.exportEach(t, "half/", "v")[0]
	g := hasty(s.targets[0])
	next := g.Transport
	g.Patience, g.Transport = 3*time.Second, roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPut && r.URL.Path == gateway.KeyPath+"half/a" {
			return answering(http.StatusServiceUnavailable, `{"outcome": "refused", "error": "no leader"}`)
		}
		return next.RoundTrip(r)
	})
	_, err := g.Import(t.Context(), o, new(transfer.Meter))
	if p, _ := errors.AsType[*gateway.Problem](err); p == nil || p.Outcome != gateway.Unknown {
		t.Fatalf("the outcome is %+v", p)
	}
}
