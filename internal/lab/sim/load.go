package sim

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// A load is what the clients have asked, and were told.
type load struct {
	calls, acknowledged []*call
	keys                []string
	seen                map[string]uint64 // the revision of each key's last answer
	revisions           map[uint64]bool   // of writes
}

type call struct {
	history.Operation
	ledger *ledger
	claim  // of its receipt
	place
	request wire.Hash
	result  []byte
}

const busyKeys = 3 // of each shard

func (w *world) beginLoad() {
	w.until(300*time.Millisecond, w.auditCopies)
	w.untilButInLulls(w.callEvery, func() bool {
		for range pick(w, 0, 0, 1, 1, 3) {
			w.after(w.spread(w.callEvery, 6), w.callAtRandom)
		}
		return w.isCalm()
	})
}

func (w *world) callAtRandom() {
	name, number := fmt.Sprint("busy", w.rand.IntN(busyKeys)), len(w.load.calls)
	op := session.Op{Kind: pick(w, reference.Get, reference.Get, reference.Get, reference.Put, reference.Put, reference.Put, reference.Delete)}
	if w.oneIn(10) { // no later write can hide the loss of this one
		name, op.Kind = fmt.Sprint("once", number), reference.Put
	}
	key := referencetest.Key(w.charter, pick(w, w.ledgers...).shard, name)
	if op.Key = []byte(key); op.Kind == reference.Put {
		op.Value = fmt.Append(nil, number, strings.Repeat(".", pick(w, 0, 0, 40, w.largeValue)))
	}
	op.Ordered = number%4 == 0
	if op.Kind != reference.Get && w.oneIn(3) {
		op.If, op.Expect = true, w.load.seen[key]
	}
	if w.StillAbsent && op.Kind == reference.Put && op.If && op.Expect == 0 {
		op.Expect = reference.StillAbsent
	}
	w.call(op, pick(w, 500*time.Millisecond, 3*time.Second, 10*time.Second), func(bool) {})
}

// call has some client make a call, and records it.
func (w *world) call(op session.Op, timeout time.Duration, done func(isAnswered bool)) {
	for _, p := range pick(w, w.clients[:firstClients]...).running {
		p.call(op, timeout, func(_ *session.Result, err error) { done(err == nil) })
	}
}

func (p *process) call(op session.Op, timeout time.Duration, done func(*session.Result, error)) {
	w := p.w
	c := &call{ledger: w.ledgers[w.charter.ShardOf(op.Key)], Operation: history.Operation{
		Client: int(p.ID), Call: w.now, Kind: op.Kind, Key: string(op.Key), Value: string(op.Value), If: op.If, Expect: op.Expect, Outcome: history.Unknown,
	}}
	if _, isKnown := w.load.seen[c.Key]; !isKnown {
		w.load.keys, w.load.seen[c.Key] = append(w.load.keys, c.Key), 0
	}
	w.load.calls = append(w.load.calls, c)
	p.do(func() {
		p.session.Start(op, timeout, func(r *session.Result, err error) {
			w.endCall(c, r, err)
			done(r, err)
		})
	})
}

func (w *world) endCall(c *call, r *session.Result, err error) {
	switch c.Return = w.now; {
	case err == nil:
		w.accept(c, r)
	case errors.Is(err, session.ErrGoneBack):
		w.breach(final, "a client says: %v", err)
	case !errors.Is(err, session.ErrUnknown):
		c.Outcome = history.Refused
	}
	if w.result.Counts["calls "+string(c.Outcome)]++; w.Frames {
		w.logf("call of %.4f on %s: %.200s (%v)", c.Call.Seconds(), c.Key, strings.ReplaceAll(c.String(), "..", ""), err)
	}
}

func (w *world) accept(c *call, r *session.Result) {
	receipt := r.Signed()
	c.request, c.result = receipt.Request.Digest(), receipt.Result
	c.Outcome, c.Conflict, c.Found, c.Revision, c.Index = history.Answered, r.Conflict, r.Found, r.Revision, r.Index
	c.claim, w.load.seen[c.Key] = claim{receipt.Epoch.Number, receipt.Vouches[0].Point}, r.Revision
	if c.Kind == reference.Get {
		c.Value = string(r.Value)
	}
	if _, err := receipt.Open(w.checker); err != nil {
		w.breach(final, "a client has accepted a bad receipt: %v", err)
	}
	if r.Direct {
		c.Direct = true
		c.ledger.acceptDirect(c, receipt)
		return
	}
	if honest := w.results[c.point]; honest == nil || honest.Results != receipt.Vouches.Agreed().Results {
		w.breach(linearizable, "shard %d: a client has accepted results of entry %d that no honest server gave", c.ledger.shard, c.point.Index)
	}
	if !r.Changed {
		return
	}
	if w.load.revisions[r.Index] {
		w.breach(distinctEras, "two writes have the revision %d", r.Index)
	}
	w.load.revisions[r.Index], w.load.acknowledged = true, append(w.load.acknowledged, c)
	if !c.ledger.hasUndone(c.claim) {
		c.ledger.checkAcknowledged(receipt.Vouches)
	}
}
