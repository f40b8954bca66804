package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// approvers returns the servers that may approve a move, as far as this one knows.
func (n *Node) approvers(move *charter.Move) []charter.ID {
	arbiter := n.charter().Arbiter(move.Shard, move.From)
	if n.disputes.State(arbiter) == dispute.Exposed {
		// Its firm is the rogue one, so the stayers are honest and certify no rival.
		return []charter.ID{move.Leaver(), move.To}
	}
	return []charter.ID{move.Leaver(), arbiter}
}

// approve gives a move its third signature. The move is on this server's disk before the signature leaves,
// and the roster that it starts from is then no longer the newest, so no rival is ever approved here.
func (n *Node) approve(from transport.Peer, move charter.Move) {
	c := n.charter()
	if move.From != c.Roster(move.Shard) {
		n.disputes.Inquire(from) // one of the two lacks a move
		return
	}
	if c.CheckProposed(&move, keys.ForMoved) != nil || !slices.Contains(n.approvers(&move), n.signer.Member) {
		return
	}
	if c.Arbiter(move.Shard, move.From) == n.signer.Member && c.ArbiterAt(n.settled.version, move.Shard, move.From) != n.signer.Member {
		return // the arbiter before it may not have heard that it is replaced
	}
	// A leaver that has committed the mark of another move may have certified that one.
	if s := n.byShard[move.Shard]; s != nil && s.replica.Marked() {
		return
	}
	move.Approver, move.Approval = n.signer.Member, n.signer.Sign(keys.ForMoved, move.Digest())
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
	next    int // the version that is being waited out
	since   time.Duration
}

var settledRow = []byte{storage.RowSettled}

func (s *settledCharter) load(disk storage.Reader, c *charter.Charter) error {
	row, err := disk.Get(settledRow)
	s.version = min(int(wire.NewReader(row).Uint32()), c.Version())
	s.next = s.version
	return err
}

func (s *settledCharter) tick(disk storage.Disk, c *charter.Charter, now time.Duration) {
	if s.next > s.version && now-s.since >= c.Limits().Grace {
		s.version = s.next
		disk.Set(settledRow, wire.AppendUint(nil, uint64(s.version)))
	}
	if s.next == s.version {
		s.next, s.since = c.Version(), now
	}
}
