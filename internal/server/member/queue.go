package member

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/window"
)

// A fairQueue holds the calls that wait for room in a leader's window. Each firm has a queue, and they are served in turn,
// by deficit round robin. So a flood delays only its own firm, and two floods get the same, however many clients they have.
type fairQueue struct {
	firms []firmQueue // all that have had a call
	turn  int
	count int
}

type firmQueue struct {
	queue
	firm   charter.Firm
	credit int // the weight that is left of its turn
}

func (c call) weight() int { return window.Weight(len(c.Value)) }

// add queues a call, or sheds it if too much of its firm's waits already.
func (f *fairQueue) add(srv *Server, c call) {
	firm, i := srv.Checker.Charter().Member(c.from.Member).Firm, 0
	for i < len(f.firms) && f.firms[i].firm != firm {
		i++
	}
	if i == len(f.firms) {
		f.firms = append(f.firms, firmQueue{firm: firm})
	}
	if f.firms[i].add(srv, c) {
		f.count++
	}
}

// pop takes the call whose turn it is, unless there is none or its value has more than so many bytes.
func (f *fairQueue) pop(srv *Server, mostBytes int) (c call, ok bool) {
	if f.count == 0 {
		return c, false
	}
	q := &f.firms[f.turn]
	for q.credit <= 0 || len(q.calls) == 0 {
		f.turn = (f.turn + 1) % len(f.firms)
		q = &f.firms[f.turn]
		q.credit = min(q.credit, 0) + turnWeight
	}
	if c, ok = q.pop(srv, mostBytes); ok {
		q.credit, f.count = q.credit-c.weight(), f.count-1
	}
	return c, ok
}

// noteWaits withholds credit from the firms whose calls have found no room.
func (f *fairQueue) noteWaits(srv *Server) {
	for i := 0; f.count > 0 && i < len(f.firms); i++ {
		if calls := f.firms[i].calls; len(calls) > 0 && srv.Now()-calls[0].at >= leaderWindow.Target {
			srv.NoteWait(calls[0].from.Member)
		}
	}
}

func (f *fairQueue) firmsWaiting() (n int) {
	for i := 0; f.count > 0 && i < len(f.firms); i++ {
		n += min(len(f.firms[i].calls), 1)
	}
	return n
}

func (f *fairQueue) takeAll(srv *Server) (calls []call) {
	for i := range f.firms {
		calls = append(calls, f.firms[i].takeAll(srv)...)
	}
	f.count = 0
	return calls
}

func (f *fairQueue) expire(srv *Server) {
	if f.count == 0 {
		return
	}
	f.count = 0
	for i := range f.firms {
		f.firms[i].expire(srv)
		f.count += len(f.firms[i].calls)
	}
}

// HoldsCalls reports whether any Member has calls that wait, or entries of its own with no receipt.
func (s *Server) HoldsCalls() bool { return s.backlog > 0 }

// A queue holds calls that wait, and counts them in their server's backlog.
type queue struct {
	calls []call
	bytes int
}

// add queues a call, or sheds it if too much waits already.
func (q *queue) add(srv *Server, c call) (isQueued bool) {
	if q.bytes >= queueBytes || q.bytes >= shortQueueBytes && srv.backlog >= serverBacklog {
		srv.Out.Shed(c.from, c.Request.Digest(), frame.Full)
		return false
	}
	q.push(srv, c)
	return true
}

func (q *queue) push(srv *Server, c call) {
	q.calls, q.bytes, srv.backlog = append(q.calls, c), q.bytes+c.Size(), srv.backlog+c.Size()
}

// pop takes the first call, unless there is none or its value has more than so many bytes.
func (q *queue) pop(srv *Server, mostBytes int) (c call, ok bool) {
	if len(q.calls) == 0 || len(q.calls[0].Value) > mostBytes {
		return c, false
	}
	c, q.calls[0] = q.calls[0], call{}
	if q.bytes, srv.backlog = q.bytes-c.Size(), srv.backlog-c.Size(); len(q.calls) == 1 {
		q.calls = q.calls[:0] // which keeps room for the next
	} else {
		q.calls = q.calls[1:]
	}
	return c, true
}

func (q *queue) takeAll(srv *Server) []call {
	calls := q.calls
	srv.backlog -= q.bytes
	*q = queue{}
	return calls
}

// expire drops the calls that have waited so long that their clients have given up, or will have sent them again.
func (q *queue) expire(srv *Server) {
	for len(q.calls) > 0 {
		c := &q.calls[0]
		if waited := srv.Now() - c.at; waited <= 4*srv.Peers.Timeout() && (c.Left == 0 || waited < c.Left) {
			return
		}
		q.pop(srv, len(c.Value))
	}
}
