package server

import (
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A replica's tail is the entries beyond its commit index. One with twice [replica.LongTail] may not stand, since its checkpoints are
// bounded, and it votes for no shorter log. So a rogue that could lengthen a tail at will could stop a shard for good.
//
// Beyond LongTail a leader takes no write and steps down at a checkpoint, so only elections add to a tail, an entry each.
// Every election takes an honest replica, as voter or as winner, and that one counts it. Only a fork gets round the count,
// by winning on one branch with a vote that was given to another. So a follower checks the tail that it is handed, too.

// elections counts those on a long tail that this replica has held with one peer, since the last commit. After every
// electionsInARow it pauses, each time for twice as long. A rogue thus gains under 400 entries from it in a year. And if a rogue has had
// an honest peer's elections fail, that peer waits no longer than the attack has lasted.
type elections struct {
	count       int
	last        uint64 // the end of the candidate's log at the latest
	pause       time.Duration
	pausedUntil time.Duration
}

// electionsInARow is enough for a peer that ends each of those terms to be ignored by both others, or for them to pair off.
const electionsInARow = 16

// maxHandedTail is the longest tail that a follower takes. It is more than elections add, and leaves room for more of them.
const maxHandedTail = 2*replica.LongTail - replica.LongTail/4

// paused reports whether to hold no election with the peer just now.
func (e *elections) paused(commit uint64, now time.Duration) bool {
	return now < e.pausedUntil && commit <= e.last
}

// note counts an election of a candidate whose log ends at last.
func (e *elections) note(last, commit uint64, now time.Duration) {
	if commit > e.last {
		*e = elections{}
	}
	if e.count, e.last = e.count+1, last; e.count%electionsInARow == 0 {
		e.pause = max(minElectionPause, 2*e.pause)
		e.pausedUntil = now + e.pause
	}
}

// noteElection counts a message that has just won this replica's vote, or made it the leader, if the candidate's
// tail is long. That goes by the candidate's own commit index, since a leader can keep a voter's as far behind as it likes.
func (s *shard) noteElection(peer *peerReplica, m *replica.Message, ledBefore bool, now time.Duration) {
	if !m.Type.Elects() {
		return
	}
	v := s.replica.View()
	voted := m.Type == replica.Vote && v.Term == m.Term && v.Vote == peer.seat
	switch won := !ledBefore && v.Lead == s.seat; {
	case voted && m.Index >= m.Commit+replica.LongTail:
		peer.elections.note(m.Index, v.Commit, now)
	case won && v.Last > v.Commit+replica.LongTail:
		peer.elections.note(v.Last-1, v.Commit, now) // without the entry that it has just added
	default:
		return
	}
	s.n.Disk.Set(storage.Row(storage.RowElections, s.id), s.peers[1].appendElections(s.peers[0].appendElections(nil)))
}

func (peer *peerReplica) appendElections(b []byte) []byte {
	e := &peer.elections
	for _, n := range [...]uint64{uint64(peer.server.id), uint64(e.count), e.last, uint64(e.pause)} {
		b = wire.AppendUint(b, n)
	}
	return b
}

// loadElections goes on with the counts from before a restart, or each would give a rogue dozens of entries. It takes back
// the election that began a pause, so that an operator can let an honest peer try once more.
func (s *shard) loadElections() error {
	row, err := s.n.Disk.Get(storage.Row(storage.RowElections, s.id))
	if row == nil || err != nil {
		return err
	}
	r := wire.NewReader(row)
	for range s.peers {
		peer := s.peerOf(charter.ID(r.Uint()))
		e := elections{count: int(r.Uint()), last: r.Uint(), pause: time.Duration(r.Uint())}
		if e.count > 0 && e.count%electionsInARow == 0 {
			e.count, e.pause = e.count-1, e.pause/2
		}
		if peer != nil {
			peer.elections = e
		}
	}
	if err := r.Done(); err != nil {
		return fmt.Errorf("the stored elections of shard %d are damaged: %w", s.id, err)
	}
	return nil
}

// handsTooLongATail reports whether a message would leave this replica with a tail that only a fork can have made. An honest
// leader may have been handed nearly as much, and have added to it. But then the third seat's holder is found out, or replaced.
func (s *shard) handsTooLongATail(leader *peerReplica, m *replica.Message) bool {
	commit := max(m.Commit, s.replica.Committed().Index)
	if m.Type != replica.Append || m.Index+uint64(len(m.Entries)) <= commit+maxHandedTail {
		return false
	}
	return !s.third(leader).server.shunned() && !s.replica.AwaitsEnactment()
}
