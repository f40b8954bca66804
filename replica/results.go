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
	results  []Output
	tree     chain.Tree
}

// pending is the batches that no follower has acknowledged yet, oldest first. They stay, across
// checkpoints, until they are sent or the leader steps down.
type pending struct {
	batches []*batch
	size    int
}

func resultSize(q *Request) int { return 128 + len(q.Key) }

func (p *pending) newest() *batch {
	if len(p.batches) == 0 {
		return nil
	}
	return p.batches[len(p.batches)-1]
}

func (p *pending) add(b *batch) {
	leaves := make([]wire.Hash, len(b.results))
	for i := range b.results {
		leaves[i] = ResultLeaf(b.results[i].Entry)
		p.size += resultSize(&b.results[i].Reply.Request)
	}
	if !chain.Accountable { // the root need only name the batch
		leaves = leaves[:1]
		binary.BigEndian.PutUint64(leaves[0][:], b.position)
	}
	b.tree = chain.NewTree(leaves)
	p.batches = append(p.batches, b)
}

func (p *pending) remove(i int) *batch {
	b := p.batches[i]
	p.batches = slices.Delete(p.batches, i, i+1)
	for k := range b.results {
		p.size -= resultSize(&b.results[k].Reply.Request)
	}
	return b
}

func (p *pending) append(to []byte) []byte {
	return wire.AppendList(to, p.batches, func(each **batch, to []byte) []byte {
		b := *each
		for _, v := range [...]uint64{b.position, b.index, b.askedAt[0], b.askedAt[1], b.askedAt[2]} {
			to = wire.AppendUint(to, v)
		}
		return wire.AppendList(to, b.results, func(out *Output, to []byte) []byte { return append(to, out.Entry...) })
	})
}

func (p *pending) read(r *wire.Reader, lastIndex uint64) {
	for range r.Count(maxPending / resultSize(&Request{})) {
		b := &batch{position: r.Uint(), index: r.UintBelow(lastIndex + 1), askedAt: [...]uint64{r.Uint(), r.Uint(), r.Uint()}}
		b.results = wire.ReadList(r, MaxRequests, func(out *Output, r *wire.Reader) {
			entry := r.Rest()
			out.Reply = new(Reply)
			out.Reply.read(r)
			out.Entry = slices.Clip(entry[:len(entry)-len(r.Rest())])
		})
		if len(b.results) == 0 || p.size > maxPending {
			r.Fail("a batch of no results, or too many results")
			return
		}
		p.add(b)
	}
}

// hold makes a batch of the results of the requests that were logged at a position.
func (r *Replica) hold(position uint64, replies []*Reply) *batch {
	b := &batch{position: position, index: r.ahead.index, results: make([]Output, len(replies))}
	for i, p := range replies {
		r.scratch.entry = p.Append(r.scratch.entry[:0])
		entry := slices.Clone(r.scratch.entry)
		// The reply outlives this step, and its key may point into memory that does not. So it is
		// decoded from its own entry, as it will be from a checkpoint.
		*p = Reply{}
		p.read(wire.NewReader(entry))
		b.results[i] = Output{Entry: entry, Reply: p}
	}
	r.pending.add(b)
	return b
}

// ask sends a follower a round, for a batch or for none. It names the log at a point that the
// follower has had time to get, and has not had time to drop.
func (r *Replica) ask(seat Seat, b *batch, heartbeat bool) {
	m := &Message{Type: Round, Term: r.term, Index: max(r.peers[seat].match, r.log.base.index), Heartbeat: heartbeat}
	if b != nil {
		m.Index, m.Results, b.askedAt[seat] = max(m.Index, b.index), b.tree.Root(), r.position+1
		r.claim(seat, b, m)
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
	for _, b := range r.pending.batches {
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
		for _, b := range r.pending.batches[:min(len(r.pending.batches), maxAsked)] {
			if b.askedAt[other] == 0 {
				r.ask(other, b, false)
			}
		}
	}
	r.quick = NoSeat
}

// sendResults logs the replies whose root an acknowledgement in this term repeats, and reports
// whether any were still pending.
func (r *Replica) sendResults(from Seat, ack *Message) bool {
	i := slices.IndexFunc(r.pending.batches, func(b *batch) bool {
		return b.tree.Root() == ack.Results && b.position < ack.Answers && b.index <= min(ack.Index, r.commit)
	})
	if i < 0 {
		return false
	}
	b := r.pending.remove(i)
	for leaf, out := range b.results {
		out.Results, out.Leaf = &b.tree, leaf
		r.output(out)
	}
	r.quick = from
	return true
}

// resign refuses everything that a leader owed.
func (r *Replica) resign() {
	for _, b := range r.pending.batches {
		for _, out := range b.results {
			if q := out.Reply.Request; q.Op == Get {
				r.decline(&Reply{Request: q, Status: NotLeader, Index: raftID(r.lead)})
			} else {
				r.decline(&Reply{Request: q, Status: Unknown})
			}
		}
	}
	for _, seat := range r.others() {
		r.peers[seat].match, r.peers[seat].commit = 0, 0
	}
	r.pending, r.ahead, r.quick = pending{}, nil, NoSeat
}
