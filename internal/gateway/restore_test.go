package gateway_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
)

// takeCopies backs up the shard's servers in turn, and returns each copy's manifest and directory.
func takeCopies(t *testing.T, u *union, servers ...charter.ID) ([]*backup.Manifest, map[charter.ID]string) {
	var manifests []*backup.Manifest
	dirs := map[charter.ID]string{}
	for _, id := range servers {
		dirs[id] = filepath.Join(t.TempDir(), "copy")
		manifests = append(manifests, must(backup.Take(t.Context(), u.dirs[id], dirs[id], 1<<30)))
	}
	return manifests, dirs
}

// restoreFrom follows "Restoring" in docs/operate/changing.md. A server with no copy starts empty.
func restoreFrom(t *testing.T, u *union, changes []charter.Change, copies map[charter.ID]string) {
	for _, id := range u.Servers() {
		u.stop[id]()
	}
	for _, id := range u.Servers() {
		must(0, os.RemoveAll(u.dirs[id]))
		if u.dirs[id] = copies[id]; copies[id] == "" {
			u.dirs[id] = t.TempDir()
		}
	}
	u.Charter = chartertest.Amended(u.Charter, changes...)
	u.start(t, u.Servers()...)
}

// slowArchive is the archive of a gateway whose clock is behind.
type slowArchive struct {
	gateway.Archive
	behind time.Duration
}

func (a slowArchive) Add(entries []archive.Receipt) error {
	for i := range entries {
		entries[i].Time = entries[i].Time.Add(-a.behind)
	}
	return a.Archive.Add(entries)
}

// loseWrites has a gateway that keeps receipts write some keys after the copies were taken, restores
// the union from those copies, and returns the gateway's answer to `ledgerwatch missing`.
func loseWrites(t *testing.T, u *union, behind time.Duration, keys ...string) (response, gateway.Missing) {
	u.start(t, u.Servers()...)
	cfg := u.config(t, "c1")
	kept := must(archive.Open(t.TempDir(), 30*24*time.Hour, cfg.Logger))
	t.Cleanup(func() { kept.Close() })
	cfg.Archive = slowArchive{kept, behind}
	d, seats := door{t, open(t, cfg)}, u.Seats(0)
	d.want(200, "PUT", "/v1/kv/before", "v", gateway.ConfirmHeader, "true")
	manifests, copies := takeCopies(t, u, seats[:]...)
	for _, key := range keys {
		d.want(200, "PUT", gateway.KeyPath+key, "v")
	}
	restoreFrom(t, u, must(backup.Restoring(u.Charter, manifests)), copies)
	d.want(404, "GET", gateway.KeyPath+keys[0], "")
	eventually(t, "the gateway knows of the restore", func() bool { return d.status().Version == 1 })

	got, missing := d.send("GET", gateway.MissingPath, nil), gateway.Missing{}
	if got.code == 200 {
		must(0, json.Unmarshal([]byte(got.body), &missing))
	}
	return got, missing
}

func lists(missing gateway.Missing, key string, unsure bool) bool {
	for _, w := range missing.Writes {
		if string(w.Key) == key && w.Unsure == unsure {
			return true
		}
	}
	return false
}

// Clocks need not agree, and `missing` is said not to rely on the time in a backup.json.
func TestBugMissingOverlooksLostWritesIfClocksDiffer(t *testing.T) {
	t.Parallel()
	for name, behind := range map[string]time.Duration{"the clocks agree": 0, "the gateway is three hours behind": 3 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got, missing := loseWrites(t, newUnion(t, 1), behind, "lost"); !lists(missing, "lost", false) {
				t.Fatalf("an acknowledged write is gone, and the gateway says that none is: %s", got.body)
			}
		})
	}
}

// One write to a key that the gateway may not read must not hide all its other lost writes.
func TestBugMissingFailsForAllKeysIfOneIsWriteOnly(t *testing.T) {
	t.Parallel()
	u := newUnionOf(t, 4, 2, 1, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "inbox/", Read: []string{"f2"}, Write: []string{charter.Everyone}}}
	})
	if got, missing := loseWrites(t, u, 0, "lost", "inbox/note"); !lists(missing, "lost", false) || !lists(missing, "inbox/note", true) {
		t.Fatalf("the lost writes are not listed, with that of the key which the gateway may not read as unsure: %d %s", got.code, got.body)
	}
}
