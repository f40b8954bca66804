package witness

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A witness keeps the links of what it audited for a while, so that a fork that a
// client reports can be proven with no help from the server that made it.
const (
	pastFor      = time.Minute
	maxPastLinks = 1 << 19 // 32 MiB
)

// A piece is a segment of a replayed chain, short of the checkpoint that ends it.
type piece struct {
	before chain.Head
	length uint64
	links  blocks[evidence.Link]
	// The checkpoint and the inputs, until the whole piece is confirmed, each as a string
	// after its place in the piece. Outputs can be made again.
	inputs blocks[byte]
	// seal is the highest authenticator in the piece that met the chain, if any.
	seal claim
	// unstampable says that it was not replayed here, or holds an input that the gate refuses.
	unstampable bool
}

func (p *piece) link(position uint64) *evidence.Link {
	i := position - p.before.Position - 1
	if full := uint64(len(p.links.full)); i/linksInBlock < full {
		return &p.links.full[i/linksInBlock][i%linksInBlock]
	}
	return &p.links.open[i%linksInBlock]
}

const (
	linksInBlock = 64
	bytesInBlock = 4 << 10
)

// blocks is a list that grows without being copied.
type blocks[T any] struct {
	open []T
	full [][]T
}

// room is how many fit in the blocks, if all are of one size.
func (b *blocks[T]) room() int { return (len(b.full) + 1) * cap(b.open) }

// reserve makes room for n more in the open block.
func (b *blocks[T]) reserve(n, block int) {
	if len(b.open)+n > cap(b.open) {
		if len(b.open) > 0 {
			b.full = append(b.full, b.open)
		}
		b.open = make([]T, 0, max(n, block))
	}
}

type pastPiece struct {
	track *track
	piece *piece
	at    time.Duration
}

// history is a chain as a witness has rebuilt it: consecutive pieces up to head.
type history struct {
	head    chain.Head
	pieces  []*piece
	settled int // pieces, from the first, that have given up their entries
}

// push extends the chain by an entry.
func (h *history) push(entry []byte, digest wire.Hash) {
	if len(h.pieces) == 0 || replica.KindOf(entry) == replica.KindCheckpoint {
		h.pieces = append(h.pieces, &piece{before: h.head})
	}
	p := h.pieces[len(h.pieces)-1]
	h.head = h.head.Next(digest)
	p.links.reserve(1, linksInBlock)
	p.links.open = append(p.links.open, evidence.Link{Digest: digest, Hash: h.head.Hash})
	if kind := replica.KindOf(entry); kind.IsInput() || kind == replica.KindCheckpoint {
		p.inputs.reserve(len(entry)+8, bytesInBlock)
		p.inputs.open = wire.AppendBytes(wire.AppendUint(p.inputs.open, p.length), entry)
	}
	p.length++
}

// index returns which piece holds a position, or -1.
func (h *history) index(position uint64) int {
	if position > h.head.Position {
		return -1
	}
	if n := len(h.pieces); n > 0 && position > h.pieces[n-1].before.Position {
		return n - 1
	}
	return sort.Search(len(h.pieces), func(i int) bool { return h.pieces[i].before.Position >= position }) - 1
}

// hashAt returns the chain's hash at a position, if that is in memory.
func (h *history) hashAt(position uint64) (wire.Hash, bool) {
	if i := h.index(position); i >= 0 {
		return h.pieces[i].link(position).Hash, true
	}
	return h.head.Hash, position == h.head.Position
}

// restartAt makes the chain end at before, where a checkpoint or the very first
// entry is about to be pushed. What is in memory is kept if it leads there.
func (h *history) restartAt(before chain.Head) {
	keep := 0
	if i := h.index(before.Position); i >= 0 {
		if p := h.pieces[i]; p.before.Position+p.length == before.Position && p.link(before.Position).Hash == before.Hash {
			keep = i + 1
		}
	}
	clear(h.pieces[keep:])
	h.head, h.pieces, h.settled = before, h.pieces[:keep], min(h.settled, keep)
}

// trail returns the way from a position to an authenticator that met the chain.
func (h *history) trail(position uint64) (t evidence.Trail, ok bool) {
	i := h.index(position)
	if i < 0 {
		return t, false
	}
	t.From.Position = position
	t.From.Hash, _ = h.hashAt(position)
	for _, p := range h.pieces[i:] {
		last := p.before.Position + p.length
		if p.seal.position >= position {
			last = p.seal.position
		}
		for next := max(position, p.before.Position) + 1; next <= last; next++ {
			t.Digests = append(t.Digests, p.link(next).Digest)
		}
		if p.seal.position >= position {
			t.To = p.seal.authenticator()
			return t, len(t.Digests) <= evidence.MaxTrail
		}
	}
	return t, false
}

// segment returns the entries from the last checkpoint at or before from, through
// last, if they are in memory. It lacks its End, and has nil for outputs.
func (h *history) segment(from, last uint64) *evidence.Segment {
	i := h.index(from)
	if i < h.settled || last > h.head.Position {
		return nil
	}
	s := &evidence.Segment{Prev: h.pieces[i].before.Hash}
	for _, p := range h.pieces[i:] {
		entries := make([][]byte, p.length)
		for _, block := range append(slices.Clip(p.inputs.full), p.inputs.open) {
			for r := wire.NewReader(block); len(r.Rest()) > 0; {
				place := r.Uint()
				entries[place] = r.Bytes(len(block))
			}
		}
		s.Entries = append(s.Entries, entries[:min(p.length, last-min(last, p.before.Position))]...)
	}
	return s
}

// fillOutputs puts back the outputs that a segment from memory lacks.
func fillOutputs(s *evidence.Segment, gate replica.Gate, state trie.State) (err error) {
	r, next := replica.New(gate), 0
	var due []replica.Output
	if s.First() > 1 {
		r, due, err = replica.Restore(state, gate, s.First(), s.Entries[0])
		next = 1
	}
	last := len(s.Entries) - 1
	for last > 0 && s.Entries[last] != nil {
		last--
	}
	for i := next; i <= last && err == nil; i++ {
		var in *replica.Input
		if len(due) > 0 {
			s.Entries[i], due = due[0].Entry, due[1:]
		} else if in, err = replica.ParseInput(s.Entries[i]); err == nil {
			due, err = r.Step(state, in)
		}
	}
	return err
}

// settle drops the entries of the pieces that are confirmed to their end.
func (t *track) settle() {
	for ; t.settled+1 < len(t.pieces) && t.pieces[t.settled+1].before.Position < t.confirmed.position && t.refused == 0; t.settled++ {
		p := t.pieces[t.settled]
		t.stamp(p, p.before.Position+p.length+1)
		p.inputs = blocks[byte]{}
		p.seal.detach()
		t.w.past = append(t.w.past, pastPiece{t, p, t.w.World.Now()})
		t.w.pastLinks += p.links.room()
	}
}

func (w *Witness) forgetPast(now time.Duration) {
	for len(w.past) > 0 && (w.pastLinks > maxPastLinks || now-w.past[0].at > pastFor) {
		t, p := w.past[0].track, w.past[0].piece
		w.past[0], w.past = pastPiece{}, w.past[1:]
		w.pastLinks -= p.links.room()
		if t.settled > 0 && t.pieces[0] == p {
			t.pieces[0], t.pieces = nil, t.pieces[1:]
			t.settled--
		}
	}
}
