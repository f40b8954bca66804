package formattest

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/transfer"
)

// This is off by default, as an archive from today's code shows nothing about yesterday's. The package comment says when to give it.
// Nothing was measured, and it has no journal entry.
var storeAs = flag.String("store", "", "first run a union, and keep its folders in testdata under this name")

// In a stored union, each of so many keys is put twice. The first is then deleted.
const storedKeys = 24

func keyAt(i int) []byte          { return fmt.Appendf(nil, "trade/%d", i) }
func valueAt(i, round int) []byte { return fmt.Appendf(nil, "EUR %d.%d", i, round) }

func versionsAt(i int) int {
	if i == 0 {
		return 3
	}
	return 2
}

func members(c *charter.Charter) (names []string) {
	for _, id := range slices.Concat(c.Councillors(), c.Servers()) {
		names = append(names, c.Member(id).Name)
	}
	return names
}

var quiet = slog.New(slog.DiscardHandler)

func TestStoredUnionsOpen(t *testing.T) {
	if *storeAs != "" {
		storeStopped(t, filepath.Join("testdata", *storeAs+".zip"))
	}
	paths := must(filepath.Glob("testdata/*.zip"))
	if len(paths) == 0 {
		t.Fatal("no union is stored")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			u := unpack(t, path)
			revisions := u.keptRevisions()
			u.checkExport()
			u.restoreBackup()
			c := u.start(nil)
			u.upgrade(c)
			u.checkRecords(c, revisions)
		})
	}
}

// storeStopped runs a union, and writes an archive of its folders.
func storeStopped(t *testing.T, path string) {
	// The short retention brings checkpoints, so that some records are only in a trie and others only in a ledger.
	u := labtest.InProcess(t, 4, 4, 2, 2, func(d *charter.Draft) {
		d.Limits.Retention, d.Limits.History = charter.Duration(4*time.Second), charter.Duration(100*365*24*time.Hour)
	})
	dir, ctx := u.DataDir(""), labtest.Context(t)
	kept := must(archive.Open(filepath.Join(dir, "receipts"), time.Hour, quiet))
	g := must(gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key("c2"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Timeout: labtest.Patience, Archive: kept}))
	stop, url := labtest.Background(t, g.Run), "http://"+g.HTTPAddress()
	door := lab.Gateway{HTTP: g.HTTPAddress()}
	putAll := func(round int) {
		for i := range storedKeys {
			must(door.Call(ctx, http.MethodPut, "/v1/kv/"+string(keyAt(i)), valueAt(i, round)))
		}
	}
	putAll(1)
	reader := u.Client("c1")
	vouched := func(i int) *epoch.Vouch { return must(reader.Get(ctx, keyAt(i))).Signed().Vouches.Agreed() }
	var written [storedKeys]uint64
	for i := range written {
		written[i] = vouched(i).Point.Index
	}
	for i := range written {
		for vouched(i).Checkpoint.Index < written[i] {
			must(reader.Create(ctx, keyAt(i), nil)) // it conflicts, but moves the shard's clock
			must(0, lab.Sleep(ctx, 250*time.Millisecond))
		}
	}
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "1h"})
	putAll(2)
	must(door.Call(ctx, http.MethodDelete, "/v1/kv/"+string(keyAt(0)), nil))

	exporter := &transfer.Gateway{URL: url, Transport: http.DefaultTransport, Patience: labtest.Patience, Parallel: 1}
	must(0, exporter.Connect(ctx))
	must(exporter.Export(ctx, transfer.ExportOptions{Path: filepath.Join(dir, "export")}))
	must(backup.Take(ctx, u.DataDir(u.Charter.Member(u.Charter.Home(0)[0]).Name), filepath.Join(dir, "backup"), math.MaxInt32))
	stop()
	u.Stop(members(u.Charter)...)
	must(0, errors.Join(kept.Close(), os.Remove(filepath.Join(dir, "union.log")), os.WriteFile(filepath.Join(dir, "charter.json"), u.Charter.File(), 0o600)))
	writeArchive(dir, path)
}

func writeArchive(dir, path string) {
	file := must(os.Create(path))
	zipped := zip.NewWriter(file)
	must(0, errors.Join(zipped.AddFS(os.DirFS(dir)), zipped.Close(), file.Close()))
}

// keptRevisions verifies the gateway's receipts, and returns their revisions for each key, newest first.
func (u *stored) keptRevisions() (revisions [storedKeys][]uint64) {
	kept := must(archive.Open(u.path("receipts"), time.Hour, quiet))
	defer kept.Close()
	for i := range revisions {
		for _, r := range must(kept.Find(keyAt(i), math.MaxUint64, storedKeys)) {
			receipt := must(evidence.Decode(u.charter.Union(), r.Receipt)).(*evidence.Receipt)
			revisions[i] = append(revisions[i], must(receipt.Open(charter.NewChecker(u.charter))).Revision)
		}
		if len(revisions[i]) != versionsAt(i) {
			u.t.Fatalf("%s has receipts for %v", keyAt(i), revisions[i])
		}
	}
	return revisions
}

func (u *stored) checkExport() {
	r := must(export.Open(bytes.NewReader(must(os.ReadFile(u.path("export")))), u.charter))
	found := must(r.ReadAll(func([]byte, *export.Row, *evidence.History) error { return nil }))
	if found.Records != storedKeys-1 || found.Deleted != 1 || found.Versions != 2*storedKeys+1 {
		u.t.Errorf("the export has %s", found)
	}
}

// restoreBackup puts the backup in place of its server's folder.
func (u *stored) restoreBackup() {
	m := must(backup.ReadManifest(u.path("backup")))
	must(0, m.CheckCopy(u.path("backup")))
	if c, bases, err := backup.Bases(u.charter.At(0), []*backup.Manifest{m}); err != nil || c.Hash() != u.charter.Hash() || bases[0].Index == 0 {
		u.t.Fatalf("the backup gives the bases %+v: %v", bases, err)
	}
	must(0, errors.Join(os.RemoveAll(u.path(m.Server)), os.Rename(u.path("backup"), u.path(m.Server))))
}

// checkRecords demands of each key the value that was written last, and just the versions for which the gateway has receipts.
func (u *stored) checkRecords(c *client.Client, revisions [storedKeys][]uint64) {
	ctx := labtest.Context(u.t)
	for i, want := range revisions {
		r := must(c.Get(ctx, keyAt(i)))
		if r.Found != (i != 0) || r.Found && (r.Revision != want[0] || !slices.Equal(r.Value, valueAt(i, 2))) {
			u.t.Errorf("%s reads as %+v", keyAt(i), r)
		}
		var got []uint64
		for _, v := range must(c.History(ctx, keyAt(i), client.HistoryOptions{})).Versions {
			got = append(got, v.Revision)
		}
		if !slices.Equal(got, want) {
			u.t.Errorf("%s has the versions %v, and had %v", keyAt(i), got, want)
		}
		if next := must(c.CompareAndSwap(ctx, keyAt(i), r.Revision, nil)); next.Conflict || next.Index <= want[0] {
			u.t.Errorf("a new write of %s gives %+v", keyAt(i), next)
		}
	}
}
