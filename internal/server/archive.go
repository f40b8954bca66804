package server

import (
	"path/filepath"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/archive"
)

// startArchive returns nil unless the server keeps one.
func (cfg *Config) startArchive(checker *charter.Checker) *archive.Writer {
	if cfg.Archive == "" {
		return nil
	}
	where := cfg.archivePlace()
	where.Checker, where.Signer, where.Logger = checker, charter.NewSigner(cfg.Charter, cfg.Key), cfg.Logger
	return archive.Start(*where)
}

func (cfg *Config) archivePlace() *archive.Config {
	return &archive.Config{Dir: cfg.Archive, Note: filepath.Join(cfg.Dir, "archived-in")}
}

// openArchive has the archive, if there is one, told of every entry that is run.
func (n *Node) openArchive() {
	if n.setup.Archive == nil {
		return
	}
	settled := func(s charter.Shard) uint64 {
		if m := n.shards.find(s); m != nil {
			return m.KeepSettled()
		}
		return 0
	}
	n.archive = n.setup.Archive.Feed(n.store, settled, func() { n.setup.Disk.View().Close() })
	n.shared.Ran, n.shared.AwaitsArchive = n.archive.Ran, n.archive.Awaits
}
