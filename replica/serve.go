package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"quayside.example/ledgerwatch/wire"
)

// A pendingRead is a reply that waits for its quorum round. Its contents are
// fixed when the read is logged: if the round then shows that this replica still
// led, nothing newer had been committed at that moment.
type pendingRead struct {
	reply *Reply
	after uint64 // the round must answer a position beyond this
	aged  bool   // it has seen a checkpoint
}

func readSize(q *Request) int { return 128 + len(q.Key) }

// A pendingWrite is a proposal of this leader that is not yet committed.
type pendingWrite struct {
	request Request
	index   uint64
	aged    bool
}

// serve handles clients' requests.
func (r *Replica) serve(requests []Request) {
	asked, reads := r.position, len(r.reads)
	// A new leader may not know what is committed until it commits an entry itself.
	current := r.leads() && r.log.termAt(r.commit) == r.term
	tail := r.log.weightOf(r.commit, r.log.lastIndex())
	var entries []*pb.Entry
	for i := range requests {
		switch q := &requests[i]; {
		case !r.gate.terms.May(q.Client, q.Op != Get, q.Key):
			r.reply(&Reply{Request: *q, Status: Denied})
		case r.waiting():
			r.reply(&Reply{Request: *q, Status: Waiting})
		case !r.leads():
			r.reply(&Reply{Request: *q, Status: NotLeader, Index: raftID(r.lead)})
		case q.Op != Get:
			r.scratch.entry = q.Append(r.scratch.entry[:0])
			if w := weight(r.scratch.entry, q); tail+w <= maxUncommitted {
				tail += w
				entries = append(entries, &pb.Entry{Data: r.scratch.keep()}) // Raft copies it
				r.writes = append(r.writes, pendingWrite{request: *q, index: r.log.lastIndex() + uint64(len(entries))})
			} else {
				r.reply(&Reply{Request: *q, Status: Busy})
			}
		case !current || r.readBytes+readSize(q) > maxReadBytes:
			r.reply(&Reply{Request: *q, Status: Busy})
		default:
			p := &Reply{Request: *q, Status: OK, Index: r.commit, Record: r.get(wire.Sum(q.Key))}
			r.reads = append(r.reads, pendingRead{reply: p, after: asked})
			r.readBytes += readSize(q)
		}
	}

	sent := len(r.scratch.out)
	if len(entries) > 0 {
		r.propose(entries)
	}
	if len(r.reads) > reads {
		// One follower makes a quorum, and each message is logged twice and replayed four
		// times. So only the one that lately answered first is asked, unless it is in arrears.
		for _, seat := range r.others() {
			if (seat == r.quick || r.quick == NoSeat || reads > 0) && !appendsTo(r.scratch.out[sent:], seat) { // an append is a round too
				r.ask(seat, false)
			}
		}
	}
}

// canvass stops relying on one follower, and asks the other for the reads that wait.
func (r *Replica) canvass() {
	if r.quick != NoSeat && len(r.reads) > 0 {
		r.ask(r.seat.Third(r.quick), false)
	}
	r.quick = NoSeat
}

func appendsTo(outputs []Output, seat Seat) bool {
	for _, out := range outputs {
		if m := out.Message; m != nil && m.Type == Append && m.Seat == seat {
			return true
		}
	}
	return false
}

// propose proposes the last len(entries) pending writes.
func (r *Replica) propose(entries []*pb.Entry) {
	if !r.submit(entries) {
		first := len(r.writes) - len(entries)
		for _, w := range r.writes[first:] {
			r.reply(&Reply{Request: w.request, Status: Busy})
		}
		r.writes = r.writes[:first]
	}
}

// ask begins a quorum round with one follower.
func (r *Replica) ask(seat Seat, heartbeat bool) {
	r.tell(seat, &Message{Type: Round, Term: r.term, Commit: min(r.commit, r.peers[seat].match), Flag: heartbeat})
}

// confirm answers the reads that were logged before a position which a follower
// has answered in this term: with the leader, that follower is a quorum (R4).
func (r *Replica) confirm(answered uint64) {
	for len(r.reads) > 0 && r.reads[0].after < answered {
		r.reply(r.takeRead())
	}
}

func (r *Replica) takeRead() *Reply {
	p := r.reads[0].reply
	r.reads = rest(r.reads)
	r.readBytes -= readSize(&p.Request)
	return p
}

func (r *Replica) takeWrite() Request {
	q := r.writes[0].request
	r.writes = rest(r.writes)
	return q
}

// rest drops the first of a queue. One that empties, as most do, keeps its last place.
func rest[T any](queue []T) []T {
	if clear(queue[:1]); len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}

// resign refuses everything that a leader owed.
func (r *Replica) resign() {
	for len(r.reads) > 0 {
		r.reply(&Reply{Request: r.takeRead().Request, Status: NotLeader, Index: raftID(r.lead)})
	}
	for len(r.writes) > 0 {
		r.reply(&Reply{Request: r.takeWrite(), Status: Unknown})
	}
	for _, seat := range r.others() {
		r.peers[seat].match, r.peers[seat].commit = 0, 0
	}
	r.quick = NoSeat
}

// age refuses the requests that are about to see their second checkpoint, so
// that two segments always show what became of a request.
func (r *Replica) age() {
	for len(r.reads) > 0 && r.reads[0].aged {
		r.reply(&Reply{Request: r.takeRead().Request, Status: Busy})
	}
	for len(r.writes) > 0 && r.writes[0].aged {
		r.reply(&Reply{Request: r.takeWrite(), Status: Unknown})
	}
}
