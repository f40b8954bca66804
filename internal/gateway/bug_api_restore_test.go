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
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// apiUnion returns a running union of one shard, with a server for each of so many firms.
func apiUnion(t *testing.T, firms int, rules ...charter.Rule) *union {
	u := apiStoppedUnion(t, firms, rules...)
	u.start(t, u.Servers()...)
	return u
}

func apiStoppedUnion(t *testing.T, firms int, rules ...charter.Rule) *union {
	c, _ := chartertest.New(firms, firms, firms, 1, func(d *charter.Draft) {
		d.Access = rules
		for i := range d.Servers {
			d.Servers[i].Address = labtest.Address(t)
		}
	})
	u := &union{Charter: c, stop: map[charter.ID]func(){}, dirs: map[charter.ID]string{}}
	for _, id := range c.Servers() {
		u.dirs[id] = labtest.FounderDir(t, c, id)
	}
	return u
}

// apiCopies backs up the shard's servers in turn, and returns each copy's manifest and directory.
func apiCopies(t *testing.T, u *union, servers ...charter.ID) ([]*backup.Manifest, map[charter.ID]string) {
	var manifests []*backup.Manifest
	dirs := map[charter.ID]string{}
	for _, id := range servers {
		dirs[id] = filepath.Join(t.TempDir(), "copy")
		manifests = append(manifests, must(backup.Take(t.Context(), u.dirs[id], dirs[id], 1<<30)))
	}
	return manifests, dirs
}

// apiRestore follows "Restoring" in docs/operate/changing.md. A server with no copy starts empty.
func apiRestore(t *testing.T, u *union, changes []charter.Change, copies map[charter.ID]string) {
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

// One firm edits the seats in its backup.json. The two honest copies are whole, and say who held the shard.
func TestBugOneFirmsManifestMakesARestoreLoseEveryRecord(t *testing.T) {
	t.Parallel()
	u := apiUnion(t, 5)
	d, seats := door{t, open(t, u.config(t, "c1"))}, u.Seats(0)
	d.want(200, "PUT", "/v1/kv/trade", "f2 pays f3", gateway.ConfirmHeader, "true")

	rogue := seats[2]
	manifests, copies := apiCopies(t, u, seats[0], seats[1], rogue)
	claimed := [charter.Seats]charter.ID{2: rogue}
	for _, id := range u.Servers() {
		if _, holds := u.SeatOf(0, id); !holds {
			claimed[0], claimed[1] = id, claimed[0]
		}
	}
	manifests[2].Shards[0].Seats = claimed
	delete(copies, rogue)

	changes, err := backup.Restoring(u.Charter, manifests)
	if err != nil {
		t.Logf("the false manifest is refused: %v", err)
		return
	}
	apiRestore(t, u, changes, copies)
	if got := (door{t, open(t, u.config(t, "c2"))}).send("GET", "/v1/kv/trade", nil); got.body != "f2 pays f3" {
		t.Fatalf("a write that was confirmed before every copy, and that two honest copies hold, is lost: %d %s", got.code, got.body)
	}
}

// apiSlowClock is the archive of a gateway whose clock is behind.
type apiSlowClock struct {
	gateway.Archive
	behind time.Duration
}

func (a apiSlowClock) Add(entries []gateway.KeptReceipt) error {
	for i := range entries {
		entries[i].Time = entries[i].Time.Add(-a.behind)
	}
	return a.Archive.Add(entries)
}

// apiLoseWrites has a gateway that keeps receipts write some keys after the copies were taken, restores
// the union from those copies, and returns the gateway's answer to `ledgerwatch missing`.
func apiLoseWrites(t *testing.T, u *union, behind time.Duration, keys ...string) (response, gateway.Missing) {
	cfg := u.config(t, "c1")
	kept := must(archive.Open(t.TempDir(), 30*24*time.Hour, cfg.Logger))
	t.Cleanup(func() { kept.Close() })
	cfg.Archive = apiSlowClock{kept, behind}
	d, seats := door{t, open(t, cfg)}, u.Seats(0)
	d.want(200, "PUT", "/v1/kv/before", "v", gateway.ConfirmHeader, "true")
	manifests, copies := apiCopies(t, u, seats[:]...)
	for _, key := range keys {
		d.want(200, "PUT", gateway.KeyPath+key, "v")
	}
	apiRestore(t, u, must(backup.Restoring(u.Charter, manifests)), copies)
	d.want(404, "GET", gateway.KeyPath+keys[0], "")
	eventually(t, "the gateway knows of the restore", func() bool { return d.status().Version == 1 })

	got, missing := d.send("GET", gateway.MissingPath, nil), gateway.Missing{}
	if got.code == 200 {
		must(0, json.Unmarshal([]byte(got.body), &missing))
	}
	return got, missing
}

func apiLists(missing gateway.Missing, key string) bool {
	for _, w := range missing.Writes {
		if string(w.Key) == key {
			return true
		}
	}
	return false
}

// Clocks need not agree, and `missing` is said not to rely on the time in a backup.json.
func TestBugMissingOverlooksLostWritesIfClocksDiffer(t *testing.T) {
	knownbug.Open(t, "W6", "an acknowledged write is gone, and the gateway says that none is")
	t.Parallel()
	for name, behind := range map[string]time.Duration{"the clocks agree": 0, "the gateway is three hours behind": 3 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got, missing := apiLoseWrites(t, apiUnion(t, 4), behind, "lost"); got.code == 200 && !apiLists(missing, "lost") {
				t.Fatalf("an acknowledged write is gone, and the gateway says that none is: %s", got.body)
			}
		})
	}
}

// One write to a key that the gateway may not read must not hide all its other lost writes.
func TestBugMissingFailsForAllKeysIfOneIsWriteOnly(t *testing.T) {
	knownbug.Open(t, "H11", "look for the writes: refused, with no effect: the charter's access rul")
	t.Parallel()
	u := apiUnion(t, 4, charter.Rule{Prefix: "inbox/", Read: []string{"f2"}, Write: []string{charter.Everyone}})
	if got, missing := apiLoseWrites(t, u, 0, "lost", "inbox/note"); !apiLists(missing, "lost") {
		t.Fatalf("the lost write of a key that the gateway may read is not listed: %d %s", got.code, got.body)
	}
}
