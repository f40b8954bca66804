package model

import "fmt"

type kind uint8

const (
	noMessage kind = iota
	joinRequest
	joinGrant
	joinRefusal
	voteRequest
	voteGranted
	appendEntries // also a round: it carries the results that rest on its log
	bareRound     // results without their log, only under RoundCommitsNothing
	snapshotOffer // a committed log, of which the receiver is shown only the end
	acknowledgement
)

// A message is one signed entry of its sender's stream.
type message struct {
	kind             kind
	from, to         process
	sender, receiver stream
	roster           uint8
	term             uint8

	line       stream // the blank opening of the sender's line
	lineJoined bool   // in a join request
	grant      grant  // in a join grant. A request uses only lostData.
	shown      uint8  // in a refusal: the number of the receiver's own that it is shown
	lostData   bool   // in a refusal: the receiver's disk is shown to be empty or old

	last   point   // in a vote request
	log    raftLog // in an append or a snapshot, and repeated in its acknowledgement; in a grant, the anchor
	commit uint8

	// An append of the leader's whole log carries the results of its writes, and of a read that returns
	// every record. The acknowledgement repeats them.
	hasResults bool
	read       uint8   // the index at which the read is answered
	accepted   raftLog // what clients had accepted when the read was sent

	audit audit
}

// compose starts a message, which takes up a position on its sender's stream.
func (r *run) compose(k kind, from, to process) message {
	me := &r.replicas[from]
	r.logEntry(from)
	m := message{kind: k, from: from, to: to, sender: me.stream, line: me.line, roster: me.roster, term: me.term}
	if k != joinRequest {
		m.receiver = me.peers[r.replicas[to].seat].hears
	}
	m.audit = r.planAudit(from, to)
	return m
}

// receive has a process handle a message. It returns the answer, if there is one,
// and whether the message had any effect.
func (r *run) receive(m *message) (answer message, heeded bool) {
	me := &r.replicas[m.to]
	addressed := m.kind == joinRequest || m.receiver == me.stream
	shunned := r.convicted && (r.isRogue(m.from) || r.isRogue(m.to))
	if !me.running() || !addressed || m.roster != me.roster || shunned {
		return message{}, false
	}
	if r.telling {
		r.tell(m.to, "gets from %s%v %v", r.name(m.from), m.sender, *m)
	}
	switch m.kind {
	case joinRequest:
		return r.onJoinRequest(m)
	case joinGrant:
		return message{}, r.onJoinGrant(m)
	case joinRefusal:
		r.onJoinRefusal(m)
		return message{}, true
	default:
		return r.onRaftMessage(m)
	}
}

// exchange delivers a message and its answer at once.
func (r *run) exchange(m message) {
	if answer, _ := r.receive(&m); answer.kind != noMessage {
		r.receive(&answer)
	}
}

// send takes a message, and then its answer, to each of their fates: delivered, delayed or lost.
// To lose a request is no different from never sending it.
func (r run) send(m message, next func(run)) {
	if r.Delay && r.delayed.kind == noMessage && m.kind != joinRefusal {
		later := r
		later.delayed = m
		if r.telling {
			later.tell(m.from, "sends %s %v, which is delayed", r.name(m.to), m)
		}
		next(later)
	}
	r.deliver(m, next)
}

func (r run) deliver(m message, next func(run)) {
	answer, heeded := r.receive(&m)
	if !heeded {
		return
	}
	next(r)
	if answer.kind != noMessage && r.broken == "" {
		r.send(answer, next)
		r.deliverToTwins(answer, next)
	}
}

// deliverToTwins lets the rogue give one answer to all of its processes.
func (r run) deliverToTwins(m message, next func(run)) {
	if r.copies == 0 || !r.isRogue(m.to) {
		return
	}
	for m.to = third; m.to < processes; m.to++ {
		if r.isRogue(m.to) {
			r.receive(&m)
		}
	}
	next(r)
}

func (m message) String() string {
	switch m.kind {
	case joinRequest:
		return fmt.Sprintf("a join request (line %v, lost data %t)", m.line, m.grant.lostData)
	case joinGrant:
		return fmt.Sprintf("a join grant (term %d, floor %v, lost data %t)", m.grant.term, m.grant.floor, m.grant.lostData)
	case joinRefusal:
		return fmt.Sprintf("a refusal that shows number %d", m.shown)
	case voteRequest:
		return fmt.Sprintf("a vote request for term %d", m.term)
	case voteGranted:
		return fmt.Sprintf("a vote in term %d", m.term)
	case appendEntries:
		return fmt.Sprintf("an append of %v (term %d, commit %d)", m.log, m.term, m.commit)
	case snapshotOffer:
		return fmt.Sprintf("a snapshot of %v (term %d)", m.log, m.term)
	case bareRound:
		return fmt.Sprintf("a round with results from %v", m.log)
	default:
		return fmt.Sprintf("an acknowledgement of %v", m.log)
	}
}
