package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A snapshot brings no prints. The replica fetches the rows that it has skipped while it serves, by following their hashes back from its root.

// A printsFetch is that walk. It ends where no row is missing.
type printsFetch struct {
	installed uint64          // the replica's last snapshot, when the walk began
	top       uint64          // where it began, or 0 if there is no walk
	next      replica.RowLink // the newest row that it has yet to pass
	beganAt   time.Duration
	askAt     time.Duration
	asked     int     // which of the peers
	fruitless int     // asks in a row that have brought nothing, of each peer in turn
	denied    [2]bool // by peer: it has answered its last ask with no row
}

func (s *shard) lacksPrints() bool {
	return chain.Accountable && s.state.PrintedTo() < s.replica.Committed().Root()
}

// mayGetPrints reports whether rows are missing that a peer may still supply. One that is silent may, for up to grace.
func (s *shard) mayGetPrints(now time.Duration) bool {
	w := &s.printsFetch
	return s.lacksPrints() && (w.top == 0 || now-w.beganAt < s.n.charter().Limits().Grace)
}

// awaitsPrints is mayGetPrints until both peers have been asked in vain.
func (s *shard) awaitsPrints(now time.Duration) bool {
	return s.mayGetPrints(now) && (s.printsFetch.top == 0 || s.printsFetch.fruitless <= 2*exhaustedAfter)
}

// mayGetPrints is what the witness goes by. It stops waiting early only if both peers have answered that they lack
// the next row. Silence does not count, or a short partition would cost true receipts.
func (n *Node) mayGetPrints(id charter.Shard) bool {
	s, now := n.byShard[id], n.Host.Now()
	if s == nil || !s.mayGetPrints(now) {
		return false
	}
	lacks := func(i int) bool { return s.printsFetch.denied[i] || s.peers[i].server.shunned() }
	return s.awaitsPrints(now) || !lacks(0) || !lacks(1)
}

// fetchPrints passes the rows that are here or in a spare, and asks for the next.
func (s *shard) fetchPrints(now time.Duration) {
	w := &s.printsFetch
	for budget := frame.MaxPrintRows; budget > 0 && s.lacksPrints(); budget-- {
		if installed := s.replica.Installed(); w.top == 0 || w.installed != installed {
			last := s.replica.LastRow()
			*w = printsFetch{installed: installed, top: last.End, next: last, beganAt: now}
		}
		if w.next.End <= s.state.PrintedTo() {
			s.state.SetPrintedTo(max(w.top, s.state.PrintedTo()))
			s.n.wrote, w.top = true, 0
			continue
		}
		if now < w.askAt {
			return
		}
		row, err := s.state.LinkedPrints(w.next)
		s.n.fail(err)
		var here bool
		if w.next, here = w.next.Before(row); !here {
			s.askForPrints(now)
			return
		}
	}
}

// askForPrints stays with a peer for as long as that sends all that it is asked for.
func (s *shard) askForPrints(now time.Duration) {
	w := &s.printsFetch
	if now < s.n.history.fetchAt {
		return
	}
	if w.fruitless > 0 || !s.peers[w.asked].server.usable() {
		w.asked = 1 - w.asked
	}
	w.askAt, w.fruitless = now+min(askAgainAfter<<min(w.fruitless/2, 16), maxVersionsPause), w.fruitless+1
	w.denied[w.asked] = false
	s.n.send(s.peers[w.asked].server.address(), &frame.PrintsAsk{Shard: s.id, From: w.next.End, To: s.state.PrintedTo()})
}

func (n *Node) showPrints(to transport.Peer, ask *frame.PrintsAsk) {
	if s := n.byShard[ask.Shard]; s == nil || !s.heldBy(to.Member) || n.disputes.Shunned(to.Member) {
		return
	}
	n.queueReading(reading{to, func(r storage.Reader) (frame.Frame, error) {
		rows, err := storage.PrintRows(r, ask.Shard, ask.From, ask.To, frame.MaxPrintRows)
		return &frame.Prints{Shard: ask.Shard, Rows: rows}, err
	}})
}

// fetchedPrints stores the rows that take the walk further.
func (n *Node) fetchedPrints(from charter.ID, f *frame.Prints) {
	s, now := n.byShard[f.Shard], n.Host.Now()
	if s == nil || !s.seated || s.peerOf(from) == nil {
		return
	}
	if s.descent.prints.follow(f.Rows, now); s.printsFetch.top == 0 {
		return
	}
	w, taken := &s.printsFetch, 0
	for _, row := range f.Rows {
		before, ok := w.next.Before(row)
		if !ok {
			continue // the other peer may have sent it meanwhile, to spoil this answer
		}
		s.state.PutPrints(w.next.End, row)
		w.next, taken = before, taken+1
	}
	if taken == 0 {
		w.denied[w.asked] = w.denied[w.asked] || len(f.Rows) == 0 && from == s.peers[w.asked].server.id
		return
	}
	if w.askAt, w.fruitless = 0, 0; taken < frame.MaxPrintRows {
		w.asked = 1 - w.asked
	}
	n.chargeHistory(taken*replica.PrintRowSize, now)
	s.fetchPrints(now)
}
