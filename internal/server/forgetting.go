package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A server that has lost its disk has forgotten which moves it signed.
//
// Attack: a rogue forks while one honest holder is cut off, and that one is replaced. A signer of the move loses its disk,
// and comes back where it reaches only those two. It helps them to confirm results, or to make a rival move.
//
// Defence: such a server first asks the other honest signer that the move would have had. A holder asks the arbiter,
// and the arbiter asks the holder that is to leave. It waits for `grace` at most, since honest servers meet within that time.
//
// Limit: a disk that is put back to an earlier state, and that no peer shows to be old, looks like any crash.

// forgetting is a server's asking whether its rosters are the newest, for as long as it may have forgotten a move.
type forgetting struct {
	active bool
	since  time.Duration
	// checks are with the other possible signers of each move that this server could sign, by the charter plannedBy.
	checks    map[check]bool // whether it is answered
	plannedBy *charter.Charter
}

// A check is one question to one server: whether it knows of no move from a shard's roster. The answer holds for
// later rosters too, since whoever had signed a forgotten move from one of those would have known of that roster by then.
type check struct {
	with  charter.ID
	shard charter.Shard
}

// A doubt says that a replica has lost data, and its arbiter has yet to say that no move was lost with it.
// The replica is refilled, and serves. But it signs no move, and nothing that it says or witnesses is confirmed.
type doubt struct {
	present bool
	waiver  uint64 // a later one than this ends it
	since   time.Duration
}

var forgotRow = []byte{storage.RowForgot}

func (s *shard) doubtRow() []byte { return storage.Row(storage.RowForgot, s.id) }

// loadForgetting is called at a start, before any shard is opened.
func (n *Node) loadForgetting(emptyDisk bool) error {
	row, err := n.Disk.Get(forgotRow)
	if row != nil || emptyDisk {
		n.noteForgetting()
	}
	return err
}

// checksThatAre returns the checks that are answered, or those that are not, in order.
func (g *forgetting) checksThatAre(answered bool) (list []check) {
	for k, is := range g.checks {
		if is == answered {
			list = append(list, k)
		}
	}
	slices.SortFunc(list, func(a, b check) int { return cmp.Or(cmp.Compare(a.with, b.with), cmp.Compare(a.shard, b.shard)) })
	return list
}

// noteForgetting notes that the disk may lack a move which this server has signed.
func (n *Node) noteForgetting() {
	if !n.forgetting.active {
		n.forgetting = forgetting{active: true, since: n.Host.Now()}
		n.Disk.Set(forgotRow, []byte{1})
	}
}

func (s *shard) loadDoubt() error {
	row, err := s.n.Disk.Get(s.doubtRow())
	s.doubt = doubt{present: row != nil, waiver: wire.NewReader(row).Uint(), since: s.n.Host.Now()}
	return err
}

// beginDoubt is called when a replica opens blank because it has lost data.
func (s *shard) beginDoubt() {
	s.n.noteForgetting()
	s.doubt = doubt{present: true, waiver: s.roster.Waiver(), since: s.n.Host.Now()}
	s.n.Disk.Set(s.doubtRow(), wire.AppendUint(nil, s.doubt.waiver))
	s.peers[0].server.pingAt, s.peers[1].server.pingAt = 0, 0
}

// endDoubtIfDue also goes on if the arbiter is proven guilty. Both peers are then honest, and one would know of the move.
func (s *shard) endDoubtIfDue() {
	if !s.doubt.present {
		return
	}
	arbiter := s.n.charter().Arbiter(s.id, s.roster)
	overruled := s.roster.Waiver() > s.doubt.waiver || s.n.disputes.State(arbiter) == dispute.Exposed
	if overruled || !s.seated || s.n.knowsNoMove(arbiter, s.id) {
		s.doubt = doubt{}
		s.n.Disk.Delete(s.doubtRow())
		s.n.witness.Stepped(s.id)
	}
}

// knowsNoMove reports whether a server has said that it knows of no move from a shard's roster, or need not be asked.
func (n *Node) knowsNoMove(with charter.ID, id charter.Shard) bool {
	return !n.forgetting.active || n.forgetting.checks[check{with, id}]
}

// inDoubt reports whether a move may have been forgotten by this server, or by the peer whose replies are to be confirmed.
// A replica that has since learnt of the move still has the log of the other branch, which is outside the roster.
func (n *Node) inDoubt(server charter.ID, id charter.Shard) bool {
	s := n.byShard[id]
	peer := s.peerOf(server)
	return s.doubt.present || s.replica.Outside() || peer != nil && slices.Contains(peer.server.doubts, id)
}

