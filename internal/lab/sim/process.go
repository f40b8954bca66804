package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
)

// A member is a server or a client, with what outlives its processes.
type member struct {
	*charter.Member
	w       *world
	rogue   bool
	key     *keys.Private
	file    *charter.Charter // that it starts from
	retired bool             // it will never start again
	process *process         // nil while it is down
	machine
	plot
	desk
}

func newMember(w *world, id charter.ID) *member {
	return &member{Member: w.charter.Member(id), w: w, key: chartertest.KeyOf(w.charter, id), file: w.charter, machine: newMachine(), desk: newDesk()}
}

// String tells a rotated key from those before it.
func (m *member) String() string {
	if m.file.Version() > 0 && m.w.founding.Named(m.Name) != nil {
		return fmt.Sprint(m.Name, "/", m.ID)
	}
	return m.Name
}

func (m *member) standing() charter.Standing { return m.w.charter.Member(m.ID).Standing }

func (m *member) signer() chain.Signer {
	return chain.Signer{Member: m.ID, Union: m.w.charter.Union(), Key: m.key}
}

// A process is one run of a member, and is that run's [dispute.Host].
type process struct {
	*member
	born, offset time.Duration
	rate         float64

	paused  bool
	leaving bool
	backlog []func()

	handle  func(transport.Peer, frame.Frame)
	closed  func(charter.ID) // nil in a server
	pump    func()           // sends whatever the last event left to send
	docket  func() *dispute.Tracker
	leave   func() (left bool) // nil in a client
	checker *chain.Checker
	noted   *charter.Charter // the last of its charters that the observer has read
	saved   *charter.Charter // and the last that it has synced
}

func (m *member) start() {
	if m.process != nil || m.retired {
		return
	}
	w := m.w
	p := &process{member: m, born: w.now, offset: sec, rate: 1, checker: w.checker.Beside(m.file)}
	if w.skewed {
		p.offset, p.rate = pick(w, sec, 1000*time.Hour), 0.75+0.5*w.rand.Float64()
	}
	w.logf("%s starts", m)
	if m.process = p; m.Server {
		startServer(p)
	} else {
		startClient(p)
	}
}

// Now implements [dispute.Host].
func (p *process) Now() time.Duration {
	return p.offset + time.Duration(float64(p.w.now-p.born)*p.rate)
}

// Random implements [dispute.Host].
func (p *process) Random() uint64 { return p.w.rand.Uint64() }

// Go implements [dispute.Host]. Other events come between a job's start, its
// running and its result.
func (p *process) Go(job func() func()) {
	p.after(p.w.between(0, p.w.job), func() {
		if then := job(); then != nil {
			p.after(p.w.between(0, p.w.job), then)
		}
	})
}

// do has the process act: now, or once it wakes, or never if it has ended.
func (p *process) do(act func()) {
	switch {
	case p.process != p:
	case p.paused:
		p.backlog = append(p.backlog, act)
	default:
		if act(); p.process == p {
			p.pump()
		}
	}
}

func (p *process) after(d time.Duration, act func()) { p.w.after(d, func() { p.do(act) }) }

func (p *process) every(d time.Duration, act func()) {
	p.after(time.Duration(float64(d)/p.rate), func() {
		act()
		p.every(d, act)
	})
}

func (p *process) resume() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, act := range backlog {
		p.do(act)
	}
}

func (p *process) logger() *slog.Logger { return slog.New(listener{p.member}) }

// A listener hears a member's log. An honest member has no cause to report any
// error but an exposure. Whether it had cause to rebuild is judged with the history.
type listener struct{ m *member }

func (listener) Enabled(context.Context, slog.Level) bool { return true }
func (l listener) WithAttrs([]slog.Attr) slog.Handler     { return l }
func (l listener) WithGroup(string) slog.Handler          { return l }

func (l listener) Handle(_ context.Context, r slog.Record) error {
	w, text, proof, rebuilds := l.m.w, r.Message, false, false
	r.Attrs(func(a slog.Attr) bool {
		text, proof = fmt.Sprint(text, " ", a), proof || a.Key == "proof"
		if shard, ok := a.Value.Any().(charter.Shard); ok && strings.HasPrefix(r.Message, "rebuilding") && !l.m.rogue {
			keepFirst(w.seen.discord, shard, mishap{fmt.Sprint(l.m, " has rebuilt its replica"), w.now})
			rebuilds = true
		}
		return true
	})
	w.logf("%s: %s", l.m, text)
	if !l.m.rogue {
		w.count("logged: " + r.Message)
		if r.Level >= slog.LevelError && !proof && !rebuilds {
			w.breach(noError, "%s logged: %s", l.m, text)
		}
	}
	return nil
}
