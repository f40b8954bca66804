package server

import (
	"context"
	"fmt"

	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// serveBackups answers requests for a copy of the disk, from its own goroutine, until stop is called.
// The Node is to answer what comes on the channel.
func serveBackups(cfg *Config) (wanted <-chan func(backup.Snapshot), stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	asks, snapshots, stopped := make(chan func(backup.Snapshot)), make(chan backup.Snapshot, 1), make(chan struct{})
	take := func() (snapshot backup.Snapshot, ok bool) {
		select {
		case asks <- func(s backup.Snapshot) { snapshots <- s }:
			return <-snapshots, true
		case <-ctx.Done():
			return snapshot, false
		}
	}
	go func() {
		defer close(stopped)
		backup.Serve(ctx, cfg.Dir, cfg.Charter.Owner(cfg.Key).Name, take, cfg.Logger)
	}()
	return asks, func() { cancel(); <-stopped }
}

// giveSnapshot is called just after a commit, when the disk has all that the replicas have.
func (n *Node) giveSnapshot() {
	select {
	case give := <-n.Backups:
		snapshot := backup.Snapshot{View: n.Disk.View(), Charter: n.charter(), Key: n.Key}
		for _, s := range n.shards {
			v := s.replica.View()
			entry := backup.Shard{Shard: s.id, Roster: s.roster.Number, Seats: s.roster.Seats, Leaderless: v.Lead == replica.NoSeat}
			last, tookPart := n.charter().LastHeld(s.id, n.signer.Member, s.replica.CommittedUnder())
			switch lacksRecords := s.empty() || v.Outside || v.Lost || s.shownOld(); {
			case !s.seated:
				if tookPart && !s.empty() {
					snapshot.Shards = append(snapshot.Shards, backup.Shard{Shard: s.id, Roster: last.Number, Seats: last.Seats, Leaderless: true})
				}
			case lacksRecords:
			case v.BelowFloor: // it still has all that it had before it fell behind, which no backup may have
				if tookPart {
					snapshot.Unjoined = append(snapshot.Unjoined, backup.Shard{Shard: s.id, Roster: last.Number, Seats: last.Seats, Behind: true})
				}
			case v.Waiting:
				snapshot.Unjoined = append(snapshot.Unjoined, entry)
			default:
				snapshot.Shards = append(snapshot.Shards, entry)
			}
		}
		give(snapshot)
	default:
	}
}

// checkRestoredFrom refuses a disk from before a restore that lacks a log on which that counts. The server has left
// the shard since its copy was taken, and has kept its sound disk. The shard would go on without that copy.
//
// It is for a start only. A server that hears of a restore while it runs may just have lost its disk, years later.
func (s *shard) checkRestoredFrom() error {
	c := s.n.charter()
	if later := s.n.LeftOut; later != nil && later.Version() > c.Version() {
		c = later
	}
	roster := c.Roster(s.id)
	isNews := roster.Number == roster.Waiver()<<32 && s.replica.Edition().Roster.Number < roster.Number
	if isNews && c.CountsOn(s.id, s.n.signer.Member) && s.log.Head.Position > 0 && !s.hasCopy() {
		return fmt.Errorf("amendment %d restores shard %d from this server's copy, and this disk has given that shard up. "+
			"If the firms have abandoned that restore, start with a charter that lacks it. Otherwise "+
			"move the data directory aside and keep it, and start from the copy whose %s you sent. If this disk may have the only later writes of other shards, "+
			"or there is no such copy, leave it in place: have the firms sign `waive-grant` for this shard, which then goes on without that copy, and start with that charter", roster.Waiver(), s.id, backup.ManifestFile)
	}
	return nil
}

// What `ledgerwatch backup` has made is known to be old, even if no peer is left that could show it. So it is
// marked, and a replica that starts on it neither joins nor lets others join. That ends when it gives the
// log up to be refilled, or when the firms accept it by a waiver that the copy does not know.

// A backupMark says that a replica's log is from a backup.
type backupMark struct {
	present bool
	waiver  uint64 // the last that the copy knows
}

// isUnvouchedBackup reports whether the replica's log is from a backup that nothing has vouched for yet.
func (s *shard) isUnvouchedBackup() bool { return s.backup.present }

// loadBackupMark is called when the log is recovered, and before it learns a newer charter.
func (s *shard) loadBackupMark() error {
	row, err := s.n.Disk.Get(storage.Row(storage.RowBackup, s.id))
	s.backup = backupMark{present: row != nil, waiver: s.replica.Edition().Roster.Waiver()}
	return err
}

// spendBackupMark deletes the mark if an input gives up the log, or comes after a later waiver.
func (s *shard) spendBackupMark(in *replica.Input) {
	if gaveUp := in.Kind == replica.KindOpen && in.Blank(); gaveUp || s.roster.Waiver() > s.backup.waiver {
		s.dropBackupMark()
	}
}

// dropIdleBackupMark deletes the mark of a log that has neither a seat nor records. That server is like one that has never held the shard.
// With the mark it would take its next seat as one that has lost data, and wait for an arbiter that may be the dead leaver.
func (s *shard) dropIdleBackupMark() {
	if s.backup.present && !s.seated && !s.hasCopy() {
		s.dropBackupMark()
	}
}

func (s *shard) dropBackupMark() {
	s.backup = backupMark{}
	s.n.Disk.Delete(storage.Row(storage.RowBackup, s.id))
}
