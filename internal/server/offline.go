package server

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An Offline is the disk of a server that does not run, as an operator's commands see it.
type Offline struct {
	Union  wire.Hash
	Server charter.ID

	rows  *rows
	store *store.Store
}

// WithOffline opens a stopped server's data directory. If do succeeds, all its changes are synced as one batch. Otherwise there are none.
func WithOffline(dir string, do func(*Offline) error) (err error) {
	if err := store.CheckLabel(dir); err != nil {
		return fmt.Errorf("%s is not a data directory of this program's servers (%w): check --data", dir, err)
	}
	if err := store.ClaimFolder(dir); err != nil {
		return err
	}
	d, err := disk.Open(dir, disk.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return fmt.Errorf("the server must be stopped for this: %w", err)
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	return WithOfflineDisk(d, do)
}

// WithOfflineDisk is [WithOffline] for a disk that is open.
func WithOfflineDisk(d disk.Disk, do func(*Offline) error) error {
	owner, err := d.Get([]byte{rowOwner})
	if err != nil {
		return err
	}
	r := wire.NewReader(owner)
	o := &Offline{Union: r.Hash(), Server: charter.ID(r.Uint32()), rows: newRows(d)}
	if r.Done() != nil {
		return errors.New("no server has run in this data directory: check --data")
	}
	if o.store, err = store.Open(d, nil, 16<<20); err != nil { // it needs no charter, since nothing is run
		return err
	}
	if err := o.rows.loadSeals(); err != nil {
		return err
	}
	if err := errors.Join(do(o), o.store.Err()); err != nil {
		return err
	}
	o.store.EndBatch()
	synced, err := d.Commit()
	if err != nil {
		return err
	}
	return synced()
}

// Discard deletes a shard's copy, as [member.Discard] allows.
func (o *Offline) Discard(s charter.Shard) error {
	row, err := o.rows.disk.Get(numbered(rowShard, uint32(s)))
	if err == nil {
		row, err = member.Discard(s, o.store.Copy(s), row)
	}
	if err != nil {
		return fmt.Errorf("shard %d: %w", s, err)
	}
	o.rows.keepShard(s, row)
	return nil
}

// MarkOld erases the disk's incarnations. A server that starts on it then closes no epoch in which it has sat.
func (o *Offline) MarkOld() {
	for i := range o.rows.newest {
		o.rows.disinherit(i)
	}
}

// Remains returns what the disk can show of each shard that it knows of.
func (o *Offline) Remains() (map[charter.Shard]member.Remains, error) {
	all := map[charter.Shard]member.Remains{}
	owners := append([]charter.ID{o.Server}, slices.Sorted(maps.Keys(o.rows.earlierKeys))...)
	return all, o.rows.eachShard(func(s charter.Shard, row []byte) error {
		r, err := member.Survey(owners, past{o}, s, o.store.Copy(s), row)
		if err == nil && r.Epoch == nil {
			r.Vouched, err = o.vouchedBeforeAdoption(s)
		}
		if err == nil && (r.Receipt == nil || r.Beyond != nil) {
			r.Trails, err = o.rows.lastTrails(s, ranking.EpochOf(r.Epoch).Epoch)
		}
		all[s] = r
		return err
	})
}

// past implements [member.Past].
type past struct{ *Offline }

func (p past) IsHeirOf(i chain.Incarnation) bool { return p.rows.isHeirOf(i) }

func (p past) Logged(batch uint64, e *epoch.Epoch, seat int, entry reference.Point) *epoch.SignedVouch {
	return (&log{store: p.store}).find(batch, e, seat, entry)
}

// Amendments returns those that the server has learnt, as [charter.Charter.Amend] takes them.
func (o *Offline) Amendments() (list [][]byte, err error) {
	err = o.rows.each(rowAmendment, func(_, a []byte) error {
		list = append(list, bytes.Clone(a))
		return nil
	})
	return list, err
}
