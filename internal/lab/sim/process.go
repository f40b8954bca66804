package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server"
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
	process *process         // nil while it is down, and in a rogue server
	twins   *twins           // nil but in a rogue server
	proven  bool             // an honest member has held a proof against it
	machine
	desk
}

func newMember(w *world, id charter.ID) *member {
	m := &member{Member: w.charter.Member(id), w: w, key: chartertest.KeyOf(w.charter, id), file: w.charter, machine: newMachine(), desk: newDesk()}
	if m.Server && w.charter.Version() == 0 {
		m.initialised(server.MarkFounder(m.nextDisk, w.charter, id))
	}
	return m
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
	number int // among a rogue server's processes, from 1
	seed   uint64
	random *rand.PCG

	// Its clock showed offset when it was born, and shows clock during the present event.
	born, offset, clock time.Duration
	rate                float64

	ended, paused, leaving bool
	backlog                []func()
	jobs                   map[int]func() func() // that are yet to run
	jobCount               int

	pump     func() // sends whatever the last event left to send
	checker  *chain.Checker
	dataSent uint64
	serverProcess
}

func (m *member) newProcess(seed uint64) *process {
	w := m.w
	p := &process{
		member: m, seed: seed, random: rand.NewPCG(seed, 0), born: w.now, offset: sec, rate: 1,
		checker: w.checker.Beside(m.file), jobs: map[int]func() func(){},
	}
	if w.skewed {
		p.offset, p.rate = pick(w, sec, 1000*time.Hour), 0.75+0.5*w.rand.Float64()
	}
	p.clock = p.offset
	return p
}

func (m *member) start() {
	switch {
	case m.process != nil || m.retired:
	case m.twins != nil:
		m.twins.begin()
	default:
		m.w.logf("%s starts", m)
		if m.process = m.newProcess(m.w.rand.Uint64()); m.Server {
			startServer(m.process)
		} else {
			startClient(m.process)
		}
	}
}

// String tells a rogue's processes apart.
func (p *process) String() string {
	if p.number == 0 {
		return p.member.String()
	}
	return fmt.Sprint(p.member, "#", p.number)
}

// Now implements [dispute.Host].
func (p *process) Now() time.Duration { return p.clock }

// Random implements [dispute.Host].
func (p *process) Random() uint64 { return p.random.Uint64() }

// Go implements [dispute.Host]. Other events come between a job's start, its
// running and its result.
func (p *process) Go(_ loop.Payer, job func() func()) {
	p.jobCount++
	p.jobs[p.jobCount] = job
	if !p.replaying {
		p.scheduleJob(p.jobCount)
	}
}

func (p *process) scheduleJob(id int) {
	p.after(p.w.between(0, p.w.job), func() {
		p.apply(func(q *process) {
			job := q.jobs[id]
			delete(q.jobs, id)
			if then := job(); then != nil {
				q.Go(loop.Own, func() func() { then(); return nil })
			}
		})
	})
}

// do has the process act: now, or once it wakes, or never if it has ended.
func (p *process) do(act func()) {
	switch {
	case p.ended:
	case p.paused:
		p.backlog = append(p.backlog, act)
	default:
		p.clock = p.offset + time.Duration(float64(p.w.now-p.born)*p.rate)
		if act(); !p.ended {
			p.pump()
		}
	}
}

func (p *process) after(d time.Duration, act func()) { p.w.after(d, func() { p.do(act) }) }

func (p *process) every(d time.Duration, act func()) {
	var again func()
	tick := func() {
		act()
		p.w.after(time.Duration(float64(d)/p.rate), again)
	}
	again = func() { p.do(tick) }
	p.w.after(time.Duration(float64(d)/p.rate), again)
}

func (p *process) resume() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, act := range backlog {
		p.do(act)
	}
}

// disputes returns what the process holds against servers.
func (p *process) disputes() *dispute.Tracker {
	if p.Server {
		return p.node.Disputes()
	}
	return p.session.Disputes()
}

func (p *process) logger() *slog.Logger { return slog.New(listener{p}) }

// A listener copies a process's log into the run's, and counts what honest members log.
type listener struct{ p *process }

func (listener) Enabled(context.Context, slog.Level) bool { return true }
func (l listener) WithAttrs([]slog.Attr) slog.Handler     { return l }
func (l listener) WithGroup(string) slog.Handler          { return l }

func (l listener) Handle(_ context.Context, r slog.Record) error {
	w, text := l.p.w, r.Message
	if !l.p.rogue {
		w.count("logged: " + text)
		if r.Level >= slog.LevelError && !w.explains(r) {
			w.breach(noError, "%s logged: %s", l.p, text)
		}
	}
	if w.Log != nil && !l.p.replaying {
		r.Attrs(func(a slog.Attr) bool {
			text = fmt.Sprint(text, " ", a)
			return true
		})
		w.logf("%s: %s", l.p, text)
	}
	return nil
}

// explains reports whether the run has a cause for an error that an honest member logs.
func (w *world) explains(r slog.Record) bool {
	says := func(prefix string) bool { return strings.HasPrefix(r.Message, prefix) }
	lostDisk := slices.ContainsFunc(w.servers, func(m *member) bool { return m.lostDisk })
	switch {
	case says("a server is exposed"): // the proof is judged by checkEvidence
		return true
	case says("a server has given a result that no second firm has signed"):
		return w.namesRogue(r)
	case says("a replica has lost data"):
		return lostDisk
	case says("giving up a log"), says("a shard cannot go on"), says("rival moves"):
		return lostDisk || w.rogueFirms > 0 || w.charter.Version() > 0
	}
	return false
}

// namesRogue reports whether the server that a line of the log is about is a rogue.
func (w *world) namesRogue(r slog.Record) (rogue bool) {
	r.Attrs(func(a slog.Attr) bool {
		rogue = a.Key == "server" && slices.ContainsFunc(w.servers, func(m *member) bool { return m.rogue && m.Name == a.Value.String() })
		return !rogue
	})
	return rogue
}
