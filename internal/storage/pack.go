package storage

import "encoding/binary"

// A shard adds a few entries to each batch, too few to compress alone. But they
// mostly repeat its last few: the same incarnations, the request in the reply, the
// writes in both appends. So a piece may copy from the earlier pieces of its
// segment, which is only ever read from its start.
//
//	piece = length literal, then any number of: length distance length literal
const (
	minCopy    = 6
	packWindow = 2 << 10 // at least this much of the past is kept
)

// A packer holds a shard's newest entries, each followed by what is beside it.
type packer struct {
	entries []byte
	packed  int    // how many of those bytes are in pieces
	dropped uint16 // counts the bytes that were before them
	warmth  uint16 // only keeps the compiler from dropping warm
	seen    [256]occurrence
}

// An occurrence is where some bytes last began, counted like dropped, and more of
// their hash. Hundreds of packers take turns, so a look at the entries is dear.
type occurrence struct{ at, hash uint16 }

func (p *packer) empty() bool { return p.packed == len(p.entries) }

// restart keeps later pieces from copying from earlier ones.
func (p *packer) restart() { p.entries, p.packed = p.entries[:0], 0 }

// pack appends the piece that holds the entries added since the last.
func (p *packer) pack(b []byte) []byte {
	in, literal := p.entries, p.packed
	p.warm()
	for i := literal; i+8 <= len(in); {
		next := binary.LittleEndian.Uint64(in[i:])
		hash := next << (64 - 8*minCopy) * 0x9e3779b97f4a7c15
		before, here := p.seen[hash>>56], occurrence{p.dropped + uint16(i), uint16(hash >> 40)}
		p.seen[hash>>56] = here
		distance := int(here.at - before.at)
		if before.hash != here.hash || distance == 0 || distance > i || (binary.LittleEndian.Uint64(in[i-distance:])^next)<<(64-8*minCopy) != 0 {
			i += 1 + (i-literal)>>5 // faster through what looks random
			continue
		}
		end := i + minCopy
		for end+8 <= len(in) && binary.LittleEndian.Uint64(in[end:]) == binary.LittleEndian.Uint64(in[end-distance:]) {
			end += 8
		}
		for end < len(in) && in[end] == in[end-distance] {
			end++
		}
		for i > literal && i > distance && in[i-1] == in[i-1-distance] {
			i--
		}
		b = append(binary.AppendUvarint(b, uint64(i-literal)), in[literal:i]...)
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(end-i)), uint64(distance))
		i, literal = end, end
	}
	b = append(binary.AppendUvarint(b, uint64(len(in)-literal)), in[literal:]...)

	if drop := len(in) - packWindow; drop > packWindow {
		if cap(in) > 8*packWindow {
			p.entries = nil
		}
		p.entries, p.dropped = append(p.entries[:0], in[drop:]...), p.dropped+uint16(drop)
	}
	p.packed = len(p.entries)
	return b
}

// warm touches each line of memory that pack is likely to. Here the processor
// fetches them all at once, where there it would wait for each in turn.
func (p *packer) warm() {
	const line = 64
	var sum uint16
	for i := 0; i < len(p.seen); i += line / 4 {
		sum += p.seen[i].at
	}
	for i := max(0, p.packed-packWindow/2); i < p.packed; i += line {
		sum += uint16(p.entries[i])
	}
	p.warmth = sum
}

// unpack appends a piece's entries to those of its segment so far.
func unpack(entries, piece []byte) (_ []byte, ok bool) {
	in := varints{Rest: piece}
	for {
		if entries = append(entries, in.Take(in.Uint())...); len(in.Rest) == 0 {
			return entries, !in.Failed
		}
		length, distance := in.Uint(), in.Uint()
		if distance == 0 || distance > uint64(len(entries)) || length > maxBatch {
			return nil, false
		}
		for from := len(entries) - int(distance); length > 0; { // a copy may overlap itself
			n := min(int(length), len(entries)-from)
			entries, length = append(entries, entries[from:from+n]...), length-uint64(n)
		}
	}
}
