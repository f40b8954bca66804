package backup

import (
	"os"
	"sync"

	"quayside.example/ledgerwatch/internal/durable"
)

// synced has a description of each folder that has been synced whole.
var synced sync.Map

func init() {
	syncTree = func(dir string) error {
		if info, err := os.Stat(dir); err == nil && exists(dir, ManifestFile) && !isUsed(dir) {
			synced.Store(info, dir)
		}
		return durable.SyncTree(dir)
	}
}

// WasSyncedUnused reports whether a folder was synced, under any name, once it had its manifest and before any use.
func WasSyncedUnused(dir string) bool {
	now, err := os.Stat(dir)
	for then := range synced.Range {
		if err == nil && os.SameFile(now, then.(os.FileInfo)) {
			return true
		}
	}
	return false
}
