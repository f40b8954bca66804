package transfer_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A stage is two unions. In the second, two gateways of one firm and one of another import, and a user writes.
type stage struct {
	from, to *union
	source   *transfer.Gateway
	targets  []*transfer.Gateway
	user     *client.Client
	waived   []byte // the second's charter after a waiver
}

func newStage(t *testing.T) *stage {
	s := &stage{from: start(t, 1), to: start(t, 2)}
	for _, name := range []string{"colleague", "user"} {
		s.to.Charter = chartertest.Amended(s.to.Charter, charter.Change{Kind: charter.AddClient, Name: name, Firm: "f1", Key: chartertest.Key(name).Public().String()})
	}
	must(0, s.to.client.Learn(s.to.Charter))
	s.source, s.targets = s.from.gateway("c1"), []*transfer.Gateway{s.to.gateway("c1"), s.to.gateway("colleague"), s.to.gateway("c2")}
	s.user = must(client.Open(client.Config{Charter: s.to.Charter, Key: chartertest.Key("user"), Logger: s.to.logger}))
	t.Cleanup(func() { s.user.Close() })
	s.waived = chartertest.Amended(s.to.Charter, s.to.Waiver(0, s.to.Seats(0))).File()
	return s
}

// A series is the exports of one prefix, and what has happened to their imports.
type series struct {
	*stage
	t       *testing.T
	random  *rand.Rand
	prefix  string
	writes  int
	exports []exported
	waiver  bool
}

type exported struct {
	path, scope string
	changed     map[string]string // a deleted key's value is empty
	whole       bool              // an import has succeeded, and left no key alone
}

func (s *series) key() string { return fmt.Sprint(s.prefix, s.random.IntN(3)) }

// write deletes a key, or gives it a value that is new. It reports whether that changed anything.
func (s *series) write(by *client.Client, key string, deletes bool) (value string, changed bool) {
	if deletes {
		return "", must(by.Delete(s.t.Context(), []byte(key))).Found
	}
	s.writes++
	value = fmt.Sprint("value ", s.writes)
	must(by.Put(s.t.Context(), []byte(key), []byte(value)))
	return value, true
}

func (s *series) export() {
	o, changed := transfer.ExportOptions{Path: filepath.Join(s.t.TempDir(), "export"), Prefix: []byte(s.prefix)}, map[string]string{}
	if len(s.exports) > 0 {
		o.Since = s.exports[len(s.exports)-1].path
	}
	for i := range 5 {
		key := s.key()
		if value, did := s.write(s.from.client, key, i > 0 && s.random.IntN(3) == 0); did {
			changed[key] = value
		}
	}
	report := must(s.source.Export(s.t.Context(), o, new(transfer.Meter)))
	s.exports = append(s.exports, exported{o.Path, report.Scope, changed, false})
}

// faulty returns a gateway that may lose the answer to one write of a key, after which the user changes that key. The import may end there.
// No fork is at work, so it does not wait for confirmation.
func (s *series) faulty(g *transfer.Gateway) *transfer.Gateway {
	var mu sync.Mutex
	left, ends := s.random.IntN(6), s.random.IntN(2) == 0
	return &transfer.Gateway{URL: g.URL, Patience: g.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		mu.Lock()
		defer mu.Unlock()
		if r.URL.Path == gateway.SettledPath {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
		} else if r.URL.Path == "/v1/charter" && s.waiver {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(s.waived))}, nil
		}
		answer, err := g.Transport.RoundTrip(r)
		if key := strings.TrimPrefix(r.URL.Path, gateway.KeyPath); err == nil && r.Method != http.MethodGet && answer.StatusCode == http.StatusOK {
			if left--; left == -1 && strings.HasPrefix(key, s.prefix) {
				s.write(s.user, key, s.random.IntN(2) == 0)
			}
			if left == -1 && ends {
				replace(answer, 400, []byte(`{"outcome": "invalid", "error": "interrupted"}`))
			} else if left == -1 {
				replace(answer, 504, []byte(`{"outcome": "unknown"}`))
			}
		}
		return answer, err
	})}
}

// versions returns a key's versions, oldest first.
func (u *union) versions(key string) []*replica.Version {
	list := must(u.client.History(u.Context(), []byte(key), client.HistoryOptions{})).Versions
	slices.Reverse(list)
	return list
}

func leaves(value string) func(*replica.Version) bool {
	return func(v *replica.Version) bool {
		return v.Write.Op == replica.Delete && value == "" || v.Write.Op == replica.Put && v.Write.Value == wire.Sum([]byte(value))
	}
}

// expectOnce checks that imports have written to a key only what the exports have of it, each once and in their order.
func (s *series) expectOnce(key string) {
	left := s.exports
	for _, v := range slices.DeleteFunc(s.to.versions(key), s.byUser) {
		i := slices.IndexFunc(left, func(e exported) bool { value, has := e.changed[key]; return has && leaves(value)(v) })
		if i < 0 {
			s.t.Fatalf("at revision %d an import has written %q again, or out of order", v.Revision, key)
		}
		left = left[i+1:]
	}
}

