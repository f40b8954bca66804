package council

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/internal/council/comet"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/keys"
)

// What a data folder holds.
const (
	keyFile     = "councillor.key"
	tableFolder = "table"
	logFolder   = "log"
	timeFile    = "time"
)

// ownerRow holds the public key that was made with the table.
var ownerRow = []byte("K")

// logRow says that the log's folder has been made.
var logRow = []byte("L")

// timeRow says that the time's file has been made.
var timeRow = []byte("N")

// Init makes a councillor's key in a new or empty data folder, and returns the public key.
// If the folder is a councillor's already, it only returns that one's key.
func Init(dir string) (*keys.Public, error) {
	if dir == "" {
		return nil, errors.New("a councillor needs a data folder")
	}
	if key, err := keyfile.Read(filepath.Join(dir, keyFile)); err == nil {
		return key.Public(), nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	present, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range present {
		// The key is written last, so an interrupted Init may have left a table.
		if name := entry.Name(); name != tableFolder && name != "lost+found" {
			return nil, fmt.Errorf("%s has no councillor's key, but holds %s: give a new councillor an empty folder", dir, name)
		}
	}
	table, err := openTable(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	key := keyfile.Generate()
	public := key.Public().Bytes()
	table.Set(ownerRow, public[:])
	if err := errors.Join(disk.CommitAndSync(table), table.Close()); err != nil {
		return nil, err
	}
	return key.Public(), keyfile.Write(filepath.Join(dir, keyFile), key)
}

func openTable(dir string, logger *slog.Logger) (disk.Disk, error) {
	return disk.Open(filepath.Join(dir, tableFolder), disk.Options{CacheBytes: 1 << 20, FileBytes: 4 << 20, Logger: logger})
}

// openFolder returns the key and the table that Init made together. A key without its table or its log
// is a councillor that has forgotten its votes, and might cast others in their place.
func openFolder(dir string, logger *slog.Logger) (*keys.Private, disk.Disk, error) {
	const remedy = "run `ledgerwatch council init` on an empty folder, and have the charter name that key (in a running union, by a rotate-key amendment)"
	key, err := keyfile.Read(filepath.Join(dir, keyFile))
	if dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("the folder %q has no councillor's key: %s", dir, remedy)
	} else if err != nil {
		return nil, nil, err
	}
	table, err := openTable(dir, logger)
	if err != nil {
		return nil, nil, err
	}
	owner, err := table.Get(ownerRow)
	public := key.Public().Bytes()
	isWhole := bytes.Equal(owner, public[:])
	if isWhole {
		isWhole, err = keepLog(table, filepath.Join(dir, logFolder))
	}
	if err == nil && !isWhole {
		err = fmt.Errorf("%s has a councillor's key but not the record of its votes, so that key must never be used again: %s", dir, remedy)
	}
	if err != nil {
		return nil, nil, errors.Join(err, table.Close())
	}
	return key, table, nil
}

// keepLog makes the log's folder at a councillor's first start. At a later one it reports whether that is still there.
func keepLog(table disk.Disk, dir string) (isKept bool, err error) {
	made, err := table.Get(logRow)
	if err != nil {
		return false, err
	}
	if made != nil {
		isLost, err := comet.IsLost(dir)
		return !isLost, err
	}
	if err := comet.Found(dir); err != nil {
		return false, err
	}
	table.Set(logRow, []byte{1})
	return true, disk.CommitAndSync(table)
}
