package sim

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
)

// What work costs a processor at full speed, as profiles of real servers have it (journal/one-scheduler.md).
const (
	frameCost     = 10 * time.Microsecond // to write one, or to read it
	kibCost       = 2 * time.Microsecond
	signatureCost = 25 * time.Microsecond // a share of making a seal, or checking one
	callCost      = 6 * time.Microsecond  // to take one, or to answer it
	entryCost     = 15 * time.Microsecond // to store one and vouch for it
	requestCost   = 20 * time.Microsecond // to run one of its requests
	syncCost      = 60 * time.Microsecond
)

// A processor makes a process's work take time. The process's own clock runs on while it works, what it sends leaves when it has
// got that far, and whatever comes meanwhile waits. A server works in rounds, under the program's own scheduler.
type processor struct {
	p         *process
	scheduler *admission.Scheduler // a server's
	inbox     []func()
	spent     time.Duration // in this round
	isBusy    bool
}

// SetSlowness makes a member's work take so many times what it does on a real processor, until the member is next started.
// Without it, work takes no time.
func (s *Stage) SetSlowness(id charter.ID, times float64) {
	p := s.process(id)
	if p.slowness = times; p.cpu == nil {
		p.cpu = &processor{p: p}
		if p.server != nil {
			p.cpu.scheduler = admission.New(p.Now)
		}
	}
}

// ahead returns how far a process has worked beyond the world's time.
func (p *process) ahead() time.Duration {
	if p.cpu == nil {
		return 0
	}
	return p.cpu.spent
}

func (p *process) charge(cost time.Duration) {
	if p.cpu != nil && p.cpu.isBusy {
		p.cpu.spent += time.Duration(p.slowness * float64(cost))
	}
}

// costOf returns the work that a frame brings to either of its ends. A leader has run the entries that it sends, and a follower will.
func costOf(f frame.Frame) time.Duration {
	cost := frameCost + kibCost*time.Duration(frame.Size(f)>>10)
	switch f := f.(type) {
	case *frame.Requests:
		cost += callCost * time.Duration(len(f.Calls))
	case *frame.Answers:
		cost += signatureCost + callCost*time.Duration(len(f.Shown))
	case *frame.Replies:
		for _, r := range f.Replies {
			cost += callCost * time.Duration(len(r.Answers))
		}
	case *frame.Statements:
		cost += signatureCost
		for _, e := range f.Entries {
			if e != nil {
				cost += entryCost + requestCost*time.Duration(len(e.Requests))
			}
		}
	}
	return cost
}

// handle gives the core a frame that has come, in its turn.
func (p *process) handle(from *process, f frame.Frame, cameAt time.Duration) {
	if p.cpu == nil || p.cpu.scheduler == nil {
		p.handleNow(from.peer, f)
		return
	}
	p.cpu.scheduler.Add(p.checker.Charter().Member(from.ID), admission.Job{From: from.peer, Frame: f, At: p.Now() - p.ahead() - (p.w.now - cameAt)})
	p.cpu.scheduler.Serve(p.handleNow)
}

func (p *process) handleNow(from transport.Peer, f frame.Frame) {
	p.charge(costOf(f))
	p.core.Handle(from, f)
}

func (c *processor) do(act func()) {
	if c.inbox = append(c.inbox, act); !c.isBusy {
		c.round()
	}
}

// round does all that has come, ends a batch, and has the next begin once that work would have been over.
func (c *processor) round() {
	p, inbox := c.p, c.inbox
	c.inbox, c.isBusy = nil, true
	for _, act := range inbox {
		act()
	}
	if c.scheduler == nil {
		p.flush()
	} else {
		if c.scheduler.Serve(p.handleNow); p.server.TakesCalls() {
			c.scheduler.Admit(p.handleNow)
		}
		p.flush()
		c.scheduler.EndRound()
	}
	p.w.after(c.spent, c.endRound)
	c.spent = 0
}

func (c *processor) endRound() {
	c.isBusy = false
	if len(c.inbox) > 0 || c.scheduler != nil && c.scheduler.HasWork(c.p.server.TakesCalls()) {
		c.p.do(func() {})
	}
}
