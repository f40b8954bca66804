package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// load is the clients' work, and the record of it.
type load struct {
	hot        [][]string // by shard
	operations []*operation
	audits     []audit
	revisions  map[string]uint64 // as last seen by any client
}

// An audit is one that a client runs from a receipt, as `ledgerwatch audit` does.
type audit struct {
	*dispute.Audit
	by *process
}

// An operation is what a client sent, and all that it learnt of it.
type operation struct {
	history.Operation
	shard  charter.Shard
	writer charter.ID // of the value that a get found
	sentAs writeName  // of a write that was answered
	// confirmedAt is when a Confirm that was called at its return passed, or 0.
	confirmedAt time.Duration
	dueBackAt   time.Duration // see [recovery.demandBack], or 0

	// What Confirm goes by: the client's own time at the return, and how many receipts
	// it had given up before the call.
	answeredAt time.Duration
	missed     int

	result *session.Result // until its receipt is confirmed or given up
}

// A writeName tells a client's writes apart. Two deletes of one key are alike in all else.
type writeName struct{ session, seq uint64 }

func nameOf(q *replica.Request) writeName { return writeName{q.Session, q.Seq} }

func (o *operation) confirmed() bool { return o.confirmedAt != 0 }

// wrote reports whether the client was told that the operation changed its key.
func (o *operation) wrote() bool {
	return o.Outcome == history.Answered && o.Kind != replica.Get && !o.Conflict
}

const (
	workers = 2 // in each client
	// afterglow is how long the load outlasts the faults.
	afterglow = sec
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
	if op.Kind == replica.Put && w.chance(0.4) { // nothing will overwrite it, and so hide its loss
		op.Key = fmt.Append(nil, "cold-once", len(w.load.operations))
	} else if op.Kind != replica.Get && w.chance(0.3) {
		op.If, op.Expect = true, w.load.revisions[key]
	} else if op.Kind == replica.Put && w.StillAbsent && w.chance(0.7) {
		op.If, op.Expect = true, replica.StillAbsent+w.recentDelete(key)
	}
	return op
}

// recentDelete returns the revision of a delete of a key that a client was told of, which is mostly the last; or 0.
func (w *world) recentDelete(key string) uint64 {
	for _, o := range slices.Backward(w.load.operations) {
		if o.Key == key && o.Kind == replica.Delete && o.wrote() && o.Found && w.chance(0.7) {
			return o.Index
		}
	}
	return 0
}

// burst writes enough keys at once to cross roots, and now and then a checkpoint.
func (w *world) burst() {
	p := pick(w, w.clients...).process
	if p == nil {
		return
	}
	p.do(func() {
		first := w.rand.IntN(1000)
		sizes := []int{60, 60, 150, 300}
		if w.heavy() {
			sizes = []int{60, 150, 150, 400}
		}
		for i := range pick(w, sizes...) {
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
	o.missed = p.session.Missed()
	w.load.operations = append(w.load.operations, o)
	p.session.Start(op, timeout, func(r *session.Result, err error) {
		o.Return = w.now
		if err == nil {
			p.answered(o, r)
		} else if o.Error = err.Error(); errors.Is(err, session.ErrRefused) {
			o.Outcome = history.Refused
		}
		w.count("operations " + string(o.Outcome))
		done(r)
	})
}

func (p *process) answered(o *operation, r *session.Result) {
	o.Outcome, o.Conflict, o.Found, o.Revision, o.Index = history.Answered, r.Conflict, r.Found, r.Revision, r.Index
	if replica.IsStillAbsent(o.Expect) && !o.Found {
		p.w.count(fmt.Sprint("absent keys that were still absent: ", !o.Conflict))
	}
	if o.Kind == replica.Get {
		o.Value, o.writer = string(r.Value), r.Writer
		p.w.load.revisions[o.Key] = r.Revision
	} else if reply, err := replica.ParseReply(r.Signed().Entry); err == nil {
		o.sentAs = nameOf(&reply.Request)
	} else {
		p.w.breach(noError, "%s has accepted a reply that does not parse: %v", p, err)
	}
	o.answeredAt, o.result = p.Now(), r
	p.unconfirmed = append(p.unconfirmed, o)
	if w := p.w; w.heavy() && w.healedAt == 0 && w.chance(0.005) {
		p.after(w.between(0, 15*sec), func() { p.auditReceipt(r.Receipt()) })
	}
}

func (p *process) auditReceipt(file []byte) {
	p.w.count("audits on demand")
	started := dispute.StartAudit(p.disputes(), p.readReceipt(file).Authenticator, func() {})
	p.w.load.audits = append(p.w.load.audits, audit{started, p})
}

// noteConfirmed does what the client's Confirm would, if it were called after every answer.
func (p *process) noteConfirmed() {
	p.checkGivenUp()
	for len(p.unconfirmed) > 0 && !p.session.Awaits(p.unconfirmed[0].answeredAt) {
		o := p.unconfirmed[0]
		p.unconfirmed, o.result = p.unconfirmed[1:], nil
		if p.session.Missed() == o.missed {
			o.confirmedAt = p.w.now
			p.w.count("operations confirmed")
		}
	}
}
