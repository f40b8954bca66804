package rogue

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// twin has two incarnations serve one shard at once. The second cannot ask for
// vouchers, which would displace the first, so it hides from other servers until
// it is challenged. If it hid even then, this would be lie-then-wipe.
func twin(r *Rogue) conduct {
	var second *server.Node
	speak := func() {
		if second == nil || second.Idle() {
			return
		}
		batch, err := second.Seal()
		if err == nil {
			err = batch.Synced()
		}
		if r.err = err; err != nil {
			return
		}
		for _, out := range batch.Frames {
			if !r.isServer(out.To) || carried[evidence.Answer](out.Frame) != nil {
				r.send(out.To, out.Frame)
			}
		}
	}
	return conduct{leads: true, tick: speak, hear: func(from transport.Peer, f frame.Frame) frame.Frame {
		if ch := carried[evidence.Challenge](f); second != nil && ch != nil && ch.Audit != nil && ch.Audit.Target.Stream.Incarnation == second.Incarnation() {
			second.Handle(from, f)
			return nil
		}
		all := calls(f)
		for i, call := range all {
			if second == nil && call.Request.Op == replica.Get && r.byShard[call.Shard].leads() {
				if second, r.err = r.bear(); r.err != nil {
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

// bear starts a Node on a copy of the disk, which answers reads from that copy.
func (r *Rogue) bear() (*server.Node, error) {
	view, disk := r.cfg.Disk.View(), storage.NewMemory()
	defer view.Close()
	if err := view.Scan(firstRow, beyondRows, func(key, value []byte) bool { disk.Set(key, value); return true }); err != nil {
		return nil, err
	}
	cfg := r.cfg
	cfg.Disk = disk
	cfg.Step = func(_ charter.Shard, rep *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		s := &seat{replica: rep, state: state}
		outputs := s.run(in)
		for i, out := range outputs {
			if out.Reply != nil {
				outputs[i] = replyOutput(s.read(out.Reply.Request))
			}
		}
		return outputs, s.err
	}
	return server.NewNode(cfg)
}

// Every row of a disk lies between these.
var firstRow, beyondRows = []byte{0}, []byte{0xff}
