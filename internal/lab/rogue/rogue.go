// Package rogue makes servers that cheat, for the lab and the simulator. The unmodified program does not link it.
//
// A [Rogue] is a real server.Node with a dishonest owner, who stands between it and the network, between its shards and
// its seals, and holds its key. It does to others exactly what an attacker would, and never says so: whatever exposes it
// is the work of honest members. Like a Node it has no goroutine, clock or chance of its own, so a simulation repeats.
package rogue

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A conduct is a behaviour under way. A hook that is nil leaves things honest.
type conduct struct {
	// hear returns the frame that the Node gets in place of one that came, or nil.
	hear func(from transport.Peer, f frame.Frame) frame.Frame
	// send returns the frame that leaves in place of one of the Node's, or nil.
	send func(to transport.Peer, f frame.Frame) frame.Frame
	// lead reports whether it has dealt with an entry that the Node would send to its followers.
	lead func(o offer) bool
	// say returns the statement that is sealed in place of one of the Node's, or nil.
	say func(to charter.ID, s epoch.Statement) epoch.Statement
	// answer reports whether it has dealt with a result that the Node would send.
	answer func(a answer) bool
	// claim changes one that has a line, before it is sealed.
	claim func(m *frame.Claim)
	// direct reports whether it has dealt with the Node's answer to a direct read.
	direct func(a reading) bool
	// gain returns what the timer in the Node's seals gains while some time passes.
	gain func(passed time.Duration) time.Duration
	tick func()
}

// A Rogue is a server.Core that is honest until it is given an order. Its frames
// need not be valid, so they must reach others through frame.Decode.
type Rogue struct {
	setup  server.Setup
	signer charter.Signer
	*tenure

	conduct     conduct
	struck      bool
	isSyncing   bool
	inventions  int
	later       []errand
	answered    func() // is called once the answer that it has just given has left
	isAnswering bool   // that is about to leave
	err         error

	gained, timedAt time.Duration // by its timer, and until when
}

// An errand is something that a rogue has put off.
type errand struct {
	at time.Duration
	do func()
}

// New starts a server, and takes setup.Interpose for itself.
func New(setup server.Setup) (*Rogue, error) {
	r := &Rogue{setup: setup}
	if err := r.start(); err != nil {
		return nil, err
	}
	r.signer = charter.NewSigner(r.charter(), setup.Key)
	return r, nil
}

// start opens an incarnation, in place of any earlier one.
func (r *Rogue) start() (err error) {
	t := &tenure{seats: make([]seat, r.charter().Shards()), requests: map[wire.Hash]*frame.Call{}, signing: map[string][]func(chain.Authenticator){}}
	setup := r.setup
	setup.Host = host{r.setup.Host, r, t}
	setup.Interpose = func(s *member.Server) { t.self, t.out, s.Out, s.Timer = s.Self, s.Out, outbox{s.Out, r}, r.timer }
	setup.Sync = func(wait func() error) {
		r.isSyncing = true
		r.setup.Sync(wait)
	}
	r.tenure, r.later = t, nil
	t.node, err = server.NewNode(setup)
	return err
}

// Order gives up the present behaviour for the named one, or for none if the name is [Honest]. A Flush must follow.
func (r *Rogue) Order(name string) error {
	var next conduct
	if plot := plots[name]; plot != nil {
		next = plot(r)
	} else if name != Honest {
		b := find(name)
		if b == nil {
			return fmt.Errorf("there is no behaviour %q: choose %q or one of %v", name, Honest, names())
		}
		next = b.begin(r)
	}
	r.conduct, r.struck = next, false
	r.reportAgain()
	return nil
}

// Dictate gives up the present behaviour for a script's own. The rogue seals what say returns in place of each statement, unless that is nil.
func (r *Rogue) Dictate(say func(to charter.ID, s epoch.Statement) epoch.Statement) {
	r.conduct = conduct{say: say}
	r.reportAgain()
}

