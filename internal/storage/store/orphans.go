package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"quayside.example/ledgerwatch/reference"
)

// A restore from a copy that was still filling leaves a hole in the shard's chain of versions. Older backups may have all that lies below it.
// Only each key's own chain leads there, so a copy goes through its versions, and asks for any that they name and it lacks.

// An OrphanSearch is that search. It is only in memory, and after a restart begins again.
type OrphanSearch struct {
	copy      *Copy
	hole      reference.Link
	next, end []byte // among the rows by revision; next is nil once all are seen
	lacking   []orphan
}

// An orphan is a version that the copy lacks, with the revision of the one that has replaced it.
type orphan struct {
	link reference.Link
	by   uint64
}

// SearchOrphans returns the search that must come before [Copy.PassOver], or nil if that would give up no version from before a recovery.
func (c *Copy) SearchOrphans(recovered uint64) *OrphanSearch {
	w := c.versionsWant()
	if w.from.Revision >= min(w.Values, recovered) {
		return nil
	}
	return &OrphanSearch{copy: c, hole: w.from, next: appendByRevision(nil, c.shard, reference.Link{Revision: w.Versions}), end: appendByRevision(nil, c.shard, reference.Link{Revision: recovered})}
}

// IsOver reports whether nothing is left to ask for.
func (s *OrphanSearch) IsOver() bool { return s.next == nil && len(s.lacking) == 0 }

// Advance gives up the versions that are wanted now, and looks at some more.
func (s *OrphanSearch) Advance() {
	c, from, seen := s.copy, s.next, 0
	if s.lacking, s.next = nil, nil; from == nil {
		return
	}
	c.store.scan(from, s.end, func(key, row []byte) bool {
		if seen++; seen > maxWanted {
			s.next = bytes.Clone(key)
			return false
		}
		slot, _ := binary.Uvarint(row)
		s.note(c.get(rowVersion, slot))
		return true
	})
}

func (s *OrphanSearch) note(row versionRow) {
	v, err := reference.ParseVersion(row.encoded())
	if err != nil || v.OfKey.Revision == 0 || v.OfKey.Revision > s.hole.Revision || v.Revision < s.copy.horizon().Versions {
		return
	}
	if s.copy.verifiedSlot(v.OfKey) == 0 {
		s.lacking = append(s.lacking, orphan{v.OfKey, v.Revision})
	}
}

// Want returns what to ask another server's [Copy.Supply] for, or nil if it is time to advance.
func (s *OrphanSearch) Want() []byte {
	var w recordsWant
	for _, o := range s.lacking {
		w.links = append(w.links, o.link)
	}
	if w.links == nil {
		return nil
	}
	return w.append(nil)
}

// Take takes a reply, and reports whether that had any. What those replaced is wanted next.
func (s *OrphanSearch) Take(reply []byte) (hasAny bool, _ error) {
	p, err := readReply(reply)
	if errors.Is(err, ErrGone) { // as an older program says
		return false, nil
	} else if err != nil {
		return false, err
	}
	c, wanted := s.copy, s.lacking
	replaced := replacements{copy: c, index: c.stored.Index}
	s.lacking = nil
	for _, o := range wanted {
		f, ok := p.fetch(o.link, o.by >= c.horizon().Values)
		if !ok {
			f, ok = p.fetch(o.link, false)
		}
		if !ok {
			s.lacking = append(s.lacking, o)
		} else if hasAny = true; c.verifiedSlot(o.link) == 0 {
			c.writeFetched(f)
			replaced.add(o.link, f.key, 0, o.by)
			s.note(f.row)
		}
	}
	replaced.flush()
	return hasAny, c.store.err
}
