// Package outbox collects all that a server's shards say in one batch, and makes of it one seal and a few frames for each receiver.
package outbox

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/prefetch"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

const (
	// frameBytes is the size at which another frame is begun.
	frameBytes = 2 << 20
	// mostAnswers bounds those that wait for a receiver that does not read. It will ask again for the rest.
	mostAnswers = 1 << 14
	// mostHeld bounds their values in the same way. Only a follower holds any: those that it passes back.
	mostHeld = 8 << 20
	// So many receivers are kept for later batches, each with room for at most so many answers.
	mostSpare, spareAnswers = 32, 256
)

// An Outbox is for one goroutine. The zero value is empty.
type Outbox struct {
	statements
	receivers []*receiver
	spare     []*receiver // whose room for answers is used again
	byPeer    map[transport.Peer]*receiver
	proposals []*closing.Proposal
	declines  []frame.Outgoing
}

// A receiver is what waits for one connection, but for statements.
type receiver struct {
	peer      transport.Peer
	epochs    []*epoch.Certified
	told      map[*epoch.Certified]bool
	finals    []*epoch.Vouches
	relayed   []frame.SignedReport
	forwarded []frame.Call
	shed      [frame.BusyReasons][]wire.Hash
	answers   []answer
	held      int // the bytes of their values
}

type answer struct {
	frame.Answer
	vouches *epoch.Vouches
	load    func(*reference.Record) reference.Value
}

func (o *Outbox) to(peer transport.Peer) *receiver {
	r := o.byPeer[peer]
	if r == nil {
		if o.byPeer == nil {
			o.byPeer = map[transport.Peer]*receiver{}
		}
		if last := len(o.spare) - 1; last >= 0 {
			r, o.spare = o.spare[last], o.spare[:last]
		} else {
			r = new(receiver)
		}
		r.peer = peer
		o.receivers, o.byPeer[peer] = append(o.receivers, r), r
	}
	return r
}

// Answer queues a result. Its value is loaded only when the receiver has room for it, so a few small requests cannot fill the server's memory.
func (o *Outbox) Answer(to transport.Peer, v *epoch.Vouches, a frame.Answer, load func(*reference.Record) reference.Value) {
	if r := o.to(to); len(r.answers) < mostAnswers && r.held+len(a.Value) <= mostHeld {
		r.answers, r.held = append(r.answers, answer{a, v, load}), r.held+len(a.Value)
	}
}

// Shed tells a client that a request was not taken.
func (o *Outbox) Shed(to transport.Peer, request wire.Hash, why frame.BusyReason) {
	r := o.to(to)
	r.shed[why] = append(r.shed[why], request)
}

// Forward passes a client's call on to its shard's leader.
func (o *Outbox) Forward(leader charter.ID, call *frame.Call) {
	r := o.to(transport.Peer{Member: leader})
	r.forwarded = append(r.forwarded, *call)
}

// Pass gives a follower a receipt.
func (o *Outbox) Pass(follower charter.ID, v *epoch.Vouches) {
	r := o.to(transport.Peer{Member: follower})
	r.finals = append(r.finals, v)
}

// Relay passes on another server's report.
func (o *Outbox) Relay(to charter.ID, report frame.SignedReport) {
	r := o.to(transport.Peer{Member: to})
	r.relayed = append(r.relayed, report)
}

// Tell gives a server or a client an epoch, ahead of all else in the batch.
func (o *Outbox) Tell(to transport.Peer, e *epoch.Certified) {
	r := o.to(to)
	if r.told == nil {
		r.told = map[*epoch.Certified]bool{}
	}
	if !r.told[e] {
		r.epochs, r.told[e] = append(r.epochs, e), true
	}
}

// Propose gives every councillor a proposal.
func (o *Outbox) Propose(p *closing.Proposal) { o.proposals = append(o.proposals, p) }

// Drop forgets what waits for a connection that has closed.
func (o *Outbox) Drop(peer transport.Peer) {
	if r := o.byPeer[peer]; r != nil {
		*r = receiver{peer: peer}
	}
}

