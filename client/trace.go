package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
)

// A Write is one copy of a write in a ledger, whether or not it applied.
type Write struct {
	Entry    uint64  `json:"entry"`
	Revision uint64  `json:"revision,string"`        // 0 unless it applied
	Op       string  `json:"op"`                     // put or delete
	Digest   string  `json:"value_sha256,omitempty"` // of a put's salt and data
	Size     uint32  `json:"value_bytes"`
	If       *uint64 `json:"if_revision,omitempty,string"` // 0 means absent
	Applied  bool    `json:"applied"`
	Outcome  string  `json:"outcome"` // "applied", or why not

	// Client is whom the write names, and Signed whether it bears that client's signature.
	Client string `json:"client"`
	Firm   string `json:"firm"`
	Signed bool   `json:"signed"`
	// AuditedBy names the members that have vouched for results at or after the write.
	AuditedBy []string `json:"audited_by"`
}

// A Trace is what one server's retained ledger says of a key. Unless the audit's verdict
// is "clean", it covers only the part that was replayed before the audit ended.
type Trace struct {
	Audit
	Writes []Write // the newest, oldest first
	Count  int     // of all the writes to the key that were found
	Seen   []Span  // the entries that were searched
	// Now is a read of the key just before, or nil if none was made or answered.
	Now *Result
}

// TraceOptions adjust [Client.Trace]. The zero value will do.
type TraceOptions struct {
	Server   string // whose ledger to replay; by default the leader's, or another's that holds more
	Limit    int    // on the writes returned; by default DefaultTraceLimit
	Progress func(Audit)
}

// DefaultTraceLimit is how many writes a trace returns, unless told otherwise.
const DefaultTraceLimit = 1000

// traceRead is how long a trace waits for its read. A shard that does not serve still has a ledger.
const traceRead = 3 * time.Second

// Whole reports whether the ledger was replayed cleanly and with no gap, from the oldest entry that the server supplied.
func (t *Trace) Whole() bool { return t.Verdict == "clean" && !t.Lost }

// Trace audits all that one member retains of a key's shard, and returns the writes to that key.
// The client must have the right to read every key. Any reader of the key can use [Client.History].
func (c *Client) Trace(ctx context.Context, key []byte, options TraceOptions) (*Trace, error) {
	if err := (&Op{Kind: Get, Key: key}).Check(); err != nil {
		return nil, err
	}
	if options.Server != "" {
		server, err := c.serverCalled(options.Server)
		if err != nil {
			return nil, err
		}
		return c.trace(ctx, key, server, nil, options)
	}
	reading, cancel := context.WithTimeout(ctx, traceRead)
	defer cancel()
	now, err := c.Do(reading, Op{Kind: Get, Key: key, Ordered: true})
	if err != nil {
		now = nil
	}
	var holders []charter.ID
	if !c.call(func() { holders = c.session.Holders(c.Charter().ShardOf(key)) }) {
		return nil, fmt.Errorf("%w: the client is closed", ErrRefused)
	}
	var best *Trace
	for _, server := range holders {
		t, err := c.trace(ctx, key, server, now, options)
		if err != nil || t.Whole() && !t.Released || t.Verdict == "proof" || t.Unproven != 0 {
			return t, err
		}
		if best == nil || t.Verdict == "clean" && (best.Verdict != "clean" || t.Entries > best.Entries) {
			best = t
		}
	}
	return best, nil
}

// trace traces a key on one server. It must reach the read, if there is one, so the server cannot leave out the newest writes.
func (c *Client) trace(ctx context.Context, key []byte, server charter.ID, now *Result, options TraceOptions) (*Trace, error) {
	a := &auditor{client: c, server: server, progress: options.Progress, key: key, limit: cmp.Or(max(options.Limit, 0), DefaultTraceLimit)}
	a.Trace = Trace{Now: now, Writes: []Write{}, Seen: []Span{}}
	var receipt *epoch.Vouches
	if now != nil {
		receipt = now.Vouches()
	}
	if _, err := a.run(ctx, c.Charter().ShardOf(key), receipt); err != nil {
		return nil, err
	}
	return &a.Trace, nil
}

// writesIn returns an entry's writes to the traced key, unless an earlier excerpt had that entry.
func (a *auditor) writesIn(e *reference.Entry, o *reference.Outcome, vouches *epoch.Vouches) (writes []Write) {
	if e.Index <= a.last() {
		return nil
	}
	for i := range e.Requests {
		if q := &e.Requests[i]; !q.IsRead() && bytes.Equal(q.Key, a.key) {
			w := a.describe(e, q, vouches)
			w.Revision, w.Outcome = outcomeOf(o, i)
			w.Applied, w.Signed = w.Revision != 0, q.Signed(a.client.loop.Checker)
			writes = append(writes, w)
		}
	}
	for _, change := range o.Changes {
		if !bytes.Equal(change.Key, a.key) {
			continue
		}
		if v, err := reference.ParseVersion(change.Version); err == nil && v.Part != nil {
			w := a.describe(e, &v.Write, vouches)
			w.Op, w.Revision, w.Outcome = v.Part.Action.Op.String(), v.Revision, "applied by transaction "+v.Transaction().Short()
			w.Applied, w.Signed = true, v.Signed(a.client.loop.Checker)
			later := slices.IndexFunc(append(writes, w), func(other Write) bool { return other.Revision >= w.Revision })
			writes = slices.Insert(writes, later, w)
		}
	}
	return writes
}

func (a *auditor) describe(e *reference.Entry, q *reference.Request, vouches *epoch.Vouches) Write {
	union := a.client.Charter()
	w := Write{Entry: e.Index, Op: q.Op.String(), Size: q.Size, Client: fmt.Sprint("unknown member ", q.Client)}
	if m := union.Member(q.Client); m != nil {
		w.Client, w.Firm = m.Name, union.FirmName(m.Firm)
	}
	if q.Op == reference.Put {
		w.Digest = q.Value.String()
	}
	if q.If {
		w.If = new(q.Expected())
	}
	for _, v := range vouches {
		if v.HasResults() {
			w.AuditedBy = append(w.AuditedBy, union.Member(v.By.Seal.Server).Name)
		}
	}
	return w
}

// outcomeOf says what one copy of a write did. A second copy has the first one's result, but leaves no version.
func outcomeOf(o *reference.Outcome, position int) (revision uint64, outcome string) {
	for _, change := range o.Changes {
		if int(change.Record.Position) == position {
			return change.Record.Revision, "applied"
		}
	}
	switch result := &o.Results[position]; {
	case result.Changed():
		return 0, "a repeat"
	case result.Status == reference.OK:
		return 0, "the key was absent"
	default:
		return 0, result.Status.String()
	}
}
