package server

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/program/programtest"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// storedUnion returns a union whose disks have something of every kind.
func storedUnion(t *testing.T) *union {
	u := newUnion(t, shortRetention)
	u.writeMuch()
	u.put("other 1", "replaced")
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	u.losePower(2, 2)
	u.closeSegments(2)
	u.run(promised + shortRetention)
	u.put("last", "v")
	u.step()
	return u
}

func eachRow(u *union, disk storage.Reader, visit func(key, value []byte)) {
	u.must(disk.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool { visit(key, value); return true }))
}

// An earlier program must find no row that it does not know, until the union has switched its rules.
func TestKindsOfRowChangeOnlyWithTheRules(t *testing.T) {
	t.Parallel()
	u, kinds := storedUnion(t), map[byte]bool{}
	for _, n := range u.nodes {
		eachRow(u, n.Disk, func(key, _ []byte) { kinds[key[0]] = true })
	}
	programtest.Pin(t, "rows", charter.FirstRules, slices.Sorted(maps.Keys(kinds)))
}

// These are real data directories, as the first release wrote them.
const keptDisks = "testdata/disks-of-rules-10.zip"

func TestDisksOfTheFirstRulesStillServe(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile(keptDisks)
	if errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("%s is written afresh: %v", keptDisks, os.WriteFile(keptDisks, zipDisks(storedUnion(t)), 0o644))
	}
	programtest.Pin(t, "disks", charter.FirstRules, file)
	u, dir := bootUnion(t, shortRetention, firstSeeds), t.TempDir()
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	u.must(errors.Join(err, os.CopyFS(dir, archive)))
	for seat, id := range u.seats {
		disk, err := storage.OpenDisk(filepath.Join(dir, fmt.Sprint(seat)), storage.Options{})
		u.must(err)
		t.Cleanup(func() { u.must(disk.Close()) })
		u.start(id, disk, 3)
	}
	u.start(u.outside(), storage.NewMemory(), 3)
	u.startClient(3)
	u.expectHealth()
	for seat := range replica.NoSeat {
		if line := u.shard(seat).replica.Line(); line.Start != 1 {
			t.Errorf("seat %d has given up its log", seat)
		}
	}
}

func zipDisks(u *union) []byte {
	dir := u.t.TempDir()
	for seat := range replica.NoSeat {
		disk, err := storage.OpenDisk(filepath.Join(dir, fmt.Sprint(seat)), storage.Options{FileBytes: 1 << 20})
		u.must(err)
		eachRow(u, u.node(seat).Disk, disk.Set)
		synced, err := disk.Commit()
		u.must(err)
		u.must(errors.Join(synced(), disk.Close()))
	}
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	u.must(errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close()))
	return file.Bytes()
}
