package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// firstStride is how far back in time a search among a key's stored versions first looks, unless it knows better. Each further stride is twice as long.
const firstStride = uint64(50 * time.Millisecond)

// mostLinks bounds a search among versions that a fill may have brought.
const mostLinks = 256

// VersionAfter returns the first version that a key was given after an entry, or nil if that is not kept. It needs a link to that
// version or a later one. A busy key gets thousands a second, so it halves the range of their revisions, and does not follow each link.
//
// Attack: a fill from a false state root leaves invented versions among a key's own, so that a witness finds a lie borne out.
// Defence: only revisions above all that were fetched are halved. Below those it follows links, whose hashes are checked.
func (c *Copy) VersionAfter(key []byte, index uint64, later reference.Link) *reference.Version {
	for v := c.newVersions[later.Hash]; v != nil && v.replaces.Index > index; v = c.newVersions[later.Hash] {
		later = v.replaces.Link()
	}
	after, _, _ := c.version(later)
	for low, stride := c.fetchedClock, c.recent.strideBackTo(index, later); after != nil && after.OfKey.Index > index && after.OfKey.Revision > low; {
		high := after.OfKey.Revision
		stride = min(stride, (high-low)/2)
		found := c.firstStored(key, max(low+1, high-stride), high)
		if stride *= 2; found != nil && found.Index <= index {
			low = found.Revision
		} else {
			after = found
		}
	}
	for links := 0; after != nil && after.OfKey.Index > index && links < mostLinks; links++ {
		after, _, _ = c.version(after.OfKey)
	}
	if after == nil || after.OfKey.Index > index || !bytes.Equal(after.Write.Key, key) {
		return nil
	}
	return after
}

// firstStored returns a key's oldest version on the disk from one revision through another, or nil.
func (c *Copy) firstStored(key []byte, from, through uint64) *reference.Version {
	_, slot := c.seekByKey(key, from, through)
	if slot == 0 {
		return nil
	}
	v, err := reference.ParseVersion(versionRow(c.get(rowVersion, slot)).encoded())
	if err != nil {
		c.miss("a version")
		return nil
	}
	return v
}

// seekByKey returns the revision and the slot of that version, or zeros.
func (c *Copy) seekByKey(key []byte, from, through uint64) (revision, slot uint64) {
	c.store.scan(bytes.Clone(c.byKey(key, from)), bytes.Clone(c.byKey(key, through+1)), func(name, row []byte) bool {
		at := binary.BigEndian.Uint64(name[len(name)-8:])
		if found, counts := c.indexed(at, row); counts {
			revision, slot = at, found
		}
		return slot == 0
	})
	return revision, slot
}

// recentEntries are the last that a copy has run, oldest first. Witnesses are asked about those thousands of times in a second,
// mostly after they have left the cache.
type recentEntries struct {
	list      []recentEntry
	trimmedAt reference.Time // see [trimEvery]
}

type recentEntry struct {
	reference.Point
	clock reference.Time // after it
}

func (r *recentEntries) note(o *reference.Outcome) {
	if r.list = append(r.list, recentEntry{o.Point, o.Clock}); len(r.list) <= mostHolds && o.Clock.Sub(r.trimmedAt) < trimEvery {
		return
	}
	r.trimmedAt = o.Clock
	for len(r.list) > mostHolds || o.Clock.Sub(r.list[0].clock) > holdsFor {
		r.list = r.list[1:]
	}
}

// at returns the one with an index, or nil.
func (r *recentEntries) at(index uint64) *recentEntry {
	if i, found := slices.BinarySearchFunc(r.list, index, func(e recentEntry, index uint64) int { return cmp.Compare(e.Index, index) }); found {
		return &r.list[i]
	}
	return nil
}

// strideBackTo returns about how long before a version an entry has run.
func (r *recentEntries) strideBackTo(index uint64, from reference.Link) uint64 {
	if e := r.at(index); e != nil && uint64(e.clock)+1 < from.Revision {
		return from.Revision - uint64(e.clock) - 1
	}
	return firstStride
}