func (s *series) importsWrites() (n int) {
	for i := range 3 {
		n += len(slices.DeleteFunc(s.to.versions(fmt.Sprint(s.prefix, i)), s.byUser))
	}
	return n
}

func (s *series) byUser(v *replica.Version) bool { return v.Write.Client == s.to.Named("user").ID }

// expectImported checks an import's word that it is done, and has left no key alone.
func (s *series) expectImported(e exported, done *transfer.Imported) {
	for key, value := range e.changed {
		if versions := s.to.versions(key); done.Kept == 0 && !slices.ContainsFunc(versions, leaves(value)) && value != "" {
			s.t.Fatalf("%q has never held %q: %+v", key, value, done.Tally)
		}
		past, source := must(s.to.importedHistory(key).Check(s.from.Charter)), s.from.versions(key)
		for i, v := range slices.Backward(past.Versions) {
			if v.Link() != source[len(past.Versions)-1-i].Link() {
				s.t.Fatalf("the imported history of %q is\n%v", key, past)
			}
		}
		if !slices.ContainsFunc(past.Versions, func(v export.PastVersion) bool { return leaves(value)(v.Version) }) {
			s.t.Fatalf("the imported history of %q lacks %q:\n%v", key, value, past)
		}
	}
}

func (s *series) run() {
	for range 3 {
		s.export()
	}
	for next, step := 0, 0; step < 16; step++ {
		switch s.random.IntN(10) {
		case 0:
			s.waiver, next = true, 0
		case 1:
			must(s.user.Delete(s.t.Context(), bookmarkKey(s.from, s.exports[0].scope)))
			next = 0
		case 2, 3:
			s.write(s.user, s.key(), s.random.IntN(2) == 0)
		case 4:
			next = s.random.IntN(len(s.exports))
		}
		through := s.faulty(s.targets[s.random.IntN(len(s.targets))])
		before := s.importsWrites()
		done, err := through.Import(s.t.Context(), transfer.ImportOptions{Path: s.exports[next].path, Parallel: 1}, new(transfer.Meter))
		if s.t.Logf("export %d: %v", next, err); s.exports[next].whole && s.importsWrites() != before {
			s.t.Fatal("it had been imported whole, and has written a key again")
		} else if err == nil {
			s.exports[next].whole = s.exports[next].whole || done.Kept == 0
			s.expectImported(s.exports[next], done)
			next = (next + 1) % len(s.exports)
		}
	}
	for i := range 3 {
		s.expectOnce(fmt.Sprint(s.prefix, i))
	}
}

// Imports are interrupted, repeated and taken up by others, lose answers and their bookmark, and meet a waiver. Meanwhile a user writes the same keys.
func TestNoImportWritesARecordTwice(t *testing.T) {
	t.Parallel()
	stage := newStage(t)
	var all sync.WaitGroup
	for seed := range uint64(12) {
		all.Go(func() {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				(&series{stage: stage, t: t, random: rand.New(rand.NewPCG(seed, 0)), prefix: fmt.Sprint(seed, "/")}).run()
			})
		})
	}
	all.Wait()
}

// relisted returns a key's history with a write at the next revision but one after its newest version.
func relisted(of *charter.Charter, versions []*replica.Version, write replica.Request) export.Imported {
	last := versions[len(versions)-1]
	invented := &replica.Version{Revision: last.Revision + 2, OfKey: last.Link(), OfShard: last.Link(), Write: write}
	history, _ := export.Imported{}.Merge(of.Union(), export.PastOf(of, append(slices.Clone(versions), invented)...))
	return history
}

// refusedWrite returns a put that its client has signed, and that conflicted.
func (u *union) refusedWrite(key string) replica.Request {
	q := replica.Request{Op: replica.Put, Client: u.Named("c1").ID, Key: []byte(key), If: true, Expect: 1 << 40, Value: wire.Sum([]byte("never"))}
	replica.SignWrites(chain.Signer{Member: q.Client, Union: u.Union(), Key: chartertest.Key("c1")}, []*replica.Request{&q})
	return q
}

