package rogue

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// Several processes under one key.

// twin has two incarnations serve one shard at once. The second cannot ask to join, which would
// displace the first, so it hides from other servers until it is challenged. If it hid even then,
// this would be lie-then-wipe.
func twin(r *Rogue) conduct {
	var second *process
	speak := func() {
		for _, out := range second.seal() {
			if !r.isServer(out.To) || carried[evidence.Answer](out.Frame) != nil {
				r.send(out.To, out.Frame)
			}
		}
	}
	return conduct{leads: true, tick: speak, hear: func(from transport.Peer, f frame.Frame) frame.Frame {
		if second.auditedBy(f) {
			second.Handle(from, f)
			return nil
		}
		all := calls(f)
		for i, call := range all {
			if second == nil && call.Request.Op == replica.Get && r.byShard[call.Shard].leads() {
				if second = r.spawn(r.cfg.Disk, answerReadsAlone); second == nil {
					return nil
				}
				second.Handle(from, &frame.Requests{Calls: all[i : i+1]})
				speak()
				r.struck = true
				return without(all, i)
			}
		}
		return f
	}}
}

// answerReadsAlone steps the reference, but answers from the disk where that refuses.
func answerReadsAlone(_ charter.Shard, rep *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
	s := &seat{replica: rep, state: state}
	outputs := s.run(in)
	for i, out := range outputs {
		if out.Reply != nil {
			outputs[i] = replyOutput(s.read(out.Reply.Request))
		}
	}
	return outputs, s.err
}

const (
	zombieRestarts = 4
	restartEvery   = time.Second
)

// zombie tries to have two leaders with clean logs, and forges nothing. A copy of the server joins
// in place of the first process. More copies then restart towards one follower alone, in the hope
// that it forgets which process it has stopped hearing. From then on that follower and half of the
// clients are shown the first process again, which keeps asking to join and to lead.
func zombie(r *Rogue) conduct {
	var (
		follower    transport.Peer
		live, spare *process // the copy that the others hear, and the newest that the follower was shown
		restarts    int
		nextAt      time.Duration
	)
	// faces returns the process that a member deals with, or nil for the first.
	faces := func(member transport.Peer) *process {
		switch {
		case !r.isServer(member) && member.Member%2 == 0, member == follower && r.struck:
			return nil
		case member == follower:
			return cmp.Or(spare, live)
		}
		return live
	}
	// Every process answers challenges, and none makes any.
	shown := func(p *process, frames []frame.Outgoing) []frame.Outgoing {
		return slices.DeleteFunc(frames, func(out frame.Outgoing) bool {
			if _, ok := out.Frame.(*frame.Evidence); ok {
				return carried[evidence.Answer](out.Frame) == nil
			}
			return faces(out.To) != p
		})
	}
	advance := func() {
		switch i := slices.IndexFunc(r.seats, (*seat).leads); {
		case live == nil && i >= 0:
			s := r.seats[i]
			follower, live = s.holder(s.number.Others()[r.below(2)]), r.spawn(r.cfg.Disk, nil)
		case live == nil:
		case restarts < zombieRestarts:
			restarts++
			spare = r.spawn(cmp.Or(spare, live).Disk, nil)
		default:
			r.struck = true
			for _, s := range r.seats {
				if seat, ok := r.charter().SeatOf(s.shard, follower.Member); ok {
					s.logEvent(replica.Rejoin, replica.Seat(seat))
					s.logEvent(replica.Campaign, 0)
				}
			}
		}
	}
	return conduct{
		leads: true,
		tick: func() {
			if r.now() >= nextAt {
				nextAt = r.now() + restartEvery
				advance()
			}
			live.tick()
			spare.tick()
		},
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			p := faces(from)
			if _, reminds := f.(*frame.Reminder); reminds && live != nil {
				return nil // the process would give up its log
			}
			if ch := carried[evidence.Challenge](f); ch != nil && ch.Audit != nil && live != nil {
				switch ch.Audit.Target.Stream.Incarnation {
				case r.node.Incarnation():
					p = nil
				case live.Incarnation():
					p = live
				default: // the newest copy's disk has the streams of those before it
					p = spare
				}
			}
			if p == nil {
				return f
			}
			p.Handle(from, f)
			return nil
		},
		busy: func() bool { return live.busy() || spare.busy() },
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			if live == nil {
				return frames
			}
			return slices.Concat(shown(nil, frames), shown(live, live.seal()), shown(spare, spare.seal()))
		},
	}
}

// A process is a further Node under the rogue's key, on a disk in memory. A nil one does nothing.
type process struct {
	*server.Node
	r *Rogue
}

// Every row of a disk lies between these.
var firstRow, beyondRows = []byte{0}, []byte{0xff}

func copyDisk(from storage.Disk) (*storage.Memory, error) {
	view, disk := from.View(), storage.NewMemory()
	defer view.Close()
	return disk, view.Scan(firstRow, beyondRows, func(key, value []byte) bool { disk.Set(key, value); return true })
}

// spawn starts a process on a copy of a disk. It runs the unmodified program if step is nil.
func (r *Rogue) spawn(from storage.Disk, step func(charter.Shard, *replica.Replica, trie.State, *replica.Input) ([]replica.Output, error)) *process {
	var disk *storage.Memory
	if disk, r.err = copyDisk(from); r.err != nil {
		return nil
	}
	cfg := r.cfg
	cfg.Disk, cfg.Step, cfg.Pace = disk, step, nil
	node, err := server.NewNode(cfg)
	if r.err = err; err != nil {
		return nil
	}
	return &process{node, r}
}

// auditedBy reports whether a frame is an audit challenge about one of the process's streams.
func (p *process) auditedBy(f frame.Frame) bool {
	ch := carried[evidence.Challenge](f)
	return p != nil && ch != nil && ch.Audit != nil && ch.Audit.Target.Stream.Incarnation == p.Incarnation()
}

func (p *process) busy() bool { return p != nil && !p.Idle() }

func (p *process) tick() {
	if p != nil {
		p.Tick()
	}
}

// seal returns what the process has to send.
func (p *process) seal() []frame.Outgoing {
	if !p.busy() {
		return nil
	}
	frames, err := sealAll(p.Node)
	if err != nil {
		p.r.err = err
	}
	return frames
}

// sealAll has a Node finish its audits, and returns what it has to send once that is on its disk.
func sealAll(n *server.Node) ([]frame.Outgoing, error) {
	for n.Audit() {
	}
	batch, err := n.Seal()
	if err == nil {
		err = batch.Synced()
	}
	if err != nil {
		return nil, err
	}
	return batch.Frames, nil
}
