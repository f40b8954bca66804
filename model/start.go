package model

// Start names a first state.
type Start uint8

// In the first four, every replica holds its join grants and is in term 1.
const (
	NoLeader   Start = iota // all three have committed one write, which is confirmed
	FirstLeads              // the same, and the first seat leads
	ThirdLeads              // the same, and the third seat leads
	EmptyLog                // the third seat leads, and nothing is written yet
	JustMoved               // the second seat has just moved, and its successor is blank
	FirstBoot               // three empty disks

	// These lie a few steps into a rogue's run, so that a small search reaches what comes much later.

	RivalWrites  // the rogue leads, has forked, and has one write on each branch, which it has yet to send
	DoubleVote   // it has forked, and elected both honest replicas in term 2
	RivalLeader  // it has forked, and both it and the first seat lead term 2
	CloneAndMove // it has kept a process that a later stream displaced, and the second seat has moved
	SideBranch   // as RivalLeader; the first seat has a write confirmed, and the rogue has a longer log without it
	RivalOrders  // it leads, has forked, and has committed with each honest replica the order to move the other
	MarkAndFork  // it has committed the mark of B's move with A, and a later term with B, and is proven guilty
	TwinOpenings // two of its processes have opened blank under one number
	RivalCommits // it has forked after one confirmed write, has committed more with each honest replica, and is proven guilty
	TailInBackup // B's backup has an uncommitted tail of one branch, a write of the other is confirmed, and the fork is proven
	TwinRestarts // it has said farewell to the first seat, and two of its processes have gone on from there
)

// begin returns a scenario's first state.
func begin(s *Scenario, faults Faults) run {
	r := run{Scenario: s, faults: faults, telling: true}
	switch s.Start {
	case NoLeader:
		r.beginServing(1)
	case FirstLeads:
		r.beginServing(1, first)
	case ThirdLeads:
		r.beginServing(1, third)
	case EmptyLog:
		r.beginServing(0, third)
	case JustMoved:
		r.beginServing(1, third)
		r.moveAtOnce()
	case FirstBoot:
		for p := range successor {
			r.replicas[p].seat = seat(p)
			r.openBlank(p, 1, false)
		}
	case RivalWrites:
		r.beginServing(0, third)
		r.copyProcess(third)
		r.write(third)
		r.write(spare)
	case DoubleVote:
		r.beginServing(1)
		r.splitElection(second, spare)
	case RivalLeader:
		r.beginServing(0)
		r.splitElection(spare, second)
	case SideBranch:
		r.beginServing(0)
		r.splitElection(spare, second)
		for _, p := range []process{first, spare, spare, spare} {
			r.write(p)
		}
		r.commitWith(first, second)
	case CloneAndMove:
		r.beginServing(1, first)
		r.copyProcess(third)
		r.openBlank(third, 2, true)
		r.exchange(r.requestJoin(third, first))
		r.exchange(r.requestJoin(third, second))
		r.exchange(r.replicate(appendEntries, first, third, 1))
		r.moveAtOnce()
	case RivalOrders:
		r.beginServing(0, third)
		r.copyProcess(third)
		r.propose(third, orderFor(secondSeat))
		r.propose(spare, orderFor(firstSeat))
		r.exchange(r.replicate(appendEntries, third, first, 1))
		r.exchange(r.replicate(appendEntries, spare, second, 1))
	case MarkAndFork:
		r.beginServing(0, third)
		r.copyProcess(third)
		for _, v := range []value{orderFor(secondSeat), moveMark} {
			r.propose(third, v)
			r.commitWith(third, first)
		}
		r.exchange(r.campaign(second, spare, 2))
		r.commitWith(second, spare)
		r.convict()
	case RivalCommits:
		r.beginServing(1, third)
		r.copyProcess(third)
		for _, p := range []process{third, spare, spare} {
			r.write(p)
		}
		r.commitWith(third, first)
		r.commitWith(spare, second)
		r.convict()
	case TailInBackup:
		r.beginServing(0, third)
		r.copyProcess(third)
		for _, p := range []process{third, spare, spare} {
			r.write(p)
		}
		r.exchange(r.replicate(appendEntries, spare, second, 2))
		r.backUp(second)
		r.commitWith(third, first)
		r.commitWith(third, second)
		r.convict()
	case TwinRestarts:
		r.beginServing(1, first)
		r.sayFarewell(third, firstSeat)
		r.copyProcess(third)
		r.openIntact(third, 2)
		r.openIntact(spare, 2)
	case TwinOpenings:
		r.beginServing(1, first)
		r.copyProcess(third)
		r.openBlank(third, 2, true)
		r.openBlank(spare, 2, true)
	}
	r.finishStep()
	r.telling = false
	return r
}

// beginServing has all three in term 1 with their grants, and some writes confirmed.
func (r *run) beginServing(writes uint8, leaders ...process) {
	var log raftLog
	for r.writes < writes {
		r.writes++
		log = log.with(1, value(r.writes))
	}
	r.accepted, r.confirmed = log.records(), log.records()
	r.incarnations = [3]uint8{1, 1, 1}
	opening := stream{1, 1}
	for p := range successor {
		me := &r.replicas[p]
		*me = replica{
			status: follower, seat: seat(p), stream: opening, line: opening, lineJoined: true,
			term: 1, vote: seat(p), log: log, commit: log.length(),
		}
		for other := range successor {
			if other != p {
				me.peers[other] = peer{hears: opening, line: opening, granted: opening, verified: only(other)}
			}
		}
	}
	for _, p := range leaders {
		r.replicas[p].status = leader
	}
}

// commitWith has a leader and a follower commit the leader's log.
func (r *run) commitWith(p, to process) {
	for range 2 { // the second append brings the commit index
		r.exchange(r.replicate(appendEntries, p, to, r.replicas[p].log.length()))
	}
}

// splitElection forks the rogue. One branch elects the first seat, and the other takes part in a second election.
func (r *run) splitElection(nominee, voter process) {
	r.copyProcess(third)
	r.exchange(r.campaign(first, third, 2))
	r.exchange(r.campaign(nominee, voter, 2))
}

// moveAtOnce completes a move. The last committed entry stands for its mark, and the leaver is gone.
func (r *run) moveAtOnce() {
	r.replicas[second].status = stopped
	r.certified[secondSeat], r.arbiterApproved = r.replicas[first].committed(), true
	r.takeEffect(secondSeat, "the arbiter")
	for p := range processes {
		if r.replicas[p].running() && r.replicas[p].seat != secondSeat {
			r.adoptMove(p)
		}
	}
}
