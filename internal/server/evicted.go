package server

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// ErrEvicted is wrapped when an evicted server stops, since its disk has writes that its firm has yet to deal with.
var ErrEvicted = errors.New("this server is evicted")

// salvageEvicted saves what restores have given up of an evicted server's disk. Nobody answers such a server, so it would never hear
// of the new epochs, and its firm would conclude that the disk has nothing more. This goes by the charter alone, and changes no copy.
func (cfg *Config) salvageEvicted() (err error) {
	d, err := disk.Open(cfg.Dir, cfg.diskOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }() // with no commit
	checker := charter.NewChecker(cfg.Charter)
	rows, err := openRows(d, checker, cfg.Charter.Owner(cfg.Key).ID)
	if err != nil {
		return err
	}
	s, err := store.Open(d, checker, cfg.CacheBytes)
	if err != nil {
		return err
	}
	union, folder := checker.Charter(), salvage.Dir(filepath.Join(cfg.Dir, salvage.FolderName))
	err = rows.eachShard(func(shard charter.Shard, row []byte) error {
		c := s.Copy(shard)
		kept, isCut, err := member.GivenUp(union, shard, c, row)
		if !isCut {
			return errors.Join(err, c.Err())
		}
		for c.Run() != nil { // so that the file shows what each request did
		}
		cut := salvage.Cut{Shard: shard, Era: union.NewestRecovery(shard).Era, Kept: kept}
		name := salvage.Name(c, cut)
		if name == "" {
			return c.Err()
		}
		return folder.Keep(name, func(w io.Writer) error {
			return salvage.Write(w, charter.NewSigner(union, cfg.Key), c, cut, reference.TimeOf(time.Now()))
		})
	})
	pending, unlisted := folder.Pending()
	if err = errors.Join(err, unlisted); err != nil {
		return fmt.Errorf("%w, and cannot salvage its disk's writes: %w", ErrEvicted, err)
	} else if len(pending) > 0 {
		return fmt.Errorf("%w, and its disk has writes that a restore may have given up. `status` cannot list them: deal with the %d files in %s as \"Salvaging writes\" in docs/operate/recovering.md says",
			ErrEvicted, len(pending), folder)
	}
	cfg.Logger.Warn("this server is evicted, so nobody answers it; by this charter, no restore has left it any write to salvage")
	return nil
}
