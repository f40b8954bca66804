package replica

import (
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft cannot export its volatile state. So at each checkpoint it is built afresh from the kept state alone, which is the
// only way for a replay that starts there to agree with the live server. It is also how a follower's Match can fall.
//
// Anyone who sends a replica calls can bring on a checkpoint in every round trip. So whatever takes a round trip must outlast one:
// a candidacy, a transfer of the lead, a probe of a follower (see renewed), and results that await their acknowledgement (results.go).
//
// Two things are forgotten, and neither helps a rogue. One is which seat has refused a candidate, who then only waits longer for a vote.
// No granted vote is ever held, as the first one wins. The other is how long a leader has gone unanswered, which a rogue can reset by answering.

// A candidacy says which answers a replica that stands for election is waiting for.
type candidacy byte

const (
	notStanding candidacy = iota
	askingForPreVotes
	askingForVotes
)

func candidacyOf(state raft.StateType) candidacy {
	switch state {
	case raft.StatePreCandidate:
		return askingForPreVotes
	case raft.StateCandidate:
		return askingForVotes
	}
	return notStanding
}

// A transfer is a leader's attempt to hand over. The zero value is none.
type transfer struct {
	to    uint64 // Raft's name for the seat
	ticks uint64 // since it began; Raft gives it up at electionTicks
}

func (t transfer) underWay() bool { return t.to != raft.None }

// noteTransfer follows whatever may have begun or ended a transfer.
func (r *Replica) noteTransfer() {
	if to := r.node.BasicStatus().LeadTransferee; to != r.transfer.to || to == raft.None {
		r.transfer = transfer{to: to}
	}
}

// rebuild replaces the RawNode by one in the same role.
func (r *Replica) rebuild() {
	if r.leads() && r.tail() >= LongTail {
		r.keepTailFromGrowing()
	}
	switch {
	case r.leads():
		r.reelect()
	case r.lead != NoSeat:
		r.startRaft(r.term, r.vote, r.commit)
		r.stepRaft(r.lead, &Message{Type: Round, Term: r.term})
		r.drain(nil)
	case r.candidacy == askingForVotes:
		r.standAgain(r.commit)
	case r.candidacy == askingForPreVotes:
		r.startRaft(r.term, r.vote, r.commit)
		r.check(r.node.Campaign())
		r.discardReady()
	default:
		r.startRaft(r.term, r.vote, r.commit)
	}
}

// startRaft makes a RawNode that follows nobody.
func (r *Replica) startRaft(term uint64, vote Seat, commit uint64) {
	hard := &pb.HardState{Term: &term, Vote: new(raftID(vote)), Commit: &commit}
	node, err := raft.NewRawNode(&raft.Config{
		ID: raftID(r.seat), Storage: storage{r, hard}, Applied: commit, Logger: silent{},
		ElectionTick: electionTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 32, DisableProposalForwarding: true,
	})
	if r.check(err); err == nil {
		r.node = node
	}
}

// discardReady drops what Raft has ready, which the replica has kept and sent before.
func (r *Replica) discardReady() {
	for r.node.HasReady() {
		r.node.Advance(r.node.Ready())
	}
}

// standAgain makes a fresh RawNode a candidate in the replica's term, by an invented pre-vote.
func (r *Replica) standAgain(commit uint64) {
	r.startRaft(r.term-1, NoSeat, commit)
	r.check(r.node.Campaign())
	r.discardReady()
	r.stepRaft(r.others()[0], &Message{Type: PreVoteAck, Term: r.term})
	r.discardReady()
}

// keepTailFromGrowing comes before the rebuild of a leader that has a long tail, to which that would add an entry. One that
// has added only the empty entry of its election drops that, and gets the very same back. It must not step down: anyone can bring on
// a checkpoint, and could so end every term before its first commit. Any other leader has had its chance.
func (r *Replica) keepTailFromGrowing() {
	if last := r.log.lastIndex(); r.log.termAt(last-1) < r.term {
		r.log.cutFrom(last)
		return
	}
	r.lead = NoSeat
	r.resign()
}

// renewed returns a follower's rejection as one of Raft's latest probe, since Raft heeds no other. Each rebuild probes
// further on. If those came faster than answers, a follower that is behind would never be sent what it lacks.
func (r *Replica) renewed(from Seat, rejection *Message) *Message {
	m := *rejection
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == raftID(from) && p.State == tracker.StateProbe {
			m.Index = max(m.Index, p.Next-1)
		}
	})
	return &m
}

// reelect makes a fresh RawNode win, by an invented vote, the term that the replica already leads.
// Like any new leader it appends an empty entry, unless it is handing over.
func (r *Replica) reelect() {
	vote := &Message{Type: VoteAck, Term: r.term}
	if r.transfer.underWay() && r.mayHideLastEntry() {
		// A successor needs the whole log, and would never have it if each checkpoint added an entry. So Raft is
		// elected without the last one, and its empty entry is dropped. It then finds the real one in that place.
		whole := r.log
		r.log.cutFrom(whole.lastIndex())
		r.standAgain(min(r.commit, r.log.lastIndex()))
		r.stepRaft(r.others()[0], vote)
		r.log = whole
		r.discardReady()
	} else {
		r.standAgain(r.commit)
		r.stepRaft(r.others()[0], vote)
		r.drain(func(m *pb.Message) bool { p := &r.peers[seatOf(m.GetTo())]; return p.match == 0 && !p.short })
	}
	r.resumeTransfer()
	for _, seat := range r.others() {
		if p := &r.peers[seat]; p.match > 0 {
			r.stepRaft(seat, &Message{Type: AppendAck, Term: r.term, Index: p.match})
		} else if p.short {
			// Raft heeds only the rejection of its latest probe. If checkpoints come faster than
			// answers, that never arrives, and the follower would never be offered a snapshot.
			r.stepRaft(seat, &Message{Type: AppendAck, Term: r.term, Index: r.log.lastIndex() - 1, Rejected: true})
		}
	}
	r.rebuilt = true
	r.drain(nil)
	r.rebuilt = false
}

// mayHideLastEntry reports whether the last entry can stand for that of an election, and Raft would come to the same commit index.
func (r *Replica) mayHideLastEntry() bool {
	last := r.log.last()
	acknowledged := max(r.peers[r.others()[0]].match, r.peers[r.others()[1]].match) == last.index
	return last.index > r.log.base.index && last.term == r.term && (r.commit < last.index || acknowledged)
}

// resumeTransfer has a fresh leader go on with a transfer, for the ticks that are left. A successor that has the whole log is told again to stand.
func (r *Replica) resumeTransfer() {
	if !r.transfer.underWay() {
		return
	}
	r.node.TransferLeader(r.transfer.to)
	for range r.transfer.ticks {
		r.node.Tick()
	}
	r.discardReady()
}
