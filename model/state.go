package model

import "fmt"

// A process is one running copy of the replica program, or a backup of one's disk.
type process uint8

const (
	first     process = iota // A, always honest
	second                   // B, always honest, and the leaver if there is only one move
	third                    // C, or the rogue's first process
	successor                // S, which takes the seat that a move vacates
	spare                    // this slot and the next hold the rogue's copies, or an honest backup
	processes = spare + 2
)

// A processSet has a bit for each process.
type processSet uint8

const everyProcess processSet = 1<<processes - 1

func only(p process) processSet         { return 1 << p }
func (s processSet) has(p process) bool { return s&only(p) != 0 }

type seat uint8

const (
	firstSeat seat = iota
	secondSeat
	thirdSeat
	noSeat
)

func remaining(a, b seat) seat { return 3 - a - b }

// A stream is known by its number and its incarnation. Incarnations are random in the real
// system. Here they are counted for each seat, and are only ever compared for equality.
type stream struct{ number, incarnation uint8 }

func (s stream) String() string { return fmt.Sprintf("#%d%c", s.number, 'a'+s.incarnation-1) }

type status uint8

const (
	absent   status = iota
	backedUp        // a copy of a disk, which does not run
	joining         // waits for its two join grants
	follower
	candidate
	leader
	retired // has said farewell, and is yet to open its next stream
	stopped
)

// A replica is the state of one process.
type replica struct {
	status status
	seat   seat
	roster uint8 // 1 once it has heard of the move

	stream     stream
	line       stream // the blank opening that its line began with
	lineJoined bool   // some stream of this line has held both grants
	lostData   bool

	term   uint8
	vote   seat
	log    raftLog
	commit uint8
	floor  point

	peers [3]peer
}

func (r *replica) running() bool      { return r.status == joining || r.serving() }
func (r *replica) serving() bool      { return r.status >= follower && r.status <= leader }
func (r *replica) committed() raftLog { return r.log.upTo(r.commit) }

// A peer is what a replica knows of another seat.
type peer struct {
	hears   stream // the highest-numbered stream that it knows
	line    stream // where that stream's line began
	granted stream // the last stream that it gave a grant; only two drafts use it
	acked   point  // the most that it has acknowledged to that seat
	grant   grant  // from that seat, while it is joining
	// farewell is set from a farewell that names this peer until the next stream has joined.
	farewell bool

	// verified stands for the last entry that it has replayed of that seat. The model keeps no positions
	// or hashes. It keeps instead the processes whose history passes through that entry.
	verified processSet
	// forked is the branch.forked of that entry: the forks that it lies beyond.
	forked processSet
	// skipped is the forks that the replay began beyond, at a checkpoint that an outside witness had signed.
	skipped processSet
}

// A grant is the content of a join grant.
type grant struct {
	issuer   stream
	third    stream     // the stream that the issuer hears in the remaining seat
	through  processSet // the last entry that it has verified there, as in peer.verified
	forked   processSet // and as in peer.forked
	term     uint8
	floor    point
	lostData bool
	joined   bool // the issuer holds its own grants. It is noted only where a farewell needs it.
}

// A world is one state of the search. It holds only bytes, so that it can be copied and hashed cheaply.
type world struct {
	replicas [processes]replica
	branches [processes]branch
	delayed  message

	descents [2]descent // of the two honest replicas beside a rogue

	incarnations [3]uint8 // how many each seat has used
	convicted    bool     // the honest replicas hold a proof against the rogue

	// certified holds, for each seat whose stayers have certified its move, the log up to the mark.
	certified       [3]raftLog
	certifiedTwice  bool // a stayer has certified two moves. The leaver of one could approve that, and the arbiter the other.
	arbiterApproved bool
	moved           bool // a move has its third signature, and so has taken effect
	vacated         seat // by that move

	waivedIn uint8 // the last term before the waiver, or 0 if there has been none

	// What clients know.
	accepted       raftLog // the most records that a receipt has shown
	confirmed      raftLog // the most records that have passed Confirm
	confirmedRival bool    // so have records that part from those

	// What has been used of the bounds.
	writes, restarts, losses, copies, openings uint8
	reminders                                  uint8
	repairing                                  processSet // lost a disk, and has not caught up with a leader
	lossesClashed                              bool
}

// A run is a world in the middle of a step. Steps branch by copying it.
type run struct {
	world
	*Scenario
	faults Faults
	broken Property

	useOutsider bool // in this step the rogue offers a checkpoint that an outside witness has signed

	telling bool // set only when a trace is written
	story   string
}

func (r *run) has(f Faults) bool { return r.faults&f != 0 }

func (r *run) isRogue(p process) bool { return r.Rogue && r.replicas[p].seat == thirdSeat }

// holder returns the honest process that has a seat in a roster.
func (r *run) holder(s seat, roster uint8) process {
	if s == r.vacated && roster == 1 {
		return successor
	}
	return process(s)
}

// honestHolders lists the honest processes that hold the shard now.
func (r *run) honestHolders() []process {
	holders := &[3]process{first, second, third}
	if r.moved {
		holders[r.vacated] = successor
	}
	if r.Rogue {
		return holders[:2]
	}
	return holders[:]
}

// tell adds a line about a process to the trace. Callers with costly arguments check r.telling first.
func (r *run) tell(p process, format string, args ...any) {
	if r.telling {
		r.story += fmt.Sprintf("%s%v %s\n", r.name(p), r.replicas[p].stream, fmt.Sprintf(format, args...))
	}
}

func (r *run) name(p process) string {
	if r.OldDisks && p == r.backup() {
		return "backup"
	}
	if r.Rogue {
		return [processes]string{"A", "B", "R", "S", "R'", "R''"}[p]
	}
	return [processes]string{"A", "B", "C", "S"}[p]
}

// backup returns the slot of an honest server's backup, which is after that of a rogue's one copy.
func (r *run) backup() process { return spare + process(r.Copies) }

// tidy erases what can no longer matter, so that states which differ only there count as one.
func (r *run) tidy() {
	for p := range processes {
		me := &r.replicas[p]
		if me.status == absent {
			continue
		}
		if r.isRogue(p) && r.isSpent(p) {
			*me = replica{status: stopped, seat: thirdSeat}
			continue
		}
		if me.status == candidate && r.delayed.kind != voteRequest && r.delayed.kind != voteGranted {
			me.status = follower // its request or the answer was lost
		}
		committed := me.log.pointAt(me.commit)
		if me.floor <= committed {
			me.floor = 0
		}
		for s := range me.peers {
			other := &me.peers[s]
			if other.acked <= committed {
				other.acked = 0
			}
			if r.isRogue(p) {
				other.verified = 0 // a rogue need not check anything
			}
			if !r.has(GrantNamesGranted | BlankKnowsNoNumbers) {
				other.granted = stream{}
			}
		}
	}
	if r.forkIsProvable() {
		r.accepted = raftLog{}
		r.delayed.accepted = raftLog{}
	}
	if r.losses == r.Losses {
		r.repairing = 0
	}
	if r.convicted {
		r.forgetRogue()
	}
}
