// Package export defines the signed claims of which listings and exports are made (claim.go), and the file in which
// a union's records leave it. Like package evidence it reads no clock and opens nothing.
//
// Each shard is as of one receipt of its own, so an export is consistent for each shard, and not across them. It names
// no key outside its [Scope]. In the shapes of package wire, with those of package evidence:
//
//	file    = "ledgerwatch export 3\n" charter header, a section for each shard of the scope, end
//	section = moment, and then each claim followed by any number of earlier
//	block   = kind length[4] body
//	charter = 'C' a charter's file
//	header  = 'H' scope, list of (era revision)
//	moment  = 'R' receipt
//	claim   = 'P' claim
//	earlier = 'V' the hash of its first version[32], history
//	end     = 'E' the SHA-256 of all before this block
//
// A section's first query is from the empty key, and each later one from the end of the page before. All ask for values.
// The earlier versions follow the order of the claim's rows, and are checked by hash from there. They may stop short,
// as versions expire. The final hash tells damage, and proves nothing.
package export

import (
	"encoding/binary"
	"errors"
	"io"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// Title is how an export of any format begins, and Magic how one of this format does.
const (
	Title = "ledgerwatch export "
	Magic = Title + "3\n"
)

// The kinds of block.
const (
	kindCharter = 'C'
	kindHeader  = 'H'
	KindMoment  = 'R'
	KindClaim   = 'P'
	KindEarlier = 'V'
	KindEnd     = 'E'
)

// A Header says what an export is of.
type Header struct {
	Scope
	// Since is empty, or has each shard's moment in an earlier export. This one then has only the changes since.
	Since []Moment
}

func appendMoments(b []byte, list []Moment) []byte {
	return wire.AppendList(b, list, func(m *Moment, b []byte) []byte { return wire.AppendUint(wire.AppendCount(b, m.Era), m.Revision) })
}

func (h *Header) read(r *wire.Reader) {
	h.Scope.read(r)
	h.Since = wire.ReadList(r, charter.MaxShards, func(m *Moment, r *wire.Reader) { *m = Moment{int(r.UintBelow(1 << 31)), r.Uint()} })
}

// Beginning returns all of a file that comes before its sections.
func (h *Header) Beginning(c *charter.Charter) []byte {
	return AppendBlock(AppendBlock([]byte(Magic), kindCharter, c.File()), kindHeader, appendMoments(h.append(nil), h.Since))
}

// ErrRecovered says that the changes since an export cannot be told, as what it has may have been lost since.
var ErrRecovered = errors.New("the shard does not continue from the earlier export, as after a recovery: take a full export")

// Begin returns the first query of the section with that number, and its moment.
func (h *Header) Begin(c *charter.Checker, section int, at *evidence.Receipt) (*Query, Moment, error) {
	q := &Query{At: at, Scope: h.Scope, Values: true}
	moment, err := q.Open(c)
	if err != nil || len(h.Since) == 0 {
		return q, moment, err
	}
	q.Since = h.Since[section].Revision
	if moment.Era != h.Since[section].Era || moment.Revision < q.Since {
		err = ErrRecovered
	}
	return q, moment, err
}

// AppendBlock appends a block.
func AppendBlock(b []byte, kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, kind), uint32(len(body))), body...)
}

var (
	errCut     = errors.New("the export is cut short")
	errDamaged = errors.New("the export is damaged")
)

func readBlock(r io.Reader) (kind byte, body []byte, err error) {
	var head [5]byte
	if err := fill(r, head[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(head[1:])
	if size > max(MaxClaim, charter.MaxFile) {
		return 0, nil, errDamaged
	}
	body = make([]byte, size)
	return head[0], body, fill(r, body)
}

func fill(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCut
	}
	return err
}
