package server

import (
	"bytes"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/storage"
)

// A restore has nobody to be published to, so servers take it from their files. But its signatures never lapse, and the firms may have
// abandoned it. So a server takes an unpublished one only on a disk that is prepared for a restore, or that has gone by this one before.
// Any other server learns it from those. Every restore is worked out from at least two prepared disks, which are of two kinds:
//
//   - a backup, until its logs have been accepted or given up;
//   - a disk that `ledgerwatch backup --keep-disk` has described since its server last started.

var restoreRow = []byte{storage.RowRestore}

// restoreID tells a charter's last restore from any other, even one of the same number. It is nil if there has been none.
func restoreID(c *charter.Charter) []byte {
	if c.RestoredAt() == 0 {
		return nil
	}
	hash := c.At(c.RestoredAt()).Hash()
	return hash[:]
}

// noteRestore is called with each newer charter. The server's file may never lose its mark, and no disk keeps a charter.
func (n *Node) noteRestore(c *charter.Charter) {
	if id := restoreID(c); id != nil && (n.keptUp == nil || n.keptUp.RestoredAt() != c.RestoredAt()) {
		n.Disk.Set(restoreRow, id)
	}
}

// chooseCharter returns the charter to start with on a disk, and the one with a restore that this leaves out, or nil.
func (cfg *Config) chooseCharter(disk storage.Reader) (start, leftOut *charter.Charter, err error) {
	if len(cfg.Restores) == 0 {
		return cfg.Charter, nil, nil
	}
	prepared, last := backup.IsDescribed(cfg.Dir), cfg.Restores[len(cfg.Restores)-1]
	known, err := disk.Get(restoreRow)
	err = errors.Join(err, storage.Each(disk, storage.RowBackup, func(_, _ []byte) error { prepared = true; return nil }))
	switch i := slices.IndexFunc(cfg.Restores, func(c *charter.Charter) bool { return bytes.Equal(restoreID(c), known) }); {
	case prepared || i == len(cfg.Restores)-1:
		return last, nil, err
	case i >= 0:
		return cfg.Restores[i], last, err
	}
	return cfg.Charter, last, err
}
