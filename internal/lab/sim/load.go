package sim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// load is the clients' work, and the record of it.
type load struct {
	hot        [][]string // by shard
	operations []*operation
	revisions  map[string]uint64 // as last seen by any client
	audits     []*audit
}

type operation struct {
	history.Operation
	shard charter.Shard
	// repeated says that the network repeated the request or a refusal of it.
	repeated bool
	unlawful bool // it was answered, though it was forbidden
	result   *session.Result
}

// An audit is one that a client runs from a receipt, as `ledgerwatch audit` does.
type audit struct {
	*dispute.Audit
	by *process
}

const (
	workers = 2 // in each client
	// afterglow is how long the load outlasts the faults.
	afterglow = 2 * sec
)

func (w *world) shardOf(key string) charter.Shard { return w.charter.ShardOf(wire.Sum([]byte(key))) }

func (w *world) planLoad() {
	l := &w.load
	l.hot, l.revisions = make([][]string, w.shards), map[string]uint64{}
	each := pick(w, 2, 3, 6)
	for i, lacking := 0, each*w.shards; lacking > 0; i++ {
		key := fmt.Sprint("hot", i)
		if s := w.shardOf(key); len(l.hot[s]) < each {
			l.hot[s], lacking = append(l.hot[s], key), lacking-1
		}
	}
	for range w.bursts {
		w.after(w.between(sec, w.storm), w.burst)
	}
}

// work starts a client's workers, each of which has one operation under way.
func (p *process) work() {
	w := p.w
	var next func(*session.Result)
	next = func(*session.Result) {
		p.after(w.between(0, w.think), func() {
			if w.now < w.storm+afterglow {
				p.perform(p.drawOp(), pick(w, 300*ms, 3*sec, 10*sec, 10*sec), next)
			}
		})
	}
	for range workers {
		next(nil)
	}
}

func (m *member) drawOp() session.Op {
	w := m.w
	key := pick(w, pick(w, w.load.hot...)...)
	op := session.Op{Kind: pick(w, replica.Get, replica.Get, replica.Get, replica.Get, replica.Put, replica.Put, replica.Put, replica.Delete), Key: []byte(key)}
	if w.now < m.readsUntil {
		op.Kind = replica.Get
	}
	if op.Kind != replica.Get && w.chance(0.3) {
		op.If, op.Expect = true, w.load.revisions[key]
	}
	return op
}

// burst writes enough keys at once to cross roots, and now and then a checkpoint.
func (w *world) burst() {
	p := pick(w, w.clients...).process
	if p == nil {
		return
	}
	p.do(func() {
		first := w.rand.IntN(1000)
		for i := range pick(w, 60, 150, 150, 400) {
			p.perform(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "cold", first+i)}, 10*sec, func(*session.Result) {})
		}
	})
}

// perform starts an operation, giving a put a value of its own, and records it.
// done gets nil if it fails.
func (p *process) perform(op session.Op, timeout time.Duration, done func(*session.Result)) {
	w := p.w
	if op.Kind == replica.Put {
		op.Value = fmt.Append(nil, "v", len(w.load.operations))
	}
	o := &operation{shard: w.shardOf(string(op.Key)), Operation: history.Operation{
		Client: int(p.ID), Call: w.now, Kind: op.Kind, Key: string(op.Key), Value: string(op.Value), If: op.If, Expect: op.Expect, Outcome: history.Unknown,
	}}
	w.load.operations = append(w.load.operations, o)
	p.session.Start(op, timeout, func(r *session.Result, err error) {
		if o.Return = w.now; err == nil {
			o.result = r
			o.Outcome, o.Conflict, o.Found, o.Revision, o.Index = history.Answered, r.Conflict, r.Found, r.Revision, r.Index
			if o.unlawful = w.forbidden(o); op.Kind == replica.Get {
				o.Value, w.load.revisions[o.Key] = string(r.Value), r.Revision
			}
			if w.healedAt == 0 && w.chance(0.005) {
				p.after(w.between(0, 15*sec), func() { p.audit(r.Receipt()) })
			}
		} else if o.Error = err.Error(); errors.Is(err, session.ErrRefused) {
			if o.Outcome = history.Refused; errors.Is(err, session.ErrDenied) {
				w.count("operations denied")
			}
		}
		w.count("operations " + string(o.Outcome))
		done(r)
	})
}

func (p *process) audit(file []byte) {
	w := p.w
	item, _, err := evidence.Open(p.checker.Charter(), file)
	if err != nil {
		w.breach(noError, "%s cannot read its own receipt: %v", p.member, err)
		return
	}
	receipt := item.(*evidence.Receipt)
	w.count("audits on demand")
	w.load.audits = append(w.load.audits, &audit{dispute.StartAudit(p.docket(), receipt.Authenticator, receipt, func() {}), p})
}

// repeated notes the writes in a frame that will arrive twice. One copy may then
// take effect although the client heard only that another was refused.
func (w *world) repeated(f frame.Frame) {
	mark := func(q *replica.Request) {
		for _, o := range w.load.operations {
			if o.Return == 0 && o.Kind == q.Op && o.Client == int(q.Client) && bytes.Equal([]byte(o.Key), q.Key) {
				o.repeated = true
			}
		}
	}
	switch f := f.(type) {
	case *frame.Requests:
		for i := range f.Calls {
			mark(&f.Calls[i].Request)
		}
	case *frame.Parcel:
		for _, item := range f.Items {
			if item.Reply != nil {
				mark(&item.Reply.Request)
			}
		}
	}
}
