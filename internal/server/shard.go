package server

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A shard is this server's replica of one shard, with its chain and its records.
type shard struct {
	n       *Node
	id      charter.Shard
	roster  charter.Roster
	seat    replica.Seat // that this server has, or had last
	seated  bool
	replica *replica.Replica
	log     *storage.ShardLog
	state   keeper
	peers   [2]peerReplica
	keys    witness.RecentKeys

	calls     []frame.Call   // requests that wait for the next seal
	reserved  int            // room in the log for calls that a follower has relayed
	relaying  bool           // such calls are being logged
	queued    bool           // the Node lists it as having some
	proposals *proposalQueue // calls that wait for room, or nil
	relays    []relay        // as a follower
	calledAt  time.Duration  // when it last logged a request, or was asked to sign a result

	steering
	opening    opening
	founder    founderMark
	inquiry    inquiry
	backup     backupMark
	doubt      doubt
	askers     []chain.Incarnation // in which this disk has lately asked the arbiter in doubt
	announcing announcing
	oldMark    bool // it has a move's mark from before a start without a stamp, and has committed nothing since
	missed     missedMoves
	lastCopies lastCopies
	old        *oldLog // or nil
	// resumptions counts the times that the chain has been cut back to an old log. A position names another entry after each.
	resumptions int
	moving
	churn        [charter.Seats]churn
	commitRate   commitRate
	snapshot     snapshot
	descent      descent
	attesting    attesting
	historyFetch historyFetch
	printsFetch  printsFetch
	certificates certificates
	retained
}

// A peerReplica is another replica of a shard, and so one of its resident witnesses.
type peerReplica struct {
	seat   replica.Seat
	server *peerServer
	feeding
	returning    returning
	sent         watched
	stopwatch    stopwatch
	allowance    allowance
	lagging      lagging
	leftOut      leftOut
	elections    elections
	offers       offers
	nuisance     nuisance
	supplier     supplier
	attester     attester
	asksAbout    replica.Link  // the newest version of the copy that it last asked to give up
	versions     versionWalk   // from its newest, if it has gone back to an old disk
	lastCopy     versionWalk   // from its newest, if a waiver had left it out
	awaits       []awaited     // the requests that it has relayed to this leader
	leftOneOutAt time.Duration // when it was last seen to lead, and leave a follower out; or 0
	stoodIn      uint64        // the last term in which it was seen ahead of the leader
	stoodAt      time.Duration
	hastenAt     time.Duration // when its request to join may next hasten a campaign
	doubt        peerDoubt
	inDoubt      bool // by its last word on its copy: it has asked to give that up, or has said that it cannot be counted on
}

func (s *shard) peerAt(seat replica.Seat) *peerReplica {
	if s.peers[0].seat == seat {
		return &s.peers[0]
	}
	return &s.peers[1]
}

// peerOf returns a server's replica, or nil if it is neither peer.
func (s *shard) peerOf(id charter.ID) *peerReplica {
	for i := range s.peers {
		if s.peers[i].server.id == id {
			return &s.peers[i]
		}
	}
	return nil
}

// heldBy reports whether a server has one of the seats.
func (s *shard) heldBy(id charter.ID) bool { return slices.Contains(s.roster.Seats[:], id) }

// stream returns the stream that is being written.
func (s *shard) stream() chain.Stream { return s.streamAt(s.log.Head.Position) }

// streamAt returns the stream that holds a position of the log.
func (s *shard) streamAt(position uint64) chain.Stream {
	return chain.StreamOf(s.n.signer.Member, s.id, s.log.OpeningAt(position).Stream)
}

// authenticate signs an entry of the log.
func (s *shard) authenticate(p chain.Point) chain.Authenticator {
	return s.n.signer.Authenticate(s.streamAt(p.Position), p.Position, p.Prev, p.Digest)
}

func (s *shard) logEvent(p replica.LocalEvent, seat replica.Seat) {
	if p == replica.Depose && !s.mayStand() {
		return
	}
	s.step(&replica.Input{Kind: replica.KindLocalEvent, Event: p, Seat: seat}, arrival{})
}

