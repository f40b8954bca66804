package audit

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// OwedUntil returns the time until which a server must keep the ledger that leads to the start of an excerpt, which [Replay] has borne out.
// That is zero unless the server has itself worked out that state, as it may have filled from there.
func OwedUntil(c *charter.Checker, server charter.ID, x *frame.Excerpt) time.Time {
	if x.Start == nil {
		return time.Time{}
	}
	seat := x.Start.Epoch.Seats.Of(server)
	if seat < 0 || !x.Start.Vouches[seat].HasRun() {
		return time.Time{}
	}
	// A successor's first segment begins at a receipt of another union, and so cannot be shown.
	if base := epoch.First(c.Charter(), x.Start.Epoch.Shard).Base.Index; base > 0 && x.Segment.From.Index <= base+reference.MaxSegment {
		return time.Time{}
	}
	// By this answer the server would excuse any earlier vouch. If it is not valid, its time is zero.
	excuse := &evidence.Answer{Final: x.Start, Header: x.Segment.Nodes}
	vouch := epoch.SignedVouch{Vouch: epoch.Vouch{Shard: x.Start.Epoch.Shard}}
	settled, _ := excuse.Settle(c, &evidence.Challenge{Vouch: vouch})
	return settled.NotBefore
}
