package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// This file and rebuild.go are the whole boundary with etcd's Raft. Its only randomness is the
// election timeout, which is read when a follower ticks; so only leaders tick,
// and elections begin with a local event.

// electionTicks is how many ticks a leader lasts without hearing from a follower.
const electionTicks = 10

// transferContext is Raft's mark on a vote request that overrides a leader's lease.
const transferContext = "CampaignTransfer"

func raftID(s Seat) uint64 { return uint64(s+1) % uint64(NoSeat+1) }

func seatOf(id uint64) Seat { return Seat((id + uint64(NoSeat)) % uint64(NoSeat+1)) }

var raftTypes = [...]pb.MessageType{
	Round: pb.MsgHeartbeat, RoundAck: pb.MsgHeartbeatResp,
	Append: pb.MsgApp, AppendAck: pb.MsgAppResp,
	PreVote: pb.MsgPreVote, PreVoteAck: pb.MsgPreVoteResp,
	Vote: pb.MsgVote, VoteAck: pb.MsgVoteResp,
	Offer: pb.MsgSnap, TakeOver: pb.MsgTimeoutNow,
}

// A raftMessage holds everything that its Message points to.
type raftMessage struct {
	pb.Message
	kind                               pb.MessageType
	from, to                           uint64
	term, index, logTerm, commit, hint uint64
	rejected                           bool
}

// stepRaft gives Raft a message as if it came from a seat. An answer may point into it,
// and must be drained before the next.
func (r *Replica) stepRaft(from Seat, m *Message) {
	box := &r.scratch.message
	*box = raftMessage{
		kind: raftTypes[m.Type], from: raftID(from), to: raftID(r.seat),
		term: m.Term, index: m.Index, logTerm: m.LogTerm, commit: m.Commit, hint: m.Hint, rejected: m.Rejected,
	}
	msg := &box.Message
	msg.Type, msg.From, msg.To = &box.kind, &box.from, &box.to
	msg.Term, msg.Index, msg.LogTerm, msg.Commit = &box.term, &box.index, &box.logTerm, &box.commit
	switch m.Type {
	case Append:
		msg.Entries = raftEntries(m.Index+1, len(m.Entries), func(i int) LogEntry { return m.Entries[i] })
	case AppendAck, PreVoteAck, VoteAck:
		msg.Reject, msg.RejectHint = &box.rejected, &box.hint
	case Vote:
		if m.Forced {
			msg.Context = []byte(transferContext)
		}
	case Offer:
		msg.Snapshot = snapshot(logPoint{m.LogTerm, m.Index}, m.LogHash, m.Root, m.Table)
	}
	r.check(r.node.Step(msg))
}

func (r *Replica) check(err error) {
	if err != nil {
		r.fail(fmt.Errorf("raft: %w", err))
	}
}

// drain takes everything that Raft has ready, in a fixed order, and sends the
// messages that keep allows. Raft is told at once that entries are stable, which
// is safe because no output leaves the server before its stream is on disk (R5).
func (r *Replica) drain(keep func(*pb.Message) bool) {
	for r.err == nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.keep(&ready)
		r.act(&ready, keep)
	}
}

// keep takes in Raft's state, snapshot and entries.
func (r *Replica) keep(ready *raft.Ready) {
	r.follow(ready)
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.install(ready.Snapshot)
	}
	if len(ready.Entries) > 0 {
		r.giveUp(ready.Entries[0].GetIndex() - 1)
	}
	for _, e := range ready.Entries {
		if q := r.log.put(e.GetIndex(), LogEntry{e.GetTerm(), e.Data}); q.Op == Put && r.keeper != nil {
			r.keeper.Appended(e.GetIndex(), q)
		}
	}
}

// act applies what Raft has committed, and sends its messages.
func (r *Replica) act(ready *raft.Ready, keep func(*pb.Message) bool) {
	for i := 0; i < len(ready.CommittedEntries) && r.err == nil; i++ {
		if index := ready.CommittedEntries[i].GetIndex(); index > r.commit { // see reelect
			r.apply(index)
		}
	}
	for _, m := range ready.Messages {
		if keep == nil || keep(m) {
			r.send(m)
		}
	}
	r.node.Advance(*ready)
}

