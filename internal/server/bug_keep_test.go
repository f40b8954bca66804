package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

const keepPaid = "f2 pays f3 EUR 100"

// keepUnion runs every server of so many firms. theKey holds keepPaid, which is confirmed and under a root.
func keepUnion(t *testing.T, firms int, retention time.Duration) *union {
	u := bootUnionOf(t, firms, retention, firstSeeds, func(d *charter.Draft) {
		d.Limits.Absence, d.Limits.Grace = charter.Duration(absence), charter.Duration(24*time.Hour)
	})
	for _, id := range u.charter.Outside(0)[1:] {
		u.start(id, storage.NewMemory(), firstBoot)
	}
	u.put(theKey, keepPaid)
	u.writeMuch()
	u.confirm()
	return u
}

// keepDrain moves seat 2, and returns its leaver as soon as that knows.
func keepDrain(u *union) charter.ID {
	leaver := u.seats[2]
	u.amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(leaver).Name})
	u.await(promised, "the seat has moved", func() bool { return !u.nodes[leaver].byShard[0].seated })
	return leaver
}

// The rogue has kept one signature of each honest server's, from before that lost a disk. It shows one, withholds
// its join grant, and then shows the other.
func TestBugOldSignaturesInTurnMakeBothHonestServersEraseTheShard(t *testing.T) {
	knownbug.Open(t, "L7", "both honest servers have erased the shard")
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	var kept []chain.Authenticator
	for _, seat := range replica.Seat(0).Others() {
		u.cutOff(seat)
		u.losePower(seat, 7)
		u.run(patience)
		kept = append(kept, u.head(seat))
		u.intercept = nil
		u.loseDisk(seat, storage.NewMemory(), 8)
		u.run(2 * promised)
	}
	u.put(theKey, keepPaid)
	u.confirm()
	u.rogue(0)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && carries(f, replica.JoinGrant)
	})
	for _, signed := range kept {
		u.deliver(u.seats[0], signed.Stream.Server, &frame.Reminder{Authenticator: signed})
		u.run(4 * patience)
	}
	if u.view(1).Last == 0 && u.view(2).Last == 0 {
		t.Fatal("both honest servers have erased the shard")
	}
}

// A seat has moved for absence, and the honest stayer dies before the successor has a log.
// One invitation from the rogue must not cost the leaver its copy.
func TestBugOneInvitationErasesALeaversCopy(t *testing.T) {
	knownbug.Open(t, "L2", "the leaver has erased its copy, and no honest holder has one")
	t.Parallel()
	u := keepUnion(t, 5, longRetention)
	leaver, disk := u.seats[2], u.backup(2)
	u.switchOff(2)
	u.await(absence+promised, "the seat has moved", func() bool { return u.shard(0).roster.Number == 1 })
	u.switchOff(1)
	u.start(leaver, disk, 7)
	u.await(promised, "the leaver knows", func() bool { return !u.nodes[leaver].byShard[0].seated })
	u.deliver(u.rogue(0).signer.Member, leaver, &frame.Invite{Roster: 1, Seat: 2})
	if u.run(patience); u.nodes[leaver].byShard[0].replica.View().Last == 0 {
		t.Fatal("the leaver has erased its copy, and no honest holder has one")
	}
}

// The firms take many times retention to sign the waiver that names the leaver, which restarts meanwhile.
func TestBugLeaversCopyIsOfNoUseToALateWaiver(t *testing.T) {
	knownbug.Open(t, "L2", "refused, not the leader")
	t.Parallel()
	u := keepUnion(t, 5, shortRetention)
	leaver := keepDrain(u)
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.run(5 * shortRetention)
	u.start(leaver, u.nodes[leaver].Disk.(*storage.Memory).Crash(), 9)
	u.run(5 * shortRetention)
	u.amend(u.newest().Waiver(0, u.seats))
	u.expectValue(keepPaid)
}

// Two disks are lost. Their servers start on empty directories, with the charter that has the waiver.
func TestTwoEmptyDirectoriesStartUnderAWaiver(t *testing.T) {
	t.Parallel()
	u := keepUnion(t, 4, longRetention)
	u.switchOff(0)
	u.switchOff(1)
	u.charter = chartertest.Amended(u.newest(), u.newest().Waiver(0, u.seats))
	u.must(u.session.Learn(u.charter))
	u.start(u.seats[0], storage.NewMemory(), 7)
	u.start(u.seats[1], storage.NewMemory(), 8)
	u.run(promised)
	u.expectValue(keepPaid)
}

func TestRestoreTakesCopiesOfAShardThatHasMoved(t *testing.T) {
	t.Parallel()
	u := keepUnion(t, 5, longRetention)
	keepDrain(u)
	u.run(promised)
	roster := u.shard(0).roster
	var manifests []*backup.Manifest
	for _, id := range roster.Seats {
		manifests = append(manifests, &backup.Manifest{
			Union: u.charter.Union().String(), Server: u.charter.Member(id).Name, Time: time.Unix(1e9, 0),
			Shards: []backup.Shard{{Roster: roster.Number, Seats: roster.Seats}},
		})
	}
	_, err := backup.Restoring(u.node(0).charter(), manifests)
	u.must(err)
}
