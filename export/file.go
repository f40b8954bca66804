// Package export defines the file in which a union's records leave it, and checks such a file. Like
// package evidence it reads no clock and opens nothing.
//
// Two firms sign for a shard by one receipt, for a read of its heads: a state root, and the newest link of the shard's
// chain of versions. All else in the file is checked by hash from there, so no record can be left out, added or changed.
// Each shard is read at a moment of its own: an export is consistent for each shard, and not across them.
//
// In the shapes of package wire:
//
//	file    = "ledgerwatch export 2\n" header charter, then any of (charter heads page proofs), then end
//	block   = length[4] kind shard[4] body checksum[4]
//	header  = 'H' scope, flag and then the links of the export that it continues
//	charter = 'C' a charter's file; a later one has more amendments
//	heads   = 'R' a receipt's file
//	page    = 'P' list of node, list of (version, flag and then value)
//	proofs  = 'K' a proof for each entry of the page that follows, or an empty string
//	end     = 'E' each shard's newest link, length[4]
//
// The length is that of the body; the end repeats it, so that it can be found from behind. The checksum is the
// CRC-32C of the file so far, without the checksums. It tells damage, and the torn end of an export that
// was interrupted, and proves nothing. Shards' blocks are interleaved. [Section] says which must come.
package export

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Title is how an export of any format begins, and Magic how one of this format does.
const (
	Title = "ledgerwatch export "
	Magic = Title + "2\n"
)

// The kinds of block.
const (
	KindHeader  = 'H'
	KindCharter = 'C'
	KindHeads   = 'R'
	KindPage    = 'P'
	KindProofs  = 'K'
	KindEnd     = 'E'
)

const (
	headSize = 4 + 1 + 4
	sumSize  = 4
	maxBody  = charter.MaxFile
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Header says what an export is of.
type Header struct {
	Scope Scope
	// Since is nil, or each shard's newest link in an earlier export. This one then has only the changes since.
	Since []replica.Link
}

// Append appends the header's encoding.
func (h *Header) Append(b []byte) []byte {
	if b = wire.AppendBool(h.Scope.append(b), h.Since != nil); h.Since != nil {
		b = appendLinks(b, h.Since)
	}
	return b
}

// Read decodes the header.
func (h *Header) Read(r *wire.Reader) {
	if h.Scope.read(r); r.Bool() {
		h.Since = readLinks(r)
	}
}

func appendLinks(b []byte, links []replica.Link) []byte {
	return wire.AppendList(b, links, (*replica.Link).Append)
}

func readLinks(r *wire.Reader) []replica.Link {
	links := wire.ReadList(r, charter.MaxShards, (*replica.Link).Read)
	if len(links) == 0 {
		r.Fail("no shards")
	}
	return links
}

// ID names the state to which an export leads: a union's keys in a scope, as of each shard's newest link.
func ID(union wire.Hash, scope *Scope, newest []replica.Link) wire.Hash {
	return wire.Sum(appendLinks(scope.append(append([]byte(Magic), union[:]...)), newest))
}

// A Block is a piece of the file.
type Block struct {
	Kind  byte
	Shard charter.Shard // of heads, a page or its proofs; otherwise 0
	Body  []byte
}

// Proofs returns the block that goes right before a page, and has a proof or nil for each of its entries.
func Proofs(shard charter.Shard, proofs [][]byte) Block {
	return Block{Kind: KindProofs, Shard: shard, Body: wire.AppendStrings(nil, proofs)}
}

// End returns the last block of an export.
func End(newest []replica.Link) Block {
	body := appendLinks(nil, newest)
	return Block{Kind: KindEnd, Body: binary.BigEndian.AppendUint32(body, uint32(len(body)+4))}
}

// A Position is a place between two blocks. The zero Position is the beginning of a file.
type Position struct {
	Offset int64  `json:"offset"`
	Sum    uint32 `json:"checksum"` // of all before it
}

// Write writes a block at the position, and moves past it.
func (p *Position) Write(w io.Writer, b Block) error {
	var head []byte
	if p.Offset == 0 {
		head = []byte(Magic)
	}
	head = binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint32(head, uint32(len(b.Body))), b.Kind), uint32(b.Shard))
	sum := crc32.Update(crc32.Update(p.Sum, castagnoli, head), castagnoli, b.Body)
	for _, part := range [...][]byte{head, b.Body, binary.BigEndian.AppendUint32(nil, sum)} {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	p.Offset, p.Sum = p.Offset+int64(len(head)+len(b.Body)+sumSize), sum
	return nil
}

