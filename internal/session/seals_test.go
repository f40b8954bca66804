package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

func datedGet(key string, wantsReceipt bool) session.Op {
	return session.Dated(session.Op{Kind: reference.Get, Key: []byte(key), NoReceipt: !wantsReceipt})
}

// spoilSeal answers a call with a bad signature in one seat.
func (w *world) spoilSeal(call frame.Call, seat int) frame.Reply {
	reply := w.order(call)
	reply.Vouches[seat].By.Seal.Signature[0]++
	return reply
}

func TestOnlyALeadersOwnSealOnAGetThatWantsNoReceiptMayGoUnchecked(t *testing.T) {
	bare := datedGet("k", false)
	for name, c := range map[string]struct {
		ops             []session.Op // that share a request
		bad, bringer    int          // seats
		hasStandIn, may bool
	}{
		"that one":               {ops: []session.Op{bare}, may: true},
		"a follower's":           {ops: []session.Op{bare}, bad: 1},
		"the other follower's":   {ops: []session.Op{bare}, bad: 2},
		"by way of a follower":   {ops: []session.Op{bare}, bringer: 1},
		"a follower's own":       {ops: []session.Op{bare}, bad: 1, bringer: 1},
		"beside a stand-in":      {ops: []session.Op{bare}, hasStandIn: true},
		"a receipt is wanted":    {ops: []session.Op{datedGet("k", true)}},
		"one of two wants it":    {ops: []session.Op{bare, datedGet("k", true)}},
		"a put":                  {ops: []session.Op{put("k", "new")}},
		"a write with no change": {ops: []session.Op{{Kind: reference.Delete, Key: []byte("absent"), NoReceipt: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.do(put("k", "v"))
			w.do(bare) // which is sampled
			for _, op := range c.ops[1:] {
				w.start(op)
			}
			o, call := w.intercept(c.ops[0])
			reply := w.spoilSeal(call, c.bad)
			if c.hasStandIn {
				v := reply.Vouches[2].Vouch
				v.Results, v.Checkpoint = wire.Hash{}, reference.Checkpoint{}
				reply.Vouches[2] = w.vouch(v, w.shards[0].epoch.Seats)[2]
			}
			if w.reply(w.members(0)[c.bringer], reply); o.ended != c.may {
				t.Fatalf("the call has ended: %v", o.ended)
			}
			if c.may && (string(o.Value) != "v" || o.Receipt() != nil) {
				t.Errorf("the get finds %q, with a receipt of %d bytes", o.Value, len(o.Receipt()))
			}
		})
	}
}

func TestALeaderThatSealsBadlyIsSoonNoticedThoughNoReceiptIsWanted(t *testing.T) {
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	w.do(datedGet("k", false))
	w.run(2 * time.Second)
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		w.reply(to, w.spoilSeal(calls[0], 0))
		return true
	})
	first, second := w.start(datedGet("k", false)), w.start(datedGet("other", false))
	if w.run(time.Second); first.ended || second.ended || !w.s.NeedsSeals() {
		t.Errorf("the gets have ended: %v and %v. All seals are checked as they come: %v", first.ended, second.ended, w.s.NeedsSeals())
	}
	w.script = nil
	w.wait(first, nil)
}
