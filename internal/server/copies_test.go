package server

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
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
func (r restoring) takeCopies(servers ...charter.ID) { r.describe(false, servers) }

// keepDisks is `ledgerwatch backup --keep-disk`, just before the servers stop.
func (r restoring) keepDisks(servers ...charter.ID) { r.describe(true, servers) }

func (r restoring) describe(kept bool, servers []charter.ID) {
	r.t.Helper()
	for _, id := range servers {
		n, asks := r.nodes[id], make(chan func(backup.Snapshot), 1)
		n.Backups = asks
		asks <- func(s backup.Snapshot) {
			defer s.View.Close()
			if kept {
				s.Shards = append(s.Shards, s.Unjoined...)
			}
			r.disks[id] = n.Disk.(*storage.Memory).Clone()
			r.manifests[id] = &backup.Manifest{
				Union: s.Charter.Union().String(), Server: s.Charter.Member(id).Name, Time: time.Unix(1e9, 0).Add(r.now), Shards: s.Shards,
			}
		}
		r.await(promised, "the copy is taken", func() bool { return len(asks) == 0 })
	}
}

// propose works out the restore from the manifests, and the newest charter that any member has.
func (r restoring) propose() (*charter.Charter, []charter.Change, error) {
	newest := r.newest()
	var manifests []*backup.Manifest
	for _, id := range r.charter.Servers() {
		if n := r.nodes[id]; n != nil && n.charter().Roster(0).Number > newest.Roster(0).Number {
			newest = n.charter()
		}
		if m := r.manifests[id]; m != nil {
			manifests = append(manifests, m)
		}
	}
	changes, err := backup.Restoring(newest, manifests)
	return newest, changes, err
}

// sign stops every server, and has the firms sign the restore.
func (r restoring) sign() {
	r.t.Helper()
	newest, changes, err := r.propose()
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

// A firm that has no seat in the shard sends a backup.json which says that it has, beside two servers that never had one.
func TestBugOneFirmsManifestMakesARestoreEmptyTheShard(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 6)
	r.takeCopies(r.charter.Servers()...)
	spares := [charter.Seats]charter.ID(r.charter.Outside(0))
	lie := r.manifests[spares[0]]
	lie.Time, lie.Shards = lie.Time.Add(time.Minute), []backup.Shard{{Seats: spares}}
	if _, _, err := r.propose(); err == nil || !strings.Contains(err.Error(), "the copy of "+lie.Server+" is false") {
		t.Fatalf("the false manifest gives %v", err)
	}
	delete(r.manifests, spares[0])
	r.restore()
	r.expectTruth()
}

func TestRestoreTakesCopiesOfAShardThatHasMoved(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 5)
	r.replace(charter.DrainServer, 2)
	r.takeCopies(r.seats[:]...)
	r.restore()
	r.expectTruth()
}

// Seats move after the copies are taken, and a write is confirmed that only the present holders have.
func TestBugRestoreErasesSoundDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		moved, sound []replica.Seat
		described    bool // the sound disks' firms send their manifests, as they should
		restarted    bool // after the others were lost, so that they cannot join
	}{
		"one seat has moved, and only its disk is sound":         {moved: []replica.Seat{2}, sound: []replica.Seat{2}, described: true},
		"one seat has moved, and nobody says that":               {moved: []replica.Seat{2}, sound: []replica.Seat{2}},
		"all three have, and all are sound":                      {moved: []replica.Seat{0, 1, 2}, sound: []replica.Seat{0, 1, 2}, described: true},
		"all three have, and nobody says that they are sound":    {moved: []replica.Seat{0, 1, 2}, sound: []replica.Seat{0, 1, 2}},
		"all three have, and one is sound":                       {moved: []replica.Seat{0, 1, 2}, sound: []replica.Seat{1}, described: true},
		"all three have, and one is sound but cannot join":       {moved: []replica.Seat{0, 1, 2}, sound: []replica.Seat{1}, described: true, restarted: true},
		"all three have, and two are sound but neither can join": {moved: []replica.Seat{0, 1, 2}, sound: []replica.Seat{1, 2}, described: true, restarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t, 7)
			r.takeCopies(r.seats[:]...)
			r.replace(charter.DrainServer, c.moved...)
			r.put(theKey, newer)
			r.confirm()
			present := r.seats
			for seat := range replica.Seat(charter.Seats) {
				if !slices.Contains(c.sound, seat) {
					r.switchOff(seat)
				}
			}
			for _, seat := range c.sound {
				if c.restarted {
					r.losePower(seat, 7)
				}
				if r.disks[present[seat]] = r.backup(seat); c.described {
					r.keepDisks(present[seat])
				}
			}
			r.restore()
			r.expectValue(newer)
			if c.described && len(c.sound) > 1 && r.seats != present {
				t.Errorf("the shard is taken from %v, and given to %v", present, r.seats)
			}
		})
	}
}

// A seat moves after the copies are taken. One holder then misses some writes, and is catching up when the other two lose their disks.
func TestRestoreKeepsTheDiskOfAHolderThatIsCatchingUp(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 5)
	r.takeCopies(r.seats[:2]...)
	r.replace(charter.DrainServer, 0)
	r.put(theKey, newer)
	r.confirm()
	late, disk := r.seats[2], r.stop(2)
	r.writeMuch()
	r.start(late, disk, 7)
	r.await(promised, "it is catching up", func() bool { v := r.view(2); return v.BelowFloor && !v.Waiting })
	r.cutOff(2)
	r.keepDisks(late)
	r.intercept = nil
	r.restore()
	r.expectValue(newer)
}

