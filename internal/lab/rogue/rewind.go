package rogue

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
)

// A fork that undoes writes takes three orders, and a network that keeps the honest replicas apart
// meanwhile. Whoever gives the orders sees to that, so these are not among the [Behaviours].
const (
	// Double restarts the rogue as two processes that write the very same stream.
	Double = "fork-double"
	// FirstBranch then stops the second where it is, and goes on with the first. That speaks only to the firm in seat 1 of the [ForkedShard].
	FirstBranch = "fork-first-branch"
	// SecondBranch drops the first, and goes on with the second from where that stopped.
	SecondBranch = "fork-second-branch"
)

var stages = []script{
	{Behaviour{Name: Double}, double},
	{Behaviour{Name: FirstBranch}, firstBranch},
	{Behaviour{Name: SecondBranch}, func(r *Rogue) conduct { return r.doubles.run(r, 1, 2) }},
}

// A clone is a Node whose time, chance and workers depend on nothing but what it is given.
type clone struct {
	node   *server.Node
	now    time.Duration
	random *rand.Rand
	jobs   []func() func()
}

func (c *clone) Now() time.Duration                 { return c.now }
func (c *clone) Random() uint64                     { return c.random.Uint64() }
func (c *clone) Go(_ loop.Payer, job func() func()) { c.jobs = append(c.jobs, job) }

// doubles are clones that started alike.
type doubles []*clone

func double(r *Rogue) conduct {
	seed, now := r.cfg.Host.Random(), r.now()
	r.doubles = nil
	for range 2 {
		c := &clone{now: now, random: rand.New(rand.NewPCG(seed, seed))}
		var disk *storage.Memory
		if disk, r.err = copyDisk(r.cfg.Disk); r.err != nil {
			return conduct{}
		}
		c.node, r.err = server.NewNode(server.NodeConfig{
			Checker: chain.NewChecker(r.charter()), Key: r.cfg.Key, Disk: disk, CacheBytes: 1 << 20, Host: c, Logger: r.cfg.Logger,
			Usage: func() (time.Duration, transport.Tally) { return 0, transport.Tally{} },
		})
		if r.err != nil {
			return conduct{}
		}
		r.doubles = append(r.doubles, c)
	}
	return r.doubles.run(r, 0, 2)
}

// ForkedShard returns the first shard that a server leads while all is well, or false if there is none.
func ForkedShard(c *charter.Charter, id charter.ID) (charter.Shard, bool) {
	for _, shard := range c.ShardsOf(id) {
		if c.Seats(shard)[0] == id {
			return shard, true
		}
	}
	return 0, false
}

// firstBranch sends nothing to other firms. What waited for a cut to heal would prove the fork too soon.
func firstBranch(r *Rogue) conduct {
	c, branch := r.charter(), r.doubles.run(r, 0, 1)
	shard, leads := ForkedShard(c, r.signer.Member)
	if say := branch.say; leads && say != nil {
		firm := c.Member(c.Seats(shard)[1]).Firm
		branch.say = func(frames []frame.Outgoing) []frame.Outgoing {
			return slices.DeleteFunc(say(frames), func(out frame.Outgoing) bool { return c.Member(out.To.Member).Firm != firm })
		}
	}
	return branch
}

// run has some of the doubles take the Node's place, and the first of those speak. Without any it leaves things honest.
func (all doubles) run(r *Rogue, from, to int) conduct {
	if len(all) < to {
		return conduct{}
	}
	running := all[from:to]
	return conduct{
		hear: func(sender transport.Peer, f frame.Frame) frame.Frame {
			encoded, _ := frame.Encode(r.cfg.Checker, f)
			running.each(r.now(), func(n *server.Node) {
				if own, err := frame.Decode(n.Checker, sender.Member, r.signer.Member, slices.Clone(encoded)); err == nil {
					n.Handle(sender, own)
				}
			})
			return nil
		},
		tick: func() { running.each(r.now(), (*server.Node).Tick) },
		busy: func() bool { return !running[0].node.Idle() },
		say: func([]frame.Outgoing) []frame.Outgoing {
			r.struck = true
			// A challenge of its own would carry its signature to the replica that is not to see this branch.
			return slices.DeleteFunc(running.seal(r), func(out frame.Outgoing) bool { return carried[evidence.Challenge](out.Frame) != nil })
		},
	}
}

// each does the same with every Node, at the same time by their clocks.
func (all doubles) each(now time.Duration, do func(*server.Node)) {
	for _, c := range all {
		c.now = now
		for do(c.node); len(c.jobs) > 0; c.jobs = c.jobs[1:] {
			if then := c.jobs[0](); then != nil {
				then()
			}
		}
	}
}

// seal returns what the first has to send.
func (all doubles) seal(r *Rogue) (frames []frame.Outgoing) {
	all.each(r.now(), func(n *server.Node) {
		sealed, err := sealAll(n)
		if r.err = errors.Join(r.err, err); n == all[0].node {
			frames = sealed
		}
	})
	return frames
}
