package replica

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/wire"
)

// A follower may give clients their results itself, a hop sooner than the leader could. The leader's half of
// such a receipt is a claim: a short message with its term, the root of the results, the follower's stream, and
// a position of that stream. The other half is an acknowledgement in that term, beyond that position.
//
// No replica has verified that acknowledgement, so a rogue follower can invent one for a leader that it has
// helped to depose. The claim makes that provable. It names a stream that has joined, so the rogue's vote is in
// the same stream, and a position from which the witnesses still have their records. An invented acknowledgement
// before the vote is then a fork, and one after it is a term that has gone back.
//
// And the leader no longer knows what was acknowledged. So it remembers what it has claimed, and the follower's next
// stream must take that into its floor (join.go).

// IsClaim reports whether a message is the leader's half of a receipt.
func (m *Message) IsClaim() bool {
	return (m.Type == Round || m.Type == Claim) && m.Beyond != 0 && m.Results != (wire.Hash{})
}

// AnsweredBy reports whether a message is a claim, and agrees with an acknowledgement at a position of its receiver's stream.
func (m *Message) AnsweredBy(ack *Message, position uint64) bool {
	agrees := ack.Results == m.Results && ack.Term == m.Term && ack.Roster == m.Roster
	return m.IsClaim() && ack.Type.Acknowledges() && agrees && position > m.Beyond
}

// claim makes a message that brings a batch's root into a claim, and reports whether it could.
func (r *Replica) claim(seat Seat, b *batch, m *Message) bool {
	p := &r.peers[seat]
	if p.seen == 0 || !chain.Accountable || r.parted(seat) {
		return false
	}
	m.Beyond = p.seen
	if b.index > r.commit {
		p.claimed = p.claimed.orLater(r.log.point(b.index))
	}
	return true
}

// claimedFor returns the end of all that a seat may have acknowledged to clients alone.
func (r *Replica) claimedFor(seat Seat) logPoint {
	if claimed, last := r.peers[seat].claimed, r.log.last(); !last.behind(claimed) {
		return claimed
	}
	return r.log.last()
}

// Seen returns the position that a claim would name in a seat's stream, or 0 if there can be no claim.
func (r *Replica) Seen(seat Seat) uint64 { return r.peers[seat].seen }

// Pending returns the results with a root and their tree, if they have not been sent. Neither may be changed.
func (r *Replica) Pending(root wire.Hash) ([]Output, *chain.Tree) {
	for i := len(r.pending.batches) - 1; i >= 0; i-- {
		if b := r.pending.batches[i]; b.tree.Root() == root {
			return b.results, &b.tree
		}
	}
	return nil, nil
}

// Last returns the point at the end of the log.
func (r *Replica) Last() Point { return r.log.pointAt(r.log.lastIndex()) }

// ShowsTerm reports whether a message's Term is its sender's own. A pre-vote is about a term to come.
func (m *Message) ShowsTerm() bool { return m.Type != PreVote && m.Type != PreVoteAck }
