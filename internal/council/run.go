// Package council runs one firm's councillor. The council orders two things: the charter's amendments,
// and each shard's next epoch. Its councillors also keep the union's time.
//
// Package councillor has the rules, and package comet the agreement on their input. This one gives
// them a data folder, a clock and the network.
package council

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/council/comet"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
)

// Config says how to run a councillor.
type Config struct {
	// Charter must name the councillor's key. It need not have the newest amendments.
	Charter *charter.Charter
	// Dir is the data folder that [Init] made.
	Dir string
	// Listen and Routes are optional, and as in package transport.
	Listen, Routes string
	// Logger is optional.
	Logger *slog.Logger
	// Wall, if set, takes the place of the wall clock. Only the lab sets it.
	Wall func() time.Time
}

// A process is a running councillor, and its node's host.
type process struct {
	timer   func() time.Duration
	wall    func() time.Time // or nil
	logger  *slog.Logger
	checker *charter.Checker
	net     *transport.Transport
	log     *comet.Log
	gates   gates
	time    *timeService

	proposedAt atomic.Int64 // a time.Duration: when a server's proposals last came

	mu   sync.Mutex // held in each call of the node
	node *councillor.Node
}

// Run serves until ctx ends, and then returns nil, or until the councillor must stop.
func Run(ctx context.Context, cfg Config) (err error) {
	if cfg.Charter == nil {
		return errors.New("a councillor needs a charter")
	}
	if err := transport.CheckFiles(cfg.Charter); err != nil {
		return err
	}
	p := &process{timer: tuning.StartTimer(), wall: cfg.Wall, logger: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)), checker: charter.NewChecker(cfg.Charter)}
	data, err := openFolder(cfg.Dir, cfg.Charter, p.logger)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, data.close()) }()
	key, table := data.key, data.table
	p.log = comet.New(comet.Config{
		Dir: filepath.Join(data.dir, logFolder), Key: key, Union: cfg.Charter.Union(), Logger: p.logger,
		Send: p.sendMessage, Propose: p.propose, Decide: p.decide,
	})
	p.node, err = councillor.NewNode(councillor.Setup{Host: p, Checker: p.checker, Key: key, Disk: table, Log: p.log, Logger: p.logger})
	if err != nil {
		return err
	}
	self := p.checker.Charter().Owner(key)
	p.time, err = openTime(filepath.Join(data.dir, timeFile), table, councillor.TimeSetup{Host: p, Checker: p.checker, Self: self.ID, Key: key, Logger: p.logger})
	if err != nil {
		return err
	}
	p.locked(func() {
		p.time.mu.Lock() // neither part may answer before net is set
		defer p.time.mu.Unlock()
		p.net, err = transport.Open(transport.Config{
			Charter: p.checker.Charter(), Amended: p.checker.Charter, Key: key, Listen: cfg.Listen, Routes: cfg.Routes,
			PutOut: p.isPutOut, Receive: p.receive, Closed: p.closed, Logger: p.logger,
		})
	})
	if err != nil {
		return err
	}
	defer p.net.Close()
	p.logger.Info("the councillor is listening", "name", self.Name, "address", p.net.Addr())

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 2)
	for _, run := range []func(context.Context) error{p.log.Run, p.time.run} {
		go func() {
			ended <- run(ctx)
			cancel()
		}()
	}
	err = p.tick(ctx)
	cancel()
	return errors.Join(err, <-ended, <-ended)
}

// tick returns a node's failure one tick late, so that its last words can leave.
func (p *process) tick(ctx context.Context) (err error) {
	ticks := time.NewTicker(councillor.TickEvery)
	defer ticks.Stop()
	for err == nil && ctx.Err() == nil {
		p.locked(func() {
			p.node.Tick()
			p.log.SetSyncTime(p.node.SyncTime())
			err = p.node.Err()
		})
		select {
		case <-ticks.C:
		case <-ctx.Done():
		}
	}
	return err
}

func (p *process) locked(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *process) receive(from transport.Peer, _ transport.Lane, b []byte) {
	if frame.IsTime(b) {
		p.handle(from, b)
		return
	}
	p.gates.pass(p.checker.Charter().Member(from.Member), func() { p.handle(from, b) })
}

func (p *process) handle(from transport.Peer, b []byte) {
	f, err := frame.Decode(p.checker, from.Member, b)
	if err != nil {
		p.logger.Debug("a frame is dropped", "from", from.Member, "error", err)
	} else if councillor.IsForTimekeeper(f) {
		p.time.handle(from, f)
	} else if c, ok := f.(*frame.Consensus); ok {
		p.log.Receive(from.Member, c.Message)
	} else {
		p.checkAhead(f)
		p.locked(func() { p.node.Handle(from, f) })
	}
	if _, ok := f.(*frame.Propose); ok {
		p.proposedAt.Store(int64(p.Now()))
	}
}

// checkAhead has the checker remember the signatures of a frame's first proposals, so that the node holds its lock for less time.
// Only the node charges for its work, so this does little for any one frame.
func (p *process) checkAhead(f frame.Frame) {
	const most = 32
	if propose, ok := f.(*frame.Propose); ok {
		for _, proposal := range propose.Proposals[:min(len(propose.Proposals), most)] {
			if proposal.CheckSigned(p.checker) != nil {
				return
			}
		}
	}
}

func (p *process) closed(peer transport.Peer) {
	if p.checker.Charter().Is(peer.Member, charter.Councillor) {
		p.log.Lost(peer.Member)
		p.locked(func() { p.node.Closed(peer) })
	}
}

func (p *process) isPutOut(id charter.ID) bool {
	m := p.checker.Charter().Member(id)
	return m != nil && councillor.IsOut(m)
}

// propose first lets a burst of proposals end. Otherwise the block would hold only the first few, and the rest would wait for a second.
func (p *process) propose(term uint64, room int) (value []byte) {
	const lull, longest = 15 * time.Millisecond, 60 * time.Millisecond
	latest := p.Now() + longest
	left := func() time.Duration { return min(time.Duration(p.proposedAt.Load())+lull, latest) - p.Now() }
	for left() > 0 {
		time.Sleep(left())
	}
	p.locked(func() { value = p.node.Propose(term, room) })
	return value
}

func (p *process) decide(v councillor.Value) { p.locked(func() { p.node.Decide(v) }) }

func (p *process) sendMessage(to charter.ID, message []byte) {
	p.Send(transport.Peer{Member: to}, &frame.Consensus{Message: message})
}

func (p *process) Send(to transport.Peer, f frame.Frame) {
	b, tally := frame.Encode(f)
	p.net.Send(to, frame.Way(f), b, tally)
}

func (p *process) Now() time.Duration { return p.timer() }

func (p *process) Wall() time.Time {
	if p.wall != nil {
		return p.wall()
	}
	return time.Now()
}
