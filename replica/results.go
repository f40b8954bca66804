package replica

import (
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Two firms sign every result. The leader sends a follower the Merkle root of the results that
// one step worked out, in the append that follows or else in a round. The follower has replayed
// that step, as it acts on nothing else. It repeats the root in its acknowledgement if it is in the
// leader's term and holds the log that the results rest on. With the leader it is a quorum, so that
// log is committed, and no newer leader had been elected when the requests arrived. Only then does
// the leader log the replies. A reply, the acknowledgement and the path between them are a receipt.

// ResultLeaf returns the leaf by which a root of results covers a reply's entry.
func ResultLeaf(entry []byte) wire.Hash {
	if !chain.Accountable {
		return wire.Hash{}
	}
	return chain.Leaf(entry)
}

// A batch is the results that one step worked out.
type batch struct {
	position uint64                // of the step's input
	index    uint64                // the results rest on the log up to here
	askedAt  [charter.Seats]uint64 // the position of the last message that brought a seat the root, or 0
	entries  []byte                // of the replies, one after the other
	count    int
	size     int // see resultSize
	root     wire.Hash
	tree     chain.Tree
}

// results are those of a batch that is being made.
type results struct {
	entries []byte
	leaves  []wire.Hash
	size    int
}

func (s *results) reset() { *s = results{entries: s.entries[:0], leaves: s.leaves[:0]} }

func (s *results) add(p *Reply) {
	start := len(s.entries)
	s.entries = p.Append(s.entries)
	s.leaves, s.size = append(s.leaves, ResultLeaf(s.entries[start:])), s.size+resultSize(&p.Request)
}

// pending is the batches that no follower has acknowledged yet, oldest first. They stay, across
// checkpoints, until they are sent or the leader steps down.
type pending struct {
	batches []batch
	size    int
}

func resultSize(q *Request) int {
	if q.Heads {
		return 192 + len(q.Key)
	}
	return 128 + len(q.Key)
}

func (p *pending) newest() *batch {
	if len(p.batches) == 0 {
		return nil
	}
	return &p.batches[len(p.batches)-1]
}

// add completes a batch with its results.
func (p *pending) add(b batch, s *results) {
	if b.count = len(s.leaves); !chain.Accountable { // the root need only name the batch
		s.leaves = s.leaves[:1]
		binary.BigEndian.PutUint64(s.leaves[0][:], b.position)
	}
	b.entries, b.size, b.tree = slices.Clone(s.entries), s.size, chain.NewTree(s.leaves)
	b.root = b.tree.Root()
	p.batches, p.size = append(p.batches, b), p.size+b.size
}

func (p *pending) remove(i int) batch {
	b := p.batches[i]
	p.batches, p.size = slices.Delete(p.batches, i, i+1), p.size-b.size
	return b
}

func (p *pending) append(to []byte) []byte {
	return wire.AppendList(to, p.batches, func(b *batch, to []byte) []byte {
		for _, v := range [...]uint64{b.position, b.index, b.askedAt[0], b.askedAt[1], b.askedAt[2]} {
			to = wire.AppendUint(to, v)
		}
		return append(wire.AppendCount(to, b.count), b.entries...)
	})
}

func (p *pending) read(r *wire.Reader, lastIndex uint64) {
	var s results
	for range r.Count(maxPending / resultSize(&Request{})) {
		b := batch{position: r.Uint(), index: r.UintBelow(lastIndex + 1), askedAt: [...]uint64{r.Uint(), r.Uint(), r.Uint()}}
		s.reset()
		for range r.Count(MaxRequests) {
			var reply Reply
			reply.read(r)
			s.add(&reply)
		}
		if r.Err() != nil || len(s.leaves) == 0 || p.size > maxPending {
			r.Fail("a batch of no results, or too many results")
			return
		}
		p.add(b, &s)
	}
}

// ask sends a follower a round, for a batch or for none. It names the log at a point that the
// follower has had time to get, and has not had time to drop.
func (r *Replica) ask(seat Seat, b *batch, heartbeat bool) {
	m := &Message{Type: Round, Term: r.term, Index: max(r.peers[seat].match, r.log.base.index), Heartbeat: heartbeat}
	if b != nil {
		m.Index, m.Results, b.askedAt[seat] = max(m.Index, b.index), b.root, r.position+1
	}
	m.LogHash, m.Commit = r.log.pointAt(m.Index).Hash, min(r.commit, m.Index)
	r.tell(seat, m)
}

// maxAsked bounds the rounds that one step sends one follower.
const maxAsked = 32

// askAgain follows an acknowledgement, before which the follower was known to hold the log up to
// matched. It asks for the batches that the follower can acknowledge now, and is not about to.
func (r *Replica) askAgain(seat Seat, ack *Message, matched uint64) {
	match, asked := r.peers[seat].match, 0
	if match < r.log.base.index {
		return
	}
	relied := seat == r.quick || r.quick == NoSeat || ack.Heartbeat
	for i := range r.pending.batches {
		b := &r.pending.batches[i]
		if b.index > match || asked == maxAsked {
			return
		}
		passedOver := b.askedAt[seat] != 0 && b.askedAt[seat] <= ack.Answers
		if passedOver || b.askedAt[seat] == 0 && (relied || b.index > matched) {
			r.ask(seat, b, false)
			asked++
		}
	}
}

// canvass stops relying on one follower, and asks the other for the oldest batches.
func (r *Replica) canvass() {
	if r.quick != NoSeat {
		other := r.seat.Third(r.quick)
		for i := range min(len(r.pending.batches), maxAsked) {
			if b := &r.pending.batches[i]; b.askedAt[other] == 0 {
				r.ask(other, b, false)
			}
		}
	}
	r.quick = NoSeat
}

// sendResults logs the replies whose root an acknowledgement in this term repeats, and reports
// whether any were still pending.
func (r *Replica) sendResults(from Seat, ack *Message) bool {
	i := slices.IndexFunc(r.pending.batches, func(b batch) bool {
		return b.root == ack.Results && b.position < ack.Answers && b.index <= min(ack.Index, r.commit)
	})
	if i < 0 {
		return false
	}
	b := r.pending.remove(i)
	r.scratch.sent = b.tree
	for leaf, rest := 0, b.entries; len(rest) > 0; leaf++ {
		out := Output{Reply: r.scratch.newReply(), Results: &r.scratch.sent, Leaf: leaf}
		out.Entry, rest = out.Reply.cut(rest)
		r.output(out)
	}
	r.quick = from
	return true
}

// cut decodes the first of a batch's entries.
func (p *Reply) cut(entries []byte) (first, rest []byte) {
	r := wire.NewReader(entries)
	p.read(r)
	return slices.Clip(entries[:len(entries)-len(r.Rest())]), r.Rest()
}

// resign refuses everything that a leader owed.
func (r *Replica) resign() {
	for _, b := range r.pending.batches {
		for rest := b.entries; len(rest) > 0; {
			var p Reply
			_, rest = p.cut(rest)
			if q := p.Request; q.Op == Get {
				r.decline(&Reply{Request: q, Status: NotLeader, Index: raftID(r.lead)})
			} else {
				r.decline(&Reply{Request: q, Status: Unknown})
			}
		}
	}
	for _, seat := range r.others() {
		r.peers[seat].progress = progress{}
	}
	r.pending, r.ahead, r.quick, r.transfer = pending{}, nil, NoSeat, transfer{}
}
