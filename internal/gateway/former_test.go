package gateway_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// dropVersion deletes a version of shard 0 from a stopped server's disk.
func dropVersion(dir string, revision uint64) {
	disk := must(storage.OpenDisk(dir, storage.Options{}))
	disk.Delete(binary.BigEndian.AppendUint64(storage.Row('w', 0), revision))
	must(0, errors.Join(must(disk.Commit())(), disk.Close()))
}

// A waiver gives a seat to a server that never starts, so the one that has left keeps its copy. The other two have lost a version.
func TestHistoryHasAVersionThatOnlyAFormerHolderKeeps(t *testing.T) {
	t.Parallel()
	u := newUnion(t, 1)
	seats, key := u.Seats(0), []byte("k")
	u.start(t, seats[:]...)
	c := must(client.Open(client.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Logger: logger(t, "c1")}))
	defer c.Close()
	eventually(t, "the shard serves", func() bool { _, err := c.Get(t.Context(), key); return err == nil })
	first := must(c.Put(t.Context(), key, []byte("first")))
	must(0, c.ConfirmResults(t.Context(), must(c.Put(t.Context(), key, []byte("second")))))
	newest := must(c.Do(t.Context(), client.Op{Kind: client.Get, Key: key, Heads: true})).Heads.OfKey
	for i := range 2 * replica.RootEvery { // or a restart would make the versions again
		must(c.Put(t.Context(), fmt.Append(nil, i), nil))
	}
	for _, id := range seats[:2] {
		u.stop[id]()
		dropVersion(u.dirs[id], first.Index)
		u.start(t, id)
	}
	seats[2] = u.Outside(0)[0]
	must(0, c.Learn(chartertest.Amended(u.Charter, u.Waiver(0, seats))))
	eventually(t, "the client finds both versions", func() bool {
		versions, _ := c.Versions(t.Context(), 0, newest, replica.AlongKey, 0, 10)
		return len(versions) == 2
	})

	watching := must(client.Open(client.Config{Charter: c.Charter(), Key: chartertest.Key("c2"), Watch: true, Logger: logger(t, "c2")}))
	defer watching.Close()
	eventually(t, "an export finds the first", func() bool {
		link := must(c.Versions(t.Context(), 0, newest, replica.AlongKey, 0, 1))[0].OfKey
		page, err := watching.Page(t.Context(), 0, &export.Ask{Part: export.Earlier, Links: []replica.Link{link}})
		return err == nil && len(page) > len(new(export.Page).Append(nil))
	})
}
