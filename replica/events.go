package replica

import "go.etcd.io/raft/v3"

// A LocalEvent is a decision that a server takes by its own clock or its own view of
// the network. Any local event is allowed at any time, so none can be a deviation.
type LocalEvent byte

// The local events. Those that concern another replica name its seat.
const (
	Tick       LocalEvent = 1 + iota // a leader sends heartbeats
	Campaign                         // ask for pre-votes
	Depose                           // ask for votes although the leader is heard
	Forget                           // stop believing in the leader
	Transfer                         // hand leadership to a seat
	Reoffer                          // offer a seat the newest snapshot, or send a leaver what it lacks
	Install                          // the offered state is stored whole
	Rejoin                           // ask a seat for its join grant again
	Checkpoint                       // close the segment early
	Condemn                          // a seat's holder is proven guilty: hear it no more, and need no join grant from it
	Farewell                         // end this stream, so that the next needs only that seat's join grant
	Canvass                          // a leader asks both followers for its rounds, until one has answered
)

// handleEvent handles one of the server's own decisions. One that makes no sense just
// now does nothing.
func (r *Replica) handleEvent(p LocalEvent, seat Seat) {
	if r.membership == outside {
		return
	}
	if p == Rejoin && seat != r.seat {
		r.requestJoin(seat)
	}
	if p == Condemn && seat != r.seat && !r.peers[seat].condemned {
		r.condemn(seat)
	}
	if r.membership != joined {
		return
	}
	switch leads := r.leads(); {
	case p == Tick && leads:
		r.node.Tick()
		r.transfer.ticks++
		r.noteTransfer()
	case p == Canvass && leads:
		r.canvass()
	case p == Transfer && leads:
		r.node.TransferLeader(raftID(seat))
		r.noteTransfer()
	case p == Reoffer && r.keepsUp(seat):
		r.keepUp(seat)
	case p == Reoffer && leads && seat != r.seat:
		r.node.ReportSnapshot(raftID(seat), raft.SnapshotFailure)
		r.ask(seat, nil, true)
	case p == Farewell && seat != r.seat:
		r.sayFarewell(seat)
	case p == Forget && !leads:
		r.forget()
	case p == Campaign && r.mayCampaign():
		r.check(r.node.Campaign())
	case p == Campaign:
		r.questionFloor()
	case p == Depose && r.lead != NoSeat && r.mayCampaign():
		r.stepRaft(r.lead, &Message{Type: TakeOver, Term: r.term})
	case p == Install && r.offer != nil:
		offer := r.offer
		r.answering, r.offer = offer.Position, nil
		if r.reconcile(offer.Seat, offer.Message) {
			r.stepRaft(offer.Seat, offer.Message)
		}
	}
	r.drain(nil)
}