// An arrival is the signature that a message came with. Other inputs have the zero one.
type arrival struct {
	beside []byte           // as the log keeps it
	sender *evidence.Sender // as a feed inlines it, if it must
	// Otherwise it is at this index of this seal, for a witness that asks.
	seal  *chain.Parcel
	index int
}

// alone returns the arrival of a message that the other witness has perhaps never
// seen, or does not follow.
func alone(sender *evidence.Sender) arrival {
	return arrival{beside: storage.BesideWhole(sender), sender: sender}
}

// ack returns a message with the signature that it arrived with, as part of a receipt.
func (a *arrival) ack(in *replica.Input) *evidence.Ack {
	if !chain.Accountable || a.seal == nil {
		return nil
	}
	return &evidence.Ack{Authenticator: a.seal.Authenticator(a.index), Entry: in.Message.Append(nil)}
}

// stepWith is step for an input that has values beside its requests or writes.
func (s *shard) stepWith(in *replica.Input, from arrival, values [][]byte) chain.Point {
	if s.state.requests, s.state.values, s.state.leads = in.Requests, values, in.Message == nil; in.Message != nil {
		s.n.writes = in.Message.AppendWrites(s.n.writes[:0])
		s.state.requests = s.n.writes
	}
	logged := s.step(in, from)
	clear(s.state.stored)
	s.state = keeper{State: s.state.State, shard: s, stored: s.state.stored[:0]}
	return logged
}

// step logs an input that the gate admits, runs the reference on it, logs the
// outputs and puts them in the outbox. It returns where the input is.
func (s *shard) step(in *replica.Input, from arrival) (logged chain.Point) {
	n := s.n
	if n.err != nil {
		return logged
	}
	heard := in.Kind == replica.KindReceive && in.Stream == s.replica.Hears(in.Seat)
	committed := s.replica.Committed().Index
	s.replica.Share(&n.steps)
	var outputs []replica.Output
	var err error
	if n.Step == nil {
		outputs, err = s.replica.Step(&s.state, in)
	} else {
		outputs, err = n.Step(s.id, s.replica, &s.state, in)
	}
	if err != nil {
		n.fail(fmt.Errorf("shard %d: %w", s.id, err))
		return logged
	}
	n.scratch = in.Append(n.scratch[:0])
	if in.Kind == replica.KindOpen {
		s.log.AppendOpening(n.scratch, in.Stream, in.Blank(), s.state.Ordinal(0))
	} else {
		s.log.Append(n.scratch, from.beside)
	}
	logged, n.wrote = s.log.Last, true
	if in.Kind != replica.KindOpen && s.replica.Committed().Index > committed {
		s.noteCommit()
		s.clearOldMark()
		s.noteIfIntact()
	}
	if s.founder.present {
		s.spendFounderMark(in)
	}
	if s.backup.present {
		s.spendBackupMark(in)
	}

	now := n.Host.Now()
	n.activeAt = now
	if in.Kind == replica.KindRequests || in.Message != nil && in.Message.Results != (wire.Hash{}) {
		s.calledAt = now
	}
	for i := range s.peers {
		s.feed(&s.peers[i], in, from, heard, outputs, now)
	}
	s.keys.Note(in)
	var ack *evidence.Ack // that completes the receipts, if the input is one
	for i := range outputs {
		out := &outputs[i]
		if replica.KindOf(out.Entry) == replica.KindCheckpoint {
			s.log.AppendCheckpoint(out.Entry, s.state.Ordinal(s.replica.View().RootIndex))
			s.checkpointed(now)
			s.keys.Forget()
			s.mark(&s.peers[0]) // a witness replays past no checkpoint that is not signed
			s.mark(&s.peers[1])
			continue
		}
		s.log.Append(out.Entry, nil)
		switch {
		case out.Message != nil:
			s.post(out, now)
		case out.Reply != nil:
			if ack == nil && out.Results != nil {
				ack = from.ack(in)
			}
			s.reply(out, ack)
		}
	}
	s.dropSpentFallback()
	n.witness.Stepped(s.id)
	return logged
}