// follow copies Raft's term, vote and leader, and settles what a leader owed.
func (r *Replica) follow(ready *raft.Ready) {
	led := r.leads()
	if ready.HardState != nil {
		r.term, r.vote = ready.GetTerm(), seatOf(ready.GetVote())
	}
	if ready.SoftState != nil {
		r.lead, r.candidacy = seatOf(ready.Lead), candidacyOf(ready.RaftState)
	}
	if led && !r.leads() {
		r.resign()
	}
}

// send turns one of Raft's messages into outputs.
func (r *Replica) send(msg *pb.Message) {
	// After an acknowledgement Raft announces each new commit index with an empty
	// append. The next append or heartbeat carries it for nothing.
	if r.quiet && msg.GetType() == pb.MsgApp && len(msg.Entries) == 0 {
		return
	}
	to := seatOf(msg.GetTo())
	m := &Message{Term: msg.GetTerm(), Index: msg.GetIndex(), LogTerm: msg.GetLogTerm(), Commit: msg.GetCommit(), Rejected: msg.GetReject()}
	switch msg.GetType() {
	case pb.MsgApp:
		m.Type = Append
		entries := msg.Entries
		// Raft starts again from what was acknowledged. On a busy shard a checkpoint comes in every round
		// trip, so all would be sent twice. What was lost after all is asked for by a rejection, as ever.
		if sent := r.peers[to].sent; r.rebuilt && sent > m.Index {
			if sent-m.Index >= uint64(len(entries)) {
				return
			}
			entries, m.Index, m.LogTerm = entries[sent-m.Index:], sent, r.log.termAt(sent)
		}
		r.sendEntries(to, m, entries)
		return
	case pb.MsgHeartbeat:
		r.ask(to, nil, true)
		return
	case pb.MsgAppResp:
		m.Type, m.Answers, m.Hint, m.Commit = AppendAck, r.answering, msg.GetRejectHint(), r.commit
		if !m.Rejected {
			r.acknowledge(to, m, r.endorsing)
		}
	case pb.MsgPreVote:
		m.Type = PreVote
	case pb.MsgPreVoteResp:
		m.Type, m.Answers = PreVoteAck, r.answering
	case pb.MsgVote:
		m.Type, m.Forced, m.Commit = Vote, len(msg.Context) > 0, r.commit // so that the voter can tell how long the tail is
	case pb.MsgVoteResp:
		m.Type, m.Answers = VoteAck, r.answering
	case pb.MsgSnap:
		meta := msg.Snapshot.Metadata
		m.Type, m.Index, m.LogTerm = Offer, meta.GetIndex(), meta.GetTerm()
		m.LogHash, m.Root, m.Table = splitSnapshot(msg.Snapshot)
	case pb.MsgTimeoutNow:
		m.Type = TakeOver
	default: // Raft's answer to a heartbeat: see round
		return
	}
	r.tell(to, m)
}

// sendEntries sends an append, in as many pieces as the receiver's gate needs.
func (r *Replica) sendEntries(to Seat, m *Message, entries []*pb.Entry) {
	size := 0
	for _, e := range entries {
		value := int(r.log.at(e.GetIndex()).size)
		if len(m.Entries) == MaxRequests || size+value > MaxValues {
			r.sendAppend(to, m)
			m = &Message{Type: Append, Term: m.Term, Commit: m.Commit, Index: e.GetIndex() - 1, LogTerm: r.log.termAt(e.GetIndex() - 1)}
			size = 0
		}
		m.Entries = append(m.Entries, LogEntry{Term: e.GetTerm(), Write: e.Data})
		size += value
	}
	r.sendAppend(to, m)
}

// sendAppend names the log that an append continues. An append that ends where the newest
// results rest brings their root, so they need no round.
func (r *Replica) sendAppend(to Seat, m *Message) {
	m.LogHash, r.peers[to].sent = r.log.pointAt(m.Index).Hash, m.Index+uint64(len(m.Entries))
	if b := r.pending.newest(); b != nil && b.askedAt[to] == 0 && b.index == m.Index+uint64(len(m.Entries)) {
		m.Results, b.askedAt[to] = b.root, r.position+1
	}
	r.tell(to, m)
}

// silent is a raft.Logger that does no I/O.
type silent struct{}

func (silent) Debug(...any)                   {}
func (silent) Debugf(string, ...any)          {}
func (silent) Info(...any)                    {}
func (silent) Infof(string, ...any)           {}
func (silent) Warning(...any)                 {}
func (silent) Warningf(string, ...any)        {}
func (silent) Error(...any)                   {}
func (silent) Errorf(string, ...any)          {}
func (silent) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (silent) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (silent) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (silent) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
