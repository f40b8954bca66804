package server

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/member"
	"quayside.example/ledgerwatch/internal/store"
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
	if _, err := os.Stat(filepath.Join(dir, store.Format)); err != nil {
		return fmt.Errorf("%s is not a data directory of this program's servers (%w): check --data", dir, err)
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
	return all, o.rows.eachShard(func(s charter.Shard, row []byte) (err error) {
		all[s], err = member.Survey(o.Server, past{o}, s, o.store.Copy(s), row)
		return err
	})
}

// past implements [member.Past].
type past struct{ *Offline }

func (p past) IsHeirOf(i chain.Incarnation) bool { return p.rows.isHeirOf(i) }

func (p past) Logged(batch uint64, by chain.Process, s charter.Shard, entry reference.Point) *epoch.SignedVouch {
	return (&log{store: p.store}).find(batch, by, s, entry)
}

// Amendments returns those that the server has learnt, as [charter.Charter.Amend] takes them.
func (o *Offline) Amendments() (list [][]byte, err error) {
	err = o.rows.each(rowAmendment, func(_, a []byte) error {
		list = append(list, bytes.Clone(a))
		return nil
	})
	return list, err
}

// origin returns the version of a predecessor, and the server there, from which the disk was adopted into a rival of this successor, or nil.
func (o *Offline) origin(successor *charter.Charter) (*charter.Charter, charter.ID, error) {
	row, err := o.rows.disk.Get([]byte{rowOrigin})
	r := wire.NewReader(row)
	hash, version, server := r.Hash(), int(r.Uint32()), charter.ID(r.Uint32())
	if r.Done() != nil || version >= successor.Founding().Version() || successor.At(version).Hash() != hash {
		return nil, 0, err
	}
	return successor.At(version), server, err
}

// Adopt makes the disk one of a successor union, and returns the shards whose copies are frozen there.
// It keeps the copies and erases all else, so that no process of the old union can go on from it.
//
// A later disk may show that the successor must be founded again. So until this one has had an epoch there, it can be adopted into a rival.
func (o *Offline) Adopt(successor *charter.Charter) (frozen []charter.Shard, err error) {
	old := successor.Of(o.Union)
	isOfRival := old == nil
	if isOfRival {
		if old, o.Server, err = o.origin(successor); err != nil {
			return nil, err
		}
	}
	switch {
	case successor.Predecessor() == nil:
		return nil, errors.New("this charter is not that of a successor union: put the succession in force with `ledgerwatch charter found`")
	case old == successor:
		return nil, nil
	case old == nil || old.Member(o.Server) == nil:
		return nil, errors.New("this data directory belongs to no server of a union that the charter succeeds: check --data and --charter")
	}
	amendments, err := o.Amendments()
	if err != nil {
		return nil, err
	}
	for _, a := range amendments { // its ledgers name them
		if same, _ := old.Amend(a); same != old {
			return nil, errors.New("this disk has an amendment that the successor lacks: keep it, and start the server on an empty directory")
		}
	}
	o.rows.disk.DeleteRange([]byte{'A'}, []byte{rowShard})
	o.rows.disk.DeleteRange([]byte{rowShard + 1}, []byte{'Z' + 1})
	o.rows.disk.Set([]byte{rowNextSeal}, wire.AppendUint(nil, o.rows.nextSeal))
	origin := old.Hash()
	o.rows.disk.Set([]byte{rowOrigin}, wire.AppendUint(wire.AppendCount(origin[:], old.Version()), o.Server))
	o.store.TruncateLog(o.rows.nextSeal)
	o.Union, o.Server = successor.Union(), successor.Named(old.Member(o.Server).Name).ID // its key may have been rotated
	o.rows.disk.Set([]byte{rowOwner}, ownerRow(o.Union, o.Server))
	err = o.rows.eachShard(func(s charter.Shard, row []byte) (err error) {
		if isOfRival {
			if row, err = member.Withdraw(s, row); err != nil {
				return err
			}
		}
		row, isFrozen, err := member.Adopt(successor, s, o.store.Copy(s), row)
		if o.rows.keepShard(s, row); isFrozen {
			frozen = append(frozen, s)
		}
		return err
	})
	return frozen, err
}
