package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/wire"
)

// The server's own rows, beside those of package store. Numbers in keys are big-endian. Old disks have a row 'U', which nothing reads.
const (
	rowOwner       = 'O' // union[32] server
	rowOrigin      = 'P' // hash[32] version server: the charter from which the disk was last adopted, and its server there
	rowVouched     = 'T' // shard → a [member.Vouched] in JSON, from before the disk was last adopted
	rowEarlierKey  = 'K' // server: one whose own disk or backup this was, before its key was rotated
	rowAmendment   = 'A' // version → a certified amendment
	rowIncarnation = 'I' // incarnation[16] → the number of its newest seal. A disk that is known to lack some of what it synced has no such row
	rowNextSeal    = 'N' // a number above those of all the seals of incarnations that have no row
	rowShard       = 'E' // shard → its newest epoch, as package member saves it. It is never deleted
	rowBase        = 'B' // shard era epoch → the index of that epoch's base
	rowAwaited     = 'S' // shard → an epoch, and the servers for which its `recover` waits
	rowTrail       = 'L' // shard place → a [frame.Trail]
	rowNote        = 'M' // shard name → what package member notes where earlier rules keep too little
	rowWatermark   = 'R' // seats → the highest that the server has given in them
	rowWitness     = 'C' // what package witness keeps of past epochs
	rowLead        = 'J' // nanoseconds by which the union's time was ahead of the server's wall clock
	rowEvidence    = 'X' // name → an evidence file
	rowHeldSince   = 'W' // name → when that was first held, in seconds since 1970
)

// rows are what the server as a whole keeps on its disk.
type rows struct {
	disk     disk.Disk
	version  int // of the last amendment that is kept
	newest   map[chain.Incarnation]uint64
	nextSeal uint64
	lead     time.Duration
	// earlierKeys are the servers that this one has taken over from.
	earlierKeys map[charter.ID]bool
}

// openRows checks that a disk is this server's, and has the checker learn the amendments that are kept there.
func openRows(d disk.Disk, checker *charter.Checker, self charter.ID) (*rows, error) {
	r, union := newRows(d), checker.Charter()
	r.version = union.Founding().Version()
	if err := errors.Join(r.loadSeals(), r.loadLead()); err != nil {
		return nil, err
	}
	if err := r.each(rowOwner, func(_, kept []byte) error { return r.checkOwner(kept, union, self) }); err != nil {
		return nil, err
	}
	err := r.each(rowAmendment, func(_, amendment []byte) error {
		next, err := union.Amend(bytes.Clone(amendment))
		if err != nil {
			return fmt.Errorf("an amendment in the data directory does not fit the charter: %w", err)
		}
		union, r.version = next, r.version+1
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := store.CheckRules(union.Rules()); err != nil {
		return nil, err
	}
	d.Set([]byte{rowOwner}, ownerRow(union.Union(), self))
	for id := range r.earlierKeys {
		d.Set(numbered(rowEarlierKey, uint32(id)), []byte{1})
	}
	checker.Learn(union)
	r.keepAmendments(union)
	return r, nil
}

// checkOwner lets a server have its own disk, or a backup of an earlier key or of another server that its firm has retired.
// It does not take that key's own disk unasked, since the old process may yet have to hand over its seats.
func (r *rows) checkOwner(row []byte, union *charter.Charter, self charter.ID) error {
	in := wire.NewReader(row)
	of, owner := union.Of(in.Hash()), charter.ID(in.Uint32())
	switch {
	case of != nil && of != union:
		return errors.New("this data directory belongs to a union that this one succeeds: run `ledgerwatch adopt` on it")
	case of != nil && owner == self:
	case of == nil || !union.Is(owner, charter.Server) || union.Member(owner).Firm != union.Member(self).Firm:
		return errors.New("this data directory belongs to another server, or to another union: check --data, --key and --charter")
	case !union.Replaces(self, owner) && union.Member(owner).Standing == charter.Active:
		return fmt.Errorf("this data directory belongs to another server, %s: check --data and --key, or if that one is retired, run `ledgerwatch charter fetch`", union.Called(owner))
	case !union.Replaces(self, owner) && len(r.newest) > 0 && !r.earlierKeys[owner]:
		return fmt.Errorf("this data directory belongs to another server, %s, which is retired: if that will never run again, run `ledgerwatch adopt` on it", union.Called(owner))
	case len(r.newest) > 0 && !r.earlierKeys[owner]:
		return errors.New("this data directory belongs to another server, which had this name under an earlier key: if that key is lost, run `ledgerwatch adopt` on it, and otherwise use an empty directory")
	default:
		r.earlierKeys[owner] = true
	}
	return nil
}

func newRows(d disk.Disk) *rows {
	return &rows{disk: d, newest: map[chain.Incarnation]uint64{}, nextSeal: 1, earlierKeys: map[charter.ID]bool{}}
}

func ownerRow(union wire.Hash, server charter.ID) []byte { return wire.AppendUint(union[:], server) }

func (r *rows) loadSeals() error {
	return errors.Join(
		r.each(rowEarlierKey, func(id, _ []byte) error {
			r.earlierKeys[charter.ID(binary.BigEndian.Uint32(id))] = true
			return nil
		}),
		r.each(rowIncarnation, func(key, row []byte) error {
			i := chain.Incarnation(key)
			r.newest[i] = wire.NewReader(row).Uint()
			r.nextSeal = max(r.nextSeal, r.newest[i]+1)
			return nil
		}),
		r.each(rowNextSeal, func(_, number []byte) error {
			r.nextSeal = max(r.nextSeal, wire.NewReader(number).Uint())
			return nil
		}))
}

// each visits the rows of one kind, whose keys it gives without their first byte.
func (r *rows) each(kind byte, visit func(key, value []byte) error) (failed error) {
	err := r.disk.Scan([]byte{kind}, []byte{kind + 1}, func(key, value []byte) bool {
		failed = visit(key[1:], value)
		return failed == nil
	})
	return errors.Join(err, failed)
}

func numbered(kind byte, n uint32) []byte { return binary.BigEndian.AppendUint32([]byte{kind}, n) }

func (r *rows) keepAmendments(c *charter.Charter) {
	for _, a := range c.Amendments(r.version) {
		r.version++
		r.disk.Set(numbered(rowAmendment, uint32(r.version)), a)
	}
}

func (r *rows) keepShard(s charter.Shard, row []byte) { r.disk.Set(numbered(rowShard, uint32(s)), row) }

func (r *rows) eachShard(visit func(charter.Shard, []byte) error) error {
	return r.each(rowShard, func(key, row []byte) error {
		return visit(charter.Shard(binary.BigEndian.Uint32(key)), bytes.Clone(row))
	})
}

func (r *rows) keepSeal(s *chain.Seal) {
	r.newest[s.Incarnation] = s.Number
	r.disk.Set(append([]byte{rowIncarnation}, s.Incarnation[:]...), wire.AppendUint(nil, s.Number))
}

func (r *rows) isHeirOf(i chain.Incarnation) bool { return r.newest[i] != 0 }

// isBehind reports whether a seal, if it is genuine and this server's, shows that the disk is old.
func (r *rows) isBehind(s *chain.Seal) bool {
	return s.Synced() && r.isHeirOf(s.Incarnation) && s.Number > r.newest[s.Incarnation]
}

func (r *rows) disinherit(i chain.Incarnation) {
	delete(r.newest, i)
	r.disk.Delete(append([]byte{rowIncarnation}, i[:]...))
	r.disk.Set([]byte{rowNextSeal}, wire.AppendUint(nil, r.nextSeal))
}
