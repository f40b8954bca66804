// Package export defines the file in which a union's records leave it, and the signed pages of which that is made (page.go).
// Like package evidence it reads no clock and opens nothing.
//
// An export has every shard as of one revision, so it splits no transaction. It names
// no key outside its [Scope]. In the shapes of package wire, with those of package evidence:
//
//	file    = "ledgerwatch export 3\n" charter header, a section for each shard of the scope, end
//	section = one or more of: a page, followed by any number of earlier
//	block   = kind length[4] body
//	charter = 'C' a charter's file
//	header  = 'H' reader charter prefix revision since
//	page    = 'P' page
//	earlier = 'V' the hash of its first version[32], history
//	end     = 'E' the SHA-256 of all before this block
//
// An export of one [Part] begins with "ledgerwatch export 4\n", and its header has the part's number and count after the prefix.
//
// All pages answer [Header.Query]. A section's first starts at the empty key, and each later one at the end of the one before.
// The earlier versions follow the order of the page's rows, and are checked by hash from there. They may stop short,
// as versions expire. The final hash tells damage, and proves nothing.
package export

import (
	"encoding/binary"
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Title is how an export of any format begins. Magic is how one of all shards does, and partMagic one of a part.
const (
	Title     = "ledgerwatch export "
	Magic     = Title + "3\n"
	partMagic = Title + "4\n"
)

// The kinds of block.
const (
	kindCharter = 'C'
	kindHeader  = 'H'
	KindPage    = 'P'
	KindEarlier = 'V'
	KindEnd     = 'E'
)

// A Header says what an export is of.
type Header struct {
	Scope
	Revision uint64
	// Since is 0, or the revision of an earlier export. This one then has only the keys that have changed since.
	Since uint64
}

func (h *Header) read(r *wire.Reader, isPart bool) {
	if h.Scope.read(r); isPart {
		h.Part.read(r)
	}
	h.Revision = r.UintBelow(reference.EndOfTime)
	h.Since = r.UintBelow(h.Revision + 1)
}

// Beginning returns all of a file that comes before its sections.
func (h *Header) Beginning(c *charter.Charter) []byte {
	magic, header := Magic, h.append(nil)
	if !h.Part.IsWhole() {
		magic, header = partMagic, h.Part.append(header)
	}
	return AppendBlock(AppendBlock([]byte(magic), kindCharter, c.File()), kindHeader, wire.AppendUint(wire.AppendUint(header, h.Revision), h.Since))
}

// Query returns what each shard is asked.
func (h *Header) Query(c *charter.Charter) *reference.Query {
	return &reference.Query{Spans: h.Spans(c), After: h.Since, Through: h.Revision}
}

// ErrRecovered says that the changes since an export cannot be told, as what it has may have been lost since.
var ErrRecovered = errors.New("the shard does not continue from the earlier export, as after a recovery: take a full export")

// AppendBlock appends a block.
func AppendBlock(b []byte, kind byte, body []byte) []byte {
	return append(AppendHead(b, kind, len(body)), body...)
}

// AppendHead appends all of a block but its body.
func AppendHead(b []byte, kind byte, length int) []byte {
	return binary.BigEndian.AppendUint32(append(b, kind), uint32(length))
}