// Frames appends those of everything but statements. Answers for a receiver that is congested stay for a later call.
func (o *Outbox) Frames(out []frame.Outgoing, union *charter.Charter, isCongested func(transport.Peer) bool) []frame.Outgoing {
	o.receivers = slices.DeleteFunc(o.receivers, func(r *receiver) bool {
		if out = r.frames(out, union.Shards()); len(r.answers) > 0 && !isCongested(r.peer) {
			out = append(out, frame.Outgoing{To: r.peer, Frame: r.replies()})
		}
		if len(r.answers) == 0 {
			o.release(r)
		}
		return len(r.answers) == 0
	})
	for some := range slices.Chunk(o.proposals, 1024) {
		for _, id := range union.Councillors() {
			out = append(out, frame.Outgoing{To: transport.Peer{Member: id}, Frame: &frame.Propose{Proposals: some}})
		}
	}
	out = append(out, o.declines...)
	o.proposals, o.declines = nil, nil
	return out
}

func (o *Outbox) release(r *receiver) {
	if delete(o.byPeer, r.peer); len(o.spare) < mostSpare && cap(r.answers) <= spareAnswers {
		o.spare = append(o.spare, r)
	}
}

// HasAnswers reports whether Frames would give more at once.
func (o *Outbox) HasAnswers(isCongested func(transport.Peer) bool) bool {
	return slices.ContainsFunc(o.receivers, func(r *receiver) bool { return len(r.answers) > 0 && !isCongested(r.peer) })
}

func (r *receiver) frames(out []frame.Outgoing, shards int) []frame.Outgoing {
	send := func(f frame.Frame) { out = append(out, frame.Outgoing{To: r.peer, Frame: f}) }
	for some := range slices.Chunk(r.epochs, shards) {
		send(&frame.Decisions{Epochs: some})
	}
	for some := range slices.Chunk(r.finals, frameBytes/frame.VouchesSize) {
		send(&frame.Finals{Vouches: some})
	}
	for some := range slices.Chunk(r.relayed, frame.MaxCalls) {
		send(&frame.Relay{Reports: some})
	}
	for why := range frame.BusyReasons {
		for some := range slices.Chunk(r.shed[why], frame.MaxCalls) {
			send(&frame.Busy{Requests: some, Reason: why})
		}
	}
	for calls := r.forwarded; len(calls) > 0; {
		n := 0
		for bytes := 0; n < min(len(calls), frame.MaxCalls) && bytes < frameBytes; n++ {
			bytes += calls[n].Size()
		}
		send(&frame.Requests{Calls: calls[:n]})
		calls = calls[n:]
	}
	*r = receiver{peer: r.peer, answers: r.answers, held: r.held}
	return out
}

// replies takes as many answers as make one frame. One whose value is gone is left out.
func (r *receiver) replies() *frame.Replies {
	f, n := new(frame.Replies), 0
	all := make([]frame.Answer, 0, min(len(r.answers), frame.MaxCalls))
	for bytes, first := 0, 0; n < cap(all) && bytes < frameBytes; n++ {
		a := &r.answers[n]
		if r.held -= len(a.Value); a.load != nil {
			if a.Value = a.Result.Beside(a.load); a.Value == nil {
				continue
			}
			prefetch.Start(a.Value)
		}
		if len(f.Replies) == 0 || f.Replies[len(f.Replies)-1].Vouches != a.vouches {
			f.Replies, first, bytes = append(f.Replies, frame.Reply{Vouches: a.vouches}), len(all), bytes+frame.VouchesSize
		}
		all, bytes = append(all, a.Answer), bytes+a.Size()
		f.Replies[len(f.Replies)-1].Answers = all[first:]
	}
	if clear(r.answers[:n]); n < len(r.answers) {
		r.answers = r.answers[n:]
	} else {
		r.answers = r.answers[:0]
	}
	return f
}
