package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/client"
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
	Refused  Outcome = "refused"  // it had no effect, and may be sent again
	Unknown  Outcome = "unknown"  // the write may have taken effect, or may yet
)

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

// withDeadline bounds a call. It ends a little before the caller would give up,
// so that the caller hears whether a write was refused or is in doubt.
func (g *Gateway) withDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := g.cfg.Timeout
	if deadline, ok := ctx.Deadline(); ok {
		left := time.Until(deadline)
		timeout = min(timeout, left-min(left/10, 250*time.Millisecond))
	}
	return context.WithTimeout(ctx, timeout)
}

// do carries out one operation that came through a door. A conflict or an
// absent key is a result, with a receipt, and no problem.
func (g *Gateway) do(ctx context.Context, door string, op client.Op) (*client.Result, *Problem) {
	start := time.Now()
	var result *client.Result
	problem := check(op)
	if problem == nil {
		problem = g.probe(ctx, op)
	}
	if problem == nil {
		var err error
		if result, err = g.client.Do(ctx, op); err != nil {
			problem = explain(op, err)
		}
	}
	took := time.Since(start)
	g.metrics.observe(door, op.Kind, outcomeOf(op, result, problem), took)
	g.history.observe(op.Kind, problem, took)
	return result, problem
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
