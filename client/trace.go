package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/trace"
	"quayside.example/ledgerwatch/wire"
)

type (
	// A Write is one committed write to a key: what it was, who signed it, whether it
	// applied, and which witnesses have audited it.
	Write = trace.Write
	// A Span is a run of a shard's revisions, from First to Last.
	Span = trace.Span
)

// A Trace is what one server's retained log says of a key. Unless the audit's verdict
// is "clean", it covers only the part that was replayed before the audit ended.
type Trace struct {
	Audit
	Writes []Write // the newest, oldest first
	Count  int     // of all the writes to the key that were found
	Seen   []Span  // the revisions of the shard that were searched
	// Now is a read of the key just before, or nil if none was made or answered.
	Now *Result
}

// TraceOptions adjust [Client.Trace]. The zero value will do.
type TraceOptions struct {
	Server   string      // whose log to replay; by default the leader's, or another's that holds more
	Limit    int         // on the writes returned; by default DefaultTraceLimit
	Progress func(Audit) // must be quick
}

// DefaultTraceLimit is how many writes a trace returns, unless told otherwise.
const DefaultTraceLimit = 1000

// traceRead is how long a trace waits for its read. A shard that does not serve
// still has logs.
const traceRead = 3 * time.Second

// Whole reports whether the log was replayed cleanly, and lacks nothing but what its
// witnesses have released.
func (t *Trace) Whole() bool {
	return t.Verdict == "clean" && !t.Lost && len(t.Seen) <= 1 && (t.Released || len(t.Seen) == 1 && t.Seen[0].First == 1)
}

func (t *Trace) searched() (revisions uint64) {
	for _, s := range t.Seen {
		revisions += s.Last + 1 - s.First
	}
	return revisions
}

// Trace audits all that one replica retains of a key's shard, and returns the writes
// to that key. It takes nobody's word for them, except each witness's for how far
// it has audited.
func (c *Client) Trace(ctx context.Context, key []byte, options TraceOptions) (*Trace, error) {
	if err := (&Op{Kind: Get, Key: key}).Check(); err != nil {
		return nil, err
	}
	shard := c.Charter().ShardOf(wire.Sum(key))
	if options.Server != "" {
		server, err := c.holder(options.Server, shard)
		if err != nil {
			return nil, err
		}
		return c.trace(ctx, key, server, nil, options)
	}
	var first charter.ID
	var err error
	now, receipt := c.readForTrace(ctx, key)
	if receipt != nil {
		first = receipt.Authenticator.Stream.Server
	} else if first, err = c.anyHolder(ctx, shard); err != nil {
		return nil, err
	}
	best, err := c.trace(ctx, key, first, receipt, options)
	if err != nil {
		return nil, err
	}
	// After a conviction the leader is often the newcomer, whose log starts from a snapshot.
	for _, server := range c.Charter().Residents(shard, first) {
		if best.Whole() || best.Verdict == "proof" || best.Verdict == "open" {
			break
		}
		t, err := c.trace(ctx, key, server, nil, options)
		if better := err == nil && (t.Verdict == "proof" || t.Verdict == "clean" && t.searched() > best.searched()); better {
			best = t
		}
	}
	best.Now = now
	return best, nil
}

// trace traces a key on one server. receipt, if any, is that server's, and is replayed too.
func (c *Client) trace(ctx context.Context, key []byte, server charter.ID, receipt *evidence.Receipt, options TraceOptions) (*Trace, error) {
	shard := c.Charter().ShardOf(wire.Sum(key))
	target, shown, err := c.heads(ctx, server, shard)
	if err != nil {
		return nil, err
	}
	if receipt != nil {
		if shown[server] = receipt.Authenticator; receipt.Authenticator.Stream != target.Stream {
			target = receipt.Authenticator // the read must be among what is replayed
		}
	}
	for _, a := range shown { // a server cannot keep its latest writes out by an old head
		if a.Stream == target.Stream && a.Position > target.Position {
			target = a
		}
	}

	history := &trace.History{Checker: c.loop.Checker, Key: key, Limit: options.Limit, Shown: shown}
	if options.Limit <= 0 {
		history.Limit = DefaultTraceLimit
	}
	var mu sync.Mutex // a proof from elsewhere may end the audit while a segment is added
	var failed error
	audit, err := c.audit(ctx, target, nil, func(replay *evidence.Replay) evidence.Proof {
		mu.Lock()
		defer mu.Unlock()
		fork, err := history.Add(replay)
		if failed = errors.Join(failed, err); fork != nil {
			return fork
		}
		return nil
	}, options.Progress)
	mu.Lock()
	defer mu.Unlock()
	if err = errors.Join(err, failed); err != nil {
		return nil, err
	}
	return &Trace{Audit: *audit, Writes: history.Writes(), Count: history.Count, Seen: append([]Span{}, history.Seen...)}, nil
}

func (c *Client) readForTrace(ctx context.Context, key []byte) (*Result, *evidence.Receipt) {
	ctx, cancel := context.WithTimeout(ctx, traceRead)
	defer cancel()
	result, err := c.Do(ctx, Op{Kind: Get, Key: key, Unseen: true})
	if err != nil {
		return nil, nil
	}
	receipt, _ := decode[*evidence.Receipt](c, result.Receipt()) // it was encoded just now
	return result, receipt
}

// anyHolder returns the first of a shard's servers that answers.
func (c *Client) anyHolder(ctx context.Context, shard charter.Shard) (holder charter.ID, err error) {
	seats := c.Charter().Seats(shard)
	ctx, cancel := context.WithTimeout(ctx, c.Charter().Limits().Patience)
	defer cancel()
	err = c.await(ctx, func() {
		for _, id := range seats {
			c.session.AskHead(id, id, shard)
		}
	}, func() bool {
		for _, id := range seats {
			if c.session.TakeHead(id, id, shard) != nil && holder == 0 {
				holder = id
			}
		}
		return holder != 0
	})
	if err != nil {
		return 0, fmt.Errorf("no server of shard %d answers (%w): check that they run, and that their addresses can be reached from here", shard, err)
	}
	return holder, nil
}