// Struck reports whether the rogue has acted on its last order.
func (r *Rogue) Struck() bool { return r.struck }

// Node returns the server inside, which changes if the rogue wipes its disk.
func (r *Rogue) Node() *server.Node { return r.node }

func (r *Rogue) charter() *charter.Charter { return r.setup.Checker.Charter() }
func (r *Rogue) now() time.Duration        { return r.setup.Now() }

func (r *Rogue) timer() time.Duration {
	now := r.now()
	if r.conduct.gain != nil {
		r.gained, r.struck = r.gained+r.conduct.gain(now-r.timedAt), true
	}
	r.timedAt = now
	return now + r.gained
}

func (r *Rogue) randomHash() (h wire.Hash) {
	r.setup.Random(h[:])
	return h
}

// tell sends a frame of the rogue's own making to a server or a councillor.
func (r *Rogue) tell(to charter.ID, f frame.Frame) { r.setup.Send(transport.Peer{Member: to}, f) }

// after does something at the first tick after a delay, whatever the order is by then.
func (r *Rogue) after(delay time.Duration, do func()) {
	r.later = append(r.later, errand{r.now() + delay, do})
}

// every returns a tick that acts once in each period.
func (r *Rogue) every(period time.Duration, do func()) func() {
	var next time.Duration
	return func() {
		if r.now() >= next {
			next = r.now() + period
			do()
		}
	}
}

// others returns every other server.
func (r *Rogue) others() []charter.ID {
	return slices.DeleteFunc(slices.Clone(r.charter().Servers()), func(id charter.ID) bool { return id == r.self.Server })
}

// Handle implements server.Core.
func (r *Rogue) Handle(from transport.Peer, f frame.Frame) {
	r.observe(from, f)
	if f = r.hush(f); f != nil && r.conduct.hear != nil {
		f = r.conduct.hear(from, f)
	}
	if f != nil {
		r.node.Handle(from, f)
	}
}

// hush keeps proofs against the rogue from its Node, which would spread them.
func (r *Rogue) hush(f frame.Frame) frame.Frame {
	if e, ok := f.(*frame.Evidence); ok {
		item, _ := evidence.Decode(r.charter().Union(), e.File) // the Node refuses a bad file
		if proof, ok := item.(evidence.Proof); ok && proof.Accused() == r.self.Server {
			return nil
		}
	}
	return f
}

// Tick implements server.Core.
func (r *Rogue) Tick() {
	errands := r.later
	r.later = nil
	for _, e := range errands {
		if e.at <= r.now() {
			e.do()
		} else {
			r.later = append(r.later, e)
		}
	}
	if r.node.Tick(); r.conduct.tick != nil {
		r.conduct.tick()
	}
}

// Flush implements server.Core.
func (r *Rogue) Flush() error {
	if r.err != nil {
		return r.err
	}
	err := r.node.Flush()
	if then := r.answered; r.isAnswering {
		r.answered, r.isAnswering = nil, false
		then()
	}
	return err
}

// Synced implements server.Core.
func (r *Rogue) Synced(err error) {
	r.isSyncing = false
	r.node.Synced(err)
}

// Closed implements server.Core.
func (r *Rogue) Closed(peer transport.Peer) { r.node.Closed(peer) }

// TakesCalls implements server.Core.
func (r *Rogue) TakesCalls() bool { return r.node.TakesCalls() }

// AwaitsVouches implements [server.Core].
func (r *Rogue) AwaitsVouches() bool { return r.node.AwaitsVouches() }

// BeginSnapshot implements server.Core.
func (r *Rogue) BeginSnapshot() func() *server.Snapshot { return r.node.BeginSnapshot() }

// Leave implements server.Core. A rogue hands nothing over.
func (*Rogue) Leave() {}

// HasLeft implements server.Core.
func (*Rogue) HasLeft() bool { return true }
