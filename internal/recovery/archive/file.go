package archive

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

const (
	magic    = "ledgerwatch archive 1\n"
	preamble = len(magic) + 8

	// maxPart bounds the keys, the head and each body of a file. No writer comes near it.
	maxPart = 1 << 28
)

// The kinds of block.
const (
	kindSection = 'S'
	kindImage   = 'I'
)

// A head says what a file holds, and where it stands among its server's.
type head struct {
	union    wire.Hash
	server   charter.ID
	number   uint64 // from 1
	previous wire.Hash
	time     time.Time // by the server's wall clock
	isLast   bool      // before a planned stop
	keys     wire.Hash

	amendments [][]byte
	blocks     []block
	marks      []mark
	positions  []position
}

// A block describes a section, or a part of an image. Its era and epoch are those of its receipt.
type block struct {
	kind       byte
	shard      charter.Shard
	era        int
	epoch      uint64
	from, to   reference.Point
	part       uint64
	isLastPart bool
	keysLength uint64
	size       uint64
	sum        wire.Hash
}

func (b *block) end() ranking.Rank { return ranking.Rank{Era: b.era, Point: b.to} }

// A mark says that no version at or below a revision comes after an entry.
type mark struct {
	shard          charter.Shard
	era            int
	index, settled uint64
}

// A position says how far an archive has come in one shard.
type position struct {
	shard charter.Shard
	// whole is the entry through which this archive alone can rebuild the shard.
	whole ranking.Rank
	gaps  uint64
	// The newest image, with all that it builds on, makes so many as depth.
	image    ranking.Rank
	imagedAt time.Time // or when the archive began
	depth    uint64
}

func appendTime(b []byte, t time.Time) []byte { return wire.AppendInt(b, t.UnixMilli()) }
func readTime(r *wire.Reader) time.Time       { return time.UnixMilli(r.Int()).UTC() }

func appendRank(b []byte, k ranking.Rank) []byte { return k.Append(wire.AppendCount(b, k.Era)) }

func readRank(r *wire.Reader) (k ranking.Rank) {
	k.Era = int(r.Uint32())
	k.Read(r)
	return k
}

func (h *head) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(append(b, h.union[:]...), h.server), h.number)
	b = append(wire.AppendBool(appendTime(append(b, h.previous[:]...), h.time), h.isLast), h.keys[:]...)
	b = wire.AppendList(wire.AppendStrings(b, h.amendments), h.blocks, (*block).append)
	return wire.AppendList(wire.AppendList(b, h.marks, (*mark).append), h.positions, (*position).append)
}

func (h *head) read(r *wire.Reader) {
	*h = head{union: r.Hash(), server: charter.ID(r.Uint32()), number: r.Uint(), previous: r.Hash(), time: readTime(r), isLast: r.Bool(), keys: r.Hash()}
	h.amendments, h.blocks = r.Strings(maxPart, maxPart), wire.ReadList(r, maxPart, (*block).read)
	h.marks, h.positions = wire.ReadList(r, maxPart, (*mark).read), wire.ReadList(r, maxPart, (*position).read)
}

func (k *block) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendCount(wire.AppendUint(append(b, k.kind), k.shard), k.era), k.epoch)
	b = wire.AppendBool(wire.AppendUint(k.to.Append(k.from.Append(b)), k.part), k.isLastPart)
	return append(wire.AppendUint(wire.AppendUint(b, k.keysLength), k.size), k.sum[:]...)
}

func (k *block) read(r *wire.Reader) {
	*k = block{kind: r.Byte(), shard: epoch.ReadShard(r), era: int(r.Uint32()), epoch: r.Uint()}
	k.from.Read(r)
	k.to.Read(r)
	k.part, k.isLastPart, k.keysLength, k.size, k.sum = r.Uint(), r.Bool(), r.UintBelow(maxPart), r.UintBelow(maxPart), r.Hash()
	if k.kind != kindSection && k.kind != kindImage || k.from.Index >= k.to.Index {
		r.Fail("a block of no known kind, or that goes backwards")
	}
}

func (m *mark) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendCount(wire.AppendUint(b, m.shard), m.era), m.index), m.settled)
}

func (m *mark) read(r *wire.Reader) {
	*m = mark{epoch.ReadShard(r), int(r.Uint32()), r.Uint(), r.Uint()}
}

func (p *position) append(b []byte) []byte {
	b = wire.AppendUint(appendRank(wire.AppendUint(b, p.shard), p.whole), p.gaps)
	return wire.AppendUint(appendTime(appendRank(b, p.image), p.imagedAt), p.depth)
}

func (p *position) read(r *wire.Reader) {
	*p = position{epoch.ReadShard(r), readRank(r), r.Uint(), readRank(r), readTime(r), r.Uint()}
}

// A parcel is a block on its way to a file.
type parcel struct {
	block
	body   [2][]byte
	keys   []byte
	points []reference.Point // of a section's entries
}

func (p *parcel) length() int { return len(p.body[0]) + len(p.body[1]) }

