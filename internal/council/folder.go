package council

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/council/comet"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/storage/disk"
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
	key := keyfile.Generate()
	if err := makeTable(dir, key); err != nil {
		return nil, err
	}
	return key.Public(), keyfile.Write(filepath.Join(dir, keyFile), key)
}

func makeTable(dir string, key *keys.Private) error {
	table, err := openTable(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	public := key.Public().Bytes()
	table.Set(ownerRow, public[:])
	return errors.Join(disk.CommitAndSync(table), table.Close())
}

func openTable(dir string, logger *slog.Logger) (disk.Disk, error) {
	return disk.Open(filepath.Join(dir, tableFolder), disk.Options{CacheBytes: 1 << 20, FileBytes: 4 << 20, Logger: logger})
}

// A folder is a councillor's key, and where its votes in one union are.
type folder struct {
	key *keys.Private
	dir string
	// first is the table of the data folder itself, which stays open, so that no second process runs with the key. Usually it is the union's too.
	first, table disk.Disk
}

func (f *folder) close() error {
	if f.table == f.first {
		return f.first.Close()
	}
	return errors.Join(f.table.Close(), f.first.Close())
}

const newKeyRemedy = "run `ledgerwatch council init` on an empty folder, and have the charter name that key (in a running union, by a rotate-key amendment)"

// openFolder opens a data folder for a union.
func openFolder(dir string, c *charter.Charter, logger *slog.Logger) (*folder, error) {
	key, err := keyfile.Read(filepath.Join(dir, keyFile))
	if dir == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the folder %q has no councillor's key: %s", dir, newKeyRemedy)
	} else if err != nil {
		return nil, err
	}
	first, err := openVotes(dir, key, logger)
	if err != nil {
		return nil, err
	}
	f := &folder{key: key, first: first, table: first}
	if f.dir, err = chooseFolder(dir, first, key, c, logger); err == nil && f.dir != dir {
		f.table, err = openVotes(f.dir, key, logger)
	}
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	return f, nil
}

// openVotes returns the table that was made for a key. A key without its table or its log
// is a councillor that has forgotten its votes, and might cast others in their place.
func openVotes(dir string, key *keys.Private, logger *slog.Logger) (disk.Disk, error) {
	table, err := openTable(dir, logger)
	if err != nil {
		return nil, err
	}
	owner, err := table.Get(ownerRow)
	public := key.Public().Bytes()
	isWhole := bytes.Equal(owner, public[:])
	if isWhole {
		isWhole, err = keepLog(table, filepath.Join(dir, logFolder))
	}
	if err == nil && !isWhole {
		err = fmt.Errorf("%s has a councillor's key but not the record of its votes, so that key must never be used again: %s", dir, newKeyRemedy)
	}
	if err != nil {
		return nil, errors.Join(err, table.Close())
	}
	return table, nil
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
