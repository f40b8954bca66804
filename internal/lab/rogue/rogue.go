// Package rogue makes servers that cheat, for the lab and the simulator. The
// unmodified program does not link it.
//
// A [Rogue] is a real server.Node with a dishonest owner, who stands between it
// and the network, between it and the reference, and holds its key. It does to
// others exactly what an attacker would, and never says so: whatever exposes it
// is the work of honest members. Like a Node it has no goroutine, clock or chance
// of its own, so a simulation repeats.
package rogue

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A conduct is a behaviour under way. A hook that is nil leaves things honest.
type conduct struct {
	// hear returns the frame that the Node gets in place of one that came, or nil.
	hear func(from transport.Peer, f frame.Frame) frame.Frame
	// step returns the outputs to log after an input.
	step func(s *seat, in *replica.Input) []replica.Output
	// say returns the frames that leave in place of those that the Node sealed.
	say  func(frames []frame.Outgoing) []frame.Outgoing
	tick func()
	// busy reports whether say has frames of its own to add.
	busy func() bool
	// leads says that the strike needs leadership, which the rogue takes and keeps.
	leads bool
}

// A Rogue is a server.Core that is honest until it is given an order. Its frames
// need not be valid, so they must reach others through frame.Decode.
type Rogue struct {
	cfg     server.NodeConfig
	signer  chain.Signer
	node    *server.Node
	seats   []*seat
	byShard map[charter.Shard]*seat

	conduct conduct
	doubles doubles
	struck  bool
	seizeAt time.Duration
	askedAt map[charter.ID]time.Duration // each client's last request
	dictums charter.ID                   // see dictate
	out     []frame.Outgoing
	err     error
}

// New starts a server on cfg.Disk, and takes cfg.Step for itself. Like any server
// it refuses a disk whose last segment does not replay, which a rogue's does not
// between a deviation and its next Tick.
func New(cfg server.NodeConfig) (*Rogue, error) {
	r := &Rogue{cfg: cfg, askedAt: map[charter.ID]time.Duration{}}
	if self := r.charter().Owner(cfg.Key); self != nil {
		r.signer = chain.Signer{Member: self.ID, Union: r.charter().Union(), Key: cfg.Key}
	}
	if err := r.start(); err != nil {
		return nil, err
	}
	return r, nil
}

// start opens an incarnation, in place of any earlier one.
func (r *Rogue) start() error {
	r.seats, r.byShard = nil, map[charter.Shard]*seat{}
	host := &tenure{Host: r.cfg.Host, r: r}
	cfg := r.cfg
	cfg.Step, cfg.Host = r.step, host
	node, err := server.NewNode(cfg)
	if err == nil {
		r.node, host.node = node, node
	}
	return err
}

// A tenure is one Node's Host. Jobs that outlive their Node come to nothing.
type tenure struct {
	dispute.Host
	r    *Rogue
	node *server.Node
}

func (t *tenure) Go(payer loop.Payer, job func() func()) {
	t.Host.Go(payer, func() func() {
		then := job()
		return func() {
			if then != nil && t.node == t.r.node {
				then()
			}
		}
	})
}

// Order gives up the present behaviour for the named one, or for none if the name
// is [Honest].
func (r *Rogue) Order(name string) error {
	var next conduct
	if name != Honest {
		b := find(name)
		if b == nil {
			return fmt.Errorf("there is no behaviour %q: choose %q or one of %v", name, Honest, names())
		}
		next = b.begin(r)
	}
	r.conduct, r.struck, r.seizeAt = next, false, r.now()+seizeEvery
	return nil
}

// Struck reports whether the rogue has acted on its last order.
func (r *Rogue) Struck() bool { return r.struck }

func (r *Rogue) charter() *charter.Charter      { return r.cfg.Checker.Charter() }
func (r *Rogue) now() time.Duration             { return r.cfg.Host.Now() }
func (r *Rogue) below(n int) int                { return int(r.cfg.Host.Random() % uint64(n)) }
func (r *Rogue) self() transport.Peer           { return transport.Peer{Member: r.signer.Member} }
func (r *Rogue) isServer(p transport.Peer) bool { return r.charter().Member(p.Member).Server }

// send queues a frame of the rogue's own making.
func (r *Rogue) send(to transport.Peer, f frame.Frame) {
	r.out = append(r.out, frame.Outgoing{To: to, Frame: f})
}

// Handle implements server.Core.
func (r *Rogue) Handle(from transport.Peer, f frame.Frame) {
	_, request := f.(*frame.Requests)
	if f = r.hush(f); f != nil && r.conduct.hear != nil {
		f = r.conduct.hear(from, f)
	}
	if request {
		r.askedAt[from.Member] = r.now()
	}
	if f != nil {
		r.node.Handle(from, f)
	}
}

// hush keeps proofs against the rogue out of its dispute tracker, which would spread them.
func (r *Rogue) hush(f frame.Frame) frame.Frame {
	switch f := f.(type) {
	case *frame.Evidence:
		if proof, ok := f.Item.(evidence.Proof); ok && proof.Accused() == r.signer.Member {
			return nil
		}
	case *frame.Summary:
		return &frame.Summary{Charter: f.Charter, Servers: slices.DeleteFunc(slices.Clone(f.Servers), func(line frame.Standing) bool { return line.Server == r.signer.Member })}
	}
	return f
}

// Tick implements server.Core.
func (r *Rogue) Tick() {
	for _, s := range r.seats {
		if s.unclosed {
			s.unclosed = false
			s.logEvent(replica.Checkpoint, 0) // so that the server can start again
		}
	}
	if r.conduct.leads && !r.struck {
		r.seize()
	}
	if r.conduct.tick != nil {
		r.conduct.tick()
	}
	r.node.Tick()
}

// Seal implements server.Core.
func (r *Rogue) Seal() (server.Batch, error) {
	if r.err != nil {
		return server.Batch{}, r.err
	}
	batch, err := r.node.Seal()
	if err != nil {
		return batch, err
	}
	if r.conduct.say != nil {
		batch.Frames = r.conduct.say(batch.Frames)
	}
	batch.Frames = slices.DeleteFunc(append(batch.Frames, r.out...), func(out frame.Outgoing) bool { return out.To == r.self() })
	r.out = nil
	return batch, nil
}

// ServeFull implements server.Core. A rogue leaves everything to its Seal.
func (*Rogue) ServeFull() {}

// Audit implements server.Core.
func (r *Rogue) Audit() (more bool) { return r.node.Audit() }

// Idle implements server.Core.
func (r *Rogue) Idle() bool {
	if r.conduct.busy != nil && r.conduct.busy() {
		return false
	}
	return r.node.Idle() && len(r.out) == 0 && r.err == nil
}

// Leave implements server.Core. A rogue just stops.
func (r *Rogue) Leave() bool { return true }