// Firm f2 may write the key in the importing union. Between two imports it adds to its history a write that is truly signed, at a revision that it has made up.
func TestImportStoresNoWriteUnderAnInventedRevision(t *testing.T) {
	t.Parallel()
	from, to, ctx, meter := start(t, 1), start(t, 2), t.Context(), new(transfer.Meter)
	source, target, path := from.gateway("c1"), to.gateway("c1"), filepath.Join(t.TempDir(), "export")
	from.put(map[string]string{"open": "first"})
	must(source.Export(ctx, transfer.ExportOptions{Path: path}, meter))
	must(target.Import(ctx, transfer.ImportOptions{Path: path}, meter))
	forged := relisted(from.Charter, from.versions("open"), from.refusedWrite("open"))
	rogue := must(client.Open(client.Config{Charter: to.Charter, Key: chartertest.Key("c2"), Logger: to.logger}))
	defer rogue.Close()
	must(rogue.Put(ctx, export.HistoryKey([]byte("open")), forged.File()))

	for _, key := range []string{"other", "another", "open"} {
		from.put(map[string]string{key: "second"})
	}
	must(source.Export(ctx, transfer.ExportOptions{Path: path + ".2", Since: path}, meter))
	done := must(target.Import(ctx, transfer.ImportOptions{Path: path + ".2"}, meter))
	if past, err := to.importedHistory("open").Check(from.Charter); err != nil || len(past.Versions) != 2 || done.Ignored != 1 {
		t.Fatalf("the importer has ignored %d histories, and stored\n%v%v", done.Ignored, past, err)
	}
}

// After the last import, a firm that may write a key and its history lists there a write that never applied.
func TestImportedHistoryWithAWriteThatNeverAppliedIsRefused(t *testing.T) {
	c, _ := chartertest.New(4, 4, 2, 1)
	write := (&union{Charter: c}).refusedWrite("open")
	invented := export.Imported{export.PastOf(c, &replica.Version{Revision: 7, Write: write})}
	if past, err := invented.Check(c); err == nil {
		t.Fatalf("the verifier accepts\n%v", past)
	}
}

// together runs subtests at once, however few the processors, as they mostly wait.
func together(t *testing.T, cases map[string]func(*testing.T)) {
	var all sync.WaitGroup
	for name, run := range cases {
		all.Go(func() { t.Run(name, run) })
	}
	all.Wait()
}

func TestDeleteIsNotRepeatedAfterItsKeyIsPutBack(t *testing.T) {
	t.Parallel()
	together(t, map[string]func(*testing.T){
		"the export had its value once":  func(t *testing.T) { putBackAfterAnInterruptedDelete(t, 1) },
		"the export had its value twice": func(t *testing.T) { putBackAfterAnInterruptedDelete(t, 2) },
	})
}

// The import of the second export has deleted the key, and got no further. A user then puts back its value, and the bookmark is lost.
func putBackAfterAnInterruptedDelete(t *testing.T, puts int) {
	from, to, ctx, meter := start(t, 1), start(t, 2), t.Context(), new(transfer.Meter)
	source, target, path := from.gateway("c1"), to.gateway("c1"), filepath.Join(t.TempDir(), "export")
	full, changes := transfer.ImportOptions{Path: path}, transfer.ImportOptions{Path: path + ".2"}
	for range puts {
		from.put(map[string]string{"k": "v"})
	}
	report := must(source.Export(ctx, transfer.ExportOptions{Path: path}, meter))
	must(from.client.Delete(ctx, []byte("k")))
	must(source.Export(ctx, transfer.ExportOptions{Path: changes.Path, Since: path}, meter))
	must(target.Import(ctx, full, meter))
	wantError(t, "interrupted")(failing(target, "DELETE", 0).Import(ctx, changes, meter))

	to.put(map[string]string{"k": "v"})
	must(to.client.Delete(ctx, bookmarkKey(from, report.Scope)))
	must(target.Import(ctx, full, meter))
	if done := must(target.Import(ctx, changes, meter)); done.Deleted > 0 {
		t.Fatal("the key is deleted again")
	}
}

// After a waiver a gateway takes a condition on an old revision only once it has shown the value.
func TestImportReadsAValueAgainIfItMust(t *testing.T) {
	t.Parallel()
	from, to, key := start(t, 1), start(t, 1), []byte("k")
	must(from.client.Put(t.Context(), key, []byte("exported")))
	must(to.client.Put(t.Context(), key, []byte("present")))
	path, g := filepath.Join(t.TempDir(), "export"), to.gateway("c1")
	must(from.gateway("c1").Export(t.Context(), transfer.ExportOptions{Path: path}, new(transfer.Meter)))
	var shown atomic.Bool
	guarded := &transfer.Gateway{URL: g.URL, Patience: g.Patience, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == gateway.KeyPath+"k" && r.Method == http.MethodGet {
			shown.Store(true)
		} else if r.URL.Path == gateway.KeyPath+"k" && !shown.Load() {
			refusal := must(json.Marshal(gateway.Problem{Outcome: gateway.Refused, Reason: client.ErrReadAgain.Error()}))
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(bytes.NewReader(refusal))}, nil
		}
		return g.Transport.RoundTrip(r)
	})}
	must(guarded.Import(t.Context(), transfer.ImportOptions{Path: path, Overwrite: true}, new(transfer.Meter)))
	if got := must(to.client.Get(t.Context(), key)).Value; string(got) != "exported" {
		t.Fatalf("the key has %q", got)
	}
}
