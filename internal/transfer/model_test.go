package transfer_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/replica"
)

// The model test runs the real importer against a union in memory. It judges by who truly made each version, which no import can see:
//
//  1. An import replaces no user's write, unless an import of that key with Overwrite has begun since.
//  2. Imports write a key's records in their order, and each once, counting from the last such import.
//  3. An import that reports no key as left alone has left every key as in its export.
//  4. If only imports write the keys, and no shard is restored, they all end as in the exported union.
//
// The first has one exception. A user may send, through an importer's own client, the very request that its unfinished import was about to send.
//
// A seed always makes the same run. Among many seeds, some may show the open bug W152.

var (
	modelSource = flag.Uint64("model-source", 0, "the seed of the exported union's writes, in the model test")
	modelSeeds  = flag.Uint64("model-seeds", 16, "how many runs the model test makes")

	modelKeys     = []string{"aa1", "aa2", "aa3", "ab1", "ab2", "b1"}
	modelPrefixes = []string{"", "a", "aa"}
	modelValues   = []string{"", "x", "y", "z"} // the empty one is a delete
	modelClients  = []string{"c1", "colleague", "c2"}
)

// A modelRecord is a key's newest version in an export.
type modelRecord struct {
	number int // of all the writes in the exported union
	value  string
}

type modelExport struct {
	path    string
	records map[string]modelRecord
}

// exportOverlapping writes the keys at random, and returns a series of exports for each prefix, and the keys' last records.
func exportOverlapping(t *testing.T, random *rand.Rand) (all [][]modelExport, last map[string]modelRecord) {
	const rounds = 6
	from := start(t, 1)
	source, writes := from.gateway("c1"), 0
	all, last = make([][]modelExport, len(modelPrefixes)), map[string]modelRecord{}
	exportedUpTo := make([]int, len(modelPrefixes))
	for round := range rounds {
		for _, key := range modelKeys {
			if value := pick(random, modelValues); random.IntN(4) > 0 && value+last[key].value != "" {
				from.set(key, value)
				writes++
				last[key] = modelRecord{writes, value}
			}
		}
		for i, prefix := range modelPrefixes {
			if i > 0 && round < rounds-1 && random.IntN(3) == 0 {
				continue
			}
			o, records := transfer.ExportOptions{Path: filepath.Join(t.TempDir(), "export"), Prefix: []byte(prefix)}, maps.Clone(last)
			if len(all[i]) > 0 {
				o.Since = all[i][len(all[i])-1].path
			}
			must(source.Export(t.Context(), o, new(transfer.Meter)))
			maps.DeleteFunc(records, func(key string, r modelRecord) bool {
				return !strings.HasPrefix(key, prefix) || r.number <= exportedUpTo[i]
			})
			all[i], exportedUpTo[i] = append(all[i], modelExport{o.Path, records}), writes
		}
	}
	return all, last
}

func pick[T any](random *rand.Rand, of []T) T { return of[random.IntN(len(of))] }

// A sending is a value that a client may give a key.
type sending struct{ client, key, value string }

type model struct {
	*memoryUnion
	t      *testing.T
	random *rand.Rand
	series [][]modelExport
	next   []int // the export of each series that is due
	calm   bool  // no user writes, and no shard is restored
	events int   // counts all but the calls of a running import
	late   []func()
	copies [][]uint64 // the shards' revisions at earlier moments

	imported   map[*memoryVersion]int // the number of the record, or 0 for the exception
	released   map[*memoryVersion]bool
	unfinished map[sending]bool
}

// judge holds an import's write to the first two rules.
func (m *model) judge(made *memoryVersion, e modelExport) {
	if made == nil || export.IsReserved(made.Write.Key) {
		return
	}
	key := string(made.Write.Key)
	r, versions := e.records[key], m.keys[key]
	m.t.Logf("  an import writes record %d, %s=%q", r.number, key, made.value)
	if m.imported[made] = r.number; r.number == 0 || r.value != string(made.value) {
		m.t.Errorf("the export has no such record of %q", key)
	}
	for _, v := range slices.Backward(versions[:len(versions)-1]) {
		if number, imported := m.imported[v]; m.released[v] {
			return
		} else if !imported {
			m.t.Errorf("a user's write of %q is undone", key)
			return
		} else if number >= r.number {
			m.t.Errorf("record %d of %q is written after record %d", r.number, key, number)
			return
		}
	}
}

func (m *model) userWrites() {
	s := sending{pick(m.random, modelClients), pick(m.random, modelKeys), pick(m.random, append(modelValues, "the user's"))}
	q, last := m.request(s.client, s.key, []byte(s.value)), m.newest(s.key)
	if q.If = m.random.IntN(2) == 0; q.If && last.Write.Op == replica.Put {
		q.Expect = last.Revision
	}
	m.t.Logf("a user writes %v, on the condition %t", s, q.If)
	_, afterImport := m.imported[last]
	if made := m.apply(q, []byte(s.value)); made != nil && q.Expect != 0 && m.unfinished[s] && (afterImport || m.released[last]) {
		m.imported[made] = 0
	}
}

// deleteNotes deletes some of the records that imports keep for themselves.
func (m *model) deleteNotes(prefix string) {
	m.t.Logf("records under %s are deleted", prefix)
	for _, key := range slices.Sorted(maps.Keys(m.keys)) {
		if strings.HasPrefix(key, prefix) && m.random.IntN(2) == 0 {
			m.apply(m.request("c1", key, nil), nil)
		}
	}
}

