package server

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// Rebuild makes an empty disk a server's, with some shards from archives. Like a backup, it has no incarnation, and so closes no epoch.
// It returns the shards that it had to leave out.
func Rebuild(d disk.Disk, a *archive.Archives, self charter.ID, shards []charter.Shard) (lacking []charter.Shard, err error) {
	checker := charter.NewChecker(a.Charter())
	s, err := store.Open(d, checker, 64<<20)
	if err != nil {
		return nil, err
	}
	if !a.Charter().AwaitsUpgrade() {
		s.Upgrade()
	}
	rows, err := openRows(d, checker, self)
	if err != nil {
		return nil, err
	}
	const commitBytes = 16 << 20
	commitFrom := func(pending int) error {
		if s.Err() != nil || d.Pending() < pending {
			return s.Err()
		}
		s.EndBatch()
		return disk.CommitAndSync(d)
	}
	for _, shard := range shards {
		switch f, err := a.Restore(shard, s.Copy(shard), func() error { return commitFrom(commitBytes) }); {
		case errors.Is(err, archive.ErrNoStart):
			lacking = append(lacking, shard)
		case err != nil:
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		default:
			row, err := member.RebuiltRow(a.Charter(), s.Copy(shard), f)
			if err != nil {
				return nil, fmt.Errorf("shard %d: %w", shard, err)
			}
			rows.keepShard(shard, row)
		}
	}
	return lacking, commitFrom(0)
}
