package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// approvers returns the servers to ask for a move's approval: the leaver, the arbiter and any that it has replaced.
func (n *Node) approvers(move *charter.Move) []charter.ID {
	approvers := append(n.charter().Arbiters(move.Shard, move.From), move.Leaver())
	if n.anyExposed(move) {
		return append(approvers, move.To)
	}
	return approvers
}

// anyExposed reports whether there is a proof against the leaver or an arbiter. Its firm is then the rogue
// one, so both stayers are honest, and certify no rival.
func (n *Node) anyExposed(move *charter.Move) bool {
	return n.exposed(move.Leaver()) || slices.ContainsFunc(n.charter().Arbiters(move.Shard, move.From), n.exposed)
}

// A permit says whether a server may approve a move.
type permit byte

const (
	mayNot          permit = iota
	mayIfHandedOver        // if both stayers say that the former arbiters have
	may
)

// mayApprove says whether no rival of a move can have been approved elsewhere. An arbiter that is replaced approves nothing more,
// but passes the move on, and so tells the next that it has approved none. Or it has told the holders. Failing both, the next waits.
func (n *Node) mayApprove(from charter.ID, move *charter.Move) (_ permit, passTo charter.ID) {
	c, self := n.charter(), n.signer.Member
	if !slices.Contains(n.approvers(move), self) {
		return mayNot, 0
	} else if n.anyExposed(move) || self == move.Leaver() && n.byShard[move.Shard].mayApproveLeaving() {
		return may, 0
	} else if self == move.Leaver() {
		return mayNot, 0
	}
	arbiters := c.Arbiters(move.Shard, move.From)
	i := slices.Index(arbiters, self)
	passedOn, settled := i > 0 && from == arbiters[i-1], i < len(c.ArbitersAt(n.settled.version, move.Shard, move.From))
	switch present := i+1 == len(arbiters); {
	case !n.forgotNoRival(move): // even if it is passed on: this server may have waited that out, and approved a rival
		return mayNot, 0
	case present && (settled || passedOn):
		return may, 0
	case present:
		return mayIfHandedOver, 0
	case settled || passedOn:
		return mayNot, arbiters[i+1]
	}
	return mayNot, 0
}

// awaitedArbiters returns the arbiters that a replica has waited for, for longer than `patience`. A move
// also waits for those that the present one has lately replaced.
func (s *shard) awaitedArbiters(now time.Duration) []charter.ID {
	c := s.n.charter()
	switch overdue := now - c.Limits().Patience; {
	case s.doubt.since != 0 && s.doubt.since < overdue:
		return s.awaitedInDoubt()
	case s.markedAt != 0 && s.markedAt < overdue && s.replica.Marked():
		return c.Arbiters(s.id, s.roster)[len(c.ArbitersAt(s.n.settled.version, s.id, s.roster))-1:]
	}
	return nil
}

// passOn hands a move to the next arbiter, but no rival after it.
func (n *Node) passOn(next charter.ID, move charter.Move) {
	row, last := storage.Row(storage.RowPassedOn, move.Shard), charter.Move{}
	encoded, err := n.Disk.Get(row)
	if n.fail(err); encoded != nil {
		last.Read(wire.NewReader(encoded))
	}
	if last.From != move.From {
		n.Disk.Set(row, move.Append(nil))
		n.restamp()
	} else if last.Digest() != move.Digest() {
		return
	}
	n.send(transport.Peer{Member: next}, &frame.ApprovalAsk{Move: move})
}

// approve gives a move its third signature. The move is on this server's disk before the signature leaves,
// and the roster that it starts from is then no longer the newest, so no rival is ever approved here.
func (n *Node) approve(from transport.Peer, move charter.Move) {
	if move.From != n.charter().Roster(move.Shard) {
		n.disputes.Inquire(from) // one of the two lacks a move
		return
	}
	if n.charter().CheckProposed(&move, keys.ForMoved) != nil {
		return
	}
	permitted, passTo := n.mayApprove(from.Member, &move)
	if passTo != 0 && n.seekAffirmation(from, move) { // the next arbiter has none of this one's notes (displaced.go)
		delete(n.affirmations, vacancy{move.Shard, move.Seat})
		n.passOn(passTo, move)
	}
	if permitted == mayNot {
		return
	}
	// A leaver that has committed the mark of another move may have certified that one.
	if s := n.byShard[move.Shard]; s != nil && s.replica.Marked() {
		return
	}
	if !n.anyExposed(&move) && !n.seekAffirmation(from, move) { // with two honest stayers, one would refill the other with the mark
		return
	}
	if permitted == mayIfHandedOver && !n.affirmedHandovers(&move) {
		return
	}
	delete(n.affirmations, vacancy{move.Shard, move.Seat})
	move.Approver, move.Approval = n.signer.Member, n.signer.Sign(keys.ForMoved, move.Signed())
	n.restamp()
	news := &frame.News{Moves: []charter.Move{move}}
	if err := n.disputes.Learn(news); err != nil {
		n.fail(err)
	}
	for _, id := range append(move.From.Seats[:], move.To) {
		if id != n.signer.Member {
			n.send(transport.Peer{Member: id}, news)
		}
	}
}

// A settledCharter follows the newest version of the charter that this server has known for `grace`. Honest servers meet within
// that time. So an arbiter that such a version replaces has stopped approving, and all that it approved is known.
type settledCharter struct {
	version int
	aging   []agingVersion       // newer ones, the oldest first
	said    charter.PerFirm[int] // the newest that each firm says is settled
}

// An agingVersion says since when this process has known a version.
type agingVersion struct {
	version int
	since   time.Duration
}

var settledRow = []byte{storage.RowSettled}

func (s *settledCharter) load(disk storage.Reader, c *charter.Charter) error {
	row, err := disk.Get(settledRow)
	s.version = min(int(wire.NewReader(row).Uint32()), c.Version())
	return err
}

func (s *settledCharter) tick(disk storage.Disk, c *charter.Charter, now time.Duration) {
	for len(s.aging) > 0 && now-s.aging[0].since >= c.Limits().Grace {
		s.advance(disk, s.aging[0].version)
		s.aging = s.aging[1:]
	}
	if last := len(s.aging) - 1; c.Version() > s.version && (last < 0 || c.Version() > s.aging[last].version) {
		s.aging = append(s.aging, agingVersion{c.Version(), now})
	}
}

func (s *settledCharter) advance(disk storage.Disk, version int) {
	if version > s.version {
		s.version = version
		disk.Set(settledRow, wire.AppendUint(nil, uint64(version)))
	}
}

// heard takes the word of two firms that a version is settled. An empty disk would otherwise wait for servers that are long gone.
func (s *settledCharter) heard(disk storage.Disk, c *charter.Charter, from charter.ID, version int) {
	m := c.Member(from)
	if version = min(version, c.Version()); !m.Server || m.Standing != charter.Active || version <= s.version {
		return
	}
	own := s.said.Of(m.Firm)
	*own = version
	for _, theirs := range s.said {
		if theirs != nil && theirs != own {
			s.advance(disk, min(version, *theirs))
		}
	}
}