// restoreUnevenly takes some shards back, each to another moment.
func (m *model) restoreUnevenly() {
	revisions := slices.Clone(m.revisions)
	for shard := range revisions {
		if m.random.IntN(2) == 0 {
			revisions[shard] = min(revisions[shard], pick(m.random, m.copies)[shard])
		}
	}
	m.t.Logf("a restore from %v to %v", m.revisions, revisions)
	m.restore(revisions)
	clear(m.next)
}

// event does something at random, between two imports or between two calls of one.
func (m *model) event(nested bool) {
	m.events++
	switch n := m.random.IntN(24); {
	case n < 2:
		m.deleteNotes(export.HistoryPrefix)
	case n < 5 && len(m.late) > 0:
		m.late[0]()
		m.late = m.late[1:]
	case n < 5 || n > 12 || m.calm:
		series := m.random.IntN(len(m.series))
		m.importNext(series, !m.calm && m.random.IntN(20) == 0, !nested)
	case n < 10:
		m.userWrites()
	case n == 10:
		m.deleteNotes(export.ReservedPrefix)
		clear(m.next)
	case n == 11:
		m.restoreUnevenly()
	default:
		m.next[m.random.IntN(len(m.next))] = 0
	}
}

// gatewayFor returns a gateway for one run of an import. If it is troubled, any call may be its last, and anything may happen before each.
func (m *model) gatewayFor(client string, e modelExport, overwrite, troubled bool) *transfer.Gateway {
	lastCall := -1
	if troubled && m.random.IntN(2) == 0 {
		lastCall = m.random.IntN(12 + 6*len(e.records))
	}
	serve := func(r *http.Request) *http.Response {
		answer, made := m.serve(client, r)
		m.judge(made, e)
		m.copies = append(m.copies, slices.Clone(m.revisions))
		return answer
	}
	return &transfer.Gateway{URL: "http://memory", Patience: time.Minute, Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if troubled && m.random.IntN(40) == 0 {
			m.event(true)
		}
		for key := range e.records {
			m.released[m.newest(key)] = m.released[m.newest(key)] || overwrite
		}
		overwrite = overwrite && r.Method == http.MethodGet // it has begun with its first write
		if lastCall--; lastCall != -1 {
			return serve(r), nil
		}
		r.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
		switch send := func() { serve(r).Body.Close() }; m.random.IntN(3) {
		case 0:
			send()
		case 1:
			m.late = append(m.late, send)
		}
		return answering(http.StatusBadRequest, `{"outcome": "invalid", "error": "interrupted"}`)
	})}
}

func (m *model) importNext(series int, overwrite, troubled bool) {
	number, client, events := min(m.next[series], len(m.series[series])-1), pick(m.random, modelClients), m.events
	e, sendings := m.series[series][number], map[sending]bool{}
	for key, r := range e.records {
		sendings[sending{client, key, r.value}] = true
	}
	unfinished := maps.Clone(m.unfinished)
	maps.Copy(m.unfinished, sendings)
	m.t.Logf("%s imports export %d of series %d, with overwrite %t", client, number, series, overwrite)
	done, err := m.gatewayFor(client, e, overwrite, troubled).Import(m.t.Context(), transfer.ImportOptions{Path: e.path, Overwrite: overwrite}, new(transfer.Meter))
	if err != nil {
		m.t.Log("  ", err)
		switch says := func(text string) bool { return strings.Contains(err.Error(), text) }; {
		case says("interrupted\n") || m.events != events:
		case says("Nothing was written"): // it is out of order
			m.next[series] = (number + 1) % len(m.series[series])
		default:
			m.t.Error("the import fails for no reason")
		}
		return
	}
	if m.next[series] = number + 1; m.events != events || done.Already {
		return
	}
	m.unfinished = unfinished
	if done.Kept == 0 {
		m.expectHeld(e.records)
	}
}

func (m *model) expectHeld(records map[string]modelRecord) {
	for key, r := range records {
		if held := string(m.newest(key).value); held != r.value {
			m.t.Errorf("%q holds %q, and not %q", key, held, r.value)
		}
	}
}

func (m *model) run(last map[string]modelRecord) {
	for step := 0; step < 40 && !m.t.Failed(); step++ {
		m.event(false)
	}
	if !m.calm {
		return
	}
	for series, exports := range m.series {
		for range 2 * len(exports) {
			m.importNext(series, false, false)
		}
	}
	m.expectHeld(last)
}

func TestImportsReplaceOnlyTheirOwnOlderWrites(t *testing.T) {
	t.Parallel()
	series, last := exportOverlapping(t, rand.New(rand.NewPCG(*modelSource, 0)))
	c, _ := chartertest.New(4, 4, 2, 3)
	c = chartertest.Amended(c, charter.Change{Kind: charter.AddClient, Name: "colleague", Firm: "f1", Key: chartertest.Key("colleague").Public().String()})
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			(&model{
				memoryUnion: newMemoryUnion(c), t: t, random: rand.New(rand.NewPCG(*modelSource, seed+1)),
				series: series, next: make([]int, len(series)), calm: seed%4 == 0, copies: [][]uint64{make([]uint64, c.Shards())},
				imported: map[*memoryVersion]int{}, released: map[*memoryVersion]bool{}, unfinished: map[sending]bool{},
			}).run(last)
		})
	}
}