// Errors that leave all before the position good.
var (
	ErrCut     = errors.New("the export is cut short, or was never finished")
	ErrDamaged = errors.New("the export is damaged")
)

// ErrNotExport reports a file of another kind.
var ErrNotExport = errors.New("this is not a Ledgerwatch export")

// ErrOtherFormat reports an export or an imported history that another version of the program has written.
var ErrOtherFormat = errors.New("it is in another format than 2, which this program reads: use the program that wrote it, or export the records again")

// Read reads the block at the position, and moves past it.
func (p *Position) Read(r io.Reader) (Block, error) {
	head := make([]byte, headSize)
	if p.Offset == 0 {
		head = make([]byte, len(Magic)+headSize)
	}
	n, err := io.ReadFull(r, head)
	switch begins := head[:min(n, len(head)-headSize)]; {
	case bytes.HasPrefix([]byte(Magic), begins):
	case bytes.HasPrefix(begins, []byte(Title)):
		return Block{}, ErrOtherFormat
	default:
		return Block{}, ErrNotExport
	}
	if err != nil {
		return Block{}, p.cut(err)
	}
	fields := head[len(head)-headSize:]
	b, size := Block{Kind: fields[4], Shard: charter.Shard(binary.BigEndian.Uint32(fields[5:]))}, binary.BigEndian.Uint32(fields)
	if size > maxBody || b.Kind == KindPage && size > MaxPage {
		return Block{}, fmt.Errorf("%w at byte %d: no block is that long", ErrDamaged, p.Offset)
	}
	rest := make([]byte, size+sumSize)
	if _, err := io.ReadFull(r, rest); err != nil {
		return Block{}, p.cut(err)
	}
	b.Body = rest[:size:size]
	sum := crc32.Update(crc32.Update(p.Sum, castagnoli, head), castagnoli, b.Body)
	if sum != binary.BigEndian.Uint32(rest[size:]) {
		return Block{}, fmt.Errorf("%w: the block at byte %d fails its checksum", ErrDamaged, p.Offset)
	}
	p.Offset, p.Sum = p.Offset+int64(len(head)+len(rest)), sum
	return b, nil
}

func (p *Position) cut(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it is good up to byte %d", ErrCut, p.Offset)
	}
	return err
}

// Sequel returns the header of an export that continues one of the given size, which must be of the charter's union. It reads only
// the file's ends, and so does not check it. If the links are wrong, the shards' changes will not lead back to them.
func Sequel(file io.ReaderAt, size int64, trusted *charter.Charter) (*Header, error) {
	r, err := Open(io.NewSectionReader(file, 0, size), trusted)
	if err != nil {
		return nil, err
	}
	var last [4]byte
	if _, err := file.ReadAt(last[:], size-sumSize-4); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(last[:]))
	if length < 4 || length > min(MaxPage, size-sumSize-headSize) {
		return nil, ErrCut
	}
	block := make([]byte, headSize+length)
	if _, err := file.ReadAt(block, size-sumSize-int64(len(block))); err != nil {
		return nil, err
	}
	newest := readLinks(wire.NewReader(block[headSize:]))
	if block[4] != KindEnd || len(newest) != r.Charter().Shards() || !bytes.Equal(End(newest).Body, block[headSize:]) {
		return nil, ErrCut
	}
	return &Header{Scope: r.Header.Scope, Since: newest}, nil
}
