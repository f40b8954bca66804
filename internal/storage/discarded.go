package storage

import (
	"bytes"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// After a fork one branch is given up. Its signed writes are set aside, for as long as versions
// are kept, so that their writers can be told. A Reset leaves them.

// maxSetAside is how many of the last revisions are set aside when a whole log is given up. Where
// its branch began is not known then.
const maxSetAside = 1 << 14

func discardedPrefix(shard charter.Shard, age time.Duration) []byte {
	return numbered(Row(rowDiscarded, shard), uint64(age/time.Second))
}

// SetAsideWrite keeps a write that has been cut from the Raft log, as a version with no links.
func (s *State) SetAsideWrite(index uint64, write *replica.Request) {
	s.setAside(index, (&replica.Version{Revision: index, Write: *write}).Append(nil))
}

// SetAsideVersions keeps the last versions, before a Reset that gives up a branch.
func (s *State) SetAsideVersions() error {
	last := max(s.versioned, s.latest.index)
	return s.scanSlots(rowVersion, last-min(last, maxSetAside), last, s.setAside)
}

func (s *State) setAside(revision uint64, version []byte) {
	s.disk.Set(numbered(discardedPrefix(s.shard, s.store.age), revision), version)
}

// A replica can also leave its branch by a snapshot of the other. That shows only when the other's
// versions arrive, and differ from its own.

// setAsideOthers sets aside the versions in (after, last] that are not those of the shard's chain there.
func (s *State) setAsideOthers(chain map[uint64][]byte, after, last uint64) error {
	if last <= after {
		return nil
	}
	return s.scanSlots(rowVersion, after, last, func(revision uint64, version []byte) {
		if !bytes.Equal(version, chain[revision]) {
			s.setAside(revision, version)
			s.disk.Delete(slotRow(rowVersion, s.shard, revision))
		}
	})
}

// overwriteVersion stores a version, and sets aside any other at its revision. There can be none above held.
func (s *State) overwriteVersion(revision uint64, version []byte, held uint64) error {
	if revision <= held {
		old, err := Version(s.disk, s.shard, revision)
		if err != nil {
			return err
		} else if old != nil && !bytes.Equal(old, version) {
			s.setAside(revision, old)
		}
	}
	s.disk.Set(s.rowKey(rowVersion, revision), version)
	return nil
}

func (s *State) expireDiscarded(cutoff time.Duration) error {
	lo, hi := Row(rowDiscarded, s.shard), discardedPrefix(s.shard, cutoff)
	return s.disk.Scan(lo, hi, func(_, _ []byte) bool {
		s.disk.DeleteRange(lo, hi)
		return false
	})
}

// Discarded returns the newest limit of the versions that a shard's replica has set aside, newest
// first, but for those that the branch which it now follows has too.
func Discarded(r Reader, shard charter.Shard, limit int) (list [][]byte, err error) {
	type row struct {
		age, revision uint64
		version       []byte
	}
	var rows []row
	prefix := Row(rowDiscarded, shard)
	if err := r.Scan(prefix, append(numbered(owned(prefix), 1<<64-1), 0xff), func(key, version []byte) bool {
		rows = append(rows[max(0, len(rows)-2*maxSetAside):], row{lastNumber(key[:len(key)-8]), lastNumber(key), owned(version)})
		return true
	}); err != nil {
		return nil, err
	}
	var shared *row // a version that both branches have, and so all that was set aside with it from before
	for _, w := range slices.Backward(rows) {
		if len(list) == limit || shared != nil && shared.age == w.age {
			continue
		}
		kept, err := Version(r, shard, w.revision)
		if err != nil {
			return nil, err
		}
		if bytes.Equal(kept, w.version) {
			shared = &w
		} else {
			list = append(list, w.version)
		}
	}
	return list, nil
}
