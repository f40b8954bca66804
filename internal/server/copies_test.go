package server

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Restores that `ledgerwatch charter amend` works out from the manifests of copies.

// A restoring is a union whose servers all run, with the copies that have been taken of them.
type restoring struct {
	*union
	manifests map[charter.ID]*backup.Manifest
	disks     map[charter.ID]*storage.Memory // from which servers are to start
}

// newRestoring returns a union of so many firms in which a write of the truth is confirmed, and under a root.
func newRestoring(t *testing.T, firms int, edits ...func(*charter.Draft)) restoring {
	u := bootUnionOf(t, firms, longRetention, firstSeeds, edits...)
	for _, id := range u.charter.Outside(0)[1:] {
		u.start(id, storage.NewMemory(), firstBoot)
	}
	u.put(theKey, truth)
	u.writeMuch()
	u.confirm()
	return restoring{u, map[charter.ID]*backup.Manifest{}, map[charter.ID]*storage.Memory{}}
}

// takeCopies has running servers give copies of their disks.
func (r restoring) takeCopies(servers ...charter.ID) {
	r.t.Helper()
	for _, id := range servers {
		n, asks := r.nodes[id], make(chan func(backup.Snapshot), 1)
		n.Backups = asks
		asks <- func(s backup.Snapshot) {
			defer s.View.Close()
			r.disks[id] = n.Disk.(*storage.Memory).Clone()
			r.manifests[id] = &backup.Manifest{
				Union: s.Charter.Union().String(), Server: s.Charter.Member(id).Name, Time: time.Unix(1e9, 0).Add(r.now), Shards: s.Shards,
			}
		}
		r.await(promised, "the copy is taken", func() bool { return len(asks) == 0 })
	}
}

// sign stops every server, and has the firms sign the restore that the manifests lead to.
func (r restoring) sign() {
	r.t.Helper()
	newest := r.newest()
	for _, id := range r.charter.Servers() {
		if n := r.nodes[id]; n != nil && n.charter().Roster(0).Number > newest.Roster(0).Number {
			newest = n.charter()
		}
	}
	var manifests []*backup.Manifest
	for _, id := range r.charter.Servers() {
		if m := r.manifests[id]; m != nil {
			manifests = append(manifests, m)
		}
	}
	changes, err := backup.Restoring(newest, manifests)
	r.must(err)
	clear(r.nodes)
	r.charter = chartertest.Amended(newest, changes...)
	r.seats = r.charter.Seats(0)
}

// startAll starts each server from its copy, or else on an empty disk.
func (r restoring) startAll() {
	for _, id := range r.charter.Servers() {
		r.start(id, cmp.Or(r.disks[id], storage.NewMemory()), 9)
	}
	r.startClient(9)
	r.run(promised)
}

func (r restoring) restore() {
	r.t.Helper()
	r.sign()
	r.startAll()
}

// replace drains or evicts the holders of some seats, and waits until their successors have caught up.
func (r restoring) replace(how charter.Kind, seats ...replica.Seat) {
	r.t.Helper()
	for _, seat := range seats {
		leaver, stayer := r.seats[seat], r.node(seat.Others()[0])
		r.amend(charter.Change{Kind: how, Name: r.charter.Member(leaver).Name})
		r.await(10*promised, "the seat has moved", func() bool {
			roster := stayer.charter().Roster(0)
			r.seats = roster.Seats
			return r.seats[seat] != leaver && !slices.ContainsFunc(r.seats[:], func(id charter.ID) bool {
				return r.nodes[id].charter().Roster(0) != roster || r.nodes[id].Status(0).Recovering > 0
			})
		})
	}
}

// Two disks are lost, and after a waiver the shard goes on from the third, which is in an earlier term than those had reached.
// A later restore has two recent copies, and one from before the waiver.
func TestBugRestoreLosesWritesFromBeforeItsCopies(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 4, noMoves)
	r.cutOff(2)
	for range 8 {
		r.reelect(r.shard(r.view(1).Lead))
		r.run(time.Second)
	}
	r.put("lost with the two disks", "v")
	r.takeCopies(r.seats[0])
	r.start(r.seats[0], storage.NewMemory(), 7)
	r.start(r.seats[1], storage.NewMemory(), 8)
	r.intercept = nil
	r.amend(r.newest().Waiver(0, r.seats))
	r.awaitVerdicts()
	r.put(theKey, newer)
	r.confirm()
	r.run(promised)
	r.takeCopies(r.seats[1:]...)
	r.restore()
	r.expectValue(newer)
}

// A server is evicted after the copies are taken. The other two copies have every record.
func TestBugRestoreIsImpossibleAfterAnEviction(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 5)
	r.takeCopies(r.seats[1:]...)
	r.switchOff(0)
	r.replace(charter.EvictServer, 0)
	r.restore()
	r.expectTruth()
}