// writeFile completes a head with some parcels, signs it, and returns its hash once the file is synced.
// It yields between parcels, since a server may have only one processor.
func writeFile(path string, h *head, parcels []*parcel, signer charter.Signer, y *yielder) (wire.Hash, error) {
	var keyList []byte
	for _, p := range parcels {
		sum := sha256.New()
		_, _ = sum.Write(p.body[0])
		_, _ = sum.Write(p.body[1])
		p.keysLength, p.size, p.sum = uint64(len(p.keys)), uint64(p.length()), wire.Hash(sum.Sum(nil))
		h.blocks, keyList = append(h.blocks, p.block), append(keyList, p.keys...)
		runtime.Gosched()
	}
	h.keys = wire.Sum(keyList)
	encoded := h.append(nil)
	hash := wire.Sum(encoded)
	signature := signer.Sign(keys.ForArchive, hash)
	lengths := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte(magic), uint32(len(keyList))), uint32(len(encoded)))
	y.beginFile()
	defer y.endFile()
	return hash, durable.FillFile(path, func(f *os.File) error {
		w := bufio.NewWriterSize(&piecewise{file: f, yielder: y}, 128<<10) // which keeps its first error
		for _, b := range [][]byte{lengths, keyList, encoded, signature[:]} {
			_, _ = w.Write(b)
		}
		for _, p := range parcels {
			_, _ = w.Write(p.body[0])
			_, _ = w.Write(p.body[1])
		}
		return w.Flush()
	}, 0o600)
}

var errChanged = errors.New("its bytes have changed since it was written")

// An openFile is one whose lengths have been read.
type openFile struct {
	*os.File
	size, keysLength, headLength int64
}

func open(path string) (*openFile, error) {
	f, size, err := openPlain(path)
	if err != nil {
		return nil, err
	}
	var b [preamble]byte
	if _, err := f.ReadAt(b[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, f.Close())
	} else if err != nil || string(b[:len(magic)]) != magic {
		return nil, errors.Join(errors.New("it is no archive file of this program's format"), f.Close())
	}
	return &openFile{f, size, int64(binary.BigEndian.Uint32(b[len(magic):])), int64(binary.BigEndian.Uint32(b[len(magic)+4:]))}, nil
}

// openPlain refuses a device or pipe, which another firm may have sent, and which would never end.
func openPlain(path string) (f *os.File, size int64, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	} else if !info.Mode().IsRegular() {
		return nil, 0, errors.New("it is not a plain file")
	}
	f, err = os.Open(path)
	return f, info.Size(), err
}

func readAt(f *os.File, size, offset, length int64) ([]byte, error) {
	if length < 0 || length > maxPart || offset+length > size {
		return nil, errors.New("it is cut short")
	}
	b := make([]byte, length)
	_, err := f.ReadAt(b, offset)
	return b, err
}

var errKeysChanged = fmt.Errorf("its list of keys: %w", errChanged)

// readKeys checks the list against the file's head, since a lookup passes over a file on its word.
func readKeys(path string) ([]byte, error) {
	h, err := readHead(path, nil)
	if err != nil {
		return nil, err
	}
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	list, err := readAt(f.File, f.size, int64(preamble), f.keysLength)
	if err == nil && wire.Sum(list) != h.keys {
		return nil, errKeysChanged
	}
	return list, err
}

// A signedHead is that of a file whose signature has been checked.
type signedHead struct {
	head
	hash   wire.Hash
	bodies int64 // where those begin
	// isMisfit says that the file is longer or shorter than its blocks.
	isMisfit bool
}

// readHead reads the head of a file of c's union, or of one that it succeeds. With a nil charter it checks no signature.
func readHead(path string, c *charter.Charter) (*signedHead, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	at := int64(preamble) + f.keysLength
	b, err := readAt(f.File, f.size, at, f.headLength+int64(len(keys.Signature{})))
	if err != nil {
		return nil, err
	}
	h, r := &signedHead{hash: wire.Sum(b[:f.headLength]), bodies: at + int64(len(b))}, wire.NewReader(b[:f.headLength])
	if h.read(r); r.Done() != nil {
		return nil, errChanged
	}
	end := h.bodies
	for _, k := range h.blocks {
		end += int64(k.size)
	}
	if h.isMisfit = end != f.size; c == nil {
		return h, nil
	}
	switch own := c.Of(h.union); {
	case own == nil && c.Predecessor() != nil && h.isSignedIn(c, b[f.headLength:]):
		return nil, fmt.Errorf("%w %s: the firms have abandoned that, or this charter is not their newest", errRival, h.union.Short())
	case own == nil:
		return nil, fmt.Errorf("it is from union %s, but the charter is of union %s", h.union.Short(), c.Union().Short())
	case !h.isSignedIn(own, b[f.headLength:]):
		return nil, errors.New("it has changed since its server signed it, or the charter lacks that server")
	}
	return h, nil
}

// errRival is for a file that a server has made in a successor union which the charter lacks.
var errRival = errors.New("its server has made it in the successor union")

// isSignedIn reports whether a signature is by the key that a charter has for the head's server.
func (h *signedHead) isSignedIn(c *charter.Charter, signature []byte) bool {
	return c.Is(h.server, charter.Server) && c.Member(h.server).Key.Verify(keys.ForArchive, h.union, h.hash, keys.Signature(signature))
}

// A stored block is one in a file.
type stored struct {
	block
	file   *file
	offset int64
	keysAt int64
}

// A file is what readers remember of one.
type file struct {
	path    string
	archive *archive
	time    time.Time
}

func (h *signedHead) storedIn(f *file) (list []*stored) {
	offset, keysAt := h.bodies, int64(preamble)
	for _, k := range h.blocks {
		list = append(list, &stored{k, f, offset, keysAt})
		offset, keysAt = offset+int64(k.size), keysAt+int64(k.keysLength)
	}
	return list
}

func (f *file) read(offset int64, length uint64) ([]byte, error) {
	opened, size, err := openPlain(f.path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return readAt(opened, size, offset, int64(length))
}

func (k *stored) readKeys() ([]byte, error) { return k.file.read(k.keysAt, k.keysLength) }

func (k *stored) readBody() ([]byte, error) {
	body, err := k.file.read(k.offset, k.size)
	if err == nil && wire.Sum(body) != k.sum {
		return nil, errChanged
	}
	return body, err
}
