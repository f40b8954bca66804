package store

import (
	"bytes"
	"encoding/binary"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A lookBack reads the versions on the shard's chain for one who follows that. Each names only the next, and one by one they would cost
// three searches apiece. But the chain is nearly in order of revision, so it reads stretches of that index, and files what it finds by hash.
type lookBack struct {
	*Copy
	rows   map[wire.Hash]versionRow
	low    uint64 // the lowest revision that it has read, or 0
	stride uint64 // of the next stretch, in revisions
	steps  int
}

// A stretch is meant to have about lookBackRows. One with over four times as many is given up for a shorter.
const lookBackRows = 512

// version is [Copy.version].
func (b *lookBack) version(l reference.Link) (*reference.Version, versionRow) {
	if b.steps++; b.steps > 2 && (b.low == 0 || l.Revision < b.low) { // a short chain is not worth it
		b.readThrough(l.Revision)
	}
	if row := b.rows[l.Hash]; row != nil {
		if v := openHashed(l, row); v != nil {
			return v, row
		}
	}
	v, row, _ := b.Copy.version(l)
	return v, row
}

func (b *lookBack) readThrough(revision uint64) {
	var keys []disk.BulkKey
	for b.stride = max(b.stride, 1<<20); ; b.stride /= 8 {
		keys, b.low = keys[:0], revision-min(revision-1, b.stride)
		b.store.scan(numbered(b.prefix(rowByRevision), b.low), numbered(b.prefix(rowByRevision), revision+1), func(_, row []byte) bool {
			slot, _ := binary.Uvarint(row)
			keys = append(keys, b.bulk(rowVersion, slot))
			return len(keys) <= 4*lookBackRows
		})
		if len(keys) <= 4*lookBackRows || b.stride == 0 {
			break
		}
	}
	if len(keys) < lookBackRows {
		b.stride = min(b.stride*min(16, lookBackRows/uint64(len(keys)+1)+1), reference.EndOfTime/16)
	}
	if b.rows == nil {
		b.rows = make(map[wire.Hash]versionRow, len(keys))
	}
	b.store.fail(disk.GetAll(b.store.disk, keys, func(_ int, row []byte) bool {
		b.rows[reference.VersionHash(versionRow(row).encoded())] = bytes.Clone(row)
		return true
	}))
}

// openHashed is [reference.Link.Open] for a row that is known to have the link's hash. It returns nil for an error.
func openHashed(l reference.Link, row versionRow) *reference.Version {
	v, err := reference.ParseVersion(row.encoded())
	if err != nil || l != (reference.Link{Revision: v.Revision, Index: v.Index, Position: v.Position, Hash: l.Hash}) {
		return nil
	}
	return v
}
