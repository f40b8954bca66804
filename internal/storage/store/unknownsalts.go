package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// A salt that a refill has left unknown (salts.go) is one copy fewer, and the next refill would leave it unknown too.
// So a copy keeps sweeping through such versions, asks the other firms again, and takes a salt on which two of them agree.

// A saltSweep is only in memory. After a restart, the first sweep goes through all the versions that were fetched.
type saltSweep struct {
	next    []byte // among the rows by revision; nil between sweeps
	through uint64 // the revision at which this sweep ends

	low, high uint64 // the revisions for the next sweep; high is 0 if none is needed
}

func (s *saltSweep) include(revision uint64) {
	if s.high == 0 || revision < s.low {
		s.low = revision
	}
	s.high = max(s.high, revision)
}

// unknownSalt returns the link of a put whose salt is zeros.
func (row versionRow) unknownSalt() (_ reference.Link, isUnknown bool) {
	if !bytes.HasPrefix(row, make([]byte, reference.SaltSize)) {
		return reference.Link{}, false
	}
	v, err := reference.ParseVersion(row.encoded())
	if err != nil || v.Write.Op != reference.Put {
		return reference.Link{}, false
	}
	return v.Link(), true
}

// MayLackSalts reports whether [Copy.NextUnknownSalts] has anything to look at.
func (c *Copy) MayLackSalts() bool { return c.saltSweep.next != nil || c.saltSweep.high != 0 }

// UnknownSalts are those of one step of a sweep, with what firms have said of them.
type UnknownSalts struct {
	copy    *Copy
	life    uint64
	links   []reference.Link // on which no two firms have agreed yet
	replies map[charter.Firm]*pieces
	next    []byte
}

// NextUnknownSalts looks at some more versions. It gives the same ones until [UnknownSalts.End] is called.
func (c *Copy) NextUnknownSalts() *UnknownSalts {
	s := &c.saltSweep
	if s.next == nil { // a value that has not expired came with its version, and has shown the salt to be true
		*s = saltSweep{next: appendByRevision(nil, c.shard, reference.Link{Revision: s.low}), through: min(s.high, c.horizon().Values)}
	}
	u := &UnknownSalts{copy: c, life: c.life, replies: map[charter.Firm]*pieces{}}
	var keys []disk.BulkKey
	if end := numbered(c.prefix(rowByRevision), s.through+1); bytes.Compare(s.next, end) < 0 {
		c.store.scan(s.next, end, func(key, row []byte) bool {
			if len(keys) == maxWanted {
				u.next = bytes.Clone(key)
				return false
			}
			slot, _ := binary.Uvarint(row)
			keys = append(keys, c.bulk(rowVersion, slot))
			return true
		})
	}
	c.store.fail(disk.GetAll(c.store.disk, keys, func(_ int, row []byte) bool {
		if l, isUnknown := versionRow(row).unknownSalt(); isUnknown {
			u.links = append(u.links, l)
		}
		return true
	}))
	return u
}

// Want returns what to ask another server's [Copy.Supply] for, or nil if no salt is left in doubt.
func (u *UnknownSalts) Want() []byte {
	if len(u.links) == 0 {
		return nil
	}
	return (&recordsWant{links: u.links}).append(nil)
}

// Take takes a firm's reply, and stores each salt that another firm has given too. If that is zeros, there is nothing more to learn.
func (u *UnknownSalts) Take(from charter.Firm, reply []byte) {
	p, err := readReply(bytes.Clone(reply))
	if err != nil {
		return
	}
	u.replies[from] = p
	u.links = slices.DeleteFunc(u.links, func(l reference.Link) bool {
		row := p.versions[l.Hash]
		for firm, other := range u.replies {
			if firm != from && row != nil && bytes.Equal(row, other.versions[l.Hash]) {
				u.copy.storeSalt(l, row)
				return true
			}
		}
		return false
	})
}

func (c *Copy) storeSalt(l reference.Link, row versionRow) {
	if _, isUnknown := row.unknownSalt(); isUnknown {
		return
	}
	if slot := c.verifiedSlot(l); slot != 0 { // or it has expired meanwhile
		c.put(rowVersion, slot, row, disk.Lasting)
	}
}

// End leaves the salts that are still in doubt to the next sweep. It reports whether this one is over.
func (u *UnknownSalts) End() (isOver bool) {
	if s := &u.copy.saltSweep; u.life == u.copy.life {
		for _, l := range u.links {
			s.include(l.Revision)
		}
		s.next = u.next
	}
	return u.next == nil
}