// Two seats move after the copies are taken, and then the three holders lose their disks.
// The servers that left have sound disks, which no longer have the shard.
func TestBugRestoreCountsOnCopiesThatSoundDisksReplace(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 6)
	leavers := [...]charter.ID{r.seats[0], r.seats[1]}
	r.takeCopies(leavers[:]...)
	r.replace(charter.DrainServer, 0, 1)
	sound := map[charter.ID]*storage.Memory{}
	for _, id := range leavers {
		r.await(10*promised, "the leaver has given up its log", func() bool { return r.nodes[id].byShard[0].empty() })
		r.run(time.Second)
		sound[id] = r.nodes[id].Disk.(*storage.Memory).Clone()
	}
	r.sign()
	for id, disk := range sound {
		_, err := NewNode(NodeConfig{
			Checker: chain.NewChecker(r.charter), Key: r.keys[id], Disk: disk, CacheBytes: 1 << 20, Host: r.host(id, 8), Logger: slog.New(slog.DiscardHandler),
		})
		if err == nil || !strings.Contains(err.Error(), "start from the copy") {
			t.Fatalf("a start from the sound disk gives %v", err)
		}
	}
	r.startAll()
	r.expectTruth()
}

// Other shards may need such a disk, so there must be a way to keep it.
func TestDiskThatARestoreRefusesStartsAfterAWaiver(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 5)
	leaver := r.seats[0]
	r.takeCopies(r.seats[:2]...)
	r.replace(charter.DrainServer, 0)
	r.await(10*promised, "the leaver has given up its log", func() bool { return r.nodes[leaver].byShard[0].empty() })
	r.run(time.Second)
	r.disks[leaver] = r.nodes[leaver].Disk.(*storage.Memory).Clone()
	r.sign()
	if !r.charter.CountsOn(0, leaver) {
		t.Fatal("the restore does not count on the leaver")
	}
	r.charter = chartertest.Amended(r.charter, r.charter.Waiver(0, r.seats))
	r.startAll()
	r.expectTruth()
}

// No two disks that are left held the shard at the same time.
func TestRestoreFromASoundDiskAndACopyOfAnEarlierRoster(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 6)
	r.takeCopies(r.seats[0])
	r.replace(charter.DrainServer, 0)
	r.put(theKey, newer)
	r.confirm()
	r.keepDisks(r.seats[0])
	r.restore()
	r.expectValue(newer)
}

// Long after a restore that counted on its copy, a server loses its disk, and is started with the founding charter.
func TestServerOnWhoseCopyARestoreCountedCanLoseItsDisk(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 5)
	founding, stayer := r.charter, r.seats[0]
	r.takeCopies(r.seats[:2]...)
	r.replace(charter.DrainServer, 2)
	r.restore()
	restored := r.charter
	r.charter = founding
	r.start(stayer, storage.NewMemory(), 11)
	r.charter = restored
	r.run(promised)
	r.expectHealth()
	r.expectTruth()
}

// A server that was started on a copy by mistake must not be able to call that its sound disk.
func TestDiskThatIsABackupIsNotDescribedAsSound(t *testing.T) {
	t.Parallel()
	r := newRestoring(t, 4, noMoves)
	id, disk := r.seats[0], r.markedCopy(0)
	r.switchOff(1)
	r.start(id, disk, 7)
	if r.keepDisks(id); len(r.manifests[id].Shards) > 0 {
		t.Fatalf("its manifest lists %v", r.manifests[id].Shards)
	}
}

// A restore from Monday's copies is made again from Tuesday's. The third holder starts on the disk that the first restore has filled,
// of which no manifest tells, or a false one.
func TestCopiesThatARestoreCountsOnGiveNoWayToALogThatLacksTheirWrites(t *testing.T) {
	t.Parallel()
	for name, tuesdayIsLost := range map[string]bool{"the first restore has lost a write": true, "it has lost none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t, 4, noMoves)
			r.takeCopies(r.seats[:2]...)
			mondays, mondaysDisks := maps.Clone(r.manifests), maps.Clone(r.disks)
			r.put(theKey, newer)
			r.confirm()
			r.takeCopies(r.seats[:2]...)
			tuesdays, tuesdaysDisks := r.manifests, r.disks
			if !tuesdayIsLost {
				mondays, mondaysDisks = tuesdays, map[charter.ID]*storage.Memory{}
				for id, disk := range tuesdaysDisks {
					mondaysDisks[id] = disk.Clone()
				}
			}
			r.manifests, r.disks = mondays, mondaysDisks
			r.restore()
			r.put("since", "the first restore")
			r.confirm()
			tuesdaysDisks[r.seats[2]] = r.backup(2)
			r.manifests, r.disks = tuesdays, tuesdaysDisks
			r.restore()
			if tuesdayIsLost {
				r.expectNoRead()
				r.amend(r.newest().Waiver(0, r.seats))
				r.expectNoRead()
				r.start(r.seats[2], storage.NewMemory(), 11)
				r.amend(r.newest().Waiver(0, r.seats))
			}
			r.expectValue(newer)
		})
	}
}
