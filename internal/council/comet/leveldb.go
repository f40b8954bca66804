package comet

import (
	"errors"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"
)

// namingStorage syncs the folder whenever LevelDB makes a file. LevelDB itself may sync a manifest that names a table before that table's name.
type namingStorage struct {
	storage.Storage
	syncFolder func() error
}

func (s namingStorage) Create(file storage.FileDesc) (storage.Writer, error) {
	w, err := s.Storage.Create(file)
	if err != nil {
		return nil, err
	}
	if err := s.syncFolder(); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// A levelDB takes the place of the library's own, which cannot be given a storage. The library calls only these of the interface's methods.
type levelDB struct {
	dbm.DB
	rows  *leveldb.DB
	files storage.Storage
}

var synced = &opt.WriteOptions{Sync: true}

// openLevelDB takes over the storage, and closes it if it fails.
func openLevelDB(files storage.Storage, syncFolder func() error) (*levelDB, error) {
	rows, err := leveldb.Open(namingStorage{files, syncFolder}, nil)
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	return &levelDB{rows: rows, files: files}, nil
}

func (d *levelDB) Get(key []byte) ([]byte, error) {
	value, err := d.rows.Get(key, nil)
	if errors.Is(err, leveldb.ErrNotFound) {
		return nil, nil
	}
	return value, err
}

func (d *levelDB) Set(key, value []byte) error     { return d.rows.Put(key, value, nil) }
func (d *levelDB) SetSync(key, value []byte) error { return d.rows.Put(key, value, synced) }
func (d *levelDB) NewBatch() dbm.Batch             { return &batch{to: d.rows} }
func (d *levelDB) Close() error                    { return errors.Join(d.rows.Close(), d.files.Close()) }

type batch struct {
	to      *leveldb.DB
	changes leveldb.Batch
}

func (b *batch) Set(key, value []byte) error {
	b.changes.Put(key, value)
	return nil
}

func (b *batch) Delete(key []byte) error {
	b.changes.Delete(key)
	return nil
}

func (b *batch) Write() error     { return b.to.Write(&b.changes, nil) }
func (b *batch) WriteSync() error { return b.to.Write(&b.changes, synced) }
func (*batch) Close() error       { return nil }
