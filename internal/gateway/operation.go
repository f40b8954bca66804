package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

// An Outcome says how an operation ended, in the same word at both doors and in
// the metrics.
type Outcome string

// The outcomes. A write has taken effect after OK, and may have after Unknown.
const (
	OK       Outcome = "ok"
	Absent   Outcome = "absent"   // there is no such key, or no such file
	Conflict Outcome = "conflict" // the condition did not hold
	Invalid  Outcome = "invalid"  // sending it again will not help
	Denied   Outcome = "denied"   // the charter's access rules forbid it
	Refused  Outcome = "refused"  // it had no effect, and may be sent again
	Unknown  Outcome = "unknown"  // the write may have taken effect, or may yet
)

var outcomes = []Outcome{OK, Absent, Conflict, Invalid, Denied, Refused, Unknown}

// A Problem is an outcome that is not OK, and the body of every HTTP error.
type Problem struct {
	Outcome Outcome `json:"outcome"`
	Reason  string  `json:"error"`
}

// Error returns the reason.
func (p *Problem) Error() string { return p.Reason }

var (
	errNoKey    = &Problem{Invalid, fmt.Sprintf("the key is empty: give one of 1 to %d bytes", replica.MaxKey)}
	errLongKey  = &Problem{Invalid, fmt.Sprintf("the key is too long: the limit is %d bytes (1 KiB), so shorten it or use its hash", replica.MaxKey)}
	errBigValue = &Problem{Invalid, fmt.Sprintf("the value is too large: the limit is %d bytes (1 MiB), so split it over several keys", replica.MaxValue)}
)

// A door is a way in to the gateway.
type door int

const (
	etcdDoor door = iota
	httpDoor
)

// A call is one request at a door. It may take several operations.
type call struct {
	*Gateway
	door     door
	gone     <-chan struct{} // closed when the caller has given up
	deadline time.Time
}

// begin bounds a call. It ends a little before the caller would give up, so that the
// caller hears whether a write was refused or is in doubt. The client keeps that
// time for all its operations with one ticker, so a call needs no timer.
func (g *Gateway) begin(ctx context.Context, door door) call {
	now, timeout := time.Now(), g.cfg.Timeout
	if deadline, ok := ctx.Deadline(); ok {
		left := deadline.Sub(now)
		timeout = min(timeout, left-min(left/10, 250*time.Millisecond))
	}
	return call{g, door, ctx.Done(), now.Add(timeout - min(timeout/4, 2*session.TickEvery))}
}

// do carries out one operation, whose bytes the caller must not change afterwards.
// A conflict or an absent key is a result, with a receipt, and no problem.
func (c call) do(op client.Op) (result *client.Result, problem *Problem) {
	start := time.Now()
	if problem = check(op); problem == nil {
		problem = c.probe(op)
	}
	if problem == nil {
		result, problem = c.send(op)
	}
	took := time.Since(start)
	c.metrics.observe(c.door, op.Kind, outcomeOf(op, result, problem), took)
	c.history.observe(op.Kind, problem, took)
	return result, problem
}

// A waiter carries an operation's end from the client's goroutine to the caller's.
type waiter struct {
	ended  chan struct{}
	end    func(*client.Result, error)
	result *client.Result
	err    error
}

var waiters = sync.Pool{New: func() any {
	w := &waiter{ended: make(chan struct{}, 1)}
	w.end = func(result *client.Result, err error) {
		w.result, w.err = result, err
		w.ended <- struct{}{}
	}
	return w
}}

func (c call) send(op client.Op) (*client.Result, *Problem) {
	timeout := time.Until(c.deadline)
	if timeout <= 0 {
		return nil, explain(op, fmt.Errorf("%w (its time ran out before it was sent)", client.ErrRefused))
	}
	c.underWay.Add(1)
	defer c.underWay.Add(-1)
	w := waiters.Get().(*waiter)
	c.client.Start(op, timeout, w.end)
	select {
	case <-w.ended:
	case <-c.gone: // the client still holds w, so it is not reused
		return nil, explain(op, errors.New("outcome unknown: the caller gave up"))
	}
	result, err := w.result, w.err
	w.result, w.err = nil, nil
	if waiters.Put(w); err != nil {
		return nil, explain(op, err)
	}
	return result, nil
}

func check(op client.Op) *Problem {
	switch {
	case len(op.Key) == 0:
		return errNoKey
	case len(op.Key) > replica.MaxKey:
		return errLongKey
	case len(op.Value) > replica.MaxValue:
		return errBigValue
	}
	return nil
}

// explain calls a write refused only when the client is certain of it.
func explain(op client.Op, err error) *Problem {
	switch {
	case errors.Is(err, client.ErrInvalid):
		return &Problem{Invalid, err.Error()}
	case errors.Is(err, client.ErrDenied):
		return &Problem{Denied, err.Error()}
	case errors.Is(err, client.ErrRefused) || op.Kind == client.Get:
		return &Problem{Refused, fmt.Sprintf("%v; it is safe to send again", err)}
	}
	return &Problem{Unknown, fmt.Sprintf("%v; repeat it only with a condition on the key's revision", err)}
}

func outcomeOf(op client.Op, result *client.Result, problem *Problem) Outcome {
	switch {
	case problem != nil:
		return problem.Outcome
	case result.Conflict:
		return Conflict
	case !result.Found && op.Kind != client.Put:
		return Absent
	}
	return OK
}