// doubts returns the shards that a peer is told of. A replica that has yet to join may have lost a doubt with its disk.
func (n *Node) doubts(peer charter.ID) (shards []charter.Shard) {
	if !n.forgetting.active {
		return nil
	}
	for _, s := range n.shards {
		if !s.heldBy(peer) {
			continue
		}
		if s.doubt.present || s.seated && s.replica.View().Waiting && !n.knowsNoMove(n.charter().Arbiter(s.id, s.roster), s.id) {
			shards = append(shards, s.id)
		}
	}
	return shards
}

// noteDoubts takes a peer's word on its doubts, and lets the witness confirm what waited for the former ones.
// A peer with another charter ends none, since it may have learnt of the very move that it had forgotten.
func (p *peerServer) noteDoubts(ping *frame.Ping) {
	former, doubts := p.doubts, ping.Doubts
	if ping.Charter != p.n.charter().Digest() {
		doubts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(former, doubts))))
	}
	if p.doubts = doubts; slices.Equal(former, doubts) {
		return
	}
	p.n.Disk.Set(p.doubtsRow(), wire.AppendList(nil, doubts, func(id *charter.Shard, b []byte) []byte { return wire.AppendUint(b, *id) }))
	for _, s := range p.n.shards {
		if s.heldBy(p.id) {
			p.n.witness.Stepped(s.id)
		}
	}
}

func (p *peerServer) doubtsRow() []byte { return wire.AppendUint([]byte{storage.RowDoubts}, p.id) }

// loadDoubts recalls a peer's doubts, since its log may be replayed before its next ping comes.
func (p *peerServer) loadDoubts() error {
	row, err := p.n.Disk.Get(p.doubtsRow())
	if row != nil {
		p.doubts = wire.ReadList(wire.NewReader(row), len(row), func(id *charter.Shard, r *wire.Reader) { *id = charter.Shard(r.Uint32()) })
	}
	return err
}

// plan lists the checks that a charter calls for. Any outside witness may become the arbiter,
// and asks at once, as a holder may be dead by the time that its seat is to move.
func (g *forgetting) plan(c *charter.Charter, self charter.ID) {
	checks := map[check]bool{}
	for _, k := range g.checksThatAre(true) {
		checks[k] = true
	}
	for id := range charter.Shard(c.Shards()) {
		roster := c.Roster(id)
		var others []charter.ID
		if arbiter := c.Arbiter(id, roster); slices.Contains(roster.Seats[:], self) {
			others = []charter.ID{arbiter}
		} else if arbiter == self || slices.Contains(c.Outside(id), self) {
			others = roster.Seats[:]
		}
		for _, with := range others {
			checks[check{with, id}] = g.checks[check{with, id}]
		}
	}
	g.checks, g.plannedBy = checks, c
}

// checkRosters is called every second or so.
func (n *Node) checkRosters(now time.Duration) {
	g := &n.forgetting
	if g.active && now-g.since >= n.charter().Limits().Grace {
		*g = forgetting{}
		n.Disk.Delete(forgotRow)
	} else if g.active && g.plannedBy != n.charter() {
		g.plan(n.charter(), n.signer.Member)
	}
	for _, s := range n.shards {
		s.endDoubtIfDue()
	}
	asks := map[charter.ID][]frame.RosterNumber{}
	for _, k := range g.checksThatAre(false) {
		asks[k.with] = append(asks[k.with], frame.RosterNumber{Shard: k.shard, Number: n.charter().Roster(k.shard).Number})
	}
	for _, with := range slices.Sorted(maps.Keys(asks)) {
		n.send(transport.Peer{Member: with}, &frame.RosterAsk{Asker: n.incarnation, Rosters: asks[with]})
	}
}

// answerRosters says from which of some rosters this server knows of no move. One that it has certified may have been approved.
func (n *Node) answerRosters(to transport.Peer, ask *frame.RosterAsk) {
	answer := &frame.RosterAnswer{Asker: ask.Asker}
	for _, r := range ask.Rosters {
		if s := n.byShard[r.Shard]; r.Number != n.charter().Roster(r.Shard).Number {
			n.disputes.Inquire(to)
		} else if s == nil || !s.seated || !s.replica.Marked() {
			answer.Rosters = append(answer.Rosters, r)
		}
	}
	n.send(to, answer)
}

func (n *Node) heardOfRosters(from charter.ID, f *frame.RosterAnswer) {
	for _, r := range f.Rosters {
		k := check{from, r.Shard}
		if _, asked := n.forgetting.checks[k]; !asked || f.Asker != n.incarnation {
			continue
		}
		if n.forgetting.checks[k] = true; n.byShard[r.Shard] != nil {
			n.byShard[r.Shard].endDoubtIfDue()
		}
	}
}
