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

// MaxDiscarded bounds the versions that are set aside at once, and those that are listed.
const MaxDiscarded = 1 << 15

func discardedPrefix(shard charter.Shard, age time.Duration) []byte {
	return numbered(Row(rowDiscarded, shard), uint64(age))
}

// newDiscardedPrefix returns the prefix for versions that are set aside together. It is never given
// out again, not even after a crash has cost the Store some of its age.
func (s *State) newDiscardedPrefix() []byte {
	s.store.age++
	s.store.saveAge()
	return discardedPrefix(s.shard, s.store.age)
}

// SetAsideWrite keeps a write that has been cut from the Raft log, as a version with no links.
func (s *State) SetAsideWrite(index uint64, write *replica.Request) {
	s.setAside(index, (&replica.Version{Revision: index, Write: *write}).Append(nil))
}

// SetAsideVersions keeps the versions of the last so many revisions, before a Reset that may
// give up a branch. Where that branch began is not known then.
func (s *State) SetAsideVersions(revisions uint64) error {
	last := max(s.versioned, s.latest.index)
	if last == 0 {
		return nil
	}
	prefix := s.newDiscardedPrefix()
	return s.scanSlots(rowVersion, last-min(last, revisions), last, func(revision uint64, version []byte) {
		s.disk.Set(numbered(prefix, revision), version)
	})
}

// Leave notes that the records are only kept, by a server with no seat. They may be of a branch that was given up,
// so what is set aside is listed even if they have it too.
func (s *State) Leave() {
	s.disk.Set(leftKey(s.shard), nil)
	s.left = true
}

// HasLeft reports whether [State.Leave] holds.
func (s *State) HasLeft() bool { return s.left }

// Return undoes [State.Leave].
func (s *State) Return() {
	if s.left {
		s.disk.Delete(leftKey(s.shard))
		s.left = false
	}
}

func (s *State) setAside(revision uint64, version []byte) {
	s.disk.Set(numbered(s.newDiscardedPrefix(), revision), version)
}

// A replica can also leave its branch by a snapshot of the other. That shows only when the other's
// versions arrive, and differ from its own.

// setAsideOthers sets aside the versions in (after, last] that are not those of the shard's chain there.
func (s *State) setAsideOthers(chain map[uint64][]byte, after, last uint64) error {
	if last <= after {
		return nil
	}
	if last-after > MaxDiscarded { // no more could be listed, and one batch must hold them
		s.disk.DeleteRange(slotRow(rowVersion, s.volume, after+1), slotRow(rowVersion, s.volume, last-MaxDiscarded+1))
		after = last - MaxDiscarded
	}
	return s.scanSlots(rowVersion, after, last, func(revision uint64, version []byte) {
		if !bytes.Equal(version, chain[revision]) {
			s.setAside(revision, version)
			s.disk.Delete(slotRow(rowVersion, s.volume, revision))
		}
	})
}

// overwriteVersion stores a version, and sets aside any other at its revision. There can be none above held.
func (s *State) overwriteVersion(revision uint64, version []byte, held uint64) error {
	if revision <= held {
		old, err := versionIn(s.disk, s.volume, revision)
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

// Discarded returns up to limit of the versions that a shard's replica has set aside, newest first,
// after skipping so many. It leaves out those that the branch which it now follows has too.
func Discarded(r Reader, shard charter.Shard, skip, limit int) (list [][]byte, err error) {
	type row struct {
		age, revision uint64
		version       []byte
	}
	var rows []row
	prefix := Row(rowDiscarded, shard)
	if err := r.Scan(prefix, append(numbered(owned(prefix), 1<<64-1), 0xff), func(key, version []byte) bool {
		rows = append(rows[max(0, len(rows)-MaxDiscarded+1):], row{lastNumber(key[:len(key)-8]), lastNumber(key), owned(version)})
		return true
	}); err != nil {
		return nil, err
	}
	left, err := r.Get(leftKey(shard))
	if err != nil {
		return nil, err
	}
	var shared *row // a version that both branches have, and so all that was set aside with it from before
	for _, w := range slices.Backward(rows) {
		if len(list) == skip+limit || shared != nil && shared.age == w.age {
			continue
		}
		kept, err := Version(r, shard, w.revision)
		if err != nil {
			return nil, err
		}
		if left == nil && sameWrite(kept, w.version) {
			shared = &w
		} else {
			list = append(list, w.version)
		}
	}
	return list[min(skip, len(list)):], nil
}

// sameWrite reports whether a version that was set aside is the one that is kept at its revision. One that was cut from the log has no links.
func sameWrite(kept, setAside []byte) bool {
	v, err := replica.ParseVersion(kept)
	return bytes.Equal(kept, setAside) || err == nil && bytes.Equal((&replica.Version{Revision: v.Revision, Write: v.Write}).Append(nil), setAside)
}
